//! B-tree indexes.
//!
//! Every page except the rightmost of its level has a high key as its first item.

mod insert;
pub mod links;
mod posting;
mod unlink;

use branchline_postgres_format::{PAGE_HEADER_SIZE, Packed, Page, PageHeader, define_layout};
use branchline_types::Result;

use crate::delta::Delta;
use crate::field::{get_bytes_at, read_at, write_at, write_bytes_at};
use crate::index_tuple::insert_logged_tuple;
use crate::page_edit::{initialize_with_special, update_special};
use crate::record_type::BlockRole::Change;
use crate::record_type::{BlockRole, RecordType};

const SPLIT_WITH_NEW_ITEM_ON_LEFT: u8 = 0x30;

/// The sibling link of the first and last page of a level.
const NO_SIBLING: u32 = 0;

// Page flags.
const IS_LEAF: u16 = 0x001;
const IS_ROOT: u16 = 0x002;
const IS_DELETED: u16 = 0x004;
const IS_META: u16 = 0x008;
const IS_HALF_DEAD: u16 = 0x010;
pub const ENDS_SPLIT_GROUP: u16 = 0x020;
pub const HAS_DEAD_ITEMS: u16 = 0x040;
const HAS_INCOMPLETE_SPLIT: u16 = 0x080;
const HAS_FULL_XID: u16 = 0x100;

/// `BTPageOpaqueData`.
#[derive(Clone, Copy, Default)]
pub struct Special {
    left_sibling: u32,
    right_sibling: u32,
    level: u32,
    pub flags: u16,
    /// Identifies the VACUUM during which the page split. WAL does not have it.
    pub cycle_id: u16,
}
define_layout!(Special, size = 16, { left_sibling @ 0, right_sibling @ 4, level @ 8, flags @ 12, cycle_id @ 14 });

impl Special {
    fn new(left_sibling: u32, right_sibling: u32, level: u32, flags: u16) -> Self {
        Self { left_sibling, right_sibling, level, flags: flags | if level == 0 { IS_LEAF } else { 0 }, cycle_id: 0 }
    }

    fn get_first_data_offset_number(&self) -> u16 {
        if self.right_sibling == NO_SIBLING { 1 } else { 2 }
    }
}

const CHILD: BlockRole = Change(finish_child_split);
const META: BlockRole = Change(rebuild_meta_page);
const SPLIT_ROLES: &[BlockRole] =
    &[Change(insert::rebuild_left_half), Change(insert::build_right_half), Change(insert::link_to_right_half), CHILD];
const UNLINK_ROLES: &[BlockRole] = &[
    Change(unlink::build_deleted_page),
    Change(unlink::relink_left_sibling),
    Change(unlink::relink_right_sibling),
    Change(unlink::rebuild_half_dead_leaf),
    META,
];

pub const RECORD_TYPES: &[RecordType] = &[
    RecordType::new(0x00, "INSERT_LEAF", &[Change(insert_logged_tuple)]),
    RecordType::new(0x10, "INSERT_UPPER", &[Change(insert_logged_tuple), CHILD]),
    RecordType::new(0x20, "INSERT_META", &[Change(insert_logged_tuple), CHILD, META]),
    RecordType::new(SPLIT_WITH_NEW_ITEM_ON_LEFT, "SPLIT_L", SPLIT_ROLES),
    RecordType::new(0x40, "SPLIT_R", SPLIT_ROLES),
    RecordType::new(0x50, "INSERT_POST", &[Change(insert::insert_into_posting_list)]),
    RecordType::new(0x60, "DEDUP", &[Change(posting::deduplicate_page)]),
    RecordType::new(0x70, "DELETE", &[Change(posting::delete_dead_tuples)]),
    RecordType::new(0x80, "UNLINK_PAGE", UNLINK_ROLES.split_at(4).0),
    RecordType::new(0x90, "UNLINK_PAGE_META", UNLINK_ROLES),
    RecordType::new(0xA0, "NEWROOT", &[Change(insert::build_root), CHILD, META]),
    RecordType::new(
        0xB0,
        "MARK_PAGE_HALFDEAD",
        &[Change(unlink::mark_leaf_half_dead), Change(unlink::remove_downlink)],
    ),
    RecordType::new(0xC0, "VACUUM", &[Change(posting::vacuum_page)]),
    RecordType::new(0xD0, "REUSE_PAGE", &[]),
    RecordType::new(0xE0, "META_CLEANUP", &[META]),
];

/// The parent now has a downlink to the child's new right sibling.
fn finish_child_split(page: &mut Page, _: &Delta) -> Result<()> {
    update_special(page, |special: &mut Special| special.flags &= !HAS_INCOMPLETE_SPLIT)
}

/// The block data has six 32-bit fields, in the metapage's order, and a flag that allows deduplication.
fn rebuild_meta_page(page: &mut Page, delta: &Delta) -> Result<()> {
    const MAGIC: u32 = 0x05_3162;
    const LOGGED_FIELDS_LENGTH: usize = 24;
    const UNKNOWN_TUPLE_COUNT: f64 = -1.0;
    const TUPLE_COUNT_OFFSET: usize = 32;
    const DEDUPLICATION_FLAG_OFFSET: usize = 40;
    const META_SIZE: usize = 48;
    initialize_with_special(page, Special { flags: IS_META, ..Special::default() });
    page.set_lower(PAGE_HEADER_SIZE + META_SIZE);
    let meta = &mut page[PAGE_HEADER_SIZE..];
    write_at(meta, 0, MAGIC)?;
    write_bytes_at(meta, u32::SIZE, get_bytes_at(delta.block_data, 0, LOGGED_FIELDS_LENGTH)?)?;
    write_at(meta, TUPLE_COUNT_OFFSET, UNKNOWN_TUPLE_COUNT)?;
    write_at(meta, DEDUPLICATION_FLAG_OFFSET, read_at::<bool>(delta.block_data, LOGGED_FIELDS_LENGTH)?)
}
