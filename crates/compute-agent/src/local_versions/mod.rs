//! Recent versions of a branch's hot pages, on the disk of its standby's host.
//!
//! A server that starts on that host, in that branch's history, loads its cache from them instead of over the network.
//! They are pure redo output: no page that PostgreSQL wrote, with hint bits from later commits, ever enters them.

mod cleanup;
mod follower;
mod remote;
mod service;

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use branchline_metadata::records::BranchRecord;
use branchline_page_server::PartialStore;
use branchline_postgres_format::Page;
use branchline_types::{BranchId, Error, Key, Lsn};
use parking_lot::Mutex;
use tokio::sync::{SetOnce, watch};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

pub use self::service::LocalPageService;
use crate::agent::Agent;
use crate::directory::ServerDirectory;

/// A start waits this long for ingest, which a seeding suspends.
const INGEST_TIMEOUT: Duration = follower::MAX_SEEDING_TIME.saturating_mul(2);
const SAMPLE_PAGE_COUNT: usize = 32;
/// A server reads from the page servers directly unless one sampled page in this many is local.
const MIN_HIT_DIVISOR: usize = 4;

pub struct VersionStore {
    pages: PartialStore,
    /// The follower replaces a store that a read found damaged.
    damage: SetOnce<Error>,
    _directory: ServerDirectory,
}

/// The local pages at one record boundary.
pub struct Snapshot {
    store: Arc<VersionStore>,
    pub lsn: Lsn,
}

impl Snapshot {
    /// Returns `None` for each page that only the page servers have.
    pub async fn read_pages(&self, keys: &[Key]) -> Vec<Option<Box<Page>>> {
        self.store.pages.read_pages(keys, self.lsn).await.unwrap_or_else(|error| {
            self.store.damage.set(error).ok();
            vec![None; keys.len()]
        })
    }
}

#[derive(Clone, Default)]
pub struct Progress {
    store: Option<Arc<VersionStore>>,
    /// Its changes notify nobody.
    pub ingested_lsn: Lsn,
    /// The latest hot set that is completely local. It is `None` until the first seeding has ended or failed.
    pub hot_keys: Option<Arc<Vec<Key>>>,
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

#[derive(Default)]
pub struct VersionRegistry(Mutex<HashMap<BranchId, Weak<LocalVersions>>>);

impl VersionRegistry {
    /// Returns the branch's versions on this host, and starts them if nobody holds any.
    pub fn follow_branch(&self, agent: &Arc<Agent>, branch: BranchId) -> Arc<LocalVersions> {
        let mut entries = self.0.lock();
        entries.retain(|_, versions| versions.strong_count() > 0);
        entries.get(&branch).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (sender, progress) = watch::channel(Progress::default());
            let task = follower::maintain_versions(agent.clone(), branch, sender);
            let task = tokio::spawn(task.instrument(tracing::info_span!("local_versions", %branch)));
            let versions = Arc::new(LocalVersions { progress, _task: AbortOnDropHandle::new(task) });
            entries.insert(branch, Arc::downgrade(&versions));
            versions
        })
    }

    /// Returns the local state of `branch` at `lsn`, if it has enough hot pages to be worth the detour of the misses.
    pub async fn find_snapshot(&self, branch: &BranchRecord, lsn: Lsn) -> Option<Snapshot> {
        let parent = branch.ancestry.first().filter(|fork| fork.position.lsn == lsn);
        let versions = self.0.lock().get(&parent.map_or(branch.id, |fork| fork.branch))?.upgrade()?;
        let hot_keys = versions.progress.borrow().hot_keys.clone().filter(|keys| !keys.is_empty())?;
        let snapshot = versions.open_snapshot(lsn).await?;
        let sample: Vec<_> = hot_keys.iter().copied().step_by(hot_keys.len().div_ceil(SAMPLE_PAGE_COUNT)).collect();
        let hit_count = timeout(INGEST_TIMEOUT, snapshot.read_pages(&sample)).await.ok()?.iter().flatten().count();
        tracing::info!(hit_count, sample_size = sample.len(), "sampled the local versions");
        (hit_count * MIN_HIT_DIVISOR >= sample.len()).then_some(snapshot)
    }
}
