//! Logs which tables a transaction has written without heap records in the WAL, so that `revert` can refuse them by name.
//!
//! Its `ROW EXCLUSIVE` locks list them, without those of rolled-back subtransactions. A client's backend reads the locks only after a
//! statement that has such a target, or after a `COPY`, whose targets pass no hook. Workers, such as a subscription's, write without
//! statements, so they always read them.

use std::mem::ManuallyDrop;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use branchline_compute_shared::UNLOGGED_WRITES_MAGIC;

use crate::postgres::locks::list_write_locks;
use crate::postgres::{read_global, sys};

static MAY_HAVE_WRITES: AtomicBool = AtomicBool::new(false);

/// # Safety
/// `relation` is open.
unsafe fn lacks_heap_records(relation: *mut sys::RelationData) -> bool {
    // SAFETY: the caller guarantees it.
    unsafe {
        let row = sys::RelationData::rd_rel.read_value(relation);
        let kind = sys::FormData_pg_class::relkind.read_value(row) as u8;
        match (kind, sys::FormData_pg_class::relpersistence.read_value(row) as u8) {
            (b'f', _) | (b'r', b'u') => true,
            (b'r', b'p') => *row.byte_add(sys::CLASS_ACCESS_METHOD_OFFSET).cast::<sys::Oid>() != sys::HEAP_TABLE_AM_OID,
            _ => false,
        }
    }
}

/// # Safety
/// `query` has run, and has not ended.
pub unsafe fn record_query(query: *mut sys::QueryDesc) {
    // SAFETY: both lists hold `ResultRelInfo`s, whose relations are open until the query ends.
    unsafe {
        let state = sys::QueryDesc::estate.read_value(query);
        for field in [sys::EState::es_opened_result_relations, sys::EState::es_tuple_routing_result_relations] {
            let list = field.read_value(state);
            let length = if list.is_null() { 0 } else { sys::List::length.read_value(list) as usize };
            for index in 0..length {
                let target = *sys::List::elements.read_value(list).cast::<*mut sys::ResultRelInfo>().add(index);
                if lacks_heap_records(sys::ResultRelInfo::ri_RelationDesc.read_value(target)) {
                    record_possible_write();
                }
            }
        }
    }
}

pub fn record_possible_write() {
    MAY_HAVE_WRITES.store(true, Relaxed);
}

pub fn clear_state() {
    MAY_HAVE_WRITES.store(false, Relaxed);
}

/// Runs just before a transaction with an XID commits or prepares.
pub fn log_tables() {
    if !MAY_HAVE_WRITES.load(Relaxed) && read_global!(MyBackendType) == sys::B_BACKEND {
        return;
    }
    // An error leaks the list.
    let mut tables = ManuallyDrop::new(list_write_locks());
    // SAFETY: the relation is locked. Its entry is null if the transaction has dropped it.
    tables.retain(|&table| unsafe {
        let relation = sys::RelationIdGetRelation(table);
        if relation.is_null() {
            return false;
        }
        let is_unlogged = lacks_heap_records(relation);
        sys::RelationClose(relation);
        is_unlogged
    });
    let oid_bytes = Vec::from_iter(ManuallyDrop::into_inner(tables).into_iter().flat_map(u32::to_le_bytes));
    if !oid_bytes.is_empty() {
        let previous_lsn = read_global!(XactLastRecEnd);
        super::log_record(UNLOGGED_WRITES_MAGIC.iter().copied().chain(oid_bytes).collect());
        // SAFETY: it is a variable of this process. A transaction without other WAL must still commit without a flush.
        unsafe { sys::XactLastRecEnd = previous_lsn };
    }
}
