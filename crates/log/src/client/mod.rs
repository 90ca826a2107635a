//! Access to any branch's log, across its epochs, replicas and archive.

mod batch_queue;
pub(crate) mod channel;
pub(crate) mod commit_files;
mod evidence;
mod fetch_pace;
mod fetcher;
mod forced_recovery;
mod lineage;
mod missed_epochs;
mod missing_wal;
mod pool;
mod range_reads;
mod reachability;
mod reader_groups;
mod resolution;
mod retained_wal;
mod subscription;
mod takeover;
mod third_clock;

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use branchline_metadata::records::{ArchiveRecord, Epoch, Incarnation, LogCursor, LogRecord, NodeRecord, NodeRole};
use branchline_metadata::{Metadata, TableCache, Versioned, pins};
use branchline_node::NodeContext;
use branchline_types::{BranchId, Error, Lsn, NodeName, Result, Timestamp};
pub use evidence::{GetSavedCommit, GetWriterCommit};
pub use fetch_pace::FetchPace;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
pub use lineage::Lineage;
pub use missing_wal::MissingWal;
pub use subscription::Subscription;
use tokio::time::Instant;

use crate::archive::{Archive, FrameCache};
use crate::clock::BootTime;
use crate::protocol::{MAX_CLOCK_SKEW, QUORUM_SIZE, REPLICA_COUNT};
use crate::request::Request;
use crate::writer::WriterThreads;

/// An operation fails with `Unavailable` after retrying for this long.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);
/// Once a quorum of clocks has answered, further ones are awaited for this long.
const CLOCK_GRACE_PERIOD: Duration = Duration::from_millis(20);
const ARCHIVE_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Exponential delays with jitter between the attempts of one operation.
pub(crate) struct Backoff {
    delay: Duration,
    deadline: Instant,
}

impl Backoff {
    pub fn new() -> Self {
        Self { delay: MIN_RETRY_DELAY, deadline: Instant::now() + OPERATION_TIMEOUT }
    }

    pub async fn wait_before_retry(&mut self) {
        tokio::time::sleep(self.delay.mul_f64(rand::random_range(0.5..=1.0))).await;
        self.delay = (self.delay * 2).min(MAX_RETRY_DELAY);
    }

    pub fn has_timed_out(&self) -> bool {
        Instant::now() >= self.deadline
    }

    /// Waits if `error` allows another attempt, and otherwise returns it.
    pub async fn absorb_error(&mut self, error: Error) -> Result<()> {
        if !error.is_retryable() || self.has_timed_out() {
            return Err(error);
        }
        self.wait_before_retry().await;
        Ok(())
    }
}

const MIN_REBALANCE_DELAY: Duration = Duration::from_secs(120);

struct Shared {
    context: NodeContext,
    logs: TableCache<LogRecord>,
    archives: TableCache<ArchiveRecord>,
    pool: pool::ServerPool,
    frame_cache: Arc<FrameCache>,
    commit_files: commit_files::CommitFiles,
    local_writers: evidence::LocalWriters,
    retained_wal: retained_wal::RetainedWal,
    readers: reader_groups::ReaderRegistry,
    is_test_branch: OnceLock<Box<dyn Fn(BranchId) -> bool + Send + Sync>>,
    writer_threads: WriterThreads,
    min_rebalance_delay: OnceLock<Duration>,
    /// When all log servers first answered a search for the epochs that a restored backup lacks.
    first_recovery_time: OnceLock<Instant>,
}

/// Create one for each process. Clones share caches and connections.
#[derive(Clone)]
pub struct LogClient(Arc<Shared>);

impl LogClient {
    pub async fn start(context: &NodeContext) -> Result<Self> {
        let metadata = &context.metadata;
        let (logs, archives, nodes) =
            tokio::try_join!(metadata.watch_table(), metadata.watch_table(), metadata.watch_table())?;
        let pool = pool::ServerPool::new(nodes, context.issue_node_credential());
        let commit_files = commit_files::CommitFiles::new(&context.data_directory);
        let local_writers = evidence::load_local_writers(commit_files.clone()).await?;
        Ok(Self(Arc::new(Shared {
            context: context.clone(),
            logs,
            archives,
            pool,
            frame_cache: Arc::default(),
            commit_files,
            local_writers,
            retained_wal: Default::default(),
            readers: Default::default(),
            is_test_branch: OnceLock::new(),
            writer_threads: Default::default(),
            min_rebalance_delay: OnceLock::new(),
            first_recovery_time: OnceLock::new(),
        })))
    }

    /// After it a healthy writer returns to the servers that it would choose anew, which gives added ones their share.
    pub(crate) fn choose_rebalance_delay(&self) -> Duration {
        self.0.min_rebalance_delay.get_or_init(|| MIN_REBALANCE_DELAY).mul_f64(rand::random_range(1.0..2.0))
    }

    #[cfg(test)]
    pub(crate) fn set_min_rebalance_delay(&self, delay: Duration) {
        self.0.min_rebalance_delay.set(delay).expect("no writer has started");
    }

    pub fn get_logs(&self) -> &TableCache<LogRecord> {
        &self.0.logs
    }

    pub fn get_nodes(&self) -> &TableCache<NodeRecord> {
        &self.0.pool.nodes
    }

    pub(crate) fn get_archives(&self) -> &TableCache<ArchiveRecord> {
        &self.0.archives
    }

    pub(crate) fn get_writer_threads(&self) -> &WriterThreads {
        &self.0.writer_threads
    }

    pub(crate) fn get_context(&self) -> &NodeContext {
        &self.0.context
    }

    pub(crate) fn get_metadata(&self) -> &Metadata {
        &self.0.context.metadata
    }

    pub(crate) fn open_archive(&self, branch: BranchId) -> Archive {
        Archive {
            branch,
            metadata: self.get_metadata().clone(),
            objects: self.0.context.objects.clone(),
            cache: self.0.frame_cache.clone(),
        }
    }

    /// Returns a lower bound of the archive's end, whose LSN is zero if nothing is known to be archived.
    pub fn get_archived_cursor(&self, branch: BranchId) -> LogCursor {
        self.0.archives.get_record(&branch).map(|archive| archive.end).unwrap_or_default()
    }

    /// Returns the incarnation in the cache, which can be an earlier one.
    pub fn get_incarnation(&self, branch: BranchId) -> Incarnation {
        self.0.logs.get_record(&branch).map(|log| log.incarnation).unwrap_or_default()
    }

    /// Reads linearizably, the log first. The archive then covers every epoch that was removed from the log.
    async fn load_records(&self, branch: BranchId) -> Result<(Versioned<LogRecord>, Option<ArchiveRecord>)> {
        let log = self.get_metadata().get_required(&branch).await?;
        let archive = self.get_metadata().get_record::<ArchiveRecord>(&branch).await?;
        Ok((log, archive.map(|archive| archive.value)))
    }

    /// Returns the open epoch, and the closed ones that the archive is not known to cover.
    pub(crate) fn iterate_unarchived_epochs<'a>(
        &self,
        log: &'a LogRecord,
    ) -> impl Iterator<Item = &'a Epoch> + use<'a> {
        let archived_lsn = self.get_archived_cursor(log.branch).get_lsn().max(log.start.lsn);
        log.epochs.iter().filter(move |epoch| epoch.end.is_none_or(|end| end.get_lsn() > archived_lsn))
    }

    /// Counts the branches that have an open epoch or unarchived WAL on each server, according to the caches.
    pub fn count_branches_by_server(&self) -> HashMap<NodeName, usize> {
        self.list_branches_by_server().into_iter().map(|(server, branches)| (server, branches.len())).collect()
    }

    pub fn list_branches_by_server(&self) -> HashMap<NodeName, Vec<BranchId>> {
        let mut branches: HashMap<_, Vec<_>> = HashMap::new();
        for log in self.0.logs.list_records(&()).iter().filter(|log| !log.epochs.is_empty()) {
            let replicas = self.iterate_unarchived_epochs(log).flat_map(|epoch| &epoch.replicas);
            let servers: HashSet<_> = replicas.map(|replica| &replica.node).collect();
            servers.into_iter().for_each(|server| branches.entry(server.clone()).or_default().push(log.branch));
        }
        branches
    }

    /// Returns the lower median of the log servers' clocks. One wrong clock cannot move it.
    pub async fn get_cluster_time(&self) -> Result<Timestamp> {
        let mut servers = self.get_nodes().list_records(&());
        servers.retain(|server| server.role == NodeRole::LogServer);
        servers.sort_by_key(|server| !server.is_reachable);
        let read_clock = |server: &Arc<Versioned<NodeRecord>>| {
            let (name, call) =
                (server.name.clone(), self.0.pool.start_call::<Timestamp>(&server.name, Request::GetTime));
            call.map(|time| time.ok().map(|time| (Some(name), time))).boxed()
        };
        let mut calls: FuturesUnordered<_> = servers.iter().take(2 * REPLICA_COUNT - 1).map(read_clock).collect();
        // Of two clocks that disagree, either can be the wrong one.
        let is_decisive = |times: &[Timestamp]| match times {
            [first, second] => first.max(second).get_duration_since(*first.min(second)) <= MAX_CLOCK_SKEW,
            _ => times.len() > QUORUM_SIZE,
        };
        let (mut names, mut times) = (Vec::new(), Vec::<Timestamp>::new());
        let mut deadline = Instant::now() + OPERATION_TIMEOUT;
        while let Ok(Some(result)) = tokio::time::timeout_at(deadline, calls.next()).await {
            let Some((name, time)) = result else { continue };
            names.extend(name);
            times.push(time);
            if is_decisive(&times) {
                deadline = deadline.min(Instant::now() + CLOCK_GRACE_PERIOD);
            } else if times.len() == QUORUM_SIZE {
                let names = names.clone();
                let read_third_clock = async move {
                    // A third log server normally answers first.
                    tokio::time::sleep(CLOCK_GRACE_PERIOD).await;
                    Some((None, self.read_third_clock(&names).await?.get_time(BootTime::now())))
                };
                calls.push(read_third_clock.boxed());
            }
        }
        if !is_decisive(&times) {
            return Err(Error::unavailable(format!("the log servers that answered have no common time: {times:?}")));
        }
        times.sort_unstable();
        Ok(times[(times.len() - 1) / 2])
    }

    /// Deletes the archive objects below `lsn` that no shard needs. Reads and searches at or after `lsn` still work.
    pub async fn delete_wal_below(&self, branch: BranchId, lsn: Lsn) -> Result<()> {
        match pins::advance_wal_deletion_limit(self.get_metadata(), branch, lsn).await? {
            Lsn::ZERO => Ok(()),
            deleted_below => self.open_archive(branch).delete_objects_below(deleted_below).await,
        }
    }

    /// Has the log servers archive the branch's own WAL up to the committed `lsn` now, and waits for that.
    pub async fn archive_wal_up_to(&self, branch: BranchId, lsn: Lsn) -> Result<()> {
        self.0.logs.require_complete(&branch)?;
        let is_archived = || self.get_archived_cursor(branch).get_lsn() >= lsn;
        let Some(log) = self.0.logs.get_record(&branch).filter(|log| lsn > log.start.lsn && !is_archived()) else {
            return Ok(());
        };
        // A closed epoch is archived without a request.
        for replica in log.get_open_epoch().iter().flat_map(|epoch| &epoch.replicas) {
            drop(self.0.pool.start_call::<()>(&replica.node, Request::ArchiveWal(branch, lsn)));
        }
        let archival = self.0.archives.wait_until(|_| is_archived().then_some(()));
        tokio::time::timeout(ARCHIVE_REQUEST_TIMEOUT, archival).await.map_err(|_| {
            Error::unavailable(format!(
                "the WAL of branch {branch} up to {lsn} did not reach the object store within {ARCHIVE_REQUEST_TIMEOUT:?}"
            ))
        })
    }

    /// Returns once even a recovery from the object store alone ends the log after `lsn`.
    pub async fn wait_for_archive_backup(&self, branch: BranchId, lsn: Lsn) -> Result<()> {
        self.archive_wal_up_to(branch, lsn + 1).await?;
        self.get_metadata().wait_for_backup().await
    }
}
