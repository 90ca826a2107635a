//! The metapage of a hash index.
//!
//! Primary pages are allocated in batches, which are numbered by split points. Up to 512 buckets, each split point
//! doubles the bucket count. From there on, a doubling takes four equal steps.

use branchline_postgres_format::{ByteReader, PAGE_HEADER_SIZE, Packed, Page, PageHeader, define_layout, ensure_valid};
use branchline_types::Result;

use super::{BucketSplit, IS_META, NEW_BITMAP_PAGE, NO_BUCKET, initialize_hash_page};
use crate::delta::Delta;
use crate::field::{INVALID_BLOCK, read_at, update_at, write_at};
use crate::index_tuple::DeadTuples;

const MAGIC: u32 = 0x644_0640;
const VERSION: u32 = 4;
const BUCKET_PAGE_CAPACITY: u16 = 8152;
const BITMAP_SIZE: u16 = 4096;
const MAX_INITIAL_BUCKET_COUNT: u32 = 1 << 30;
const FIRST_STEPPED_DOUBLING: u32 = 10;

/// An array of block counts or block numbers that follows [`Meta`].
struct MetaArray {
    offset: usize,
    length: u32,
}

/// The number of overflow and bitmap pages before each split point's primary pages.
const SPARE_PAGE_COUNTS: MetaArray = MetaArray { offset: PAGE_HEADER_SIZE + Meta::SIZE, length: 98 };
const BITMAP_BLOCKS: MetaArray = MetaArray { offset: SPARE_PAGE_COUNTS.offset + 98 * u32::SIZE, length: 1024 };
const META_END: usize = PAGE_HEADER_SIZE + 4544;

impl MetaArray {
    fn update_element(&self, page: &mut Page, index: u32, update: impl FnOnce(&mut u32)) -> Result<()> {
        ensure_valid!(index < self.length, "index={index} exceeds a metapage array of length={}", self.length);
        update_at(page, self.offset + index as usize * u32::SIZE, update)
    }
}

// Flags of a bucket split, which say what the metapage's block data has.
const HAS_MASKS: u8 = 0x1;
const HAS_SPLIT_POINT: u8 = 0x2;
const REUSES_OVERFLOW_PAGE_OFFSET: usize = 2;

/// `HashMetaPageData`, without its arrays.
#[derive(Default)]
struct Meta {
    magic: u32,
    version: u32,
    tuple_count: f64,
    tuples_per_bucket: u16,
    bucket_page_capacity: u16,
    bitmap_size: u16,
    bitmap_shift: u16,
    max_bucket: u32,
    high_mask: u32,
    low_mask: u32,
    split_point: u32,
    first_free_page: u32,
    bitmap_count: u32,
    hash_function: u32,
}
define_layout!(Meta, size = 52, {
    magic @ 0, version @ 4, tuple_count @ 8, tuples_per_bucket @ 16, bucket_page_capacity @ 18, bitmap_size @ 20,
    bitmap_shift @ 22, max_bucket @ 24, high_mask @ 28, low_mask @ 32, split_point @ 36, first_free_page @ 40,
    bitmap_count @ 44, hash_function @ 48
});

struct Creation {
    estimated_tuple_count: f64,
    hash_function: u32,
    tuples_per_bucket: u16,
}
define_layout!(Creation, size = 14, { estimated_tuple_count @ 0, hash_function @ 8, tuples_per_bucket @ 12 });

fn update_meta(page: &mut Page, update: impl FnOnce(&mut Meta)) -> Result<()> {
    update_at(page, PAGE_HEADER_SIZE, update)
}

/// Returns the first split point with at least `min_bucket_count` buckets, and its bucket count.
fn find_split_point(min_bucket_count: u32) -> (u32, u32) {
    let doubling = min_bucket_count.next_power_of_two().ilog2();
    if doubling < FIRST_STEPPED_DOUBLING {
        return (doubling, 1 << doubling);
    }
    let step_size = 1 << (doubling - 3);
    let step_count = min_bucket_count.div_ceil(step_size);
    (FIRST_STEPPED_DOUBLING + (doubling - FIRST_STEPPED_DOUBLING) * 4 + step_count - 5, step_count * step_size)
}

pub fn build_meta_page(page: &mut Page, delta: &Delta) -> Result<()> {
    let Creation { estimated_tuple_count, hash_function, tuples_per_bucket } = delta.read_main()?;
    let min_bucket_count = (estimated_tuple_count / f64::from(tuples_per_bucket)) as u32;
    let (split_point, bucket_count) = find_split_point(min_bucket_count.clamp(2, MAX_INITIAL_BUCKET_COUNT));
    let high_mask = (bucket_count + 1).next_power_of_two() - 1;
    initialize_hash_page(page, INVALID_BLOCK, NO_BUCKET, IS_META);
    page.set_lower(META_END);
    let meta = Meta {
        magic: MAGIC,
        version: VERSION,
        tuples_per_bucket,
        bucket_page_capacity: BUCKET_PAGE_CAPACITY,
        bitmap_size: BITMAP_SIZE,
        bitmap_shift: (BITMAP_SIZE * 8).ilog2() as u16,
        max_bucket: bucket_count - 1,
        high_mask,
        low_mask: high_mask >> 1,
        split_point,
        hash_function,
        ..Meta::default()
    };
    write_at(page, PAGE_HEADER_SIZE, meta)?;
    // The first bitmap page.
    SPARE_PAGE_COUNTS.update_element(page, split_point, |page_count| *page_count = 1)
}

fn register_bitmap(page: &mut Page, bitmap_block: u32) -> Result<()> {
    let bitmap_count = read_at::<Meta>(page, PAGE_HEADER_SIZE)?.bitmap_count;
    BITMAP_BLOCKS.update_element(page, bitmap_count, |block| *block = bitmap_block)?;
    update_meta(page, |meta| meta.bitmap_count += 1)
}

pub fn register_first_bitmap(page: &mut Page, delta: &Delta) -> Result<()> {
    register_bitmap(page, delta.get_block(0)?)
}

pub fn set_first_free_page(page: &mut Page, delta: &Delta) -> Result<()> {
    let first_free_page = read_at(delta.block_data, 0)?;
    update_meta(page, |meta| meta.first_free_page = first_free_page)
}

pub fn register_overflow_page(page: &mut Page, delta: &Delta) -> Result<()> {
    set_first_free_page(page, delta)?;
    if read_at(delta.main_data, REUSES_OVERFLOW_PAGE_OFFSET)? {
        return Ok(());
    }
    let bitmap_block = delta.find_block(NEW_BITMAP_PAGE);
    bitmap_block.map_or(Ok(()), |block| register_bitmap(page, block))?;
    let new_page_count = 1 + u32::from(bitmap_block.is_some());
    let split_point = read_at::<Meta>(page, PAGE_HEADER_SIZE)?.split_point;
    SPARE_PAGE_COUNTS
        .update_element(page, split_point, |page_count| *page_count = page_count.wrapping_add(new_page_count))
}

pub fn register_bucket(page: &mut Page, delta: &Delta) -> Result<()> {
    let BucketSplit { new_bucket, meta_flags, .. } = delta.read_main()?;
    let mut meta = Meta { max_bucket: new_bucket, ..read_at(page, PAGE_HEADER_SIZE)? };
    let mut reader = ByteReader::new(delta.block_data);
    if meta_flags & HAS_MASKS != 0 {
        (meta.low_mask, meta.high_mask) = (reader.read_value()?, reader.read_value()?);
    }
    if meta_flags & HAS_SPLIT_POINT != 0 {
        meta.split_point = reader.read_value()?;
        let spare_page_count = reader.read_value()?;
        SPARE_PAGE_COUNTS.update_element(page, meta.split_point, |page_count| *page_count = spare_page_count)?;
    }
    write_at(page, PAGE_HEADER_SIZE, meta)
}

pub fn count_inserted_tuple(page: &mut Page, _: &Delta) -> Result<()> {
    update_meta(page, |meta| meta.tuple_count += 1.0)
}

pub fn count_dead_tuples(page: &mut Page, delta: &Delta) -> Result<()> {
    let DeadTuples { tuple_count } = delta.read_main()?;
    update_meta(page, |meta| meta.tuple_count -= f64::from(tuple_count))
}

pub fn set_tuple_count(page: &mut Page, delta: &Delta) -> Result<()> {
    let tuple_count = delta.read_main()?;
    update_meta(page, |meta| meta.tuple_count = tuple_count)
}
