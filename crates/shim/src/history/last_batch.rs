//! Recognizes a script's last batch, which has the remaining rows, and so can be smaller than any other batch.
//!
//! It is the session's next write transaction after a batch, if it repeats that batch's statement with other constants. Comparing
//! the statement keeps a pooled connection's unrelated transactions out of the run.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use branchline_compute_shared::hash_statement;
use branchline_types::TransactionSummary;

use crate::postgres::{borrow_text, read_global, sys};

/// The hash of the last statement with a batch's row count, in this transaction and in the previous one that wrote, or zero.
static CURRENT_HASH: AtomicU64 = AtomicU64::new(0);
static PREVIOUS_HASH: AtomicU64 = AtomicU64::new(0);
static HAS_REPEATED_STATEMENT: AtomicBool = AtomicBool::new(false);

/// # Safety
/// `query` has run, and has not ended.
pub unsafe fn record_query(query: *mut sys::QueryDesc) {
    // SAFETY: the caller guarantees it, and each text is null or a C string.
    unsafe {
        if !matches!(sys::QueryDesc::operation.read_value(query), sys::CMD_UPDATE | sys::CMD_DELETE) {
            return;
        }
        let row_count = sys::EState::es_processed.read_value(sys::QueryDesc::estate.read_value(query));
        // Different requests share a nested statement, such as a cascade, and one request can have several.
        let texts = [read_global!(debug_query_string), sys::QueryDesc::sourceText.read_value(query)];
        let get_hash = || texts.into_iter().fold(1, |hash, text| hash_statement(hash, borrow_text(text)));
        let previous_hash = PREVIOUS_HASH.load(Relaxed);
        if row_count >= TransactionSummary::BATCH_ROW_COUNT {
            CURRENT_HASH.store(get_hash(), Relaxed);
        } else if row_count > 0 && previous_hash != 0 && previous_hash == get_hash() {
            HAS_REPEATED_STATEMENT.store(true, Relaxed);
        }
    }
}

/// Runs just before a transaction with an XID commits or prepares. Returns whether it is a last batch.
pub fn finish_transaction() -> bool {
    PREVIOUS_HASH.store(CURRENT_HASH.load(Relaxed), Relaxed);
    HAS_REPEATED_STATEMENT.load(Relaxed)
}

pub fn clear_state() {
    CURRENT_HASH.store(0, Relaxed);
    HAS_REPEATED_STATEMENT.store(false, Relaxed);
}

/// Returns the session's state for a backend on another server, or zero.
pub fn get_previous_hash() -> u64 {
    PREVIOUS_HASH.load(Relaxed)
}

pub fn restore_previous_hash(hash: u64) {
    PREVIOUS_HASH.store(hash, Relaxed);
}
