//! Reads the scheduler's view of processes from `/proc`. A process that has exited has no state, children or CPU time.

use std::fs::read_to_string;
use std::time::Duration;

pub fn read_process_file(pid: u32, name: &str) -> String {
    read_to_string(format!("/proc/{pid}/{name}")).unwrap_or_default()
}

/// The list is empty if the kernel does not provide it.
pub fn list_child_pids(postmaster_pid: u32) -> Vec<u32> {
    let children = read_process_file(postmaster_pid, &format!("task/{postmaster_pid}/children"));
    children.split_whitespace().filter_map(|pid| pid.parse().ok()).collect()
}

fn has_state(pid: u32, state: char) -> bool {
    read_process_file(pid, "stat").rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with(state))
}

/// True while the process uses a core or waits for one.
pub fn is_runnable(pid: u32) -> bool {
    has_state(pid, 'R')
}

pub fn is_stopped(pid: u32) -> bool {
    has_state(pid, 'T')
}

pub fn read_cpu_time(pid: u32) -> Option<Duration> {
    read_process_file(pid, "schedstat").split_whitespace().next()?.parse().ok().map(Duration::from_nanos)
}

/// Counts the runnable threads of the whole machine.
pub fn count_runnable_tasks() -> Option<usize> {
    read_to_string("/proc/loadavg").ok()?.split([' ', '/']).nth(3)?.parse().ok()
}
