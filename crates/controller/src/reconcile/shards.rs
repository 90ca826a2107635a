//! Moves shards off lost and draining page servers, and evens out the rest. A move copies no data.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_metadata::records::{NodeFault, NodeRole, ShardMapRecord};
use branchline_metadata::{Transaction, Versioned};
use branchline_types::{DatabaseId, NodeName};

use super::StepRunner;
use crate::controller::Controller;
use crate::placement::Candidates;
use crate::shard_handover::{list_changed_shards, prepare_handover};

/// A moved shard starts with cold caches, so voluntary moves happen one at a time.
const REBALANCE_INTERVAL: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_MOVES: usize = 32;

pub struct ShardReconciler {
    controller: Arc<Controller>,
    /// Separate from `moves`, so that no failover waits for the preparation of a planned move.
    failovers: StepRunner<DatabaseId>,
    moves: StepRunner<DatabaseId>,
    last_move_at: Instant,
}

impl ShardReconciler {
    pub fn new(controller: Arc<Controller>) -> Self {
        let moves = StepRunner::new(&controller, "moving a shard", MAX_CONCURRENT_MOVES);
        let failovers = StepRunner::new(&controller, "replacing a shard's owner", MAX_CONCURRENT_MOVES);
        Self { controller, failovers, moves, last_move_at: Instant::now() }
    }

    pub fn start_steps(&mut self) {
        let candidates = Candidates::load(&self.controller, NodeRole::PageServer);
        let maps = self.controller.shard_maps.list_records(&());
        let eligible_nodes: Vec<_> = candidates.0.iter().map(|(node, _)| node.clone()).collect();
        for current in &maps {
            if let Some(map) = evacuate_shards(current, &eligible_nodes) {
                self.publish_map(current, map);
            }
        }
        if self.last_move_at.elapsed() > REBALANCE_INTERVAL {
            self.last_move_at = Instant::now();
            let mut moves = maps.iter().filter_map(|current| Some((current, rebalance_shard(current, &candidates)?)));
            if let Some((current, map)) = moves.next() {
                self.publish_map(current, map);
            }
        }
    }

    fn publish_map(&mut self, current: &Versioned<ShardMapRecord>, map: ShardMapRecord) {
        self.last_move_at = Instant::now();
        let transaction = Transaction::new().require_unchanged(current).put_record(&map);
        let can_flush = |name: &NodeName| {
            let node = self.controller.nodes.get_record(name);
            node.is_some_and(|node| node.is_reachable && !node.faults.contains(&NodeFault::ServesNoShards))
        };
        let is_planned = list_changed_shards(current, &map).iter().all(|(source, _)| can_flush(&source.node));
        let runner = if is_planned { &self.moves } else { &self.failovers };
        let current = current.value.clone();
        runner.start_step(map.database, |controller| async move {
            if is_planned {
                prepare_handover(&controller, &current, &map).await;
            }
            tracing::info!(database = %map.database, shards = ?map.shards, "moving shards");
            controller.metadata.commit_transaction(transaction).await.map(drop)
        });
    }
}

/// Moves every shard whose node is not eligible to its secondary. Returns `None` if there is none, or no node for it.
fn evacuate_shards(current: &ShardMapRecord, eligible_nodes: &[NodeName]) -> Option<ShardMapRecord> {
    let owners = current.shards.iter().map(|shard| &shard.node);
    let lost_owners: HashSet<_> = owners.filter(|owner| !eligible_nodes.contains(owner)).collect();
    let mut map: Option<ShardMapRecord> = None;
    for (index, node) in lost_owners.into_iter().flat_map(|owner| current.list_secondaries(owner, eligible_nodes)) {
        map.get_or_insert_with(|| current.clone()).shards[index].assign_to(node.clone());
    }
    map
}

/// Moves one shard if that spreads the database more evenly, or spreads it as evenly and the total load more evenly.
fn rebalance_shard(current: &ShardMapRecord, candidates: &Candidates) -> Option<ShardMapRecord> {
    let count_siblings = |node: &NodeName| current.shards.iter().filter(|shard| shard.node == *node).count();
    let loads = candidates.0.iter().map(|(node, shard_count)| ((count_siblings(node), *shard_count), node));
    let ((target_siblings, target_total), target) = loads.clone().min()?;
    let (source_load, source) = loads.max()?;
    if source_load <= (target_siblings + 1, target_total + 1) {
        return None;
    }
    let mut map = current.clone();
    map.shards.iter_mut().rfind(|shard| shard.node == *source)?.assign_to(target.clone());
    Some(map)
}

#[cfg(test)]
mod tests {
    use branchline_metadata::records::Shard;
    use branchline_types::{Generation, HashRange, ShardId, StripeSize};

    use super::*;

    fn build_map(nodes: &[&str]) -> ShardMapRecord {
        let build_shard = |((range, node), index): ((HashRange, &&str), u32)| Shard {
            id: ShardId(index),
            range,
            node: (*node).into(),
            generation: Generation(1),
            split_from: Vec::new(),
        };
        let shards = HashRange::FULL.split_evenly(nodes.len() as u32).zip(nodes).zip(0..).map(build_shard).collect();
        ShardMapRecord { database: DatabaseId(1), stripe_size: StripeSize::DEFAULT, shards }
    }

    fn build_candidates(loads: &[(&str, usize)]) -> Candidates {
        Candidates(loads.iter().map(|(node, shard_count)| ((*node).into(), *shard_count)).collect())
    }

    fn list_nodes(map: &ShardMapRecord) -> Vec<&str> {
        map.shards.iter().map(|shard| shard.node.0.as_str()).collect()
    }

    #[test]
    fn lost_node_shards_spread_over_other_nodes_with_new_generations() {
        let eligible_nodes = ["a".into(), "b".into()];
        let map = evacuate_shards(&build_map(&["a", "lost", "lost"]), &eligible_nodes).unwrap();
        assert!(matches!(list_nodes(&map)[..], ["a", "b", "a"] | ["a", "a", "b"]), "{map:?}");
        let reordered_nodes = ["b".into(), "lost".into(), "a".into()];
        let secondaries = build_map(&["a", "lost", "lost"]).list_secondaries(&"lost".into(), &reordered_nodes);
        assert_eq!(secondaries, [1, 2].map(|index| (index, &map.shards[index].node)));
        assert_eq!(map.shards.iter().map(|shard| shard.generation.0).collect::<Vec<_>>(), [1, 2, 2]);
        assert_eq!(evacuate_shards(&map, &eligible_nodes), None);
    }

    #[test]
    fn rebalancing_fills_an_added_node_and_then_stops() {
        let map = rebalance_shard(&build_map(&["a", "a", "b"]), &build_candidates(&[("a", 2), ("b", 1), ("new", 0)]))
            .unwrap();
        assert_eq!(list_nodes(&map), ["a", "new", "b"]);
        assert_eq!(rebalance_shard(&map, &build_candidates(&[("a", 1), ("b", 1), ("new", 1), ("spare", 0)])), None);
    }
}
