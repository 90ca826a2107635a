//! The state that a host's computes share, and their reconciliation with etcd.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use branchline_local_versions::{VersionHost, VersionRegistry};
use branchline_metadata::records::{ComputeRecord, ComputeSpec, ComputeStatusRecord};
use branchline_metadata::{Change, Record, Transaction, retry_while_unavailable};
use branchline_node::NodeContext;
use branchline_types::{BranchId, ComputeId, DatabaseId, Error, Result};
use parking_lot::Mutex;
use tokio_util::task::TaskTracker;
use tracing::Instrument;

use crate::cache_memory::CacheMemory;
use crate::cluster_client::ClusterClient;
use crate::compute::Compute;
use crate::config::Config;
use crate::cpu_shares::CpuShares;
use crate::directory::DirectoryAllocator;
use crate::hot_set::WarmingService;
use crate::installation::Installations;
use crate::isolation::{PortAllocator, UserAllocator};
use crate::metrics::Metrics;
use crate::primary::Primary;
use crate::retransmission::{SETTINGS_DIRECTORY, check_retransmission_limit};
use crate::role::Assignment;
use crate::server_factory::{ServerFactory, ServerSpec};
use crate::server_logs::ServerLogs;
use crate::start_queue::StartQueue;
use crate::storage_probes::StorageProbes;
use crate::supervisor::Supervisor;
use crate::unlogged::StagingRegistry;

/// How long a call waits for a starting server.
const SERVER_WAIT_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Agent {
    pub cluster: Arc<ClusterClient>,
    pub servers: ServerFactory,
    pub storage_probes: StorageProbes,
    /// Includes computes that are still stopping.
    computes: Mutex<HashMap<ComputeId, Arc<Compute>>>,
    supervisors: TaskTracker,
}

/// Deletes the statuses that earlier processes of this node have reported.
async fn delete_previous_statuses(context: &NodeContext) -> Result<()> {
    let metadata = &context.metadata;
    for status in metadata.list_known_records::<ComputeStatusRecord>(&()).await? {
        // A late deletion must not remove this process's status of the same compute.
        let mut current = Some(status).filter(|status| status.node == context.name);
        while let Some(status) = current {
            let key = status.get_key();
            let deletion = Transaction::new().require_unchanged(&status).delete_record::<ComputeStatusRecord>(&key);
            metadata.commit_transaction(deletion).await?;
            current = metadata.get_record(&key).await?;
        }
    }
    Ok(())
}

impl Agent {
    pub async fn start(context: NodeContext, listen_address: IpAddr, config: Config) -> Result<Arc<Self>> {
        if !listen_address.is_loopback() {
            check_retransmission_limit(SETTINGS_DIRECTORY.as_ref())?;
        }
        // Without TLS the agent is on loopback, possibly in a container that has few user IDs, and its servers share one.
        let users = context.tls.is_some().then(UserAllocator::new);
        let parent_directory = context.data_directory.join("servers");
        let directories = Arc::new(DirectoryAllocator::new(parent_directory.clone(), users)?);
        let installations = Installations::new(config.postgres_directory.as_deref(), directories.clone()).await?;
        retry_while_unavailable(|| delete_previous_statuses(&context)).await?;
        let cluster = Arc::new(ClusterClient::connect(context.clone()).await?);
        let metrics = Metrics::register(&mut context.metrics.lock());
        let core_count = std::thread::available_parallelism()?.get();
        let servers = ServerFactory {
            cluster: cluster.clone(),
            installations,
            dependency_prober: Default::default(),
            cache_memory: CacheMemory::new(config.cache_memory_megabytes),
            server_logs: ServerLogs::default(),
            start_queue: StartQueue::new(core_count),
            cpu_shares: CpuShares::start(core_count)?,
            warming: WarmingService::new(context.clone(), cluster.records.endpoints.clone(), &metrics),
            unlogged_stagings: StagingRegistry::default(),
            local_versions: VersionRegistry::new(VersionHost {
                cluster: cluster.clone(),
                hot_sets: Box::new(crate::hot_set::PublishedHotSets(context.clone())),
                parent_directory,
            }),
            directories,
            listen_address,
            ports: PortAllocator::new(listen_address, config.server_ports),
            metrics,
        };
        let storage_probes = StorageProbes::new(
            cluster.log.clone(),
            context.rpc.clone(),
            context.health.clone(),
            cluster.routes.shard_maps.clone(),
        );
        Ok(Arc::new(Self {
            cluster,
            servers,
            storage_probes,
            computes: Mutex::default(),
            supervisors: TaskTracker::new(),
        }))
    }

    /// Starts and stops computes as their records change. It never returns.
    pub async fn follow_assignments(self: &Arc<Self>) {
        let mut changes = self.cluster.records.assignments.subscribe_changes();
        while let Some(change) = changes.recv().await {
            match change {
                Change::Put(record) => self.apply_record(record.branch, Some(&record)),
                Change::Delete(record) => self.apply_record(record.branch, None),
            }
        }
    }

    fn apply_record(self: &Arc<Self>, branch: BranchId, record: Option<&ComputeRecord>) {
        let mut computes = self.computes.lock();
        for compute in computes.values().filter(|compute| compute.branch == branch) {
            compute.set_assignment(Assignment::from_record(record, compute.id));
        }
        let Some(record) = record else { return };
        let is_new = |spec: &&ComputeSpec| spec.node == self.cluster.context.name && !computes.contains_key(&spec.id);
        let new_specs: Vec<_> = record.iterate_specs().filter(is_new).collect();
        for spec in new_specs {
            let (compute, requests) = Compute::new(branch, spec.id, Assignment::from_record(Some(record), spec.id));
            let compute = Arc::new(compute);
            computes.insert(spec.id, compute.clone());
            let agent = self.clone();
            let is_standing = record.get_standby() == Some(spec);
            let versions = is_standing.then(|| self.servers.local_versions.follow_branch(branch));
            let replica = record.iterate_replicas().find(|replica| replica.spec.id == spec.id).cloned();
            let server_spec = ServerSpec {
                branch,
                compute: spec.clone(),
                ignored_settings: Default::default(),
                snapshot_lock: Default::default(),
                replica_horizons: compute.replica_horizons.clone(),
            };
            let supervise = async move {
                let Agent { cluster, servers: factory, storage_probes, .. } = &*agent;
                let supervisor = Supervisor { compute: &compute, spec: server_spec, factory, cluster, storage_probes };
                supervisor.supervise_servers(requests, versions, replica).await;
                agent.computes.lock().remove(&compute.id);
            };
            self.supervisors.spawn(supervise.instrument(tracing::info_span!("compute", %branch, id = %spec.id)));
        }
    }

    pub async fn stop_computes(&self) {
        self.computes.lock().values().for_each(|compute| compute.set_assignment(Assignment::Stopped));
        self.supervisors.close();
        self.supervisors.wait().await;
    }

    /// Returns the databases of this host's computes.
    pub fn list_databases(&self) -> HashSet<DatabaseId> {
        self.computes.lock().values().map(|compute| compute.branch.get_database()).collect()
    }

    /// The result lists each compute's database, and whether it has used its page cache since the previous call. A compute
    /// without a running primary always counts, because it starts or replays.
    pub fn track_page_reads(&self) -> impl FnMut() -> Vec<(DatabaseId, bool)> {
        let mut statistics = HashMap::new();
        move || {
            let previous_statistics = std::mem::take(&mut statistics);
            let computes = self.computes.lock().clone();
            let read_activity = |(id, compute): (ComputeId, Arc<Compute>)| {
                let current = compute.get_primary().ok().map(|primary| primary.server.shared.get_statistics());
                statistics.insert(id, current);
                (compute.branch.get_database(), current.is_none() || previous_statistics.get(&id) != Some(&current))
            };
            computes.into_iter().map(read_activity).collect()
        }
    }

    pub fn find_compute(&self, id: ComputeId) -> Result<Arc<Compute>> {
        let build_error =
            || Error::unavailable(format!("node {} does not run compute {id}", self.cluster.context.name));
        self.computes.lock().get(&id).cloned().ok_or_else(build_error)
    }

    /// Returns the branch's read-write server on this host, waiting briefly if it is starting.
    pub async fn get_primary(&self, branch: BranchId) -> Result<Arc<Primary>> {
        self.select_primary(branch, |_| true).await
    }

    /// Like `get_primary`, for a read that must see every acknowledged commit.
    pub async fn get_unreleased_primary(&self, branch: BranchId) -> Result<Arc<Primary>> {
        let is_released = |primary: Arc<Primary>| primary.server.shared.is_released();
        self.select_primary(branch, |compute| !compute.get_primary().is_ok_and(is_released)).await
    }

    async fn select_primary(&self, branch: BranchId, is_eligible: impl Fn(&Compute) -> bool) -> Result<Arc<Primary>> {
        let mut computes: Vec<_> = self.computes.lock().values().cloned().collect();
        computes.retain(|compute| compute.branch == branch && is_eligible(compute));
        let build_error =
            || Error::unavailable(format!("node {} runs no server of branch {branch}", self.cluster.context.name));
        if computes.is_empty() {
            return Err(build_error());
        }
        let waits = computes.iter().map(|compute| Box::pin(compute.wait_for_primary()));
        let first_result = tokio::time::timeout(SERVER_WAIT_TIMEOUT, futures::future::select_all(waits)).await;
        first_result.map(|(primary, ..)| primary).map_err(|_| build_error())
    }
}
