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
    }
}

/// # Safety
/// `row` is valid, and its first `COUNT` columns have the size of an OID and cannot be null.
pub unsafe fn read_leading_oids<const COUNT: usize>(row: *mut sys::HeapTupleData) -> [Oid; COUNT] {
    // SAFETY: the caller guarantees it.
    unsafe {
        let header = row.byte_add(sys::TUPLE_HEADER_POINTER_OFFSET).cast::<*const u8>().read();
        header.add(header.add(sys::HEADER_LENGTH_OFFSET).read().into()).cast::<[Oid; COUNT]>().read()
    }
}
