//! Which server holds a key.

use branchline_types::{HashRange, Key, KeyKind, StripeSize};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRoute {
    pub range: HashRange,
    /// The page server's data address, as `HOST:PORT`.
    pub address: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRoutes {
    pub stripe_size: StripeSize,
    /// A partition of all hashes, in ascending order.
    pub shards: Vec<ShardRoute>,
}

impl ShardRoutes {
    /// Returns an index into `shards`. Keys other than relation pages belong to the first shard.
    pub fn find_shard(&self, key: &Key) -> usize {
        if key.kind != KeyKind::RELATION_PAGE {
            return 0;
        }
        let hash = self.stripe_size.hash_page(key);
        self.shards.partition_point(|shard| shard.range.last < hash)
    }

    pub fn get_address(&self, key: &Key) -> &str {
        &self.shards[self.find_shard(key)].address
    }
}
