//! What a local gateway and its cluster gateway exchange, besides the calls of swaps and route changes.
//!
//! An inner `SqlResult` is an error for the client.

use branchline_rpc::define_call;
use branchline_types::{BranchId, DatabaseId, Secret};
use serde::{Deserialize, Serialize};

use crate::directory::{Route, Target};
use crate::protocol::SqlResult;
use crate::route::{RouteName, StartupParameters};
use crate::scram::RoleKeys;
use crate::upstream::{BackendGrant, BranchServers, EndpointState};

/// Takes the place of a startup packet's protocol version. PostgreSQL's own request codes end at 80,877,104.
pub const ATTACH_REQUEST_CODE: u32 = 80_877_200;

/// The answer is `ReadyForQuery`, after which the connection is a link, or `ErrorResponse`.
#[derive(Serialize, Deserialize)]
pub struct AttachRequest {
    pub protocol_version: u32,
    pub token: Secret,
}

/// Also follows the route's database.
#[derive(Serialize, Deserialize)]
pub struct ResolveRoute {
    pub name: RouteName,
}
define_call!(ResolveRoute => Route);

/// Makes the cluster gateway send the database's routes, their changes, and the calls of its swaps.
#[derive(Serialize, Deserialize)]
pub struct FollowDatabase {
    pub database: DatabaseId,
}
define_call!(FollowDatabase => ());

#[derive(Serialize, Deserialize)]
pub struct StartServer {
    pub branch: BranchId,
}
define_call!(StartServer => ());

/// Returns the exchange's ID and the server's first SCRAM message.
#[derive(Serialize, Deserialize)]
pub struct StartAuthentication {
    pub route: Route,
    pub parameters: StartupParameters,
    pub mechanism: Vec<u8>,
    pub client_first: Vec<u8>,
}
define_call!(StartAuthentication => SqlResult<(u64, String)>);

/// Returns the keys and the server's final SCRAM message, or `None` for a wrong password.
#[derive(Serialize, Deserialize)]
pub struct FinishAuthentication {
    pub exchange_id: u64,
    pub client_final: Vec<u8>,
}
define_call!(FinishAuthentication => SqlResult<Option<(RoleKeys, String)>>);

#[derive(Serialize, Deserialize)]
pub struct AuthorizeBackend {
    pub target: Target,
    pub parameters: StartupParameters,
}
define_call!(AuthorizeBackend => SqlResult<BackendGrant>);

#[derive(Serialize, Deserialize)]
pub enum RouteUpdate {
    Endpoint(String, Option<EndpointState>),
    Branch(BranchId, Option<BranchServers>),
}

/// To the local gateway, one call at a time.
#[derive(Serialize, Deserialize)]
pub struct UpdateRoutes {
    pub database: DatabaseId,
    /// `updates` has all of the database's routes.
    pub is_snapshot: bool,
    pub updates: Vec<RouteUpdate>,
}
define_call!(UpdateRoutes => ());
