//! The row counts of the `UPDATE` and `DELETE` statements that an extension's plan node runs.
//!
//! PostgreSQL's statistics count stored tuples, and one of TimescaleDB's compressed tuples holds up to 1,000 rows.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};

use super::RowCounts;
use crate::inheritance::iterate_ancestors;
use crate::postgres::sys;

static REPORTED_COUNTS: Mutex<Vec<(sys::SubTransactionId, RowCounts)>> = Mutex::new(Vec::new());
/// A statement in a `WITH` clause reports no row count.
static HAS_MODIFYING_CTE: AtomicBool = AtomicBool::new(false);

fn lock_counts() -> MutexGuard<'static, Vec<(sys::SubTransactionId, RowCounts)>> {
    REPORTED_COUNTS.lock().expect("a panic aborts")
}

/// # Safety
/// `query` has run, and has not ended.
pub unsafe fn record_query(query: *mut sys::QueryDesc) {
    // SAFETY: the query has run. A node starts with its tag, and the result relations are open until the query ends.
    unsafe {
        let (operation, plan) =
            (sys::QueryDesc::operation.read_value(query), sys::QueryDesc::plannedstmt.read_value(query));
        HAS_MODIFYING_CTE.fetch_or(sys::PlannedStmt::hasModifyingCTE.read_value(plan), Relaxed);
        let targets = sys::EState::es_opened_result_relations.read_value(sys::QueryDesc::estate.read_value(query));
        if matches!(operation, sys::CMD_UPDATE | sys::CMD_DELETE)
            && *sys::PlannedStmt::planTree.read_value(plan).cast::<u32>() == sys::T_CustomScan
            && !targets.is_null()
        {
            // The statement can name a view. The targets of its `WITH` clause are opened before its own table and the children.
            let last_index = sys::List::length.read_value(targets) as usize - 1;
            let target = *sys::List::elements.read_value(targets).cast::<*mut sys::ResultRelInfo>().add(last_index);
            let target = sys::RelationData::rd_id.read_value(sys::ResultRelInfo::ri_RelationDesc.read_value(target));
            let is_named = |&table: &sys::Oid| sys::CheckRelationOidLockedByMe(table, sys::RowExclusiveLock, true);
            let table = iterate_ancestors(target).filter(is_named).last().unwrap_or(target);
            let row_count = sys::EState::es_processed.read_value(sys::QueryDesc::estate.read_value(query)) as i64;
            let (updated, deleted) = if operation == sys::CMD_UPDATE { (row_count, 0) } else { (0, row_count) };
            lock_counts().push((sys::GetCurrentSubTransactionId(), RowCounts { table, updated, deleted }));
        }
    }
}

/// Tells whether the transaction can have deleted compressed tuples whose rows no statement has counted.
pub fn has_uncounted_rows(mut tables: impl Iterator<Item = RowCounts>) -> bool {
    // SAFETY: the transaction is in progress. That column has the row count of each compressed tuple.
    let is_compressed = |table| unsafe { sys::get_attnum(table, c"_ts_meta_count".as_ptr()) != 0 };
    HAS_MODIFYING_CTE.load(Relaxed) && tables.any(|counts| counts.deleted > 0 && is_compressed(counts.table))
}

pub fn clear_state() {
    HAS_MODIFYING_CTE.store(false, Relaxed);
    discard_counts(0);
}

/// Removes the counts of `subtransaction` and of every later one.
pub fn discard_counts(subtransaction: sys::SubTransactionId) {
    let mut counts = lock_counts();
    while counts.pop_if(|(other, _)| *other >= subtransaction).is_some() {}
}

/// Removes the counts of one table, and returns their sum.
pub fn take_table_counts() -> Option<RowCounts> {
    let mut counts = lock_counts();
    let (_, mut total) = counts.pop()?;
    for (_, other) in counts.extract_if(.., move |(_, other)| other.table == total.table) {
        total.updated += other.updated;
        total.deleted += other.deleted;
    }
    Some(total)
}

pub fn has_counts() -> bool {
    !lock_counts().is_empty()
}
