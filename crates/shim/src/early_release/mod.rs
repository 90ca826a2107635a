//! Early lock release, which lets one row take several commits in each round trip to the log servers.
//!
//! A commit in a lock queue becomes visible, and releases its locks, as soon as its record is written. It then waits for
//! the quorum inside `CommitTransaction`, so its client, a swap and a write fence see no difference.
//!
//! Nothing leaves the server until the quorum has every early commit that was visible when it was produced:
//!
//! |Effect|Guard|
//! |---|---|
//! |WAL|It follows those commits in the log, and a crash loses only a suffix|
//! |Messages to a client or the server log|They wait in [`output`]|
//! |Files, programs, other connections|A process that can write to them holds a [`suspension`]|

#![allow(unsafe_code)]

mod output;
mod suspension;

use std::cell::Cell;
use std::ffi::c_int;

use branchline_compute_shared::EARLY_RELEASE_SETTING;
use branchline_types::{Lsn, Result};

pub use self::output::{delay_log_message, send_when_durable};
pub use self::suspension::{observe_library, observe_utility_statement};
use crate::pipeline;
use crate::postgres::{get_setting, get_wait_event, has_transaction_id, iterate_written_tables, read_global, sys};
use crate::server::get_server;

thread_local! {
    static IS_ENABLED: Cell<bool> = const { Cell::new(false) };
    /// The current transaction has waited for its client after a write.
    static IS_INTERACTIVE: Cell<bool> = const { Cell::new(false) };
    /// The same for the previous transaction that wrote.
    static WAS_INTERACTIVE: Cell<bool> = const { Cell::new(false) };
    /// The current transaction has waited for another one.
    static HAS_WAITED: Cell<bool> = const { Cell::new(false) };
    /// The end of the current transaction's commit record, from its publication until the quorum has it.
    static EARLY_COMMIT_LSN: Cell<Option<Lsn>> = const { Cell::new(None) };
}

pub fn install_hooks() -> Result<()> {
    if !pipeline::is_enabled() || suspension::has_uncontained_library() || get_setting(EARLY_RELEASE_SETTING) == "off" {
        return Ok(());
    }
    IS_ENABLED.set(true);
    suspension::install_hooks()
}

/// Runs before the process sleeps on its latch or a socket. Returns the sleep's new timeout.
pub fn prepare_sleep(timeout_millis: c_int) -> c_int {
    const WAIT_EVENT_TRANSACTION_LOCK: u32 = sys::PG_WAIT_LOCK | sys::LOCKTAG_TRANSACTION;
    if !IS_ENABLED.get() {
        return timeout_millis;
    }
    match get_wait_event() {
        sys::WAIT_EVENT_CLIENT_READ => {
            IS_INTERACTIVE.set(has_transaction_id());
            suspension::resume_after_request();
        }
        WAIT_EVENT_TRANSACTION_LOCK => request_awaited_lock(),
        _ => {}
    }
    if crate::postgres::is_waiting_for_lock()
        && let Some(hold_time) = output::get_remaining_hold_time()
    {
        // A lock wait has no timeout of its own, and sleeps again after this one.
        return hold_time.as_millis() as c_int + 1;
    }
    // The next `send` reports any error.
    output::send_held_replies().ok();
    timeout_millis
}

fn request_awaited_lock() {
    HAS_WAITED.set(true);
    // SAFETY: the process awaits the lock on an XID.
    unsafe {
        // A client that waits for each reply gains nothing, because this statement's reply would wait for the quorum.
        if !(sys::IsTransactionBlock() && (IS_INTERACTIVE.get() || WAS_INTERACTIVE.get())) {
            get_server().request_early_release(*sys::borrow_field(sys::GetAwaitedLock(), sys::AWAITED_XID_OFFSET));
        }
    }
}

/// Runs after the flush of the commit record. Returns true if the commit may go on without the quorum.
pub fn try_early_commit(commit_lsn: Lsn) -> bool {
    // An early commit delays all output, which an isolated conflict does not justify. A transaction that has waited and
    // is awaited shows a queue. So does one that another early commit may have spared its wait.
    let is_in_queue = HAS_WAITED.get() || get_server().get_visible_lsn() > get_server().get_committed_lsn();
    if !is_in_queue || !pipeline::is_committing() || !has_only_row_changes() {
        return false;
    }
    // SAFETY: it only reads a variable.
    let xid = unsafe { sys::GetTopTransactionIdIfAny() };
    let is_early =
        get_server().wait_for_release_request(xid, commit_lsn) && get_server().publish_early_commit(commit_lsn);
    EARLY_COMMIT_LSN.set(is_early.then_some(commit_lsn));
    is_early
}

/// Catalog changes and notifications make other processes act, so they become visible only when they are durable.
fn has_only_row_changes() -> bool {
    // SAFETY: the entries live until the transaction has ended.
    unsafe {
        let read_oid = |entry: *mut _| {
            sys::PgStat_TableStatus::id.read_value(sys::PgStat_TableXactStatus::parent.read_value(entry))
        };
        read_global!(pgstat_track_counts)
            && iterate_written_tables().map(read_oid).all(|oid| oid >= sys::FirstNormalObjectId)
            && !crate::postgres::locks::has_queued_notifications()
    }
}

pub fn is_committing_early() -> bool {
    EARLY_COMMIT_LSN.get().is_some()
}

/// Runs after the locks are released. Returns true if the transaction has committed early, once the quorum has that commit.
pub fn wait_for_early_commit() -> bool {
    EARLY_COMMIT_LSN.take().map(output::wait_until_durable).is_some()
}

pub fn finish_transaction(is_committed: bool) {
    assert!(!is_committing_early(), "the transaction ended before the quorum had {:?}", EARLY_COMMIT_LSN.get());
    HAS_WAITED.set(false);
    if has_transaction_id() {
        WAS_INTERACTIVE.set(IS_INTERACTIVE.take());
    }
    output::finish_transaction(is_committed && has_transaction_id());
    suspension::resume_after_request();
}
