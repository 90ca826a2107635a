//! Shares a saturated host's CPU between the agent and its servers, with nice values (journal/cpu-shares.md).
//!
//! The invariant: however many of a server's processes are runnable, together they have at most the scheduler weight of
//! one process for each core, until they reach the highest nice value. Many busy servers divide three times that weight,
//! which is that of one agent thread for each core. A replica's two replay processes come on top of that.
//!
//! Nice values order only the tasks of one control group and session. The shim therefore keeps PostgreSQL's processes in
//! the agent's session.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use branchline_compute_shared::SharedServer;
use branchline_log::request_short_time_slice;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rustix::process::{Pid, getpid, getpriority_process, setpriority_process};

use crate::postmaster::{Postmaster, PostmasterPid};
use crate::processes::{count_runnable_tasks, is_runnable, list_child_pids};

/// Gives a server's process a third of the weight of an agent thread.
pub const SERVER_NICE_INCREMENT: i32 = 5;
const MIN_NICE_VALUE: i32 = -20;
const MAX_NICE_VALUE: i32 = 19;
/// The kernel's ratio between the weights of adjacent nice values.
const WEIGHT_RATIO: f64 = 1.25;
/// On a small host, even a lightly used server has this many runnable processes while they wait for a core.
const MIN_RUNNABLE_LIMIT: usize = 4;
/// This many servers at their limit weigh as much as one agent thread for each core.
const MAX_FULL_SHARE_COUNT: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds the reads of `/proc` for one server.
const SAMPLE_SIZE: usize = 16;
/// The thread sleeps at least this many times as long as a pass has used the CPU.
const MIN_SLEEP_RATIO: u32 = 20;

/// Returns the nice value of a postmaster, and so of a new backend.
pub fn get_server_nice_value() -> std::io::Result<i32> {
    Ok(MAX_NICE_VALUE.min(getpriority_process(Some(getpid()))? + SERVER_NICE_INCREMENT))
}

#[derive(Clone, Copy)]
struct SharePolicy {
    base_nice_value: i32,
    /// A server with at most this many runnable processes keeps `base_nice_value`.
    runnable_limit: usize,
}

impl SharePolicy {
    fn divide_among(self, busy_server_count: usize) -> Self {
        let runnable_limit = self.runnable_limit * MAX_FULL_SHARE_COUNT / busy_server_count.max(MAX_FULL_SHARE_COUNT);
        Self { runnable_limit: runnable_limit.max(1), ..self }
    }

    /// The value rises at once, and falls by one for each call, so that a server gains nothing from short breaks.
    fn choose_nice_value(self, current_nice_value: i32, runnable_count: usize) -> i32 {
        let excess_ratio = (runnable_count as f64 / self.runnable_limit as f64).max(1.0);
        let nice_value = self.base_nice_value + excess_ratio.log(WEIGHT_RATIO).ceil() as i32;
        nice_value.max(current_nice_value - 1).min(MAX_NICE_VALUE)
    }
}

type NewServer = (PostmasterPid, Weak<SharedServer>);

struct ServerShare {
    postmaster: PostmasterPid,
    shared: Weak<SharedServer>,
    nice_value: i32,
    /// It had several runnable processes at the last update.
    is_busy: bool,
    /// The last value that was requested for each child. An absent child has the postmaster's.
    child_nice_values: HashMap<u32, i32>,
}

impl ServerShare {
    /// All children get the same value, because any of them can hold a lock that the others need. The postmaster keeps
    /// its own, so that logins and probes stay quick. So does a replica's replay, which busy readers would otherwise starve.
    fn update_children(&mut self, policy: SharePolicy) {
        let Some(postmaster_pid) = self.postmaster.get_running_pid() else { return };
        let Some(shared) = self.shared.upgrade() else { return };
        let pids = list_child_pids(postmaster_pid);
        let sample_size = pids.len().min(SAMPLE_SIZE);
        let sampled_count = pids.sample(&mut rand::rng(), sample_size).filter(|pid| is_runnable(**pid)).count();
        // One runnable process in the sample of a large, mostly idle pool must not count as many.
        self.is_busy = sampled_count > 1;
        let runnable_count = if self.is_busy { sampled_count * pids.len() / sample_size } else { sampled_count };
        self.nice_value = policy.choose_nice_value(self.nice_value, runnable_count);
        let choose_value = |pid| if shared.is_replay_process(pid) { policy.base_nice_value } else { self.nice_value };
        let nice_values: HashMap<_, _> = pids.into_iter().map(|pid| (pid, choose_value(pid))).collect();
        for (pid, &nice_value) in &nice_values {
            if *self.child_nice_values.get(pid).unwrap_or(&policy.base_nice_value) != nice_value {
                // Without `CAP_SYS_NICE` or `RLIMIT_NICE` a value cannot fall, so the process keeps its highest one.
                setpriority_process(Pid::from_raw(pid.cast_signed()), nice_value).ok();
            }
        }
        self.child_nice_values = nice_values;
    }
}

/// Dropping it ends its thread.
pub struct CpuShares {
    new_postmasters: Arc<Mutex<Vec<NewServer>>>,
}

impl CpuShares {
    pub fn start(core_count: usize) -> std::io::Result<Self> {
        let runnable_limit = core_count.max(MIN_RUNNABLE_LIMIT);
        let policy = SharePolicy { base_nice_value: get_server_nice_value()?, runnable_limit };
        let new_postmasters = Arc::default();
        let receiver = Arc::downgrade(&new_postmasters);
        std::thread::Builder::new().name("cpu-shares".into()).spawn(move || balance_servers(policy, &receiver))?;
        Ok(Self { new_postmasters })
    }

    pub fn add_server(&self, postmaster: &Postmaster, shared: &Arc<SharedServer>) {
        self.new_postmasters.lock().push((postmaster.watch_pid(), Arc::downgrade(shared)));
    }
}

fn balance_servers(policy: SharePolicy, new_postmasters: &Weak<Mutex<Vec<NewServer>>>) {
    // It must run while thousands of backends that it has not yet lowered do. Without the privilege, it reacts later.
    setpriority_process(Some(rustix::thread::gettid()), MIN_NICE_VALUE).ok();
    request_short_time_slice();
    let read_cpu_time =
        || Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime)).unwrap_or_default();
    let create_share = |(postmaster, shared)| ServerShare {
        postmaster,
        shared,
        nice_value: policy.base_nice_value,
        is_busy: false,
        child_nice_values: HashMap::new(),
    };
    let mut servers = Vec::new();
    while let Some(new_postmasters) = new_postmasters.upgrade() {
        let start_cpu_time = read_cpu_time();
        servers.extend(new_postmasters.lock().drain(..).map(create_share));
        // No server can exceed the limit while the whole host is below it.
        let is_saturated = count_runnable_tasks().is_none_or(|count| count > policy.runnable_limit);
        servers.retain(|server: &ServerShare| server.postmaster.get_running_pid().is_some());
        let mut busy_count = servers.iter().filter(|server| server.is_busy).count();
        for server in &mut servers {
            if is_saturated || server.is_busy || server.nice_value != policy.base_nice_value {
                busy_count -= usize::from(server.is_busy);
                server.update_children(policy.divide_among(if is_saturated { busy_count + 1 } else { 1 }));
                busy_count += usize::from(server.is_busy);
            }
        }
        std::thread::sleep(POLL_INTERVAL.max((read_cpu_time() - start_cpu_time) * MIN_SLEEP_RATIO));
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// The scheduler's weights of the nice values from 0 to 19.
    const WEIGHTS: [usize; 20] =
        [1024, 820, 655, 526, 423, 335, 272, 215, 172, 137, 110, 87, 70, 56, 45, 36, 29, 23, 18, 15];

    #[test]
    fn busy_servers_together_weigh_at_most_one_agent_thread_for_each_core() {
        let policy = SharePolicy { base_nice_value: SERVER_NICE_INCREMENT, runnable_limit: 32 };
        for server_count in 1..=96 {
            let nice_value = policy.divide_among(server_count).choose_nice_value(0, 20);
            let weight = WEIGHTS[nice_value as usize] * 20 * server_count;
            assert!(weight <= WEIGHTS[0] * 32 * 103 / 100, "server_count={server_count} weight={weight}");
        }
    }

    #[test]
    fn server_weighs_at_most_one_process_for_each_core_and_recovers() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let policy =
                SharePolicy { base_nice_value: random.random_range(0..10), runnable_limit: random.random_range(4..64) };
            let max_weight = WEIGHTS[policy.base_nice_value as usize] * policy.runnable_limit * 103 / 100;
            let mut nice_value = policy.base_nice_value;
            for _ in 0..100 {
                let runnable_count = random.random_range(0..1000) >> random.random_range(0..8);
                nice_value = policy.choose_nice_value(nice_value, runnable_count);
                let weight = WEIGHTS[nice_value as usize] * runnable_count;
                assert!(weight <= max_weight || nice_value == MAX_NICE_VALUE, "seed={seed} weight={weight}");
            }
            let recovered = (0..19).fold(nice_value, |value, _| policy.choose_nice_value(value, policy.runnable_limit));
            assert_eq!(recovered, policy.base_nice_value, "seed={seed}");
        }
    }
}
