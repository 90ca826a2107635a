//! Stores the values that ingest loads at its start again, unchanged, after a fork and at intervals of the log.
//!
//! Some never change, and the read of an absent one visits every run. With recent copies, a damaged old layer stops
//! neither a restarted ingest nor the rebuild of a later run.

use branchline_page_store::{Branch, WriteBatch};
use branchline_types::{Lsn, ShardFilter};

use crate::history::HistoryRecorder;
use crate::keys::{DOCUMENT_KEYS, is_key_in_shard};

const MIN_INTERVAL_BYTES: u64 = 64 << 20;
const WAL_BYTES_PER_COPIED_BYTE: u64 = 1024;

pub struct StateCopies {
    due_lsn: Lsn,
}

impl StateCopies {
    pub fn new(lsn: Lsn) -> Self {
        Self { due_lsn: Lsn((lsn.0 + 1).next_multiple_of(MIN_INTERVAL_BYTES)) }
    }

    /// `batch` holds the changes from the branch's last LSN to `end_lsn`. It never waits for the object store.
    pub fn add_copies_if_due(&mut self, branch: &Branch, filter: &ShardFilter, batch: &mut WriteBatch, end_lsn: Lsn) {
        // Only the last version in a run has a second copy, and a fork can be anywhere in its parent's run.
        let is_at_fork = branch.get_last_lsn() == branch.get_start_lsn() && branch.get_start_lsn() != Lsn::ZERO;
        if (end_lsn < self.due_lsn && !is_at_fork) || end_lsn <= branch.get_last_lsn() {
            return;
        }
        let keys = DOCUMENT_KEYS.into_iter().chain(HistoryRecorder::iterate_state_keys());
        let lengths =
            keys.filter(|key| is_key_in_shard(key, filter)).filter_map(|key| branch.append_copy(batch, key, end_lsn));
        let byte_count = lengths.sum::<usize>() as u64;
        self.due_lsn = end_lsn + MIN_INTERVAL_BYTES.max(byte_count * WAL_BYTES_PER_COPIED_BYTE);
    }
}

#[cfg(test)]
mod tests {
    use branchline_page_store::Materializer;

    use super::*;
    use crate::keys::ShardMaterializer;

    #[test]
    fn every_state_key_is_duplicated() {
        let materializer = ShardMaterializer(ShardFilter::ALL);
        for key in DOCUMENT_KEYS.into_iter().chain(HistoryRecorder::iterate_state_keys()) {
            assert!(materializer.get_duplicated_ranges().iter().any(|range| range.contains_key(&key)), "{key:?}");
        }
    }
}
