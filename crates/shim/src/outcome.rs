//! Tells a gateway, with an error, what the client's current batch of requests has done so far.

use std::cell::Cell;

use branchline_session_protocol::{ErrorMark, INTERNAL_STATEMENT, REPLACEMENT_MESSAGE, encode_error};

use crate::errors::{
    INDEX_CONFLICT, LAG_CONFLICT, PARTITION_CONFLICT, REPLAY_CONFLICT, RESTORE_CONFLICT, TOAST_CONFLICT, find_field,
    has_field,
};
use crate::postgres::{has_transaction_id, sys};
use crate::server::find_server;
use crate::termination::is_termination;
use crate::without_xid::was_writable;
use crate::{admission, release};

/// A gateway inspects an error of this size whole.
const MAX_MARKED_BYTES: usize = 32 << 10;

thread_local! {
    static HAS_EXECUTED: Cell<bool> = const { Cell::new(false) };
    static MAY_HAVE_COMMITTED: Cell<bool> = const { Cell::new(false) };
    static BEGAN_MOVABLE: Cell<bool> = const { Cell::new(false) };
}

/// Must precede the callback of `postgres_fdw`, which commits a write without a local XID.
pub fn observe_commit(event: sys::XactEvent) {
    let may_write = || HAS_EXECUTED.get() && was_writable();
    if matches!(event, sys::XACT_EVENT_PRE_COMMIT | sys::XACT_EVENT_PRE_PREPARE)
        && (has_transaction_id() || may_write())
    {
        record_commit();
    }
}

/// Runs before a statement has any effect.
pub fn record_execution() {
    HAS_EXECUTED.set(true);
}

pub fn has_executed() -> bool {
    HAS_EXECUTED.get()
}

/// Runs before a commit can take effect.
pub fn record_commit() {
    MAY_HAVE_COMMITTED.set(true);
}

pub fn may_have_committed() -> bool {
    MAY_HAVE_COMMITTED.get()
}

/// `is_movable` tells whether the report describes an idle session that its gateway can move.
pub fn record_report(is_movable: bool) {
    BEGAN_MOVABLE.set(is_movable);
}

/// Tells whether the gateway can restore the state from before the current batch on another server.
pub fn began_movable() -> bool {
    BEGAN_MOVABLE.get()
}

/// Runs at each `ReadyForQuery`.
pub fn finish_batch() {
    crate::late_cancellation::finish_batch();
    HAS_EXECUTED.set(false);
    MAY_HAVE_COMMITTED.set(false);
}

/// Returns what the gateway must get in place of the `ErrorResponse` with `body`. `has_cursors` tells whether the batch
/// can have continued a portal, which passes no hook.
pub fn amend_error(body: &[u8], has_cursors: impl FnOnce() -> bool) -> Option<Vec<u8>> {
    if !has_field(body, b"VERROR") {
        return (body.len() <= MAX_MARKED_BYTES && is_termination(body))
            .then(|| ErrorMark::Terminated.prepend_to(body));
    }
    if let Some(refusal) = find_server().and_then(|_| encode_refusal(body, has_cursors)) {
        return Some(refusal);
    }
    if is_repeatable_conflict(body) {
        return Some(ErrorMark::RefusedUnexecuted.prepend_to(body));
    }
    let names_internal_statement = || body.windows(INTERNAL_STATEMENT.len()).any(|text| text == INTERNAL_STATEMENT);
    let is_cancelled = has_field(body, b"C57014") || (has_field(body, b"C26000") && names_internal_statement());
    (is_cancelled && !MAY_HAVE_COMMITTED.get() && body.len() <= MAX_MARKED_BYTES)
        .then(|| ErrorMark::CancelledUncommitted.prepend_to(body))
}

/// A replica that lags cancels even short queries for its replay. Such a batch has had no effect outside the session.
fn is_repeatable_conflict(body: &[u8]) -> bool {
    let is_shim_conflict = has_field(body, b"C40001")
        && (find_field(body, b"D") == REPLAY_CONFLICT.as_bytes()
            || [INDEX_CONFLICT, LAG_CONFLICT, PARTITION_CONFLICT, RESTORE_CONFLICT, TOAST_CONFLICT]
                .map(str::as_bytes)
                .contains(&find_field(body, b"M")));
    let routine = find_field(body, b"R");
    (is_shim_conflict || matches!(routine, b"ProcessRecoveryConflictInterrupt" | b"CheckRecoveryConflictDeadlock"))
        && find_server().is_some_and(|server| server.is_replica())
        && began_movable()
        && !crate::outbound_sockets::has_created_socket()
        && body.len() <= MAX_MARKED_BYTES
}

/// Parse analysis precedes every hook, and fails here for a table that the connection's next server has. So any error of
/// a statement that this server would not admit is a refusal, apart from a timeout or a cancellation, which must end it.
fn encode_refusal(body: &[u8], has_cursors: impl FnOnce() -> bool) -> Option<Vec<u8>> {
    let is_cancelled = has_field(body, b"C57014");
    // The refusal of a parallel worker reaches its leader only as an error.
    let has_refusal_message = || find_field(body, b"M") == REPLACEMENT_MESSAGE.as_bytes();
    let is_refused = (release::take_refusal() || has_refusal_message()) && is_cancelled;
    if is_cancelled && !is_refused {
        return None;
    }
    if let Some(message) = admission::explain_stale_route() {
        let mark = match (HAS_EXECUTED.get(), MAY_HAVE_COMMITTED.get()) {
            (false, _) => ErrorMark::RefusedUnexecuted,
            (true, false) => ErrorMark::RefusedUncommitted,
            (true, true) => ErrorMark::RefusedAfterCommit,
        };
        return Some(mark.prepend_to(&encode_error("ERROR", "BL001", &message)));
    }
    let error = encode_error("ERROR", "40001", REPLACEMENT_MESSAGE);
    let is_inadmissible =
        || release::refuses_new_snapshots() && !crate::postgres::has_failed_transaction() && !has_cursors();
    if !HAS_EXECUTED.get() && (is_refused || is_inadmissible()) {
        return Some(ErrorMark::RefusedUnexecuted.prepend_to(&error));
    }
    is_refused.then_some(error)
}
