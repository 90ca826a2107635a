//! What a primary may still do once it has given its log to a successor.
//!
//! Only a backend of a read-only endpoint or in a read-only transaction continues, and only with a snapshot that precedes
//! the release. The successor may have acknowledged commits that any later one would miss.

#![allow(unsafe_code)]

pub mod catalog_changes;
pub mod large_objects;

use std::cell::Cell;
use std::ffi::c_int;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use branchline_session_protocol::REPLACEMENT_MESSAGE;

use crate::agent_slots::is_agent_session;
use crate::errors::{QUERY_CANCELED, raise_error};
use crate::outbound_sockets::is_outbound_socket;
use crate::postgres::{
    borrow_text, get_local_transaction_id, get_wait_event, has_fixed_snapshot, is_waiting_for_lock, read_global, sys,
};
use crate::route::is_read_only_endpoint;
use crate::server::{find_server, get_server};

/// It outlasts the direct connections of a released server, whose locks end with them.
pub const RELEASED_WAIT_TIMEOUT: Duration = Duration::from_secs(5);
const RELEASE_POLL_MILLIS: c_int = 1000;

thread_local! {
    /// When the statement first waited for another transaction after the release.
    static WAIT_START_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
    /// The local ID of the last transaction that took the snapshot of all its statements before the release. An ID cannot
    /// outlast its transaction as a flag can, because no callback follows the `ROLLBACK` of a failed one.
    static OLD_SNAPSHOT_OWNER: Cell<Option<NonZeroU32>> = const { Cell::new(None) };
    /// The same for the last transaction that saw a valid lease after it had taken that snapshot.
    static LEASED_SNAPSHOT_OWNER: Cell<Option<NonZeroU32>> = const { Cell::new(None) };
    static HAS_INPUT_AFTER_RELEASE: Cell<bool> = const { Cell::new(false) };
    /// The pending cancellation is a refusal.
    static IS_REFUSING: Cell<bool> = const { Cell::new(false) };
    /// The last report before the release has shown a read-only transaction with a fixed snapshot, which was still open
    /// at the release.
    static IS_SNAPSHOT_READER: Cell<bool> = const { Cell::new(false) };
    /// Its last transaction ended before the release, so it has only earlier results and notifications to send.
    static HAS_ONLY_OLD_OUTPUT: Cell<bool> = const { Cell::new(false) };
}

/// The server is not released.
fn record_old_snapshot() {
    OLD_SNAPSHOT_OWNER.set(has_fixed_snapshot().then(get_local_transaction_id).flatten());
}

fn has_old_snapshot() -> bool {
    OLD_SNAPSHOT_OWNER.get().is_some_and(|owner| Some(owner) == get_local_transaction_id())
}

/// The lease has just been valid, unless the server is a standby or released.
pub fn record_leased_snapshot() {
    if has_fixed_snapshot() && get_server().has_lease() {
        LEASED_SNAPSHOT_OWNER.set(get_local_transaction_id());
    }
}

pub fn has_leased_snapshot() -> bool {
    LEASED_SNAPSHOT_OWNER.get().is_some_and(|owner| Some(owner) == get_local_transaction_id())
}

pub fn record_report(is_idle: bool, is_snapshot_reader: bool) {
    if find_server().is_some_and(|server| !server.is_released()) {
        // No callback follows the `ROLLBACK` of a failed transaction.
        HAS_ONLY_OLD_OUTPUT.set(is_idle || HAS_ONLY_OLD_OUTPUT.get());
        IS_SNAPSHOT_READER.set(is_snapshot_reader);
        record_old_snapshot();
    }
}

/// Such a backend has the restrictions of a read-only endpoint.
pub fn is_released_snapshot_reader() -> bool {
    IS_SNAPSHOT_READER.get() && get_server().is_released()
}

pub fn is_released_reader() -> bool {
    get_server().is_released() && is_reader()
}

fn is_reader() -> bool {
    is_read_only_endpoint() || IS_SNAPSHOT_READER.get()
}

/// Runs after input has arrived. Returns true if the server is released, and the input needs no lease.
pub fn accept_input() -> bool {
    if !get_server().is_released() {
        return false;
    }
    HAS_INPUT_AFTER_RELEASE.set(true);
    is_reader() || is_agent_session()
}

/// Parallel workers use the snapshot of their leader.
pub fn refuses_new_snapshots() -> bool {
    is_released_reader() && !has_old_snapshot() && read_global!(MyBackendType) == sys::B_BACKEND
}

/// The client gets SQLSTATE 40001. Until then it is a cancellation, which PL/pgSQL's `WHEN OTHERS` does not catch.
pub fn refuse_statement() -> ! {
    IS_REFUSING.set(true);
    raise_error(sys::ERROR, QUERY_CANCELED, REPLACEMENT_MESSAGE.to_owned())
}

/// Like `refuse_statement`, at the next check for interrupts.
pub fn schedule_refusal() {
    IS_REFUSING.set(true);
    // SAFETY: this is what the handler of a cancel request does.
    unsafe { (sys::QueryCancelPending, sys::InterruptPending) = (1, 1) };
}

/// Runs before the process sleeps, and returns the sleep's new timeout. A prepared transaction ends only on the successor,
/// so a reader that waits for it here is refused.
pub fn limit_reader_wait(timeout_millis: c_int) -> c_int {
    if !is_reader() || !(is_waiting_for_lock() || get_wait_event() == sys::WAIT_EVENT_SAFE_SNAPSHOT) {
        return timeout_millis;
    }
    if get_server().is_released() {
        let start_time = WAIT_START_TIME.get().unwrap_or_else(Instant::now);
        let has_timed_out = start_time.elapsed() >= RELEASED_WAIT_TIMEOUT;
        WAIT_START_TIME.set((!has_timed_out).then_some(start_time));
        if has_timed_out {
            // Both waits check for interrupts when they wake.
            schedule_refusal();
            return 0;
        }
    }
    if timeout_millis < 0 { RELEASE_POLL_MILLIS } else { timeout_millis }
}

pub fn is_refusing() -> bool {
    IS_REFUSING.get()
}

pub fn take_refusal() -> bool {
    IS_REFUSING.take()
}

/// Tells whether the utility `statement` reads only what the transaction's cursors have already fixed.
///
/// # Safety
/// `statement` is a parse tree.
pub unsafe fn needs_no_new_snapshot(statement: *mut sys::Node) -> bool {
    // SAFETY: a command's name is static.
    let command = unsafe { borrow_text(sys::GetCommandTagName(sys::CreateCommandTag(statement))) };
    // A later request runs on the new server, because these changes could keep the transaction from moving there.
    let changes_only_session = matches!(command, b"DEALLOCATE" | b"RESET" | b"SAVEPOINT" | b"SET" | b"SHOW");
    matches!(command, b"COMMIT" | b"FETCH" | b"MOVE" | b"PREPARE TRANSACTION" | b"RELEASE" | b"ROLLBACK")
        || command.starts_with(b"CLOSE")
        || (changes_only_session && !HAS_INPUT_AFTER_RELEASE.get())
}

pub fn begin_statement() {
    HAS_ONLY_OLD_OUTPUT.set(false);
    WAIT_START_TIME.set(None);
    if !get_server().is_released() {
        record_old_snapshot();
    }
}

pub fn finish_transaction() {
    // A procedure continues after its commit.
    if read_global!(ActivePortal).is_null() && !get_server().is_released() {
        HAS_ONLY_OLD_OUTPUT.set(true);
        IS_SNAPSHOT_READER.set(false);
    }
}

/// Returns false for output that could reveal WAL which the successor does not get.
pub fn may_send(socket: c_int) -> bool {
    if find_server().is_none_or(|server| !server.is_released()) {
        return true;
    }
    let port = read_global!(MyProcPort);
    // SAFETY: the port lives as long as the process.
    if port.is_null() || unsafe { sys::Port::sock.read_value(port) } != socket {
        // A subscription's worker must neither confirm changes nor acquire the publisher's slot. Its page requests must
        // pass, because every reader of a page waits for the process that is fetching it.
        // SAFETY: it only reads a variable.
        return !(unsafe { sys::IsLogicalWorker() } && is_outbound_socket(socket));
    }
    read_global!(MyBackendType) == sys::B_BACKEND && (HAS_ONLY_OLD_OUTPUT.get() || is_reader() || is_agent_session())
}

/// A standby has its own slots and statistics, while these are the writer's, and a replaced server's changes are lost. A
/// branch that the read-write endpoint has left allows them, so that a consumer can drain its slot.
pub fn may_change_server_state() -> bool {
    !is_read_only_endpoint() && !is_released_snapshot_reader()
}
