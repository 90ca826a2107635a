//! Recognizes a script's last batch, which has the remaining rows, and so can be smaller than any other batch.
//!
//! It is the session's next write transaction after a batch, if it repeats that batch's statement with other constants. Comparing
//! the statement keeps a pooled connection's unrelated transactions out of the run.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use branchline_compute_shared::hash_statement;
use branchline_types::TransactionSummary;

use super::RowCounts;
use crate::postgres::{borrow_text, read_global, sys};

/// Bounds the cost for each statement of a transaction that inserts into very many tables.
const MAX_COUNTED_TABLES: usize = 256;

/// The hash of the batch's statement, in this transaction and in the previous one that wrote, or zero. That is the last `UPDATE` or
/// `DELETE` with a batch's row count, or else the statement with which the transaction reached that count.
static CURRENT_HASH: AtomicU64 = AtomicU64::new(0);
static PREVIOUS_HASH: AtomicU64 = AtomicU64::new(0);
static HAS_REPEATED_STATEMENT: AtomicBool = AtomicBool::new(false);
/// The sum of the transaction's `UPDATE` and `DELETE` statements, also across savepoints.
static REPORTED_ROW_COUNT: AtomicU64 = AtomicU64::new(0);

/// Only the statistics count the rows that a `MERGE`, an upsert or a `WITH` clause has changed.
fn has_batch_statistics() -> bool {
    let counts = super::iterate_all_row_counts().take(MAX_COUNTED_TABLES);
    counts.map(RowCounts::get_total).sum::<i64>() >= super::MIN_BATCH_ROW_COUNT
}

/// # Safety
/// `query` has run, and has not ended.
pub unsafe fn record_query(query: *mut sys::QueryDesc) {
    // SAFETY: the caller guarantees it, and each text is null or a C string.
    unsafe {
        let state = sys::QueryDesc::estate.read_value(query);
        if sys::EState::es_opened_result_relations.read_value(state).is_null() {
            return;
        }
        let reports_rows = matches!(sys::QueryDesc::operation.read_value(query), sys::CMD_UPDATE | sys::CMD_DELETE);
        let row_count = if reports_rows { sys::EState::es_processed.read_value(state) } else { 0 };
        let total = REPORTED_ROW_COUNT.fetch_add(row_count, Relaxed) + row_count;
        // Different requests share a nested statement, such as a cascade, and one request can have several.
        let texts = [read_global!(debug_query_string), sys::QueryDesc::sourceText.read_value(query)];
        let get_hash = || texts.into_iter().fold(1, |hash, text| hash_statement(hash, borrow_text(text)));
        if row_count >= TransactionSummary::BATCH_ROW_COUNT
            || (CURRENT_HASH.load(Relaxed) == 0
                && (total >= TransactionSummary::BATCH_ROW_COUNT || has_batch_statistics()))
        {
            CURRENT_HASH.store(get_hash(), Relaxed);
        }
        let previous_hash = PREVIOUS_HASH.load(Relaxed);
        if previous_hash != 0
            && (row_count > 0 || !reports_rows)
            && !has_repeated_statement()
            && previous_hash == get_hash()
        {
            HAS_REPEATED_STATEMENT.store(true, Relaxed);
        }
    }
}

/// Tells whether the transaction is a batch, however few rows it has.
pub fn has_repeated_statement() -> bool {
    HAS_REPEATED_STATEMENT.load(Relaxed)
}

/// Runs just before a transaction with an XID commits or prepares. `is_full_batch` says that it has a batch's rows in one table.
pub fn finish_transaction(is_full_batch: bool) {
    PREVIOUS_HASH.store(if is_full_batch { CURRENT_HASH.load(Relaxed) } else { 0 }, Relaxed);
}

pub fn clear_state() {
    CURRENT_HASH.store(0, Relaxed);
    REPORTED_ROW_COUNT.store(0, Relaxed);
    HAS_REPEATED_STATEMENT.store(false, Relaxed);
}

/// Returns the session's state for a backend on another server, or zero.
pub fn get_previous_hash() -> u64 {
    PREVIOUS_HASH.load(Relaxed)
}

pub fn restore_previous_hash(hash: u64) {
    PREVIOUS_HASH.store(hash, Relaxed);
}
