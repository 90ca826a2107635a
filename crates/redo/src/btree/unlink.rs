//! Deletion of B-tree pages. A subtree first loses its downlink, and its pages are then unlinked from the top down.

use branchline_postgres_format::{PAGE_HEADER_SIZE, Packed, Page, PageHeader, define_layout};
use branchline_types::Result;

use super::posting::build_top_parent_link;
use super::{HAS_FULL_XID, IS_DELETED, IS_HALF_DEAD, Special};
use crate::delta::Delta;
use crate::field::{ItemPointer, read_at, write_at};
use crate::index_tuple::set_downlink;
use crate::page_edit::{append_item, delete_item, initialize_with_special, update_special};

struct HalfDeadLeaf {
    left_sibling: u32,
    right_sibling: u32,
    top_parent: u32,
}
define_layout!(HalfDeadLeaf, size = 12, { left_sibling @ 0, right_sibling @ 4, top_parent @ 8 });

struct MarkHalfDead {
    downlink_offset_number: u16,
    leaf: HalfDeadLeaf,
}
define_layout!(MarkHalfDead, size = 20, { downlink_offset_number @ 0, leaf @ 8 });

struct Unlink {
    left_sibling: u32,
    right_sibling: u32,
    level: u32,
    /// The page can be reused when no snapshot is older than this XID.
    safe_xid: u64,
    leaf: HalfDeadLeaf,
}
define_layout!(Unlink, size = 36, { left_sibling @ 0, right_sibling @ 4, level @ 8, safe_xid @ 16, leaf @ 24 });

fn build_half_dead_leaf(page: &mut Page, leaf: HalfDeadLeaf) -> Result<()> {
    initialize_with_special(page, Special::new(leaf.left_sibling, leaf.right_sibling, 0, IS_HALF_DEAD));
    append_item(page, &build_top_parent_link(leaf.top_parent))
}

pub fn mark_leaf_half_dead(page: &mut Page, delta: &Delta) -> Result<()> {
    build_half_dead_leaf(page, delta.read_main::<MarkHalfDead>()?.leaf)
}

/// The subtree's right sibling takes over its key range.
pub fn remove_downlink(page: &mut Page, delta: &Delta) -> Result<()> {
    let offset_number = delta.read_main::<MarkHalfDead>()?.downlink_offset_number;
    let next_offset_number = offset_number.wrapping_add(1);
    let right_sibling = read_at::<ItemPointer>(page.get_item(next_offset_number)?, 0)?.block;
    set_downlink(page.get_item_mut(offset_number)?, right_sibling)?;
    delete_item(page, next_offset_number)
}

pub fn build_deleted_page(page: &mut Page, delta: &Delta) -> Result<()> {
    let Unlink { left_sibling, right_sibling, level, safe_xid, .. } = delta.read_main()?;
    initialize_with_special(page, Special::new(left_sibling, right_sibling, level, IS_DELETED | HAS_FULL_XID));
    page.set_lower(PAGE_HEADER_SIZE + u64::SIZE);
    write_at(page, PAGE_HEADER_SIZE, safe_xid)
}

pub fn relink_left_sibling(page: &mut Page, delta: &Delta) -> Result<()> {
    let unlink: Unlink = delta.read_main()?;
    update_special(page, |special: &mut Special| special.right_sibling = unlink.right_sibling)
}

pub fn relink_right_sibling(page: &mut Page, delta: &Delta) -> Result<()> {
    let unlink: Unlink = delta.read_main()?;
    update_special(page, |special: &mut Special| special.left_sibling = unlink.left_sibling)
}

pub fn rebuild_half_dead_leaf(page: &mut Page, delta: &Delta) -> Result<()> {
    build_half_dead_leaf(page, delta.read_main::<Unlink>()?.leaf)
}
