//! Shard placement and published manifests.

use branchline_types::{BranchId, DatabaseId, Generation, HashRange, Lsn, NodeName, ShardFilter, ShardId, StripeSize};
use serde::{Deserialize, Serialize};

use crate::define_record;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub id: ShardId,
    pub range: HashRange,
    pub node: NodeName,
    pub generation: Generation,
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
