//! The PostgreSQL process tree of one server.

use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::sync::Arc;
use std::time::Duration;

use branchline_compute_shared::SharedServer;
use branchline_types::{Error, Result, ResultExt};
use parking_lot::Mutex;
use rustix::fd::AsFd;
use rustix::process::{Pid, PidfdFlags, Signal, WaitId, WaitIdOptions, pidfd_open, pidfd_send_signal, waitid};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::net::unix::pipe;
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};
use tracing::Instrument;

use crate::directory::ServerDirectory;
use crate::poll_timer::wait_for_next_poll;
use crate::processes::{is_runnable, is_stopped, list_child_pids};
use crate::server_logs::BranchLog;
use crate::socket_filter::filter_sockets;
use crate::spawn::{ProcessSetup, spawn_process, wait_for_process};
use crate::start_progress::{PROGRESS_POLL_INTERVAL, report_start_progress};

const STOP_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A server that is stopped for under 0.95 s keeps its connections.
const MAX_STOPPED_POLLS: u32 = 3;
/// A start replays no WAL, so only a hang or an outage of storage takes this long.
const START_TIMEOUT: Duration = Duration::from_secs(120);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Zero-based index of the status line in `postmaster.pid`.
const STATUS_LINE_INDEX: usize = 7;
const IMMEDIATE_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);
const LOG_DRAIN_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_LOG_LINE_BYTES: u64 = 16 << 10;
const RETAINED_LOG_LINE_COUNT: usize = 5;
/// Lines that can explain an exit. Errors in configuration files and deaths by signal have the level `LOG`.
const DIAGNOSIS_MARKERS: [&str; 9] =
    ["FATAL:", "PANIC:", "DETAIL:", "HINT:", "parameter", "could not", "terminated by", "exited with", "postgres: "];

/// Unlike a `Postmaster`, it does not keep the server running.
pub struct PostmasterPid {
    pid: u32,
    exit_status: watch::Receiver<Option<ExitStatus>>,
}

impl PostmasterPid {
    pub fn get_running_pid(&self) -> Option<u32> {
        self.exit_status.borrow().is_none().then_some(self.pid)
    }
}

/// Dropping it starts an immediate shutdown.
pub struct Postmaster {
    pid: Pid,
    /// Unlike `pid`, it cannot come to name another process.
    process: OwnedFd,
    data_directory: PathBuf,
    exit_status: watch::Receiver<Option<ExitStatus>>,
    recent_log_lines: Arc<Mutex<VecDeque<String>>>,
    is_log_closed: watch::Receiver<bool>,
}

impl Postmaster {
    /// Runs `command` in the data directory as its owner, and copies its standard error to the agent's log and to `log`.
    /// It inherits the descriptors of `server`, which also decides which sockets the processes may create.
    pub async fn spawn(
        command: Command,
        directory: &ServerDirectory,
        server: Option<Arc<SharedServer>>,
        log: Option<BranchLog>,
    ) -> Result<Self> {
        let data_directory = directory.get_data_path();
        let directory_handle = directory.open_file(".")?;
        let owner = directory.get_owner();
        let (log_reader, log_writer) = std::io::pipe()?;
        let start_process = move || {
            server.as_ref().map(Arc::downgrade).map_or(Ok(()), filter_sockets)?;
            let setup = ProcessSetup {
                directory: &directory_handle,
                owner,
                standard_error: log_writer.as_fd(),
                inherited_descriptors: server.iter().flat_map(|server| server.iterate_descriptors()).collect(),
            };
            let pid = spawn_process(&command, &setup)?;
            drop((log_writer, server));
            Ok::<_, std::io::Error>((pid, pidfd_open(pid, PidfdFlags::empty())?))
        };

        let (spawn_sender, spawn_receiver) = oneshot::channel();
        let (exit_sender, exit_status) = watch::channel(None);
        // The parent-death signal follows the spawning thread, so that thread lives as long as the process.
        std::thread::Builder::new().name("postmaster".into()).spawn(move || match start_process() {
            Ok((pid, process)) => {
                if let Err(Ok((_, process))) = spawn_sender.send(Ok((pid, process))) {
                    pidfd_send_signal(process, Signal::QUIT).ok();
                }
                exit_sender.send_replace(Some(wait_for_process(pid).expect("only this thread waits for the child")));
            }
            Err(error) => drop(spawn_sender.send(Err(error))),
        })?;
        let spawned = spawn_receiver.await.expect("the thread always replies");
        let (pid, process) = spawned.add_context(|| "starting postgres")?;

        let recent_log_lines = Arc::default();
        let (closed_sender, is_log_closed) = watch::channel(false);
        let span = tracing::info_span!("server", name = log.as_ref().map(|log| tracing::field::display(&log.name)));
        let forwarder =
            forward_log(pipe::Receiver::from_owned_fd(log_reader.into())?, Arc::clone(&recent_log_lines), log);
        tokio::spawn(async move { closed_sender.send_replace(forwarder.await.is_ok()) }.instrument(span));
        Ok(Self { pid, process, data_directory, exit_status, recent_log_lines, is_log_closed })
    }

    pub fn get_pid(&self) -> u32 {
        self.pid.as_raw_pid().unsigned_abs()
    }

    pub fn watch_pid(&self) -> PostmasterPid {
        PostmasterPid { pid: self.get_pid(), exit_status: self.exit_status.clone() }
    }

    /// Does nothing after the postmaster's exit.
    pub fn send_signal(&self, signal: Signal) {
        pidfd_send_signal(&self.process, signal).ok();
    }

    /// True while a signal such as SIGSTOP has stopped the postmaster.
    pub fn is_stopped(&self) -> bool {
        let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        waitid(WaitId::PidFd(self.process.as_fd()), options).is_ok_and(|status| status.is_some())
    }

    /// Returns once the server accepts connections, as a primary or as a hot standby. After an error it has exited.
    pub async fn wait_until_ready(&self) -> Result<()> {
        let path = self.data_directory.join("postmaster.pid");
        let is_ready = |text: String| text.lines().nth(STATUS_LINE_INDEX).is_some_and(|line| line.trim() == "ready");
        let poll_status = async {
            while !std::fs::read_to_string(&path).is_ok_and(is_ready) {
                sleep(READINESS_POLL_INTERVAL).await;
            }
        };
        let error = tokio::select! {
            () = poll_status => return Ok(()),
            error = self.wait_for_failure() => return Err(error),
            error = self.wait_for_stopped_start() => error,
            () = sleep(START_TIMEOUT) => Error::unavailable(format!("PostgreSQL did not start in {START_TIMEOUT:?}")),
        };
        self.terminate_processes().await;
        Err(error)
    }

    /// Like `wait_for_stop_signal`, for the children too. Before the first client, a start can need each of them.
    /// Meanwhile it reports the start's progress for as long as one of them uses a core or waits for one.
    pub async fn wait_for_stopped_start(&self) -> Error {
        let has_child = |predicate: fn(u32) -> bool| list_child_pids(self.get_pid()).into_iter().any(predicate);
        let report_progress = async {
            loop {
                sleep(PROGRESS_POLL_INTERVAL).await;
                if is_runnable(self.get_pid()) || has_child(is_runnable) {
                    report_start_progress();
                }
            }
        };
        tokio::select! {
            () = wait_for_lasting_stop(self.get_pid(), || self.is_stopped() || has_child(is_stopped)) => {}
            () = report_progress => {}
        }
        Error::unavailable("a process of the starting server was stopped by a signal")
    }

    pub async fn wait_for_exit(&self) -> ExitStatus {
        let mut exit_status = self.exit_status.clone();
        let status = exit_status.wait_for(Option::is_some).await.expect("the thread publishes the status");
        status.expect("the predicate held")
    }

    /// Waits for the postmaster's exit, and describes it with the last errors in its log.
    pub async fn wait_for_failure(&self) -> Error {
        let status = self.wait_for_exit().await;
        timeout(LOG_DRAIN_TIMEOUT, self.is_log_closed.clone().changed()).await.ok();
        let log = Vec::from(self.recent_log_lines.lock().clone()).join("\n");
        Error::unavailable(format!("PostgreSQL exited ({status}):\n{log}"))
    }

    /// The kernel reports a stopped process as such, so unlike a hang it cannot be confused with a loaded host.
    pub async fn wait_for_stop_signal(&self) -> Error {
        wait_for_lasting_stop(self.get_pid(), || self.is_stopped()).await;
        Error::unavailable("the postmaster was stopped by a signal")
    }

    /// Ends every process of the server without a checkpoint, including stopped ones.
    pub async fn terminate_processes(&self) {
        self.send_signal(Signal::QUIT);
        if !self.is_stopped() && timeout(IMMEDIATE_SHUTDOWN_TIMEOUT, self.wait_for_exit()).await.is_ok() {
            return;
        }
        // The shim has the kernel kill the children too.
        self.send_signal(Signal::KILL);
        self.wait_for_exit().await;
    }
}

impl Drop for Postmaster {
    fn drop(&mut self) {
        self.send_signal(if self.is_stopped() { Signal::KILL } else { Signal::QUIT });
    }
}

async fn wait_for_lasting_stop(pid: u32, is_stopped: impl Fn() -> bool) {
    let mut stopped_count = 0;
    while stopped_count < MAX_STOPPED_POLLS {
        wait_for_next_poll(STOP_POLL_INTERVAL, pid).await;
        stopped_count = if is_stopped() { stopped_count + 1 } else { 0 };
    }
}

async fn forward_log(
    source: pipe::Receiver,
    recent_lines: Arc<Mutex<VecDeque<String>>>,
    log: Option<BranchLog>,
) -> std::io::Result<()> {
    let mut reader = BufReader::new(source);
    let mut bytes = Vec::new();
    while (&mut reader).take(MAX_LOG_LINE_BYTES).read_until(b'\n', &mut bytes).await? > 0 {
        let line = String::from_utf8_lossy(bytes.trim_ascii_end()).into_owned();
        bytes.clear();
        tracing::info!(target: "postgres", "{line}");
        if let Some(log) = &log {
            log.append_line(line.clone());
        }
        if !DIAGNOSIS_MARKERS.iter().any(|marker| line.contains(marker)) {
            continue;
        }
        let mut recent_lines = recent_lines.lock();
        if recent_lines.len() == RETAINED_LOG_LINE_COUNT {
            recent_lines.pop_front();
        }
        recent_lines.push_back(line);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::DirectoryAllocator;

    #[tokio::test]
    async fn start_that_never_becomes_ready_times_out_and_is_killed() {
        let parent = branchline_runtime::create_postgres_temp_directory().unwrap();
        let directory =
            DirectoryAllocator::new(parent.path().join("servers"), None).unwrap().create_directory().unwrap();
        directory.transfer_ownership().unwrap();
        let mut command = Command::new("/bin/sleep");
        command.arg("3600");
        let postmaster = Postmaster::spawn(command, &directory, None, None).await.unwrap();
        let mut start = std::pin::pin!(postmaster.wait_until_ready());
        assert!(futures::poll!(&mut start).is_pending());
        tokio::time::pause();
        tokio::time::advance(START_TIMEOUT).await;
        tokio::time::resume();
        let error = tokio::time::timeout(START_TIMEOUT / 2, start).await.expect("the start has ended").unwrap_err();
        assert!(error.message.contains("did not start"), "{error}");
        assert!(postmaster.exit_status.borrow().is_some());
    }
}
