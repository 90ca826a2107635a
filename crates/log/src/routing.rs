//! Distributes records among shards. Each record is parsed once, and finds its shards by bisection.

use std::collections::BTreeMap;

use branchline_postgres_format::{RECORD_HEADER_SIZE, Record};
use branchline_redo::{Route, route_record};
use branchline_types::{HashRange, Lsn, Result, ShardFilter};
use serde::{Deserialize, Serialize};

use crate::batch::{RecordBatch, ShardRecord};
use crate::payload::Encoding;

/// A subscriber needs the records that pass `filter` and end after `lsn`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShardCursor {
    pub filter: ShardFilter,
    pub lsn: Lsn,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RoutedRecords {
    pub end_lsn: Lsn,
    /// By the index of the cursor. A cursor that needs no record up to `end_lsn` has no entry.
    pub batches: BTreeMap<usize, RecordBatch>,
}

struct Output {
    index: usize,
    cursor: ShardCursor,
    /// The greatest hash of this filter and of all that sort before it.
    max_hash: u32,
    entries: Vec<u8>,
}

pub struct RecordRouter {
    /// Sorted by stripe size, then by first hash. Never empty.
    outputs: Vec<Output>,
    remaining_bytes: usize,
    end_lsn: Lsn,
}

/// Returns the number of bytes that it added. A record that a range of hashes skips is skipped by each part of it.
fn add_record(outputs: &mut [Output], record: &Record, entry: ShardRecord) -> usize {
    let filter = outputs[0].cursor.filter;
    if let [output] = outputs {
        let old_length = output.entries.len();
        match route_record(record, &filter) {
            _ if entry.end_lsn <= output.cursor.lsn => {}
            Route::Skip => {}
            Route::Whole => entry.encode_entry(&mut output.entries),
            Route::HeaderOnly => {
                let bytes = &entry.bytes[..RECORD_HEADER_SIZE];
                ShardRecord { bytes, is_header_only: true, ..entry }.encode_entry(&mut output.entries);
            }
        }
        return output.entries.len() - old_length;
    }
    let last = &outputs[outputs.len() - 1];
    let covering_filter = ShardFilter { range: HashRange { first: filter.range.first, last: last.max_hash }, ..filter };
    if last.cursor.filter.stripe_size == filter.stripe_size && route_record(record, &covering_filter) == Route::Skip {
        return 0;
    }
    let (left, right) = outputs.split_at_mut(outputs.len() / 2);
    add_record(left, record, entry) + add_record(right, record, entry)
}

impl RecordRouter {
    /// It takes no further record once its batches have `max_bytes`. `cursors` must not be empty.
    pub fn new(cursors: &[ShardCursor], max_bytes: usize) -> Self {
        let mut cursors: Vec<_> = cursors.iter().copied().enumerate().collect();
        cursors.sort_unstable_by_key(|(_, cursor)| (cursor.filter.stripe_size.0, cursor.filter.range));
        let mut max_hash = 0;
        let build_output = |(index, cursor): (usize, ShardCursor)| {
            max_hash = cursor.filter.range.last.max(max_hash);
            Output { index, cursor, max_hash, entries: Vec::new() }
        };
        Self {
            outputs: cursors.into_iter().map(build_output).collect(),
            remaining_bytes: max_bytes,
            end_lsn: Lsn::ZERO,
        }
    }

    /// Adds the records after `from`. `batch` must hold every record of its range, whole.
    pub fn route_records(&mut self, batch: &RecordBatch, from: Lsn) -> Result<()> {
        for entry in batch.iterate_records().filter(|entry| entry.end_lsn > from) {
            if self.is_full() {
                return Ok(());
            }
            let record = Record::parse(entry.bytes, entry.start_lsn, entry.end_lsn)?;
            self.remaining_bytes = self.remaining_bytes.saturating_sub(add_record(&mut self.outputs, &record, entry));
            self.end_lsn = entry.end_lsn;
        }
        self.end_lsn = batch.end_lsn;
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        self.remaining_bytes == 0
    }

    pub fn build_batches(self, encoding: Encoding) -> RoutedRecords {
        let end_lsn = self.end_lsn;
        let outputs = self.outputs.into_iter().filter(|output| !output.entries.is_empty());
        let batches = outputs.map(|output| (output.index, RecordBatch::new(end_lsn, output.entries, encoding)));
        RoutedRecords { end_lsn, batches: batches.collect() }
    }
}
