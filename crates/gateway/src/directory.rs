//! Maps routes to servers from cached metadata, so known routes keep working while etcd is unreachable.
//!
//! An answer can be stale. That is safe, because a server refuses a wrong branch, a superseded route version, and every
//! statement once its lease has expired.

use std::collections::HashMap;
use std::time::Duration;

use branchline_metadata::records::{
    BranchNameRecord, ComputeRecord, ComputeState, ComputeStatusRecord, DatabaseNameRecord, EndpointRecord, NodeRecord,
    NodeRole,
};
use branchline_metadata::{Change, Metadata, Record, TableCache};
use branchline_node::NodeContext;
use branchline_rpc::calls::agent::GetRoleVerifier;
use branchline_rpc::calls::controller::EnsureCompute;
use branchline_rpc::calls::gateway::ServerAddress;
use branchline_rpc::{Call, RpcClient};
use branchline_types::{BranchId, ComputeId, DatabaseId, Error, NodeName, Result, Secret};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::route::RouteName;

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
const ENSURE_COMPUTE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Route {
    Branch(BranchId),
    Endpoint((DatabaseId, String)),
}

impl Route {
    pub fn get_database(&self) -> DatabaseId {
        match self {
            Self::Branch(branch) => branch.get_database(),
            Self::Endpoint((database, _)) => *database,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EndpointVersion {
    pub name: String,
    pub version: u64,
    pub is_read_only: bool,
}

/// Where a backend runs, and what it was told at its start. A connection moves whenever its route's target changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    pub branch: BranchId,
    pub endpoint: Option<EndpointVersion>,
    pub server: ServerAddress,
}

impl Target {
    pub fn is_read_only(&self) -> bool {
        self.endpoint.as_ref().is_some_and(|endpoint| endpoint.is_read_only)
    }
}

/// A swap's result, which applies until the caches show it.
struct Promotion {
    previous_compute: Option<ComputeId>,
    /// If the promotion fails, `previous_compute` restarts as another server.
    previous_server: Option<ServerAddress>,
    /// The cache has shown `server` as the replacement, so it will also show an abandonment.
    was_replacement: bool,
    server: ServerAddress,
}

pub struct Directory {
    own_name: NodeName,
    metadata: Metadata,
    rpc: RpcClient,
    database_names: TableCache<DatabaseNameRecord>,
    branch_names: TableCache<BranchNameRecord>,
    endpoints: TableCache<EndpointRecord>,
    computes: TableCache<ComputeRecord>,
    statuses: TableCache<ComputeStatusRecord>,
    nodes: TableCache<NodeRecord>,
    promotions: Mutex<HashMap<BranchId, Promotion>>,
    changed: Notify,
}

impl Directory {
    pub async fn load(context: &NodeContext) -> Result<Self> {
        let metadata = &context.metadata;
        Ok(Self {
            database_names: metadata.watch_table().await?,
            branch_names: metadata.watch_table().await?,
            endpoints: metadata.watch_table().await?,
            computes: metadata.watch_table().await?,
            statuses: metadata.watch_table().await?,
            nodes: metadata.watch_table().await?,
            own_name: context.name.clone(),
            metadata: metadata.clone(),
            rpc: context.rpc.clone(),
            promotions: Mutex::default(),
            changed: Notify::new(),
        })
    }

    /// Calls `notify` after each change that can alter a target of the database. It never returns.
    pub async fn follow_changes(&self, notify: impl Fn(DatabaseId)) {
        fn get_changed_key<R: Record>(change: Option<Change<R>>) -> R::Key {
            let (Change::Put(record) | Change::Delete(record)) = change.expect("the directory owns the cache");
            record.get_key()
        }
        let mut endpoints = self.endpoints.subscribe_changes();
        let mut computes = self.computes.subscribe_changes();
        let mut statuses = self.statuses.subscribe_changes();
        loop {
            let database = tokio::select! {
                change = endpoints.recv() => get_changed_key(change).0,
                change = computes.recv() => get_changed_key(change).get_database(),
                change = statuses.recv() => get_changed_key(change).0.get_database(),
            };
            self.promotions.lock().retain(|&branch, promotion| self.is_ahead_of_caches(branch, promotion));
            self.changed.notify_waiters();
            notify(database);
        }
    }

    /// A record that the cache lacks may have just been created, so etcd decides whether it exists.
    async fn find_record<R: Record>(&self, cache: &TableCache<R>, key: R::Key, name: &RouteName) -> Result<R> {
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
        let (RouteName::Branch { database, .. } | RouteName::Endpoint { database, .. }) = name;
        let database = self.find_record(&self.database_names, database.clone(), name).await?.id;
        Ok(match name {
            RouteName::Branch { branch, .. } => {
                Route::Branch(self.find_record(&self.branch_names, (database, branch.clone()), name).await?.id)
            }
            RouteName::Endpoint { endpoint, .. } => {
                Route::Endpoint(self.find_record(&self.endpoints, (database, endpoint.clone()), name).await?.get_key())
            }
        })
    }

    /// Returns `None` while the endpoint's new branch is getting its logins and sequences.
    fn resolve_route(&self, route: &Route) -> Result<Option<(BranchId, Option<EndpointVersion>)>> {
        match route {
            Route::Branch(branch) => Ok(Some((*branch, None))),
            Route::Endpoint(key) => {
                let record = self.endpoints.get_record(key);
                let record = record.ok_or_else(|| Error::not_found(format!("endpoint {:?} was deleted", key.1)))?;
                let endpoint =
                    EndpointVersion { name: key.1.clone(), version: record.version, is_read_only: record.is_read_only };
                Ok(record.get_pending_transfer().is_none().then_some((record.branch, Some(endpoint))))
            }
        }
    }

    /// Returns `None` while the route has no branch, or its branch has no running server.
    pub fn find_target(&self, route: &Route) -> Result<Option<Target>> {
        let Some((branch, endpoint)) = self.resolve_route(route)? else { return Ok(None) };
        Ok(self.find_server(branch).map(|server| Target { branch, endpoint, server }))
    }

    pub fn find_server(&self, branch: BranchId) -> Option<ServerAddress> {
        let promoted_server = self.promotions.lock().get(&branch).map(|promotion| promotion.server.clone());
        promoted_server.or_else(|| self.find_cached_server(branch))
    }

    fn get_primary(&self, branch: BranchId) -> Option<ComputeId> {
        self.computes.get_record(&branch).map(|compute| compute.primary.id)
    }

    fn get_state(&self, branch: BranchId) -> Option<(ComputeId, ComputeState)> {
        self.statuses.get_record(&(branch, self.get_primary(branch)?)).map(|status| (status.id, status.state.clone()))
    }

    pub fn is_start_queued(&self, route: &Route) -> bool {
        let Ok(Some((branch, _))) = self.resolve_route(route) else { return false };
        let status = self.get_primary(branch).and_then(|compute| self.statuses.get_record(&(branch, compute)));
        status.is_some_and(|status| status.is_queued)
    }

    fn find_cached_server(&self, branch: BranchId) -> Option<ServerAddress> {
        match self.get_state(branch)? {
            (compute, ComputeState::Running { address, pid, .. }) => Some(ServerAddress { compute, address, pid }),
            _ => None,
        }
    }

    fn is_ahead_of_caches(&self, branch: BranchId, promotion: &Promotion) -> bool {
        match self.get_primary(branch) {
            Some(primary) if primary == promotion.server.compute => self.find_cached_server(branch).is_none(),
            primary => {
                let has_restarted =
                    self.find_cached_server(branch).is_some_and(|server| Some(server) != promotion.previous_server);
                primary.is_some()
                    && primary == promotion.previous_compute
                    && !has_restarted
                    && (!promotion.was_replacement || self.is_replacement(branch, &promotion.server))
            }
        }
    }

    /// It is also true once the record names `server` as the primary, which can happen between two reads of the cache.
    fn is_replacement(&self, branch: BranchId, server: &ServerAddress) -> bool {
        self.computes.get_record(&branch).is_some_and(|record| {
            record.primary.id == server.compute
                || record.replacement.as_ref().is_some_and(|replacement| replacement.spec.id == server.compute)
        })
    }

    /// Returns false only if the metadata names the target's server as the primary. A promotion can be dropped at any time,
    /// so the reads must be in this order.
    pub fn may_be_standby(&self, target: &Target) -> bool {
        let has_promotion = self.promotions.lock().contains_key(&target.branch);
        has_promotion || self.find_cached_server(target.branch).as_ref() != Some(&target.server)
    }

    pub fn record_promotion(&self, branch: BranchId, server: ServerAddress) {
        let mut promotions = self.promotions.lock();
        let promotion = Promotion {
            previous_compute: self.get_primary(branch),
            previous_server: self.find_cached_server(branch),
            was_replacement: self.is_replacement(branch, &server),
            server,
        };
        if self.is_ahead_of_caches(branch, &promotion) {
            promotions.insert(branch, promotion);
            self.changed.notify_waiters();
        }
    }

    pub async fn wait_for_route_version(&self, key: &(DatabaseId, String), min_version: u64) -> Result<()> {
        let version = self.endpoints.wait_until(|cache| cache.get_record(key).filter(|e| e.version >= min_version));
        let build_error =
            |_| Error::unavailable(format!("version {min_version} of endpoint {:?} is not cached", key.1));
        timeout(LOOKUP_TIMEOUT, version).await.map(drop).map_err(build_error)
    }

    /// Returns when the route's target is not `target`, or the route is gone.
    pub async fn wait_for_other_target(&self, route: &Route, target: Option<&Target>) {
        loop {
            let changed = self.changed.notified();
            if !self.find_target(route).is_ok_and(|current| current.as_ref() == target) {
                return;
            }
            changed.await;
        }
    }

    /// Asks a controller for a server if the route's branch has none assigned.
    pub async fn request_server(&self, route: &Route) -> Result<()> {
        let (branch, _) = self.resolve_route(route)?.ok_or_else(|| Error::unavailable("the endpoint is moving"))?;
        if let Some(message) = self.get_state(branch).as_ref().and_then(|(_, state)| state.get_failure()) {
            return Err(Error::unavailable(format!("the branch's server failed to start: {message}")));
        }
        if self.get_primary(branch).is_none() {
            let mut controllers = self.nodes.list_records(&());
            controllers.retain(|node| node.role == NodeRole::Controller);
            controllers.shuffle(&mut rand::rng());
            let controller = controllers.iter().max_by_key(|node| node.is_reachable);
            let controller = controller.ok_or_else(|| Error::unavailable("the cluster has no controller"))?;
            self.rpc.send_call(&controller.control_address, &EnsureCompute { branch }, ENSURE_COMPUTE_TIMEOUT).await?;
        }
        Ok(())
    }

    pub fn is_draining(&self) -> bool {
        self.nodes.get_record(&self.own_name).is_some_and(|node| node.is_draining)
    }

    pub async fn wait_for_drain_state(&self, is_draining: bool) {
        self.nodes.wait_until(|_| (self.is_draining() == is_draining).then_some(())).await;
    }

    /// Returns once one gateway has answered true, or all have answered.
    pub async fn call_other_gateways(&self, call: &impl Call<Response = bool>, timeout: Duration) {
        let mut gateways = self.nodes.list_records(&());
        gateways.retain(|node| node.role == NodeRole::Gateway && node.name != self.own_name);
        let calls = gateways.iter().map(|node| self.rpc.send_call(&node.control_address, call, timeout));
        calls.collect::<FuturesUnordered<_>>().any(async |answer| answer == Ok(true)).await;
    }

    pub async fn fetch_verifier(&self, branch: BranchId, role: &str) -> Result<Option<Secret>> {
        self.call_agent(branch, &GetRoleVerifier { branch, role: role.to_owned() }).await
    }

    /// Calls the compute agent of the branch's primary server.
    pub async fn call_agent<C: Call>(&self, branch: BranchId, call: &C) -> Result<C::Response> {
        let agent = self.computes.get_record(&branch).and_then(|compute| self.nodes.get_record(&compute.primary.node));
        let agent = agent.ok_or_else(|| Error::unavailable("the branch has no compute agent"))?;
        self.rpc.send_call(&agent.control_address, call, LOOKUP_TIMEOUT).await
    }
}
