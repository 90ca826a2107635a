//! Moves shards off lost and draining page servers, and evens out the rest. A move copies no data.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use branchline_metadata::placement::list_page_servers;
use branchline_metadata::records::{NodeFault, NodeRecord, NodeRole, ShardMapRecord};
use branchline_metadata::{Transaction, Versioned};
use branchline_types::{DatabaseId, NodeName};

use super::StepRunner;
use crate::controller::Controller;
use crate::liveness::{FaultyOwner, select_retained_owners};
use crate::placement::Candidates;
use crate::rebalancing::{ROUND_INTERVAL, evacuate_shards, plan_shard_moves};
use crate::shard_handover::{list_changed_shards, prepare_handover};

const MAX_CONCURRENT_MOVES: usize = 32;

fn can_serve_shards(node: &NodeRecord) -> bool {
    node.is_reachable && !node.faults.contains(&NodeFault::ServesNoShards)
}

pub struct ShardReconciler {
    controller: Arc<Controller>,
    /// Separate from `moves`, so that no failover waits for the preparation of a planned move.
    failovers: StepRunner<DatabaseId>,
    moves: StepRunner<DatabaseId>,
    last_move_at: Instant,
    /// When this reconciler first saw the current fault of each page server that cannot serve shards.
    fault_start_times: HashMap<NodeName, Instant>,
}

impl ShardReconciler {
    pub fn new(controller: Arc<Controller>) -> Self {
        let moves = StepRunner::new(&controller, "moving a shard", MAX_CONCURRENT_MOVES);
        let failovers = StepRunner::new(&controller, "replacing a shard's owner", MAX_CONCURRENT_MOVES);
        Self { controller, failovers, moves, last_move_at: Instant::now(), fault_start_times: HashMap::new() }
    }

    pub fn start_steps(&mut self) {
        let maps = self.controller.shard_maps.list_records(&());
        let nodes = list_page_servers(&self.controller.nodes);
        let retained_owners = select_retained_owners(self.track_faulty_owners());
        for current in &maps {
            if let Some(map) = evacuate_shards(current, &nodes, &retained_owners) {
                self.publish_map(current, map);
            }
        }
        if !self.moves.is_idle() || !retained_owners.is_empty() {
            self.last_move_at = Instant::now();
        }
        if self.last_move_at.elapsed() > ROUND_INTERVAL {
            self.last_move_at = Instant::now();
            let Candidates(loads) = Candidates::load(&self.controller, NodeRole::PageServer);
            for (index, map) in plan_shard_moves(maps.iter().map(|map| map.value.clone()), loads) {
                self.publish_map(&maps[index], map);
            }
        }
    }

    fn track_faulty_owners(&mut self) -> Vec<FaultyOwner> {
        let mut nodes = self.controller.nodes.list_records(&());
        nodes.retain(|node| node.role == NodeRole::PageServer && !can_serve_shards(node));
        let previous_times = std::mem::take(&mut self.fault_start_times);
        let faulty_owners = nodes.iter().map(|node| {
            let start_time = previous_times.get(&node.name).copied().unwrap_or_else(Instant::now);
            self.fault_start_times.insert(node.name.clone(), start_time);
            FaultyOwner {
                name: node.name.clone(),
                failure_domain: node.failure_domain.clone(),
                fault_duration: start_time.elapsed().max(self.controller.clock.get_silence_duration(&node.name)),
            }
        });
        faulty_owners.collect()
    }

    fn publish_map(&mut self, current: &Versioned<ShardMapRecord>, map: ShardMapRecord) {
        self.last_move_at = Instant::now();
        let transaction = Transaction::new().require_unchanged(current).put_record(&map);
        let can_flush = |name: &NodeName| {
            let node = self.controller.nodes.get_record(name);
            node.is_some_and(|node| can_serve_shards(&node))
        };
        let is_planned = list_changed_shards(current, &map).iter().all(|(source, _)| can_flush(&source.node));
        let runner = if is_planned { &self.moves } else { &self.failovers };
        let current = current.value.clone();
        runner.start_step(map.database, |controller| async move {
            if is_planned {
                prepare_handover(&controller, &current, &map).await?;
            }
            tracing::info!(database = %map.database, shards = ?map.shards, "moving shards");
            controller.metadata.commit_transaction(transaction).await.map(drop)
        });
    }
}
