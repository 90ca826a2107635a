//! Moves endpoints between branches.
//!
//! A gateway that is cut off from etcd keeps its old routes, so a change is complete only when the previous branch's
//! server rejects the old route version, or is fenced. Until then the record lists that branch as unfenced.

use std::time::Duration;

use branchline_metadata::records::{ComputeRecord, DatabaseRecord, EndpointRecord, NodeRole};
use branchline_metadata::{Transaction, Versioned};
use branchline_rpc::calls::agent::FenceRoute;
use branchline_rpc::calls::gateway::SyncRoute;
use branchline_types::{BranchId, Error, Result};
use futures::future::join_all;

use crate::controller::{Controller, retry_until_timeout};
use crate::placement::Priority;
use crate::request::RequestId;
use crate::{computes, names};

pub const WRITES_ENDPOINT: &str = "writes";
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(1);
/// A server that does not confirm a route change within this time is fenced and restarted.
const AGENT_TIMEOUT: Duration = Duration::from_secs(3);

pub async fn find_endpoint(
    controller: &Controller,
    database: &DatabaseRecord,
    name: &str,
) -> Result<Versioned<EndpointRecord>> {
    names::validate_name("endpoint", name)?;
    controller.metadata.get_record(&(database.id, name.to_owned())).await?.ok_or_else(|| {
        Error::not_found(format!(
            "database {0} has no endpoint {name}; see `branchline endpoint list {0}`",
            database.name
        ))
    })
}

/// Starts the branch's server, and then routes the endpoint to it.
pub async fn set_endpoint(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    name: &str,
    branch_name: &str,
) -> Result<()> {
    let build_transaction = || async {
        find_endpoint(controller, database, name).await?;
        let branch = names::find_branch(controller, database, branch_name).await?;
        computes::assign_compute(controller, branch.id, Priority::Production).await?;
        computes::wait_for_compute(controller, branch.id).await?;
        let current = find_endpoint(controller, database, name).await?;
        let mut endpoint = current.value.clone();
        if endpoint.branch != branch.id {
            endpoint.unfenced_branches.push(endpoint.branch);
            endpoint.unfenced_branches.retain(|unfenced| *unfenced != branch.id);
            endpoint.branch = branch.id;
            endpoint.version += 1;
        }
        let transaction = Transaction::new().require_unchanged(&current).put_record(&endpoint);
        Ok((transaction.require_unchanged(&branch).put_record(&branch.value), ()))
    };
    request.commit_once(controller, &format!("route-{name}"), build_transaction).await?;
    complete_route_change(controller, &find_endpoint(controller, database, name).await?.value).await
}

pub async fn complete_route_change(controller: &Controller, endpoint: &EndpointRecord) -> Result<()> {
    if endpoint.unfenced_branches.is_empty() {
        return Ok(());
    }
    // Gateways go first, so that their clients move without meeting the fence.
    let database = endpoint.branch.get_database();
    let sync = SyncRoute { database, endpoint: endpoint.name.clone(), min_version: endpoint.version };
    let nodes = controller.nodes.list_records(&());
    let gateways = nodes.iter().filter(|node| node.role == NodeRole::Gateway && node.is_reachable);
    for result in join_all(gateways.map(|gateway| controller.call_node(&gateway.name, &sync, GATEWAY_TIMEOUT))).await {
        if let Err(error) = result {
            tracing::warn!(%error, endpoint = endpoint.name, "a gateway did not confirm a route change");
        }
    }
    for branch in &endpoint.unfenced_branches {
        fence_route(controller, endpoint, *branch).await?;
    }
    let clear_unfenced = |current: &mut EndpointRecord| {
        if current.version == endpoint.version {
            current.unfenced_branches.clear();
        }
        Ok(())
    };
    controller.metadata.update_record(&(database, endpoint.name.clone()), clear_unfenced).await.map(drop)
}

async fn fence_route(controller: &Controller, endpoint: &EndpointRecord, branch: BranchId) -> Result<()> {
    let fence = FenceRoute { branch, endpoint: endpoint.name.clone(), min_version: endpoint.version };
    match retry_until_timeout(AGENT_TIMEOUT, || computes::call_agent(controller, branch, &fence, AGENT_TIMEOUT)).await {
        Ok(Some(())) => return Ok(()),
        Ok(None) => {}
        Err(error) => {
            tracing::warn!(%error, %branch, "fencing a server that did not confirm a route change");
            // Without its assignment the server cannot open another epoch. Its successor loads the current routes.
            controller.metadata.commit_transaction(Transaction::new().delete_record::<ComputeRecord>(&branch)).await?;
        }
    }
    controller.log.fence_branch(branch).await.map(drop)
}
