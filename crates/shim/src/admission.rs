//! Decides whether a transaction may run and write on this server: by the route version, read-only endpoints and the fence of a
//! branch that the read-write endpoint has left.

#![allow(unsafe_code)]

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use branchline_compute_shared::WriteFence;
use branchline_session_protocol::REPLACEMENT_MESSAGE;

use crate::errors::{READ_ONLY_SQL_TRANSACTION, SERIALIZATION_FAILURE, STALE_ROUTE, raise_error};
use crate::postgres::{borrow_text, has_failed_transaction, is_serving_client, read_global, sys};
use crate::release;
use crate::route::{describe_endpoint_move, get_writing_version, is_read_only_endpoint};
use crate::server::get_server;

/// Starts the query with which a gateway reads a session's state in order to move it away from a stale route.
const SESSION_STATE_MARKER: &[u8] = b"/* branchline session state */";

/// The current transaction has passed the route check.
static IS_ADMITTED: AtomicBool = AtomicBool::new(false);
/// The current statement, such as CALL, has ended a transaction, and its next one has not passed the route check.
static HAS_COMMITTED_INTERNALLY: AtomicBool = AtomicBool::new(false);
/// The current transaction began after the read-write endpoint had left the branch.
static IS_WRITE_FENCED: AtomicBool = AtomicBool::new(false);
/// The read-write endpoint's version when the current transaction began, or the maximum before its first statement.
static ADMISSION_VERSION: AtomicU64 = AtomicU64::new(u64::MAX);
/// The current transaction counts among the server's pending commits.
static IS_COMMITTING: AtomicBool = AtomicBool::new(false);

/// A failed transaction must be able to roll back, so it passes the check.
fn describe_stale_route() -> Option<String> {
    if IS_ADMITTED.load(Relaxed) || !is_serving_client() || has_failed_transaction() {
        return None;
    }
    describe_route_change()
}

fn describe_route_change() -> Option<String> {
    if release::refuses_new_snapshots() {
        return Some(REPLACEMENT_MESSAGE.to_owned());
    }
    describe_endpoint_move()
}

pub fn is_reading_session_state() -> bool {
    // SAFETY: the text lives as long as the statement.
    unsafe { borrow_text(read_global!(debug_query_string)) }.starts_with(SESSION_STATE_MARKER)
}

/// Returns the message for a request that must go to another server.
pub fn explain_stale_route() -> Option<String> {
    describe_stale_route().filter(|_| !is_reading_session_state())
}

pub fn force_read_only() {
    // SAFETY: this is the variable of `transaction_read_only`, which each transaction initializes.
    unsafe { sys::XactReadOnly = true };
}

/// Runs before each statement. Raises an error if it would start a transaction on a stale route.
pub fn check_route() {
    if HAS_COMMITTED_INTERNALLY.load(Relaxed) {
        // The statement has had effects, so this is not the error that makes a gateway repeat it elsewhere.
        if let Some(message) = describe_route_change() {
            raise_error(sys::ERROR, SERIALIZATION_FAILURE, format!("cannot start another transaction: {message}"));
        }
        HAS_COMMITTED_INTERNALLY.store(false, Relaxed);
    }
    match describe_stale_route() {
        // A transaction with a failed subtransaction stays admitted.
        None if has_failed_transaction() => {}
        None => IS_ADMITTED.store(true, Relaxed),
        Some(_) if is_reading_session_state() => force_read_only(),
        Some(message) => raise_error(sys::ERROR, STALE_ROUTE, message),
    }
}

/// Tells whether the running statement has ended a transaction, and the next one has had no statement.
pub fn follows_internal_commit() -> bool {
    IS_ADMITTED.load(Relaxed) && HAS_COMMITTED_INTERNALLY.load(Relaxed)
}

/// Reads the branch's fence, unless the transaction has passed `check_route`.
pub fn update_write_fence() {
    if !IS_ADMITTED.load(Relaxed) || HAS_COMMITTED_INTERNALLY.load(Relaxed) {
        // This goes first, so that no fence falls between the two reads unnoticed.
        let version = get_server().get_routing().map_or(0, |routing| routing.get_known_version(get_writing_version()));
        if IS_ADMITTED.load(Relaxed) {
            // After an internal commit, simple expressions can take sequence values before the next statement.
            ADMISSION_VERSION.fetch_min(version, Relaxed);
        } else {
            ADMISSION_VERSION.store(version, Relaxed);
        }
        IS_WRITE_FENCED.store(get_write_fence() != WriteFence::None, Relaxed);
    }
}

fn get_write_fence() -> WriteFence {
    // Autovacuum changes no rows, and a fenced branch still needs its statistics.
    if read_global!(MyBackendType) == sys::B_AUTOVAC_WORKER {
        return WriteFence::None;
    }
    let routing = get_server().get_routing();
    routing.map_or(WriteFence::AllTransactions, |routing| routing.get_write_fence(get_writing_version()))
}

pub fn is_admitted() -> bool {
    IS_ADMITTED.load(Relaxed)
}

/// The transaction began on the previous server, so it may finish although its endpoint has left the branch since.
pub fn admit_moved_transaction(is_read_only: bool) {
    IS_ADMITTED.store(true, Relaxed);
    if let Some((server, version)) = crate::server::find_server().zip(get_writing_version()) {
        // Like any other transaction that began at this version, it may write until the fence closes.
        ADMISSION_VERSION.store(version, Relaxed);
        if !is_read_only && server.get_routing().is_ok_and(|routing| !routing.has_closed_since(version)) {
            IS_WRITE_FENCED.store(false, Relaxed);
        }
    }
}

/// Tells whether the session's next transaction will be read-only.
pub fn is_session_read_only() -> bool {
    is_read_only_endpoint() || get_write_fence() != WriteFence::None
}

/// Returns why the current transaction must not write.
pub fn explain_read_only() -> Option<&'static str> {
    if is_read_only_endpoint() {
        return Some("the connection's endpoint is read-only");
    }
    if release::is_released_snapshot_reader() {
        return Some(REPLACEMENT_MESSAGE);
    }
    if crate::token_confinement::exceeds_storage_limit() {
        return Some("the branch's token has exceeded its storage limit; see `branchline usage --by branch`");
    }
    IS_WRITE_FENCED.load(Relaxed).then_some("the branch is read-only, because the endpoint \"writes\" has left it")
}

/// Stops what a read-only transaction can still write, such as statistics.
pub fn check_transaction_may_write() {
    // An exiting backend drops its temporary tables in a transaction.
    if read_global!(proc_exit_inprogress) {
        return;
    }
    if let Some(reason) = explain_read_only() {
        raise_error(sys::ERROR, READ_ONLY_SQL_TRANSACTION, format!("cannot commit a write: {reason}"));
    }
    crate::job_gate::begin_job();
    if !IS_COMMITTING.swap(true, Relaxed) {
        get_server().begin_commit();
    }
    if get_server().is_released() {
        raise_error(sys::ERROR, SERIALIZATION_FAILURE, REPLACEMENT_MESSAGE.to_owned());
    }
    check_write_fence("commit");
    crate::scheduled_jobs::check_worker_commit();
}

/// Refuses `action` if the transaction has outlasted a move of the read-write endpoint.
pub fn check_write_fence(action: &str) {
    // After a return of the endpoint, the transaction can hold sequence values that the other branch has issued too.
    let has_outlasted_move =
        || get_server().get_routing().is_ok_and(|routing| routing.has_closed_since(ADMISSION_VERSION.load(Relaxed)));
    if get_write_fence() == WriteFence::AllTransactions || has_outlasted_move() {
        let message =
            format!("cannot {action}: the endpoint \"writes\" has moved to another branch since the transaction began");
        raise_error(sys::ERROR, SERIALIZATION_FAILURE, message);
    }
}

/// Runs once the transaction is aborted, or durable on the quorum.
pub fn finish_transaction() {
    release::finish_transaction();
    crate::direct_reads::finish_transaction();
    if IS_COMMITTING.swap(false, Relaxed) {
        get_server().finish_commit();
    }
    // A statement that commits internally, such as CALL, has had effects, so it cannot move to another server.
    let is_internal = !read_global!(ActivePortal).is_null();
    HAS_COMMITTED_INTERNALLY.store(is_internal, Relaxed);
    ADMISSION_VERSION.store(u64::MAX, Relaxed);
    if !is_internal {
        crate::job_gate::end_job();
        crate::scheduled_jobs::finish_transaction();
        IS_ADMITTED.store(false, Relaxed);
        IS_WRITE_FENCED.store(false, Relaxed);
    }
}
