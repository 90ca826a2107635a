//! Running one ingest task for each branch whose log may hold WAL that the shard lacks.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use branchline_metadata::records::{LogRecord, ManifestRecord};
use branchline_page_store::{ManifestRegistry, WriteBatch};
use branchline_postgres_format::SegmentSize;
use branchline_types::{BranchId, Error, ErrorKind, Lsn, Result};
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::Ingester;
use super::flush_trigger::FlushTrigger;
use crate::is_test_branch;
use crate::shard::{AttachedShard, OpenBranch, ShardRole};

/// A task outlives its log's last epoch by about this long, so that a restart or a swap finds it subscribed. A test
/// branch drops its ingester after this time without WAL, because no memory setting covers the ingester's documents.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
const REPLICA_RETRY_DELAY: Duration = Duration::from_secs(1);
/// After an error that a retry is unlikely to fix.
const FAILURE_RETRY_DELAY: Duration = Duration::from_secs(5);
/// Errors that normally pass count as a stopped ingest after this long without progress.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);
/// An ingest without new WAL has recovered once it has had no error for this long.
const RECOVERY_TIME: Duration = Duration::from_secs(60);
/// A task without an ingester passes over this much WAL of other shards. Beyond it, `StateCopies` must run.
const MAX_SKIPPED_WAL_BYTES: u64 = 1 << 20;

struct Failure {
    /// The branch is readable up to here.
    lsn: Lsn,
    error: Error,
}

/// Consecutive errors of one task, without an ingested batch between them.
struct Stall {
    first_error_time: Instant,
    last_error_time: Instant,
    /// Present while this stall is counted in it.
    stopped_ingests: Option<Gauge>,
}

impl Stall {
    fn new(now: Instant) -> Self {
        Self { first_error_time: now, last_error_time: now, stopped_ingests: None }
    }

    /// Returns true if this error raises `stopped_ingests`.
    fn record_error(&mut self, now: Instant, is_transient: bool, stopped_ingests: &Gauge) -> bool {
        self.last_error_time = now;
        if self.stopped_ingests.is_some() || (is_transient && now - self.first_error_time < STALL_TIMEOUT) {
            return false;
        }
        self.stopped_ingests.insert(stopped_ingests.clone()).inc();
        true
    }
}

impl Drop for Stall {
    fn drop(&mut self) {
        self.stopped_ingests.iter().for_each(|gauge| _ = gauge.dec());
    }
}

#[derive(Default)]
pub struct IngestTasks {
    tasks: Mutex<HashMap<BranchId, CancellationToken>>,
    failures: watch::Sender<HashMap<BranchId, Failure>>,
}

impl IngestTasks {
    pub fn has_task(&self, branch: BranchId) -> bool {
        self.tasks.lock().contains_key(&branch)
    }

    pub fn stop_task(&self, branch: BranchId) {
        if let Some(task) = self.tasks.lock().remove(&branch) {
            task.cancel();
        }
        self.clear_failure(branch);
    }

    fn clear_failure(&self, branch: BranchId) {
        self.failures.send_if_modified(|failures| failures.remove(&branch).is_some());
    }

    pub fn get_failure(&self, branch: BranchId) -> Option<Error> {
        self.failures.borrow().get(&branch).map(|failure| failure.error.clone())
    }

    /// Waits until the ingest of `branch` or of an ancestor has stopped before the WAL that a read at `lsn` needs.
    pub async fn wait_for_failure(&self, branch: &OpenBranch, lsn: Lsn) -> Error {
        let mut failures = self.failures.subscribe();
        loop {
            for (id, required_lsn) in branch.list_required_lsns(lsn) {
                if let Some(failure) = failures.borrow().get(&id).filter(|failure| failure.lsn < required_lsn) {
                    return failure.error.clone();
                }
            }
            failures.changed().await.expect("self owns the sender");
        }
    }
}

/// True if the log has no writer and no WAL after `lsn`.
fn is_log_consumed(log: &LogRecord, lsn: Lsn) -> bool {
    log.get_open_epoch().is_none() && log.get_closed_end().lsn <= lsn.max(log.start.lsn)
}

/// Grows with the duration of the failure, and is random, so that tasks which have failed together do not retry together.
fn compute_retry_delay(failure_duration: Duration) -> Duration {
    (failure_duration / 8).clamp(RETRY_DELAY, MAX_RETRY_DELAY).mul_f64(rand::random_range(0.5..1.0))
}

/// Starts the tasks that one database's new `shards` need for branches without a writer. One listing of the manifests replaces a
/// read for each shard and branch. It can only be behind them, which costs a needless task.
pub async fn ingest_stopped_branches(shards: Vec<Arc<AttachedShard>>) {
    let Some(first_shard) = shards.first() else { return };
    let (node, database) = (&first_shard.node, first_shard.registry.database);
    let mut logs = node.log.get_logs().list_records(&database);
    // A branch that had a writer at the attachment has a task, also if that writer has stopped since.
    logs.retain(|log| log.get_open_epoch().is_none() && !is_log_consumed(log, Lsn::ZERO));
    let start_time = Instant::now();
    let manifests = loop {
        if logs.is_empty() || shards.iter().all(|shard| shard.lifetime.is_cancelled()) {
            return;
        }
        match node.context.metadata.list_known_records::<ManifestRecord>(&database).await {
            Ok(manifests) => break manifests,
            Err(error) => tracing::warn!(%database, %error, "cannot list the manifests of stopped branches"),
        }
        tokio::time::sleep(compute_retry_delay(start_time.elapsed())).await;
    };
    let manifests: HashMap<_, _> =
        manifests.chunk_by(|a, b| a.branch == b.branch).map(|records| (records[0].branch, records)).collect();
    for shard in &shards {
        for log in &logs {
            let manifest = manifests.get(&log.branch).and_then(|records| shard.get_record().find_manifest(records));
            if !is_log_consumed(log, manifest.map_or(Lsn::ZERO, |manifest| manifest.durable_lsn)) {
                shard.ensure_ingest(log);
            }
        }
        tokio::task::yield_now().await;
    }
}

impl AttachedShard {
    /// Call it after every change of a `LogRecord`. A branch that never had a writer costs nothing. A replica
    /// ingests only its open branches.
    pub fn ensure_ingest(self: &Arc<Self>, log: &LogRecord) {
        let open_branch = self.get_open_branch(log.branch).inspect(|branch| branch.log_change.notify_one());
        let is_followed = self.role == ShardRole::Owner || open_branch.is_some();
        if !is_followed || is_log_consumed(log, Lsn::ZERO) {
            return;
        }
        self.ingest.tasks.lock().entry(log.branch).or_insert_with(|| {
            let lifetime = self.lifetime.child_token();
            let task = Box::pin(self.clone().run_ingest(log.branch, log.wal_segment_bytes));
            tokio::spawn(lifetime.clone().run_until_cancelled_owned(task));
            lifetime
        });
    }

    /// Unregisters the task if it has nothing to do. The lock orders this check with `ensure_ingest`.
    fn try_finish_task(&self, branch: BranchId, lsn: Lsn) -> bool {
        let mut tasks = self.ingest.tasks.lock();
        let is_finished = self.node.log.get_logs().get_record(&branch).is_none_or(|log| is_log_consumed(&log, lsn));
        if is_finished {
            tasks.remove(&branch);
            self.ingest.clear_failure(branch);
        }
        is_finished
    }

    async fn run_ingest(self: Arc<Self>, branch: BranchId, wal_segment_bytes: u32) {
        let mut stall = None;
        while let Err(error) = self.ingest_until_idle(branch, wal_segment_bytes, &mut stall).await {
            let shard = self.get_record().id;
            // The owner reports a lasting failure. Its next manifest takes the replica past any other.
            if self.role == ShardRole::Replica {
                tracing::debug!(%branch, %shard, %error, "restarting the ingest of a replica");
                tokio::time::sleep(REPLICA_RETRY_DELAY).await;
                continue;
            }
            let is_transient = error.is_retryable() || error.kind == ErrorKind::Fenced;
            if !error.is_retryable() && self.node.is_branch_purged(branch).await {
                return self.discard_branch(branch);
            }
            let now = Instant::now();
            let stall = stall.get_or_insert_with(|| Stall::new(now));
            if stall.record_error(now, is_transient, &self.node.metrics.stopped_ingests) && is_transient {
                tracing::error!(%branch, %shard, %error, "ingest has made no progress for {STALL_TIMEOUT:?}");
            }
            if error.is_retryable() {
                tracing::warn!(%branch, %shard, %error, "restarting ingest");
                tokio::time::sleep(compute_retry_delay(now - stall.first_error_time)).await;
                continue;
            }
            // Detachment follows, and readers already receive this error from the page store.
            if error.kind == ErrorKind::Fenced {
                tracing::info!(%branch, %shard, %error, "ingest was fenced");
                tokio::time::sleep(FAILURE_RETRY_DELAY).await;
                continue;
            }
            self.inspect_error(branch, &error);
            let lsn = self.get_open_branch(branch).map_or(Lsn::ZERO, |branch| branch.store.get_last_lsn());
            let error = error.add_context(format!("shard {shard} stopped ingesting branch {branch} at {lsn}"));
            if self.ingest.get_failure(branch).as_ref() != Some(&error) {
                tracing::error!(%error, "ingest failed");
            }
            self.ingest.failures.send_modify(|failures| drop(failures.insert(branch, Failure { lsn, error })));
            tokio::time::sleep(FAILURE_RETRY_DELAY).await;
        }
    }

    async fn load_ingester(&self, branch: &OpenBranch, lsn: Lsn) -> Result<Ingester> {
        let ingester = Box::pin(Ingester::load_state(branch.store.clone(), self.filter)).await?;
        if ingester.get_last_lsn() != lsn {
            return Err(Error::unavailable(format!("the branch left LSN {lsn} before its ingest started")));
        }
        Ok(ingester)
    }

    async fn ingest_until_idle(&self, id: BranchId, wal_segment_bytes: u32, stall: &mut Option<Stall>) -> Result<()> {
        let segment_size = SegmentSize::new(wal_segment_bytes)?;
        // A stopped branch whose manifest covers its log is not even opened.
        let last_lsn = match self.get_open_branch(id) {
            Some(branch) => branch.store.get_last_lsn(),
            None => self.registry.load_manifest(id).await?.map_or(Lsn::ZERO, |manifest| manifest.durable_lsn),
        };
        if self.try_finish_task(id, last_lsn) {
            return Ok(());
        }
        let branch = self.open_branch(id).await?;
        // An import writes the log while it still copies the first state.
        if let Some(log) = self.node.log.get_logs().get_record(&id).filter(|_| branch.ancestry.is_empty()) {
            branch.store.wait_for_lsn(log.start.lsn).await?;
        }
        let _writer_guard = branch.writer_lock.lock().await;
        let pace = Some(branch.fetch_pace.clone());
        let first_lsn = branch.store.get_last_lsn();
        let mut subscription = self.node.log.subscribe_records_at_pace(id, first_lsn, self.filter, pace);
        self.wait_for_lsn(&branch, first_lsn).await?;
        let mut is_first_batch = true;
        let mut flush_trigger = FlushTrigger::default();
        // Production keeps its ingester, because loading one can need the object store.
        let mut ingester = Some(Box::new(self.load_ingester(&branch, first_lsn).await?));
        branch.ingest_start.set(()).ok();
        let (mut start_lsn, mut ingester_lsn) = (first_lsn, first_lsn);
        let mut is_idle = false;
        loop {
            // A running branch that is idle has no timer.
            let wait_until_idle = async {
                while is_idle && stall.is_none() && self.node.has_writer(id) {
                    branch.log_change.notified().await;
                }
                tokio::time::sleep(IDLE_TIMEOUT).await;
            };
            let batch = tokio::select! {
                biased;
                batch = subscription.receive_batch() => batch?,
                () = wait_until_idle => {
                    if self.try_finish_task(id, start_lsn) {
                        return Ok(());
                    }
                    stall.take_if(|stall| stall.last_error_time.elapsed() > RECOVERY_TIME);
                    ingester.take_if(|_| is_test_branch(&self.node.endpoints, id));
                    is_idle = true;
                    continue;
                }
            };
            branch.is_waiting_for_flush.store(true, Ordering::Relaxed);
            let capacity = branch.store.wait_for_capacity().await;
            branch.is_waiting_for_flush.store(false, Ordering::Relaxed);
            capacity?;
            let records: Vec<_> = batch.iterate_records().collect();
            if ingester.is_none() && records.is_empty() && batch.end_lsn - ingester_lsn < MAX_SKIPPED_WAL_BYTES {
                branch.store.write_batch(&WriteBatch::default(), batch.end_lsn)?;
            } else {
                // Boxing keeps the future of an idle task small.
                let ingest_batch = Box::pin(async {
                    let ingester = match ingester.take() {
                        Some(ingester) => *ingester,
                        None => self.load_ingester(&branch, start_lsn).await?,
                    };
                    ingester.ingest_records(&records, batch.end_lsn, segment_size).await.map(Box::new)
                });
                ingester = Some(ingest_batch.await?);
                (ingester_lsn, is_idle) = (batch.end_lsn, false);
            }
            if self.role == ShardRole::Owner {
                flush_trigger.start_flush_if_due(&branch.store);
                self.node.metrics.ingested_wal_bytes.inc_by(batch.end_lsn - start_lsn);
            }
            start_lsn = batch.end_lsn;
            if std::mem::take(&mut is_first_batch) {
                self.ingest.clear_failure(id);
                *stall = None;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_transient_errors_count_as_one_stopped_ingest() {
        let stopped_ingests = Gauge::default();
        let start_time = Instant::now();
        let mut stall = Stall::new(start_time);
        let values = [0, 1, 2, 3].map(|step| {
            stall.record_error(start_time + STALL_TIMEOUT * step / 2, true, &stopped_ingests);
            stopped_ingests.get()
        });
        assert_eq!(values, [0, 0, 1, 1]);
        drop(stall);
        assert_eq!(stopped_ingests.get(), 0);
    }
}
