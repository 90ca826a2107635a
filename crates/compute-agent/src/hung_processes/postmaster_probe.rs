//! Tells a postmaster that ignores connections from one that waits for a core.

use std::pin::pin;
use std::time::Duration;

use tokio::time::timeout;

use crate::processes::{is_runnable, list_child_pids, read_cpu_time};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A child that has used more CPU time is not the one that has yet to answer the probe.
const MAX_PROBE_CPU_TIME: Duration = Duration::from_millis(100);

/// Returns the result of `probe`, or `None` if the postmaster has slept or spun for `hang_timeout` without one. Time in
/// which the postmaster or a new child waits for a core does not count, nor does a pause of the agent.
pub async fn run_unless_hung<T>(pid: u32, hang_timeout: Duration, probe: impl Future<Output = T>) -> Option<T> {
    let earlier_pids = list_child_pids(pid);
    let may_serve_probe = |child_pid: u32| {
        !earlier_pids.contains(&child_pid)
            && is_runnable(child_pid)
            && read_cpu_time(child_pid) < Some(MAX_PROBE_CPU_TIME)
    };
    let mut probe = pin!(probe);
    let mut cpu_time = read_cpu_time(pid).unwrap_or_default();
    let mut hang_duration = Duration::ZERO;
    while hang_duration < hang_timeout {
        if let Ok(result) = timeout(POLL_INTERVAL, &mut probe).await {
            return Some(result);
        }
        let previous_cpu_time = std::mem::replace(&mut cpu_time, read_cpu_time(pid).unwrap_or_default());
        let needs_core = is_runnable(pid) || list_child_pids(pid).into_iter().any(may_serve_probe);
        let used_time = cpu_time.saturating_sub(previous_cpu_time).min(POLL_INTERVAL);
        hang_duration += if needs_core { used_time } else { POLL_INTERVAL };
    }
    None
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::process::Command;

    use super::*;

    const HANG_TIMEOUT: Duration = Duration::from_millis(500);

    /// The paused clock runs far ahead of the process's CPU time, as a real one does on a saturated host.
    #[tokio::test(start_paused = true)]
    async fn runnable_process_is_hung_only_by_its_cpu_time() {
        let mut process = Command::new("/bin/sh").args(["-c", "while :; do :; done"]).spawn().unwrap();
        while read_cpu_time(process.id()) < Some(Duration::from_millis(20)) {
            std::thread::yield_now();
        }
        let result = run_unless_hung(process.id(), HANG_TIMEOUT, pending::<()>()).await;
        let cpu_time = read_cpu_time(process.id()).unwrap();
        process.kill().unwrap();
        process.wait().unwrap();
        assert!(result.is_none() && cpu_time >= HANG_TIMEOUT, "cpu_time={cpu_time:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn sleeping_process_is_hung_by_elapsed_time() {
        let mut process = Command::new("/bin/sleep").arg("600").spawn().unwrap();
        let result = run_unless_hung(process.id(), HANG_TIMEOUT, pending::<()>()).await;
        process.kill().unwrap();
        process.wait().unwrap();
        assert_eq!(result, None);
    }
}
