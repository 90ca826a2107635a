//! Maps routes to servers from cached metadata, so known routes keep working while etcd is unreachable.
//!
//! An answer can be stale. That is safe, because a server refuses a wrong branch, a superseded route version, and every
//! statement once its lease has expired.

use std::collections::HashMap;
use std::time::Duration;

use branchline_rpc::calls::gateway::ServerAddress;
use branchline_types::{BranchId, ComputeId, DatabaseId, Error, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::upstream::Upstream;

pub const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);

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
}

impl Directory {
    pub fn new(upstream: Upstream) -> Self {
        Self { upstream, promotions: Mutex::default(), changed: Notify::new() }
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

    /// Returns `None` while the route has no branch, or its branch has no running server.
    pub fn find_target(&self, route: &Route) -> Result<Option<Target>> {
        let Some((branch, endpoint)) = self.resolve_route(route)? else { return Ok(None) };
        Ok(self.find_server(branch).map(|server| Target { branch, endpoint, server }))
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

    pub async fn wait_for_route_version(&self, key: &(DatabaseId, String), min_version: u64) -> Result<()> {
        let version = self
            .wait_until(|| self.upstream.find_endpoint(key).is_some_and(|endpoint| endpoint.version >= min_version));
        let build_error =
            |_| Error::unavailable(format!("version {min_version} of endpoint {:?} is not cached", key.1));
        timeout(LOOKUP_TIMEOUT, version).await.map_err(build_error)
    }

    /// Returns when the route's target is not `target`, or the route is gone.
    pub async fn wait_for_other_target(&self, route: &Route, target: Option<&Target>) {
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
