//! The open branches of one shard.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use branchline_types::{BranchId, Error, ErrorKind, ForkPoint, Generation, Lsn, Result, ResultExt, ShardId};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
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
    /// How often a repair has lowered the last LSN of a branch.
    pub rewind_count: AtomicU64,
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

    pub async fn read_manifest(&self, branch: BranchId, pointer: &ManifestPointer) -> Result<Manifest> {
        let [name, copy_name] = pointer.parse_object_name()?.list_manifest_objects();
        match self.node.storage.read_record(branch, name).await {
            Err(error) if error.kind == ErrorKind::Corruption => {
                let manifest = self.node.storage.read_record(branch, copy_name).await.add_context(|| &error)?;
                tracing::warn!(%branch, shard = %self.id, %error, "using the copy of a manifest");
                Ok(manifest)
            }
            result => result,
        }
    }
}

type BranchSlot = Arc<OnceCell<Branch>>;

/// One generation of one shard. Clones share its branches.
#[derive(Clone)]
pub struct Shard {
    context: Arc<ShardContext>,
    branches: Arc<Mutex<HashMap<BranchId, BranchSlot>>>,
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
        let rewind_count = AtomicU64::new(0);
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
                rewind_count,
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
        self.open_lineage(id, ancestry).await
    }

    fn open_lineage<'a>(&'a self, id: BranchId, ancestry: &'a [ForkPoint]) -> BoxFuture<'a, Result<Branch>> {
        let open_parent = async move {
            let Some((fork, older_forks)) = ancestry.split_first() else { return Ok(None) };
            Ok(Some(self.open_lineage(fork.branch, older_forks).await?.state))
        };
        let load_branch = move || async move {
            let (parent, manifest) = futures::try_join!(open_parent, self.load_manifest(id))?;
            let start_lsn = ancestry.first().map_or(Lsn::ZERO, |fork| fork.position.lsn);
            let state = BranchState::start_branch(self.context.clone(), id, parent, start_lsn, manifest);
            Ok::<_, Error>(Branch { state })
        };
        let slot = self.branches.lock().entry(id).or_default().clone();
        async move {
            let branch = slot.get_or_try_init(load_branch).await.cloned()?;
            // A concurrent `close_branch` saw the slot while it was still empty.
            if !self.branches.lock().get(&id).is_some_and(|current| Arc::ptr_eq(current, &slot)) {
                branch.state.cancellation.cancel();
            }
            Ok(branch)
        }
        .boxed()
    }

    async fn load_manifest(&self, branch: BranchId) -> Result<Option<(ManifestPointer, Manifest)>> {
        let Some(pointer) = self.context.registry.load_manifest(branch).await? else { return Ok(None) };
        let result = self.context.read_manifest(branch, &pointer).await;
        let manifest = self.context.confirm_corruption(branch, result).await?;
        Ok(Some((pointer, manifest)))
    }

    /// Stops the branch and its open descendants, and discards their unflushed changes. They can be opened again.
    pub async fn close_branch(&self, id: BranchId) {
        let is_closing = |branch: &BranchId, slot: &mut BranchSlot| {
            *branch == id || slot.get().is_some_and(|open| open.state.iterate_lineage().any(|state| state.id == id))
        };
        let slots: Vec<_> = self.branches.lock().extract_if(is_closing).map(|(_, slot)| slot).collect();
        let branches = || slots.iter().filter_map(|slot| slot.get());
        branches().for_each(|branch| branch.state.cancellation.cancel());
        for branch in branches() {
            branch.state.tasks.close();
            branch.state.tasks.wait().await;
        }
    }
}
