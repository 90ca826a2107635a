//! Passes the transactions of extensions' processes through the server's [`JobGate`](branchline_compute_shared::JobGate).

#![allow(unsafe_code)]

use std::ffi::c_int;
use std::sync::Once;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use branchline_compute_shared::ProcessClass;

use crate::postgres::{process_interrupts, read_global, sys};
use crate::scheduled_jobs::{check_admission, is_extension_process, is_gateway_job_connection};
use crate::server::get_server;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

static IS_RUNNING: AtomicBool = AtomicBool::new(false);

/// Runs before each statement, function and commit. Returns once a swap waits for the current transaction.
pub fn begin_job() {
    static EXIT_CALLBACK: Once = Once::new();
    if !is_extension_process() || read_global!(proc_exit_inprogress) {
        return;
    }
    check_admission();
    // A gateway holds and moves its own connections.
    if IS_RUNNING.load(Relaxed) || is_gateway_job_connection() {
        return;
    }
    // SAFETY: the callback ignores its arguments.
    EXIT_CALLBACK.call_once(|| unsafe { sys::on_proc_exit(Some(handle_exit), 0) });
    get_server().set_process_class(ProcessClass::Job);
    while !get_server().get_job_gate().try_begin_job() {
        std::thread::sleep(POLL_INTERVAL);
        process_interrupts();
    }
    IS_RUNNING.store(true, Relaxed);
}

/// Runs after each transaction, unless its statement continues, as `CALL` can.
pub fn end_job() {
    if IS_RUNNING.swap(false, Relaxed) {
        get_server().get_job_gate().end_job();
        get_server().set_process_class(ProcessClass::Other);
    }
}

extern "C" fn handle_exit(_: c_int, _: sys::Datum) {
    end_job();
    get_server().set_process_class(ProcessClass::Other);
}
