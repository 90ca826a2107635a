//! The state of one open branch that its writer, readers and background tasks share.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwap;
use branchline_types::{BranchId, Error, Lsn, Result};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::format::manifest::Manifest;
use crate::maintenance::{self, ObjectLedger, RebuildScope};
use crate::memory_layer::MemoryLayer;
use crate::read::{Scans, SummarySlot};
use crate::run_set::RunSet;
use crate::shard::ShardContext;
use crate::storage::Storage;
use crate::view::View;
use crate::{ManifestPointer, Tuning};

pub(crate) struct BranchState {
    pub shard: Arc<ShardContext>,
    pub id: BranchId,
    pub summary_slot: SummarySlot,
    pub scans: Scans,
    pub parent: Option<Arc<BranchState>>,
    /// The fork point, or zero for a root branch. The branch's own changes are after it.
    pub start_lsn: Lsn,
    /// Set in the private branch of a `Rebuild`.
    pub rebuild_scope: Option<RebuildScope>,
    /// Replaced only by `update_view`.
    pub view: ArcSwap<View>,
    /// Held to write to the active memory layer, or to replace it. It is taken before `ledger`.
    pub writer_lock: Mutex<()>,
    pub ledger: Mutex<ObjectLedger>,
    /// Every ancestor has reached its fork point.
    pub are_ancestors_complete: AtomicBool,
    /// Notified whenever the last LSN advances.
    pub lsn_advanced: Notify,
    /// Notified when the view or the ledger changes, and when the active layer leaves its start LSN.
    pub state_changed: Notify,
    pub cancellation: CancellationToken,
    /// Why the branch stopped by itself. It is set before `cancellation`.
    failure: OnceLock<Error>,
    pub tasks: TaskTracker,
}

impl BranchState {
    pub fn start_branch(
        shard: Arc<ShardContext>,
        id: BranchId,
        parent: Option<Arc<Self>>,
        start_lsn: Lsn,
        manifest: Option<(ManifestPointer, Manifest)>,
    ) -> Arc<Self> {
        let (pointer, manifest) = manifest.unzip();
        let manifest = manifest.unwrap_or(Manifest { durable_lsn: start_lsn, ..Manifest::default() });
        let view = View {
            runs: Arc::new(RunSet::open_runs(id, manifest.runs, &[])),
            levels: manifest.levels,
            frozen_layers: Vec::new(),
            active_layer: Arc::new(MemoryLayer::new(manifest.durable_lsn, shard.get_memory_budget().clone())),
            adopted_lsn: if shard.is_replica { manifest.durable_lsn } else { Lsn::ZERO },
            retention: Arc::new(manifest.retention),
            manifest_number: 0,
            cache_id: shard.node.allocate_cache_id(),
        };
        Self::new(shard, id, parent, start_lsn, view, ObjectLedger::new(pointer, manifest.snapshot)).start_tasks()
    }

    /// Returns a private branch that is in this one's state at the start of `scope`, which `runs` hold.
    pub fn start_rebuild(&self, runs: RunSet, scope: RebuildScope) -> Arc<Self> {
        let lsn = scope.start_lsn;
        let mut retention = self.view.load().retention.clone();
        Arc::make_mut(&mut retention).lower_horizon(lsn);
        let view = View {
            runs: Arc::new(runs),
            levels: Vec::new(),
            frozen_layers: Vec::new(),
            active_layer: self.create_memory_layer(lsn),
            adopted_lsn: Lsn::ZERO,
            retention,
            manifest_number: 0,
            cache_id: self.shard.node.allocate_cache_id(),
        };
        let ledger = ObjectLedger::default();
        let state = Self::new(self.shard.clone(), self.id, self.parent.clone(), self.start_lsn, view, ledger);
        Self { rebuild_scope: Some(scope), cancellation: self.cancellation.child_token(), ..state }.start_tasks()
    }

    fn new(
        shard: Arc<ShardContext>,
        id: BranchId,
        parent: Option<Arc<Self>>,
        start_lsn: Lsn,
        view: View,
        ledger: ObjectLedger,
    ) -> Self {
        Self {
            cancellation: parent.as_ref().map_or(&shard.cancellation, |parent| &parent.cancellation).child_token(),
            rebuild_scope: None,
            summary_slot: SummarySlot::default(),
            scans: Scans::default(),
            shard,
            id,
            parent,
            start_lsn,
            view: ArcSwap::from_pointee(view),
            writer_lock: Mutex::new(()),
            ledger: Mutex::new(ledger),
            are_ancestors_complete: AtomicBool::new(false),
            lsn_advanced: Notify::new(),
            state_changed: Notify::new(),
            failure: OnceLock::new(),
            tasks: TaskTracker::new(),
        }
    }

    fn start_tasks(self) -> Arc<Self> {
        let state = Arc::new(self);
        if !state.shard.is_replica {
            maintenance::start_tasks(&state);
        }
        state
    }

    pub fn get_storage(&self) -> &Arc<Storage> {
        &self.shard.node.storage
    }

    pub fn get_tuning(&self) -> &Tuning {
        &self.shard.node.tuning
    }

    /// This branch, then its ancestors.
    pub fn iterate_lineage(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |state| state.parent.as_deref())
    }

    pub fn create_memory_layer(&self, start_lsn: Lsn) -> Arc<MemoryLayer> {
        Arc::new(MemoryLayer::new(start_lsn, self.shard.get_memory_budget().clone()))
    }

    /// Changes the view and the ledger in one atomic step.
    pub fn update_view<T>(&self, update: impl FnOnce(&mut View, &mut ObjectLedger) -> T) -> T {
        let mut ledger = self.ledger.lock();
        let mut view = View::clone(&self.view.load());
        let result = update(&mut view, &mut ledger);
        let old_view = self.view.swap(Arc::new(view));
        drop(ledger);
        drop(old_view);
        self.state_changed.notify_waiters();
        result
    }

    /// The task is dropped when the branch stops.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn_on(self.cancellation.clone().run_until_cancelled_owned(task), &self.get_storage().runtime);
    }

    pub fn stop_branch(&self, failure: Error) {
        self.failure.get_or_init(|| failure);
        self.cancellation.cancel();
    }

    pub fn build_stopped_error(&self) -> Error {
        let failure = self.iterate_lineage().find_map(|state| state.failure.get()).cloned();
        failure.unwrap_or_else(|| Error::fenced(format!("branch {} is closed in shard {}", self.id, self.shard.id)))
    }

    pub fn check_running(&self) -> Result<()> {
        if self.cancellation.is_cancelled() { Err(self.build_stopped_error()) } else { Ok(()) }
    }

    /// Evaluates `poll` now and after each notification, until it returns a value or the branch stops.
    pub async fn wait_for_value<T>(&self, notify: &Notify, mut poll: impl FnMut() -> Option<T>) -> Result<T> {
        loop {
            let notified = notify.notified();
            if let Some(value) = poll() {
                return Ok(value);
            }
            self.cancellation.run_until_cancelled(notified).await.ok_or_else(|| self.build_stopped_error())?;
        }
    }

    /// Waits until `condition` holds for the current view.
    pub async fn wait_for_view(&self, condition: impl Fn(&View) -> bool) -> Result<()> {
        self.wait_for_value(&self.state_changed, || condition(&self.view.load()).then_some(())).await
    }
}
