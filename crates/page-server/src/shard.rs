//! One generation of one shard: its open branches, and waiting for their ingest.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use branchline_log::FetchPace;
use branchline_metadata::records::{BranchRecord, Shard, ShardMapRecord};
use branchline_page_protocol::INGEST_WAIT_TIMEOUT;
use branchline_page_store::Branch;
use branchline_types::{BranchId, Error, ForkPoint, Lsn, Result, ShardFilter};
use parking_lot::{Mutex, RwLock};
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::{Notify, SetOnce};
use tokio_util::sync::CancellationToken;

use crate::ingest::task::IngestTasks;
use crate::keys::ShardMaterializer;
use crate::registry::EtcdRegistry;
use crate::{Node, maintenance, preload};

pub struct OpenBranch {
    pub id: BranchId,
    pub ancestry: Vec<ForkPoint>,
    /// See `BranchRecord::get_min_lsn`.
    pub min_lsn: Lsn,
    pub store: Branch,
    pub fetch_pace: Arc<FetchPace>,
    /// Tells the ingest task that the `LogRecord` has changed.
    pub log_change: Notify,
    /// Held by the ingest task for as long as it has state in memory.
    pub writer_lock: tokio::sync::Mutex<()>,
    /// A branch has one repair at a time.
    pub repair_lock: tokio::sync::Mutex<()>,
    /// Ingest is waiting because the object store is behind.
    pub is_waiting_for_flush: AtomicBool,
    /// Set once an ingest task has loaded its state.
    pub ingest_start: SetOnce<()>,
}

impl OpenBranch {
    /// A server's credential covers its branch, so this keeps a template's descendants from the raw page versions.
    pub fn check_read_lsn(&self, lsn: Lsn) -> Result<()> {
        let Self { id, min_lsn, .. } = *self;
        if lsn < min_lsn {
            return Err(Error::refused(format!("lsn={lsn} is below the masking LSN {min_lsn} of branch {id}")));
        }
        Ok(())
    }

    /// Returns the ancestors and the branch itself, each with the LSN that it must reach for a read at `lsn`.
    pub fn list_required_lsns(&self, lsn: Lsn) -> impl Iterator<Item = (BranchId, Lsn)> {
        self.ancestry.iter().map(move |fork| (fork.branch, lsn.min(fork.position.lsn))).chain([(self.id, lsn)])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardRole {
    Owner,
    /// See `replicas`.
    Replica,
}

pub struct AttachedShard {
    pub node: Arc<Node>,
    pub role: ShardRole,
    /// Tells a replica that the owner may have published a manifest.
    pub manifest_change: Notify,
    pub filter: ShardFilter,
    pub registry: Arc<EtcdRegistry>,
    pub ingest: IngestTasks,
    /// Cancelled at detachment. It ends every task that holds this shard.
    pub lifetime: CancellationToken,
    /// Branches whose layers are being verified, or recently were. A notification reports a damaged object.
    pub verified_branches: Mutex<HashMap<BranchId, Arc<Notify>>>,
    pub store: branchline_page_store::Shard,
    branches: RwLock<HashMap<BranchId, Arc<OpenBranch>>>,
}

impl AttachedShard {
    /// An owner then needs `ingest_stopped_branches`.
    pub fn attach_shard(node: Arc<Node>, map: &ShardMapRecord, shard: &Shard, role: ShardRole) -> Arc<Self> {
        let database = map.database;
        let filter = map.get_filter(shard);
        let Shard { id, generation, .. } = *shard;
        tracing::info!(%database, shard = %id, %generation, ?role, "attaching a shard");
        let registry = Arc::new(EtcdRegistry::new(&node, database, shard.clone()));
        let materializer = Arc::new(ShardMaterializer(filter));
        let store = match role {
            ShardRole::Owner => node.store.open_shard(id, generation, registry.clone(), materializer),
            ShardRole::Replica => node.store.open_replica(id, generation, registry.clone(), materializer),
        };
        let (manifest_change, ingest, lifetime, verified_branches, branches) = Default::default();
        let shard = Self {
            node,
            role,
            manifest_change,
            filter,
            registry,
            ingest,
            lifetime,
            verified_branches,
            store,
            branches,
        };
        let shard = Arc::new(shard);
        shard.get_count_gauge().inc();
        if role == ShardRole::Replica {
            shard.spawn_task(shard.clone().adopt_manifests());
        } else {
            let logs = shard.node.log.get_logs().list_records(&database);
            logs.iter().filter(|log| log.get_open_epoch().is_some()).for_each(|log| shard.ensure_ingest(log));
            shard.spawn_task(maintenance::run_maintenance(shard.clone()));
            shard.spawn_task(shard.clone().receive_damage_reports());
            shard.spawn_task(crate::scrub::run_scrub(shard.clone()));
            shard.spawn_task(preload::preload_attached_shard(shard.clone()));
        }
        shard
    }

    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.lifetime.clone().run_until_cancelled_owned(Box::pin(task)));
    }

    fn get_count_gauge(&self) -> &Gauge {
        match self.role {
            ShardRole::Owner => &self.node.metrics.attached_shards,
            ShardRole::Replica => &self.node.metrics.replica_shards,
        }
    }

    /// Unpublished changes are discarded. The next owner ingests them again.
    pub fn detach_shard(&self) {
        let database = self.registry.database;
        let role = self.role;
        tracing::info!(%database, shard = %self.get_record().id, ?role, "detaching a shard");
        self.get_count_gauge().dec();
        self.lifetime.cancel();
    }

    pub fn get_record(&self) -> &Shard {
        &self.registry.shard
    }

    /// Runs `operation`, or returns `Fenced` as soon as the shard is detached. Every error of a replica becomes `Fenced`,
    /// so that the client retries: the owner may have deleted a layer that the replica still names.
    pub async fn run_while_attached<T>(&self, operation: impl Future<Output = Result<T>>) -> Result<T> {
        let build_error =
            || Error::fenced(format!("shard {} has left {}", self.get_record().id, self.node.context.name));
        let result = self.lifetime.run_until_cancelled(operation).await.ok_or_else(build_error)?;
        result.map_err(|error| if self.role == ShardRole::Replica { Error::fenced(error) } else { error })
    }

    pub fn list_open_branches(&self) -> Vec<Arc<OpenBranch>> {
        self.branches.read().values().cloned().collect()
    }

    pub fn get_open_branch(&self, id: BranchId) -> Option<Arc<OpenBranch>> {
        self.branches.read().get(&id).cloned()
    }

    pub async fn open_branch(&self, id: BranchId) -> Result<Arc<OpenBranch>> {
        if let Some(branch) = self.get_open_branch(id) {
            return Ok(branch);
        }
        let record = match self.node.branches.get_record(&id) {
            Some(record) => record,
            None => self.node.context.metadata.get_required::<BranchRecord>(&id).await?.into(),
        };
        let ancestry = record.ancestry.clone();
        let store = Box::pin(self.store.open_branch(id, &ancestry)).await?;
        let (fetch_pace, log_change, writer_lock, repair_lock, is_waiting_for_flush, ingest_start) = Default::default();
        let branch = Arc::new(OpenBranch {
            id,
            ancestry,
            min_lsn: record.get_min_lsn(),
            store,
            fetch_pace,
            log_change,
            writer_lock,
            repair_lock,
            is_waiting_for_flush,
            ingest_start,
        });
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
