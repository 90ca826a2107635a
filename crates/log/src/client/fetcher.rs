//! Fetches the next committed WAL for a group of queues, from a replica or from the archive.
//!
//! Each request names its start LSN, so it can go to any replica. It is also the group's only credit: a server sends
//! nothing that was not requested, and a slow subscriber holds nothing there.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::{Epoch, Incarnation, LogRecord};
use branchline_postgres_format::SegmentSize;
use branchline_types::{BranchId, Error, Lsn, Result};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};

use super::LogClient;
use super::batch_queue::{Batch, BatchQueue};
use crate::batch::{RecordBatch, WalBatch};
use crate::payload::Encoding;
use crate::protocol::messages::ReplicaAddress;
use crate::request::{CallClass, Fetch, Fetched, ReplicaRequest, Request};
use crate::routing::{RecordRouter, RoutedRecords, ShardCursor};
use crate::run_blocking;

/// After a batch of this much WAL, a subscriber is catching up and does not pause.
pub const BACKLOG_BYTES: u64 = 1 << 20;
/// A subscriber this far behind the archive's end does not try the log servers, which have trimmed their copies.
const MAX_REPLICA_LAG_BYTES: u64 = 1 << 30;
/// A replica has stalled if it stays silent for this long after another has the WAL. Repeated stalls raise the timeout.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(20);
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(2);
const WITNESS_RETRY_DELAY: Duration = Duration::from_secs(2);

pub fn check_incarnation(expected: Incarnation, current: Incarnation) -> Result<()> {
    if current.number > expected.number {
        return Err(Error::fenced(format!("a forced recovery has discarded the WAL after {}", current.start_lsn)));
    }
    Ok(())
}

/// The result is empty for the single queue of raw WAL, and otherwise has the indexes of `queues`.
fn list_cursors(queues: &[Arc<BatchQueue>]) -> Vec<ShardCursor> {
    queues.iter().filter_map(|queue| Some(ShardCursor { filter: queue.filter?, lsn: queue.get_end_lsn() })).collect()
}

fn push_records(queues: &[Arc<BatchQueue>], cursors: &[ShardCursor], mut records: RoutedRecords) {
    let end_lsn = records.end_lsn;
    for (index, (queue, cursor)) in queues.iter().zip(cursors).enumerate() {
        if cursor.lsn < end_lsn {
            let build_empty_batch = || RecordBatch::new(end_lsn, Vec::new(), Encoding::Raw);
            queue.push_batch(
                cursor.lsn,
                Batch::Records(records.batches.remove(&index).unwrap_or_else(build_empty_batch)),
            );
        }
    }
}

async fn push_wal(queues: &[Arc<BatchQueue>], wal: WalBatch, segment_size: SegmentSize) -> Result<()> {
    let cursors = list_cursors(queues);
    if cursors.is_empty() {
        queues[0].push_batch(wal.start_lsn, Batch::Wal(wal));
        return Ok(());
    }
    let mut router = RecordRouter::new(&cursors, usize::MAX);
    let route_wal = move || {
        router.route_records(&RecordBatch::decode_wal(&wal, segment_size)?, wal.start_lsn)?;
        Ok(router.build_batches(Encoding::Raw))
    };
    push_records(queues, &cursors, run_blocking(route_wal).await?);
    Ok(())
}

pub struct Fetcher {
    client: LogClient,
    branch: BranchId,
    incarnation: Incarnation,
    /// Set by a fetch that reached the end of the open epoch.
    pub is_following: bool,
    /// The first parts of a record that is too long for one reply, which starts at `partial_lsn`.
    partial_wal: Vec<u8>,
    partial_lsn: Lsn,
    /// Set when no replica could serve a fetch, until the group has passed the archive's end.
    needs_archive: bool,
    stall_timeout: Duration,
}

impl Fetcher {
    pub fn new(client: LogClient, branch: BranchId, incarnation: Incarnation) -> Self {
        let (is_following, partial_wal, partial_lsn, needs_archive) = Default::default();
        let stall_timeout = MIN_STALL_TIMEOUT;
        Self { client, branch, incarnation, is_following, partial_wal, partial_lsn, needs_archive, stall_timeout }
    }

    /// Adds the next batches to `queues`, or none if the caller should just call again. `lsn` is their least end.
    pub async fn fetch_batches(&mut self, lsn: Lsn, queues: &[Arc<BatchQueue>]) -> Result<()> {
        if std::mem::replace(&mut self.partial_lsn, lsn) != lsn {
            self.partial_wal = Vec::new();
        }
        let client = self.client.clone();
        let branch = self.branch;
        let Some(log) = client.get_logs().get_record(&branch) else {
            client.get_metadata().get_required::<LogRecord>(&branch).await?;
            return Err(Error::unavailable("the cache has not seen the branch yet"));
        };
        check_incarnation(self.incarnation, log.incarnation)?;
        if lsn < log.start.lsn {
            return Err(Error::invalid_input(format!("LSN {lsn} is before the log's start, {}", log.start.lsn)));
        }
        let segment_size = SegmentSize::new(log.wal_segment_bytes)?;
        let epoch = log.find_epoch(lsn);
        match client.get_archives().get_record(&branch).filter(|archive| archive.end.get_lsn() > lsn) {
            Some(archive)
                if self.needs_archive || epoch.is_none() || archive.end.get_lsn() - lsn > MAX_REPLICA_LAG_BYTES =>
            {
                for wal in client.open_archive(branch).read_wal(&archive, lsn).await? {
                    push_wal(queues, wal, segment_size).await?;
                }
                return Ok(());
            }
            Some(_) => {}
            None => self.needs_archive = false,
        }
        let wait_for_change = client.get_logs().wait_for_prefix(&branch, |logs| {
            logs.get_record(&branch).is_none_or(|cached| cached.revision != log.revision).then_some(())
        });
        let Some(epoch) = epoch else {
            if lsn < log.get_closed_end().lsn {
                return Err(Error::unavailable("the cache has not seen the archive's end yet"));
            }
            wait_for_change.await;
            return Ok(());
        };
        let from = lsn + self.partial_wal.len() as u64;
        let shards = if self.partial_wal.is_empty() { list_cursors(queues) } else { Vec::new() };
        let fetch = Fetch { from, end: epoch.end.map(|end| end.get_lsn()), segment_size, shards };
        let start_time = Instant::now();
        let fetched = tokio::select! {
            fetched = self.fetch_from_replicas(epoch, &fetch) => fetched,
            () = wait_for_change, if epoch.end.is_none() => return Ok(()),
        };
        self.needs_archive = fetched.is_err();
        let end_lsn;
        match fetched? {
            Fetched::Records(records) => {
                end_lsn = records.end_lsn;
                push_records(queues, &fetch.shards, records);
            }
            Fetched::Wal { bytes, ends_at_boundary: true } => {
                end_lsn = from + bytes.len() as u64;
                let prefix = std::mem::take(&mut self.partial_wal);
                let bytes = if prefix.is_empty() { (*bytes).clone() } else { [&prefix, &bytes[..]].concat().into() };
                push_wal(queues, WalBatch { start_lsn: lsn, bytes }, segment_size).await?;
            }
            Fetched::Wal { bytes, ends_at_boundary: false } => {
                self.partial_wal.extend_from_slice(&bytes);
                return Ok(());
            }
        }
        if end_lsn - lsn >= BACKLOG_BYTES {
            // A long reply on a slow network is not a stall.
            self.stall_timeout = self.stall_timeout.max(start_time.elapsed()).min(MAX_STALL_TIMEOUT);
        } else {
            self.is_following = epoch.end.is_none();
        }
        Ok(())
    }

    async fn call_replica<T: DeserializeOwned>(
        &self,
        epoch: &Epoch,
        index: usize,
        request: ReplicaRequest,
    ) -> Result<T> {
        let request = Request::Replica(ReplicaAddress::new(self.branch, epoch, index), request);
        let is_test_branch =
            || self.client.0.is_test_branch.get().is_some_and(|is_test_branch| is_test_branch(self.branch));
        let class = match request.get_class() {
            CallClass::Production if is_test_branch() => CallClass::TestBranch,
            class => class,
        };
        self.client.0.pool.send_untimed_call(&epoch.replicas[index].node, class, request).await
    }

    /// Returns once one of the replicas at `indexes` has committed WAL after `lsn`.
    async fn wait_for_witness(&self, epoch: &Epoch, indexes: &[usize], lsn: Lsn) {
        loop {
            for &index in indexes {
                if self.call_replica::<()>(epoch, index, ReplicaRequest::WaitForWal { lsn, end: None }).await.is_ok() {
                    return;
                }
            }
            sleep(WITNESS_RETRY_DELAY).await;
        }
    }

    /// Fails once `fetch` should leave the replica at `index`. One that keeps confirming that it has the WAL is only busy
    /// and gets a few seconds, because repeating its work elsewhere would spread an overload.
    async fn detect_stall(&self, epoch: &Epoch, ranking: &[usize], index: usize, fetch: &Fetch) -> Result<Infallible> {
        sleep(self.stall_timeout).await;
        if fetch.end.is_none() {
            let others: Vec<_> = ranking.iter().copied().filter(|other| *other != index).collect();
            self.wait_for_witness(epoch, &others, fetch.from).await;
        }
        let request = ReplicaRequest::WaitForWal { lsn: fetch.from, end: fetch.end };
        let mut delay = self.stall_timeout;
        while timeout(delay, self.call_replica(epoch, index, request.clone())).await == Ok(Ok(()))
            && delay <= MAX_STALL_TIMEOUT
        {
            sleep(delay).await;
            delay *= 2;
        }
        Err(Error::unavailable(format!("log server {} stalled", epoch.replicas[index].node)))
    }

    async fn fetch_from_replicas(&mut self, epoch: &Epoch, fetch: &Fetch) -> Result<Fetched> {
        let ranking = self.client.0.pool.rank_replicas(epoch);
        let mut errors = Vec::new();
        for &index in &ranking {
            let result = tokio::select! {
                biased;
                result = self.call_replica(epoch, index, ReplicaRequest::Fetch(fetch.clone())) => result,
                Err(error) = self.detect_stall(epoch, &ranking, index, fetch) => {
                    self.client.0.pool.demote_server(&epoch.replicas[index].node);
                    self.stall_timeout = (self.stall_timeout * 2).min(MAX_STALL_TIMEOUT);
                    Err(error)
                }
            };
            let verify_reply = |fetched| match &fetched {
                Fetched::Records(records) => {
                    records.batches.values().try_for_each(RecordBatch::verify_checksum).map(|()| fetched)
                }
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
}
