//! Where a gateway gets its routes and its permission to open backends.

use std::sync::Arc;

use branchline_rpc::calls::gateway::ServerAddress;
use branchline_session_protocol::SessionKey;
use branchline_types::{BranchId, ComputeId, DatabaseId, Result};
use serde::{Deserialize, Serialize};

use crate::balancing::RunningReplica;
use crate::cluster::Cluster;
use crate::directory::{Route, Target};
use crate::local::Uplink;
use crate::local::calls::{AuthorizeBackend, StartServer};
use crate::protocol::SqlResult;
use crate::route::{ENDPOINT_SETTING, RouteName, StartupParameters};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct EndpointState {
    pub branch: BranchId,
    pub version: u64,
    /// As in `EndpointRecord`.
    pub last_move_version: u64,
    pub is_read_only: bool,
    /// `branch` is still getting the endpoint's logins and sequences.
    pub has_pending_transfer: bool,
    /// Replicas are requested, whether or not any runs.
    #[serde(default)]
    pub has_replicas: bool,
}

/// The fields after `replacement` describe the primary.
#[derive(Clone, Serialize, Deserialize)]
pub struct BranchServers {
    /// Only in the copy for a local gateway.
    #[serde(default)]
    pub replicas: Vec<RunningReplica>,
    pub primary: ComputeId,
    pub replacement: Option<ComputeId>,
    pub running_server: Option<ServerAddress>,
    pub is_queued: bool,
    pub failure: Option<String>,
}

/// What follows the client's parameters in a backend's startup packet.
#[derive(Serialize, Deserialize)]
pub struct BackendGrant {
    pub settings: Vec<(String, String)>,
    /// The report token, or a ticket.
    pub proof: String,
    /// Never leaves a node.
    #[serde(skip)]
    pub session_key: Option<SessionKey>,
}

#[derive(Clone)]
pub enum Upstream {
    /// This gateway is a node.
    Cluster(Arc<Cluster>),
    /// This is a local gateway.
    Uplink(Arc<Uplink>),
}

impl Upstream {
    pub fn find_cluster(&self) -> Option<&Arc<Cluster>> {
        match self {
            Self::Cluster(cluster) => Some(cluster),
            Self::Uplink(_) => None,
        }
    }

    pub fn is_draining(&self) -> bool {
        self.find_cluster().is_some_and(|cluster| cluster.is_draining())
    }

    /// A local gateway never drains.
    pub async fn wait_for_drain_state(&self, is_draining: bool) {
        match self {
            Self::Cluster(cluster) => cluster.wait_for_drain_state(is_draining).await,
            Self::Uplink(_) if is_draining => std::future::pending().await,
            Self::Uplink(_) => {}
        }
    }

    pub async fn resolve_name(&self, name: &RouteName) -> Result<Route> {
        match self {
            Self::Cluster(cluster) => cluster.resolve_name(name).await,
            Self::Uplink(uplink) => uplink.resolve_name(name).await,
        }
    }

    pub fn find_endpoint(&self, key: &(DatabaseId, String)) -> Option<EndpointState> {
        match self {
            Self::Cluster(cluster) => cluster.find_endpoint(key),
            Self::Uplink(uplink) => uplink.routes.borrow().get(&key.0)?.endpoints.get(&key.1).copied(),
        }
    }

    /// Returns `None` if the branch has no server assigned.
    pub fn find_servers(&self, branch: BranchId) -> Option<BranchServers> {
        match self {
            Self::Cluster(cluster) => cluster.find_servers(branch),
            Self::Uplink(uplink) => uplink.routes.borrow().get(&branch.get_database())?.branches.get(&branch).cloned(),
        }
    }

    pub fn list_replicas(&self, branch: BranchId) -> Vec<RunningReplica> {
        match self {
            Self::Cluster(cluster) => cluster.list_replicas(branch),
            Self::Uplink(_) => self.find_servers(branch).map(|servers| servers.replicas).unwrap_or_default(),
        }
    }

    pub async fn start_server(&self, branch: BranchId) -> Result<()> {
        match self {
            Self::Cluster(cluster) => cluster.start_server(branch).await,
            Self::Uplink(uplink) => uplink.send_call(&StartServer { branch }).await,
        }
    }

    pub async fn authorize_backend(&self, target: &Target, parameters: &StartupParameters) -> SqlResult<BackendGrant> {
        match self {
            Self::Cluster(cluster) => {
                let key = SessionKey::derive_for_branch(&cluster.secret, target.branch);
                let proof = key.derive_report_token().format_hex();
                Ok(BackendGrant { settings: list_route_settings(target), proof, session_key: Some(key) })
            }
            Self::Uplink(uplink) => {
                uplink.send_call(&AuthorizeBackend { target: target.clone(), parameters: parameters.clone() }).await?
            }
        }
    }
}

/// A branch's route has an empty endpoint, which overrides any that the client's `options` name.
pub fn list_route_settings(target: &Target) -> Vec<(String, String)> {
    let endpoint_name = target.endpoint.as_ref().map(|endpoint| endpoint.name.clone()).unwrap_or_default();
    let mut settings = vec![("branchline.branch_id", target.branch.to_string()), (ENDPOINT_SETTING, endpoint_name)];
    if let Some(endpoint) = &target.endpoint {
        settings.push(("branchline.route_version", endpoint.version.to_string()));
        settings.push(("branchline.read_only", if endpoint.is_read_only { "on" } else { "off" }.to_owned()));
    }
    settings.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
}
