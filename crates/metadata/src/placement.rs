//! The one order in which every role chooses nodes (journal/placement.md). It performs no I/O.
//!
//! The invariant: a copy shares a failure domain with another copy of the same thing only if every other domain's nodes
//! are less fit. Log replicas, secondaries, servers and standbys differ only in what they count as a defect and as load.

use branchline_types::NodeName;

use crate::TableCache;
use crate::records::{NodeRecord, NodeRole};

/// Returns the rank of a node in `domain`, of which the lowest is the best. `peer_domains` has an entry for each other copy.
pub fn compute_rank<'a, D: Ord, L: Ord>(
    defects: D,
    domain: &str,
    peer_domains: impl IntoIterator<Item = &'a str>,
    load: L,
) -> (D, usize, L) {
    (defects, peer_domains.into_iter().filter(|peer_domain| *peer_domain == domain).count(), load)
}

/// The part of a page server's record on which the secondaries depend.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageServer {
    pub name: NodeName,
    pub failure_domain: String,
    pub is_eligible: bool,
}

pub fn list_page_servers(nodes: &TableCache<NodeRecord>) -> Vec<PageServer> {
    let nodes = nodes.list_records(&()).into_iter().filter(|node| node.role == NodeRole::PageServer);
    let servers = nodes.map(|node| PageServer {
        name: node.name.clone(),
        failure_domain: node.failure_domain.clone(),
        is_eligible: node.is_eligible_for(NodeRole::PageServer),
    });
    servers.collect()
}
