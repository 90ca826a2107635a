//! Makes a subscription's replication origin cover every transaction that it has received.
//!
//! PostgreSQL advances the origin in a commit record. A transaction whose changes were all skipped, as for missing rows, has
//! none, although the publisher is told to discard it. A move of `writes` compares origins to find such lost changes.

#![allow(unsafe_code)]

use std::ffi::c_void;

use crate::postgres::{has_transaction_id, read_global, sys};

/// Call it after `commit::install_callback`, because later callbacks run first.
pub fn install_callback() {
    // SAFETY: the callback ignores its argument.
    unsafe { sys::RegisterXactCallback(Some(handle_transaction_event), std::ptr::null_mut()) };
}

extern "C" fn handle_transaction_event(event: sys::XactEvent, _: *mut c_void) {
    // SAFETY: a worker sets the LSN only while it has an origin, and its transaction is still in progress.
    unsafe {
        let remote_lsn = read_global!(replorigin_session_origin_lsn);
        if event == sys::XACT_EVENT_PRE_COMMIT
            && remote_lsn != 0
            && sys::IsLogicalWorker()
            && !has_transaction_id()
            && remote_lsn > sys::replorigin_session_get_progress(false)
        {
            sys::GetTopTransactionId();
        }
    }
}
