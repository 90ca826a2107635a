//! B-tree insertions and page splits.

use branchline_postgres_format::{ByteReader, Page, PageHeader, define_layout};
use branchline_types::Result;

use super::posting::displace_last_pointer;
use super::{HAS_INCOMPLETE_SPLIT, IS_ROOT, NO_SIBLING, SPLIT_WITH_NEW_ITEM_ON_LEFT, Special};
use crate::delta::Delta;
use crate::field::read_at;
use crate::index_tuple::{iterate_index_tuples, read_index_tuple};
use crate::page_edit::{append_item, initialize_with_special, insert_item, read_special, update_special};

// Block IDs of a split.
const LEFT_HALF: u8 = 0;
const RIGHT_HALF: u8 = 1;
const OLD_RIGHT_SIBLING: u8 = 2;

const NEW_ROOT_LEVEL_OFFSET: usize = 4;

/// Offset numbers refer to the page before the split.
struct Split {
    level: u32,
    first_right_offset_number: u16,
    new_offset_number: u16,
    /// If not zero, the new tuple's heap pointer belongs at this index of the preceding posting list.
    posting_index: u16,
}
define_layout!(Split, size = 10, { level @ 0, first_right_offset_number @ 4, new_offset_number @ 6, posting_index @ 8 });

pub fn insert_into_posting_list(page: &mut Page, delta: &Delta) -> Result<()> {
    let offset_number: u16 = delta.read_main()?;
    let mut reader = ByteReader::new(delta.block_data);
    let posting_index = reader.read_value()?;
    let mut tuple = reader.get_remaining().to_vec();
    displace_last_pointer(page.get_item_mut(offset_number.wrapping_sub(1))?, posting_index, &mut tuple)?;
    insert_item(page, offset_number, &tuple)
}

/// The block data has the new tuple, if this half needs it, and the new high key.
pub fn rebuild_left_half(page: &mut Page, delta: &Delta) -> Result<()> {
    let Split { level, first_right_offset_number, new_offset_number, posting_index } = delta.read_main()?;
    let has_new_tuple = delta.opcode == SPLIT_WITH_NEW_ITEM_ON_LEFT;
    let mut reader = ByteReader::new(delta.block_data);
    let mut new_tuple =
        if has_new_tuple || posting_index != 0 { read_index_tuple(&mut reader)?.to_vec() } else { Vec::new() };
    let mut original = *page;
    if posting_index != 0 {
        displace_last_pointer(
            original.get_item_mut(new_offset_number.wrapping_sub(1))?,
            posting_index,
            &mut new_tuple,
        )?;
    }
    let special: Special = read_special(&original)?;
    initialize_with_special(
        page,
        Special::new(special.left_sibling, delta.get_block(RIGHT_HALF)?, level, HAS_INCOMPLETE_SPLIT),
    );
    append_item(page, read_index_tuple(&mut reader)?)?;
    for offset_number in special.get_first_data_offset_number()..=first_right_offset_number {
        if has_new_tuple && offset_number == new_offset_number {
            append_item(page, &new_tuple)?;
        }
        if offset_number < first_right_offset_number {
            append_item(page, original.get_item(offset_number)?)?;
        }
    }
    Ok(())
}

pub fn build_right_half(page: &mut Page, delta: &Delta) -> Result<()> {
    let level = delta.read_main::<Split>()?.level;
    let right_sibling = delta.find_block(OLD_RIGHT_SIBLING).unwrap_or(NO_SIBLING);
    build_page(page, Special::new(delta.get_block(LEFT_HALF)?, right_sibling, level, 0), delta.block_data)
}

pub fn link_to_right_half(page: &mut Page, delta: &Delta) -> Result<()> {
    let right_half = delta.get_block(RIGHT_HALF)?;
    update_special(page, |special: &mut Special| special.left_sibling = right_half)
}

pub fn build_root(page: &mut Page, delta: &Delta) -> Result<()> {
    let level = read_at(delta.main_data, NEW_ROOT_LEVEL_OFFSET)?;
    build_page(page, Special::new(NO_SIBLING, NO_SIBLING, level, IS_ROOT), delta.block_data)
}

/// `storage` is the item area of the page, so it has the tuples in descending order of offset number.
fn build_page(page: &mut Page, special: Special, storage: &[u8]) -> Result<()> {
    initialize_with_special(page, special);
    let tuples = iterate_index_tuples(storage).collect::<Result<Vec<_>>>()?;
    tuples.into_iter().rev().try_for_each(|tuple| append_item(page, tuple))
}
