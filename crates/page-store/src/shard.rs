//! The open branches of one shard.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, OnceLock};

use branchline_types::{BranchId, Error, ErrorKind, ForkPoint, Generation, Lsn, Result, ResultExt, ShardId};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::format::manifest::Manifest;
use crate::format::object_name::{ObjectKind, ObjectName};
use crate::memory_budget::MemoryBudget;
use crate::state::BranchState;
use crate::store::Node;
use crate::{Branch, ManifestPointer, ManifestRegistry, Materializer};

/// What a shard's branches share.
pub(crate) struct ShardContext {
    pub node: Arc<Node>,
    pub id: ShardId,
    pub generation: Generation,
    /// It follows the manifests of the owner of `generation`.
    pub is_replica: bool,
    pub registry: Arc<dyn ManifestRegistry>,
    pub materializer: Arc<dyn Materializer>,
    pub cancellation: CancellationToken,
    /// For `Shard::receive_damage_report`.
    damaged_branches: Mutex<BTreeSet<BranchId>>,
    damage_reported: Notify,
}

impl ShardContext {
    pub fn get_memory_budget(&self) -> &Arc<MemoryBudget> {
        if self.is_replica { &self.node.replica_memory_budget } else { &self.node.memory_budget }
    }

    pub fn generate_object_name(&self, kind: ObjectKind) -> ObjectName {
        assert!(!self.is_replica, "a replica of shard {} writes no object", self.id);
        ObjectName { id: rand::random(), shard: self.id, generation: self.generation, kind }
    }

    /// Lists the manifests of all shards. Fails with `Fenced` if they show that this owner was superseded.
    pub async fn list_manifests(&self, branch: BranchId) -> Result<Vec<(ShardId, Option<ManifestPointer>)>> {
        let manifests = self.registry.list_manifests(branch).await?;
        let is_superseded = match manifests.iter().find(|(shard, _)| *shard == self.id) {
            None => true,
            Some((_, pointer)) => (pointer.as_ref().map(ManifestPointer::parse_object_name).transpose()?)
                .is_some_and(|name| name.shard == self.id && name.generation > self.generation),
        };
        if is_superseded {
            return Err(Error::fenced(format!("generation {} of shard {} is superseded", self.generation, self.id)));
        }
        Ok(manifests)
    }

    /// A successor deletes objects that this owner still names. Only a current owner may report that as corruption.
    pub async fn confirm_corruption<T>(&self, branch: BranchId, result: Result<T>) -> Result<T> {
        if let Err(error) = &result
            && error.kind == ErrorKind::Corruption
        {
            self.list_manifests(branch).await.add_context(|| error)?;
        }
        result
    }

    /// Confirms corruption in the objects of `branch`, and reports it for a repair.
    pub async fn report_corruption<T>(&self, branch: BranchId, result: Result<T>) -> Result<T> {
        let result = self.confirm_corruption(branch, result).await;
        if result.as_ref().is_err_and(|error| error.kind == ErrorKind::Corruption) {
            self.report_damage(branch);
        }
        result
    }

    pub fn report_damage(&self, branch: BranchId) {
        self.damaged_branches.lock().insert(branch);
        self.damage_reported.notify_one();
    }
}

#[derive(Default)]
struct BranchSlot {
    /// Concurrent calls share one load, whose result the branch then takes.
    manifest: OnceCell<Mutex<Option<(ManifestPointer, Manifest)>>>,
    branch: OnceLock<Branch>,
}

/// One generation of one shard. Clones share its branches.
#[derive(Clone)]
pub struct Shard {
    context: Arc<ShardContext>,
    branches: Arc<Mutex<HashMap<BranchId, Arc<BranchSlot>>>>,
    _cancel_on_drop: Arc<DropGuard>,
}

impl Shard {
    pub(crate) fn new(
        node: Arc<Node>,
        id: ShardId,
        generation: Generation,
        is_replica: bool,
        registry: Arc<dyn ManifestRegistry>,
        materializer: Arc<dyn Materializer>,
    ) -> Self {
        let cancellation = CancellationToken::new();
        let (damaged_branches, damage_reported) = Default::default();
        Self {
            _cancel_on_drop: Arc::new(cancellation.clone().drop_guard()),
            context: Arc::new(ShardContext {
                node,
                id,
                generation,
                is_replica,
                registry,
                materializer,
                cancellation,
                damaged_branches,
                damage_reported,
            }),
            branches: Arc::default(),
        }
    }

    /// Opens a branch and its ancestors, or returns the open branch. It reads at most one object for each, in parallel,
    /// and writes nothing. `ancestry` is nearest first. The caller must ingest each ancestor up to its fork point.
    pub async fn open_branch(&self, id: BranchId, ancestry: &[ForkPoint]) -> Result<Branch> {
        let mut ids: Vec<_> = ancestry.iter().map(|fork| fork.branch).chain([id]).collect();
        ids.sort_unstable();
        if !ids.is_sorted_by(|a, b| a < b) {
            return Err(Error::invalid_input(format!("the ancestry of branch {id} has a cycle")));
        }
        // A lineage can be too deep for recursion. This lists it up to the nearest open branch.
        let mut closed_branches = Vec::new();
        let mut parent = None;
        let start_lsns = ancestry.iter().map(|fork| fork.position.lsn).chain([Lsn::ZERO]);
        for (id, start_lsn) in std::iter::once(id).chain(ancestry.iter().map(|fork| fork.branch)).zip(start_lsns) {
            let slot = self.branches.lock().entry(id).or_default().clone();
            if let Some(branch) = slot.branch.get() {
                parent = Some(branch.clone());
                break;
            }
            closed_branches.push((id, start_lsn, slot));
        }
        let loads = closed_branches.iter().map(|(id, _, slot)| {
            slot.manifest.get_or_try_init(|| async { self.load_manifest(*id).await.map(Mutex::new) })
        });
        let manifests = try_join_all(Vec::from_iter(loads)).await?;
        for ((id, start_lsn, slot), manifest) in closed_branches.iter().zip(manifests).rev() {
            let branch = slot.branch.get_or_init(|| {
                let parent = parent.map(|parent| parent.state);
                let manifest = manifest.lock().take();
                Branch { state: BranchState::start_branch(self.context.clone(), *id, parent, *start_lsn, manifest) }
            });
            // A concurrent `close_branch` saw the slot while it was still empty.
            if !self.branches.lock().get(id).is_some_and(|current| Arc::ptr_eq(current, slot)) {
                branch.state.cancellation.cancel();
            }
            parent = Some(branch.clone());
        }
        Ok(parent.expect("a lineage includes its branch"))
    }

    async fn load_manifest(&self, branch: BranchId) -> Result<Option<(ManifestPointer, Manifest)>> {
        let Some(pointer) = self.context.registry.load_manifest(branch).await? else { return Ok(None) };
        let result = self.context.node.storage.read_manifest(branch, &pointer, None).await;
        let manifest = self.context.confirm_corruption(branch, result).await?;
        Ok(Some((pointer, manifest)))
    }

    /// Returns a branch in whose layers a read or a background job has found damage. It has one caller at a time.
    pub async fn receive_damage_report(&self) -> BranchId {
        loop {
            if let Some(branch) = self.context.damaged_branches.lock().pop_first() {
                return branch;
            }
            self.context.damage_reported.notified().await;
        }
    }

    /// Stops the branch and its open descendants, and discards their unflushed changes. They can be opened again.
    pub async fn close_branch(&self, id: BranchId) {
        let is_closing = |branch: &BranchId, slot: &mut Arc<BranchSlot>| {
            *branch == id
                || slot.branch.get().is_some_and(|open| open.state.iterate_lineage().any(|state| state.id == id))
        };
        let slots: Vec<_> = self.branches.lock().extract_if(is_closing).map(|(_, slot)| slot).collect();
        let branches = || slots.iter().filter_map(|slot| slot.branch.get());
        branches().for_each(|branch| branch.state.cancellation.cancel());
        for branch in branches() {
            branch.state.tasks.close();
            branch.state.tasks.wait().await;
        }
    }
}
