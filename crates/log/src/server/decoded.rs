//! Recently decoded WAL of one branch, so that its shards share one journal read, checksum and reassembly.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use branchline_types::{Lsn, Result};
use parking_lot::Mutex;

use crate::batch::RecordBatch;

/// Readers of a backlog are tens of megabytes apart.
const MAX_CACHED_WAL_BYTES: u64 = 48 << 20;

/// It is locked during its decoding, and empty if that has failed.
type Slot = Arc<Mutex<Option<RecordBatch>>>;

#[derive(Default)]
struct Batches {
    /// The ranges of unfiltered batches, in the order in which their decoding began.
    slots: VecDeque<(Range<Lsn>, Slot)>,
    wal_bytes: u64,
}

/// Committed WAL is the same in every epoch, so the batches need no epoch. Different ranges are decoded in parallel.
#[derive(Default)]
pub struct DecodedWal(Mutex<Batches>);

impl DecodedWal {
    /// Returns a batch that holds the record after `range.start`. On a miss, `decode` makes the batch of `range`.
    pub fn load_batch(&self, range: Range<Lsn>, decode: impl FnOnce() -> Result<RecordBatch>) -> Result<RecordBatch> {
        let mut batches = self.0.lock();
        if let Some((_, slot)) = batches.slots.iter().rfind(|(cached, _)| cached.contains(&range.start)).cloned() {
            drop(batches);
            let batch = slot.lock().clone();
            return batch.map_or_else(decode, Ok);
        }
        let slot = Slot::default();
        let mut batch = slot.lock();
        batches.wal_bytes += range.end - range.start;
        batches.slots.push_back((range, slot.clone()));
        while batches.wal_bytes > MAX_CACHED_WAL_BYTES
            && let Some((evicted, _)) = batches.slots.pop_front()
        {
            batches.wal_bytes -= evicted.end - evicted.start;
        }
        drop(batches);
        Ok(batch.insert(decode()?).clone())
    }

    pub fn clear_batches(&self) {
        *self.0.lock() = Batches::default();
    }
}

#[cfg(test)]
mod tests {
    use branchline_types::Error;

    use super::*;
    use crate::payload::Encoding;

    #[test]
    fn a_decoding_blocks_no_other_range_and_its_failure_is_not_shared() {
        let decoded = DecodedWal::default();
        let build_batch = |end_lsn| Ok(RecordBatch::new(Lsn(end_lsn), Vec::new(), Encoding::Raw));
        let result = decoded.load_batch(Lsn(0)..Lsn(10), || {
            decoded.load_batch(Lsn(10)..Lsn(20), || build_batch(20))?;
            Err(Error::not_found("the replica is trimmed"))
        });
        assert!(result.is_err());
        assert_eq!(decoded.load_batch(Lsn(0)..Lsn(5), || build_batch(5)).unwrap().end_lsn, Lsn(5));
        assert_eq!(decoded.load_batch(Lsn(15)..Lsn(30), || build_batch(30)).unwrap().end_lsn, Lsn(20));
    }
}
