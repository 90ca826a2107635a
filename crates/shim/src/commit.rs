//! Makes every commit wait for the quorum.
//!
//! A synchronous commit waits in `fdatasync` or in the [`pipeline`], where no cancel interrupts it, and before other
//! sessions can see it. This module makes the remaining commits synchronous, and checks the result.

#![allow(unsafe_code)]

use std::ffi::c_void;

use branchline_compute_shared::Backend;
use branchline_types::Lsn;

use crate::postgres::{CurrentProcess, has_transaction_id, read_global, sys};
use crate::startup::get_server;
use crate::{admission, pipeline};

pub fn install_callback() {
    // SAFETY: the callback ignores its argument.
    unsafe { sys::RegisterXactCallback(Some(handle_transaction_event), std::ptr::null_mut()) };
}

extern "C" fn handle_transaction_event(event: sys::XactEvent, _: *mut c_void) {
    // A subscription's worker reads the catalog in a transaction before it applies anything.
    // SAFETY: it only reads a variable.
    if event == sys::XACT_EVENT_PRE_COMMIT && unsafe { sys::IsLogicalWorker() } {
        pipeline::suspend_for_process();
    }
    if matches!(event, sys::XACT_EVENT_PRE_COMMIT | sys::XACT_EVENT_PRE_PREPARE) {
        crate::unlogged::wait_for_copy();
    }
    match event {
        sys::XACT_EVENT_PRE_COMMIT | sys::XACT_EVENT_PRE_PREPARE if has_transaction_id() => {
            admission::check_transaction_may_write();
            if event == sys::XACT_EVENT_PRE_COMMIT {
                pipeline::begin_commit();
            }
            // PostgreSQL waits for no standby if the transaction has written no WAL, so its flush must wait.
            if event == sys::XACT_EVENT_PRE_PREPARE || read_global!(XactLastRecEnd) == 0 {
                pipeline::suspend_for_transaction();
            }
            // PostgreSQL also skips the flush if the transaction has written no WAL so far. The flag is not set
            // always, because it makes a standby update its control file.
            if read_global!(synchronous_commit) == sys::SYNCHRONOUS_COMMIT_OFF || read_global!(XactLastRecEnd) == 0 {
                // SAFETY: it only sets a variable.
                unsafe { sys::ForceSyncCommit() };
            }
        }
        sys::XACT_EVENT_PRE_COMMIT => crate::session_state::flush_used_sequences(),
        sys::XACT_EVENT_COMMIT | sys::XACT_EVENT_ABORT | sys::XACT_EVENT_PREPARE => {
            if event == sys::XACT_EVENT_COMMIT {
                ensure_committed(Lsn(read_global!(XactLastCommitEnd)));
            }
            pipeline::finish_transaction();
            admission::finish_transaction();
        }
        _ => {}
    }
}

/// `last_record_end` is the end of the last record of any transaction that this process committed.
fn ensure_committed(last_record_end: Lsn) {
    if get_server().get_committed_lsn() >= last_record_end {
        return;
    }
    if has_transaction_id() {
        // A transaction that only sends a notification gets its XID after the pre-commit callbacks.
        CurrentProcess.flush_wal(last_record_end);
    } else if pipeline::is_enabled() {
        // A transaction without an XID can have flushed a record of its own, such as a logical message.
        // SAFETY: a process that has written WAL is not in recovery, and the timeline is optional.
        if unsafe { sys::GetFlushRecPtr(std::ptr::null_mut()) } >= last_record_end.0 {
            CurrentProcess.flush_wal(last_record_end);
        }
    }
}
