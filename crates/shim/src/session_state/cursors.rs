//! The cursors of a transaction that continues on another server. Each keeps its snapshot, so it stays on the replaced one.

use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char, c_int};
use std::ptr;

use branchline_session_protocol::{Setting, StateChange};

use super::hash_table::HashTable;
use super::settings::list_session_settings;
use super::sys;
use crate::postgres::read_global;
use crate::startup::find_server;

/// PostgreSQL truncates a name at a character's start, and a character has up to four bytes.
const MAX_UNTRUNCATED_NAME_BYTES: usize = sys::NAMEDATALEN - 5;

/// The text of a portal that stands for a cursor on a replaced server. It cannot be run. PostgreSQL itself then refuses its
/// name for another cursor, skips it when it generates one, and closes it.
static PLACEHOLDER_TEXT: &CStr = c"/* a cursor on a replaced server */";

static PORTALS: HashTable = HashTable::new(c"Portal hash");
thread_local! {
    static REMOTE_CURSORS: RefCell<Vec<CString>> = const { RefCell::new(Vec::new()) };
    /// The settings with which the replaced servers compute and format the rows of `REMOTE_CURSORS`.
    static REMOTE_SETTINGS: RefCell<Vec<Setting>> = const { RefCell::new(Vec::new()) };
    /// On a replaced server, the settings with which the transaction has moved and left its cursors here.
    static MOVED_SETTINGS: RefCell<Option<Vec<Setting>>> = const { RefCell::new(None) };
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

    fn is_placeholder(&self) -> bool {
        // SAFETY: that is the field's type.
        unsafe { self.read_field::<*const c_char>(sys::PORTAL_TEXT_OFFSET) == PLACEHOLDER_TEXT.as_ptr() }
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
            .filter(|entry| !entry.is_placeholder())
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

/// Loading a library turns its custom settings into defined ones, which changes their context and the format of a number.
fn has_changed_settings(previous: &[Setting]) -> bool {
    let parse_number = |setting: &Setting| setting.value.to_str().ok()?.parse::<f64>().ok();
    let is_same = |(old, new): (&Setting, &Setting)| {
        let is_defined = old.is_placeholder && !new.is_placeholder && old.name == new.name;
        let is_same_number = || parse_number(old).is_some() && parse_number(old) == parse_number(new);
        old == new || (is_defined && (old.value == new.value || is_same_number()))
    };
    let current = list_session_settings();
    previous.len() != current.len() || !previous.iter().zip(&current).all(is_same)
}

/// PostgreSQL drops the placeholders with their transaction, or at `CLOSE ALL`.
pub fn clear_remote_cursors() {
    REMOTE_CURSORS.take();
    REMOTE_SETTINGS.take();
    MOVED_SETTINGS.take();
}

/// A transaction block is open.
pub fn set_remote_cursors(names: &[CString]) {
    for entry in iterate_portals().filter(|entry| entry.is_placeholder()) {
        if !names.iter().any(|name| entry.get_name() == &**name) {
            // SAFETY: a placeholder is never active, and its removal changes no other entry.
            unsafe { sys::PortalDrop(entry.portal, false) };
        }
    }
    for name in names.iter().filter(|name| !name.is_empty()) {
        // SAFETY: the name is copied, and the text is static.
        unsafe {
            if sys::GetPortalByName(name.as_ptr()).is_null() {
                let portal = sys::CreatePortal(name.as_ptr(), false, false);
                let (text, no_name) = (PLACEHOLDER_TEXT.as_ptr(), ptr::null());
                sys::PortalDefineQuery(portal, no_name, text, sys::CMDTAG_SELECT, ptr::null_mut(), ptr::null_mut());
            }
        }
    }
    REMOTE_CURSORS.set(names.to_vec());
    REMOTE_SETTINGS.set(if names.is_empty() { Vec::new() } else { list_session_settings() });
}

/// A local unnamed portal replaces the remote one. A change of a setting closes all remote cursors.
pub fn read_remote_cursors() -> StateChange {
    let has_remote_cursors = REMOTE_CURSORS.with_borrow(|names| !names.is_empty());
    if has_remote_cursors && REMOTE_SETTINGS.with_borrow(|settings| has_changed_settings(settings)) {
        set_remote_cursors(&[]);
    }
    REMOTE_CURSORS.with_borrow_mut(|names| {
        names.retain(|name| {
            iterate_portals()
                .find(|entry| entry.get_name() == &**name)
                .map_or(name.is_empty(), PortalEntry::is_placeholder)
        });
        StateChange::RemoteCursors(names.clone())
    })
}

/// Tells whether the running portal has a name, as a cursor has.
pub fn is_running_named_portal() -> bool {
    let portal = read_global!(ActivePortal);
    // SAFETY: the active portal is live, and its name is a C string.
    !portal.is_null() && unsafe { *portal.byte_add(sys::PORTAL_NAME_OFFSET).cast::<*const c_char>().read() != 0 }
}

/// Runs at each report of a restartable transaction with cursors.
///
/// A replaced server's backend is idle while the transaction runs statements on the new one, which applies the timeout.
pub fn record_report_after_release() {
    if find_server().is_some_and(|server| server.is_released()) {
        // SAFETY: PostgreSQL has just started the timeout, if it is set.
        unsafe { sys::disable_timeout(sys::IDLE_IN_TRANSACTION_SESSION_TIMEOUT, false) };
        MOVED_SETTINGS.set(Some(list_session_settings()));
    }
}

/// Runs before a statement's completion is sent. A setting that a cursor changes here would not reach the new server.
pub fn check_moved_settings() {
    if MOVED_SETTINGS.with_borrow(|moved| moved.as_ref().is_some_and(|moved| has_changed_settings(moved))) {
        crate::release::refuse_statement();
    }
}
