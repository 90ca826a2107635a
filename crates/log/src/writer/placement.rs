//! Chooses the log servers of an epoch.

use std::hash::{DefaultHasher, Hash, Hasher};

use branchline_metadata::placement::compute_rank;
use branchline_metadata::records::{NodeRecord, NodeRole};
use branchline_types::{BranchId, NodeName};

use crate::protocol::REPLICA_COUNT;
use crate::spread::count_domains;

/// Orders the log servers for `branch`, best first. `members` can stay in its current epoch.
///
/// Rendezvous hashing spreads branches over the servers, and gives a branch's successive writers the same choice.
pub fn rank_servers<'a>(
    branch: BranchId,
    nodes: impl Iterator<Item = &'a NodeRecord>,
    members: &[NodeName],
) -> Vec<&'a NodeRecord> {
    let mut servers: Vec<_> = nodes.filter(|node| node.role == NodeRole::LogServer).collect();
    servers.sort_by_cached_key(|server| {
        let mut hasher = DefaultHasher::new();
        (branch, &server.name).hash(&mut hasher);
        (server.is_draining, !members.contains(&server.name), !server.is_reachable, hasher.finish())
    });
    servers
}

/// Picks `count` servers in the order of `ranked`, but repeats a failure domain only when it must.
pub fn spread_servers<'a>(ranked: &[&'a NodeRecord], count: usize) -> Vec<&'a NodeRecord> {
    let mut remaining = ranked.to_vec();
    let mut chosen = Vec::<&NodeRecord>::new();
    while chosen.len() < count {
        let get_cost = |server: &NodeRecord| {
            let peer_domains = chosen.iter().map(|other| other.failure_domain.as_str());
            compute_rank((server.is_draining, !server.is_reachable), &server.failure_domain, peer_domains, ())
        };
        let Some(index) = (0..remaining.len()).min_by_key(|&index| get_cost(remaining[index])) else { break };
        chosen.push(remaining.remove(index));
    }
    chosen
}

/// A writer changes its log servers only for a set with a greater score.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Score {
    healthy_count: usize,
    staying_count: usize,
    domain_count: usize,
}

impl Score {
    pub const BEST: Self =
        Self { healthy_count: REPLICA_COUNT, staying_count: REPLICA_COUNT, domain_count: REPLICA_COUNT };

    /// Returns the score of three healthy servers that are spread as widely as the log servers among `nodes` allow.
    pub fn compute_target<'a>(nodes: impl Iterator<Item = &'a NodeRecord>) -> Self {
        let servers = nodes.filter(|node| node.role == NodeRole::LogServer && !node.is_draining);
        Self { domain_count: count_domains(servers).min(REPLICA_COUNT), ..Self::BEST }
    }

    pub fn new(healthy_servers: &[&NodeRecord]) -> Self {
        let staying_count = healthy_servers.iter().filter(|server| !server.is_draining).count();
        let domain_count = count_domains(healthy_servers.iter().copied());
        Self { healthy_count: healthy_servers.len(), staying_count, domain_count }
    }
}
