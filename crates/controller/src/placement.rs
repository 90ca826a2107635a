//! Chooses nodes for computes and shards.

use std::collections::{BTreeMap, HashSet};

use branchline_metadata::records::{ComputeState, NodeRole, Shard};
use branchline_types::{Error, NodeName, Result};
use rand::seq::SliceRandom;

use crate::controller::Controller;

/// Percentage of each agent's capacity that test branches may use. The rest is reserved for restores and failovers.
const TEST_BRANCH_CAPACITY_PERCENT: usize = 90;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    Production,
    TestBranch,
}

/// Returns the number of computes, shards or log replicas on each node that has any.
pub fn count_assignments(controller: &Controller, role: NodeRole) -> BTreeMap<NodeName, usize> {
    let mut counts = BTreeMap::new();
    let mut count_node = |node: &NodeName| *counts.entry(node.clone()).or_default() += 1;
    match role {
        NodeRole::ComputeAgent => {
            controller.computes.list_records(&()).iter().for_each(|compute| count_node(&compute.primary.node));
        }
        NodeRole::PageServer => {
            let maps = controller.shard_maps.list_records(&());
            maps.iter().flat_map(|map| &map.shards).for_each(|shard| count_node(&shard.node));
        }
        NodeRole::LogServer => {
            for node in controller.nodes.list_records(&()).iter().filter(|node| node.role == role) {
                controller.log.list_branches_on(&node.name).iter().for_each(|_| count_node(&node.name));
            }
        }
        NodeRole::Controller | NodeRole::Gateway => {}
    }
    counts
}

/// The nodes of one role that accept new work, with their assignment counts.
pub struct Candidates(pub Vec<(NodeName, usize)>);

impl Candidates {
    pub fn load(controller: &Controller, role: NodeRole) -> Self {
        let counts = count_assignments(controller, role);
        let nodes = controller.nodes.list_records(&());
        let eligible_nodes = nodes.iter().filter(|node| node.is_eligible_for(role));
        let mut candidates: Vec<_> =
            eligible_nodes.map(|node| (node.name.clone(), counts.get(&node.name).copied().unwrap_or(0))).collect();
        // Concurrent requests see the same counts, so ties are broken at random.
        candidates.shuffle(&mut rand::rng());
        Self(candidates)
    }

    pub fn contains_node(&self, node: &NodeName) -> bool {
        self.0.iter().any(|(name, _)| name == node)
    }

    /// Prefers the node with the fewest of the database's `sibling_shards`, then the least loaded one.
    pub fn choose_page_server(&mut self, sibling_shards: &[Shard]) -> Result<NodeName> {
        let count_siblings = |node: &NodeName| sibling_shards.iter().filter(|shard| shard.node == *node).count();
        let (node, shard_count) = self
            .0
            .iter_mut()
            .min_by_key(|(node, shard_count)| (count_siblings(node), *shard_count))
            .ok_or_else(|| Error::unavailable("no page server is reachable; see `branchline node list`"))?;
        *shard_count += 1;
        Ok(node.clone())
    }
}

/// Returns the least loaded agent. `avoided_node`, and then an agent with a failed server, are the last choices.
pub fn choose_compute_agent(
    controller: &Controller,
    priority: Priority,
    avoided_node: Option<&NodeName>,
) -> Result<NodeName> {
    let capacity = match priority {
        Priority::Production => controller.config.max_computes_per_agent,
        Priority::TestBranch => controller.config.max_computes_per_agent * TEST_BRANCH_CAPACITY_PERCENT / 100,
    };
    let Candidates(agents) = Candidates::load(controller, NodeRole::ComputeAgent);
    if agents.is_empty() {
        return Err(Error::unavailable("no compute agent is reachable; see `branchline node list`"));
    }
    let agents_with_capacity = agents.into_iter().filter(|(_, compute_count)| *compute_count < capacity);
    let statuses = controller.compute_statuses.list_records(&());
    let failed_statuses = statuses.iter().filter(|status| matches!(status.state, ComputeState::Failed { .. }));
    let failing_nodes: HashSet<_> = failed_statuses.map(|status| &status.node).collect();
    let best_agent = agents_with_capacity
        .min_by_key(|(node, compute_count)| (avoided_node == Some(node), failing_nodes.contains(node), *compute_count));
    best_agent.map(|(node, _)| node).ok_or_else(|| {
        Error::refused(format!(
            "every compute agent runs its limit of {capacity} servers; delete branches or add an agent"
        ))
    })
}
