//! Recognizes a script's last batch, which has the remaining rows, and so can be smaller than any other batch.
//!
//! It is the session's next write transaction after a batch, if it repeats that batch's statement with other constants. If no
//! `UPDATE` or `DELETE` of the batch had a batch's rows by itself, it must have exactly the same writing statements. That keeps a
//! pooled connection's unrelated transactions out of the run, also if they share a trigger or a helper statement.

use std::collections::{BTreeSet, VecDeque};
use std::ffi::c_char;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};

use branchline_compute_shared::hash_statement;
use branchline_types::TransactionSummary;

use super::RowCounts;
use crate::postgres::{borrow_text, read_global, sys};

/// Bounds the cost for each statement of a transaction that inserts into very many tables.
const MAX_COUNTED_TABLES: usize = 256;
/// A longer nested text can be a script or a function's body, which each of its thousands of statements would hash again.
const MAX_SHORT_TEXT_BYTES: usize = 8 << 10;
/// Bounds the sum of those longer texts in one transaction.
const MAX_HASHED_BYTES: usize = 1 << 20;
/// A row trigger repeats its statements for each row, and comparing a text is much cheaper than hashing it.
const MAX_CACHED_TEXTS: usize = 32;

/// What identifies the session's previous write transaction if that was a batch, or zero.
static PREVIOUS_HASH: AtomicU64 = AtomicU64::new(0);
static STATEMENTS: Mutex<Statements> = Mutex::new(Statements::new());

/// The text of a client's protocol message.
#[derive(Clone, Copy)]
struct Request {
    /// The next message can have the same address, so only both fields identify the text.
    address: usize,
    start_time: sys::TimestampTz,
    length: usize,
    hash: u64,
}

/// The writing statements of the current transaction.
struct Statements {
    /// That of the last `UPDATE` or `DELETE` with a batch's row count.
    large_hash: Option<u64>,
    has_previous_large_statement: bool,
    /// After a batch, it has all of them. Otherwise it begins with the one that reached a batch's row count.
    hashes: BTreeSet<u64>,
    /// It counts only the nested texts that exceed `MAX_SHORT_TEXT_BYTES`.
    hashed_bytes: usize,
    last_request: Option<Request>,
    /// The short nested texts that `last_request` has hashed last, with their hashes.
    cached_texts: VecDeque<(Vec<u8>, u64)>,
    /// The sum of the `UPDATE` and `DELETE` statements, also across savepoints.
    row_count: u64,
}

impl Statements {
    const fn new() -> Self {
        Self {
            large_hash: None,
            has_previous_large_statement: false,
            hashes: BTreeSet::new(),
            hashed_bytes: 0,
            last_request: None,
            cached_texts: VecDeque::new(),
            row_count: 0,
        }
    }

    /// Different requests share a nested statement, such as a cascade, and one request can have several. So the hash covers
    /// both texts, but a request is read only once.
    ///
    /// # Safety
    /// `source_text` is null or a C string.
    unsafe fn hash_texts(&mut self, source_text: *const c_char) -> u64 {
        let request_text = read_global!(debug_query_string);
        // SAFETY: the function only reads a variable, and each text is null or a C string.
        unsafe {
            let (address, start_time) = (request_text.addr(), sys::GetCurrentStatementStartTimestamp());
            self.last_request.take_if(|request| (request.address, request.start_time) != (address, start_time));
            let request = *self.last_request.get_or_insert_with(|| {
                self.cached_texts.clear();
                let text = borrow_text(request_text);
                Request { address, start_time, length: text.len(), hash: hash_statement(1, text) }
            });
            if source_text == request_text {
                return request.hash;
            }
            // In the extended protocol, the request's own statement has a copy of the text.
            let text = borrow_text(source_text);
            if text.len() == request.length && text == borrow_text(request_text) {
                return request.hash;
            }
            if text.len() > MAX_SHORT_TEXT_BYTES {
                self.hashed_bytes += text.len();
                return hash_statement(request.hash, text);
            }
            if let Some((_, hash)) = self.cached_texts.iter().find(|(cached_text, _)| cached_text == text) {
                return *hash;
            }
            let hash = hash_statement(request.hash, text);
            self.cached_texts.truncate(MAX_CACHED_TEXTS - 1);
            self.cached_texts.push_front((text.to_vec(), hash));
            hash
        }
    }

    /// It differs from the hash of a set's only member. A subscription's worker runs only its triggers' statements.
    fn compute_set_hash(&self) -> Option<u64> {
        let is_complete = read_global!(MyBackendType) == sys::B_BACKEND
            && !self.hashes.is_empty()
            && self.hashed_bytes <= MAX_HASHED_BYTES;
        is_complete
            .then(|| self.hashes.iter().fold(1_u64, |total, hash| (total ^ hash).rotate_left(17).wrapping_mul(3)))
    }
}

/// The guard must not live across a call that can raise an error.
fn lock_statements() -> MutexGuard<'static, Statements> {
    STATEMENTS.lock().expect("a panic aborts")
}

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
        let previous_hash = PREVIOUS_HASH.load(Relaxed);
        let may_matter = previous_hash != 0 || has_batch_statistics();
        let mut statements = lock_statements();
        statements.row_count += row_count;
        let may_matter =
            may_matter || !statements.hashes.is_empty() || statements.row_count >= TransactionSummary::BATCH_ROW_COUNT;
        let is_large = row_count >= TransactionSummary::BATCH_ROW_COUNT;
        // The limit must not hide the request's own statement, which ends after its triggers and cascades.
        let may_be_repeated = previous_hash != 0 && row_count > 0 && !statements.has_previous_large_statement;
        if !is_large && !may_be_repeated && (!may_matter || statements.hashed_bytes > MAX_HASHED_BYTES) {
            return;
        }
        let hash = statements.hash_texts(sys::QueryDesc::sourceText.read_value(query));
        statements.hashes.insert(hash);
        if is_large {
            statements.large_hash = Some(hash);
        }
        statements.has_previous_large_statement |= row_count > 0 && hash == previous_hash;
    }
}

/// Tells whether the transaction is a batch, however few rows it has.
pub fn has_repeated_statement() -> bool {
    let statements = lock_statements();
    statements.has_previous_large_statement || statements.compute_set_hash() == Some(PREVIOUS_HASH.load(Relaxed))
}

/// Runs just before a transaction with an XID commits or prepares. `is_full_batch` says that it has a batch's rows in one table.
pub fn finish_transaction(is_full_batch: bool) {
    let statements = lock_statements();
    let hash = statements.large_hash.or_else(|| statements.compute_set_hash());
    PREVIOUS_HASH.store(hash.filter(|_| is_full_batch).unwrap_or(0), Relaxed);
}

pub fn clear_state() {
    *lock_statements() = Statements::new();
}

/// Returns the session's state for a backend on another server, or zero.
pub fn get_previous_hash() -> u64 {
    PREVIOUS_HASH.load(Relaxed)
}

pub fn restore_previous_hash(hash: u64) {
    PREVIOUS_HASH.store(hash, Relaxed);
}
