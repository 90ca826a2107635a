//! Keeps a cancel request that arrives during a commit from failing the statement that has committed, and one that arrives while
//! a replica holds back the query from being lost.
//!
//! A commit can wait long for the log. PostgreSQL would act on the request at its next log message, such as the statement's
//! duration, and the client would take that error for a rollback.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::c_int;

use crate::postgres::{is_waiting_for_lock, read_global, sys};

thread_local! {
    /// The start time of the protocol message that was cancelled during its commit.
    static CANCELLED_MESSAGE_TIME: Cell<Option<sys::TimestampTz>> = const { Cell::new(None) };
    /// The client has cancelled a request that PostgreSQL has yet to receive.
    static HAS_CANCELLED_INPUT: Cell<bool> = const { Cell::new(false) };
}

/// Runs `wait`, which holds back received input. PostgreSQL leaves a cancel request pending while it reads a message, and then
/// discards it. That is right only for one from before the input.
pub fn keep_cancellation_during(wait: impl FnOnce()) {
    // SAFETY: these are plain variables of this process.
    let was_pending = unsafe { (&raw mut sys::QueryCancelPending).replace(0) } != 0;
    wait();
    if read_global!(QueryCancelPending) != 0 {
        HAS_CANCELLED_INPUT.set(true);
    } else if was_pending {
        // SAFETY: this is what the handler of a cancel request does.
        unsafe { (sys::QueryCancelPending, sys::InterruptPending) = (1, 1) };
    }
}

/// Runs at each `ReadyForQuery`.
pub fn finish_batch() {
    HAS_CANCELLED_INPUT.set(false);
}

/// Runs once a write has committed.
pub fn defer_cancellation() {
    // A statement that commits internally, such as CALL, has more work that the request must stop.
    let is_statement_over = read_global!(MyBackendType) == sys::B_BACKEND && read_global!(ActivePortal).is_null();
    // SAFETY: these are plain variables of this process.
    unsafe {
        if is_statement_over && (&raw mut sys::QueryCancelPending).replace(0) != 0 {
            CANCELLED_MESSAGE_TIME.set(Some(sys::GetCurrentStatementStartTimestamp()));
        }
    }
}

/// Runs before the process sleeps, and returns the sleep's new timeout. Parse analysis and planning wait for locks before
/// any statement hook.
pub fn interrupt_lock_wait(timeout_millis: c_int) -> c_int {
    if CANCELLED_MESSAGE_TIME.get().is_none() || read_global!(debug_query_string).is_null() || !is_waiting_for_lock() {
        return timeout_millis;
    }
    resume_cancellation();
    if read_global!(QueryCancelPending) != 0 { 0 } else { timeout_millis }
}

/// Runs before each statement. A deferred request cancels only a later statement of its own query.
pub fn resume_cancellation() {
    // SAFETY: this is what the handler of a cancel request does.
    unsafe {
        let is_deferred =
            CANCELLED_MESSAGE_TIME.take().is_some_and(|time| time == sys::GetCurrentStatementStartTimestamp());
        if HAS_CANCELLED_INPUT.take() || is_deferred {
            (sys::QueryCancelPending, sys::InterruptPending) = (1, 1);
        }
    }
}
