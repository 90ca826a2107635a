//! Detects hung backends and background processes under a postmaster that still answers.
//!
//! A query that times out cannot tell a hang from a lock wait, slow storage or a loaded host. The kernel can: it shows
//! which processes are stopped, wait for a lightweight lock or a disk, or use a CPU without ever sleeping. A server whose
//! committed LSN advances is never hung.

mod observation;
mod postmaster_probe;

use std::time::Duration;

use branchline_node::NodeHealth;
use branchline_types::Error;
use tokio_util::task::AbortOnDropHandle;

use self::observation::ProcessState::*;
use self::observation::{Observation, Observations, ProcessState, observe_children};
pub use self::postmaster_probe::run_unless_hung;
use crate::poll_timer::wait_for_next_poll;
use crate::primary::Primary;
use crate::processes::list_child_pids;
use crate::status::StatusPublisher;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A process that has not run for this many polls is blocked. A shorter pause keeps the server's connections.
const MIN_BLOCKED_POLL_COUNT: u32 = 3;
/// CPU time does not grow while a process waits for a loaded host's CPU.
const MIN_SPIN_CPU_TIME: Duration = Duration::from_secs(1);
const MAX_WRITE_PROBE_POLL_COUNT: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Diagnosis {
    Healthy,
    /// The process is stopped.
    Stop(u32),
    /// The process waits for a lock, and no process runs.
    Deadlock(u32),
    /// A process waits for a lock, and each process that could hold it spins, as this one does.
    Spin(u32),
}

fn find_blocked(observations: &Observations, state: ProcessState) -> Option<u32> {
    let is_blocked =
        |process: &Observation| process.state == state && process.unchanged_poll_count >= MIN_BLOCKED_POLL_COUNT;
    observations.iter().find_map(|(pid, process)| is_blocked(process).then_some(*pid))
}

fn diagnose_processes(observations: &Observations) -> Diagnosis {
    let is_active = |process: &Observation| match process.state {
        Active | WaitingForDisk => true,
        WaitingForLock => process.unchanged_poll_count == 0,
        Idle | Stopped => false,
    };
    let active_pid = observations.iter().find_map(|(pid, process)| is_active(process).then_some(*pid));
    // New waiters keep arriving while clients reconnect, and none of them can be the cause.
    let holders = || observations.iter().filter(|(_, process)| matches!(process.state, Active | WaitingForDisk));
    // A holder that has had no core since the last poll has had no chance to release the lock.
    let is_spinning =
        |process: &Observation| process.sleepless_cpu_time >= MIN_SPIN_CPU_TIME && process.unchanged_poll_count == 0;
    match (find_blocked(observations, Stopped), find_blocked(observations, WaitingForLock), active_pid) {
        (Some(stopped_pid), Some(_), _) | (Some(stopped_pid), _, None) => Diagnosis::Stop(stopped_pid),
        (None, Some(waiter_pid), None) => Diagnosis::Deadlock(waiter_pid),
        (None, Some(_), _) if holders().all(|(_, process)| is_spinning(process)) => {
            holders().map(|(pid, _)| *pid).min().map_or(Diagnosis::Healthy, Diagnosis::Spin)
        }
        _ => Diagnosis::Healthy,
    }
}

/// Returns once only a restart helps. A process that waits for an unresponsive disk is reported in `status` instead,
/// because its server needs another host.
pub async fn wait_for_hung_process(primary: &Primary, health: &NodeHealth, status: &StatusPublisher) -> Error {
    let postmaster_pid = primary.server.postmaster.get_pid();
    let mut observations = Observations::new();
    let mut write_probe = None;
    loop {
        let previous_lsn = primary.writer.get_committed_position().lsn;
        wait_for_next_poll(POLL_INTERVAL, postmaster_pid).await;
        let is_disk_unresponsive = health.is_disk_unresponsive();
        // A hang matters only once a client waits, and a new client needs a new process.
        if primary.writer.get_committed_position().lsn == previous_lsn
            && !status.is_idle_with(|| list_child_pids(postmaster_pid))
        {
            let observe = move || observe_children(postmaster_pid, &observations, is_disk_unresponsive);
            observations = tokio::task::spawn_blocking(observe).await.unwrap_or_default();
        } else {
            observations.clear();
        }
        let waits_for_disk =
            |process: &Observation| process.state == WaitingForDisk && process.unchanged_poll_count > 0;
        status.set_disk_fault(is_disk_unresponsive && observations.values().any(waits_for_disk));
        if find_blocked(&observations, WaitingForLock).is_none() {
            write_probe = None;
        }
        let mut is_write_blocked = || write_probe.get_or_insert_with(|| WriteProbe::start(primary)).record_poll();
        let description = match diagnose_processes(&observations) {
            Diagnosis::Stop(pid) => format!("process {pid} is stopped"),
            Diagnosis::Deadlock(pid) if is_write_blocked() => {
                format!("process {pid} waits for a lock, no process runs, and nothing can commit")
            }
            Diagnosis::Spin(pid) if is_write_blocked() => {
                format!("process {pid} spins, other processes wait for a lock, and nothing can commit")
            }
            Diagnosis::Deadlock(_) | Diagnosis::Spin(_) | Diagnosis::Healthy => continue,
        };
        return Error::unavailable(format!("the server hangs: {description}"));
    }
}

/// A user's query can hold a buffer's lock through a long computation or sleep. Unlike a hang, that lets other sessions write.
struct WriteProbe {
    task: AbortOnDropHandle<()>,
    poll_count: u32,
}

impl WriteProbe {
    fn start(primary: &Primary) -> Self {
        let admin = primary.server.admin.clone();
        let task = tokio::spawn(async move { drop(admin.write_time_barrier().await) });
        Self { task: AbortOnDropHandle::new(task), poll_count: 0 }
    }

    /// Call it for each `Deadlock` or `Spin`, which imply that the probe's backend does not run. Returns true for a hang.
    fn record_poll(&mut self) -> bool {
        self.poll_count += 1;
        self.poll_count > MAX_WRITE_PROBE_POLL_COUNT && !self.task.is_finished()
    }
}

#[cfg(test)]
mod tests {
    use super::Diagnosis::*;
    use super::*;

    #[test]
    fn only_waits_that_no_process_can_end_are_hangs() {
        // Each process is its state, its `unchanged_poll_count`, and the seconds of its `sleepless_cpu_time`.
        for (processes, expected) in [
            (&[(Idle, 9, 0), (Idle, 0, 0)][..], Healthy),
            (&[(Idle, 9, 0), (Stopped, 2, 0)], Healthy),
            (&[(Idle, 0, 0), (Stopped, 3, 0)], Stop(1)),
            (&[(Active, 0, 0), (Stopped, 3, 0)], Healthy),
            (&[(Active, 0, 0), (Stopped, 3, 0), (WaitingForLock, 3, 0)], Stop(1)),
            (&[(Idle, 0, 0), (WaitingForLock, 3, 0)], Deadlock(1)),
            // The lock's holder waits for storage, for another lock, and for a disk.
            (&[(Active, 9, 0), (WaitingForLock, 9, 0)], Healthy),
            (&[(WaitingForLock, 0, 0), (WaitingForLock, 9, 0)], Healthy),
            (&[(WaitingForDisk, 9, 0), (WaitingForLock, 9, 0)], Healthy),
            // A long query, alone and beside a holder that waits for storage.
            (&[(Active, 0, 60), (Idle, 9, 0)], Healthy),
            (&[(Active, 0, 60), (Active, 9, 0), (WaitingForLock, 9, 0)], Healthy),
            (&[(Active, 0, 60), (WaitingForLock, 2, 0)], Healthy),
            (&[(Active, 0, 1), (WaitingForLock, 3, 0), (WaitingForLock, 0, 0)], Spin(0)),
        ] {
            let build_observation = |&(state, unchanged_poll_count, cpu_seconds)| Observation {
                state,
                unchanged_poll_count,
                sleepless_cpu_time: Duration::from_secs(cpu_seconds),
                ..Observation::default()
            };
            let observations = (0..).zip(processes.iter().map(build_observation)).collect();
            assert_eq!(diagnose_processes(&observations), expected, "{processes:?}");
        }
    }
}
