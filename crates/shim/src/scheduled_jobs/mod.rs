//! Pauses scheduled jobs: the background workers of extensions, and the connections that those open to their server.
//!
//! A job's transaction commits a write only if the jobs have been enabled ever since it began. [`check_job_commit`] enforces
//! that. A refused worker would restart and fail without end, so a paused one also waits before it connects to a database
//! or starts a transaction, where it has no snapshot and no transaction's locks.
//!
//! A worker that a client's session launches belongs to that session, and becomes a job when the session ends.

#![allow(unsafe_code)]

mod connections;
mod launcher;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::{mem, ptr};

pub use self::connections::check_input;
use self::connections::is_job_connection;
use self::launcher::find_launcher;
use crate::early_release::sys;
use crate::errors::{ADMIN_SHUTDOWN, READ_ONLY_SQL_TRANSACTION, raise_error, report_message};
use crate::interception::{Call, Interception, define_interceptions};
use crate::postgres::{borrow_text, read_global};
use crate::startup::{find_server, get_server};

/// They are installed in each library when it is loaded.
pub static IMPORTS: &[Interception] = define_interceptions!(
    run_after_pause => [BackgroundWorkerInitializeConnection, BackgroundWorkerInitializeConnectionByOid, StartTransactionCommand],
    launcher::register_worker => [RegisterDynamicBackgroundWorker],
);

const PAUSE_REASON: &str = "the branch's scheduled jobs are paused";
const REFUSAL_REASON: &str = "the branch's scheduled jobs were paused during the transaction";
const POLL_INTERVAL: libc::timespec = libc::timespec { tv_sec: 0, tv_nsec: 500_000_000 };
/// A worker that has exited resumes only after its `bgw_restart_time`. This limit includes TimescaleDB's launcher, for which
/// clients' statements wait as long as it exists.
const MAX_RESTART_SECONDS: i32 = 60;

/// The version of `ScheduledJobs` at this process's last admission. It is zero before the first.
static ADMITTED_VERSION: AtomicU64 = AtomicU64::new(0);
/// The current transaction counts among the jobs' pending commits.
static IS_COMMITTING: AtomicBool = AtomicBool::new(false);

/// PostgreSQL's own workers, such as parallel workers, name the library `postgres`.
fn find_extension_worker() -> Option<*mut sys::BackgroundWorker> {
    let worker = find_server().map(|_| read_global!(MyBgworkerEntry)).filter(|worker| !worker.is_null())?;
    // SAFETY: the entry lives as long as the process, and the field is a C string.
    (unsafe { borrow_text(worker.byte_add(sys::WORKER_LIBRARY_OFFSET).cast()) } != b"postgres").then_some(worker)
}

/// Tells whether this process is a background worker of an extension, or serves a connection of a scheduled job.
pub fn is_extension_process() -> bool {
    find_extension_worker().is_some() || is_job_connection()
}

fn is_scheduled_job() -> bool {
    is_extension_process() && !find_launcher().is_some_and(|launcher| launcher.is_client && launcher.is_running())
}

/// Tells whether the caller is PostgreSQL's thread, has no transaction, and may process interrupts.
fn is_between_transactions() -> bool {
    rustix::thread::gettid() == rustix::process::getpid()
        // SAFETY: both only read a variable.
        && unsafe { sys::InterruptHoldoffCount == 0 && !sys::IsTransactionOrTransactionBlock() }
}

/// Returns false while the jobs are paused.
fn admit_transaction() -> bool {
    let routing = get_server().get_routing().ok().filter(|routing| routing.may_start_jobs());
    routing.inspect(|routing| ADMITTED_VERSION.store(routing.get_scheduled_jobs().version, Relaxed)).is_some()
}

/// Runs before a transaction commits or prepares a write.
pub fn check_job_commit() {
    let may_commit = || {
        if !IS_COMMITTING.swap(true, Relaxed) {
            get_server().begin_job_commit();
        }
        let jobs = get_server().get_routing().map(|routing| routing.get_scheduled_jobs()).unwrap_or_default();
        // Storing the version admits the next transaction of a procedure, which PostgreSQL starts by itself.
        jobs.is_enabled && [0, jobs.version].contains(&ADMITTED_VERSION.swap(jobs.version, Relaxed))
    };
    let reason = if find_launcher().is_some_and(|launcher| launcher.is_read_only) {
        "the endpoint of the session that launched this worker is read-only"
    } else if is_scheduled_job() && !may_commit() {
        REFUSAL_REASON
    } else {
        return;
    };
    raise_error(sys::ERROR, READ_ONLY_SQL_TRANSACTION, format!("cannot commit a write: {reason}"));
}

/// Runs before `setval`, whose effect a refused commit does not undo.
pub fn check_job_setval() {
    let is_admitted = || {
        let jobs = get_server().get_routing().map(|routing| routing.get_scheduled_jobs()).unwrap_or_default();
        jobs.is_enabled && [0, jobs.version].contains(&ADMITTED_VERSION.load(Relaxed))
    };
    if is_scheduled_job() && !is_admitted() {
        raise_error(sys::ERROR, READ_ONLY_SQL_TRANSACTION, format!("cannot execute setval(): {REFUSAL_REASON}"));
    }
}

/// Runs once the transaction is aborted, or durable on the quorum.
pub fn finish_transaction() {
    if IS_COMMITTING.swap(false, Relaxed) {
        get_server().finish_job_commit();
    }
}

fn run_after_pause(call: Call) -> usize {
    wait_while_paused();
    call.run_original()
}

/// A session's worker records its admission too, because it can become a job during the transaction.
fn is_paused() -> bool {
    is_extension_process() && is_between_transactions() && !admit_transaction() && is_scheduled_job()
}

fn exit_process() -> ! {
    raise_error(sys::FATAL, ADMIN_SHUTDOWN, format!("terminating background worker because {PAUSE_REASON}"))
}

/// A scheduler that has run may have chosen a job that the user then corrects during the pause. A restart discards that choice.
fn exit_if_paused() {
    // SAFETY: the entry lives as long as the process.
    let read_delay = |worker: *mut _| unsafe { sys::BackgroundWorker::bgw_restart_time.read_value(worker) };
    let restarts_soon = matches!(find_extension_worker().map(read_delay), Some(0..=MAX_RESTART_SECONDS));
    if restarts_soon && is_paused() && ADMITTED_VERSION.load(Relaxed) != 0 {
        exit_process();
    }
}

/// Tells whether the worker is one run of a scheduler that waited for it and has exited.
fn is_abandoned_run(worker: *mut sys::BackgroundWorker) -> bool {
    // SAFETY: the entry lives as long as the process.
    let is_awaited = unsafe { sys::BackgroundWorker::bgw_notify_pid.read_value(worker) } != 0;
    is_awaited && find_launcher().is_some_and(|launcher| !launcher.is_client && !launcher.is_running())
}

fn wait_while_paused() {
    let Some(worker) = find_extension_worker().filter(|_| is_paused()) else { return };
    exit_if_paused();
    // SAFETY: the name is a C string, and the structures consist of integers and outlive the calls.
    unsafe {
        let name = borrow_text(worker.byte_add(sys::WORKER_NAME_OFFSET).cast()).escape_ascii();
        let message = format!("background worker \"{name}\" waits because {PAUSE_REASON}");
        report_message(sys::LOG_SERVER_ONLY, READ_ONLY_SQL_TRANSACTION, message);
        // The extension's handler may only set a flag for its own loop.
        let action = libc::sigaction { sa_sigaction: sys::die as *const () as usize, ..mem::zeroed() };
        let mut previous_action = mem::zeroed();
        libc::sigaction(libc::SIGTERM, &action, &mut previous_action);
        // That handler may already have run. The postmaster writes its status before it signals its workers.
        let is_stopping = std::fs::read_to_string("postmaster.pid").is_ok_and(|text| text.contains("\nstopping"));
        loop {
            if is_stopping || is_abandoned_run(worker) {
                exit_process();
            }
            if admit_transaction() {
                break;
            }
            libc::ppoll(ptr::null_mut(), 0, &POLL_INTERVAL, (&raw const sys::UnBlockSig).cast());
            crate::release::process_interrupts();
        }
        libc::sigaction(libc::SIGTERM, &previous_action, ptr::null_mut());
    }
}
