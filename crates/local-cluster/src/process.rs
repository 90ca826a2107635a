//! Background processes that outlive the command that started them.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use branchline_types::{Error, Result, ResultExt};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

/// After this time, SIGKILL follows SIGTERM.
const GRACEFUL_STOP_TIMEOUT: Duration = Duration::from_secs(20);
const KILL_TIMEOUT: Duration = Duration::from_secs(60);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProcessState {
    Running,
    /// Suspended, as by SIGSTOP.
    Paused,
    Stopped,
}

impl std::fmt::Display for ProcessState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// Identifies one process, also after its ID has been reused or the machine has restarted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Process {
    pub pid: i32,
    start_ticks: u64,
    boot_id: String,
}

/// Fields of `/proc/PID/stat`.
struct ProcessStatistics {
    state: char,
    parent_pid: i32,
    group_id: i32,
    thread_count: u64,
    start_ticks: u64,
}

impl ProcessStatistics {
    fn read(pid: i32) -> Option<Self> {
        let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // The second field is the program's name in parentheses, which may contain spaces.
        let fields: Vec<&str> = text.rsplit_once(") ")?.1.split(' ').collect();
        Some(Self {
            state: fields.first()?.parse().ok()?,
            parent_pid: fields.get(1)?.parse().ok()?,
            group_id: fields.get(2)?.parse().ok()?,
            thread_count: fields.get(17)?.parse().ok()?,
            start_ticks: fields.get(19)?.parse().ok()?,
        })
    }

    /// A zombie's sockets and locks stay open until its last thread has exited.
    fn has_exited(&self) -> bool {
        matches!(self.state, 'Z' | 'X') && self.thread_count <= 1
    }
}

fn read_boot_id() -> String {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
}

impl Process {
    /// Starts `command` as the leader of a new session, and records it in `record_path`.
    pub(crate) fn spawn(mut command: Command, log_path: &Path, record_path: &Path) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log_path)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).current_dir("/");
        #[allow(unsafe_code)]
        // SAFETY: `setsid` is async-signal-safe, and the closure does not allocate.
        unsafe {
            command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?));
        }
        let mut child = command.spawn().add_context(|| format!("starting {}", command.get_program().display()))?;
        let pid = Pid::from_child(&child).as_raw_pid();
        let statistics = ProcessStatistics::read(pid).ok_or_else(|| Error::internal("/proc is not readable"));
        let record_process = |statistics: ProcessStatistics| -> Result<Self> {
            let process = Self { pid, start_ticks: statistics.start_ticks, boot_id: read_boot_id() };
            fs::write(record_path, serde_json::to_vec(&process).map_err(Error::internal)?)?;
            Ok(process)
        };
        let process = statistics.and_then(record_process).inspect_err(|_| drop(child.kill()));
        std::thread::spawn(move || child.wait());
        process
    }

    /// Returns `None` unless a process was recorded since the machine started.
    pub(crate) fn load(record_path: &Path) -> Option<Self> {
        serde_json::from_slice::<Self>(&fs::read(record_path).ok()?)
            .ok()
            .filter(|process| process.boot_id == read_boot_id())
    }

    pub fn get_state(&self) -> ProcessState {
        match ProcessStatistics::read(self.pid).filter(|statistics| statistics.start_ticks == self.start_ticks) {
            Some(statistics) if statistics.state == 'T' => ProcessState::Paused,
            Some(statistics) if !statistics.has_exited() => ProcessState::Running,
            _ => ProcessState::Stopped,
        }
    }

    /// Linux does not reuse an ID while a group has it, so a reused ID means that the group is gone.
    fn list_own_tree(&self) -> Vec<Process> {
        let tree = list_process_tree(self.pid);
        let is_reused = tree.iter().any(|found| found.pid == self.pid && found.start_ticks != self.start_ticks);
        if is_reused { Vec::new() } else { tree }
    }

    /// Stops the process if it runs, and then whatever it left behind, such as a killed agent's PostgreSQL servers.
    pub(crate) async fn stop_tree(&self) -> Result<()> {
        let mut tree = self.list_own_tree();
        if self.get_state() != ProcessState::Stopped {
            self.send_signal(Signal::TERM);
            tree.iter().for_each(|process| process.send_signal(Signal::CONT));
            wait_until(GRACEFUL_STOP_TIMEOUT, || self.get_state() == ProcessState::Stopped).await;
        }
        let kill_remaining_processes = || {
            tree.extend(self.list_own_tree());
            tree.retain(|process| process.get_state() != ProcessState::Stopped);
            tree.iter().for_each(|process| process.send_signal(Signal::KILL));
            tree.is_empty()
        };
        if !wait_until(KILL_TIMEOUT, kill_remaining_processes).await {
            return Err(Error::unavailable(format!("process {} survived SIGKILL for {KILL_TIMEOUT:?}", tree[0].pid)));
        }
        Ok(())
    }

    /// Does nothing if the process has exited.
    pub fn send_signal(&self, signal: Signal) {
        if let Some(pid) = Pid::from_raw(self.pid).filter(|_| self.get_state() != ProcessState::Stopped) {
            kill_process(pid, signal).ok();
        }
    }
}

/// Returns the process `root_pid`, the members of the group that it leads or led, and all their descendants, with
/// parents before children. Each PostgreSQL backend has a group of its own.
pub fn list_process_tree(root_pid: i32) -> Vec<Process> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let mut others: Vec<(i32, ProcessStatistics)> =
        pids.filter_map(|pid| Some((pid, ProcessStatistics::read(pid)?))).collect();
    let mut tree: Vec<_> =
        others.extract_if(.., |(pid, statistics)| *pid == root_pid || statistics.group_id == root_pid).collect();
    tree.sort_by_key(|(_, statistics)| statistics.start_ticks);
    let mut index = 0;
    while let Some(&(parent_pid, _)) = tree.get(index) {
        tree.extend(others.extract_if(.., |(_, statistics)| statistics.parent_pid == parent_pid));
        index += 1;
    }
    let boot_id = read_boot_id();
    tree.into_iter()
        .map(|(pid, statistics)| Process { pid, start_ticks: statistics.start_ticks, boot_id: boot_id.clone() })
        .collect()
}

/// Returns false after `timeout`.
async fn wait_until(timeout: Duration, mut is_satisfied: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !is_satisfied() {
        if Instant::now() > deadline {
            return false;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tree_of_a_reused_id_is_empty() {
        let pid = std::process::id() as i32;
        let start_ticks = ProcessStatistics::read(pid).unwrap().start_ticks;
        let process = Process { pid, start_ticks, boot_id: read_boot_id() };
        assert!(process.list_own_tree().iter().any(|found| found.pid == pid));
        assert!(Process { start_ticks: start_ticks - 1, ..process }.list_own_tree().is_empty());
    }
}
