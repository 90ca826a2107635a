//! SP-GiST insertions, and the restructuring that makes space for them. All data is in the records' main data.

use branchline_postgres_format::{ByteReader, Page, Xid, define_layout};
use branchline_types::Result;

use super::tuple::{Downlink, Stub, add_tuple, prepare_page, read_inner_tuple, read_leaf_tuple};
use super::tuple::{replace_tuple, replace_with_stubs, set_next_leaf};
use crate::delta::Delta;
use crate::field::ItemPointer;

/// Decides what a moved tuple leaves behind.
#[derive(Clone, Copy)]
struct Mover {
    xid: Xid,
    is_building_index: bool,
}
define_layout!(Mover, size = 8, { xid @ 0, is_building_index @ 4 });

impl Mover {
    /// The first tuple heads its chain. No scan runs during an index build, so a build needs no redirection.
    fn vacate_tuples(
        self,
        page: &mut Page,
        offset_numbers: impl IntoIterator<Item = u16>,
        target: ItemPointer,
    ) -> Result<()> {
        let head = if self.is_building_index { Stub::Placeholder } else { Stub::Redirection { target, xid: self.xid } };
        replace_with_stubs(page, offset_numbers, head, Stub::Placeholder)
    }
}

/// The tuple follows.
struct AddLeaf {
    stores_nulls: bool,
    offset_number: u16,
    /// Zero for a new chain, and equal to `offset_number` if the tuple replaces a dead head.
    head_offset_number: u16,
    downlink: Downlink,
}
define_layout!(AddLeaf, size = 10, { stores_nulls @ 1, offset_number @ 2, head_offset_number @ 4, downlink @ 6 });

/// Blocks: the leaf page, and the parent if its downlink changes.
pub fn add_leaf(page: &mut Page, delta: &Delta) -> Result<()> {
    let mut reader = ByteReader::new(delta.main_data);
    let AddLeaf { stores_nulls, offset_number, head_offset_number, downlink } = reader.read_value()?;
    if delta.block_id == 1 {
        return downlink.set_target(page, ItemPointer { block: delta.get_block(0)?, offset_number });
    }
    prepare_page(page, delta, true, stores_nulls);
    let tuple = read_leaf_tuple(&mut reader)?;
    if head_offset_number == offset_number {
        return replace_tuple(page, offset_number, tuple);
    }
    add_tuple(page, offset_number, tuple)?;
    if head_offset_number == 0 { Ok(()) } else { set_next_leaf(page, head_offset_number, offset_number) }
}

/// The old offset numbers, the new ones and the tuples follow. The last tuple is the inserted one, and heads the chain.
struct MoveLeaves {
    moved_count: u16,
    is_old_chain_dead: bool,
    stores_nulls: bool,
    downlink: Downlink,
    mover: Mover,
}
define_layout!(MoveLeaves, size = 20, { moved_count @ 0, is_old_chain_dead @ 3, stores_nulls @ 4, downlink @ 6, mover @ 12 });

/// Blocks: the source, the destination and the parent.
pub fn move_leaves(page: &mut Page, delta: &Delta) -> Result<()> {
    let mut reader = ByteReader::new(delta.main_data);
    let MoveLeaves { moved_count, is_old_chain_dead, stores_nulls, downlink, mover } = reader.read_value()?;
    let old_offset_numbers = reader.read_array(moved_count.into())?;
    let surviving_offset_numbers = reader.read_array(if is_old_chain_dead { 0 } else { moved_count.into() })?;
    let head = ItemPointer { block: delta.get_block(1)?, offset_number: reader.read_value()? };
    match delta.block_id {
        0 => mover.vacate_tuples(page, old_offset_numbers, head),
        1 => {
            prepare_page(page, delta, true, stores_nulls);
            let mut offset_numbers = surviving_offset_numbers.iter().chain([head.offset_number]);
            offset_numbers.try_for_each(|offset_number| add_tuple(page, offset_number, read_leaf_tuple(&mut reader)?))
        }
        _ => downlink.set_target(page, head),
    }
}

/// The enlarged inner tuple follows.
struct AddNode {
    old_offset_number: u16,
    new_offset_number: u16,
    parent_block_id: u8,
    downlink: Downlink,
    mover: Mover,
}
define_layout!(AddNode, size = 20, { old_offset_number @ 0, new_offset_number @ 2, parent_block_id @ 5, downlink @ 6, mover @ 12 });

/// Blocks: the tuple's page. If the tuple no longer fits there, also its new page, and the parent if that is a third.
pub fn add_node(page: &mut Page, delta: &Delta) -> Result<()> {
    let mut reader = ByteReader::new(delta.main_data);
    let AddNode { old_offset_number, new_offset_number, parent_block_id, downlink, mover } = reader.read_value()?;
    let tuple = read_inner_tuple(&mut reader)?;
    let Some(block) = delta.find_block(1) else { return replace_tuple(page, old_offset_number, tuple) };
    let target = ItemPointer { block, offset_number: new_offset_number };
    if delta.block_id == 0 {
        mover.vacate_tuples(page, [old_offset_number], target)?;
    } else if delta.block_id == 1 {
        prepare_page(page, delta, false, false);
        add_tuple(page, new_offset_number, tuple)?;
    }
    if delta.block_id == parent_block_id { downlink.set_target(page, target) } else { Ok(()) }
}

/// The upper and the lower inner tuple follow.
struct SplitTuple {
    upper_offset_number: u16,
    lower_offset_number: u16,
    is_same_page: bool,
}
define_layout!(SplitTuple, size = 6, { upper_offset_number @ 0, lower_offset_number @ 2, is_same_page @ 5 });

/// Blocks: the original tuple's page, and the lower tuple's page if that differs.
pub fn split_inner_tuple(page: &mut Page, delta: &Delta) -> Result<()> {
    let mut reader = ByteReader::new(delta.main_data);
    let SplitTuple { upper_offset_number, lower_offset_number, is_same_page } = reader.read_value()?;
    let upper_tuple = read_inner_tuple(&mut reader)?;
    let lower_tuple = read_inner_tuple(&mut reader)?;
    prepare_page(page, delta, false, false);
    if delta.block_id == 0 {
        replace_tuple(page, upper_offset_number, upper_tuple)?;
    }
    if delta.block_id == 1 || is_same_page { add_tuple(page, lower_offset_number, lower_tuple) } else { Ok(()) }
}

/// The old offset numbers, the new ones, the block ID of each new leaf, the inner tuple and the leaves follow.
struct SplitChain {
    removed_count: u16,
    added_count: u16,
    inner_offset_number: u16,
    stores_nulls: bool,
    is_parent_on_inner_page: bool,
    downlink: Downlink,
    mover: Mover,
}
define_layout!(SplitChain, size = 28, {
    removed_count @ 2, added_count @ 4, inner_offset_number @ 8, stores_nulls @ 11, is_parent_on_inner_page @ 12,
    downlink @ 14, mover @ 20
});

/// Replaces a leaf chain by an inner tuple and several chains. Blocks: the old leaf page unless it is the root, a
/// second leaf page, the inner tuple's page, and the parent if that is a fourth.
pub fn split_leaf_chain(page: &mut Page, delta: &Delta) -> Result<()> {
    const INNER_BLOCK_ID: u8 = 2;
    let mut reader = ByteReader::new(delta.main_data);
    let split: SplitChain = reader.read_value()?;
    let old_offset_numbers = reader.read_array(split.removed_count.into())?;
    let new_offset_numbers = reader.read_array(split.added_count.into())?;
    let leaf_block_ids = reader.read_bytes(split.added_count.into())?;
    let inner_tuple = read_inner_tuple(&mut reader)?;
    let target = ItemPointer { block: delta.get_block(INNER_BLOCK_ID)?, offset_number: split.inner_offset_number };
    prepare_page(page, delta, delta.block_id < INNER_BLOCK_ID, split.stores_nulls);
    if delta.block_id == INNER_BLOCK_ID {
        add_tuple(page, target.offset_number, inner_tuple)?;
        return if split.is_parent_on_inner_page { split.downlink.set_target(page, target) } else { Ok(()) };
    }
    if delta.block_id > INNER_BLOCK_ID {
        return split.downlink.set_target(page, target);
    }
    if delta.block_id == 0 && !delta.will_initialize {
        split.mover.vacate_tuples(page, old_offset_numbers, target)?;
    }
    for (offset_number, &block_id) in new_offset_numbers.iter().zip(leaf_block_ids) {
        let tuple = read_leaf_tuple(&mut reader)?;
        if block_id == delta.block_id {
            add_tuple(page, offset_number, tuple)?;
        }
    }
    Ok(())
}
