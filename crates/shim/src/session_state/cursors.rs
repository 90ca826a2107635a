//! The cursors and portals of a session. Each has a snapshot that only this server can read, so none moves.

use std::ffi::{c_char, c_int};

use crate::postgres::{HashTable, sys};

static PORTALS: HashTable = HashTable::new(c"Portal hash");

/// An entry of `PORTALS`.
#[repr(C)]
struct PortalEntry {
    name: [c_char; sys::NAMEDATALEN],
    portal: *mut sys::PortalData,
}

impl PortalEntry {
    /// # Safety
    /// A portal has a field of type `T` at `offset`.
    unsafe fn read_field<T>(&self, offset: usize) -> T {
        // SAFETY: an entry's portal is live.
        unsafe { self.portal.byte_add(offset).cast::<T>().read() }
    }
}

fn iterate_portals<'a>() -> impl Iterator<Item = &'a PortalEntry> {
    // SAFETY: no caller runs code that drops a portal while it has an entry.
    PORTALS.list_entries::<PortalEntry>().into_iter().map(|entry| unsafe { &*entry })
}

/// Tells whether a cursor is `WITH HOLD`, and so outlasts its transaction.
pub fn has_held_cursors() -> bool {
    // SAFETY: that is the field's type.
    let read_options = |entry: &PortalEntry| unsafe { entry.read_field::<c_int>(sys::PORTAL_OPTIONS_OFFSET) };
    PORTALS.count_entries() > 0 && iterate_portals().any(|entry| read_options(entry) & sys::CURSOR_OPT_HOLD != 0)
}

/// Every statement of the extended protocol leaves the unnamed portal, which counts only until it has returned all its rows.
pub fn has_cursors() -> bool {
    // SAFETY: that is the field's type.
    iterate_portals().any(|entry| entry.name[0] != 0 || !unsafe { entry.read_field::<bool>(sys::PORTAL_AT_END_OFFSET) })
}

/// Tells whether `query` has the snapshot of an open cursor or a running query, as a stable function's query does.
///
/// # Safety
/// `query` is live, and its executor has not started.
pub unsafe fn has_shared_snapshot(query: *mut sys::QueryDesc) -> bool {
    // SAFETY: a query's snapshot is null or live. The query itself has registered it once.
    unsafe {
        let snapshot = query.byte_add(sys::QUERY_SNAPSHOT_OFFSET).cast::<*const u32>().read();
        !snapshot.is_null() && snapshot.byte_add(sys::SNAPSHOT_REGISTRATION_COUNT_OFFSET).read() > 1
    }
}
