//! Keeps the chunks that a replica may lack when its writer leaves the epoch, until the archive has them.
//!
//! Such WAL can be on only two disks. If one is lost and the other server is down, this copy completes a third replica.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::{Epoch, Incarnation, LogRecord};
use branchline_types::{BranchId, Lsn};
use parking_lot::Mutex;

use super::LogClient;
use crate::protocol::messages::{Chunk, EpochKey};
use crate::protocol::writer::MAX_LAG_BYTES;

/// A successor on another host waits up to this long for the chunks.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Contiguous chunks of one epoch. There is at least one.
pub struct RetainedRange {
    epoch: EpochKey,
    pub chunks: Vec<Chunk>,
}

/// The ranges of each branch, oldest first.
pub type RetainedWal = Mutex<HashMap<BranchId, Vec<Arc<RetainedRange>>>>;

impl RetainedRange {
    fn count_bytes(&self) -> u64 {
        self.chunks[self.chunks.len() - 1].get_end_lsn() - self.chunks[0].start_lsn
    }
}

impl LogClient {
    /// `chunks` are the last ones that a writer has for the open epoch of `log`, which it has committed up to `end_lsn`.
    pub(crate) fn retain_chunks(&self, log: &LogRecord, end_lsn: Lsn, chunks: Vec<Chunk>) {
        let Some(epoch) = log.get_open_epoch().filter(|_| !chunks.is_empty()).cloned() else { return };
        let (client, branch, incarnation) = (self.clone(), log.branch, log.incarnation);
        let range = Arc::new(RetainedRange { epoch: EpochKey::new(branch, &epoch), chunks });
        let weak_range = Arc::downgrade(&range);
        let mut retained = self.0.retained_wal.lock();
        let ranges = retained.entry(branch).or_default();
        ranges.push(range);
        while ranges.len() > 1 && ranges.iter().map(|range| range.count_bytes()).sum::<u64>() > MAX_LAG_BYTES {
            ranges.remove(0);
        }
        // The task outlives the writer, whose successor may run on another host.
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(CHECK_INTERVAL).await;
                if weak_range.strong_count() == 0 || !client.is_unarchived(branch, incarnation, &epoch, end_lsn) {
                    break;
                }
                client.confirm_epoch(branch, &epoch, end_lsn, &[]).await;
            }
            let mut retained = client.0.retained_wal.lock();
            let ranges = retained.entry(branch).or_default();
            ranges.retain(|range| Arc::as_ptr(range) != weak_range.as_ptr());
            if ranges.is_empty() {
                retained.remove(&branch);
            }
        });
    }

    /// Has the effect of the end of this process.
    #[cfg(test)]
    pub(crate) fn discard_retained_chunks(&self) {
        self.0.retained_wal.lock().clear();
    }

    fn is_unarchived(&self, branch: BranchId, incarnation: Incarnation, epoch: &Epoch, end_lsn: Lsn) -> bool {
        end_lsn > epoch.start.get_lsn().max(self.get_archived_cursor(branch).get_lsn())
            && self.0.logs.get_record(&branch).is_some_and(|log| log.incarnation.number <= incarnation.number)
    }

    pub(super) fn list_retained_ranges(&self, epoch: EpochKey) -> Vec<Arc<RetainedRange>> {
        let retained = self.0.retained_wal.lock();
        retained.get(&epoch.branch).into_iter().flatten().filter(|range| range.epoch == epoch).cloned().collect()
    }
}
