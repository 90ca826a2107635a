//! Shard placement and published manifests.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use branchline_types::{BranchId, DatabaseId, Generation, HashRange, Lsn, NodeName, ShardFilter, ShardId, StripeSize};
use serde::{Deserialize, Serialize};

use crate::placement::{PageServer, compute_rank};
use crate::{Versioned, define_record};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub id: ShardId,
    pub range: HashRange,
    pub node: NodeName,
    pub generation: Generation,
    /// The retired shards that this one was split from, nearest first. For a branch for which this shard has published
    /// nothing, it continues from the first of their manifests.
    pub split_from: Vec<ShardId>,
}

impl Shard {
    /// The current owner can publish nothing afterwards, and `node` continues from the published manifests.
    pub fn assign_to(&mut self, node: NodeName) {
        self.node = node;
        self.generation = self.generation.get_next();
    }

    /// Returns the manifest that this shard continues from, given those of one branch. A retired shard's manifest no
    /// longer changes.
    pub fn find_manifest<'a>(&self, manifests: &'a [Versioned<ManifestRecord>]) -> Option<&'a ManifestRecord> {
        let mut shard_ids = std::iter::once(&self.id).chain(&self.split_from);
        shard_ids.find_map(|&id| manifests.iter().map(|manifest| &manifest.value).find(|manifest| manifest.shard == id))
    }
}

/// Written by controllers, and by a page server that takes a new generation at its start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMapRecord {
    pub database: DatabaseId,
    pub stripe_size: StripeSize,
    /// A partition of all hashes, in ascending order.
    pub shards: Vec<Shard>,
}
define_record!(ShardMapRecord, "shard-maps", DatabaseId, |map| map.database);

impl ShardMapRecord {
    pub fn get_filter(&self, shard: &Shard) -> ShardFilter {
        ShardFilter { stripe_size: self.stripe_size, range: shard.range }
    }

    /// It never decreases, and every forced recovery of a log raises it.
    pub fn get_min_generation(&self) -> Generation {
        self.shards.iter().map(|shard| shard.generation).min().expect("a shard map is not empty")
    }

    /// Returns the index of each shard of `owner` with its secondary: the node that caches its layers, and gets it if
    /// `owner` is lost. Page servers and controllers agree without a record, since the order of `nodes` does not matter.
    pub fn list_secondaries<'a>(&self, owner: &NodeName, nodes: &'a [PageServer]) -> Vec<(usize, &'a NodeName)> {
        let count_shards = |node: &NodeName| self.shards.iter().filter(|shard| shard.node == *node).count();
        // The hash spreads the secondaries of a node's databases over all other nodes. Builds that hash differently
        // only cause a cold start.
        let hash_node =
            |node: &NodeName| BuildHasherDefault::<DefaultHasher>::new().hash_one((self.database, owner, node));
        let owner_domain = nodes.iter().find(|node| node.name == *owner).map(|node| node.failure_domain.as_str());
        let rank_node = |node: &PageServer| {
            compute_rank((), &node.failure_domain, owner_domain, (count_shards(&node.name), hash_node(&node.name)))
        };
        let others = nodes.iter().filter(|node| node.is_eligible && node.name != *owner);
        let mut candidates: Vec<_> = others.map(|node| (rank_node(node), &node.name)).collect();
        let choose_secondary = |index| {
            let ((.., (shard_count, _)), node) = candidates.iter_mut().min()?;
            *shard_count += 1;
            Some((index, *node))
        };
        (0..self.shards.len()).filter(|index| self.shards[*index].node == *owner).filter_map(choose_secondary).collect()
    }

    /// Replaces the shard at `index` with two halves, the upper one on `upper_node`. No data moves.
    pub fn split_shard(&mut self, index: usize, upper_node: NodeName) {
        let first_unused_id = self.shards.iter().map(|shard| shard.id.0 + 1).max().expect("a shard map is not empty");
        let retired = self.shards[index].clone();
        let halves = retired.range.split_evenly(2).zip([retired.node, upper_node]).zip(first_unused_id..);
        let halves = halves.map(|((range, node), id)| Shard {
            id: ShardId(id),
            range,
            node,
            generation: retired.generation.get_next(),
            split_from: std::iter::once(retired.id).chain(retired.split_from.iter().copied()).collect(),
        });
        self.shards.splice(index..=index, halves);
    }
}

/// Points to the layers of one branch in one shard. The shard's owner writes it, in a transaction that requires its
/// generation and the branch's existence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestRecord {
    pub branch: BranchId,
    pub shard: ShardId,
    pub object: String,
    /// The layers hold every change up to this record boundary.
    pub durable_lsn: Lsn,
}
define_record!(ManifestRecord, "manifests", (BranchId, ShardId), |manifest| (manifest.branch, manifest.shard));

/// Keeps the branch's archived WAL while the shard's owner verifies and rebuilds layers. A new owner continues that, and
/// after a split each half does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairRecord {
    pub branch: BranchId,
    pub shard: ShardId,
    /// The shards that were split from `shard`, and have since finished the repair.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub finished_shards: Vec<ShardId>,
}
define_record!(RepairRecord, "repairs", (BranchId, ShardId), |repair| (repair.branch, repair.shard));

impl RepairRecord {
    pub fn new(branch: BranchId, shard: ShardId) -> Self {
        Self { branch, shard, finished_shards: Vec::new() }
    }

    pub fn is_pending_in(&self, shard: &Shard) -> bool {
        let mut shard_ids = std::iter::once(&shard.id).chain(&shard.split_from);
        shard_ids.clone().any(|id| *id == self.shard) && !shard_ids.any(|id| self.finished_shards.contains(id))
    }
}
