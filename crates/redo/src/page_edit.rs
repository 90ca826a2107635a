//! Changes to slotted pages.
//!
//! Items end up at the same byte offsets as in PostgreSQL, so that pages can be compared with stock ones. Unlike
//! PostgreSQL, every operation zeroes the space that it frees, so that page images compress well.

use std::ops::Range;

use branchline_postgres_format::{LINE_POINTER_SIZE, LinePointer, LinePointerState, PAGE_HEADER_SIZE};
use branchline_postgres_format::{Packed, Page, PageHeader, align_to_eight, ensure_valid};
use branchline_types::{PAGE_SIZE, Result};

use crate::field::{read_at, update_at};

pub const UNUSED_LINE_POINTER: LinePointer = LinePointer { offset: 0, state: LinePointerState::Unused, length: 0 };

/// In the page header: for heap pages the oldest XID whose changes pruning could remove, or zero.
pub const PRUNE_XID_OFFSET: usize = 20;

const SIZE_AND_VERSION_OFFSET: usize = 18;
const LAYOUT_VERSION: u16 = 4;

/// Where a new item goes if its offset number already exists.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Placement {
    /// The following items move up by one offset number.
    Shift,
    /// The line pointer must be unused, and is reused.
    Reuse,
}

fn locate_line_pointer(offset_number: u16) -> usize {
    PAGE_HEADER_SIZE + (usize::from(offset_number) - 1) * LINE_POINTER_SIZE
}

/// Returns `lower`, `upper` and `special`, after checking that they are ordered, aligned and inside the page.
#[inline]
pub fn get_boundaries(page: &Page) -> Result<(usize, usize, usize)> {
    let lower = page.get_lower();
    let upper = page.get_upper();
    let special = page.get_special();
    ensure_valid!(
        PAGE_HEADER_SIZE <= lower
            && lower <= upper
            && upper <= special
            && special <= PAGE_SIZE
            && special.is_multiple_of(8),
        "page has invalid lower={lower}, upper={upper}, special={special}"
    );
    Ok((lower, upper, special))
}

/// Makes `page` an empty page with `special_size` bytes of zeroed special space.
pub fn initialize_page(page: &mut Page, special_size: usize) {
    page.fill(0);
    let special = PAGE_SIZE - align_to_eight(special_size);
    page.set_lower(PAGE_HEADER_SIZE);
    page.set_upper(special);
    page.set_special(special);
    (PAGE_SIZE as u16 | LAYOUT_VERSION).pack(&mut page[SIZE_AND_VERSION_OFFSET..]);
}

pub fn initialize_with_special<T: Packed>(page: &mut Page, special: T) {
    initialize_page(page, T::SIZE);
    special.pack(&mut page[PAGE_SIZE - align_to_eight(T::SIZE)..]);
}

pub fn read_special<T: Packed>(page: &Page) -> Result<T> {
    read_at(page.get_special_space()?, 0)
}

pub fn update_special<T: Packed>(page: &mut Page, update: impl FnOnce(&mut T)) -> Result<()> {
    update_at(page.get_special_space_mut()?, 0, update)
}

/// Adds an item of `length` bytes, which the caller must fill, and returns its byte offset. No other item moves.
#[inline]
pub fn allocate_item(page: &mut Page, offset_number: u16, length: usize, placement: Placement) -> Result<usize> {
    let (lower, upper, _) = get_boundaries(page)?;
    let item_count = page.get_item_count();
    ensure_valid!(
        (1..=item_count + 1).contains(&offset_number),
        "cannot add offset_number={offset_number} to item_count={item_count}"
    );
    let is_reused = placement == Placement::Reuse && offset_number <= item_count;
    if is_reused {
        let LinePointer { state, length, .. } = page.get_line_pointer(offset_number)?;
        ensure_valid!(state == LinePointerState::Unused && length == 0, "offset_number={offset_number} is in use");
    }
    let new_lower = if is_reused { lower } else { lower + LINE_POINTER_SIZE };
    ensure_valid!(
        length > 0 && new_lower + align_to_eight(length) <= upper,
        "item of length={length} does not fit between lower={lower} and upper={upper}"
    );
    if !is_reused && offset_number <= item_count {
        let position = locate_line_pointer(offset_number);
        page.copy_within(position..lower, position + LINE_POINTER_SIZE);
    }
    let new_upper = upper - align_to_eight(length);
    page.set_lower(new_lower);
    page.set_upper(new_upper);
    let line_pointer = LinePointer { offset: new_upper as u16, state: LinePointerState::Normal, length: length as u16 };
    page.set_line_pointer(offset_number, line_pointer)?;
    Ok(new_upper)
}

#[inline]
pub fn add_item(page: &mut Page, offset_number: u16, item: &[u8], placement: Placement) -> Result<()> {
    let offset = allocate_item(page, offset_number, item.len(), placement)?;
    page[offset..][..item.len()].copy_from_slice(item);
    Ok(())
}

pub fn insert_item(page: &mut Page, offset_number: u16, item: &[u8]) -> Result<()> {
    add_item(page, offset_number, item, Placement::Shift)
}

pub fn append_item(page: &mut Page, item: &[u8]) -> Result<()> {
    insert_item(page, page.get_item_count() + 1, item)
}

/// Changes an item's length while keeping its aligned end in place, and returns its new byte offset. The items stored
/// below it move. The caller must rewrite the item.
fn resize_item(page: &mut Page, offset_number: u16, new_length: usize) -> Result<usize> {
    let (lower, upper, _) = get_boundaries(page)?;
    let range = page.get_item_range(offset_number)?;
    let old_size = align_to_eight(range.len());
    let new_size = align_to_eight(new_length);
    ensure_valid!(
        range.start % 8 == 0 && lower + new_size <= upper + old_size,
        "cannot resize item at {range:?} to new_length={new_length} with lower={lower} and upper={upper}"
    );
    let new_upper = upper + old_size - new_size;
    if new_upper != upper {
        page.copy_within(upper..range.start, new_upper);
        page[upper..new_upper.max(upper)].fill(0);
        page.set_upper(new_upper);
        for slot in page[PAGE_HEADER_SIZE..lower].chunks_exact_mut(LINE_POINTER_SIZE) {
            let line_pointer = LinePointer::unpack(slot);
            if line_pointer.length > 0 && usize::from(line_pointer.offset) <= range.start {
                let offset = line_pointer.offset.wrapping_add(old_size as u16).wrapping_sub(new_size as u16);
                LinePointer { offset, ..line_pointer }.pack(slot);
            }
        }
    }
    let line_pointer = LinePointer { length: new_length as u16, ..page.get_line_pointer(offset_number)? };
    page.set_line_pointer(offset_number, line_pointer)?;
    Ok(range.start + old_size - new_size)
}

/// Replaces an item's contents, and keeps its offset number and state.
pub fn replace_item(page: &mut Page, offset_number: u16, item: &[u8]) -> Result<()> {
    let offset = resize_item(page, offset_number, item.len())?;
    page[offset..][..item.len()].copy_from_slice(item);
    Ok(())
}

/// Keeps only the first `item_count` line pointers.
pub fn truncate_line_pointers(page: &mut Page, item_count: u16) {
    let old_count = page.get_item_count();
    if item_count < old_count {
        let lower = locate_line_pointer(item_count + 1);
        page[lower..locate_line_pointer(old_count + 1)].fill(0);
        page.set_lower(lower);
    }
}

/// Removes an item. The following items move down by one offset number.
pub fn delete_item(page: &mut Page, offset_number: u16) -> Result<()> {
    resize_item(page, offset_number, 0)?;
    let position = locate_line_pointer(offset_number);
    let item_count = page.get_item_count();
    page.copy_within(position + LINE_POINTER_SIZE..locate_line_pointer(item_count + 1), position);
    truncate_line_pointers(page, item_count - 1);
    Ok(())
}

/// Removes an item, and keeps the other items' offset numbers.
pub fn release_item(page: &mut Page, offset_number: u16) -> Result<()> {
    resize_item(page, offset_number, 0)?;
    page.set_line_pointer(offset_number, UNUSED_LINE_POINTER)?;
    if offset_number == page.get_item_count() {
        truncate_line_pointers(page, offset_number - 1);
    }
    Ok(())
}

/// Removes items, given in ascending order. The remaining items are renumbered.
pub fn delete_items<I>(page: &mut Page, offset_numbers: I) -> Result<()>
where
    I: IntoIterator<Item = u16, IntoIter: ExactSizeIterator + DoubleEndedIterator>,
{
    let offset_numbers = offset_numbers.into_iter();
    // PostgreSQL reorders the items' storage only when it removes more than two.
    if offset_numbers.len() <= 2 {
        return offset_numbers.rev().try_for_each(|offset_number| delete_item(page, offset_number));
    }
    let mut deleted = offset_numbers.peekable();
    let mut kept_count = 0;
    for offset_number in 1..=page.get_item_count() {
        if deleted.next_if_eq(&offset_number).is_none() {
            kept_count += 1;
            page.set_line_pointer(kept_count, page.get_line_pointer(offset_number)?)?;
        }
    }
    ensure_valid!(deleted.peek().is_none(), "deleted offset number {:?} is absent or out of order", deleted.peek());
    truncate_line_pointers(page, kept_count);
    compact_items(page)
}

/// Stores the items without gaps, downward from the special space in order of their offset numbers.
pub fn compact_items(page: &mut Page) -> Result<()> {
    let (lower, upper, special) = get_boundaries(page)?;
    let original = *page;
    let (header, storage) = page.split_at_mut(lower);
    // Items that are already adjacent and in order move together. `run` is their old range, and moves to `new_upper`.
    let mut run = special..special;
    let mut new_upper = special;
    let mut move_run = |run: Range<usize>, target: usize| {
        if run.start != target {
            storage[target - lower..][..run.len()].copy_from_slice(&original[run]);
        }
    };
    for slot in header[PAGE_HEADER_SIZE..].chunks_exact_mut(LINE_POINTER_SIZE) {
        let line_pointer = LinePointer::unpack(slot);
        if line_pointer.length == 0 {
            continue;
        }
        let offset = usize::from(line_pointer.offset);
        let size = align_to_eight(line_pointer.length.into());
        ensure_valid!(
            upper <= offset && offset + size <= special && upper + size <= new_upper,
            "item at offset={offset} of size={size} has no valid storage between upper={upper} and special={special}"
        );
        if offset + size != run.start {
            move_run(run.clone(), new_upper);
            run.end = offset + size;
        }
        run.start = offset;
        new_upper -= size;
        LinePointer { offset: new_upper as u16, ..line_pointer }.pack(slot);
    }
    move_run(run, new_upper);
    page[upper..new_upper].fill(0);
    page.set_upper(new_upper);
    Ok(())
}
