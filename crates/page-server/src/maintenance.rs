//! Flushing and cleanup of a shard. The page store compacts by itself.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::pins::load_cleanup_limits;
use branchline_metadata::records::{ManifestRecord, RepairRecord};
use branchline_page_store::{CleanupEffort, ManifestRegistry};
use branchline_types::{BranchId, Lsn, Result};
use futures::StreamExt;
use tokio::time::{Instant, sleep};

use crate::Node;
use crate::shard::AttachedShard;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Orphans come only from crashes, moves and splits. A scan lists the shard's own objects, and a page or two for each
/// other shard, so the interval grows with the shard count.
const ORPHAN_SCAN_INTERVAL_PER_SHARD: Duration = Duration::from_secs(900);
/// A scan reads the other shards' manifests, and fails if one of them is replaced at that moment.
const MAX_ORPHAN_SCAN_ATTEMPTS: u32 = 10;
const ORPHAN_SCAN_PAUSE: Duration = Duration::from_millis(50);
const MAX_CONCURRENT_BRANCHES: usize = 8;

/// A fold can take hours, so the orphan scans do not wait for cleanup.
pub async fn run_maintenance(shard: Arc<AttachedShard>) {
    tokio::join!(run_cleanups(&shard), run_orphan_scans(&shard));
}

/// Cleans up whenever that can reclaim more than before, and otherwise only as often as orphans are scanned.
async fn run_cleanups(shard: &Arc<AttachedShard>) {
    let (mut cleaned_limits, mut due_time) = (None, Instant::now());
    loop {
        sleep(CHECK_INTERVAL).await;
        let limits = Some(shard.summarize_cleanup_limits());
        if limits != cleaned_limits || due_time <= Instant::now() {
            let is_clean = report_outcome(shard, Box::pin(shard.clean_history(CleanupEffort::Economical)).await);
            (cleaned_limits, due_time) = (limits.filter(|_| is_clean), Instant::now() + compute_scan_interval(shard));
        }
    }
}

async fn run_orphan_scans(shard: &AttachedShard) {
    sleep(CHECK_INTERVAL).await;
    loop {
        let guard = shard.node.orphan_scan_lock.lock().await;
        report_outcome(shard, Box::pin(scan_branches_slowly(shard)).await);
        drop(guard);
        sleep(compute_scan_interval(shard)).await;
    }
}

/// Every attachment scans each of its branches, which costs several requests to etcd and the object store.
async fn scan_branches_slowly(shard: &AttachedShard) -> Result<()> {
    let mut result = Ok(());
    for id in shard.list_stored_branches().await? {
        result = result.and(visit_branches(&shard.node, vec![id], |id| shard.remove_branch_orphans(id)).await);
        sleep(ORPHAN_SCAN_PAUSE).await;
    }
    result
}

fn compute_scan_interval(shard: &AttachedShard) -> Duration {
    let shard_count = shard.node.shard_maps.get_record(&shard.registry.database).map_or(1, |map| map.shards.len());
    ORPHAN_SCAN_INTERVAL_PER_SHARD * shard_count as u32
}

/// Returns true if `result` is a success.
fn report_outcome(shard: &AttachedShard, result: Result<()>) -> bool {
    if let Err(error) = &result {
        shard.node.metrics.failed_cleanups.inc();
        tracing::warn!(database = %shard.registry.database, shard = %shard.get_record().id, %error, "cleanup failed");
    }
    result.is_ok()
}

/// Visits every branch even if one fails, and returns the first error. A branch that is purged meanwhile is no error.
pub async fn visit_branches<F: Future<Output = Result<()>>>(
    node: &Node,
    branches: Vec<BranchId>,
    visit_branch: impl Fn(BranchId) -> F,
) -> Result<()> {
    let visits = futures::stream::iter(branches).map(|id| {
        let visit = visit_branch(id);
        async move {
            match visit.await {
                Err(error) if !node.is_branch_purged(id).await => Err(error.add_context(format!("branch {id}"))),
                _ => Ok(()),
            }
        }
    });
    visits.buffer_unordered(MAX_CONCURRENT_BRANCHES).collect::<Vec<_>>().await.into_iter().collect()
}

impl AttachedShard {
    /// Returns once the branch's manifest covers `lsn`.
    pub async fn flush_branch(&self, id: BranchId, lsn: Lsn) -> Result<()> {
        let branch = self.open_branch(id).await?;
        self.wait_for_lsn(&branch, lsn).await?;
        branch.store.flush_changes().await
    }

    /// Returns the usable horizons and the fork points below them, from caches. It only decides when to clean up.
    fn summarize_cleanup_limits(&self) -> BTreeSet<(BranchId, Lsn)> {
        let node = &self.node;
        let database = self.registry.database;
        let mut limits = BTreeSet::new();
        for horizon in node.horizons.list_records(&database) {
            let durable_lsn = self.get_open_branch(horizon.branch).map(|branch| branch.store.get_durable_lsn());
            let reader_pins = node.reader_pins.list_records(&horizon.branch);
            let lsns = reader_pins.iter().map(|pin| pin.lsn).chain(durable_lsn);
            limits.insert((horizon.branch, lsns.fold(horizon.lsn, Lsn::min)));
        }
        for branch in node.branches.list_records(&database) {
            let forks = branch.ancestry.iter().map(|fork| (fork.branch, fork.position.lsn));
            limits.extend(
                forks.filter(|(id, lsn)| node.horizons.get_record(id).is_some_and(|horizon| *lsn < horizon.lsn)),
            );
        }
        limits
    }

    /// A branch without a manifest has nothing to clean up, and stays closed.
    pub async fn list_stored_branches(&self) -> Result<Vec<BranchId>> {
        let manifests = self.node.context.metadata.list_records::<ManifestRecord>(&self.registry.database).await?;
        let mut branches: Vec<_> = manifests.iter().map(|manifest| manifest.branch).collect();
        branches.dedup();
        Ok(branches)
    }

    pub async fn clean_history(self: &Arc<Self>, effort: CleanupEffort) -> Result<()> {
        let (metadata, database) = (&self.node.context.metadata, self.registry.database);
        let mut limits = load_cleanup_limits(metadata, database).await?;
        // A rebuild reads the state at the start of its run. Without a limit, the horizon and the pins stay as they are.
        for repair in metadata.list_records::<RepairRecord>(&database).await? {
            if repair.is_pending_in(self.get_record()) {
                limits.remove(&repair.branch);
            }
        }
        let limits = &limits;
        let branches = match effort {
            CleanupEffort::Full => self.list_stored_branches().await?,
            // Only these have anything to reclaim, and listing all manifests costs shards times branches.
            CleanupEffort::Economical => limits.keys().copied().collect(),
        };
        visit_branches(&self.node, branches, |id| async move {
            if self.get_open_branch(id).is_none() && self.registry.load_manifest(id).await?.is_none() {
                return Ok(());
            }
            let limit = limits.get(&id).cloned().unwrap_or_default();
            let branch = self.open_branch(id).await?;
            // Reads and a resumed ingest use the last LSN, which falls back to the durable one after a move.
            let horizon = limit.horizon.min(branch.store.get_durable_lsn());
            let pins: Vec<_> = limit.pins.range(..horizon).copied().collect();
            branch.store.clean_history(horizon, &pins, effort).await.inspect_err(|error| self.inspect_error(id, error))
        })
        .await
    }

    pub async fn remove_orphans(&self) -> Result<()> {
        visit_branches(&self.node, self.list_stored_branches().await?, |id| self.remove_branch_orphans(id)).await
    }

    async fn remove_branch_orphans(&self, id: BranchId) -> Result<()> {
        let branch = self.open_branch(id).await?;
        let mut attempt_count = 1;
        loop {
            match branch.store.remove_orphans().await {
                Err(error) if error.is_retryable() && attempt_count < MAX_ORPHAN_SCAN_ATTEMPTS => attempt_count += 1,
                result => return result.map(drop),
            }
        }
    }
}
