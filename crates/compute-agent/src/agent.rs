//! The state that a host's computes share, and their reconciliation with etcd.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use branchline_log::LogClient;
use branchline_metadata::records::{
    BranchRecord, ComputeRecord, ComputeSpec, ComputeStatusRecord, DatabaseRecord, EndpointRecord,
};
use branchline_metadata::{Change, Record, TableCache, Transaction};
use branchline_node::NodeContext;
use branchline_page_protocol::{StartState, fetch_start_state};
use branchline_runtime::{PostgresInstallation, install_postgres};
use branchline_types::{BranchId, ComputeId, DatabaseId, Error, Lsn, Result, ResultExt};
use parking_lot::Mutex;
use tokio_util::task::TaskTracker;
use tracing::Instrument;

use crate::cache_memory::CacheMemory;
use crate::compute::Compute;
use crate::directory::{ServerDirectory, reset_directory};
use crate::hot_set::WarmingWindows;
use crate::installation::check_installation;
use crate::isolation::{PortAllocator, UserAllocator};
use crate::local_versions::VersionRegistry;
use crate::metrics::Metrics;
use crate::primary::Primary;
use crate::role::Assignment;
use crate::routes::RouteTable;
use crate::server_logs::ServerLogs;
use crate::start_queue::StartQueue;
use crate::storage_probes::StorageProbes;
use crate::unlogged::StagingRegistry;
use crate::{Config, run_blocking};

/// How long a call waits for a starting server.
const SERVER_WAIT_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Agent {
    pub context: NodeContext,
    pub log: LogClient,
    pub metrics: Metrics,
    pub cache_memory: CacheMemory,
    pub server_logs: ServerLogs,
    pub start_queue: StartQueue,
    pub warming_windows: Arc<WarmingWindows>,
    pub routes: RouteTable,
    pub storage_probes: StorageProbes,
    pub unlogged_stagings: StagingRegistry,
    pub local_versions: VersionRegistry,
    pub databases: TableCache<DatabaseRecord>,
    pub branches: TableCache<BranchRecord>,
    pub endpoints: TableCache<EndpointRecord>,
    pub assignments: TableCache<ComputeRecord>,
    pub default_installation: PostgresInstallation,
    /// The interface on which PostgreSQL servers listen.
    pub listen_address: IpAddr,
    pub ports: PortAllocator,
    /// Without TLS the agent is on loopback, possibly in a container that has few user IDs, and its servers share one.
    pub users: Option<UserAllocator>,
    servers_directory: PathBuf,
    /// Includes computes that are still stopping.
    computes: Mutex<HashMap<ComputeId, Arc<Compute>>>,
    supervisors: TaskTracker,
    accepted_programs: tokio::sync::Mutex<HashSet<(SystemTime, PathBuf)>>,
}

impl Agent {
    pub async fn start(context: NodeContext, listen_address: IpAddr, config: Config) -> Result<Arc<Self>> {
        let servers_directory = context.data_directory.join("servers");
        reset_directory(&servers_directory)?;
        let default_installation = match &config.postgres_directory {
            Some(path) => PostgresInstallation::open_directory(path)?,
            None => run_blocking(install_postgres).await?,
        };
        let metadata = &context.metadata;
        for status in metadata.list_records::<ComputeStatusRecord>(&()).await? {
            if status.node == context.name {
                let deletion = Transaction::new().delete_record::<ComputeStatusRecord>(&status.get_key());
                metadata.commit_transaction(deletion).await?;
            }
        }
        let log = LogClient::start(&context).await?;
        let metrics = Metrics::register(&mut context.metrics.lock());
        let shard_maps = metadata.watch_table().await?;
        let agent = Self {
            metrics,
            storage_probes: StorageProbes::new(log.clone(), context.rpc.clone(), shard_maps.clone()),
            cache_memory: CacheMemory::new(config.cache_memory_megabytes),
            server_logs: ServerLogs::default(),
            start_queue: StartQueue::new(std::thread::available_parallelism()?.get()),
            warming_windows: Arc::new(WarmingWindows::new(context.issue_node_credential())),
            routes: RouteTable { shard_maps, nodes: log.get_nodes().clone() },
            unlogged_stagings: StagingRegistry::default(),
            local_versions: VersionRegistry::default(),
            databases: metadata.watch_table().await?,
            branches: metadata.watch_table().await?,
            endpoints: metadata.watch_table().await?,
            assignments: metadata.watch_table().await?,
            ports: PortAllocator::new(listen_address, config.server_ports.clone()),
            users: context.tls.is_some().then(UserAllocator::new),
            log,
            context,
            default_installation,
            listen_address,
            servers_directory,
            computes: Mutex::default(),
            supervisors: TaskTracker::new(),
            accepted_programs: Default::default(),
        };
        if let Some(path) = &config.postgres_directory {
            agent.open_installation(path).await?;
        }
        Ok(Arc::new(agent))
    }

    /// Checks the build, unless it has passed since its last modification.
    pub async fn open_installation(&self, directory: &Path) -> Result<PostgresInstallation> {
        let installation = PostgresInstallation::open_directory(directory)?;
        let path = installation.get_program_path("postgres");
        let program = (path.metadata()?.modified()?, path);
        let mut accepted_programs = self.accepted_programs.lock().await;
        if !accepted_programs.contains(&program) {
            let (installation, directory) = (installation.clone(), self.create_server_directory()?);
            run_blocking(move || check_installation(&installation, &directory)).await?;
            accepted_programs.insert(program);
        }
        Ok(installation)
    }

    pub fn create_server_directory(&self) -> Result<ServerDirectory> {
        ServerDirectory::create(&self.servers_directory)
    }

    /// Returns the cache size of the branch's next production server.
    pub fn get_cache_bytes(&self, branch: BranchId) -> Option<u64> {
        let database = self.databases.get_record(&branch.get_database())?;
        Some(self.branches.get_record(&branch)?.cache_bytes.unwrap_or(database.cache_bytes))
    }

    pub async fn fetch_start_state(&self, branch: BranchId, lsn: Lsn) -> Result<StartState> {
        let credential = self.context.issue_node_credential();
        let fetch_state = move |routes: &_| fetch_start_state(routes, &credential, branch, lsn);
        let result = self.routes.call_page_servers(branch.get_database(), fetch_state).await;
        result.add_context(|| format!("reading the state of branch {branch} at {lsn}"))
    }

    /// Starts and stops computes as their records change. It never returns.
    pub async fn follow_assignments(self: &Arc<Self>) {
        let mut changes = self.assignments.subscribe_changes();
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
            compute.set_assignment(Assignment::from_record(record, compute.spec.id));
        }
        let Some(record) = record else { return };
        let is_new = |spec: &&ComputeSpec| spec.node == self.context.name && !computes.contains_key(&spec.id);
        let new_specs: Vec<_> = record.iterate_specs().filter(is_new).collect();
        for spec in new_specs {
            let (compute, requests) =
                Compute::new(branch, spec.clone(), Assignment::from_record(Some(record), spec.id));
            let compute = Arc::new(compute);
            computes.insert(spec.id, compute.clone());
            let agent = self.clone();
            let is_standing = record.standby.as_ref() == Some(spec);
            let versions = is_standing.then(|| self.local_versions.follow_branch(self, branch));
            let supervise = async move {
                compute.supervise_servers(&agent, requests, versions).await;
                agent.computes.lock().remove(&compute.spec.id);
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

    pub fn find_compute(&self, id: ComputeId) -> Result<Arc<Compute>> {
        let build_error = || Error::unavailable(format!("node {} does not run compute {id}", self.context.name));
        self.computes.lock().get(&id).cloned().ok_or_else(build_error)
    }

    /// Returns the branch's read-write server on this host, waiting briefly if it is starting.
    pub async fn get_primary(&self, branch: BranchId) -> Result<Arc<Primary>> {
        let computes: Vec<_> =
            self.computes.lock().values().filter(|compute| compute.branch == branch).cloned().collect();
        let build_error =
            || Error::unavailable(format!("node {} runs no server of branch {branch}", self.context.name));
        if computes.is_empty() {
            return Err(build_error());
        }
        let waits = computes.iter().map(|compute| Box::pin(compute.wait_for_primary()));
        let first_result = tokio::time::timeout(SERVER_WAIT_TIMEOUT, futures::future::select_all(waits)).await;
        first_result.map(|(primary, ..)| primary).map_err(|_| build_error())
    }
}
