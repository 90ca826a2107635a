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
    let mut addresses: HashSet<_> = results.into_iter().flatten().collect();
    let hosts = list_reachable_nodes(controller, NodeRole::ComputeAgent).into_iter().map(|node| node.name).collect();
    // A fault that all servers share must not end their open connections.
    if !addresses.is_empty() && filter_reachable_hosts(controller, hosts, &addresses).await.is_empty() {
        addresses.clear();
    }
    *controller.observations.blocked_addresses.lock() = addresses;
}

/// Returns those of `hosts` on which a gateway reaches a random server that is not at one of `blocked_addresses`.
async fn filter_reachable_hosts(
    controller: &Controller,
    hosts: HashSet<NodeName>,
    blocked_addresses: &HashSet<String>,
) -> Vec<NodeName> {
    let statuses = controller.compute_statuses.list_records(&());
    let mut probes = Vec::new();
    for host in hosts.into_iter().filter(|host| is_host_usable(controller, host)) {
        let addresses =
            statuses.iter().filter(|status| status.node == host).filter_map(|status| get_client_address(status));
        let addresses: Vec<_> = addresses.filter(|address| !blocked_addresses.contains(*address)).collect();
        if let Some(&address) = addresses.choose(&mut rand::rng()) {
            probes.push(
                async move { probe_from_gateways(controller, address).await.contains(&Some(true)).then_some(host) },
            );
        }
    }
    join_all(probes).await.into_iter().flatten().collect()
}

/// Returns those of `other_hosts` and the primary's own host that have a reachable server. It fails if there is none.
pub async fn select_reachable_hosts(
    controller: &Controller,
    current: &ComputeRecord,
    other_hosts: Vec<NodeName>,
) -> Result<Vec<NodeName>> {
    let hosts = other_hosts.into_iter().chain([current.get_primary().node.clone()]).collect();
    let blocked_addresses = controller.observations.blocked_addresses.lock().clone();
    let hosts = filter_reachable_hosts(controller, hosts, &blocked_addresses).await;
    if hosts.is_empty() {
        return Err(Error::unavailable(
            "the server stays; no gateway can connect to another server on its possible hosts",
        ));
    }
    Ok(hosts)
}
