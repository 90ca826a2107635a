//! GiST indexes.
//!
//! A page that has split is flagged until its parent has a downlink to the new sibling. The LSN of that parent update
//! becomes the page's split LSN, by which a concurrent scan detects that it must follow the right link.

use branchline_postgres_format::{ByteReader, PAGE_HEADER_SIZE, Packed, Page, PageHeader, define_layout};
use branchline_types::{Lsn, Result};

use crate::delta::Delta;
use crate::field::{INVALID_BLOCK, write_at};
use crate::index_tuple::{append_index_tuples, delete_logged_dead_tuples, read_index_tuple};
use crate::page_edit::{delete_item, delete_items, initialize_with_special, replace_item, update_special};
use crate::record_type::BlockRole::{Change, ChangeAfterImage};
use crate::record_type::{BlockRole, RecordType};

const PAGE_ID: u16 = 0xFF81;
const ROOT_BLOCK: u32 = 0;

// Page flags.
const IS_LEAF: u16 = 0x01;
const IS_DELETED: u16 = 0x02;
/// Only `wal_consistency_checking` reads this flag. A primary sets it in a vacuum, and stock redo also for `DELETE`.
pub const HAD_TUPLES_DELETED: u16 = 0x04;
const MUST_FOLLOW_RIGHT: u16 = 0x08;
pub const HAS_DEAD_ITEMS: u16 = 0x10;

/// `GISTPageOpaqueData`.
pub struct Special {
    /// Has its halves swapped, like a page's LSN.
    split_lsn: u64,
    right_link: u32,
    pub flags: u16,
    page_id: u16,
}
define_layout!(Special, size = 16, { split_lsn @ 0, right_link @ 8, flags @ 12, page_id @ 14 });

struct Update {
    deleted_count: u16,
    inserted_count: u16,
}
define_layout!(Update, size = 4, { deleted_count @ 0, inserted_count @ 2 });

/// The resulting pages have block IDs from 1 to `page_count`. In a root split, the first is the new root.
struct Split {
    old_right_link: u32,
    old_split_lsn: Lsn,
    is_leaf: bool,
    page_count: u16,
    lacks_downlinks: bool,
}
define_layout!(Split, size = 21, { old_right_link @ 0, old_split_lsn @ 8, is_leaf @ 16, page_count @ 18, lacks_downlinks @ 20 });

struct PageDeletion {
    /// The page can be reused when no snapshot is older than this XID.
    safe_xid: u64,
    downlink_offset_number: u16,
}
define_layout!(PageDeletion, size = 10, { safe_xid @ 0, downlink_offset_number @ 8 });

const CHILD: BlockRole = ChangeAfterImage(finish_child_split);

pub const RECORD_TYPES: &[RecordType] = &[
    RecordType::new(0x00, "PAGE_UPDATE", &[Change(update_tuples), CHILD]),
    RecordType::new(0x10, "DELETE", &[Change(delete_dead_tuples)]),
    RecordType::new(0x20, "PAGE_REUSE", &[]),
    RecordType::new(0x30, "PAGE_SPLIT", &[CHILD, Change(build_split_page)]).repeat_last_role(),
    RecordType::new(0x60, "PAGE_DELETE", &[Change(mark_page_deleted), Change(remove_downlink)]),
    RecordType::new(0x70, "ASSIGN_LSN", &[]),
];

fn finish_child_split(page: &mut Page, delta: &Delta) -> Result<()> {
    update_special(page, |special: &mut Special| {
        special.split_lsn = delta.end_lsn.0.rotate_left(32);
        special.flags &= !MUST_FOLLOW_RIGHT;
    })
}

fn update_tuples(page: &mut Page, delta: &Delta) -> Result<()> {
    let Update { deleted_count, inserted_count } = delta.read_main()?;
    let mut reader = ByteReader::new(delta.block_data);
    if (deleted_count, inserted_count) == (1, 1) {
        return replace_item(page, reader.read_value()?, read_index_tuple(&mut reader)?);
    }
    delete_items(page, reader.read_array(deleted_count.into())?)?;
    if deleted_count > 0 {
        update_special(page, |special: &mut Special| {
            if special.flags & IS_LEAF != 0 {
                special.flags |= HAD_TUPLES_DELETED;
            }
        })?;
    }
    append_index_tuples(page, reader.get_remaining())
}

fn delete_dead_tuples(page: &mut Page, delta: &Delta) -> Result<()> {
    delete_logged_dead_tuples(page, delta)?;
    update_special(page, |special: &mut Special| special.flags = special.flags & !HAS_DEAD_ITEMS | HAD_TUPLES_DELETED)
}

fn build_split_page(page: &mut Page, delta: &Delta) -> Result<()> {
    let split: Split = delta.read_main()?;
    let leaf_flag = if split.is_leaf { IS_LEAF } else { 0 };
    let (right_link, flags) = if delta.block == ROOT_BLOCK {
        (INVALID_BLOCK, 0)
    } else if u16::from(delta.block_id) == split.page_count {
        (split.old_right_link, leaf_flag)
    } else {
        let must_follow_right = split.lacks_downlinks && delta.get_block(1)? != ROOT_BLOCK;
        let right_link = delta.get_block(delta.block_id.wrapping_add(1))?;
        (right_link, leaf_flag | if must_follow_right { MUST_FOLLOW_RIGHT } else { 0 })
    };
    let split_lsn = split.old_split_lsn.0.rotate_left(32);
    initialize_with_special(page, Special { split_lsn, right_link, flags, page_id: PAGE_ID });
    let mut reader = ByteReader::new(delta.block_data);
    let _tuple_count: u32 = reader.read_value()?;
    append_index_tuples(page, reader.get_remaining())
}

fn mark_page_deleted(page: &mut Page, delta: &Delta) -> Result<()> {
    write_at(page, PAGE_HEADER_SIZE, delta.read_main::<PageDeletion>()?.safe_xid)?;
    page.set_lower(PAGE_HEADER_SIZE + u64::SIZE);
    update_special(page, |special: &mut Special| special.flags |= IS_DELETED)
}

fn remove_downlink(page: &mut Page, delta: &Delta) -> Result<()> {
    delete_item(page, delta.read_main::<PageDeletion>()?.downlink_offset_number)
}
