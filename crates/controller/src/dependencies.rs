//! Prefers hosts that have the libraries and collation versions of a branch, according to the agents' records.

use branchline_metadata::records::NodeRole;
use branchline_types::dependencies::Mismatch;
use branchline_types::{BranchId, NodeName};

use crate::controller::Controller;

/// Compares `node` with the recorded requirements of `branch`.
pub fn get_mismatch(controller: &Controller, branch: BranchId, node: &NodeName) -> Mismatch {
    let record = controller.branches.get_record(&branch);
    record.map(|record| controller.dependencies.get_mismatch(&record, node)).unwrap_or_default()
}

/// Returns the compute agents that accept a server, apart from one on which the branch's server is failing.
fn list_usable_hosts(controller: &Controller, branch: BranchId) -> Vec<NodeName> {
    let statuses = controller.compute_statuses.list_records(&branch);
    let mut hosts = list_agents(controller);
    hosts.retain(|node| !statuses.iter().any(|status| status.node == *node && status.is_faulty()));
    hosts.retain(|node| !controller.recent_faults.has_lasting_fault(node));
    hosts
}

/// Returns the agents that accept production's servers.
pub fn list_agents(controller: &Controller) -> Vec<NodeName> {
    let nodes = controller.nodes.list_records(&());
    nodes
        .iter()
        .filter(|node| node.is_eligible_for(NodeRole::ComputeAgent) && node.pool.accepts_server(false))
        .map(|node| node.name.clone())
        .collect()
}

/// Returns a predicate that is false for a host if a usable one matches `branch` better.
pub fn build_host_filter(controller: &Controller, branch: BranchId) -> impl Fn(&NodeName) -> bool {
    let best_mismatch = std::sync::LazyLock::new(move || {
        list_usable_hosts(controller, branch).iter().map(|node| get_mismatch(controller, branch, node)).min()
    });
    move |node| match get_mismatch(controller, branch, node) {
        Mismatch::None => true,
        mismatch => best_mismatch.is_none_or(|best| mismatch <= best),
    }
}
