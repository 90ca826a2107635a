//! Detects hung backends and background processes under a postmaster that still answers.
//!
//! A query that times out cannot tell a hang from a lock wait, slow storage or a loaded host. The kernel can: a hung
//! process is stopped, or sleeps without a timeout on a lightweight lock that no running process can release. A holder
//! that waits for storage or for a CPU counts as active, because the shim's waits are on sockets or have timeouts.

use std::collections::HashMap;
use std::fs::read_to_string;
use std::time::Duration;

use branchline_types::{Error, Lsn};
use rand::seq::IndexedRandom;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A process that has not run for this many polls is blocked. A shorter pause keeps the server's connections.
const MIN_BLOCKED_POLL_COUNT: u32 = 3;
/// Bounds the cost for a healthy server. All processes are read only while one is stopped or waits for a lock.
const SAMPLE_SIZE: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ProcessState {
    /// Waits for a client, a latch or a heavyweight lock.
    Idle,
    Stopped,
    WaitingOnFutex,
    /// Every other state, including one that cannot be read.
    Active,
}

#[derive(Clone, Copy, Debug)]
struct Observation {
    state: ProcessState,
    time_slice_count: u64,
    /// Consecutive polls since which `time_slice_count` has not changed.
    unchanged_poll_count: u32,
}

type Observations = HashMap<u32, Observation>;

fn read_state(pid: u32) -> ProcessState {
    match read_to_string(format!("/proc/{pid}/wchan")).unwrap_or_default() {
        function if function.starts_with("ep_poll") || function.starts_with("do_epoll_wait") => ProcessState::Idle,
        function if function.starts_with("do_signal_stop") || function.starts_with("do_freezer_trap") => {
            ProcessState::Stopped
        }
        function if function.contains("futex") => ProcessState::WaitingOnFutex,
        _ => ProcessState::Active,
    }
}

fn observe_process(pid: u32, previous: Option<&Observation>) -> Option<Observation> {
    let statistics = read_to_string(format!("/proc/{pid}/schedstat")).ok()?;
    // A kernel without scheduler statistics reports zero.
    let time_slice_count = statistics.split_whitespace().nth(2)?.parse().ok().filter(|count| *count > 0)?;
    let previous = previous.filter(|previous| previous.time_slice_count == time_slice_count);
    let unchanged_poll_count = previous.map_or(0, |previous| previous.unchanged_poll_count + 1);
    Some(Observation { state: read_state(pid), time_slice_count, unchanged_poll_count })
}

fn observe_children(postmaster_pid: u32, previous: &Observations) -> Observations {
    let children = read_to_string(format!("/proc/{postmaster_pid}/task/{postmaster_pid}/children")).unwrap_or_default();
    let pids: Vec<u32> = children.split_whitespace().filter_map(|pid| pid.parse().ok()).collect();
    let is_suspect = |state| matches!(state, ProcessState::Stopped | ProcessState::WaitingOnFutex);
    let has_suspect = previous.values().any(|observation| is_suspect(observation.state))
        || pids.sample(&mut rand::rng(), SAMPLE_SIZE).any(|pid| is_suspect(read_state(*pid)));
    let pids = pids.into_iter().filter(|_| has_suspect);
    pids.filter_map(|pid| Some((pid, observe_process(pid, previous.get(&pid))?))).collect()
}

fn describe_hang(observations: &Observations) -> Option<String> {
    let find_blocked = |state| {
        let is_blocked =
            |process: &Observation| process.state == state && process.unchanged_poll_count >= MIN_BLOCKED_POLL_COUNT;
        observations.iter().find_map(|(pid, process)| is_blocked(process).then_some(pid))
    };
    let has_active_process = observations.values().any(|process| match process.state {
        ProcessState::Active => true,
        ProcessState::WaitingOnFutex => process.unchanged_poll_count == 0,
        ProcessState::Idle | ProcessState::Stopped => false,
    });
    match (find_blocked(ProcessState::Stopped), find_blocked(ProcessState::WaitingOnFutex)) {
        (Some(stopped), Some(waiter)) => Some(format!("process {stopped} is stopped, and {waiter} waits for a lock")),
        _ if has_active_process => None,
        (Some(stopped), None) => Some(format!("process {stopped} is stopped")),
        (None, waiter) => waiter.map(|waiter| format!("process {waiter} waits for a lock, and no process runs")),
    }
}

/// A server whose committed LSN advances is not hung.
pub async fn wait_for_hung_process(postmaster_pid: u32, get_committed_lsn: impl Fn() -> Lsn) -> Error {
    let mut observations = Observations::new();
    loop {
        let previous_lsn = get_committed_lsn();
        tokio::time::sleep(POLL_INTERVAL).await;
        if get_committed_lsn() != previous_lsn {
            observations.clear();
            continue;
        }
        let observe = tokio::task::spawn_blocking(move || observe_children(postmaster_pid, &observations));
        observations = observe.await.unwrap_or_default();
        if let Some(description) = describe_hang(&observations) {
            return Error::unavailable(format!("the server hangs: {description}"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::ProcessState::*;
    use super::*;

    #[test]
    fn only_waits_that_no_process_can_end_are_hangs() {
        for (processes, is_hang_expected) in [
            (&[(Idle, 9), (Idle, 0)][..], false),
            (&[(Idle, 9), (Stopped, 2)], false),
            (&[(Idle, 0), (Stopped, 3)], true),
            (&[(Active, 0), (Stopped, 3)], false),
            (&[(Active, 0), (Stopped, 3), (WaitingOnFutex, 3)], true),
            (&[(Idle, 0), (WaitingOnFutex, 3)], true),
            // The lock's holder waits for a page server, and then for the log.
            (&[(Active, 9), (WaitingOnFutex, 9)], false),
            (&[(WaitingOnFutex, 0), (WaitingOnFutex, 9)], false),
        ] {
            let build_observation =
                |&(state, unchanged_poll_count)| Observation { state, time_slice_count: 1, unchanged_poll_count };
            let observations = (0..).zip(processes.iter().map(build_observation)).collect();
            assert_eq!(describe_hang(&observations).is_some(), is_hang_expected, "{processes:?}");
        }
    }
}
