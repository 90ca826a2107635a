//! A TOAST value that a rebuilt index lacks is a conflict, and not corruption.
//!
//! `REINDEX CONCURRENTLY` omits the chunks that were deleted before it began, and waits for no replica's snapshot. No plan
//! names a TOAST index, so `indexes` cannot omit it. Every other value stays readable, so only a failed read is examined.

#![allow(unsafe_code)]

use std::ffi::c_void;

use branchline_types::Result;

use super::restrictions::needs_snapshot_checks;
use crate::catalog_scan::find_unfrozen_xmin;
use crate::errors::{ContextCallback, DATA_CORRUPTED, INTERNAL_ERROR, SERIALIZATION_FAILURE, TOAST_CONFLICT};
use crate::interception::{Call, Interception, define_interceptions, intercept_method};
use crate::postgres::sys::{self, List, RelationData};
use crate::postgres::{allocate_text, read_global};

static METHODS: &[Interception] = define_interceptions!(fetch_value => [relation_fetch_toast_slice]);

/// Runs in a replica's postmaster.
pub fn install_hook() -> Result<()> {
    // SAFETY: the table is a constant, and has a function at the offset.
    unsafe {
        let address = sys::GetHeapamTableAmRoutine().expose_provenance() + sys::TOAST_FETCH_METHOD_OFFSET;
        Ok(intercept_method(address, &METHODS[0])?)
    }
}

/// Unlike a log hook, a context callback precedes exception handlers, and runs while the TOAST table is open.
fn fetch_value(call: Call) -> usize {
    // SAFETY: the process has one thread. The handler of an error restores the stack itself.
    unsafe {
        let previous = sys::error_context_stack;
        let argument = std::ptr::with_exposed_provenance_mut(call.arguments[0]);
        let mut entry = ContextCallback { previous: previous.cast(), callback: convert_to_conflict, argument };
        sys::error_context_stack = (&raw mut entry).cast();
        let result = call.run_original();
        sys::error_context_stack = previous;
        result
    }
}

/// A missing chunk is XX001. An index that replay drops before the read has locked it is XX000.
extern "C" fn convert_to_conflict(toast_table: *mut c_void) {
    // SAFETY: a report is being built, and the transaction has not aborted yet. The catalogs are read only without an LWLock,
    // each of which counts in `InterruptHoldoffCount`, and their own errors do not reach this callback.
    unsafe {
        if ![DATA_CORRUPTED.0, INTERNAL_ERROR.0].contains(&sys::geterrcode())
            || read_global!(CritSectionCount) != 0
            || read_global!(InterruptHoldoffCount) != 0
            || !needs_snapshot_checks()
        {
            return;
        }
        let callbacks = (&raw mut sys::error_context_stack).replace(std::ptr::null_mut());
        let is_conflict = has_later_index(toast_table.cast());
        sys::error_context_stack = callbacks;
        if is_conflict {
            sys::errcode(SERIALIZATION_FAILURE.0);
            sys::errmsg_internal(c"%s".as_ptr(), allocate_text(TOAST_CONFLICT));
        }
    }
}

/// Tells whether an index of `table` has changed since this process's oldest snapshot.
unsafe fn has_later_index(table: *mut RelationData) -> bool {
    // SAFETY: `table` is open, the list is null or has OIDs in cells of a pointer's size, and a row is pinned until its release.
    unsafe {
        let oldest_xmin = sys::PGPROC::xmin.read_value(read_global!(MyProc));
        let list = sys::RelationGetIndexList(table);
        let index_count = if list.is_null() { 0 } else { List::length.read_value(list) as usize };
        (0..index_count).any(|position| {
            let index = List::elements.read_value(list).cast::<usize>().add(position).cast::<sys::Oid>().read();
            let row = sys::SearchSysCache1(sys::INDEXRELID, index as sys::Datum);
            if row.is_null() {
                return true;
            }
            let xmin = find_unfrozen_xmin(row);
            sys::ReleaseSysCache(row);
            xmin.is_some_and(|xmin| !sys::TransactionIdPrecedes(xmin, oldest_xmin))
        })
    }
}
