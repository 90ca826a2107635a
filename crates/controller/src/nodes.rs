//! Drains and removes nodes. The reconcilers and the log writers move the work.

use std::time::Duration;

use branchline_metadata::records::{HostVersionsRecord, NodeRecord, NodeRole};
use branchline_metadata::{Transaction, Versioned};
use branchline_rpc::calls::gateway::SyncDrain;
use branchline_types::{Error, NodeName, Result};

use crate::controller::{Controller, retry_until_timeout};
use crate::drain_progress::{GATEWAY_CALL_TIMEOUT, describe_agent_work, describe_remaining_work};
use crate::drain_swaps::DrainSwapRecord;
use crate::names::find_node;
use crate::placement;
use crate::request::RequestId;

/// The second half is for the transactions of a gateway's last connections.
const DRAIN_TIMEOUT: Duration = branchline_gateway::MAX_EVICTION_DURATION.saturating_mul(2);
/// Each poll lists whole tables of etcd.
const AGENT_POLL_INTERVAL: Duration = Duration::from_millis(500);
const LOG_REPLICA_COUNT: usize = 3;

/// Returns the client count of a gateway once it follows `node`. Other roles and lost gateways have none.
async fn sync_gateway(controller: &Controller, node: &NodeRecord) -> Result<usize> {
    if node.role != NodeRole::Gateway || controller.get_liveness(&node.name).is_lost() {
        return Ok(0);
    }
    controller.call_node(&node.name, &SyncDrain { is_draining: node.is_draining }, GATEWAY_CALL_TIMEOUT).await
}

/// Returns the node once it has no work.
pub async fn drain_node(controller: &Controller, request: &RequestId, name: &str) -> Result<Versioned<NodeRecord>> {
    let build_transaction = || async {
        let node = find_node(controller, name).await?;
        let mut peers = controller.metadata.list_known_records::<NodeRecord>(&()).await?;
        peers.retain(|peer| peer.is_eligible_for(node.role) && peer.name != node.name);
        let peer_count = peers.len();
        let required_count = if node.role == NodeRole::LogServer { LOG_REPLICA_COUNT } else { 1 };
        if peer_count < required_count {
            return Err(Error::refused(format!(
                "draining {name} needs {required_count} other reachable {} nodes, but the cluster has {peer_count}; add one first",
                node.role
            )));
        }
        if node.role == NodeRole::ComputeAgent {
            for compute in controller.computes.list_records(&()) {
                let priority = placement::Priority::from_record(controller, &compute);
                if compute.get_primary().node == node.name && !peers.iter().any(|peer| priority.fits_pool(peer)) {
                    return Err(Error::refused(format!("without {name}, {}", priority.build_pool_error())));
                }
            }
            crate::dependency_checks::check_drain(controller, &node.name).await?;
        }
        let draining = NodeRecord { is_draining: true, ..node.value.clone() };
        // Concurrent drains must not count each other's nodes.
        let mut transaction = peers[..required_count].iter().fold(Transaction::new(), Transaction::require_unchanged);
        if !node.is_draining {
            transaction = transaction.delete_records::<DrainSwapRecord>(&node.name);
        }
        Ok((transaction.require_unchanged(&node).put_record(&draining), ()))
    };
    request.commit_once(controller, "drain", build_transaction).await?;
    let check_empty = || async {
        let node = find_node(controller, name).await?;
        if !node.is_draining {
            return Err(Error::internal(format!("node {name} was undrained before it had no work")));
        }
        if let count @ 1.. = sync_gateway(controller, &node).await? {
            return Err(Error::unavailable(format!("node {name} is still draining, with {count} connections")));
        }
        // A record that cannot be decoded may name the node.
        match node.role {
            NodeRole::LogServer => controller.log.get_logs().require_complete(&())?,
            NodeRole::PageServer => controller.shard_maps.require_complete(&())?,
            _ => {}
        }
        let mut count = placement::count_assignments(controller, node.role).get(&node.name).copied().unwrap_or(0);
        if count == 0 && node.role == NodeRole::ComputeAgent {
            count = describe_agent_work(controller, &node).await?.len();
            if count > 0 {
                tokio::time::sleep(AGENT_POLL_INTERVAL).await;
            }
        }
        match count {
            // A backup without the archives' latest ends still needs the server's journal.
            0 if node.role == NodeRole::LogServer => controller.metadata.wait_for_backup().await.map(|()| node),
            0 => Ok(node),
            _ => Err(Error::unavailable(format!("node {name} is still draining, with {count} assignments"))),
        }
    };
    let mut result = retry_until_timeout(DRAIN_TIMEOUT, check_empty).await;
    if let Err(error) = &mut result
        && let Some(node) = controller.nodes.get_record(&NodeName::from(name))
        && let Ok(items) = describe_remaining_work(controller, &node).await
    {
        error.message.extend(items.iter().map(|item| format!("\n  waiting for {item}")));
    }
    result
}

/// Returns a drained node to service.
pub async fn undrain_node(controller: &Controller, request: &RequestId, name: &str) -> Result<Versioned<NodeRecord>> {
    let build_transaction = || async {
        let node = find_node(controller, name).await?;
        let active = NodeRecord { is_draining: false, ..node.value.clone() };
        Ok((Transaction::new().require_unchanged(&node).put_record(&active), ()))
    };
    request.commit_once(controller, "undrain", build_transaction).await?;
    let check_active = || async {
        let node = find_node(controller, name).await?;
        sync_gateway(controller, &node).await.map(|_| node)
    };
    retry_until_timeout(DRAIN_TIMEOUT, check_active).await
}

/// Drains the node and forgets it. If its process starts again, it joins as a new node.
pub async fn remove_node(controller: &Controller, request: &RequestId, name: &str) -> Result<()> {
    let build_transaction = || async {
        let node = drain_node(controller, request, name).await?;
        let transaction = Transaction::new()
            .delete_records::<DrainSwapRecord>(&node.name)
            .delete_record::<HostVersionsRecord>(&node.name);
        Ok((transaction.require_unchanged(&node).delete_record::<NodeRecord>(&node.name), ()))
    };
    request.commit_once(controller, "remove", build_transaction).await
}
