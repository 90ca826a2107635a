//! Pauses scheduled jobs: the background workers of extensions, and the connections that those open to their server.
//!
//! The invariant: no transaction of a job outlasts a pause. A job publishes its admission before each transaction, and the
//! agent confirms a pause only once no earlier admission is published. A paused worker waits before it connects to a database
//! or starts a transaction, where it has no snapshot and no transaction's locks.
//!
//! A worker that a client's session launches belongs to that session, and becomes a job when the session ends.

#![allow(unsafe_code)]

mod connections;
mod gateway_connections;
mod launcher;
mod relayed_requests;
mod revocation;

use std::ptr;
use std::sync::atomic::Ordering::Relaxed;

pub use self::connections::check_input;
use self::connections::is_job_connection;
pub use self::gateway_connections::{check_client_address, is_gateway_job_connection, unmark_socket};
use self::launcher::find_launcher;
pub use self::relayed_requests::watch_client;
use crate::errors::{ADMIN_SHUTDOWN, READ_ONLY_SQL_TRANSACTION, raise_error, report_message};
use crate::interception::{Call, Interception, define_interceptions};
use crate::postgres::{borrow_text, find_client_socket, read_global, sys};
use crate::server::{find_server, get_server};

/// They are installed in each library when it is loaded.
pub static IMPORTS: &[Interception] = define_interceptions!(
    run_after_pause => [BackgroundWorkerInitializeConnection, BackgroundWorkerInitializeConnectionByOid, StartTransactionCommand],
    launcher::register_worker => [RegisterDynamicBackgroundWorker],
);

const PAUSE_REASON: &str = "the branch's scheduled jobs are paused";
const POLL_INTERVAL: libc::timespec = libc::timespec { tv_sec: 0, tv_nsec: 500_000_000 };
/// A worker that has exited resumes only after its `bgw_restart_time`. This limit includes TimescaleDB's launcher, for which
/// clients' statements wait as long as it exists.
const MAX_RESTART_SECONDS: i32 = 60;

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
    let version = routing.map(|routing| routing.get_scheduled_jobs().version);
    exit_if_revoked();
    version.map(revocation::renew_admission).is_some()
}

/// Runs before each statement, function and commit of an extension's process. PostgreSQL starts the later transactions of a
/// procedure by itself, and they continue the first one's admission.
pub fn check_admission() {
    revocation::publish_admission();
    exit_if_revoked();
}

/// Runs before a transaction commits or prepares a write.
pub fn check_worker_commit() {
    if gateway_connections::is_request_abandoned() {
        exit_process();
    }
    if find_launcher().is_some_and(|launcher| launcher.is_read_only) {
        let message = "cannot commit a write: the endpoint of the session that launched this worker is read-only";
        raise_error(sys::ERROR, READ_ONLY_SQL_TRANSACTION, message.to_owned());
    }
}

/// Runs after each transaction, unless its statement continues. An idle scheduler may have chosen a job that the user then
/// corrects during a pause, so its admission stays published if a restart can soon discard that choice.
pub fn finish_transaction() {
    // The sockets of an exiting process are still open.
    if !read_global!(proc_exit_inprogress) {
        relayed_requests::remove_request();
    }
    // SAFETY: the entry lives as long as the process.
    let read_delay = |worker: *mut _| unsafe { sys::BackgroundWorker::bgw_restart_time.read_value(worker) };
    if revocation::is_published()
        && !matches!(find_extension_worker().map(read_delay), None | Some(0..=MAX_RESTART_SECONDS))
    {
        revocation::remove_admission();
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
    let process = if find_client_socket().is_some() { "connection" } else { "background worker" };
    raise_error(sys::FATAL, ADMIN_SHUTDOWN, format!("terminating {process} because {PAUSE_REASON}"))
}

fn exit_if_revoked() {
    if revocation::is_published()
        && revocation::is_revoked()
        && is_scheduled_job()
        && !read_global!(proc_exit_inprogress)
    {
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
    revocation::IS_WAITING.store(true, Relaxed);
    revocation::wrap_termination_handler();
    // SAFETY: the name is a C string, and the arguments of `ppoll` are static.
    unsafe {
        let name = borrow_text(worker.byte_add(sys::WORKER_NAME_OFFSET).cast()).escape_ascii();
        let message = format!("background worker \"{name}\" waits because {PAUSE_REASON}");
        report_message(sys::LOG_SERVER_ONLY, READ_ONLY_SQL_TRANSACTION, message);
        // The extension's handler may already have run. The postmaster writes its status before it signals its workers.
        let is_stopping = std::fs::read_to_string("postmaster.pid").is_ok_and(|text| text.contains("\nstopping"));
        loop {
            if is_stopping || is_abandoned_run(worker) {
                exit_process();
            }
            if admit_transaction() {
                break;
            }
            libc::ppoll(ptr::null_mut(), 0, &POLL_INTERVAL, (&raw const sys::UnBlockSig).cast());
            crate::postgres::process_interrupts();
        }
    }
    revocation::IS_WAITING.store(false, Relaxed);
}
