//! Reads from `/proc` what each child of a postmaster is doing.

use std::collections::HashMap;
use std::time::Duration;

use rand::seq::IndexedRandom;

use crate::processes::{list_child_pids, read_cpu_time, read_process_file};

/// Bounds the cost for a healthy server. All processes are read only while one is stopped or waits for a lock.
const SAMPLE_SIZE: usize = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ProcessState {
    /// Waits for a client, a latch or a heavyweight lock.
    Idle,
    Stopped,
    /// Waits on its semaphore, as for a lightweight lock.
    WaitingForLock,
    /// Is in an uninterruptible sleep.
    WaitingForDisk,
    /// Every other state, including one that cannot be read.
    #[default]
    Active,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Observation {
    pub state: ProcessState,
    /// Consecutive polls since which the process has not run.
    pub unchanged_poll_count: u32,
    /// The CPU time that the process was observed to use since it last slept.
    pub sleepless_cpu_time: Duration,
    pub counters: Counters,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    cpu_time: Duration,
    sleep_count: u64,
}

pub type Observations = HashMap<u32, Observation>;

/// `call` is the text of `/proc/PID/syscall`. An extension's own threads use private futexes, and the shim's waits for
/// storage have timeouts or, for the quorum, a mask of one bit.
fn is_semaphore_wait(call: &str) -> bool {
    let parse_argument = |argument: &str| u64::from_str_radix(argument.strip_prefix("0x")?, 16).ok();
    let arguments: Vec<_> = call.split_whitespace().skip(1).map_while(parse_argument).collect();
    let [_, operation, _, timeout_address, _, mask, ..] = arguments[..] else { return false };
    let is_quorum_wait = operation == libc::FUTEX_WAIT_BITSET as u64 && mask.is_power_of_two();
    operation & libc::FUTEX_PRIVATE_FLAG as u64 == 0 && timeout_address == 0 && !is_quorum_wait
}

/// It returns `Active` for a process that waits for a disk.
fn read_wait_state(pid: u32) -> ProcessState {
    let function = read_process_file(pid, "wchan");
    let has_prefix = |prefixes: [&str; 2]| prefixes.iter().any(|prefix| function.starts_with(prefix));
    if has_prefix(["ep_poll", "do_epoll_wait"]) {
        ProcessState::Idle
    } else if has_prefix(["do_signal_stop", "do_freezer_trap"]) {
        ProcessState::Stopped
    } else if function.contains("futex") && is_semaphore_wait(&read_process_file(pid, "syscall")) {
        ProcessState::WaitingForLock
    } else {
        ProcessState::Active
    }
}

fn observe_process(pid: u32, previous: Option<&Observation>) -> Option<Observation> {
    let status = read_process_file(pid, "status");
    let get_field = |name| status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    let sleep_count = get_field("voluntary_ctxt_switches:")?.parse().ok()?;
    let counters = Counters { cpu_time: read_cpu_time(pid)?, sleep_count };
    let state = if get_field("State:")?.starts_with('D') { ProcessState::WaitingForDisk } else { read_wait_state(pid) };
    let mut observation = Observation { state, counters, ..Observation::default() };
    if let Some(previous) = previous.filter(|previous| previous.counters.sleep_count == sleep_count) {
        let used_time = counters.cpu_time.saturating_sub(previous.counters.cpu_time);
        observation.sleepless_cpu_time = previous.sleepless_cpu_time + used_time;
        observation.unchanged_poll_count = if used_time.is_zero() { previous.unchanged_poll_count + 1 } else { 0 };
    }
    Some(observation)
}

/// Returns no observation while no process is suspect, unless `reads_all` is set.
pub fn observe_children(postmaster_pid: u32, previous: &Observations, reads_all: bool) -> Observations {
    let pids = list_child_pids(postmaster_pid);
    let is_suspect = |state| matches!(state, ProcessState::Stopped | ProcessState::WaitingForLock);
    let has_suspect = reads_all
        || previous.values().any(|observation| is_suspect(observation.state))
        || pids.sample(&mut rand::rng(), SAMPLE_SIZE).any(|pid| is_suspect(read_wait_state(*pid)));
    let pids = pids.into_iter().filter(|_| has_suspect);
    pids.filter_map(|pid| Some((pid, observe_process(pid, previous.get(&pid))?))).collect()
}
