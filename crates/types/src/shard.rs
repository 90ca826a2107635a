//! Assignment of pages to shards. The stripe hash is part of the stored format and never changes.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use crate::Key;

/// Number of consecutive blocks that belong to one shard. It is fixed when a database is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StripeSize(pub NonZeroU32);

impl StripeSize {
    /// 256 kB: a scan's readahead keeps all page servers busy, and most 16-block vectored reads need only one.
    pub const DEFAULT: Self = Self(NonZeroU32::new(32).unwrap());

    /// Omits the tablespace and database OIDs, so that copying a PostgreSQL database is local to each shard.
    pub fn hash_page(self, page: &Key) -> u32 {
        // Adjacent stripes advance by the golden ratio, which spreads any run of them evenly over the hash space.
        let offset = page.relation.wrapping_mul(0x85EB_CA6B).wrapping_add(u32::from(page.fork) << 29);
        (page.block / self.0).wrapping_mul(0x9E37_79B9).wrapping_add(offset)
    }
}

/// An inclusive range of stripe hashes. A database's shards partition all hashes, and a split halves one range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HashRange {
    pub first: u32,
    pub last: u32,
}

impl HashRange {
    pub const FULL: Self = Self { first: 0, last: u32::MAX };

    pub fn contains_hash(self, hash: u32) -> bool {
        (self.first..=self.last).contains(&hash)
    }

    /// Divides the range into `part_count` ranges of nearly equal length, in ascending order.
    pub fn split_evenly(self, part_count: u32) -> impl Iterator<Item = Self> {
        let length = u64::from(self.last - self.first) + 1;
        assert!((1..=length).contains(&part_count.into()), "cannot split {self:?} into part_count={part_count}");
        let get_start = move |index: u32| u64::from(self.first) + length * u64::from(index) / u64::from(part_count);
        (0..part_count)
            .map(move |index| Self { first: get_start(index) as u32, last: (get_start(index + 1) - 1) as u32 })
    }
}

/// The pages that one shard stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardFilter {
    pub stripe_size: StripeSize,
    pub range: HashRange,
}

impl ShardFilter {
    pub const ALL: Self = Self { stripe_size: StripeSize::DEFAULT, range: HashRange::FULL };

    pub fn contains_page(&self, page: &Key) -> bool {
        self.range.contains_hash(self.stripe_size.hash_page(page))
    }

    /// The first shard also stores the state outside relations: transaction status, counters and small files.
    pub fn is_first_shard(&self) -> bool {
        self.range.first == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Fork, RelationFork, RelationId};

    #[test]
    fn shards_partition_a_relation_evenly() {
        let file =
            RelationFork { relation: RelationId { tablespace: 1663, database: 5, number: 16384 }, fork: Fork::Main };
        for shard_count in [1, 2, 3, 7] {
            let filters: Vec<_> = HashRange::FULL
                .split_evenly(shard_count)
                .map(|range| ShardFilter { range, ..ShardFilter::ALL })
                .collect();
            let pages: Vec<_> = (0..700).map(|stripe| Key::for_page(file, stripe * 256)).collect();
            for page in &pages {
                assert_eq!(filters.iter().filter(|filter| filter.contains_page(page)).count(), 1);
            }
            for filter in &filters {
                let page_count = pages.iter().filter(|page| filter.contains_page(page)).count() as u32;
                assert!(page_count.abs_diff(700 / shard_count) <= 5, "{filter:?} has page_count={page_count}");
            }
        }
    }
}
