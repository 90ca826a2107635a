//! BRIN indexes.
//!
//! Regular pages hold one summary tuple for each range of heap blocks. The range map, whose pages follow the metapage,
//! is an array of pointers to these tuples, so their offset numbers never change.

use branchline_postgres_format::{PAGE_HEADER_SIZE, Packed, Page, PageHeader, define_layout, ensure_valid};
use branchline_types::Result;

use crate::delta::Delta;
use crate::field::{ItemPointer, read_at, update_at, write_at};
use crate::page_edit::{Placement, add_item, initialize_with_special, release_item, replace_item};
use crate::record_type::{BlockRole::Change, RecordType};

const UPDATE: u8 = 0x20;

const MAGIC: u32 = 0xA810_9CFA;
const META_PAGE_TYPE: u16 = 0xF091;
pub const RANGE_MAP_PAGE_TYPE: u16 = 0xF092;
const REGULAR_PAGE_TYPE: u16 = 0xF093;
const POINTERS_PER_RANGE_MAP_PAGE: u32 = 1360;

/// A page flag that the primary sets, without WAL, while it empties a page for the range map.
pub const IS_BEING_EVACUATED: u16 = 0x1;

pub struct Special {
    pub flags: u16,
    pub page_type: u16,
}
define_layout!(Special, size = 8, { flags @ 4, page_type @ 6 });

struct Meta {
    magic: u32,
    version: u32,
    blocks_per_range: u32,
    last_range_map_block: u32,
}
define_layout!(Meta, size = 16, { magic @ 0, version @ 4, blocks_per_range @ 8, last_range_map_block @ 12 });

struct Creation {
    blocks_per_range: u32,
    version: u16,
}
define_layout!(Creation, size = 6, { blocks_per_range @ 0, version @ 4 });

/// A summary tuple's range and position.
struct Summary {
    heap_block: u32,
    blocks_per_range: u32,
    offset_number: u16,
}
define_layout!(Summary, size = 10, { heap_block @ 0, blocks_per_range @ 4, offset_number @ 8 });

/// Like [`Summary`], with another field order.
struct RemovedSummary {
    blocks_per_range: u32,
    heap_block: u32,
    offset_number: u16,
}
define_layout!(RemovedSummary, size = 10, { blocks_per_range @ 0, heap_block @ 4, offset_number @ 8 });

pub const RECORD_TYPES: &[RecordType] = &[
    RecordType::new(0x00, "CREATE_INDEX", &[Change(build_meta_page)]),
    RecordType::new(0x10, "INSERT", &[Change(insert_summary), Change(point_to_new_summary)]),
    RecordType::new(
        UPDATE,
        "UPDATE",
        &[
            Change(insert_summary),
            Change(point_to_new_summary),
            Change(|page, delta| release_item(page, delta.read_main()?)),
        ],
    ),
    RecordType::new(
        0x30,
        "SAMEPAGE_UPDATE",
        &[Change(|page, delta| replace_item(page, delta.read_main()?, delta.block_data))],
    ),
    RecordType::new(0x40, "REVMAP_EXTEND", &[Change(register_range_map_page), Change(build_range_map_page)]),
    RecordType::new(0x50, "DESUMMARIZE", &[Change(clear_summary_pointer), Change(remove_summary)]),
];

fn initialize_brin_page(page: &mut Page, page_type: u16) {
    initialize_with_special(page, Special { flags: 0, page_type });
}

fn build_meta_page(page: &mut Page, delta: &Delta) -> Result<()> {
    let Creation { blocks_per_range, version } = delta.read_main()?;
    initialize_brin_page(page, META_PAGE_TYPE);
    page.set_lower(PAGE_HEADER_SIZE + Meta::SIZE);
    write_at(
        page,
        PAGE_HEADER_SIZE,
        Meta { magic: MAGIC, version: version.into(), blocks_per_range, last_range_map_block: 0 },
    )
}

/// An update's main data starts with the old offset number.
fn read_new_summary(delta: &Delta) -> Result<Summary> {
    read_at(delta.main_data, if delta.opcode == UPDATE { 4 } else { 0 })
}

fn insert_summary(page: &mut Page, delta: &Delta) -> Result<()> {
    if delta.will_initialize {
        initialize_brin_page(page, REGULAR_PAGE_TYPE);
    }
    add_item(page, read_new_summary(delta)?.offset_number, delta.block_data, Placement::Reuse)
}

fn set_summary_pointer(page: &mut Page, heap_block: u32, blocks_per_range: u32, pointer: ItemPointer) -> Result<()> {
    ensure_valid!(blocks_per_range > 0, "blocks_per_range is zero");
    let index = heap_block / blocks_per_range % POINTERS_PER_RANGE_MAP_PAGE;
    write_at(page, PAGE_HEADER_SIZE + index as usize * ItemPointer::SIZE, pointer)
}

fn point_to_new_summary(page: &mut Page, delta: &Delta) -> Result<()> {
    let Summary { heap_block, blocks_per_range, offset_number } = read_new_summary(delta)?;
    set_summary_pointer(page, heap_block, blocks_per_range, ItemPointer { block: delta.get_block(0)?, offset_number })
}

fn register_range_map_page(page: &mut Page, delta: &Delta) -> Result<()> {
    let block = delta.read_main()?;
    // Metapages from before PostgreSQL 11 count their contents as free space.
    page.set_lower(PAGE_HEADER_SIZE + Meta::SIZE);
    update_at(page, PAGE_HEADER_SIZE, |meta: &mut Meta| meta.last_range_map_block = block)
}

/// `page` can belong to any kind of relation.
pub fn is_range_map_page(page: &Page) -> bool {
    let is_range_map =
        |bytes: &[u8]| bytes.len() == Special::SIZE && Special::unpack(bytes).page_type == RANGE_MAP_PAGE_TYPE;
    page.get_special_space().is_ok_and(is_range_map)
}

fn build_range_map_page(page: &mut Page, _: &Delta) -> Result<()> {
    initialize_brin_page(page, RANGE_MAP_PAGE_TYPE);
    Ok(())
}

fn clear_summary_pointer(page: &mut Page, delta: &Delta) -> Result<()> {
    let summary: RemovedSummary = delta.read_main()?;
    set_summary_pointer(page, summary.heap_block, summary.blocks_per_range, ItemPointer::INVALID)
}

fn remove_summary(page: &mut Page, delta: &Delta) -> Result<()> {
    release_item(page, delta.read_main::<RemovedSummary>()?.offset_number)
}
