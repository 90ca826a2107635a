//! The cursors of a transaction that continues on another server. Each keeps its snapshot, so it stays on the replaced one.

use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char, c_int};

use branchline_session_protocol::{Setting, StateChange};

use super::hash_table::HashTable;
use super::settings::list_session_settings;
use super::sys;
use crate::startup::find_server;

/// PostgreSQL truncates a name at a character's start, and a character has up to four bytes.
const MAX_UNTRUNCATED_NAME_BYTES: usize = sys::NAMEDATALEN - 5;

static PORTALS: HashTable = HashTable::new(c"Portal hash");
thread_local! {
    static REMOTE_CURSORS: RefCell<Vec<CString>> = const { RefCell::new(Vec::new()) };
    /// The settings with which the replaced servers compute and format the rows of `REMOTE_CURSORS`.
    static REMOTE_SETTINGS: RefCell<Vec<Setting>> = const { RefCell::new(Vec::new()) };
}

/// An entry of `PORTALS`.
#[repr(C)]
struct PortalEntry {
    name: [c_char; sys::NAMEDATALEN],
    portal: *mut sys::PortalData,
}

impl PortalEntry {
    fn get_name(&self) -> &CStr {
        // SAFETY: the key is a C string.
        unsafe { CStr::from_ptr(self.name.as_ptr()) }
    }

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

/// No transaction may be open.
pub fn has_held_cursors() -> bool {
    PORTALS.count_entries() > 0
}

/// Returns `None` if a cursor will outlast the transaction, or if a gateway may not find its name in a request.
pub fn list_cursors() -> Option<Vec<CString>> {
    // SAFETY: these are the types of the two fields.
    unsafe {
        iterate_portals()
            .filter(|entry| !(entry.get_name().is_empty() && entry.read_field(sys::PORTAL_AT_END_OFFSET)))
            .map(|entry| {
                let options: c_int = entry.read_field(sys::PORTAL_OPTIONS_OFFSET);
                let name = entry.get_name().to_bytes();
                (options & sys::CURSOR_OPT_HOLD == 0 && name.is_ascii() && name.len() <= MAX_UNTRUNCATED_NAME_BYTES)
                    .then(|| entry.get_name().into())
            })
            .collect()
    }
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

pub fn set_remote_cursors(names: &[CString]) {
    REMOTE_CURSORS.set(names.to_vec());
    REMOTE_SETTINGS.set(if names.is_empty() { Vec::new() } else { list_session_settings() });
}

/// A local cursor replaces the remote one with the same name. A change of a setting closes all remote ones.
pub fn read_remote_cursors() -> StateChange {
    REMOTE_CURSORS.with_borrow_mut(|names| {
        if !names.is_empty() && REMOTE_SETTINGS.with_borrow(|settings| *settings != list_session_settings()) {
            names.clear();
        }
        names.retain(|name| iterate_portals().all(|entry| entry.get_name() != &**name));
        StateChange::RemoteCursors(names.clone())
    })
}

/// A replaced server's backend is idle while the transaction runs statements on the new one, which applies the timeout.
pub fn disable_idle_timeout_after_release() {
    if find_server().is_some_and(|server| server.is_released()) {
        // SAFETY: PostgreSQL has just started the timeout, if it is set.
        unsafe { sys::disable_timeout(sys::IDLE_IN_TRANSACTION_SESSION_TIMEOUT, false) };
    }
}
