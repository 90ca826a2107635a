//! Withholds a reply that outdated catalogs can have caused.
//!
//! PostgreSQL reads its catalogs without a hook and regardless of the statement's snapshot, so any row, notice or error can
//! depend on them. The invariant: a client gets one only if the catalogs were current at some time after it was computed. The
//! writer's lease proves that, and on a released server the catalog lease does. A transaction with a fixed snapshot, such as
//! that of `pg_dump`, is exempt, because it needs the catalogs that match its snapshot.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::num::NonZeroU32;
use std::thread;
use std::time::{Duration, Instant};

use branchline_session_protocol::{REPLACEMENT_MESSAGE, encode_error};

use crate::lease::{needs_snapshot_lease, wait_for_lease_or_release};
use crate::postgres::{get_local_transaction_id, has_transaction_id, process_interrupts, read_global, sys};
use crate::release::{RELEASED_WAIT_TIMEOUT, refuse_statement, refuses_new_snapshots, schedule_refusal};
use crate::server::{find_server, get_server};

const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(1);

thread_local! {
    /// The local ID of the last transaction whose commit can have had an effect, which no refusal may follow.
    static COMMITTING_TRANSACTION: Cell<Option<NonZeroU32>> = const { Cell::new(None) };
}

#[derive(PartialEq, Eq)]
enum CheckResult {
    Current,
    /// Also if the primary does not answer.
    Outdated,
    Cancelled,
}

/// A reply outside a transaction reports only that one has ended, which `check_implicit_commit` has covered.
fn needs_check() -> bool {
    // SAFETY: it only reads a variable.
    (read_global!(MyBackendType) == sys::B_BACKEND && unsafe { sys::IsTransactionState() })
        && find_server().is_some_and(|server| !server.has_lease())
        && !(read_global!(ClientAuthInProgress) || read_global!(proc_exit_inprogress))
        && read_global!(CritSectionCount) == 0
}

/// Ends the connection if an unreleased server does not regain the writer's lease.
fn check_catalogs(is_cancelled: impl Fn() -> bool) -> CheckResult {
    if !needs_check() {
        return CheckResult::Current;
    }
    if needs_snapshot_lease() && !wait_for_lease_or_release(&is_cancelled) {
        return CheckResult::Cancelled;
    }
    if !refuses_new_snapshots() {
        return CheckResult::Current;
    }
    let (check_lease, start_time) = (get_server().get_held_catalog_lease().begin_check(), Instant::now());
    loop {
        match check_lease() {
            Some(true) => return CheckResult::Current,
            None if is_cancelled() => return CheckResult::Cancelled,
            None if start_time.elapsed() < RELEASED_WAIT_TIMEOUT => {}
            _ => return CheckResult::Outdated,
        }
        process_interrupts();
        thread::sleep(LEASE_POLL_INTERVAL);
    }
}

/// Runs before a row, a description or a command's completion is sent.
pub fn check_result() {
    if check_catalogs(|| false) == CheckResult::Outdated {
        refuse_statement();
    }
}

/// A simple query commits before it sends its last completion, and would keep a setting such as `role` despite the
/// refusal. A transaction that has written needs no check, because a replaced server cannot commit it.
pub fn check_implicit_commit() {
    // SAFETY: it only reads a variable.
    let is_implicit = !read_global!(debug_query_string).is_null() && !unsafe { sys::IsTransactionBlock() };
    if is_implicit && !has_transaction_id() && COMMITTING_TRANSACTION.get() != get_local_transaction_id() {
        check_result();
    }
    record_commit_start();
}

pub fn record_commit_start() {
    COMMITTING_TRANSACTION.set(get_local_transaction_id());
}

/// After `false`, the statement fails at its next check for interrupts.
pub fn may_send_notice() -> bool {
    let is_current = check_catalogs(|| false) == CheckResult::Current;
    if !is_current {
        schedule_refusal();
    }
    is_current
}

/// Returns the body of the `ErrorResponse` that must replace the one that PostgreSQL is sending.
pub fn replace_error() -> Option<Vec<u8>> {
    let (code, message) = match check_catalogs(take_cancellation) {
        CheckResult::Current => return None,
        CheckResult::Outdated => ("40001", REPLACEMENT_MESSAGE),
        CheckResult::Cancelled => ("57014", "canceling statement due to statement timeout or user request"),
    };
    Some(encode_error("ERROR", code, message))
}

/// Tells whether the statement has timed out or is cancelled. While PostgreSQL reports an uncaught error, it has stopped
/// its timers and processes no interrupts.
fn take_cancellation() -> bool {
    // SAFETY: these use plain variables of this process. A stopped timer keeps its finish time.
    unsafe {
        let is_requested = (&raw mut sys::QueryCancelPending).replace(0) != 0;
        let deadline = sys::get_timeout_finish_time(sys::STATEMENT_TIMEOUT);
        is_requested || (sys::StatementTimeout > 0 && sys::GetCurrentTimestamp() >= deadline)
    }
}
