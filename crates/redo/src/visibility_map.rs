//! Changes to the visibility map, which has an all-visible and an all-frozen bit for each heap block.
//!
//! Heap records clear bits through a flag. Since 18.6 they also reference the map page if a bit really changes, and
//! only then does the page's LSN advance. Both forms give the same deltas, in this format:
//!
//! ```text
//! u8   tag
//! u8   the bits to set or clear
//! u16  index of a heap block within the map page; clearing can have two
//! ```

use branchline_postgres_format::{ByteReader, HEAP_BLOCKS_PER_MAP_PAGE, PAGE_HEADER_SIZE, Page, PageHeader};
use branchline_postgres_format::{Truncation, ensure_valid};
use branchline_types::{Fork, Key, Lsn, RelationFork, RelationId, Result};

use crate::page_edit::initialize_page;

pub const ALL_FROZEN: u8 = 0x2;
pub const ALL_BITS: u8 = 0x3;

pub const FIRST_TAG: u8 = 0x80;
const SET_BITS: u8 = FIRST_TAG;
const CLEAR_BITS: u8 = FIRST_TAG + 1;
const CLEAR_BITS_WITHOUT_LSN: u8 = FIRST_TAG + 2;
const CLEAR_TAIL: u8 = FIRST_TAG + 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum MapOperation {
    Set(u8),
    Clear(u8),
    /// Clears all bits of the heap block and of every later one.
    ClearTail,
}

/// One record's change to the visibility map of one relation.
#[derive(Clone, Copy)]
pub struct MapChange {
    pub relation: RelationId,
    pub operation: MapOperation,
    pub heap_blocks: [Option<u32>; 2],
}

impl MapChange {
    /// Returns `None` if the truncation leaves no map page partly in use.
    pub fn for_truncation(truncation: &Truncation) -> Option<Self> {
        let Truncation { relation, heap_block_count, .. } = *truncation;
        truncation.get_block_limit(Fork::VisibilityMap)?;
        let change = Self { relation, operation: MapOperation::ClearTail, heap_blocks: [Some(heap_block_count), None] };
        (heap_block_count % HEAP_BLOCKS_PER_MAP_PAGE != 0).then_some(change)
    }

    /// Yields each changed map page once.
    pub fn iterate_pages(&self) -> impl Iterator<Item = Key> + use<> {
        let file = RelationFork { relation: self.relation, fork: Fork::VisibilityMap };
        let [first, second] = self.heap_blocks.map(|block| block.map(|block| block / HEAP_BLOCKS_PER_MAP_PAGE));
        [first, second.filter(|_| second != first)].into_iter().flatten().map(move |block| Key::for_page(file, block))
    }

    /// Replaces `output` with the delta of map page `map_block`, which the record may reference.
    pub fn encode_delta(&self, map_block: u32, is_referenced: bool, output: &mut Vec<u8>) {
        output.clear();
        output.extend(match self.operation {
            MapOperation::Set(bits) => [SET_BITS, bits],
            MapOperation::Clear(bits) => [if is_referenced { CLEAR_BITS } else { CLEAR_BITS_WITHOUT_LSN }, bits],
            MapOperation::ClearTail => [CLEAR_TAIL, ALL_BITS],
        });
        for block in
            self.heap_blocks.into_iter().flatten().filter(|block| block / HEAP_BLOCKS_PER_MAP_PAGE == map_block)
        {
            output.extend(((block % HEAP_BLOCKS_PER_MAP_PAGE) as u16).to_le_bytes());
        }
    }
}

pub fn apply_map_delta(page: &mut Page, end_lsn: Lsn, delta: &[u8]) -> Result<()> {
    let mut reader = ByteReader::new(delta);
    let (tag, bits): (u8, u8) = (reader.read_value()?, reader.read_value()?);
    ensure_valid!(tag <= CLEAR_TAIL && bits <= ALL_BITS, "unknown tag={tag:#X} or bits={bits:#X}");
    if page.get_lsn() >= end_lsn || (page.is_new() && tag == CLEAR_TAIL) {
        return Ok(());
    }
    // Creating a map page is not logged.
    if page.is_new() {
        initialize_page(page, 0);
    }
    while !reader.is_empty() {
        let index: u16 = reader.read_value()?;
        ensure_valid!(u32::from(index) < HEAP_BLOCKS_PER_MAP_PAGE, "heap block index={index} is outside the map page");
        let position = PAGE_HEADER_SIZE + usize::from(index / 4);
        let shift = index % 4 * 2;
        let old_bits = page[position] >> shift & ALL_BITS;
        let advances_lsn = match tag {
            SET_BITS => {
                page[position] |= bits << shift;
                old_bits != bits
            }
            CLEAR_TAIL => {
                page[position] &= (1 << shift) - 1;
                page[position + 1..].fill(0);
                false
            }
            _ => {
                page[position] &= !(bits << shift);
                tag == CLEAR_BITS && old_bits & bits != 0
            }
        };
        if advances_lsn {
            page.set_lsn(end_lsn);
        }
    }
    Ok(())
}
