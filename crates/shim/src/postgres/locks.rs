//! The heavyweight locks that this process holds.

use std::ffi::c_int;

use branchline_session_protocol::RelationLock;

use super::HashTable;
use super::sys::{self, LOCALLOCKTAG, LOCKTAG};

pub static LOCAL_LOCKS: HashTable = HashTable::new(c"LOCALLOCK hash");
/// The `LOCKTAG` that `PreCommit_Notify` locks, from before it queues notifications until the transaction has ended.
pub const NOTIFICATION_LOCK: [u32; 4] =
    [0, sys::DatabaseRelationId, 0, u32::from_ne_bytes([0, 0, sys::LOCKTAG_OBJECT, sys::DEFAULT_LOCKMETHOD])];

pub fn is_held(entry: *mut LOCALLOCKTAG) -> bool {
    // SAFETY: the entry is a live `LOCALLOCK`. A request that has failed leaves one with a count of zero.
    unsafe { entry.byte_add(sys::LOCK_COUNT_OFFSET).cast::<i64>().read() > 0 }
}

/// Returns the lock with its mode, or `None` if it is not on a relation.
pub fn read_lock(entry: *mut LOCALLOCKTAG) -> Option<(RelationLock, c_int)> {
    // SAFETY: the entry is live, and starts with a `LOCKTAG`.
    unsafe {
        let database = LOCKTAG::locktag_field1.read_value(entry.cast());
        let relation = LOCKTAG::locktag_field2.read_value(entry.cast());
        (LOCKTAG::locktag_type.read_value(entry.cast()) == sys::LOCKTAG_RELATION)
            .then(|| (RelationLock { database, relation }, LOCALLOCKTAG::mode.read_value(entry)))
    }
}

pub fn iterate_locks() -> impl Iterator<Item = Option<(RelationLock, c_int)>> {
    LOCAL_LOCKS.list_entries().into_iter().filter(|&entry| is_held(entry)).map(read_lock)
}

/// Returns the relations on which this process has a `ROW EXCLUSIVE` lock.
pub fn list_write_locks() -> Vec<sys::Oid> {
    // Every process creates the table at its start and keeps it, so its absence must not pass for having no locks.
    LOCAL_LOCKS.get_table();
    let write_locks = iterate_locks().flatten().filter(|(_, mode)| *mode == sys::RowExclusiveLock);
    write_locks.map(|(lock, _)| lock.relation).collect()
}

/// Tells whether the committing transaction has notifications.
pub fn has_queued_notifications() -> bool {
    // SAFETY: the array has the layout of a `LOCKTAG`.
    unsafe { sys::LockHeldByMe(NOTIFICATION_LOCK.as_ptr().cast(), sys::AccessExclusiveLock, false) }
}
