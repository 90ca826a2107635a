//! The truncation of a relation, and the sizes that it implies for the relation's maps.

use branchline_types::{Fork, RelationId};

use crate::{HEAP_BLOCKS_PER_MAP_PAGE, define_layout};

const TRUNCATES_MAIN_FORK: u32 = 0x1;
const TRUNCATES_VISIBILITY_MAP: u32 = 0x2;
const TRUNCATES_FREE_SPACE_MAP: u32 = 0x4;

/// The fan-out of the free space map, a three-level tree of pages stored in depth-first order.
const FREE_SPACE_SLOTS_PER_PAGE: u32 = 4069;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Truncation {
    pub relation: RelationId,
    /// The number of main-fork blocks that the truncated forks still cover.
    pub heap_block_count: u32,
    fork_flags: u32,
}
define_layout!(Truncation, size = 20, { heap_block_count @ 0, relation @ 4, fork_flags @ 16 });

impl Truncation {
    /// Returns the upper bound of `fork`'s block count after the truncation, or `None` if `fork` is not truncated.
    pub fn get_block_limit(&self, fork: Fork) -> Option<u32> {
        let (flag, block_limit) = match fork {
            Fork::Main => (TRUNCATES_MAIN_FORK, self.heap_block_count),
            Fork::VisibilityMap => (TRUNCATES_VISIBILITY_MAP, self.heap_block_count.div_ceil(HEAP_BLOCKS_PER_MAP_PAGE)),
            Fork::FreeSpaceMap => (TRUNCATES_FREE_SPACE_MAP, self.get_free_space_map_limit()),
            Fork::Init => return None,
        };
        (self.fork_flags & flag != 0).then_some(block_limit)
    }

    /// The map ends before the leaf page of the first removed block, or after it if that leaf is partly used.
    fn get_free_space_map_limit(&self) -> u32 {
        let leaf_index = self.heap_block_count / FREE_SPACE_SLOTS_PER_PAGE;
        let preceding_inner_page_count = 2 + leaf_index / FREE_SPACE_SLOTS_PER_PAGE;
        self.heap_block_count.div_ceil(FREE_SPACE_SLOTS_PER_PAGE) + preceding_inner_page_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn map_limits_follow_the_heap_block_count() {
        let relation = RelationId { tablespace: 1663, database: 5, number: 16384 };
        let second_subtree = FREE_SPACE_SLOTS_PER_PAGE * FREE_SPACE_SLOTS_PER_PAGE;
        let cases =
            [(0, 2, 0), (1, 3, 1), (4069, 3, 1), (4070, 4, 1), (32_673, 11, 2), (second_subtree + 1, 4073, 507)];
        for (heap_block_count, free_space_limit, visibility_limit) in cases {
            let truncation = Truncation { relation, heap_block_count, fork_flags: 0x7 };
            let expected = [Some(heap_block_count), Some(free_space_limit), Some(visibility_limit), None];
            assert_eq!(Fork::ALL.map(|fork| truncation.get_block_limit(fork)), expected);
        }
    }
}
