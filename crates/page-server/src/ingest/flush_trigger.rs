//! Bounds the WAL that a shard's next owner must ingest again, and thereby the pause after a failure.
//!
//! The page store flushes by the size of a shard's own changes, which with several shards spans many times as much WAL.

use std::time::{Duration, Instant};

use branchline_page_store::Branch;
use branchline_types::Lsn;

/// Under a second of ingest from the WAL archive.
const MAX_UNFLUSHED_WAL_BYTES: u64 = 160 << 20;
/// Smaller or more frequent runs would cost more in compaction than they save in a rare failure.
const MIN_FLUSH_BYTES: u64 = 16 << 20;
const MIN_FLUSH_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct FlushTrigger {
    /// Changes up to here are durable, or being flushed.
    flushed_lsn: Lsn,
    last_flush_time: Option<Instant>,
}

impl FlushTrigger {
    /// Call it after each batch. It never waits.
    pub fn start_flush_if_due(&mut self, branch: &Branch) {
        let last_lsn = branch.get_last_lsn();
        self.flushed_lsn = self.flushed_lsn.max(branch.get_durable_lsn());
        if last_lsn >= self.flushed_lsn + MAX_UNFLUSHED_WAL_BYTES
            && self.last_flush_time.is_none_or(|time| time.elapsed() >= MIN_FLUSH_INTERVAL)
            && branch.get_statistics().memory_bytes >= MIN_FLUSH_BYTES
        {
            *self = Self { flushed_lsn: last_lsn, last_flush_time: Some(Instant::now()) };
            let branch = branch.clone();
            // The page store retries a flush until the branch stops, and ingest then gets the same error.
            tokio::spawn(async move { branch.flush_changes().await.ok() });
        }
    }
}
