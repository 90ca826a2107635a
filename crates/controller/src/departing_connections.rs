//! A connection that leaves a branch needs its server once more, to describe the composite types of its prepared statements.

use std::time::Duration;

use branchline_metadata::Versioned;
use branchline_metadata::records::{EndpointRecord, NodeRole};
use branchline_rpc::calls::gateway::{SyncRoute, WaitForFinalTypes};
use branchline_types::BranchId;
use futures::future::join_all;
use tokio::time::timeout;

use crate::controller::Controller;

const GATEWAY_TIMEOUT: Duration = Duration::from_secs(1);
/// The branch may be deleted because it cannot run a server.
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(10);

/// Must precede the deletion of `branch`, to which none of its database's `endpoints` points.
pub async fn wait_for_departures(controller: &Controller, branch: BranchId, endpoints: &[Versioned<EndpointRecord>]) {
    let wait_for_gateway = async |gateway| {
        for endpoint in endpoints.iter().filter(|endpoint| endpoint.unfenced_branches.contains(&branch)) {
            let (database, min_version) = (branch.get_database(), endpoint.version);
            let sync = SyncRoute { database, endpoint: endpoint.name.clone(), min_version };
            drop(controller.call_node(gateway, &sync, GATEWAY_TIMEOUT).await);
        }
        // A gateway of 0.2.0 answers with an error, and needs no description.
        while let Ok(true) = controller.call_node(gateway, &WaitForFinalTypes { branch }, GATEWAY_TIMEOUT).await {}
    };
    let nodes = controller.nodes.list_records(&());
    let gateways = nodes.iter().filter(|node| node.role == NodeRole::Gateway && node.is_reachable);
    if timeout(DEPARTURE_TIMEOUT, join_all(gateways.map(|gateway| wait_for_gateway(&gateway.name)))).await.is_err() {
        tracing::warn!(%branch, "deleting a branch that connections still need for the types of their statements");
    }
}
