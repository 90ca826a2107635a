//! Recently decoded WAL of one branch, so that its shards share one journal read, checksum and reassembly.

use std::collections::VecDeque;

use branchline_types::{Lsn, Result};

use crate::batch::RecordBatch;

const MAX_CACHED_BYTES: usize = 8 << 20;

/// Committed WAL is the same in every epoch, so the batches need no epoch.
#[derive(Default)]
pub struct DecodedWal {
    /// Start LSNs with unfiltered batches, in the order of their decoding.
    batches: VecDeque<(Lsn, RecordBatch)>,
    byte_count: usize,
}

impl DecodedWal {
    /// Returns a batch that holds the record after `from`. On a miss, `decode` makes one that starts at `from`.
    pub fn load_batch(&mut self, from: Lsn, decode: impl FnOnce() -> Result<RecordBatch>) -> Result<RecordBatch> {
        if let Some((_, batch)) = self.batches.iter().rfind(|(start, batch)| (*start..batch.end_lsn).contains(&from)) {
            return Ok(batch.clone());
        }
        let batch = decode()?;
        self.byte_count += batch.get_byte_count();
        self.batches.push_back((from, batch.clone()));
        while self.byte_count > MAX_CACHED_BYTES
            && let Some((_, evicted)) = self.batches.pop_front()
        {
            self.byte_count -= evicted.get_byte_count();
        }
        Ok(batch)
    }
}
