//! Keeps the functions that bypass snapshots from showing a commit before the quorum has it.
//!
//! PostgreSQL records a commit's timestamp before it flushes the commit record, and with pipelined commits its flush
//! position is ahead of the quorum. A transaction counts as in progress until the quorum has its commit.

#![allow(unsafe_code)]

use std::ptr;

use branchline_types::Result;

use crate::interception::builtins::intercept_builtins;
use crate::interception::{Call, Interception, define_interceptions};
use crate::postgres::{is_in_recovery, sys};
use crate::server::get_server;

static BUILTINS: &[Interception] = define_interceptions! {
    hide_pending_commit => [pg_xact_commit_timestamp, pg_xact_commit_timestamp_origin],
    wait_for_last_commit => [pg_last_committed_xact],
    limit_flush_lsn => [pg_current_wal_flush_lsn],
};

pub fn install_hooks() -> Result<()> {
    intercept_builtins(BUILTINS)
}

fn hide_pending_commit(call: Call) -> usize {
    let argument = call.locate_sql_argument(0);
    // SAFETY: the function is strict, and its argument is an XID.
    unsafe {
        let xid = *argument;
        if !sys::TransactionIdIsInProgress(xid as sys::TransactionId) {
            return call.run_original();
        }
        // This call raises any error while the argument, which the caller may reuse, is unchanged.
        call.run_original();
        // The frozen XID has no timestamp.
        *argument = sys::FrozenTransactionId as sys::Datum;
        let result = call.run_original();
        *argument = xid;
        result
    }
}

/// PostgreSQL keeps no earlier commit to return instead.
fn wait_for_last_commit(call: Call) -> usize {
    let row = call.run_original();
    let mut is_null = false;
    // SAFETY: the result is a row whose first column is an XID.
    unsafe {
        let xid = sys::GetAttributeByNum(ptr::with_exposed_provenance_mut(row), 1, &mut is_null) as sys::TransactionId;
        if !is_null && !is_in_recovery() && sys::TransactionIdIsInProgress(xid) {
            sys::XactLockTableWait(xid, ptr::null_mut(), ptr::null_mut(), sys::XLTW_None);
        }
    }
    row
}

fn limit_flush_lsn(call: Call) -> usize {
    call.run_original().min(get_server().get_committed_lsn().0 as usize)
}
