//! The WAL record with which a notable transaction describes itself just before it commits or prepares.
//!
//! It is an `XLOG_NOOP` record with the transaction's XID. Its main data is [`MAGIC`], whose last byte is the format
//! version, then `postcard` of a `TransactionSummary`. Stock PostgreSQL ignores it, and SQL cannot forge it.
//!
//! A transaction that is notable only as part of a run of batches writes the same record with [`BATCH_MAGIC`]. An
//! ordinary transaction of the agent does too, with the default summary. A `SequenceRewind` has [`REWIND_MAGIC`], and is followed by its `RewindCause` unless an earlier release wrote it.

use branchline_types::{RewindCause, SequenceRewind, TransactionSummary};

const MAGIC: &[u8] = b"BLSUMRY\x01";
const BATCH_MAGIC: &[u8] = b"BLBATCH\x01";
const REWIND_MAGIC: &[u8] = b"BLREWND\x01";

pub fn encode_transaction_summary(summary: &TransactionSummary) -> Vec<u8> {
    postcard::to_extend(summary, MAGIC.to_vec()).expect("a summary serializes into memory")
}

/// Returns `None` for another record, and for an unreadable one: a lost summary must not stop ingest.
pub fn decode_transaction_summary(main_data: &[u8]) -> Option<TransactionSummary> {
    postcard::from_bytes(main_data.strip_prefix(MAGIC)?).ok()
}

pub fn encode_batch_summary(summary: &TransactionSummary) -> Vec<u8> {
    postcard::to_extend(summary, BATCH_MAGIC.to_vec()).expect("a summary serializes into memory")
}

pub fn decode_batch_summary(main_data: &[u8]) -> Option<TransactionSummary> {
    postcard::from_bytes(main_data.strip_prefix(BATCH_MAGIC)?).ok()
}

pub fn encode_sequence_rewind(rewind: &SequenceRewind, cause: RewindCause) -> Vec<u8> {
    postcard::to_extend(&(rewind, cause), REWIND_MAGIC.to_vec()).expect("a rewind serializes into memory")
}

pub fn decode_sequence_rewind(main_data: &[u8]) -> Option<(SequenceRewind, Option<RewindCause>)> {
    let (rewind, remainder) = postcard::take_from_bytes(main_data.strip_prefix(REWIND_MAGIC)?).ok()?;
    Some((rewind, postcard::from_bytes(remainder).ok()))
}
