//! Early lock release, which lets one row take several commits in each round trip to the log servers.
//!
//! A commit whose locks another transaction awaits becomes visible, and releases them, as soon as its record is written.
//! It then waits for the quorum inside `CommitTransaction`, so its client, a swap and a write fence see no difference.
//!
//! Whatever another process does with such an early commit stays hidden until the quorum has it:
//!
//! |Effect|Guard|
//! |---|---|
//! |Commits, other WAL, notifications|They follow it in the log, and a crash loses only a suffix|
//! |Messages to a client or the server log|They wait for the [`dependencies`] that [`observation`] records|
//! |Files, programs, other connections|A process that can write to them holds a [`suspension`]|

#![allow(unsafe_code)]

mod dependencies;
mod observation;
mod suspension;
mod sys;

use std::cell::Cell;
use std::ffi::c_void;

use branchline_compute_shared::EARLY_RELEASE_SETTING;
use branchline_types::{Lsn, Result};

pub use self::dependencies::wait_before_send;
pub use self::observation::observe_utility_statement;
pub use self::suspension::observe_library;
use crate::pipeline;
use crate::postgres::{get_setting, get_wait_event, iterate_written_tables, read_global};
use crate::startup::get_server;

/// Stands for every partition, because a plan does not name those to which it routes rows. No table has this OID.
const ANY_PARTITION: sys::Oid = 1;

thread_local! {
    static IS_ENABLED: Cell<bool> = const { Cell::new(false) };
    static IS_ALWAYS: Cell<bool> = const { Cell::new(false) };
    /// The current transaction has waited for another one.
    static HAS_WAITED: Cell<bool> = const { Cell::new(false) };
    /// `track_counts` was off during the current transaction, so its list of written tables is incomplete.
    static HAS_UNCOUNTED_WRITES: Cell<bool> = const { Cell::new(false) };
    /// The end of the current transaction's commit record, from its publication until the quorum has it.
    static EARLY_COMMIT_LSN: Cell<Option<Lsn>> = const { Cell::new(None) };
}

pub fn install_hooks() -> Result<()> {
    extern "C" fn observe_track_counts(is_on: bool, _: *mut c_void) {
        HAS_UNCOUNTED_WRITES.set(HAS_UNCOUNTED_WRITES.get() || !is_on);
    }

    if !pipeline::is_enabled() || suspension::has_uncontained_library() || get_setting(EARLY_RELEASE_SETTING) == "off" {
        return Ok(());
    }
    IS_ALWAYS.set(get_setting(EARLY_RELEASE_SETTING) == "always");
    IS_ENABLED.set(true);
    HAS_UNCOUNTED_WRITES.set(!read_global!(pgstat_track_counts));
    // SAFETY: the postmaster has one thread, and the setting is a Boolean without an assign hook.
    unsafe {
        let setting = sys::find_option(c"track_counts".as_ptr(), false, false, sys::FATAL);
        *sys::borrow_field::<sys::GucBoolAssignHook>(setting, sys::BOOLEAN_ASSIGN_HOOK_OFFSET) =
            Some(observe_track_counts);
        sys::RegisterResourceReleaseCallback(Some(finish_early_commit), std::ptr::null_mut());
    }
    observation::install_hooks()
}

/// Runs before the process sleeps.
pub fn request_awaited_lock() {
    if IS_ENABLED.get() && get_wait_event() == sys::PG_WAIT_LOCK | sys::LOCKTAG_TRANSACTION {
        // SAFETY: with this wait event, the process awaits the lock on an XID.
        let xid = unsafe { *sys::borrow_field(sys::GetAwaitedLock(), sys::AWAITED_XID_OFFSET) };
        HAS_WAITED.set(true);
        get_server().request_early_release(xid);
    }
}

/// Runs after the flush of the commit record. Returns true if the commit may go on without the quorum.
pub fn try_early_commit(commit_lsn: Lsn) -> bool {
    // An early commit delays its tables' readers, which an isolated conflict does not justify. A transaction that has
    // waited and is awaited shows a queue.
    let is_contended = HAS_WAITED.get() || dependencies::has_undurable_dependency() || IS_ALWAYS.get();
    if !IS_ENABLED.get() || !is_contended || !pipeline::is_committing() || !has_only_row_changes() {
        return false;
    }
    let server = get_server();
    // SAFETY: it only reads a variable.
    let xid = unsafe { sys::GetTopTransactionIdIfAny() };
    let is_early = server.wait_for_release_request(xid, commit_lsn)
        && server.publish_early_commit(commit_lsn, iterate_written_oids());
    EARLY_COMMIT_LSN.set(is_early.then_some(commit_lsn));
    is_early
}

/// Reads of catalogs, large objects and notifications pass no hook, so their changes never become visible early.
fn has_only_row_changes() -> bool {
    let lock_kind = u32::from_ne_bytes([0, 0, sys::LOCKTAG_OBJECT, sys::DEFAULT_LOCKMETHOD]);
    let notification_lock: [u32; 4] = [0, sys::DatabaseRelationId, 0, lock_kind];
    // SAFETY: the array has the layout of a `LOCKTAG`. `PreCommit_Notify` takes this lock.
    let has_notified = unsafe { sys::LockHeldByMe(notification_lock.as_ptr().cast(), sys::AccessExclusiveLock, false) };
    !has_notified
        && !HAS_UNCOUNTED_WRITES.get()
        && iterate_written_oids().all(|oid| oid >= sys::FirstNormalObjectId || oid == ANY_PARTITION)
}

fn iterate_written_oids() -> impl Iterator<Item = sys::Oid> {
    // SAFETY: the entries live until the transaction has ended. `relation` is null once it has left the relation cache.
    iterate_written_tables().flat_map(|entry| unsafe {
        let table = sys::PgStat_TableXactStatus::parent.read_value(entry);
        let relation = sys::PgStat_TableStatus::relation.read_value(table);
        let may_be_partition = relation.is_null()
            || sys::FormData_pg_class::relispartition.read_value(sys::RelationData::rd_rel.read_value(relation));
        std::iter::once(sys::PgStat_TableStatus::id.read_value(table)).chain(may_be_partition.then_some(ANY_PARTITION))
    })
}

pub fn is_committing_early() -> bool {
    EARLY_COMMIT_LSN.get().is_some()
}

extern "C" fn finish_early_commit(phase: sys::ResourceReleasePhase, _: bool, _: bool, _: *mut c_void) {
    if phase == sys::RESOURCE_RELEASE_AFTER_LOCKS
        && let Some(commit_lsn) = EARLY_COMMIT_LSN.take()
    {
        dependencies::wait_until_durable(commit_lsn);
        crate::commit::finish_transaction();
    }
}

pub fn finish_transaction() {
    assert!(!is_committing_early(), "the transaction ended before the quorum had {:?}", EARLY_COMMIT_LSN.get());
    HAS_WAITED.set(false);
    HAS_UNCOUNTED_WRITES.set(!read_global!(pgstat_track_counts));
    // A statement such as CREATE INDEX CONCURRENTLY continues after its commit.
    if read_global!(ActivePortal).is_null() || read_global!(proc_exit_inprogress) {
        dependencies::close_all_scopes();
    }
}
