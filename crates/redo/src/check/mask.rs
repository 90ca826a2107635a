//! The differences between a primary's page and redo's that are not errors, because WAL omits that state.
//!
//! These masks are narrower than PostgreSQL's own. They keep row lock and multixact bits, frozen XIDs, the all-visible
//! flag, the visibility map's bits, GiST's split LSN and follow-right flag, and deleted posting tree and hash pages. A
//! hint that says a transaction ended, or that an index tuple is dead, may be missing from redo's page but not added.

use branchline_postgres_format::{LinePointer, LinePointerState, PAGE_HEADER_SIZE, Page, PageHeader};
use branchline_postgres_format::{ResourceManager as Manager, align_to_eight};
use branchline_types::{Fork, Key, Result};

use crate::field::{get_bytes_at_mut, read_at};
use crate::heap::tuple::{
    TupleHeader, XMAX_COMMITTED, XMAX_INVALID, XMIN_COMMITTED, XMIN_INVALID, update_tuple_header,
};
use crate::page_edit::{PRUNE_XID_OFFSET, get_boundaries, read_special, update_special};
use crate::{brin, btree, gin, gist, hash};

const LSN_AND_CHECKSUM_LENGTH: usize = 10;
/// The page flags "has unused line pointers" and "is full".
const FREE_SPACE_HINTS: u16 = 0x3;
/// In the successor pointer of a tuple whose insertion is still speculative.
const SPECULATIVE_OFFSET_NUMBER: u16 = 0xFFFE;

pub fn mask_unlogged_state(manager: Manager, key: &Key, redone: &mut Page, primary: &mut Page) -> Result<()> {
    let is_map_page = key.fork == Fork::VisibilityMap as u8
        || manager == Manager::BRIN && read_special::<brin::Special>(primary)?.page_type == brin::RANGE_MAP_PAGE_TYPE;
    if !is_map_page {
        match manager {
            Manager::HEAP | Manager::HEAP2 => mask_heap_tuples(redone, primary)?,
            Manager::BTREE | Manager::HASH | Manager::GIST => mask_dead_index_tuples(redone, primary)?,
            _ => {}
        }
    }
    for page in [redone, primary] {
        page[..LSN_AND_CHECKSUM_LENGTH].fill(0);
        // Map pages keep their contents in what the header calls free space.
        if !is_map_page {
            let (lower, upper, _) = get_boundaries(page)?;
            page[lower..upper].fill(0);
            mask_page_fields(manager, page)?;
        }
    }
    Ok(())
}

/// Accepts visibility map bits that only the primary has, which is the safe direction.
pub fn mask_missing_map_bits(redone: &Page, primary: &mut Page) {
    primary.iter_mut().zip(redone).skip(PAGE_HEADER_SIZE).for_each(|(primary, redone)| *primary &= redone);
}

fn mask_page_fields(manager: Manager, page: &mut Page) -> Result<()> {
    match manager {
        Manager::HEAP | Manager::HEAP2 => {
            page.set_flags(page.get_flags() & !FREE_SPACE_HINTS);
            page[PRUNE_XID_OFFSET..PAGE_HEADER_SIZE].fill(0);
            mask_item_padding(page)
        }
        Manager::BTREE => update_special(page, |special: &mut btree::Special| {
            special.flags &= !(btree::HAS_DEAD_ITEMS | btree::ENDS_SPLIT_GROUP);
            special.cycle_id = 0;
        }),
        Manager::HASH => update_special(page, |special: &mut hash::Special| special.flags &= !hash::HAS_DEAD_ITEMS),
        Manager::GIST => update_special(page, |special: &mut gist::Special| {
            special.flags &= !(gist::HAS_DEAD_ITEMS | gist::HAD_TUPLES_DELETED);
        }),
        Manager::BRIN => update_special(page, |special: &mut brin::Special| special.flags &= !brin::IS_BEING_EVACUATED),
        // The primary only flags a freed pending list page, and redo empties it.
        Manager::GIN if read_special::<gin::Special>(page)?.flags == gin::IS_DELETED => {
            gin::initialize_gin_page(page, gin::IS_DELETED);
            Ok(())
        }
        _ => Ok(()),
    }
}

fn mask_item_padding(page: &mut Page) -> Result<()> {
    for offset_number in 1..=page.get_item_count() {
        let LinePointer { offset, length, .. } = page.get_line_pointer(offset_number)?;
        let offset = usize::from(offset);
        let length = usize::from(length);
        get_bytes_at_mut(page, offset + length, align_to_eight(length) - length)?.fill(0);
    }
    Ok(())
}

fn mask_heap_tuples(redone: &mut Page, primary: &mut Page) -> Result<()> {
    const FROZEN: u16 = XMIN_COMMITTED | XMIN_INVALID;
    for offset_number in 1..=primary.get_item_count() {
        let is_normal =
            |page: &Page| page.get_line_pointer(offset_number).is_ok_and(|item| item.state == LinePointerState::Normal);
        if !is_normal(redone) || !is_normal(primary) {
            continue;
        }
        update_tuple_header(redone, offset_number, TupleHeader::reset_command_id)?;
        let redone_tuple: TupleHeader = read_at(redone.get_item(offset_number)?, 0)?;
        update_tuple_header(primary, offset_number, |tuple| {
            tuple.reset_command_id();
            let hints = XMAX_COMMITTED | XMAX_INVALID | if tuple.infomask & FROZEN == FROZEN { 0 } else { FROZEN };
            tuple.infomask &= redone_tuple.infomask | !hints;
            if tuple.successor.offset_number == SPECULATIVE_OFFSET_NUMBER {
                tuple.successor = redone_tuple.successor;
            }
        })?;
    }
    Ok(())
}

fn mask_dead_index_tuples(redone: &Page, primary: &mut Page) -> Result<()> {
    for offset_number in 1..=primary.get_item_count().min(redone.get_item_count()) {
        let line_pointer = primary.get_line_pointer(offset_number)?;
        let without_hint = LinePointer { state: LinePointerState::Normal, ..line_pointer };
        if line_pointer.state == LinePointerState::Dead && redone.get_line_pointer(offset_number)? == without_hint {
            primary.set_line_pointer(offset_number, without_hint)?;
        }
    }
    Ok(())
}
