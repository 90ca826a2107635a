//! GIN indexes.
//!
//! The entry tree is a B-tree of keys on slotted pages. A key with many heap pointers has its own posting tree. New
//! entries can wait in the pending list, a chain of slotted pages.

mod posting_tree;

use branchline_postgres_format::{ByteReader, PAGE_HEADER_SIZE, Page, PageHeader, Xid, define_layout};
use branchline_types::Result;

use crate::delta::Delta;
use crate::field::{BlockId, INVALID_BLOCK, ItemPointer, get_bytes_at, read_at, write_at, write_bytes_at};
use crate::index_tuple::{append_index_tuples, read_index_tuple};
use crate::page_edit::{PRUNE_XID_OFFSET, delete_item, initialize_with_special, insert_item, update_special};
use crate::record_type::BlockRole::{Change, Image};
use crate::record_type::{BlockRole, RecordType};

// Page flags.
const IS_POSTING_TREE: u16 = 0x01;
const IS_LEAF: u16 = 0x02;
pub const IS_DELETED: u16 = 0x04;
const IS_META: u16 = 0x08;
const IS_PENDING_LIST: u16 = 0x10;
const ENDS_WITH_WHOLE_ROW: u16 = 0x20;
const HAS_INCOMPLETE_SPLIT: u16 = 0x40;
const IS_COMPRESSED: u16 = 0x80;

// Flags of an insertion. Above the leaves, the block numbers of a split child's two halves follow them.
const INSERTS_INTO_POSTING_TREE: u16 = 0x1;
const INSERTS_INTO_LEAF: u16 = 0x2;
const RIGHT_CHILD_OFFSET: usize = 6;

const META_SIZE: usize = 56;
/// In UPDATE_META_PAGE, the metapage's contents follow the relation's identifier.
const UPDATED_META_OFFSET: usize = 16;

/// `GinPageOpaqueData`.
pub struct Special {
    right_link: u32,
    /// Downlinks in an inner posting tree page, heap pointers in an uncompressed leaf, or rows in a pending list page.
    entry_count: u16,
    pub flags: u16,
}
define_layout!(Special, size = 8, { right_link @ 0, entry_count @ 4, flags @ 6 });

/// The tuple follows.
struct EntryInsertion {
    offset_number: u16,
    replaces_entry: bool,
}
define_layout!(EntryInsertion, size = 4, { offset_number @ 0, replaces_entry @ 2 });

struct PageDeletion {
    downlink_number: u16,
    right_link: u32,
    safe_xid: Xid,
}
define_layout!(PageDeletion, size = 12, { downlink_number @ 0, right_link @ 4, safe_xid @ 8 });

/// The pending list's last page gets either a row's tuples or a successor.
struct TailUpdate {
    right_link: u32,
    tuple_count: u32,
}
define_layout!(TailUpdate, size = 84, { right_link @ 76, tuple_count @ 80 });

const CHILD: BlockRole = Change(finish_child_split);

pub const RECORD_TYPES: &[RecordType] = &[
    RecordType::new(0x20, "INSERT", &[Change(insert_into_tree), CHILD]),
    RecordType::new(0x10, "CREATE_PTREE", &[Change(posting_tree::build_root)]),
    RecordType::new(0x30, "SPLIT", &[Image, Image, Image, CHILD]),
    RecordType::new(0x40, "VACUUM_PAGE", &[Image]),
    RecordType::new(
        0x50,
        "DELETE_PAGE",
        &[Change(mark_page_deleted), Change(remove_downlink), Change(relink_left_sibling)],
    ),
    RecordType::new(
        0x60,
        "UPDATE_META_PAGE",
        &[Change(|page, delta| rebuild_meta_page(page, delta, UPDATED_META_OFFSET)), Change(extend_pending_list)],
    ),
    RecordType::new(0x70, "INSERT_LISTPAGE", &[Change(build_pending_page)]),
    RecordType::new(
        0x80,
        "DELETE_LISTPAGE",
        &[Change(|page, delta| rebuild_meta_page(page, delta, 0)), Change(free_pending_page)],
    )
    .repeat_last_role(),
    RecordType::new(0x90, "VACUUM_DATA_LEAF_PAGE", &[Change(posting_tree::edit_leaf_segments)]),
];

pub fn initialize_gin_page(page: &mut Page, flags: u16) {
    initialize_with_special(page, Special { right_link: INVALID_BLOCK, entry_count: 0, flags });
}

fn finish_child_split(page: &mut Page, _: &Delta) -> Result<()> {
    update_special(page, |special: &mut Special| special.flags &= !HAS_INCOMPLETE_SPLIT)
}

/// Above the leaves, the new entry leads to a split child's left half, and the existing entry now to its right half.
fn insert_into_tree(page: &mut Page, delta: &Delta) -> Result<()> {
    let flags: u16 = delta.read_main()?;
    let right_child =
        (flags & INSERTS_INTO_LEAF == 0).then(|| read_at(delta.main_data, RIGHT_CHILD_OFFSET)).transpose()?;
    match (flags & INSERTS_INTO_POSTING_TREE != 0, right_child) {
        (true, None) => posting_tree::edit_leaf_segments(page, delta),
        (true, Some(right_child)) => posting_tree::insert_downlink(page, right_child, delta.block_data),
        (false, _) => insert_entry(page, right_child, delta.block_data),
    }
}

fn insert_entry(page: &mut Page, right_child: Option<BlockId>, block_data: &[u8]) -> Result<()> {
    let mut reader = ByteReader::new(block_data);
    let EntryInsertion { offset_number, replaces_entry } = reader.read_value()?;
    if let Some(BlockId(block)) = right_child {
        write_at(page.get_item_mut(offset_number)?, 0, ItemPointer { block, offset_number: 0 })?;
    }
    if replaces_entry {
        delete_item(page, offset_number)?;
    }
    insert_item(page, offset_number, read_index_tuple(&mut reader)?)
}

/// GIN uses the header's prune XID for the XID after which a deleted page can be reused.
fn mark_page_deleted(page: &mut Page, delta: &Delta) -> Result<()> {
    write_at(page, PRUNE_XID_OFFSET, delta.read_main::<PageDeletion>()?.safe_xid)?;
    update_special(page, |special: &mut Special| special.flags |= IS_DELETED)
}

fn remove_downlink(page: &mut Page, delta: &Delta) -> Result<()> {
    posting_tree::delete_downlink(page, delta.read_main::<PageDeletion>()?.downlink_number)
}

fn relink_left_sibling(page: &mut Page, delta: &Delta) -> Result<()> {
    let deletion: PageDeletion = delta.read_main()?;
    update_special(page, |special: &mut Special| special.right_link = deletion.right_link)
}

fn rebuild_meta_page(page: &mut Page, delta: &Delta, meta_offset: usize) -> Result<()> {
    initialize_gin_page(page, IS_META);
    page.set_lower(PAGE_HEADER_SIZE + META_SIZE);
    write_bytes_at(page, PAGE_HEADER_SIZE, get_bytes_at(delta.main_data, meta_offset, META_SIZE)?)
}

fn extend_pending_list(page: &mut Page, delta: &Delta) -> Result<()> {
    let TailUpdate { right_link, tuple_count } = delta.read_main()?;
    append_index_tuples(page, delta.block_data)?;
    update_special(page, |special: &mut Special| match tuple_count {
        0 => special.right_link = right_link,
        _ => special.entry_count = special.entry_count.wrapping_add(1),
    })
}

/// One row's tuples can fill several new pages. The row counts on the last of them.
fn build_pending_page(page: &mut Page, delta: &Delta) -> Result<()> {
    let right_link = delta.read_main()?;
    let is_last = right_link == INVALID_BLOCK;
    let flags = IS_PENDING_LIST | if is_last { ENDS_WITH_WHOLE_ROW } else { 0 };
    initialize_with_special(page, Special { right_link, entry_count: is_last.into(), flags });
    append_index_tuples(page, delta.block_data)
}

fn free_pending_page(page: &mut Page, _: &Delta) -> Result<()> {
    initialize_gin_page(page, IS_DELETED);
    Ok(())
}
