//! A query on a replica fails if a table's current definition would give its snapshot only a part of the rows.
//!
//! On a primary, `DETACH PARTITION CONCURRENTLY` waits for the parent's readers, and `table restore` for the snapshots between
//! the commits of its copying sessions. Neither sees a replica's transactions.

#![allow(unsafe_code)]

use branchline_compute_shared::STAGING_SCHEMA_PREFIX;

use crate::catalog_scan::{locate_columns, read_leading_oids, read_xmax, scan_catalog, sees_insertion};
use crate::errors::{PARTITION_CONFLICT, RESTORE_CONFLICT, SERIALIZATION_FAILURE, raise_error};
use crate::postgres::borrow_text;
use crate::postgres::sys::{self, FormData_pg_class, FormData_pg_inherits, Oid, SnapshotData};

/// # Safety
/// The transaction has locked `table`, and `snapshot` is an MVCC snapshot.
pub unsafe fn check_table(table: Oid, kind: u8, snapshot: *mut SnapshotData) {
    // SAFETY: the caller guarantees it.
    let message = unsafe {
        match kind {
            b'p' if has_lost_partition(table, snapshot) => PARTITION_CONFLICT,
            b'r' if table >= sys::FirstNormalObjectId && was_staged(table, snapshot) => RESTORE_CONFLICT,
            _ => return,
        }
    };
    raise_error(sys::ERROR, SERIALIZATION_FAILURE, message.to_owned());
}

/// While a detachment is pending, the planner itself keeps the partition for an older snapshot.
unsafe fn has_lost_partition(table: Oid, snapshot: *mut SnapshotData) -> bool {
    let mut has_lost_partition = false;
    // SAFETY: the rows are those of `pg_inherits`.
    unsafe {
        let is_still_attached = |partition| {
            let (index, conditions) = (sys::InheritsRelidSeqnoIndexId, [(sys::Anum_pg_inherits_inhrelid, partition)]);
            let mut is_attached = false;
            scan_catalog(sys::InheritsRelationId, index, std::ptr::null_mut(), &conditions, |row| {
                is_attached |= read_leading_oids(row) == [partition, table];
            });
            is_attached
        };
        let conditions = [(sys::Anum_pg_inherits_inhparent, table)];
        scan_catalog(sys::InheritsRelationId, sys::InheritsParentIndexId, snapshot, &conditions, |row| {
            has_lost_partition |= read_xmax(row) != 0
                && !FormData_pg_inherits::inhdetachpending.read_value(locate_columns(row))
                && !is_still_attached(read_leading_oids::<1>(row)[0]);
        });
    }
    has_lost_partition
}

/// Tells whether `table restore` has published `table` after `snapshot`, which still has it in a staging schema.
unsafe fn was_staged(table: Oid, snapshot: *mut SnapshotData) -> bool {
    // SAFETY: the cached row is pinned until its release. A schema's name follows its OID.
    unsafe {
        let row = sys::SearchSysCache1(sys::RELOID, table as sys::Datum);
        if row.is_null() {
            return false;
        }
        let is_unchanged = sees_insertion(snapshot, row);
        let current_schema = FormData_pg_class::relnamespace.read_value(locate_columns(row));
        sys::ReleaseSysCache(row);
        let (mut schema, mut was_staged) = (current_schema, false);
        if !is_unchanged {
            let conditions = [(sys::Anum_pg_class_oid, table)];
            scan_catalog(sys::RelationRelationId, sys::ClassOidIndexId, snapshot, &conditions, |row| {
                schema = FormData_pg_class::relnamespace.read_value(locate_columns(row));
            });
        }
        if schema != current_schema {
            let conditions = [(sys::Anum_pg_namespace_oid, schema)];
            scan_catalog(sys::NamespaceRelationId, sys::NamespaceOidIndexId, snapshot, &conditions, |row| {
                let name = borrow_text(locate_columns::<Oid>(row).add(1).cast());
                was_staged = name.starts_with(STAGING_SCHEMA_PREFIX.as_bytes());
            });
        }
        was_staged
    }
}
