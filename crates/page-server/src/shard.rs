//! One generation of one shard: its open branches, and waiting for their ingest.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use branchline_log::FetchPace;
use branchline_metadata::records::{BranchRecord, Shard, ShardMapRecord};
use branchline_page_store::Branch;
use branchline_types::{BranchId, Error, ForkPoint, Lsn, Result, ShardFilter};
use parking_lot::{Mutex, RwLock};
use tokio_util::sync::CancellationToken;

use crate::ingest::task::IngestTasks;
use crate::keys::ShardMaterializer;
use crate::registry::EtcdRegistry;
use crate::{Node, maintenance, preload};

/// A client retries afterwards, and may by then have newer routes.
const INGEST_WAIT_TIMEOUT: Duration = Duration::from_secs(10);

pub struct OpenBranch {
    pub id: BranchId,
    pub ancestry: Vec<ForkPoint>,
    pub store: Branch,
    pub fetch_pace: Arc<FetchPace>,
    /// Held by the ingest task for as long as it has state in memory, and by a rewind.
    pub writer_lock: tokio::sync::Mutex<()>,
    /// Ingest is waiting because the object store is behind.
    pub is_waiting_for_flush: AtomicBool,
}

impl OpenBranch {
    /// Returns the ancestors and the branch itself, each with the LSN that it must reach for a read at `lsn`.
    pub fn list_required_lsns(&self, lsn: Lsn) -> impl Iterator<Item = (BranchId, Lsn)> {
        self.ancestry.iter().map(move |fork| (fork.branch, lsn.min(fork.position.lsn))).chain([(self.id, lsn)])
    }
}

pub struct AttachedShard {
    pub node: Arc<Node>,
    pub filter: ShardFilter,
    pub registry: Arc<EtcdRegistry>,
    pub ingest: IngestTasks,
    /// Cancelled at detachment. It ends every task that holds this shard.
    pub lifetime: CancellationToken,
    /// Branches whose layers are being verified, or recently were.
    pub verified_branches: Mutex<HashSet<BranchId>>,
    store: branchline_page_store::Shard,
    branches: RwLock<HashMap<BranchId, Arc<OpenBranch>>>,
}

impl AttachedShard {
    pub fn attach_shard(node: Arc<Node>, map: &ShardMapRecord, shard: &Shard) -> Arc<Self> {
        tracing::info!(database = %map.database, shard = %shard.id, generation = %shard.generation, "attaching a shard");
        let (database, filter) = (map.database, map.get_filter(shard));
        let registry = Arc::new(EtcdRegistry::new(&node, database, shard.clone()));
        let store =
            node.store.open_shard(shard.id, shard.generation, registry.clone(), Arc::new(ShardMaterializer(filter)));
        node.metrics.attached_shards.inc();
        let (ingest, lifetime, verified_branches, branches) = Default::default();
        let shard = Arc::new(Self { node, filter, registry, ingest, lifetime, verified_branches, store, branches });
        shard.node.log.get_logs().list_records(&database).iter().for_each(|log| shard.ensure_ingest(log));
        tokio::spawn(shard.lifetime.clone().run_until_cancelled_owned(maintenance::run_maintenance(shard.clone())));
        let preload = preload::preload_attached_shard(shard.clone());
        tokio::spawn(shard.lifetime.clone().run_until_cancelled_owned(preload));
        shard
    }

    /// Unpublished changes are discarded. The next owner ingests them again.
    pub fn detach_shard(&self) {
        tracing::info!(database = %self.registry.database, shard = %self.get_record().id, "detaching a shard");
        self.node.metrics.attached_shards.dec();
        self.lifetime.cancel();
    }

    pub fn get_record(&self) -> &Shard {
        &self.registry.shard
    }

    /// Runs `operation`, or returns `Fenced` as soon as the shard is detached.
    pub async fn run_while_attached<T>(&self, operation: impl Future<Output = Result<T>>) -> Result<T> {
        let build_error =
            || Error::fenced(format!("shard {} has left {}", self.get_record().id, self.node.context.name));
        self.lifetime.run_until_cancelled(operation).await.ok_or_else(build_error)?
    }

    pub fn get_open_branch(&self, id: BranchId) -> Option<Arc<OpenBranch>> {
        self.branches.read().get(&id).cloned()
    }

    pub async fn open_branch(&self, id: BranchId) -> Result<Arc<OpenBranch>> {
        if let Some(branch) = self.get_open_branch(id) {
            return Ok(branch);
        }
        let ancestry = match self.node.branches.get_record(&id) {
            Some(record) => record.ancestry.clone(),
            None => self.node.context.metadata.get_required::<BranchRecord>(&id).await?.value.ancestry,
        };
        let store = self.store.open_branch(id, &ancestry).await?;
        let (fetch_pace, writer_lock, is_waiting_for_flush) = Default::default();
        let branch = Arc::new(OpenBranch { id, ancestry, store, fetch_pace, writer_lock, is_waiting_for_flush });
        Ok(self.branches.write().entry(id).or_insert(branch).clone())
    }

    /// Forgets a purged branch.
    pub fn discard_branch(&self, id: BranchId) {
        self.ingest.stop_task(id);
        self.branches.write().remove(&id);
        let store = self.store.clone();
        tokio::spawn(async move { store.close_branch(id).await });
    }

    /// Waits until a read at `lsn` can proceed, or returns the error that stopped the ingest that it needs.
    pub async fn wait_for_lsn(&self, branch: &OpenBranch, lsn: Lsn) -> Result<()> {
        if branch.store.has_reached_lsn(lsn) {
            return Ok(());
        }
        for (id, required_lsn) in branch.list_required_lsns(lsn) {
            if let Some(source) = self.get_open_branch(id).filter(|source| source.store.get_last_lsn() < required_lsn) {
                source.fetch_pace.report_demand();
            }
        }
        tokio::select! {
            biased;
            result = branch.store.wait_for_lsn(lsn) => result,
            error = self.ingest.wait_for_failure(branch, lsn) => Err(error),
            () = tokio::time::sleep(INGEST_WAIT_TIMEOUT) => Err(Error::unavailable(format!(
                "shard {} did not ingest branch {} and its ancestors up to {lsn} within {INGEST_WAIT_TIMEOUT:?}; the branch is at {}",
                self.get_record().id,
                branch.id,
                branch.store.get_last_lsn()
            ))),
        }
    }
}
