//! Makes every commit wait for the quorum.
//!
//! A synchronous commit waits in `fdatasync`, inside a critical section that no cancel interrupts, and before other
//! sessions can see it. This module makes the remaining commits synchronous, and checks the result.

#![allow(unsafe_code)]

use std::ffi::c_void;

use branchline_compute_shared::Backend;
use branchline_types::Lsn;

use crate::admission;
use crate::errors::{IO_ERROR, raise_error};
use crate::postgres::{CurrentProcess, has_transaction_id, read_global, sys};
use crate::startup::get_server;

pub fn install_callback() {
    // SAFETY: the callback ignores its argument.
    unsafe { sys::RegisterXactCallback(Some(handle_transaction_event), std::ptr::null_mut()) };
}

extern "C" fn handle_transaction_event(event: sys::XactEvent, _: *mut c_void) {
    match event {
        sys::XACT_EVENT_PRE_COMMIT if has_transaction_id() => {
            admission::check_transaction_may_write();
            // PostgreSQL also skips the flush if the transaction has written no WAL so far. The flag is not set
            // always, because it makes a standby update its control file.
            if read_global!(synchronous_commit) == sys::SYNCHRONOUS_COMMIT_OFF || read_global!(XactLastRecEnd) == 0 {
                // SAFETY: it only sets a variable.
                unsafe { sys::ForceSyncCommit() };
            }
        }
        sys::XACT_EVENT_PRE_PREPARE => admission::check_transaction_may_write(),
        sys::XACT_EVENT_COMMIT | sys::XACT_EVENT_ABORT | sys::XACT_EVENT_PREPARE => {
            if event == sys::XACT_EVENT_COMMIT && has_transaction_id() {
                ensure_committed(Lsn(read_global!(XactLastCommitEnd)));
            }
            admission::finish_transaction();
        }
        _ => {}
    }
}

fn ensure_committed(commit_end: Lsn) {
    if get_server().get_committed_lsn() >= commit_end {
        return;
    }
    // A transaction that only sends a notification gets its XID after the pre-commit callbacks.
    CurrentProcess.flush_wal(commit_end);
    let committed_lsn = get_server().get_committed_lsn();
    if committed_lsn < commit_end {
        let message =
            format!("the commit record ends at {commit_end}, but the log is committed only to {committed_lsn}");
        raise_error(sys::PANIC, IO_ERROR, message);
    }
}
