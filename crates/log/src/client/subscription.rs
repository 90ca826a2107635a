//! Follows a branch's committed log. `reader_groups` fills the subscriptions' queues.

use std::sync::Arc;

use branchline_metadata::records::Incarnation;
use branchline_types::{BranchId, Error, Lsn, Result, ShardFilter};
use tokio::time::Instant;

use super::batch_queue::{Batch, BatchQueue};
use super::fetcher::{BACKLOG_BYTES, check_incarnation};
use super::reader_groups::ReaderGroups;
use super::{FetchPace, LogClient};
use crate::batch::{RecordBatch, WalBatch};

/// Prefetches until it is dropped.
pub struct Subscription<B> {
    groups: Arc<ReaderGroups>,
    queue: Arc<BatchQueue>,
    unwrap_batch: fn(Batch) -> Option<B>,
    /// When the subscriber last took all that was queued, unless it was catching up.
    drained_at: Option<Instant>,
}

impl<B> Subscription<B> {
    /// Waits until the log has grown. Cancellation loses nothing.
    ///
    /// Transient failures are retried without limit, so an error is final: `NotFound` for a purged branch, `Refused`
    /// for deleted WAL, `Fenced` after a forced recovery, or `Corruption`.
    pub async fn receive_batch(&mut self) -> Result<B> {
        if let (Some(pace), Some(drained_at)) = (&self.queue.pace, self.drained_at) {
            pace.wait_for_next_batch(drained_at).await;
        }
        let (batch, wal_bytes) = self.queue.take_batch().await?;
        self.drained_at = (wal_bytes < BACKLOG_BYTES && self.queue.get_queued_wal_bytes() == 0).then(Instant::now);
        // The batch can have waited in the queue since before the recovery.
        check_incarnation(self.get_incarnation(), self.groups.client.get_incarnation(self.groups.branch))?;
        (self.unwrap_batch)(batch).ok_or_else(|| Error::corruption("a log server sent records instead of raw WAL"))
    }

    pub fn get_incarnation(&self) -> Incarnation {
        self.groups.incarnation
    }
}

impl<B> Drop for Subscription<B> {
    fn drop(&mut self) {
        self.groups.remove_queue(&self.queue);
    }
}

impl LogClient {
    fn start_subscription<B>(
        &self,
        branch: BranchId,
        queue: BatchQueue,
        unwrap_batch: fn(Batch) -> Option<B>,
    ) -> Subscription<B> {
        let groups = ReaderGroups::open(self, branch, queue.filter);
        let queue = Arc::new(queue);
        groups.add_queue(queue.clone());
        Subscription { groups, queue, unwrap_batch, drained_at: None }
    }

    /// Follows the records that `filter` needs, from the record boundary `from` of the branch's own log. A batch comes
    /// whenever the committed log grows, even if it holds no record.
    pub fn subscribe_records(&self, branch: BranchId, from: Lsn, filter: ShardFilter) -> Subscription<RecordBatch> {
        self.subscribe_records_at_pace(branch, from, filter, None)
    }

    /// Like `subscribe_records`, but with a `pace` the batches are larger and later until it reports demand.
    pub fn subscribe_records_at_pace(
        &self,
        branch: BranchId,
        from: Lsn,
        filter: ShardFilter,
        pace: Option<Arc<FetchPace>>,
    ) -> Subscription<RecordBatch> {
        self.start_subscription(branch, BatchQueue::new(from, Some(filter), pace), |batch| match batch {
            Batch::Records(records) => Some(records),
            Batch::Wal(_) => None,
        })
    }

    /// Follows the raw WAL from the record boundary `from` of the branch's own log.
    pub fn subscribe_wal(&self, branch: BranchId, from: Lsn) -> Subscription<WalBatch> {
        self.start_subscription(branch, BatchQueue::new(from, None, None), |batch| match batch {
            Batch::Wal(wal) => Some(wal),
            Batch::Records(_) => None,
        })
    }

    /// Log servers serve this client's subscriptions to the branches that `is_test_branch` accepts after all others.
    /// It is evaluated for each fetch. Call this at most once.
    pub fn deprioritize_test_branches(&self, is_test_branch: impl Fn(BranchId) -> bool + Send + Sync + 'static) {
        assert!(self.0.is_test_branch.set(Box::new(is_test_branch)).is_ok(), "is_test_branch is already set");
    }
}
