//! Index scans of the catalogs that have no cache.

#![allow(unsafe_code)]

use crate::postgres::sys::{self, Oid};

/// Passes each matching row to `visit_row`. A null `snapshot` selects the catalog's own.
///
/// # Safety
/// A transaction is in progress, and `conditions` name OID columns of `index`. A row is valid only during its visit.
pub unsafe fn scan_catalog(
    catalog: Oid,
    index: Oid,
    snapshot: *mut sys::SnapshotData,
    conditions: &[(sys::AttrNumber, Oid)],
    visit_row: impl FnMut(*mut sys::HeapTupleData),
) {
    // SAFETY: the caller guarantees it.
    unsafe {
        let keys: *mut sys::ScanKeyData = sys::palloc0(conditions.len() * sys::SCAN_KEY_SIZE).cast();
        for (key_index, &(column, value)) in conditions.iter().enumerate() {
            let key = keys.byte_add(key_index * sys::SCAN_KEY_SIZE);
            sys::ScanKeyInit(key, column, sys::BTEqualStrategyNumber, sys::F_OIDEQ, value as sys::Datum);
        }
        let table = sys::table_open(catalog, sys::AccessShareLock);
        let scan = sys::systable_beginscan(table, index, true, snapshot, conditions.len() as i32, keys);
        std::iter::repeat_with(|| sys::systable_getnext(scan)).take_while(|row| !row.is_null()).for_each(visit_row);
        sys::systable_endscan(scan);
        sys::table_close(table, sys::AccessShareLock);
        sys::pfree(keys.cast());
    }
}

/// # Safety
/// `row` is valid, and its first `COUNT` columns have the size of an OID and cannot be null.
pub unsafe fn read_leading_oids<const COUNT: usize>(row: *mut sys::HeapTupleData) -> [Oid; COUNT] {
    // SAFETY: the caller guarantees it.
    unsafe { locate_columns::<[Oid; COUNT]>(row).read() }
}

unsafe fn locate_header(row: *mut sys::HeapTupleData) -> *const u8 {
    // SAFETY: the caller passes a valid row.
    unsafe { row.byte_add(sys::TUPLE_HEADER_POINTER_OFFSET).cast::<*const u8>().read() }
}

/// # Safety
/// `row` is valid, and `T` describes its leading columns of fixed size.
pub unsafe fn locate_columns<T>(row: *mut sys::HeapTupleData) -> *const T {
    // SAFETY: the caller guarantees it.
    unsafe {
        let header = locate_header(row);
        header.add(header.add(sys::HEADER_LENGTH_OFFSET).read().into()).cast()
    }
}

/// Returns zero if no transaction has deleted, updated or locked `row`.
///
/// # Safety
/// `row` is valid.
pub unsafe fn read_xmax(row: *mut sys::HeapTupleData) -> sys::TransactionId {
    // SAFETY: the caller guarantees it.
    unsafe { locate_header(row).add(sys::XMAX_OFFSET).cast::<sys::TransactionId>().read() }
}

/// # Safety
/// `row` is valid and committed, and `snapshot` is an MVCC snapshot.
pub unsafe fn sees_insertion(snapshot: *mut sys::SnapshotData, row: *mut sys::HeapTupleData) -> bool {
    // SAFETY: the caller guarantees it.
    unsafe { find_unfrozen_xmin(row).is_none_or(|xmin| !sys::XidInMVCCSnapshot(xmin, snapshot)) }
}

/// # Safety
/// `row` is valid.
pub unsafe fn find_unfrozen_xmin(row: *mut sys::HeapTupleData) -> Option<sys::TransactionId> {
    // SAFETY: the caller guarantees it.
    unsafe {
        let header = locate_header(row);
        let flags = sys::HeapTupleHeaderData::t_infomask.read_value(header.cast());
        let xmin = header.add(sys::XMIN_OFFSET).cast::<sys::TransactionId>().read();
        (flags & sys::HEAP_XMIN_FROZEN != sys::HEAP_XMIN_FROZEN).then_some(xmin)
    }
}
