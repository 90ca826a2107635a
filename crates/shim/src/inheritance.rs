//! The tables above a relation, whose statements also change its rows.

#![allow(unsafe_code)]

use std::ptr;

use crate::catalog_scan::{read_leading_oids, scan_catalog};
use crate::postgres::sys::{self, Oid};

/// # Safety
/// `list` is null, or has OIDs.
unsafe fn get_element(list: *mut sys::List, index: usize) -> Option<Oid> {
    // SAFETY: the caller guarantees it. Each element has the size of a pointer.
    unsafe {
        let length = if list.is_null() { 0 } else { sys::List::length.read_value(list) as usize };
        (index < length).then(|| sys::List::elements.read_value(list).cast::<usize>().add(index).cast::<Oid>().read())
    }
}

/// Yields each table above `relation` once. For a partition, the root is last. A table that is being created has none yet.
pub fn iterate_ancestors(relation: Oid) -> impl Iterator<Item = Oid> {
    // SAFETY: a transaction is in progress. Each list has OIDs, and lives as long as the statement.
    unsafe {
        let is_partition = sys::get_rel_relispartition(relation);
        let list = if is_partition { sys::get_partition_ancestors(relation) } else { list_inherited_tables(relation) };
        (0..).map_while(move |index| get_element(list, index))
    }
}

unsafe fn list_inherited_tables(relation: Oid) -> *mut sys::List {
    let (mut list, mut next_child, mut index) = (ptr::null_mut(), Some(relation), 0);
    // SAFETY: the caller's transaction is in progress. A row of `pg_inherits` begins with `inhrelid` and `inhparent`.
    unsafe {
        while let Some(child) = next_child {
            let conditions = [(sys::Anum_pg_inherits_inhrelid, child)];
            scan_catalog(
                sys::InheritsRelationId,
                sys::InheritsRelidSeqnoIndexId,
                ptr::null_mut(),
                &conditions,
                |row| {
                    list = sys::list_append_unique_oid(list, read_leading_oids::<2>(row)[1]);
                },
            );
            next_child = get_element(list, index);
            index += 1;
        }
    }
    list
}
