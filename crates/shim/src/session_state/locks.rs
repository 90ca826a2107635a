//! The table locks of a transaction that continues on another server.
//!
//! Only DDL conflicts with them. So the new server delays DDL until the moved transactions have locked their tables
//! again, and a transaction that arrives later fails if one of its tables has changed.

use std::cell::RefCell;
use std::ffi::c_int;
use std::sync::Once;

use branchline_session_protocol::RelationLock;

use crate::errors::{FEATURE_NOT_SUPPORTED, SERIALIZATION_FAILURE, raise_error};
use crate::postgres::locks::iterate_locks;
use crate::postgres::read_global;
use crate::postgres::sys::{self, LOCKTAG, ResourceOwnerData};
use crate::server::find_server;
use crate::utility_commands::may_have_effects;

thread_local!(static TRANSFERRED_LOCKS: RefCell<Vec<RelationLock>> = const { RefCell::new(Vec::new()) });

/// Yields `owner`, unless it is null, and then its ancestors.
pub(super) fn iterate_owners(owner: *mut ResourceOwnerData) -> impl Iterator<Item = *mut ResourceOwnerData> {
    let convert_link = |owner: *mut ResourceOwnerData| (!owner.is_null()).then_some(owner);
    std::iter::successors(convert_link(owner), move |&owner| {
        // SAFETY: the parent of a live owner is null or live.
        convert_link(unsafe { sys::ResourceOwnerGetParent(owner) })
    })
}

/// Returns the owners of the transaction and of its subtransactions, the outermost first.
pub(super) fn list_transaction_owners() -> Vec<*mut ResourceOwnerData> {
    // SAFETY: it is a plain variable of this process.
    let mut owners: Vec<_> = iterate_owners(unsafe { sys::CurTransactionResourceOwner }).collect();
    owners.reverse();
    owners
}

pub fn record_changed_relations(event: sys::XactEvent) {
    // SAFETY: it is a plain variable of this process.
    if unsafe { sys::MyXactFlags } & sys::XACT_FLAGS_ACQUIREDACCESSEXCLUSIVELOCK != 0
        && matches!(event, sys::XACT_EVENT_PRE_COMMIT | sys::XACT_EVENT_PRE_PREPARE)
        && let Some(server) = find_server()
    {
        for (lock, _) in iterate_locks().flatten().filter(|(_, mode)| *mode == sys::AccessExclusiveLock) {
            server.get_lock_transfers().record_change(lock.relation);
        }
    }
}

/// Runs before each utility `command`, also one in a function.
pub fn wait_for_transfers(command: &[u8]) {
    if let Some(transfers) = find_server().map(|server| server.get_lock_transfers())
        && transfers.has_pending_transfers()
        && (command == b"LOCK TABLE" || may_have_effects(command))
        && !matches!(command, b"DISCARD ALL" | b"LISTEN" | b"NOTIFY" | b"SET CONSTRAINTS" | b"UNLISTEN")
    {
        transfers.wait_for_transfers();
    }
}

fn build_tag(lock: RelationLock) -> [u32; 4] {
    let mut tag = [lock.database, lock.relation, 0, 0];
    // SAFETY: the array has the size and the alignment of a `LOCKTAG`.
    unsafe {
        LOCKTAG::locktag_type.write_value(tag.as_mut_ptr().cast(), sys::LOCKTAG_RELATION);
        LOCKTAG::locktag_lockmethodid.write_value(tag.as_mut_ptr().cast(), sys::DEFAULT_LOCKMETHOD);
    }
    tag
}

fn release_lock(lock: RelationLock, is_for_session: bool) {
    // SAFETY: the caller has acquired the lock, and the function copies the tag.
    unsafe { sys::LockRelease(build_tag(lock).as_ptr().cast(), sys::AccessShareLock, is_for_session) };
}

/// Returns false if the lock is not available and `must_not_wait` is set. A transaction is open.
fn acquire_lock(lock: RelationLock, is_for_session: bool, must_not_wait: bool) -> bool {
    // A local gateway can name any relation. In the session's own database, SQL can take this lock on each of them.
    if ![0, read_global!(MyDatabaseId)].contains(&lock.database) {
        let message = format!("a session cannot lock a relation in the database with OID {}", lock.database);
        raise_error(sys::ERROR, FEATURE_NOT_SUPPORTED, message);
    }
    // SAFETY: the function copies the tag.
    let result = unsafe {
        sys::LockAcquire(build_tag(lock).as_ptr().cast(), sys::AccessShareLock, is_for_session, must_not_wait)
    };
    let is_new = result == sys::LOCKACQUIRE_OK;
    if is_new && find_server().is_some_and(|server| server.get_lock_transfers().may_have_changed(lock.relation)) {
        let message = format!("the relation with OID {} was changed after the open transaction read it", lock.relation);
        raise_error(sys::ERROR, SERIALIZATION_FAILURE, message);
    }
    result != sys::LOCKACQUIRE_NOT_AVAIL
}

/// The order in which the transaction took `locks` is unknown, and another order could deadlock with DDL. So this holds
/// none of them while it waits.
fn acquire_locks(locks: &[RelationLock], is_for_session: bool) {
    let mut first_index = 0;
    loop {
        let indexes = (first_index..locks.len()).chain(0..first_index);
        let is_unavailable = |&index: &usize| !acquire_lock(locks[index], is_for_session, index != first_index);
        let Some(blocked_index) = indexes.clone().find(is_unavailable) else { return };
        indexes
            .take_while(|&index| index != blocked_index)
            .for_each(|index| release_lock(locks[index], is_for_session));
        first_index = blocked_index;
    }
}

/// Gives each lock to its subtransaction, so that `ROLLBACK TO` releases it. The savepoints exist already.
pub fn restore_transaction_locks(locks: &[(RelationLock, u32)]) {
    let owners = list_transaction_owners();
    acquire_locks(&locks.iter().map(|(lock, _)| *lock).collect::<Vec<_>>(), false);
    for &(lock, savepoint_count) in locks {
        // SAFETY: the owner is live, and an error resets the variable.
        unsafe {
            let previous_owner = (&raw mut sys::CurrentResourceOwner).replace(owners[savepoint_count as usize]);
            acquire_lock(lock, false, false);
            sys::CurrentResourceOwner = previous_owner;
        }
        release_lock(lock, false);
    }
}

pub fn replace_transferred_locks(locks: &[RelationLock], is_awaited: bool) {
    extern "C" fn release_at_exit(_: c_int, _: sys::Datum) {
        // SAFETY: shared memory is still attached.
        unsafe { sys::LockReleaseSession(sys::DEFAULT_LOCKMETHOD.into()) };
    }
    // An idle backend's exit releases only the session's advisory locks, so these would stay without an owner.
    static REGISTRATION: Once = Once::new();
    // SAFETY: the callback ignores its arguments.
    REGISTRATION.call_once(|| unsafe { sys::before_shmem_exit(Some(release_at_exit), 0) });
    super::lock_summary::discard_summary();
    acquire_locks(locks, true);
    TRANSFERRED_LOCKS.replace(locks.to_vec()).into_iter().for_each(|lock| release_lock(lock, true));
    if let Some(server) = find_server().filter(|_| is_awaited) {
        server.get_lock_transfers().complete_transfer();
    }
}

/// The session is not idle while its statement runs on the previous server.
pub fn disable_idle_timeout_of_holder() {
    // A spare backend is idle while its client works on the old server. Its last restoration follows the promotion.
    let is_spare =
        crate::postgres::is_in_recovery() && crate::server::find_server().is_some_and(|server| !server.is_replica());
    if is_spare || TRANSFERRED_LOCKS.with_borrow(|locks| !locks.is_empty()) {
        // SAFETY: PostgreSQL has just started the timeout, if it is set.
        unsafe { sys::disable_timeout(sys::IDLE_SESSION_TIMEOUT, false) };
    }
}
