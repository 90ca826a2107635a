//! Finds the servers whose own port no gateway reaches, although the gateways reach their agent.
//!
//! Each probe makes a postmaster fork, so only a server to which a gateway has failed to connect is probed.

use std::collections::HashSet;
use std::time::Duration;

use branchline_metadata::records::{ComputeRecord, ComputeState, ComputeStatusRecord, NodeRole};
use branchline_node::ProbePath;
use branchline_rpc::calls::gateway::TakeFailedAddresses;
use branchline_types::{Error, NodeName, Result};
use futures::future::join_all;
use futures::{StreamExt, stream};
use rand::seq::IndexedRandom;

use super::list_reachable_nodes;
use crate::controller::Controller;
use crate::recent_faults::is_host_unusable;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_PROBES: usize = 64;

fn get_client_address(status: &ComputeStatusRecord) -> Option<&String> {
    match &status.state {
        ComputeState::Running { address, .. } | ComputeState::Replica { address, .. } => Some(address),
        _ => None,
    }
}

pub fn is_server_unreachable(controller: &Controller, status: &ComputeStatusRecord) -> bool {
    get_client_address(status).is_some_and(|address| controller.observations.blocked_addresses.lock().contains(address))
}

fn is_host_usable(controller: &Controller, name: &NodeName) -> bool {
    controller.nodes.get_record(name).is_some_and(|node| node.is_reachable && !is_host_unusable(&node))
}

async fn probe_from_node(controller: &Controller, node: &NodeName, address: &str) -> Option<bool> {
    controller.call_node(node, &ProbePath { address: address.to_owned() }, CALL_TIMEOUT).await.ok()?
}

/// Returns the result of each reachable gateway.
async fn probe_from_gateways(controller: &Controller, address: &str) -> Vec<Option<bool>> {
    let gateways = list_reachable_nodes(controller, NodeRole::Gateway);
    join_all(gateways.iter().map(|gateway| probe_from_node(controller, &gateway.name, address))).await
}

/// An overloaded postmaster's full backlog drops connections too, but also those of its own agent.
async fn is_address_blocked(controller: &Controller, host: &NodeName, address: &str) -> bool {
    let (results, own_result) =
        tokio::join!(probe_from_gateways(controller, address), probe_from_node(controller, host, address));
    own_result == Some(true) && !results.is_empty() && results.iter().all(|result| *result == Some(false))
}

/// Probes the addresses that gateways report, and those that were blocked at the previous call.
pub async fn update_blocked_addresses(controller: &Controller) {
    let gateways = list_reachable_nodes(controller, NodeRole::Gateway);
    let calls =
        gateways.iter().map(|gateway| controller.call_node(&gateway.name, &TakeFailedAddresses {}, CALL_TIMEOUT));
    let mut suspects: HashSet<_> = join_all(calls).await.into_iter().flatten().flatten().collect();
    suspects.extend(controller.observations.blocked_addresses.lock().iter().cloned());
    if suspects.is_empty() {
        return;
    }
    let mut servers = Vec::new();
    for status in controller.compute_statuses.list_records(&()) {
        let address = get_client_address(&status).filter(|address| suspects.contains(*address));
        if let Some(address) = address.filter(|_| is_host_usable(controller, &status.node)) {
            servers.push((status.node.clone(), address.clone()));
        }
    }
    let probes = stream::iter(servers)
        .map(|(host, address)| async move { is_address_blocked(controller, &host, &address).await.then_some(address) });
    let results: Vec<_> = probes.buffer_unordered(MAX_CONCURRENT_PROBES).collect().await;
    *controller.observations.blocked_addresses.lock() = results.into_iter().flatten().collect();
}

/// Tells whether a gateway reaches another server on `host`, or returns `None` if that has no other.
async fn probe_other_server(controller: &Controller, current: &ComputeRecord, host: &NodeName) -> Option<bool> {
    let mut statuses = controller.compute_statuses.list_records(&());
    statuses.retain(|status| {
        status.node == *host && status.id != current.get_primary().id && get_client_address(status).is_some()
    });
    let status = statuses.choose(&mut rand::rng())?.clone();
    Some(probe_from_gateways(controller, get_client_address(&status)?).await.contains(&Some(true)))
}

/// Returns those of `other_hosts` and the primary's own host on which its successor is likely to be reachable. It fails if
/// there is none, because a fault that all servers share must not end their open connections.
pub async fn select_reachable_hosts(
    controller: &Controller,
    current: &ComputeRecord,
    other_hosts: Vec<NodeName>,
) -> Result<Vec<NodeName>> {
    let own_host = &current.get_primary().node;
    let mut hosts = HashSet::<_>::from_iter(other_hosts.into_iter().chain([own_host.clone()]));
    hosts.retain(|host| is_host_usable(controller, host));
    let probes = hosts.into_iter().map(|host| async { (probe_other_server(controller, current, &host).await, host) });
    let results = join_all(probes).await;
    let has_failure = results.iter().any(|(result, _)| *result == Some(false));
    let is_candidate = |(result, host): &(Option<bool>, NodeName)| result.unwrap_or(host != own_host || !has_failure);
    let hosts: Vec<_> = results.into_iter().filter(is_candidate).map(|(_, host)| host).collect();
    if hosts.is_empty() {
        return Err(Error::unavailable("the server stays; no gateway can connect to the other hosts' servers either"));
    }
    Ok(hosts)
}
