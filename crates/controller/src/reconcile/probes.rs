//! Probes every node, for its reachability, its faults and its clock.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::{NodeFault, NodeRecord, NodeRole};
use branchline_metadata::{Transaction, Versioned};
use branchline_node::{LINK_TIMEOUT, ProbeObjectStore};
use branchline_rpc::calls::{LinkStatus, ProbeNode, ProbeReply};
use branchline_types::{ErrorKind, NodeName, Result};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};

use super::StepRunner;
use super::host_checks::{CHECK_INTERVAL, HOST_FAULTS, check_host};
use super::leader::Leadership;
use super::resends::commit_with_resends;
use crate::controller::Controller;
use crate::observer::update_blocked_addresses;

const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// Consecutive failed probes that make a node unreachable. They take the failure timeout if the node is silent, and two
/// probe intervals if its host refuses connections. A pause of the controller itself fails only one.
const FAILURE_COUNT_LIMIT: u32 = 3;
const MAX_CONCURRENT_PROBES: usize = 1024;

pub async fn run_probes(controller: &Arc<Controller>, leadership: &Arc<Leadership>) -> Infallible {
    let probes = StepRunner::new(controller, "recording a node's health", MAX_CONCURRENT_PROBES);
    let comparisons = StepRunner::new(controller, "comparing the storage of page servers", MAX_CONCURRENT_PROBES);
    let host_checks = StepRunner::new(controller, "checking a compute host", MAX_CONCURRENT_PROBES);
    let server_checks = StepRunner::new(controller, "probing the servers' ports", 1);
    loop {
        let is_leader = leadership.is_leader();
        if is_leader {
            server_checks.start_step((), |controller| async move {
                tokio::join!(update_blocked_addresses(&controller), sleep(CHECK_INTERVAL));
                Ok(())
            });
        } else {
            controller.observations.blocked_addresses.lock().clear();
        }
        let nodes = controller.nodes.list_records(&());
        controller.clock.retain_samples(nodes.iter().map(|node| &node.value));
        for node in nodes {
            if is_leader && node.is_eligible_for(NodeRole::PageServer) && has_storage_fault(&node) {
                let node = node.clone();
                comparisons.start_step(node.name.clone(), |controller| async move {
                    let mut changed = node.value.clone();
                    if is_own_fault(&controller, &node).await {
                        changed.faults.insert(NodeFault::ServesNoShards);
                    }
                    record_health(&controller, &node, changed).await
                });
            }
            if is_leader && node.role == NodeRole::ComputeAgent && node.is_reachable {
                let name = node.name.clone();
                host_checks.start_step(name.clone(), |controller| async move { check_host(&controller, &name).await });
            }
            let leadership = leadership.clone();
            probes.start_step(node.name.clone(), |controller| async move {
                let mut changed = NodeRecord { is_reachable: false, ..node.value.clone() };
                if let Some(reply) = probe_node(&controller, &node.name).await {
                    controller.clock.record_sample(&node, reply.time);
                    changed.is_reachable = true;
                    changed.faults = list_faults(reply.links, &node.faults);
                } else {
                    let probe_timeout = Duration::from_millis(controller.config.failure_timeout_millis);
                    controller.clock.record_failure(node.name.clone(), probe_timeout);
                }
                leadership.record_probe(&node.name, changed.is_reachable);
                if is_leader && leadership.is_leader() {
                    record_health(&controller, &node, changed).await
                } else {
                    Ok(())
                }
            });
        }
        sleep(PROBE_INTERVAL).await;
    }
}

/// Does nothing if the node has registered again since `current` was read.
pub(super) async fn record_health(
    controller: &Controller,
    current: &Versioned<NodeRecord>,
    changed: NodeRecord,
) -> Result<()> {
    if changed != current.value {
        let transaction = Transaction::new().require_unchanged(current).put_record(&changed);
        let revision = match commit_with_resends(&controller.metadata, transaction).await {
            // Failovers wait for this write, so an unknown field of the record must not prevent it.
            Err(error) if error.kind == ErrorKind::Refused => {
                controller.metadata.commit_changed_fields(current, &changed).await?
            }
            result => result?,
        };
        if revision.is_some() {
            let NodeRecord { name, is_reachable, faults, .. } = changed;
            tracing::warn!(node = %name, is_reachable, ?faults, "a node's health changed");
        }
    }
    Ok(())
}

/// Returns `None` if the node is unreachable. Earlier probes stay open, so that a busy node's late reply counts.
async fn probe_node(controller: &Controller, name: &NodeName) -> Option<ProbeReply> {
    let failure_timeout = Duration::from_millis(controller.config.failure_timeout_millis);
    let mut calls = FuturesUnordered::new();
    for attempt_number in 1..=FAILURE_COUNT_LIMIT {
        calls.push(controller.call_node(name, &ProbeNode, failure_timeout));
        match timeout(failure_timeout / FAILURE_COUNT_LIMIT, calls.next()).await {
            Ok(Some(Ok(reply))) if reply.name == *name => return Some(reply),
            Ok(_) if attempt_number < FAILURE_COUNT_LIMIT => sleep(PROBE_INTERVAL).await,
            _ => {}
        }
    }
    None
}

fn list_faults(links: LinkStatus, recorded_faults: &BTreeSet<NodeFault>) -> BTreeSet<NodeFault> {
    let serves_no_shards = recorded_faults.contains(&NodeFault::ServesNoShards);
    let conditions = [
        (NodeFault::EtcdUnreachable, links.is_etcd_unreachable),
        (NodeFault::ObjectStoreUnreachable, links.is_object_store_unreachable),
        (
            NodeFault::ServesNoShards,
            serves_no_shards
                && (links.is_object_store_unreachable || links.is_disk_unresponsive || links.is_log_unreachable),
        ),
        (NodeFault::DiskUnresponsive, links.is_disk_unresponsive),
        (NodeFault::LogUnreachable, links.is_log_unreachable),
        (NodeFault::DiskUnwritable, links.is_disk_unwritable),
        (NodeFault::Stopping, links.is_stopping),
    ];
    let host_faults = HOST_FAULTS.into_iter().filter(|fault| recorded_faults.contains(fault));
    conditions.into_iter().filter_map(|(fault, is_present)| is_present.then_some(fault)).chain(host_faults).collect()
}

fn has_storage_fault(node: &NodeRecord) -> bool {
    let faults = [NodeFault::ObjectStoreUnreachable, NodeFault::DiskUnresponsive, NodeFault::LogUnreachable];
    faults.iter().any(|fault| node.faults.contains(fault))
}

/// Tells whether another page server lacks the storage fault of `suspect`.
async fn is_own_fault(controller: &Controller, suspect: &NodeRecord) -> bool {
    let mut peers = controller.nodes.list_records(&());
    peers.retain(|peer| peer.is_eligible_for(NodeRole::PageServer) && !has_storage_fault(peer));
    let Some(peer) = peers.choose(&mut rand::rng()) else { return false };
    match suspect.faults.contains(&NodeFault::ObjectStoreUnreachable) {
        true => is_own_link_down(controller, &suspect.name, &peer.name).await,
        false => {
            // A probe of the log servers takes up to `LINK_TIMEOUT` itself.
            let delay = LINK_TIMEOUT * if suspect.faults.contains(&NodeFault::DiskUnresponsive) { 1 } else { 3 };
            is_own_disk_or_log_down(controller, &suspect.name, &peer.name, delay).await
        }
    }
}

/// The delay lets `peer` notice a fault of shared storage too. A shard that moves also needs the object store.
async fn is_own_disk_or_log_down(
    controller: &Controller,
    suspect: &NodeName,
    peer: &NodeName,
    delay: Duration,
) -> bool {
    sleep(delay).await;
    let has_fault = |node| async move {
        let links = controller.call_node(node, &ProbeNode, LINK_TIMEOUT).await.map(|reply| reply.links);
        links.map(|links| links.is_disk_unresponsive || links.is_log_unreachable)
    };
    has_fault(peer).await == Ok(false) && has_fault(suspect).await == Ok(true)
}

/// A shard that moves during an outage of the object store cannot open. So `peer` must reach the store both before and
/// after `suspect` fails to, and in half the time, which a uniformly slow store does not allow.
async fn is_own_link_down(controller: &Controller, suspect: &NodeName, peer: &NodeName) -> bool {
    for (node, timeout, expected_reply) in
        [(peer, LINK_TIMEOUT / 2, true), (suspect, LINK_TIMEOUT, false), (peer, LINK_TIMEOUT / 2, true)]
    {
        if controller.call_node(node, &ProbeObjectStore { timeout }, timeout * 2).await != Ok(expected_reply) {
            return false;
        }
    }
    true
}
