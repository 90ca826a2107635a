//! Recognizes a script's last batch, which has the remaining rows, and so can be smaller than any other batch.
//!
//! It is the session's next write transaction after a batch, if it repeats that batch's statement with other constants. Comparing
//! the statement keeps a pooled connection's unrelated transactions out of the run.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use branchline_types::TransactionSummary;

use crate::postgres::{borrow_text, read_global, sys};

/// The hash of the last statement with a batch's row count, in this transaction and in the previous one that wrote, or zero.
static CURRENT_HASH: AtomicU64 = AtomicU64::new(0);
static PREVIOUS_HASH: AtomicU64 = AtomicU64::new(0);
static HAS_REPEATED_STATEMENT: AtomicBool = AtomicBool::new(false);

/// Ignores numbers, strings, and the lengths of their lists. It keeps operators, and the digits of names.
fn hash_statement(mut hash: u64, text: &[u8]) -> u64 {
    // An unpaired quote, as in a comment, starts no string.
    let has_paired_quotes = text.iter().filter(|&&byte| byte == b'\'').count() % 2 == 0;
    let (mut is_in_string, mut is_in_name) = (false, false);
    for &byte in text {
        if byte == b'\'' && has_paired_quotes {
            is_in_string = !is_in_string;
            continue;
        }
        let is_digit = byte.is_ascii_digit();
        is_in_name =
            byte.is_ascii_alphabetic() || !byte.is_ascii() || b"_$\"".contains(&byte) || is_in_name && is_digit;
        if !is_in_string && (is_in_name || !(is_digit || byte == b',' || byte.is_ascii_whitespace())) {
            hash = hash.wrapping_mul(0x100_0000_01b3) ^ u64::from(byte);
        }
    }
    hash
}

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
