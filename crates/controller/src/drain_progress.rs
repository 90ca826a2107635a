//! Describes the work that a drain waits for, by the names that users know.

use branchline_metadata::records::{ComputeRecord, NodeRecord, NodeRole};
use branchline_rpc::calls::gateway::ListDrainingConnections;
use branchline_types::{BranchId, DatabaseId, Result};

use crate::controller::Controller;
use crate::nodes::GATEWAY_CALL_TIMEOUT;

const MAX_LISTED_COUNT: usize = 10;

fn format_database(controller: &Controller, id: DatabaseId) -> String {
    controller.databases.get_record(&id).map_or_else(|| id.to_string(), |database| database.name.clone())
}

fn format_branch(controller: &Controller, id: BranchId) -> String {
    let name = controller.branches.get_record(&id).map_or_else(|| id.to_string(), |branch| branch.name.clone());
    format!("{}/{name}", format_database(controller, id.get_database()))
}

fn describe_swap(controller: &Controller, compute: &ComputeRecord) -> String {
    let progress = compute.replacement.as_ref().map_or("queued", |replacement| &replacement.progress);
    format!("the swap of {}: {progress}", format_branch(controller, compute.branch))
}

/// Returns one phrase for each of the first `MAX_LISTED_COUNT` items, and one that counts the others.
pub async fn describe_remaining_work(controller: &Controller, node: &NodeRecord) -> Result<Vec<String>> {
    let mut items = Vec::new();
    match node.role {
        NodeRole::ComputeAgent => {
            let computes = controller.computes.list_records(&());
            let own_computes = computes.iter().filter(|compute| compute.primary.node == node.name);
            items.extend(own_computes.map(|compute| describe_swap(controller, compute)));
        }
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
