//! What only a gateway that is a node has: etcd's records, calls to other nodes, and the cluster's secret.

use std::fmt::Display;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use branchline_metadata::records::{
    BranchNameRecord, ComputeRecord, ComputeState, ComputeStatusRecord, DatabaseNameRecord, DatabaseRecord,
    EndpointRecord, GatewayTokenRecord, NodeRecord, NodeRole, Replica, ReplicaSetRecord,
};
use branchline_metadata::{BackupProgress, Change, Metadata, Record, TableCache};
use branchline_node::{NodeContext, probe_path};
use branchline_rpc::calls::ProbeNode;
use branchline_rpc::calls::controller::EnsureCompute;
use branchline_rpc::calls::gateway::{HostPath, ServerAddress, SyncBranchName};
use branchline_rpc::{Call, RpcClient};
use branchline_types::{BranchId, DatabaseId, Error, NodeName, Result, ResultExt, Secret};
use futures::stream::{self, FuturesUnordered};
use futures::{Stream, StreamExt};
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use crate::balancing::RunningReplica;
use crate::directory::{LOOKUP_TIMEOUT, Route, Target};
use crate::failed_addresses::FailedAddresses;
use crate::route::RouteName;
use crate::upstream::{BranchServers, EndpointState};

const ENSURE_COMPUTE_TIMEOUT: Duration = Duration::from_secs(30);
const HOST_PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// Also the timeout of each probe.
const ISOLATION_PROBE_INTERVAL: Duration = Duration::from_secs(2);
const BACKUP_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Cluster {
    pub secret: Secret,
    pub databases: TableCache<DatabaseRecord>,
    pub endpoints: TableCache<EndpointRecord>,
    pub gateway_tokens: TableCache<GatewayTokenRecord>,
    pub failed_addresses: FailedAddresses,
    own_name: NodeName,
    metadata: Metadata,
    rpc: RpcClient,
    database_names: TableCache<DatabaseNameRecord>,
    branch_names: TableCache<BranchNameRecord>,
    computes: TableCache<ComputeRecord>,
    statuses: TableCache<ComputeStatusRecord>,
    replica_sets: TableCache<ReplicaSetRecord>,
    nodes: TableCache<NodeRecord>,
    was_registered: AtomicBool,
    is_isolated: AtomicBool,
    backup_progress: BackupProgress,
}

fn subscribe_keys<R: Record>(cache: &TableCache<R>) -> impl Stream<Item = R::Key> + use<R> {
    let mut changes = cache.subscribe_changes();
    stream::poll_fn(move |context| changes.poll_recv(context))
        .map(|(Change::Put(record) | Change::Delete(record))| record.get_key())
}

impl Cluster {
    pub async fn load(context: &NodeContext) -> Result<Self> {
        let metadata = &context.metadata;
        Ok(Self {
            secret: context.cluster_secret.clone(),
            databases: metadata.watch_table().await?,
            endpoints: metadata.watch_table().await?,
            gateway_tokens: metadata.watch_table().await?,
            failed_addresses: FailedAddresses::default(),
            own_name: context.name.clone(),
            metadata: metadata.clone(),
            rpc: context.rpc.clone(),
            database_names: metadata.watch_table().await?,
            branch_names: metadata.watch_table().await?,
            computes: metadata.watch_table().await?,
            statuses: metadata.watch_table().await?,
            replica_sets: metadata.watch_table().await?,
            nodes: metadata.watch_table().await?,
            was_registered: AtomicBool::new(false),
            is_isolated: AtomicBool::new(false),
            backup_progress: BackupProgress::start(metadata).await?,
        })
    }

    /// Yields an endpoint or a branch after each change of its state, its servers or its replicas. It never ends.
    pub fn subscribe_changes(&self) -> impl Stream<Item = Route> + Unpin + use<> {
        let branches = stream::select(subscribe_keys(&self.computes), subscribe_keys(&self.statuses).map(|key| key.0));
        let computes = self.computes.clone();
        let replicated_branches = subscribe_keys(&self.nodes).flat_map(move |node| {
            let mut records = computes.list_records(&());
            records.retain(|record| record.iterate_replicas().any(|replica| replica.spec.node == node));
            stream::iter(records.iter().map(|record| record.branch).collect::<Vec<_>>())
        });
        let endpoints = stream::select(subscribe_keys(&self.endpoints), subscribe_keys(&self.replica_sets));
        stream::select(endpoints.map(Route::Endpoint), stream::select(branches, replicated_branches).map(Route::Branch))
    }

    /// Returns the database's endpoints, and its branches that have a server assigned.
    pub fn list_routes(&self, database: DatabaseId) -> Vec<Route> {
        let endpoints =
            self.endpoints.list_records(&database).into_iter().map(|record| Route::Endpoint(record.get_key()));
        endpoints
            .chain(self.computes.list_records(&database).iter().map(|record| Route::Branch(record.branch)))
            .collect()
    }

    pub fn find_endpoint(&self, key: &(DatabaseId, String)) -> Option<EndpointState> {
        self.endpoints.get_record(key).map(|record| EndpointState {
            branch: record.branch,
            version: record.version,
            last_move_version: record.last_move_version,
            is_read_only: record.is_read_only,
            has_pending_transfer: record.get_pending_transfer().is_some(),
            has_replicas: record.is_read_only
                && self.replica_sets.get_record(key).is_some_and(|set| set.replica_count > 0),
        })
    }

    pub fn find_servers(&self, branch: BranchId) -> Option<BranchServers> {
        let record = self.computes.get_record(&branch)?;
        let compute = record.get_primary().id;
        let status = self.statuses.get_record(&(branch, compute));
        let state = status.as_ref().map(|status| &status.state);
        Some(BranchServers {
            replicas: Vec::new(),
            primary: compute,
            replacement: record.get_replacement().map(|replacement| replacement.spec.id),
            running_server: match state {
                Some(ComputeState::Running { address, pid, .. }) => {
                    Some(ServerAddress { compute, address: address.clone(), pid: *pid })
                }
                _ => None,
            },
            is_queued: status.as_ref().is_some_and(|status| status.is_queued),
            failure: state.and_then(ComputeState::get_failure).map(ToString::to_string),
        })
    }

    pub fn list_replicas(&self, branch: BranchId) -> Vec<RunningReplica> {
        let find_running = |replica: &Replica| {
            let status = self.statuses.get_record(&(branch, replica.spec.id))?;
            let ComputeState::Replica { address, pid, .. } = &status.state else { return None };
            Some(RunningReplica {
                endpoint: replica.endpoint.clone(),
                server: ServerAddress { compute: replica.spec.id, address: address.clone(), pid: *pid },
                is_retiring: replica.retirement_deadline.is_some(),
                is_reachable: self.nodes.get_record(&replica.spec.node).is_some_and(|node| node.is_reachable),
            })
        };
        let record = self.computes.get_record(&branch);
        record.iter().flat_map(|record| record.iterate_replicas()).filter_map(find_running).collect()
    }

    pub async fn start_server(&self, branch: BranchId) -> Result<()> {
        let mut controllers = self.nodes.list_records(&());
        controllers.retain(|node| node.role == NodeRole::Controller);
        controllers.shuffle(&mut rand::rng());
        let controller = controllers.iter().max_by_key(|node| node.is_reachable);
        let controller = controller.ok_or_else(|| Error::unavailable("the cluster has no controller"))?;
        self.rpc.send_call(&controller.control_address, &EnsureCompute { branch }, ENSURE_COMPUTE_TIMEOUT).await?;
        Ok(())
    }

    /// A record that the cache lacks may have just been created, so etcd decides whether it exists.
    pub async fn find_record<R: Record>(&self, cache: &TableCache<R>, key: R::Key, name: impl Display) -> Result<R> {
        let lookup = async {
            if cache.get_record(&key).is_none() && self.metadata.get_record::<R>(&key).await?.is_none() {
                return Err(Error::not_found(format!("{name} does not exist")));
            }
            Ok(cache.wait_until(|cache| cache.get_record(&key)).await.value.clone())
        };
        let build_error = |_| Error::unavailable(format!("{name} is not cached, and etcd does not answer"));
        timeout(LOOKUP_TIMEOUT, lookup).await.map_err(build_error)?
    }

    pub async fn resolve_name(&self, name: &RouteName) -> Result<Route> {
        let database = self.find_record(&self.database_names, name.get_database().clone(), name).await?.id;
        Ok(match name {
            RouteName::Branch { branch, .. } => {
                Route::Branch(self.find_record(&self.branch_names, (database, branch.clone()), name).await?.id)
            }
            RouteName::Endpoint { endpoint, .. } => {
                Route::Endpoint(self.find_record(&self.endpoints, (database, endpoint.clone()), name).await?.get_key())
            }
        })
    }

    pub async fn sync_branch_name(&self, SyncBranchName { name, previous_branch }: SyncBranchName) -> Result<()> {
        let key = (previous_branch.get_database(), name);
        let change = (self.branch_names)
            .wait_until(|cache| cache.get_record(&key).is_none_or(|record| record.id != previous_branch).then_some(()));
        timeout(LOOKUP_TIMEOUT, change).await.map_err(|_| Error::unavailable("the branch's new record is not cached"))
    }

    pub fn is_token_branch(&self, database: DatabaseId, name: &str) -> bool {
        self.branch_names.get_record(&(database, name.to_owned())).is_some_and(|record| record.has_owner)
    }

    /// Returns once the metadata backup has the database and the branch of a resolved `name`, if it accepts writes. An
    /// endpoint's later branches are in the backup before their transfers end.
    pub async fn wait_for_backup(&self, name: &RouteName) -> Result<()> {
        let build_error = || Error::not_found(format!("{name} does not exist"));
        let database = self.database_names.get_record(name.get_database()).ok_or_else(build_error)?;
        let revision = match name {
            RouteName::Branch { branch, .. } => {
                let record = self.branch_names.get_record(&(database.id, branch.clone())).ok_or_else(build_error)?;
                record.revision.max(database.revision)
            }
            RouteName::Endpoint { endpoint, .. } => match self.find_endpoint(&(database.id, endpoint.clone())) {
                Some(endpoint) if endpoint.is_read_only => return Ok(()),
                _ => database.revision,
            },
        };
        self.backup_progress.wait_for_revision(revision, BACKUP_TIMEOUT).await.add_context(|| format!("{name} is new"))
    }

    /// A removed gateway stays drained, because no swap or route change waits for it.
    pub fn is_draining(&self) -> bool {
        let node = self.nodes.get_record(&self.own_name);
        let was_registered = self.was_registered.fetch_or(node.is_some(), SeqCst);
        node.map_or(was_registered, |node| node.is_draining)
    }

    pub async fn wait_for_drain_state(&self, is_draining: bool) {
        self.nodes.wait_until(|_| (self.is_draining() == is_draining).then_some(())).await;
    }

    /// Tells whether neither etcd nor any compute agent answers, so that this gateway has neither routes nor verifiers.
    pub fn is_isolated(&self) -> bool {
        self.is_isolated.load(SeqCst)
    }

    /// Keeps `is_isolated` current, and never returns. One failed probe can result from a pause of this process.
    pub async fn probe_isolation(&self) {
        let mut has_failed = false;
        loop {
            let has_answer = self.probe_cluster().await;
            let had_failed = std::mem::replace(&mut has_failed, !has_answer);
            self.is_isolated.store(had_failed && has_failed, SeqCst);
            if has_answer || had_failed {
                sleep(ISOLATION_PROBE_INTERVAL).await;
            }
        }
    }

    async fn probe_cluster(&self) -> bool {
        let read = timeout(ISOLATION_PROBE_INTERVAL, self.metadata.get_record::<NodeRecord>(&self.own_name)).await;
        if let Ok(Ok(_)) = read {
            return true;
        }
        let mut agents = self.nodes.list_records(&());
        agents.retain(|node| node.role == NodeRole::ComputeAgent);
        let probes =
            agents.iter().map(|node| self.rpc.send_call(&node.control_address, &ProbeNode, ISOLATION_PROBE_INTERVAL));
        probes.collect::<FuturesUnordered<_>>().any(async |answer| answer.is_ok()).await
    }

    /// Returns once one gateway has answered true, or all have answered.
    pub async fn call_other_gateways(&self, call: &impl Call<Response = bool>, timeout: Duration) {
        let mut gateways = self.nodes.list_records(&());
        gateways.retain(|node| node.role == NodeRole::Gateway && node.name != self.own_name);
        let calls = gateways.iter().map(|node| self.rpc.send_call(&node.control_address, call, timeout));
        calls.collect::<FuturesUnordered<_>>().any(async |answer| answer == Ok(true)).await;
    }

    pub async fn call_node<C: Call>(&self, name: &NodeName, call: &C) -> Result<C::Response> {
        let node = self.nodes.get_record(name).ok_or_else(|| Error::not_found(format!("node {name} is unknown")))?;
        self.rpc.send_call(&node.control_address, call, LOOKUP_TIMEOUT).await
    }

    pub async fn probe_host_path(&self, name: &NodeName) -> Result<HostPath> {
        let node = self.nodes.get_record(name).ok_or_else(|| Error::not_found(format!("node {name} is unknown")))?;
        let address = &node.control_address;
        match probe_path(address).await {
            None => Err(Error::unavailable(format!("the gateway cannot open a socket for {address}"))),
            Some(false) => Ok(HostPath::Disconnected),
            Some(true) => match self.rpc.send_call(address, &ProbeNode, HOST_PROBE_TIMEOUT).await {
                Ok(_) => Ok(HostPath::Answers),
                Err(_) => Ok(HostPath::AcceptsConnections),
            },
        }
    }

    /// Calls the compute agent of the target's server, which a swap promotes before the metadata names it as the primary.
    pub async fn call_agent<C: Call>(&self, target: &Target, call: &C) -> Result<C::Response> {
        let agent = self.computes.get_record(&target.branch).and_then(|record| {
            let replacement = record.get_replacement().map(|replacement| &replacement.spec);
            let spec = replacement.filter(|spec| spec.id == target.server.compute).unwrap_or(record.get_primary());
            self.nodes.get_record(&spec.node)
        });
        let agent = agent.ok_or_else(|| Error::unavailable("the branch has no compute agent"))?;
        self.rpc.send_call(&agent.control_address, call, LOOKUP_TIMEOUT).await
    }
}
