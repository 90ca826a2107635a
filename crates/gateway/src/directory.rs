//! Maps routes to servers from cached metadata, so known routes keep working while etcd is unreachable.
//!
//! An answer can be stale. That is safe, because a server refuses a wrong branch, a superseded route version, and every
//! statement once its lease has expired.

use std::collections::HashMap;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use branchline_rpc::calls::gateway::ServerAddress;
use branchline_types::{BranchId, ComputeId, DatabaseId, Error, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::balancing::{Balancer, EndpointServers, Member, RunningReplica, Server};
use crate::route::WRITES_ENDPOINT;
use crate::upstream::Upstream;

pub const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
const REPLICA_LOGIN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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

/// A route, and one session's assignment among its servers.
pub struct SessionRoute {
    route: Route,
    /// `None` if only the primary will do.
    member: Option<Arc<Mutex<Member>>>,
}

impl Deref for SessionRoute {
    type Target = Route;

    fn deref(&self) -> &Route {
        &self.route
    }
}

impl SessionRoute {
    pub fn create_balanced(route: Route) -> Self {
        Self { route, member: Some(Arc::default()) }
    }

    /// The workers of `pg_dump --jobs` import their leader's snapshot, so they need its server.
    pub fn record_application(&self, application_name: &str) {
        self.update_member(|member| member.shares_snapshots = application_name == "pg_dump");
    }

    pub fn create_for_primary(route: Route) -> Self {
        Self { route, member: None }
    }

    fn update_member(&self, update: impl FnOnce(&mut Member)) {
        self.member.as_ref().inspect(|member| update(&mut member.lock()));
    }

    /// A pinned session stays on its server for as long as that serves its route.
    pub fn set_pinned(&self, is_pinned: bool, needs_primary: bool) {
        self.update_member(|member| (member.is_pinned, member.needs_primary) = (is_pinned, needs_primary));
    }

    pub fn is_pinned(&self) -> bool {
        self.member.as_ref().is_some_and(|member| member.lock().is_pinned)
    }

    pub fn needs_primary(&self) -> bool {
        self.member.as_ref().is_some_and(|member| member.lock().needs_primary)
    }

    pub fn describe_wait(&self) -> &'static str {
        match self.member.as_ref().is_some_and(|member| member.lock().is_registered) {
            true => "no replica is available, and the primary takes no further connection of this endpoint",
            false => "the branch's server is starting",
        }
    }

    /// Only a waiting session falls back to the primary.
    pub fn set_waiting(&self, is_waiting: bool) {
        self.update_member(|member| {
            (member.waiting_since, member.has_new_need) = (is_waiting.then(Instant::now), is_waiting)
        });
    }

    /// Returns when a login to a replica has taken too long. Each timeout doubles the next, so a slow login can complete.
    pub async fn wait_for_replica_timeout(&self) {
        let timeout_count = self.member.as_ref().map_or(0, |member| member.lock().timeout_count);
        tokio::time::sleep(REPLICA_LOGIN_TIMEOUT.saturating_mul(2_u32.saturating_pow(timeout_count))).await;
        self.update_member(|member| member.timeout_count += 1);
    }

    /// Applies until the session has its next backend.
    pub fn avoid_primary(&self) {
        self.update_member(|member| member.avoids_primary = true);
    }

    /// Returns true if the session's time slice on the primary of `branch` has ended. The caller must close that backend.
    pub fn release_primary(&self, branch: BranchId) -> bool {
        self.member.as_ref().is_some_and(|member| {
            let member = &mut *member.lock();
            let is_unassigned = member.is_registered && member.assignment.is_none();
            member.location.take_if(|location| is_unassigned && *location == Server::Primary(branch)).is_some()
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndpointVersion {
    pub name: String,
    pub version: u64,
    pub is_read_only: bool,
}

/// Where a backend runs, and what it was told at its start. A connection moves whenever its route's target changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    pub branch: BranchId,
    pub endpoint: Option<EndpointVersion>,
    pub server: ServerAddress,
    #[serde(default)]
    pub is_replica: bool,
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
    upstream: Upstream,
    promotions: Mutex<HashMap<BranchId, Promotion>>,
    changed: Notify,
    balancer: Balancer,
    max_fallback_count: usize,
}

impl Directory {
    pub fn new(upstream: Upstream, max_fallback_count: usize) -> Self {
        Self {
            upstream,
            promotions: Mutex::default(),
            changed: Notify::new(),
            balancer: Balancer::default(),
            max_fallback_count,
        }
    }

    /// Must follow each change of the upstream's endpoints or servers.
    pub fn record_change(&self) {
        self.promotions.lock().retain(|&branch, promotion| self.is_ahead_of_caches(branch, promotion));
        self.changed.notify_waiters();
    }

    async fn wait_until(&self, is_done: impl Fn() -> bool) {
        loop {
            let changed = self.changed.notified();
            if is_done() {
                return;
            }
            changed.await;
        }
    }

    /// Returns `None` while the endpoint's new branch is getting its logins and sequences.
    fn resolve_route(&self, route: &Route) -> Result<Option<(BranchId, Option<EndpointVersion>)>> {
        match route {
            Route::Branch(branch) => Ok(Some((*branch, None))),
            Route::Endpoint(key) => {
                let record = self.upstream.find_endpoint(key);
                let record = record.ok_or_else(|| Error::not_found(format!("endpoint {:?} was deleted", key.1)))?;
                let endpoint =
                    EndpointVersion { name: key.1.clone(), version: record.version, is_read_only: record.is_read_only };
                Ok((!record.has_pending_transfer).then_some((record.branch, Some(endpoint))))
            }
        }
    }

    pub fn find_branch(&self, route: &Route) -> Option<BranchId> {
        Some(self.resolve_route(route).ok()??.0)
    }

    /// Returns `None` while the route has no branch, or its branch has no running server.
    pub fn find_primary_target(&self, route: &Route) -> Result<Option<Target>> {
        let Some((branch, endpoint)) = self.resolve_route(route)? else { return Ok(None) };
        Ok(self.find_server(branch).map(|server| Target { branch, endpoint, server, is_replica: false }))
    }

    /// Like `find_primary_target`, unless the route has replicas. Then `None` can also mean that the session must wait.
    pub fn find_target(&self, route: &SessionRoute) -> Result<Option<Target>> {
        let Some((branch, endpoint)) = self.resolve_route(route)? else { return Ok(None) };
        let assignment = if let (Route::Endpoint(key), Some(member)) = (&route.route, &route.member)
            && endpoint.as_ref().is_some_and(|endpoint| endpoint.is_read_only)
            && let Some(servers) = self.find_endpoint_servers(key, branch)
        {
            self.balancer.find_assignment(key, &servers, member)
        } else {
            Some(Server::Primary(branch))
        };
        let (server, is_replica) = match assignment {
            Some(Server::Primary(_)) => (self.find_server(branch), false),
            Some(Server::Replica(server)) => (Some(server), true),
            None => return Ok(None),
        };
        Ok(server.map(|server| Target { branch, endpoint, server, is_replica }))
    }

    /// Returns `None` for an endpoint without replicas.
    fn find_endpoint_servers(&self, key: &(DatabaseId, String), branch: BranchId) -> Option<EndpointServers> {
        let has_replicas = self.upstream.find_endpoint(key)?.has_replicas;
        let mut replicas = self.upstream.list_replicas(branch);
        replicas.retain(|replica| replica.endpoint == key.1);
        if !has_replicas && replicas.is_empty() {
            return None;
        }
        let writes = self.upstream.find_endpoint(&(key.0, WRITES_ENDPOINT.to_owned()));
        let is_protected = has_replicas && writes.is_some_and(|writes| writes.branch == branch);
        Some(EndpointServers { branch, replicas, max_fallback_count: is_protected.then_some(self.max_fallback_count) })
    }

    /// Returns `None` if the target's replica no longer runs.
    pub fn find_replica(&self, target: &Target) -> Option<RunningReplica> {
        self.upstream.list_replicas(target.branch).into_iter().find(|replica| replica.server == target.server)
    }

    /// Records that the session has got a backend on `target`.
    pub fn record_arrival(&self, route: &SessionRoute, target: &Target) {
        let location = if let (Route::Endpoint(key), true) = (&route.route, target.is_replica) {
            self.balancer.record_outcome(key, &target.server, true);
            Server::Replica(target.server.clone())
        } else {
            Server::Primary(target.branch)
        };
        route.update_member(|member| {
            (member.location, member.arrival_time) = (Some(location), Some(Instant::now()));
            (member.avoids_primary, member.timeout_count) = (false, 0);
            member.was_refused &= !target.is_replica;
        });
    }

    pub fn record_replica_failure(&self, route: &SessionRoute, target: &Target) {
        if let Route::Endpoint(key) = &route.route {
            self.balancer.record_outcome(key, &target.server, false);
        }
        route.update_member(|member| {
            member.location.take_if(|location| *location == Server::Replica(target.server.clone()));
            (member.assignment, member.has_new_need, member.was_refused) = (None, true, true);
        });
    }

    /// Returns the endpoints whose sessions must be signalled.
    pub fn rebalance_sessions(&self) -> Vec<Route> {
        let keys = self
            .balancer
            .rebalance_pools(|key| self.find_endpoint_servers(key, self.upstream.find_endpoint(key)?.branch));
        if !keys.is_empty() {
            self.changed.notify_waiters();
        }
        keys.into_iter().map(Route::Endpoint).collect()
    }

    /// Tells whether the route has served no other branch since it pointed to `target`.
    pub fn has_stayed_at(&self, route: &Route, target: &Target) -> bool {
        let (Route::Endpoint(key), Some(endpoint)) = (route, &target.endpoint) else { return false };
        self.upstream.find_endpoint(key).is_some_and(|state| state.last_move_version <= endpoint.version)
    }

    pub fn find_server(&self, branch: BranchId) -> Option<ServerAddress> {
        let promoted_server = self.promotions.lock().get(&branch).map(|promotion| promotion.server.clone());
        promoted_server.or_else(|| self.find_cached_server(branch))
    }

    fn get_primary(&self, branch: BranchId) -> Option<ComputeId> {
        self.upstream.find_servers(branch).map(|servers| servers.primary)
    }

    pub fn is_start_queued(&self, route: &Route) -> bool {
        let Ok(Some((branch, _))) = self.resolve_route(route) else { return false };
        self.upstream.find_servers(branch).is_some_and(|servers| servers.is_queued)
    }

    fn find_cached_server(&self, branch: BranchId) -> Option<ServerAddress> {
        self.upstream.find_servers(branch)?.running_server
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
        let servers = self.upstream.find_servers(branch);
        servers.is_some_and(|servers| servers.primary == server.compute || servers.replacement == Some(server.compute))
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

    pub async fn wait_for_route_version(
        &self,
        key: &(DatabaseId, String),
        min_version: u64,
        duration: Duration,
    ) -> Result<()> {
        let version = self
            .wait_until(|| self.upstream.find_endpoint(key).is_some_and(|endpoint| endpoint.version >= min_version));
        let build_error =
            |_| Error::unavailable(format!("version {min_version} of endpoint {:?} is not cached", key.1));
        timeout(duration, version).await.map_err(build_error)
    }

    /// Returns when the route's target is not `target`, or the route is gone.
    pub async fn wait_for_other_target(&self, route: &SessionRoute, target: Option<&Target>) {
        self.wait_until(|| !self.find_target(route).is_ok_and(|current| current.as_ref() == target)).await
    }

    /// Asks a controller for a server if the route's branch has none assigned.
    pub async fn request_server(&self, route: &Route) -> Result<()> {
        let (branch, _) = self.resolve_route(route)?.ok_or_else(|| Error::unavailable("the endpoint is moving"))?;
        match self.upstream.find_servers(branch).map(|servers| servers.failure) {
            None => self.upstream.start_server(branch).await,
            Some(None) => Ok(()),
            Some(Some(message)) => Err(Error::unavailable(format!("the branch's server failed to start: {message}"))),
        }
    }
}
