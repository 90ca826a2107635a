//! Logs the sequences whose files a transaction has created, replaced or dropped, just before it commits or prepares.
//!
//! PostgreSQL's own lists of files to remove name them, whichever command was the cause.

use std::ffi::c_char;
use std::ptr;

use branchline_types::RelationId;

use super::buffer::SequenceBuffer;
use super::{SequenceName, log_rewind};
use crate::catalog_scan::scan_catalog;
use crate::postgres::sys::{self, Oid};
use crate::postgres::{has_transaction_id, iterate_removed_files};

pub fn handle_transaction_event(event: sys::XactEvent) {
    if matches!(event, sys::XACT_EVENT_PRE_COMMIT | sys::XACT_EVENT_PRE_PREPARE) && has_transaction_id() {
        iterate_removed_files(true).for_each(log_removed_file);
        iterate_removed_files(false).for_each(log_new_file);
    }
}

/// A rewrite can copy a `log_count` that only the old file's WAL covers. Only this transaction has used the new file, so
/// its current position covers every value that was issued.
fn log_new_file(RelationId { tablespace, number, .. }: RelationId) {
    // SAFETY: the transaction is in progress, and has locked each relation for which it created a file.
    unsafe {
        let relation = sys::RelidByRelfilenumber(tablespace, number);
        if sys::get_rel_relkind(relation) as u8 != b'S' || sys::get_rel_persistence(relation) as u8 != b'p' {
            return;
        }
        let mut buffer = SequenceBuffer::lock_sequence(relation);
        if let Some(tuple) = buffer.read_tuple().filter(|tuple| tuple.log_count > 0) {
            buffer.write_position(tuple.last_value, tuple.is_called);
        }
        buffer.release_buffer();
    }
}

/// The transaction's lock has kept other sessions from the sequence, so the file's position is final.
fn log_removed_file(file @ RelationId { tablespace, number, .. }: RelationId) {
    // SAFETY: the transaction is in progress, and each column has the type to which it is converted.
    unsafe {
        let tablespace = if tablespace == sys::MyDatabaseTableSpace { 0 } else { tablespace };
        let read_column = |row, column| sys::SysCacheGetAttrNotNull(sys::RELOID, row, column);
        let get_persistence = |row| read_column(row, sys::Anum_pg_class_relpersistence) as u8;
        // A temporary relation can have the number of another relation's file.
        let is_sequence =
            |row| read_column(row, sys::Anum_pg_class_relkind) as u8 == b'S' && get_persistence(row) != b't';
        let conditions = [(sys::Anum_pg_class_reltablespace, tablespace), (sys::Anum_pg_class_relfilenode, number)];
        let index = sys::ClassTblspcRelfilenodeIndexId;
        let Some(row) = find_row_version(sys::RelationRelationId, index, &conditions, is_sequence) else { return };
        let oid = read_column(row, sys::Anum_pg_class_oid) as Oid;
        let name = SequenceName::new(
            oid,
            &[
                find_schema_name(read_column(row, sys::Anum_pg_class_relnamespace) as Oid),
                ptr::with_exposed_provenance(read_column(row, sys::Anum_pg_class_relname)),
            ],
        );
        let buffer = SequenceBuffer::lock_removed_file(file, get_persistence(row) == b'p');
        let Some(position @ (last_value, is_called)) = buffer.take_position() else { return };
        let is_position_kept = sys::get_rel_relkind(oid) as u8 == b'S'
            && SequenceBuffer::lock_sequence(oid).take_position() == Some(position);
        log_rewind(&name.build_rewind(last_value, is_called, true), Some(number), is_position_kept);
    }
}

/// Also finds a schema that the transaction has dropped.
unsafe fn find_schema_name(schema: Oid) -> *const c_char {
    // SAFETY: the caller's transaction is in progress.
    unsafe {
        let name = sys::get_namespace_name(schema);
        if !name.is_null() {
            return name;
        }
        let conditions = [(sys::Anum_pg_namespace_oid, schema)];
        let read_name = |row| sys::SysCacheGetAttrNotNull(sys::NAMESPACEOID, row, sys::Anum_pg_namespace_nspname);
        find_row_version(sys::NamespaceRelationId, sys::NamespaceOidIndexId, &conditions, |_| true)
            .map_or(ptr::null(), |row| ptr::with_exposed_provenance(read_name(row)))
    }
}

/// Returns a copy of a catalog row that the transaction has deleted or replaced.
///
/// # Safety
/// A transaction is in progress, and `conditions` name OID columns of `index`.
unsafe fn find_row_version(
    catalog: Oid,
    index: Oid,
    conditions: &[(sys::AttrNumber, Oid)],
    is_match: impl Fn(*mut sys::HeapTupleData) -> bool,
) -> Option<*mut sys::HeapTupleData> {
    // SAFETY: the caller guarantees it. A row is valid until the next one is read.
    unsafe {
        let is_own_deletion = |row: *mut sys::HeapTupleData| {
            let header = row.byte_add(sys::TUPLE_HEADER_POINTER_OFFSET).cast::<*const u8>().read();
            sys::TransactionIdIsCurrentTransactionId(header.byte_add(sys::XMAX_OFFSET).cast::<u32>().read())
        };
        let mut result = None;
        // A row that was also locked has a multixact as its `xmax`, so any other version is the fallback.
        scan_catalog(catalog, index, &raw mut sys::SnapshotAnyData, conditions, |row| {
            if is_match(row) && (result.is_none() || is_own_deletion(row)) {
                result = Some(sys::heap_copytuple(row));
            }
        });
        result
    }
}
