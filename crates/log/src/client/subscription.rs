//! Follows a branch's committed log.
//!
//! A subscription is a sequence of requests that each name their start LSN, so it can change replicas at any time, and
//! a slow subscriber holds nothing on a server.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::{ArchiveRecord, Epoch, Incarnation, LogRecord};
use branchline_postgres_format::SegmentSize;
use branchline_types::{BranchId, Error, Lsn, Result, ShardFilter};
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::{Backoff, FetchPace, LogClient};
use crate::batch::{RecordBatch, WalBatch};
use crate::payload::Encoding;
use crate::protocol::messages::ReplicaAddress;
use crate::request::{Fetch, Fetched, ReplicaRequest, Request};
use crate::run_blocking;

const MAX_PREFETCHED_BATCHES: usize = 4;
/// After a batch of this much WAL, the subscriber is catching up and does not pause.
const BACKLOG_BYTES: u64 = 1 << 20;
/// A subscriber this far behind the archive's end does not try the log servers, which have trimmed their copies.
const MAX_REPLICA_LAG_BYTES: u64 = 1 << 30;
/// A replica has stalled if it stays silent for this long after another has the WAL. Repeated stalls raise the timeout.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(20);
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Prefetches in a task, which stops when the subscription is dropped.
pub struct Subscription<B> {
    client: LogClient,
    branch: BranchId,
    incarnation: Incarnation,
    batches: mpsc::Receiver<Result<B>>,
    _follower: AbortOnDropHandle<()>,
}

impl<B> Subscription<B> {
    /// Waits until the log has grown. Cancellation loses nothing.
    ///
    /// Transient failures are retried without limit, so an error is final: `NotFound` for a purged branch, `Refused`
    /// for deleted WAL, `Fenced` after a forced recovery, or `Corruption`.
    pub async fn receive_batch(&mut self) -> Result<B> {
        let batch = self.batches.recv().await.unwrap_or_else(|| Err(Error::internal("the subscription has ended")))?;
        // The batch can have waited in the channel since before the recovery.
        check_incarnation(self.incarnation, self.client.get_incarnation(self.branch)).map(|()| batch)
    }

    pub fn get_incarnation(&self) -> Incarnation {
        self.incarnation
    }
}

fn check_incarnation(expected: Incarnation, current: Incarnation) -> Result<()> {
    if current.number > expected.number {
        return Err(Error::fenced(format!("a forced recovery has discarded the WAL after {}", current.start_lsn)));
    }
    Ok(())
}

enum Batch {
    Wal(WalBatch, SegmentSize),
    Records(RecordBatch),
}

struct Follower {
    client: LogClient,
    branch: BranchId,
    incarnation: Incarnation,
    filter: Option<ShardFilter>,
    pace: Option<Arc<FetchPace>>,
    /// The record boundary up to which batches were returned.
    lsn: Lsn,
    /// The first parts of a record that is too long for one reply.
    partial_wal: Vec<u8>,
    /// Set when no replica could serve `lsn`, until the follower has passed the archive's end.
    needs_archive: bool,
    stall_timeout: Duration,
}

impl Follower {
    fn build_wal_batch(&mut self, batch: WalBatch, segment_size: SegmentSize) -> Batch {
        self.lsn = batch.get_end_lsn();
        self.partial_wal = Vec::new();
        Batch::Wal(batch, segment_size)
    }

    /// Returns the next batches, or none if the caller should just call again.
    async fn fetch_batches(&mut self) -> Result<Vec<Batch>> {
        let client = self.client.clone();
        let branch = self.branch;
        let Some(log) = client.get_logs().get_record(&branch) else {
            client.get_metadata().get_required::<LogRecord>(&branch).await?;
            return Err(Error::unavailable("the cache has not seen the branch yet"));
        };
        check_incarnation(self.incarnation, log.incarnation)?;
        if self.lsn < log.start.lsn {
            return Err(Error::invalid_input(format!("LSN {} is before the log's start, {}", self.lsn, log.start.lsn)));
        }
        let segment_size = SegmentSize::new(log.wal_segment_bytes)?;
        let epoch = log.find_epoch(self.lsn);
        match client.get_archives().get_record(&branch).filter(|archive| archive.end.get_lsn() > self.lsn) {
            Some(archive)
                if self.needs_archive
                    || epoch.is_none()
                    || archive.end.get_lsn() - self.lsn > MAX_REPLICA_LAG_BYTES =>
            {
                return self.read_archive(&archive, segment_size).await;
            }
            Some(_) => {}
            None => self.needs_archive = false,
        }
        let wait_for_change = client.get_logs().wait_until(|logs| {
            logs.get_record(&branch).is_none_or(|cached| cached.revision != log.revision).then_some(())
        });
        let Some(epoch) = epoch else {
            if self.lsn < log.get_closed_end().lsn {
                return Err(Error::unavailable("the cache has not seen the archive's end yet"));
            }
            wait_for_change.await;
            return Ok(Vec::new());
        };
        let from = self.lsn + self.partial_wal.len() as u64;
        let filter = self.filter.filter(|_| self.partial_wal.is_empty());
        let fetch = Fetch { from, end: epoch.end.map(|end| end.get_lsn()), segment_size, filter };
        let fetched = tokio::select! {
            fetched = self.fetch_from_replicas(epoch, fetch) => fetched,
            () = wait_for_change, if epoch.end.is_none() => return Ok(Vec::new()),
        };
        self.needs_archive = fetched.is_err();
        match fetched? {
            Fetched::Records(batch) => {
                self.lsn = batch.end_lsn;
                Ok(vec![Batch::Records(batch)])
            }
            Fetched::Wal { bytes, ends_at_boundary: true } => {
                let bytes = if self.partial_wal.is_empty() {
                    (*bytes).clone()
                } else {
                    [&self.partial_wal, &bytes[..]].concat().into()
                };
                Ok(vec![self.build_wal_batch(WalBatch { start_lsn: self.lsn, bytes }, segment_size)])
            }
            Fetched::Wal { bytes, ends_at_boundary: false } => {
                self.partial_wal.extend_from_slice(&bytes);
                Ok(Vec::new())
            }
        }
    }

    async fn read_archive(&mut self, record: &ArchiveRecord, segment_size: SegmentSize) -> Result<Vec<Batch>> {
        let batches = self.client.open_archive(self.branch).read_wal(record, self.lsn).await?;
        Ok(batches.into_iter().map(|batch| self.build_wal_batch(batch, segment_size)).collect())
    }

    async fn fetch_from_replicas(&mut self, epoch: &Epoch, fetch: Fetch) -> Result<Fetched> {
        let pool = &self.client.0.pool;
        let branch = self.branch;
        let build_request = |index, request| Request::Replica(ReplicaAddress::new(branch, epoch, index), request);
        let ranking = pool.rank_replicas(epoch);
        let mut errors = Vec::new();
        for (rank, &index) in ranking.iter().enumerate() {
            let node = &epoch.replicas[index].node;
            let stall_timeout = self.stall_timeout;
            let detect_stall = async {
                let witness = ranking[(rank + 1) % ranking.len()];
                tokio::time::sleep(stall_timeout).await;
                let request = build_request(witness, ReplicaRequest::WaitForWal { lsn: fetch.from });
                if fetch.end.is_none() && pool.start_call(&epoch.replicas[witness].node, request).await != Ok(true) {
                    std::future::pending::<()>().await;
                }
                tokio::time::sleep(stall_timeout).await;
            };
            let result = tokio::select! {
                result = pool.send_call(node, build_request(index, ReplicaRequest::Fetch(fetch))) => result,
                () = detect_stall => {
                    pool.demote_server(node);
                    self.stall_timeout = (stall_timeout * 2).min(MAX_STALL_TIMEOUT);
                    Err(Error::unavailable(format!("log server {node} stalled")))
                }
            };
            let verify_reply = |fetched| match &fetched {
                Fetched::Records(batch) => batch.verify_checksum().map(|()| fetched),
                Fetched::Wal { .. } => Ok(fetched),
            };
            match result.and_then(verify_reply) {
                Ok(fetched) => {
                    self.stall_timeout = (self.stall_timeout * 15 / 16).max(MIN_STALL_TIMEOUT);
                    return Ok(fetched);
                }
                Err(error) => errors.push(error.message),
            }
        }
        Err(Error::unavailable(errors.join("; ")))
    }

    /// Returns when the subscription is dropped, or with a final error.
    async fn send_batches<B, F>(mut self, sender: &mpsc::Sender<Result<B>>, convert: impl Fn(Batch) -> F) -> Result<()>
    where
        F: Future<Output = Result<B>>,
    {
        let mut backoff = None;
        loop {
            let started_at = Instant::now();
            let start_lsn = self.lsn;
            match self.fetch_batches().await {
                Ok(batches) => {
                    if self.lsn - start_lsn >= BACKLOG_BYTES {
                        // A long reply on a slow network is not a stall.
                        self.stall_timeout = self.stall_timeout.max(started_at.elapsed()).min(MAX_STALL_TIMEOUT);
                    }
                    for batch in batches {
                        sender.send(Ok(convert(batch).await?)).await.map_err(Error::unavailable)?;
                    }
                    backoff = None;
                    if (1..BACKLOG_BYTES).contains(&(self.lsn - start_lsn)) {
                        FetchPace::wait_for_next_fetch(self.pace.as_deref(), started_at).await;
                    }
                }
                Err(error) if error.is_retryable() => {
                    if backoff.take_if(|backoff: &mut Backoff| backoff.has_timed_out()).is_some() {
                        tracing::warn!(branch = %self.branch, lsn = %self.lsn, %error, "cannot read the log");
                    }
                    backoff.get_or_insert_with(Backoff::new).wait_before_retry().await;
                }
                Err(error) => return Err(error),
            }
        }
    }
}

impl LogClient {
    fn start_subscription<B, F>(
        &self,
        branch: BranchId,
        from: Lsn,
        filter: Option<ShardFilter>,
        pace: Option<Arc<FetchPace>>,
        convert: impl Fn(Batch) -> F + Send + 'static,
    ) -> Subscription<B>
    where
        B: Send + 'static,
        F: Future<Output = Result<B>> + Send,
    {
        let incarnation = self.get_incarnation(branch);
        let follower = Follower {
            client: self.clone(),
            branch,
            incarnation,
            filter,
            pace,
            lsn: from,
            partial_wal: Vec::new(),
            needs_archive: false,
            stall_timeout: MIN_STALL_TIMEOUT,
        };
        let (sender, batches) = mpsc::channel(MAX_PREFETCHED_BATCHES);
        let task = tokio::spawn(async move {
            if let Err(error) = follower.send_batches(&sender, convert).await {
                sender.send(Err(error.add_context(format!("reading the log of branch {branch}")))).await.ok();
            }
        });
        Subscription { client: self.clone(), branch, incarnation, batches, _follower: AbortOnDropHandle::new(task) }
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
        self.start_subscription(branch, from, Some(filter), pace, move |batch| async move {
            match batch {
                Batch::Records(records) => Ok(records),
                Batch::Wal(wal, segment_size) => {
                    run_blocking(move || {
                        let mut entries = Vec::new();
                        RecordBatch::decode_wal(&wal, segment_size)?.filter_records(
                            wal.start_lsn,
                            &filter,
                            &mut entries,
                        )?;
                        Ok(RecordBatch::new(wal.get_end_lsn(), entries, Encoding::Raw))
                    })
                    .await
                }
            }
        })
    }

    /// Follows the raw WAL from the record boundary `from` of the branch's own log.
    pub fn subscribe_wal(&self, branch: BranchId, from: Lsn) -> Subscription<WalBatch> {
        self.start_subscription(branch, from, None, None, |batch| async move {
            match batch {
                Batch::Wal(wal, _) => Ok(wal),
                Batch::Records(_) => Err(Error::corruption("a log server sent records instead of raw WAL")),
            }
        })
    }

    /// Reads raw WAL from the record boundary `range.start`. It waits until `range.end` is committed.
    pub async fn read_wal(&self, branch: BranchId, range: Range<Lsn>) -> Result<Vec<u8>> {
        let length = range.end.0.saturating_sub(range.start.0) as usize;
        let mut subscription = self.subscribe_wal(branch, range.start);
        let mut wal = Vec::new();
        while wal.len() < length {
            wal.extend_from_slice(&subscription.receive_batch().await?.bytes);
        }
        wal.truncate(length);
        Ok(wal)
    }
}
