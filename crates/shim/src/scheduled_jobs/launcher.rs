//! Who started a dynamic background worker. It is recorded in bits of `bgw_flags` that PostgreSQL copies and ignores.

use std::ffi::c_int;

use rustix::process::{Pid, getpid, test_kill_process};

use super::{exit_if_revoked, find_extension_worker, is_scheduled_job};
use crate::agent_slots::is_agent_session;
use crate::interception::Call;
use crate::postgres::sys;
use crate::route::is_read_only_endpoint;

const CLIENT_FLAG: c_int = 1 << 7;
const READ_ONLY_FLAG: c_int = 1 << 8;
/// A process ID has at most 22 bits.
const PID_SHIFT: u32 = 9;

pub struct Launcher {
    pub pid: Pid,
    /// It is a client's session, or one of that session's workers.
    pub is_client: bool,
    /// That session's endpoint is read-only.
    pub is_read_only: bool,
}

impl Launcher {
    pub fn is_running(&self) -> bool {
        test_kill_process(self.pid).is_ok()
    }
}

/// Returns `None` unless this process is a dynamic worker of an extension.
pub fn find_launcher() -> Option<Launcher> {
    // SAFETY: the worker's entry lives as long as the process.
    let flags = unsafe { sys::BackgroundWorker::bgw_flags.read_value(find_extension_worker()?) };
    let pid = Pid::from_raw(flags >> PID_SHIFT)?;
    Some(Launcher { pid, is_client: flags & CLIENT_FLAG != 0, is_read_only: flags & READ_ONLY_FLAG != 0 })
}

pub fn register_worker(call: Call) -> usize {
    exit_if_revoked();
    let mut launcher_flags = getpid().as_raw_pid() << PID_SHIFT;
    if !is_scheduled_job() && !is_agent_session() {
        launcher_flags |= CLIENT_FLAG;
    }
    if is_read_only_endpoint() || find_launcher().is_some_and(|launcher| launcher.is_read_only) {
        launcher_flags |= READ_ONLY_FLAG;
    }
    let worker = std::ptr::with_exposed_provenance_mut(call.arguments[0]);
    // SAFETY: the first argument is a `BackgroundWorker` that PostgreSQL may change too.
    unsafe {
        let postgres_flags = sys::BackgroundWorker::bgw_flags.read_value(worker) & (CLIENT_FLAG - 1);
        sys::BackgroundWorker::bgw_flags.write_value(worker, postgres_flags | launcher_flags);
    }
    call.run_original()
}
