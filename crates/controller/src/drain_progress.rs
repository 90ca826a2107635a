//! Describes the work that a drain waits for, by the names that users know.

use std::time::Duration;

use branchline_metadata::Versioned;
use branchline_metadata::records::{
    ComputeRecord, ComputeStatusRecord, ImportRecord, ImportState, NodeRecord, NodeRole,
};
use branchline_rpc::calls::gateway::ListDrainingConnections;
use branchline_types::Result;

use crate::controller::Controller;
use crate::names::{format_branch, format_database};

pub const GATEWAY_CALL_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_LISTED_COUNT: usize = 10;

fn describe_swap(controller: &Controller, compute: &ComputeRecord, last_error: Option<&String>) -> String {
    let failure = last_error.map(|error| format!(" (the last one failed: {error})")).unwrap_or_default();
    let progress = compute.get_replacement().map_or("queued", |replacement| &replacement.progress);
    format!("the swap of {}: {progress}{failure}", format_branch(controller, compute.branch))
}

/// Returns everything that a stop of the compute agent would interrupt. It reads etcd, because the caches can lack work
/// that was assigned just before the drain.
pub async fn describe_agent_work(controller: &Controller, node: &NodeRecord) -> Result<Vec<String>> {
    let metadata = &controller.metadata;
    // An assignment ends before its server does, so they are read in this order.
    let mut computes = metadata.list_records::<ComputeRecord>(&()).await?;
    computes.retain(|compute| compute.iterate_specs().any(|spec| spec.node == node.name));
    let errors = crate::drain_swaps::list_errors(controller, &node.name).await?;
    let describe_compute = |compute: &Versioned<ComputeRecord>| match compute.get_standby() {
        Some(standby) if standby.node == node.name && compute.get_replacement().is_none() => {
            format!("the move of the standby of {}", format_branch(controller, compute.branch))
        }
        _ if compute.get_primary().node != node.name && compute.get_replacement().is_none() => {
            format!(
                "the replacement of a replica of {}, and its open transactions",
                format_branch(controller, compute.branch)
            )
        }
        _ => describe_swap(controller, compute, errors.get(&compute.branch)),
    };
    let mut items: Vec<_> = computes.iter().map(describe_compute).collect();
    // A lost agent's statuses stay, and its imports count as failed.
    if controller.get_liveness(&node.name).is_lost() {
        return Ok(items);
    }
    for status in metadata.list_records::<ComputeStatusRecord>(&()).await? {
        if status.node == node.name && !computes.iter().any(|compute| compute.branch == status.branch) {
            let branch = format_branch(controller, status.branch);
            items.push(format!("the previous server of {branch} to finish its read-only transactions and stop"));
        }
    }
    for import in metadata.list_records::<ImportRecord>(&()).await? {
        let has_failed = matches!(import.state, ImportState::Failed { .. });
        if import.node == node.name && !has_failed {
            items.push(format!("the cutover or cancellation of the import of {}", import.name));
        }
    }
    Ok(items)
}

/// Returns one phrase for each of the first `MAX_LISTED_COUNT` items, and one that counts the others.
pub async fn describe_remaining_work(controller: &Controller, node: &NodeRecord) -> Result<Vec<String>> {
    let mut items = Vec::new();
    match node.role {
        NodeRole::ComputeAgent => items = describe_agent_work(controller, node).await?,
        NodeRole::PageServer => {
            for map in controller.shard_maps.list_records(&()) {
                if let count @ 1.. = map.shards.iter().filter(|shard| shard.node == node.name).count() {
                    items.push(format!(
                        "the move of {count} of the shards of {}",
                        format_database(controller, map.database)
                    ));
                }
            }
        }
        NodeRole::LogServer => {
            let describe_log =
                |branch| format!("the log of {} to move and be archived", format_branch(controller, branch));
            items.extend(
                controller.log.list_branches_by_server().remove(&node.name).into_iter().flatten().map(describe_log),
            );
        }
        NodeRole::Gateway if node.is_reachable => {
            let connections = controller.call_node(&node.name, &ListDrainingConnections, GATEWAY_CALL_TIMEOUT).await?;
            items.extend(connections.iter().map(|connection| format!("the connection with {connection}")));
        }
        NodeRole::Gateway | NodeRole::Controller => {}
    }
    if let unlisted_count @ 1.. = items.len().saturating_sub(MAX_LISTED_COUNT) {
        items.truncate(MAX_LISTED_COUNT);
        items.push(format!("{unlisted_count} more"));
    }
    Ok(items)
}
