//! The row counts of the `UPDATE` and `DELETE` statements that an extension's plan node runs.
//!
//! PostgreSQL's statistics count stored tuples, and one of TimescaleDB's compressed tuples holds up to 1,000 rows.

use std::sync::{Mutex, MutexGuard};

use super::RowCounts;
use crate::postgres::sys;

static REPORTED_COUNTS: Mutex<Vec<(sys::SubTransactionId, RowCounts)>> = Mutex::new(Vec::new());

fn lock_counts() -> MutexGuard<'static, Vec<(sys::SubTransactionId, RowCounts)>> {
    REPORTED_COUNTS.lock().expect("a panic aborts")
}

/// # Safety
/// `query` has run, and has not ended.
pub unsafe fn record_query(query: *mut sys::QueryDesc) {
    // SAFETY: the query has run. A node starts with its tag, and a plan's first relation is the statement's target.
    unsafe {
        let (operation, plan) =
            (sys::QueryDesc::operation.read_value(query), sys::QueryDesc::plannedstmt.read_value(query));
        let relations = sys::PlannedStmt::relationOids.read_value(plan);
        if matches!(operation, sys::CMD_UPDATE | sys::CMD_DELETE)
            && *sys::PlannedStmt::planTree.read_value(plan).cast::<u32>() == sys::T_CustomScan
            && !relations.is_null()
        {
            let table = *sys::List::elements.read_value(relations).cast::<sys::Oid>();
            let row_count = sys::EState::es_processed.read_value(sys::QueryDesc::estate.read_value(query)) as i64;
            let (updated, deleted) = if operation == sys::CMD_UPDATE { (row_count, 0) } else { (0, row_count) };
            lock_counts().push((sys::GetCurrentSubTransactionId(), RowCounts { table, updated, deleted }));
        }
    }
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
