//! Hash indexes.
//!
//! A bucket is a chain of a primary page and overflow pages. Bitmap pages say which overflow pages are in use.

mod meta;

use branchline_postgres_format::{ByteReader, PAGE_HEADER_SIZE, Packed, Page, PageHeader, define_layout};
use branchline_types::Result;

use crate::delta::Delta;
use crate::field::{INVALID_BLOCK, get_bytes_at_mut, read_at, update_at};
use crate::index_tuple::{delete_logged_dead_tuples, insert_logged_tuple, read_index_tuple};
use crate::page_edit::{delete_items, initialize_with_special, insert_item, update_special};
use crate::record_type::BlockRole::{Change, ChangeAfterImage, ChangeIf, Image, Unchanged};
use crate::record_type::{BlockRole, RecordType};

const PAGE_ID: u16 = 0xFF80;
const NO_BUCKET: u32 = u32::MAX;

// Page flags.
const IS_OVERFLOW: u16 = 0x01;
const IS_BITMAP: u16 = 0x04;
const IS_META: u16 = 0x08;
const NEEDS_SPLIT_CLEANUP: u16 = 0x40;
pub const HAS_DEAD_ITEMS: u16 = 0x80;

// Block IDs of ADD_OVFL_PAGE.
const NEW_OVERFLOW_PAGE: u8 = 0;
const OLD_LAST_PAGE: u8 = 1;
const NEW_BITMAP_PAGE: u8 = 3;

/// `HashPageOpaqueData`.
pub struct Special {
    /// In a primary page, the highest bucket number at the time of its last split.
    previous_block: u32,
    next_block: u32,
    bucket: u32,
    pub flags: u16,
    page_id: u16,
}
define_layout!(Special, size = 16, { previous_block @ 0, next_block @ 4, bucket @ 8, flags @ 12, page_id @ 14 });

struct BucketSplit {
    new_bucket: u32,
    old_page_flags: u16,
    new_page_flags: u16,
    meta_flags: u8,
}
define_layout!(BucketSplit, size = 9, { new_bucket @ 0, old_page_flags @ 4, new_page_flags @ 6, meta_flags @ 8 });

/// Moves an overflow page's tuples to an earlier page of the chain, and frees it.
struct Squeeze {
    previous_block: u32,
    next_block: u32,
    tuple_count: u16,
    is_target_previous: bool,
}
define_layout!(Squeeze, size = 12, { previous_block @ 0, next_block @ 4, tuple_count @ 8, is_target_previous @ 11 });

/// A standby only locks the bucket's primary page.
const LOCKED_BUCKET: BlockRole = Unchanged;

pub const RECORD_TYPES: &[RecordType] = &[
    RecordType::new(0x20, "INSERT", &[Change(insert_logged_tuple), Change(meta::count_inserted_tuple)]),
    RecordType::new(0x00, "INIT_META_PAGE", &[Change(meta::build_meta_page)]),
    RecordType::new(0x10, "INIT_BITMAP_PAGE", &[Change(build_bitmap_page), Change(meta::register_first_bitmap)]),
    RecordType::new(
        0x30,
        "ADD_OVFL_PAGE",
        &[
            Change(build_overflow_page),
            Change(link_to_overflow_page),
            Change(|page, delta| assign_bitmap_bit(page, delta, true)),
            Change(build_bitmap_page),
            Change(meta::register_overflow_page),
        ],
    ),
    RecordType::new(
        0x40,
        "SPLIT_ALLOCATE_PAGE",
        &[ChangeAfterImage(start_split), Change(build_primary_page), Change(meta::register_bucket)],
    ),
    RecordType::new(0x50, "SPLIT_PAGE", &[Image]),
    RecordType::new(0x60, "SPLIT_COMPLETE", &[ChangeAfterImage(finish_split), ChangeAfterImage(finish_split)]),
    RecordType::new(
        0x70,
        "MOVE_PAGE_CONTENTS",
        &[
            LOCKED_BUCKET,
            Change(|page, delta| insert_moved_tuples(page, delta.read_main()?, delta.block_data)),
            Change(delete_listed_tuples),
        ],
    ),
    RecordType::new(
        0x80,
        "SQUEEZE_PAGE",
        &[
            LOCKED_BUCKET,
            ChangeIf(is_squeeze_target_changed, fill_squeeze_target),
            Change(free_overflow_page),
            Change(relink_previous_page),
            Change(relink_next_page),
            Change(|page, delta| assign_bitmap_bit(page, delta, false)),
            Change(meta::set_first_free_page),
        ],
    ),
    RecordType::new(0x90, "DELETE", &[LOCKED_BUCKET, Change(vacuum_page)]),
    RecordType::new(0xA0, "SPLIT_CLEANUP", &[Change(|page, _| clear_page_flags(page, NEEDS_SPLIT_CLEANUP))]),
    RecordType::new(0xB0, "UPDATE_META_PAGE", &[Change(meta::set_tuple_count)]),
    RecordType::new(0xC0, "VACUUM_ONE_PAGE", &[Change(delete_dead_tuples), Change(meta::count_dead_tuples)]),
];

fn initialize_hash_page(page: &mut Page, previous_block: u32, bucket: u32, flags: u16) {
    initialize_with_special(
        page,
        Special { previous_block, next_block: INVALID_BLOCK, bucket, flags, page_id: PAGE_ID },
    );
}

fn clear_page_flags(page: &mut Page, flags: u16) -> Result<()> {
    update_special(page, |special: &mut Special| special.flags &= !flags)
}

/// Every bit starts as "in use".
fn build_bitmap_page(page: &mut Page, delta: &Delta) -> Result<()> {
    let bitmap_size = usize::from(delta.read_main::<u16>()?);
    initialize_hash_page(page, INVALID_BLOCK, NO_BUCKET, IS_BITMAP);
    let special = page.get_special();
    get_bytes_at_mut(&mut page[..special], PAGE_HEADER_SIZE, bitmap_size)?.fill(0xFF);
    page.set_lower(PAGE_HEADER_SIZE + bitmap_size);
    Ok(())
}

fn assign_bitmap_bit(page: &mut Page, delta: &Delta, is_set: bool) -> Result<()> {
    let index: u32 = read_at(delta.block_data, 0)?;
    let bit = 1 << (index % 8);
    update_at(page, PAGE_HEADER_SIZE + index as usize / 8, |byte: &mut u8| {
        *byte = if is_set { *byte | bit } else { *byte & !bit }
    })
}

fn build_overflow_page(page: &mut Page, delta: &Delta) -> Result<()> {
    initialize_hash_page(page, delta.get_block(OLD_LAST_PAGE)?, read_at(delta.block_data, 0)?, IS_OVERFLOW);
    Ok(())
}

fn link_to_overflow_page(page: &mut Page, delta: &Delta) -> Result<()> {
    let next_block = delta.get_block(NEW_OVERFLOW_PAGE)?;
    update_special(page, |special: &mut Special| special.next_block = next_block)
}

fn start_split(page: &mut Page, delta: &Delta) -> Result<()> {
    let split: BucketSplit = delta.read_main()?;
    update_special(page, |special: &mut Special| {
        (special.flags, special.previous_block) = (split.old_page_flags, split.new_bucket)
    })
}

fn build_primary_page(page: &mut Page, delta: &Delta) -> Result<()> {
    let split: BucketSplit = delta.read_main()?;
    initialize_hash_page(page, split.new_bucket, split.new_bucket, split.new_page_flags);
    Ok(())
}

/// The main data has each block's new flags.
fn finish_split(page: &mut Page, delta: &Delta) -> Result<()> {
    let flags = read_at(delta.main_data, usize::from(delta.block_id) * u16::SIZE)?;
    update_special(page, |special: &mut Special| special.flags = flags)
}

/// `block_data` has the tuples' offset numbers, and then the tuples.
fn insert_moved_tuples(page: &mut Page, tuple_count: u16, block_data: &[u8]) -> Result<()> {
    let mut reader = ByteReader::new(block_data);
    for offset_number in reader.read_array(tuple_count.into())? {
        insert_item(page, offset_number, read_index_tuple(&mut reader)?)?;
    }
    Ok(())
}

fn delete_listed_tuples(page: &mut Page, delta: &Delta) -> Result<()> {
    delete_items(page, ByteReader::new(delta.block_data).read_array(delta.block_data.len() / u16::SIZE)?)
}

fn is_squeeze_target_changed(main_data: &[u8]) -> Result<bool> {
    read_at(main_data, 0).map(|squeeze: Squeeze| squeeze.tuple_count > 0 || squeeze.is_target_previous)
}

fn fill_squeeze_target(page: &mut Page, delta: &Delta) -> Result<()> {
    let squeeze: Squeeze = delta.read_main()?;
    insert_moved_tuples(page, squeeze.tuple_count, delta.block_data)?;
    if squeeze.is_target_previous { relink_previous_page(page, delta) } else { Ok(()) }
}

fn free_overflow_page(page: &mut Page, _: &Delta) -> Result<()> {
    initialize_hash_page(page, INVALID_BLOCK, NO_BUCKET, 0);
    Ok(())
}

fn relink_previous_page(page: &mut Page, delta: &Delta) -> Result<()> {
    let squeeze: Squeeze = delta.read_main()?;
    update_special(page, |special: &mut Special| special.next_block = squeeze.next_block)
}

fn relink_next_page(page: &mut Page, delta: &Delta) -> Result<()> {
    let squeeze: Squeeze = delta.read_main()?;
    update_special(page, |special: &mut Special| special.previous_block = squeeze.previous_block)
}

fn vacuum_page(page: &mut Page, delta: &Delta) -> Result<()> {
    delete_listed_tuples(page, delta)?;
    let removes_all_dead_items: bool = delta.read_main()?;
    if removes_all_dead_items { clear_page_flags(page, HAS_DEAD_ITEMS) } else { Ok(()) }
}

fn delete_dead_tuples(page: &mut Page, delta: &Delta) -> Result<()> {
    delete_logged_dead_tuples(page, delta)?;
    clear_page_flags(page, HAS_DEAD_ITEMS)
}
