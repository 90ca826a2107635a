//! Delays the transactions that write much WAL, because a commit waits for all WAL that precedes it.
//!
//! A transaction's WAL is divided into batches. The invariant: while short transactions commit or the WAL rate is limited, a
//! transaction begins a batch only when all its batches but the last are committed. It waits only for its own WAL, so other
//! writers cannot starve it.

#[cfg(test)]
mod tests;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use branchline_types::Lsn;
use zerocopy::FromBytes;

use super::WalRing;
use crate::SharedServer;
use crate::sync::{AtomicLsn, read_monotonic_clock};

/// A transaction with less WAL is short, and is never delayed.
const BULK_THRESHOLD_BYTES: u64 = 1 << 20;
/// It exceeds a WAL page, because the WAL writer writes only whole pages.
const MIN_BATCH_BYTES: u64 = 32 << 10;
const MAX_CONTENDED_BATCH_BYTES: u64 = 256 << 10;
/// Under a rate limit, two batches delay a commit by 5 ms.
const CONTENDED_BATCHES_PER_SECOND: u64 = 400;
/// A transaction that runs alone reaches the rate limit if the log commits within 100 ms.
const UNCONTENDED_BATCHES_PER_SECOND: u64 = 20;
/// How long a short transaction's commit predicts another.
const CONTENTION_TIMEOUT: Duration = Duration::from_millis(100);
/// Nothing wakes a delayed process when the contention or the rate limit ends.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(FromBytes)]
#[repr(align(64))]
pub(super) struct WalContention {
    /// Zero for no limit.
    max_bytes_per_second: AtomicU64,
    short_commit_lsn: AtomicLsn,
    short_commit_nanos: AtomicU64,
}

impl WalContention {
    fn record_short_commit(&self, lsn: Lsn, time: Duration) {
        self.short_commit_lsn.advance_to(lsn);
        self.short_commit_nanos.store(time.as_nanos() as u64, Relaxed);
    }

    /// Returns `None` if a transaction that became bulk at `start_time` need not wait. Commits before that time can be
    /// those of its own session.
    fn compute_batch_bytes(&self, start_time: Duration, time: Duration, committed_lsn: Lsn) -> Option<u64> {
        let commit_time = Duration::from_nanos(self.short_commit_nanos.load(Relaxed));
        let is_contended = self.short_commit_lsn.get_lsn() > committed_lsn
            || (commit_time > start_time && time < commit_time + CONTENTION_TIMEOUT);
        let batch_bytes = match (self.max_bytes_per_second.load(Relaxed), is_contended) {
            (0, false) => return None,
            (0, true) => MAX_CONTENDED_BATCH_BYTES,
            (rate, false) => rate / UNCONTENDED_BATCHES_PER_SECOND,
            (rate, true) => (rate / CONTENDED_BATCHES_PER_SECOND).min(MAX_CONTENDED_BATCH_BYTES),
        };
        Some(batch_bytes.max(MIN_BATCH_BYTES))
    }
}

/// The batches of one transaction. Each `wal_bytes` is the total that its process has inserted.
#[derive(Clone, Copy)]
pub struct WalBatches {
    start_wal_bytes: u64,
    next_check_wal_bytes: u64,
    bulk_start_time: Option<Duration>,
    batch_start_wal_bytes: u64,
    batch_start_lsn: Lsn,
}

impl WalBatches {
    pub const fn new(wal_bytes: u64) -> Self {
        Self {
            start_wal_bytes: wal_bytes,
            next_check_wal_bytes: wal_bytes + BULK_THRESHOLD_BYTES,
            bulk_start_time: None,
            batch_start_wal_bytes: wal_bytes,
            batch_start_lsn: Lsn::ZERO,
        }
    }

    /// Runs before and after a commit's wait. `lsn` is the end of a record of the transaction.
    pub fn record_commit(&self, server: &SharedServer, wal_bytes: u64, lsn: Lsn) {
        if wal_bytes < self.start_wal_bytes + BULK_THRESHOLD_BYTES {
            server.get_header().wal.contention.record_short_commit(lsn, read_monotonic_clock());
        }
    }

    /// Returns once the transaction may write another row, or `is_interrupted`. `request_write` makes another process write
    /// the inserted WAL, and returns its end.
    pub fn wait_before_write(
        &mut self,
        server: &SharedServer,
        wal_bytes: u64,
        request_write: impl FnOnce() -> Lsn,
        is_interrupted: impl Fn() -> bool,
    ) {
        let WalRing { contention, consumer, waiters, .. } = &server.get_header().wal;
        let read_progress = || (read_monotonic_clock(), server.get_committed_lsn());
        let Some(lsn) = self.finish_full_batch(contention, wal_bytes, read_progress, request_write) else { return };
        let is_abandoned = || {
            is_interrupted()
                || server.is_released()
                || server.is_log_abandoned()
                || self.find_batch_bytes(contention, read_progress()).is_none()
        };
        waiters.wait_for_commit(lsn, || consumer.get_batch_number(lsn), Some(POLL_INTERVAL), is_abandoned);
    }

    fn find_batch_bytes(&self, contention: &WalContention, (time, committed_lsn): (Duration, Lsn)) -> Option<u64> {
        contention.compute_batch_bytes(self.bulk_start_time?, time, committed_lsn)
    }

    /// Returns the LSN that must be committed before the next batch. `read_progress` returns the time and the committed LSN.
    fn finish_full_batch(
        &mut self,
        contention: &WalContention,
        wal_bytes: u64,
        read_progress: impl FnOnce() -> (Duration, Lsn),
        request_write: impl FnOnce() -> Lsn,
    ) -> Option<Lsn> {
        if wal_bytes < self.next_check_wal_bytes {
            return None;
        }
        self.next_check_wal_bytes = wal_bytes + MIN_BATCH_BYTES;
        let (time, committed_lsn) = read_progress();
        self.bulk_start_time.get_or_insert(time);
        if wal_bytes - self.batch_start_wal_bytes < self.find_batch_bytes(contention, (time, committed_lsn))? {
            return None;
        }
        self.batch_start_wal_bytes = wal_bytes;
        Some(std::mem::replace(&mut self.batch_start_lsn, request_write()))
    }
}

impl SharedServer {
    /// Announces the limit that the agent enforces on the WAL stream.
    pub fn set_wal_rate_limit(&self, bytes_per_second: Option<u64>) {
        self.get_header().wal.contention.max_bytes_per_second.store(bytes_per_second.unwrap_or(0), Relaxed);
    }
}
