//! Makes every commit wait for the quorum.
//!
//! A synchronous commit waits in `fdatasync` or in the [`pipeline`], where no cancel interrupts it, and before any
//! client can see it. This module makes the remaining commits synchronous, and checks the result.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::c_void;
use std::time::Instant;

use branchline_compute_shared::Backend;
use branchline_postgres_format::{RECORD_HEADER_SIZE, RecordHeader};
use branchline_types::{Lsn, PAGE_SIZE};

use crate::agent_slots::is_agent_session;
use crate::backend::CurrentProcess;
use crate::interception::{Call, Interception, define_interceptions};
use crate::postgres::{has_transaction_id, read_global, sys};
use crate::server::{find_server, get_server};
use crate::{admission, early_release, late_cancellation, pipeline, without_xid};

/// They are installed in each library when it is loaded.
pub static IMPORTS: &[Interception] = define_interceptions!(register_callback_after_check => [RegisterXactCallback]);

thread_local! {
    /// Set once the transaction has written, and may commit. A later refusal could not undo what an extension has done since.
    static PASSED_CHECK_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// PostgreSQL runs the newest callback first, and that of `postgres_fdw` commits the remote transaction.
fn register_callback_after_check(call: Call) -> usize {
    call.run_original();
    // SAFETY: the callback ignores its argument. It precedes every extension's, so no running callback has it as its next.
    unsafe {
        sys::UnregisterXactCallback(Some(check_commit), std::ptr::null_mut());
        sys::RegisterXactCallback(Some(check_commit), std::ptr::null_mut());
    }
    0
}

/// Raises an error if this server must not commit the transaction's writes.
extern "C" fn check_commit(event: sys::XactEvent, _: *mut c_void) {
    let is_due = matches!(event, sys::XACT_EVENT_PRE_COMMIT | sys::XACT_EVENT_PRE_PREPARE) && find_server().is_some();
    if is_due && PASSED_CHECK_AT.get().is_none() {
        crate::replies::check_implicit_commit();
        crate::unlogged::wait_for_copy();
        // The agent reads sequences and writes time barriers while it moves an endpoint or releases the server.
        if has_transaction_id() || (without_xid::has_writes() && !is_agent_session()) {
            admission::check_transaction_may_write();
            PASSED_CHECK_AT.set(Some(Instant::now()));
        }
    }
    crate::outcome::observe_commit(event);
}

pub fn handle_transaction_event(event: sys::XactEvent) {
    // A subscription's worker reads the catalog in a transaction before it applies anything.
    // SAFETY: it only reads a variable.
    if event == sys::XACT_EVENT_PRE_COMMIT && unsafe { sys::IsLogicalWorker() } {
        pipeline::suspend_for_process();
    }
    check_commit(event, std::ptr::null_mut());
    crate::time_barrier::handle_transaction_event(event);
    match event {
        sys::XACT_EVENT_PRE_COMMIT | sys::XACT_EVENT_PRE_PREPARE if has_transaction_id() => {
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
        sys::XACT_EVENT_PRE_COMMIT => without_xid::flush_used_sequences(),
        // `early_release` waits for the quorum after the locks are released, and then finishes the transaction.
        sys::XACT_EVENT_COMMIT if early_release::is_committing_early() => {}
        sys::XACT_EVENT_COMMIT | sys::XACT_EVENT_ABORT | sys::XACT_EVENT_PREPARE => {
            if event == sys::XACT_EVENT_COMMIT {
                ensure_committed(Lsn(read_global!(XactLastCommitEnd)));
            }
            if event == sys::XACT_EVENT_PREPARE {
                crate::session_state::record_finished_write();
            }
            finish_transaction(event == sys::XACT_EVENT_COMMIT);
        }
        _ => {}
    }
}

/// Runs once the transaction is aborted, or durable on the quorum.
pub fn finish_transaction(is_committed: bool) {
    let passed_check_at = PASSED_CHECK_AT.take();
    without_xid::clear_state();
    crate::unlogged::finish_vacuum();
    early_release::finish_transaction(is_committed);
    pipeline::finish_transaction();
    if is_committed && let Some(start_time) = passed_check_at {
        get_server().get_commit_times().record_commit(start_time.elapsed());
        late_cancellation::defer_cancellation();
        crate::session_state::record_finished_write();
    }
    crate::dependency_changes::finish_transaction();
    admission::finish_transaction();
}

/// `last_record_end` is the end of the last record of any transaction that this process committed.
fn ensure_committed(last_record_end: Lsn) {
    // A later record is that of an aborted transaction, so the current one has written no WAL.
    let has_later_record = read_global!(ProcLastRecPtr) >= last_record_end.0 && !has_transaction_id();
    if has_later_record || get_server().get_committed_lsn() >= last_record_end {
        return;
    }
    if has_transaction_id() {
        // A transaction that only sends a notification gets its XID after the pre-commit callbacks.
        CurrentProcess.flush_wal(last_record_end);
    } else if pipeline::is_enabled() {
        // A flush that bypassed `explicit_flush`, as JIT-inlined code does, can cover a transaction without an XID.
        let mut timeline = 0;
        // SAFETY: a process that has written WAL is not in recovery.
        let is_flushed = unsafe { sys::GetFlushRecPtr(&mut timeline) } >= last_record_end.0;
        // Other commits often flush the record of a query that pruned a page, and that query must not wait for them.
        if is_flushed && !read_last_header(timeline).is_some_and(|header| header.is_side_effect_of_read()) {
            CurrentProcess.flush_wal(last_record_end);
        }
    }
}

/// Returns the header of this process's last record, which must be flushed. Returns `None` if the header spans two WAL
/// pages or has left the WAL buffers.
fn read_last_header(timeline: sys::TimeLineID) -> Option<RecordHeader> {
    let record_lsn = read_global!(ProcLastRecPtr);
    if record_lsn as usize % PAGE_SIZE + RECORD_HEADER_SIZE > PAGE_SIZE {
        return None;
    }
    let mut bytes = [0u8; RECORD_HEADER_SIZE];
    // SAFETY: the length is the buffer's. The function raises an error only beyond the inserted WAL.
    let byte_count = unsafe { sys::WALReadFromBuffers(bytes.as_mut_ptr().cast(), record_lsn, bytes.len(), timeline) };
    RecordHeader::parse(&bytes[..byte_count]).ok()
}
