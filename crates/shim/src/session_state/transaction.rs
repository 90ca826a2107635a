//! Classifies an open transaction by what a swap can do with it.

use std::ffi::c_char;

use branchline_session_protocol::{OpenTransaction, SessionState};

use super::blocking::{LOCAL_LOCKS, PORTALS, has_permanent_reason};
use super::{settings, sys};
use crate::postgres::has_transaction_id;

/// An entry of `PORTALS`.
#[repr(C)]
struct PortalEntry {
    name: [c_char; sys::NAMEDATALEN],
    portal: *mut sys::PortalData,
}

/// The transaction has not failed. `last_state` has the settings from before it.
pub fn classify_transaction(last_state: &SessionState) -> Option<OpenTransaction> {
    // SAFETY: these read only this process's memory, and the entries are live.
    unsafe {
        if !sys::XactReadOnly || has_transaction_id() {
            return None;
        }
        if sys::XactIsoLevel >= sys::XACT_REPEATABLE_READ {
            return sys::FirstSnapshotSet.then_some(OpenTransaction::FixedSnapshot);
        }
        let is_finished_portal = |entry: *mut PortalEntry| {
            (*entry).name[0] == 0 && (*entry).portal.byte_add(sys::PORTAL_AT_END_OFFSET).cast::<bool>().read()
        };
        let is_relation_lock = |entry: *mut u8| entry.add(sys::LOCK_TYPE_OFFSET).read() == sys::LOCKTAG_RELATION;
        let is_restartable = sys::GetCurrentTransactionNestLevel() == 1
            && !has_permanent_reason()
            && PORTALS.list_entries().into_iter().all(is_finished_portal)
            && LOCAL_LOCKS.list_entries().into_iter().all(is_relation_lock)
            && settings::list_session_settings() == last_state.settings;
        is_restartable.then(|| OpenTransaction::Restartable { start_time: sys::GetCurrentTransactionStartTimestamp() })
    }
}

pub fn restore_start_time(start_time: i64) {
    // SAFETY: it only sets two variables, which `now()` and `statement_timestamp()` read.
    unsafe { sys::SetParallelStartTimestamps(start_time, start_time) };
}
