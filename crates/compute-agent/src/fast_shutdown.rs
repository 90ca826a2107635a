//! Brings a server to its shutdown checkpoint, which alone decides whether its unlogged relations are whole.
//!
//! PostgreSQL waits for its logical WAL senders before that checkpoint, and for its other WAL senders and its archiver
//! after it. Each of them can wait for another host.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use branchline_postgres_format::ClusterState;
use branchline_types::{Error, Result};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use tokio::time::timeout;

use crate::directory::ServerDirectory;
use crate::postmaster::Postmaster;
use crate::processes::list_child_pids;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A consumer that has not received all WAL by then continues from its slot on the next server.
const WAL_SENDER_TIMEOUT: Duration = Duration::from_secs(5);
/// After a finished checkpoint. It leaves time for the upload before a local cluster kills a stopping node.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
const CHECKPOINT_START_TIMEOUT: Duration = Duration::from_secs(20);
/// The checkpoint writes every dirty buffer.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(600);

/// Sets `is_checkpoint_started` once every session has ended.
pub async fn run_fast_shutdown(
    postmaster: &Postmaster,
    directory: &ServerDirectory,
    is_checkpoint_started: &AtomicBool,
) -> Result<()> {
    postmaster.send_signal(Signal::INT);
    let start_time = Instant::now();
    loop {
        match timeout(POLL_INTERVAL, postmaster.wait_for_exit()).await {
            Ok(status) if status.success() => {
                is_checkpoint_started.store(true, Ordering::Relaxed);
                return Ok(());
            }
            Ok(_) => return Err(postmaster.wait_for_failure().await),
            Err(_) => {}
        }
        let elapsed = start_time.elapsed();
        if elapsed > WAL_SENDER_TIMEOUT {
            terminate_wal_senders(postmaster.get_pid());
        }
        // A read fails its checksum while PostgreSQL writes the file.
        let state = directory.read_control_file().ok().map(|control| control.state);
        if matches!(state, Some(ClusterState::ShuttingDown | ClusterState::ShutDown)) {
            is_checkpoint_started.store(true, Ordering::Relaxed);
        }
        if elapsed > EXIT_TIMEOUT && state == Some(ClusterState::ShutDown) {
            tracing::warn!("the server has not exited after its shutdown checkpoint, so its processes are ended");
            postmaster.terminate_processes().await;
            return Ok(());
        }
        let limit =
            if is_checkpoint_started.load(Ordering::Relaxed) { CHECKPOINT_TIMEOUT } else { CHECKPOINT_START_TIMEOUT };
        if elapsed > limit {
            return Err(Error::unavailable(format!("fast shutdown took over {limit:?}")));
        }
    }
}

fn terminate_wal_senders(postmaster_pid: u32) {
    for pid in list_child_pids(postmaster_pid) {
        let Some(Ok(process)) = Pid::from_raw(pid as i32).map(|pid| pidfd_open(pid, PidfdFlags::empty())) else {
            continue;
        };
        // The title is `postgres: [CLUSTER_NAME: ]walsender USER ...`. The ID may have been reused before it was opened.
        let title = std::fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        if String::from_utf8_lossy(&title).contains(": walsender ") && list_child_pids(postmaster_pid).contains(&pid) {
            pidfd_send_signal(process, Signal::TERM).ok();
        }
    }
}
