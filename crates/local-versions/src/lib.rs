//! Recent versions of a branch's hot pages, on the disk of its standby's host.
//!
//! A server that starts on that host, in that branch's history, loads its cache from them instead of over the network.
//! They are pure redo output: no page that PostgreSQL wrote, with hint bits from later commits, ever enters them.

mod cleanup;
mod deletion;
mod demand;
mod follower;
mod remote;
mod service;
mod store;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use branchline_cluster_client::ClusterClient;
use branchline_metadata::records::{BranchRecord, LogRecord};
use branchline_types::{BranchId, Key, Lsn, Result};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

pub use crate::service::{LocalPageService, ReadCounters};
pub use crate::store::{Progress, Snapshot};

/// A start waits this long for ingest, which a seeding suspends.
const INGEST_TIMEOUT: Duration = follower::MAX_SEEDING_TIME.saturating_mul(2);
const SAMPLE_PAGE_COUNT: usize = 32;
/// A server reads from the page servers directly unless one sampled page in this many is local.
const MIN_HIT_DIVISOR: usize = 4;

/// Tells which of a branch's pages are hot.
#[async_trait]
pub trait HotSetSource: Send + Sync {
    /// Returns a value that changes whenever the branch publishes a hot set.
    async fn find_latest_publication(&self, branch: BranchId) -> Result<Option<(Lsn, u64)>>;

    /// Returns the pages of the latest hot set, hottest first.
    async fn load_latest_keys(&self, branch: BranchId) -> Result<Vec<Key>>;
}

/// What the versions of all branches on a host use.
pub struct VersionHost {
    pub cluster: Arc<ClusterClient>,
    pub hot_sets: Box<dyn HotSetSource>,
    /// Each store creates a directory in it. The caller deletes those that a crash leaves.
    pub parent_directory: PathBuf,
}

/// It follows the branch's log and hot sets until it is dropped.
pub struct LocalVersions {
    pub progress: watch::Receiver<Progress>,
    _task: AbortOnDropHandle<()>,
}

impl LocalVersions {
    /// Returns `None` unless ingest reaches `lsn` promptly.
    pub async fn open_snapshot(&self, lsn: Lsn) -> Option<Snapshot> {
        let store = self.progress.borrow().store.clone()?;
        timeout(INGEST_TIMEOUT, store.pages.wait_for_lsn(lsn)).await.ok()?.ok()?;
        Some(Snapshot { store, lsn })
    }
}

pub struct VersionRegistry {
    host: Arc<VersionHost>,
    entries: Mutex<HashMap<BranchId, Weak<LocalVersions>>>,
}

impl VersionRegistry {
    pub fn new(host: VersionHost) -> Self {
        Self { host: Arc::new(host), entries: Mutex::default() }
    }

    /// Returns the branch's versions on this host, and starts them if nobody holds any.
    pub fn follow_branch(&self, branch: BranchId) -> Arc<LocalVersions> {
        let mut entries = self.entries.lock();
        entries.retain(|_, versions| versions.strong_count() > 0);
        entries.get(&branch).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (sender, progress) = watch::channel(Progress::default());
            let task = follower::maintain_versions(self.host.clone(), branch, sender);
            let task = tokio::spawn(task.instrument(tracing::info_span!("local_versions", %branch)));
            let versions = Arc::new(LocalVersions { progress, _task: AbortOnDropHandle::new(task) });
            entries.insert(branch, Arc::downgrade(&versions));
            versions
        })
    }

    /// Returns the local state of `branch` at `lsn`, if it has enough hot pages to be worth the detour of the misses.
    pub async fn find_snapshot(&self, branch: &BranchRecord, lsn: Lsn) -> Option<Snapshot> {
        let parent = branch.ancestry.first().filter(|fork| fork.position.lsn == lsn);
        let followed_branch = parent.map_or(branch.id, |fork| fork.branch);
        let versions = self.entries.lock().get(&followed_branch)?.upgrade()?;
        let hot_keys = versions.progress.borrow().hot_keys.clone().filter(|keys| !keys.is_empty())?;
        // The follower learns of a forced recovery from a cache, which can lag.
        let load_log = self.host.cluster.context.metadata.get_required::<LogRecord>(&followed_branch);
        let (snapshot, log) = tokio::join!(versions.open_snapshot(lsn), load_log);
        let incarnation = log.ok()?.incarnation;
        let snapshot = snapshot.filter(|snapshot| snapshot.store.incarnation == incarnation)?;
        let sample: Vec<_> = hot_keys.iter().copied().step_by(hot_keys.len().div_ceil(SAMPLE_PAGE_COUNT)).collect();
        let hit_count = timeout(INGEST_TIMEOUT, snapshot.read_pages(&sample)).await.ok()?.iter().flatten().count();
        tracing::info!(hit_count, sample_size = sample.len(), "sampled the local versions");
        (hit_count * MIN_HIT_DIVISOR >= sample.len()).then_some(snapshot)
    }
}
