//! Plans the moves that even out the load (journal/placement.md). It performs no I/O.
//!
//! Moves happen in rounds, and a round begins only once the previous one has ended. The invariant: each node takes part
//! in at most its budget of a round's moves, so more nodes move more at once, and none is flooded.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::time::Duration;

use branchline_metadata::placement::PageServer;
use branchline_metadata::records::ShardMapRecord;
use branchline_types::NodeName;

/// The pause between rounds, in which the moved work warms its caches.
pub const ROUND_INTERVAL: Duration = Duration::from_secs(10);
/// An empty node reaches the mean load in this many rounds.
const REFILL_ROUND_COUNT: usize = 20;
/// A server moves only between hosts whose loads differ by more than this, and by more than a tenth of the mean.
const MIN_SERVER_TOLERANCE: usize = 2;

/// The number of shards or servers on each node that may gain or lose some.
pub type Loads = Vec<(NodeName, usize)>;

struct Round {
    /// Of the nodes with budget left.
    loads: Loads,
    node_count: usize,
    mean_load: usize,
    move_counts: HashMap<NodeName, usize>,
}

impl Round {
    fn new(loads: Loads) -> Self {
        let node_count = loads.len().max(1);
        let mean_load = loads.iter().map(|(_, load)| load).sum::<usize>().div_ceil(node_count);
        Self { loads, node_count, mean_load, move_counts: HashMap::new() }
    }

    fn record_move(&mut self, [source, target]: [NodeName; 2]) {
        self.loads.retain_mut(|(node, load)| {
            if *node != source && *node != target {
                return true;
            }
            *load = if *node == target { *load + 1 } else { load.saturating_sub(1) };
            let move_count = self.move_counts.entry(node.clone()).or_default();
            *move_count += 1;
            *move_count < self.mean_load.div_ceil(REFILL_ROUND_COUNT)
        });
    }
}

/// Moves every shard whose node is neither eligible nor in `retained_owners` to its secondary. Returns `None` if there is none,
/// or no node for it.
pub fn evacuate_shards(
    current: &ShardMapRecord,
    nodes: &[PageServer],
    retained_owners: &HashSet<NodeName>,
) -> Option<ShardMapRecord> {
    let owners = current.shards.iter().map(|shard| &shard.node).filter(|owner| !retained_owners.contains(owner));
    let lost_owners: HashSet<_> =
        owners.filter(|owner| !nodes.iter().any(|node| node.name == **owner && node.is_eligible)).collect();
    let mut map: Option<ShardMapRecord> = None;
    for (index, node) in lost_owners.into_iter().flat_map(|owner| current.list_secondaries(owner, nodes)) {
        map.get_or_insert_with(|| current.clone()).shards[index].assign_to(node.clone());
    }
    map
}

/// Moves one shard if that spreads the database more evenly, or spreads it as evenly and the total load more evenly.
/// Returns its old and its new node.
fn rebalance_shard(map: &mut ShardMapRecord, round: &Round) -> Option<[NodeName; 2]> {
    let count_siblings = |node: &NodeName| map.shards.iter().filter(|shard| shard.node == *node).count();
    let loads = round.loads.iter().map(|(node, shard_count)| ((count_siblings(node), *shard_count), node));
    // A node that already has its share, of the database or of all shards, would have to pass another shard on.
    let max_sibling_count = map.shards.len().div_ceil(round.node_count);
    let targets =
        loads.clone().filter(|((siblings, total), _)| *siblings < max_sibling_count && *total <= round.mean_load);
    let ((target_siblings, target_total), target) = targets.min()?;
    let (source_load, source) = loads.max()?;
    if source_load < (target_siblings + 1, round.mean_load.max(target_total + 2)) {
        return None;
    }
    map.shards.iter_mut().rfind(|shard| shard.node == *source)?.assign_to(target.clone());
    Some([source.clone(), target.clone()])
}

/// Returns the maps that one round changes, with their indexes in `maps`.
pub fn plan_shard_moves(maps: impl IntoIterator<Item = ShardMapRecord>, loads: Loads) -> Vec<(usize, ShardMapRecord)> {
    let mut round = Round::new(loads);
    let rebalance_map = |(index, mut map): (usize, ShardMapRecord)| {
        let mut has_changed = false;
        while let Some(nodes) = rebalance_shard(&mut map, &round) {
            round.record_move(nodes);
            has_changed = true;
        }
        has_changed.then_some((index, map))
    };
    // Databases with many shards have the fewest choices, and the others then fill the gaps.
    let mut maps: Vec<_> = maps.into_iter().enumerate().collect();
    maps.sort_by_key(|(_, map)| Reverse(map.shards.len()));
    maps.into_iter().filter_map(rebalance_map).collect()
}

/// Returns the servers that one round moves, with their new hosts. `servers` has the cheapest to move first.
pub fn plan_server_moves<S>(
    servers: impl IntoIterator<Item = (S, NodeName)>,
    loads: Loads,
    accepts_server: impl Fn(&NodeName, &S) -> bool,
) -> Vec<(S, NodeName)> {
    let mut round = Round::new(loads);
    let tolerance = MIN_SERVER_TOLERANCE.max(round.mean_load / 10);
    let choose_target = |(server, source): (S, NodeName)| {
        let (_, source_load) = round.loads.iter().find(|(node, load)| *node == source && *load >= round.mean_load)?;
        let targets = round.loads.iter().filter(|(_, load)| load + tolerance < *source_load);
        let target = targets.filter(|(node, _)| accepts_server(node, &server)).min_by_key(|(_, load)| load)?.0.clone();
        round.record_move([source, target.clone()]);
        Some((server, target))
    };
    servers.into_iter().filter_map(choose_target).collect()
}
