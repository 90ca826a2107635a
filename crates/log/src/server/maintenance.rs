//! Background work of a log server: it follows etcd, schedules archiving, and frees what is archived.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use branchline_metadata::Versioned;
use branchline_metadata::records::{ClusterRecord, Epoch, LogCursor, LogRecord};
use branchline_node::NodeContext;
use branchline_types::{BranchId, Result};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use super::Config;
use super::archiver::archive_wal;
use super::redundancy::{RedundancyMonitor, complete_local_replica};
use super::segment::SEGMENT_BYTES;
use super::store::{Branch, Store};
use crate::clock::BootTime;
use crate::protocol::messages::ReplicaAddress;
use crate::{LogClient, run_blocking};

const TICK_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Each further replica of an epoch steps in when the archive has been overdue for this much longer.
const BACKUP_ARCHIVER_DELAY: Duration = Duration::from_secs(3);
/// The archive normally restores a closed epoch's redundancy. After this time, a replica also copies what it lacks.
const COPY_DELAY: Duration = Duration::from_millis(500);
/// An epoch whose lease expired this long ago is closed, so that its last records are archived.
const ABANDONED_EPOCH_TIMEOUT: Duration = Duration::from_secs(60);
const COMMIT_SEARCH_INTERVAL: Duration = Duration::from_secs(5);
/// A quiet branch's chunks keep whole segments in use. Once this fraction of the journal's limit is in use, or
/// `MAX_PRESSURE_BYTES`, they are archived this many times sooner.
const PRESSURE_DIVISOR: u64 = 16;
const MAX_PRESSURE_BYTES: u64 = 1 << 30;
/// Archived WAL that waits for a metadata backup leaves this fraction of the journal's capacity to new commits.
const RESERVE_DIVISOR: u64 = 4;
/// Bounds the memory of archiving, because each job holds a few objects.
pub const MAX_ARCHIVE_JOBS: usize = 8;

async fn repeat_journal_step<F: Future<Output = Result<()>>>(
    description: &str,
    run_step: impl Fn() -> F,
) -> Infallible {
    loop {
        let result = run_step().await.inspect_err(|error| tracing::warn!(%error, "{description} failed"));
        tokio::time::sleep(if result.is_ok() { TICK_INTERVAL } else { RETRY_DELAY }).await;
    }
}

/// Waits until the journal uses its reserve, and returns by how many segments.
///
/// Failing backups alone must not stop commits. A restore of an older backup finds the recycled WAL in the archive.
async fn wait_for_excess_segments(store: &Arc<Store>) -> Result<usize> {
    loop {
        tokio::time::sleep(RETRY_DELAY).await;
        let owner = store.clone();
        let free_bytes = run_blocking(move || owner.journal.measure_free_bytes()).await?;
        let reserved_bytes = (store.journal.get_used_bytes() + free_bytes) / RESERVE_DIVISOR;
        if free_bytes < reserved_bytes {
            return Ok((reserved_bytes - free_bytes).div_ceil(SEGMENT_BYTES) as usize);
        }
    }
}

pub async fn maintain_journal(context: &NodeContext, store: &Arc<Store>) -> Infallible {
    let preallocate_segments = || {
        let store = store.clone();
        run_blocking(move || store.journal.preallocate_segments())
    };
    let report_free_space = || async {
        let store = store.clone();
        let free_bytes = run_blocking(move || store.journal.measure_free_bytes()).await?;
        context.health.set_journal_full(free_bytes < SEGMENT_BYTES);
        Ok(())
    };
    let recycle_segments = || async {
        let mut free_segments = store.journal.list_free_segments();
        if free_segments.is_empty() {
            return Ok(());
        }
        // A backup that lacks the record which freed a chunk, such as a later archive end, still needs that chunk.
        tokio::select! {
            result = context.metadata.wait_for_backup() => result?,
            excess_count = wait_for_excess_segments(store) => {
                free_segments.truncate(excess_count?);
                tracing::warn!(segment_count = free_segments.len(), "recycling archived WAL that no metadata backup names");
            }
        }
        let store = store.clone();
        run_blocking(move || store.journal.recycle_segments(free_segments)).await
    };
    tokio::select! {
        never = repeat_journal_step("preallocating journal segments", preallocate_segments) => never,
        never = repeat_journal_step("measuring the journal's free space", report_free_space) => never,
        never = repeat_journal_step("recycling journal segments", recycle_segments) => never,
    }
}

pub async fn maintain_branches(client: &LogClient, store: &Arc<Store>, config: Config) -> Infallible {
    let archive_permits = Arc::new(Semaphore::new(MAX_ARCHIVE_JOBS));
    let mut maintainers: HashMap<BranchId, Maintainer> = HashMap::new();
    let mut redundancy = RedundancyMonitor::start(client);
    loop {
        let now = BootTime::now();
        let journal_bytes = store.journal.get_used_bytes();
        let pressure_bytes = MAX_PRESSURE_BYTES.min(store.journal.get_max_bytes() / PRESSURE_DIVISOR);
        let divisor = if journal_bytes > pressure_bytes { PRESSURE_DIVISOR } else { 1 };
        let archive_interval = Duration::from_millis(config.archive_interval_millis / divisor);
        let tick_branch = |(id, branch): (BranchId, Arc<Branch>)| {
            let mut maintainer = maintainers.remove(&id).unwrap_or_else(|| Maintainer {
                id,
                branch,
                client: client.clone(),
                config: config.clone(),
                archive_permits: archive_permits.clone(),
                checked_at: now,
                commit_searched_at: now,
                archived: LogCursor::default(),
                trim_queue: VecDeque::new(),
                waiting_since: None,
                due_since: None,
                job: None,
                copy_job: None,
                unarchived_bytes: 0,
            });
            maintainer.run_tick(now, archive_interval);
            maintainer.schedule_copying(store);
            maintainer.schedule_commit_search(store, now);
            (id, maintainer)
        };
        maintainers = store.list_branches().into_iter().map(tick_branch).collect();
        store.metrics.journal_bytes.set(journal_bytes as i64);
        store
            .metrics
            .unarchived_bytes
            .set(maintainers.values().map(|maintainer| maintainer.unarchived_bytes as i64).sum());
        store.metrics.degraded_epochs.set(redundancy.count_degraded_epochs(client, store) as i64);
        tokio::time::sleep(TICK_INTERVAL).await;
    }
}

/// Maintains the replicas of one branch. Its etcd caches may be stale, so it acts only on facts that stay true.
struct Maintainer {
    id: BranchId,
    branch: Arc<Branch>,
    client: LogClient,
    config: Config,
    archive_permits: Arc<Semaphore>,
    /// When the open epoch was last checked for abandonment.
    checked_at: BootTime,
    commit_searched_at: BootTime,
    archived: LogCursor,
    /// Archive ends, each with the time from which it may be trimmed to.
    trim_queue: VecDeque<(BootTime, LogCursor)>,
    /// Since when the archive has stayed at its end while later WAL was readable here.
    waiting_since: Option<BootTime>,
    due_since: Option<BootTime>,
    job: Option<AbortOnDropHandle<()>>,
    /// Separate from `job`, which can wait for the object store.
    copy_job: Option<AbortOnDropHandle<()>>,
    unarchived_bytes: u64,
}

impl Maintainer {
    fn run_tick(&mut self, now: BootTime, archive_interval: Duration) {
        self.branch.decoded.clear_batches();
        self.job.take_if(|job| job.is_finished());
        let Some(log) = self.client.get_logs().get_record(&self.id) else {
            if self.may_discard_wal() {
                let job = discard_if_purged(self.client.clone(), self.id, self.branch.clone());
                self.start_job("discarding a purged branch", job);
            }
            return;
        };
        let archived = self.client.get_archived_cursor(self.id);
        if archived != self.archived {
            self.trim_queue.push_back((now + Duration::from_millis(self.config.trim_delay_millis), archived));
            (self.archived, self.waiting_since, self.due_since) = (archived, None, None);
        }
        self.release_replicas(&log, now);
        self.schedule_archiving(&log, now, archive_interval);
        self.close_abandoned_epoch(&log, now);
    }

    /// An old etcd, or one that was restored from a copy of the bucket, lacks later branches and epochs. So until both are
    /// verified, only the chunks that an `ArchiveRecord` covers are released.
    fn may_discard_wal(&self) -> bool {
        self.client.get_context().health.is_bucket_verified()
    }

    /// Does nothing while another job of this branch runs.
    fn start_job(&mut self, description: &'static str, job: impl Future<Output = Result<()>> + Send + 'static) {
        let branch = self.id;
        self.job.get_or_insert_with(|| {
            AbortOnDropHandle::new(tokio::spawn(async move {
                if let Err(error) = job.await {
                    tracing::warn!(%branch, %error, "{description} failed");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }))
        });
    }

    fn release_replicas(&mut self, log: &LogRecord, now: BootTime) {
        let mut replicas = self.branch.replicas.lock();
        while let Some((_, archived)) = self.trim_queue.pop_front_if(|(due_at, _)| now >= *due_at) {
            replicas.trim_replicas(archived);
        }
        if self.may_discard_wal() { replicas.follow_log(log) } else { replicas.seal_closed_epochs(log) }
    }

    /// Returns this server's replica of `epoch`, and how many replicas act before it. Readers prefer the first replica,
    /// so background work prefers the last.
    fn find_local_replica(&self, epoch: &Epoch) -> Option<(ReplicaAddress, u32)> {
        let index = epoch.replicas.iter().position(|replica| replica.node == self.client.get_context().name)?;
        Some((ReplicaAddress::new(self.id, epoch, index), (epoch.replicas.len() - 1 - index) as u32))
    }

    fn schedule_archiving(&mut self, log: &Arc<Versioned<LogRecord>>, now: BootTime, interval: Duration) {
        self.unarchived_bytes = 0;
        let archived_lsn = self.archived.get_lsn().max(log.start.lsn);
        // The recovery of a restored log takes the unrecorded objects, which an archiver could delete.
        let Some(epoch) = log.find_epoch(archived_lsn).filter(|_| !log.may_lack_epochs) else { return };
        let Some((address, rank)) = self.find_local_replica(epoch) else { return };
        let readable_lsn = self.branch.lock_replica(&address).get_readable_lsn(epoch.end.map(|end| end.get_lsn()));
        if readable_lsn <= archived_lsn {
            return;
        }
        self.unarchived_bytes = readable_lsn - archived_lsn;
        // A closed epoch may have lost a replica, and archiving restores its redundancy.
        let is_due = epoch.end.is_some()
            || archived_lsn.0 < self.branch.requested_archive_lsn.load(Ordering::Relaxed)
            || now >= *self.waiting_since.get_or_insert(now) + interval
            || self.unarchived_bytes >= self.config.archive_object_bytes;
        if is_due && now >= *self.due_since.get_or_insert(now) + BACKUP_ARCHIVER_DELAY * rank {
            let client = self.client.clone();
            let branch = self.branch.clone();
            let log = log.clone();
            let permits = self.archive_permits.clone();
            self.start_job("archiving", async move {
                let _permit = permits.acquire().await;
                archive_wal(&client, branch, &log, address, archived_lsn..readable_lsn).await
            });
        }
    }

    /// Completes this server's replicas of the closed, unarchived epochs.
    fn schedule_copying(&mut self, store: &Arc<Store>) {
        self.copy_job.take_if(|job| job.is_finished());
        let Some(log) = self.client.get_logs().get_record(&self.id).filter(|_| self.copy_job.is_none()) else { return };
        let find_incomplete_replica = |epoch: &Epoch| {
            let (end, (address, _)) = (epoch.end?, self.find_local_replica(epoch)?);
            let replica = self.branch.lock_replica(&address);
            // A disk that has failed in this epoch is not tried again.
            (replica.is_complete(None) && !replica.is_complete(Some(end.get_lsn()))).then(|| (address, epoch.clone()))
        };
        let replicas: Vec<_> =
            self.client.iterate_unarchived_epochs(&log).filter_map(find_incomplete_replica).collect();
        if replicas.is_empty() {
            return;
        }
        let (client, store, branch) = (self.client.clone(), store.clone(), self.id);
        self.copy_job = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            tokio::time::sleep(COPY_DELAY).await;
            for (address, epoch) in replicas {
                if let Err(error) = complete_local_replica(&client, &store, address, &epoch).await {
                    tracing::warn!(%branch, %error, "copying a closed epoch failed");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        })));
    }

    /// A restarted server does not know which chunks of an open epoch are committed. The takeover that closes the epoch
    /// needs disk space, which only archiving frees, so the server asks the writer's host.
    fn schedule_commit_search(&mut self, store: &Store, now: BootTime) {
        if now < self.commit_searched_at + COMMIT_SEARCH_INTERVAL {
            return;
        }
        let Some(log) = self.client.get_logs().get_record(&self.id).filter(|_| self.job.is_none()) else { return };
        self.commit_searched_at = now;
        let Some(epoch) = log.get_open_epoch().filter(|_| !log.may_lack_epochs).cloned() else { return };
        let Some((address, _)) = self.find_local_replica(&epoch) else { return };
        if address.process != store.get_identity().process {
            let (client, branch) = (self.client.clone(), self.branch.clone());
            self.start_job("asking for the last commit", async move {
                let commit_lsn = client.find_writer_commit(log.branch, &epoch).await;
                branch.lock_replica(&address).raise_commit_lsn(commit_lsn);
                branch.requested_archive_lsn.fetch_max(commit_lsn.0, Ordering::Relaxed);
                Ok(())
            });
        }
    }

    fn close_abandoned_epoch(&mut self, log: &Arc<Versioned<LogRecord>>, now: BootTime) {
        let Some((address, rank)) = log.get_open_epoch().and_then(|epoch| self.find_local_replica(epoch)) else {
            return;
        };
        let lease_expiry = self.branch.lock_replica(&address).get_lease_expiry().max(self.checked_at);
        if now >= lease_expiry + ABANDONED_EPOCH_TIMEOUT + BACKUP_ARCHIVER_DELAY * rank {
            self.checked_at = now;
            let client = self.client.clone();
            let log = log.clone();
            self.start_job("closing an abandoned epoch", async move { client.close_abandoned_epoch(&log).await });
        }
    }
}

async fn discard_if_purged(client: LogClient, id: BranchId, branch: Arc<Branch>) -> Result<()> {
    // The cache may not have seen a new branch yet, and an etcd that lost its contents lacks every branch.
    let metadata = client.get_metadata();
    metadata.get_required::<ClusterRecord>(&()).await?;
    if metadata.get_record::<LogRecord>(&id).await?.is_none() {
        branch.replicas.lock().discard_branch();
    }
    Ok(())
}
