//! Posting lists, and the changes of B-tree leaves that rewrite them: deduplication and deletion.
//!
//! A posting tuple stores one key with several heap pointers. Its header's pointer field holds the list's byte offset
//! and length instead of a heap pointer.

use std::ops::Range;

use branchline_postgres_format::{ByteReader, Packed, Page, PageHeader, align_to_eight, define_layout, ensure_valid};
use branchline_types::Result;

use super::{HAS_DEAD_ITEMS, Special};
use crate::delta::Delta;
use crate::field::{ItemPointer, get_bytes_at, read_at, write_at};
use crate::index_tuple::{IndexTupleHeader, SIZE_MASK};
use crate::page_edit::{
    append_item, delete_items, initialize_with_special, read_special, replace_item, update_special,
};

/// In the header's `info`.
const HAS_REPURPOSED_POINTER: u16 = 0x2000;
/// In the repurposed offset number, beside the pointer count.
const IS_POSTING_TUPLE: u16 = 0x2000;
const POINTER_COUNT_MASK: u16 = 0x0FFF;

/// Consecutive tuples that become one posting tuple.
struct Interval {
    first_offset_number: u16,
    tuple_count: u16,
}
define_layout!(Interval, size = 4, { first_offset_number @ 0, tuple_count @ 2 });

struct DeletionCounts {
    deleted_tuple_count: u16,
    shortened_tuple_count: u16,
}
define_layout!(DeletionCounts, size = 4, { deleted_tuple_count @ 0, shortened_tuple_count @ 2 });

/// In a DELETE record, the counts follow a conflict horizon.
const DELETE_COUNTS_OFFSET: usize = 4;

/// Returns the length of a leaf tuple's header and key, and the byte range of its heap pointers.
pub fn locate_heap_pointers(tuple: &[u8]) -> Result<(usize, Range<usize>)> {
    let IndexTupleHeader { pointer, info } = read_at(tuple, 0)?;
    if info & HAS_REPURPOSED_POINTER == 0 || pointer.offset_number & IS_POSTING_TUPLE == 0 {
        return Ok((tuple.len(), 0..ItemPointer::SIZE));
    }
    let key_length = pointer.block as usize;
    let list_length = usize::from(pointer.offset_number & POINTER_COUNT_MASK) * ItemPointer::SIZE;
    ensure_valid!(key_length >= IndexTupleHeader::SIZE, "posting list starts at offset {key_length}");
    get_bytes_at(tuple, key_length, list_length)?;
    Ok((key_length, key_length..key_length + list_length))
}

/// Completes `tuple`, which holds a header and key of `key_length` bytes followed by heap pointers.
fn finish_leaf_tuple(tuple: &mut Vec<u8>, key_length: usize) -> Result<()> {
    let pointer_count = (tuple.len() - key_length) / ItemPointer::SIZE;
    let flags = read_at::<IndexTupleHeader>(tuple, 0)?.info & !(SIZE_MASK | HAS_REPURPOSED_POINTER);
    let (pointer, flags, size) = if pointer_count > 1 {
        let pointer = ItemPointer { block: key_length as u32, offset_number: pointer_count as u16 | IS_POSTING_TUPLE };
        (pointer, flags | HAS_REPURPOSED_POINTER, align_to_eight(tuple.len()))
    } else {
        (read_at(tuple, key_length)?, flags, key_length)
    };
    ensure_valid!(size <= SIZE_MASK.into(), "posting tuple has size={size}");
    tuple.resize(size, 0);
    write_at(tuple, 0, IndexTupleHeader { pointer, info: flags | size as u16 })
}

/// Inserts `new_tuple`'s heap pointer into the posting list at `index`. The list keeps its length, because its last
/// pointer moves to `new_tuple`.
pub fn displace_last_pointer(posting_tuple: &mut [u8], index: u16, new_tuple: &mut [u8]) -> Result<()> {
    let (_, range) = locate_heap_pointers(posting_tuple)?;
    let position = usize::from(index) * ItemPointer::SIZE;
    ensure_valid!(0 < position && position < range.len(), "posting list at {range:?} has no inner index={index}");
    let tail = &mut posting_tuple[range][position..];
    tail.rotate_right(ItemPointer::SIZE);
    let last_pointer = ItemPointer::unpack(tail);
    read_at::<ItemPointer>(new_tuple, 0)?.pack(tail);
    write_at(new_tuple, 0, last_pointer)
}

pub fn deduplicate_page(page: &mut Page, delta: &Delta) -> Result<()> {
    let interval_count: u16 = delta.read_main()?;
    let mut intervals =
        ByteReader::new(delta.block_data).read_array::<Interval>(interval_count.into())?.iter().peekable();
    let original = *page;
    let special: Special = read_special(&original)?;
    initialize_with_special(page, Special { flags: special.flags & !HAS_DEAD_ITEMS, ..special });
    let mut offset_numbers = 1..=original.get_item_count();
    let mut merged_tuple = Vec::new();
    while let Some(offset_number) = offset_numbers.next() {
        let first_tuple = original.get_item(offset_number)?;
        let Some(interval) = intervals.next_if(|interval| interval.first_offset_number == offset_number) else {
            append_item(page, first_tuple)?;
            continue;
        };
        let (key_length, _) = locate_heap_pointers(first_tuple)?;
        merged_tuple.clear();
        merged_tuple.extend_from_slice(&first_tuple[..key_length]);
        for member in [offset_number].into_iter().chain(&mut offset_numbers).take(interval.tuple_count.into()) {
            let tuple = original.get_item(member)?;
            merged_tuple.extend_from_slice(&tuple[locate_heap_pointers(tuple)?.1]);
        }
        finish_leaf_tuple(&mut merged_tuple, key_length)?;
        append_item(page, &merged_tuple)?;
    }
    ensure_valid!(intervals.next().is_none(), "an interval is outside the page or out of order");
    Ok(())
}

pub fn vacuum_page(page: &mut Page, delta: &Delta) -> Result<()> {
    delete_heap_pointers(page, delta.read_main()?, delta.block_data)?;
    update_special(page, |special: &mut Special| special.cycle_id = 0)
}

pub fn delete_dead_tuples(page: &mut Page, delta: &Delta) -> Result<()> {
    delete_heap_pointers(page, read_at(delta.main_data, DELETE_COUNTS_OFFSET)?, delta.block_data)
}

/// `block_data` has the offset numbers of the deleted tuples and of the shortened ones, and then for each of the latter
/// a counted array of the indexes to remove from its posting list.
fn delete_heap_pointers(page: &mut Page, counts: DeletionCounts, block_data: &[u8]) -> Result<()> {
    let mut reader = ByteReader::new(block_data);
    let deleted_offset_numbers = reader.read_array(counts.deleted_tuple_count.into())?;
    let mut new_tuple = Vec::new();
    for offset_number in reader.read_array(counts.shortened_tuple_count.into())? {
        let removed_count: u16 = reader.read_value()?;
        let mut removed_indexes = reader.read_array::<u16>(removed_count.into())?.iter().peekable();
        let tuple = page.get_item(offset_number)?;
        let (key_length, range) = locate_heap_pointers(tuple)?;
        new_tuple.clear();
        new_tuple.extend_from_slice(&tuple[..key_length]);
        for (index, pointer) in (0..).zip(tuple[range].chunks_exact(ItemPointer::SIZE)) {
            if removed_indexes.next_if_eq(&index).is_none() {
                new_tuple.extend_from_slice(pointer);
            }
        }
        ensure_valid!(removed_indexes.next().is_none(), "offset_number={offset_number} lacks a removed posting index");
        finish_leaf_tuple(&mut new_tuple, key_length)?;
        replace_item(page, offset_number, &new_tuple)?;
    }
    delete_items(page, deleted_offset_numbers)?;
    update_special(page, |special: &mut Special| special.flags &= !HAS_DEAD_ITEMS)
}

/// Returns the high key of a half-dead leaf: a tuple without attributes that links to the top of the dying subtree.
pub fn build_top_parent_link(top_parent: u32) -> [u8; IndexTupleHeader::SIZE] {
    let mut tuple = [0; IndexTupleHeader::SIZE];
    let pointer = ItemPointer { block: top_parent, offset_number: 0 };
    IndexTupleHeader { pointer, info: HAS_REPURPOSED_POINTER | IndexTupleHeader::SIZE as u16 }.pack(&mut tuple);
    tuple
}
