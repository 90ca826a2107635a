//! Read access to the block numbers in a B-tree page, for prefetching.

use std::ops::Range;

use branchline_postgres_format::{LinePointerState, Packed, Page, PageHeader};

use super::posting::locate_heap_pointers;
use super::{IS_DELETED, IS_HALF_DEAD, IS_META, NO_SIBLING, Special};
use crate::field::ItemPointer;
use crate::index_tuple::IndexTupleHeader;
use crate::page_edit::read_special;

#[derive(Clone, Copy)]
pub struct BtreePage<'a> {
    page: &'a Page,
    special: Special,
}

pub struct BtreeTuple<'a> {
    /// At least a tuple header.
    pub bytes: &'a [u8],
    /// A scan has found all of its heap tuples dead.
    pub is_dead: bool,
}

impl<'a> BtreePage<'a> {
    /// Returns `None` unless `page` is a live page of `level`. Leaves have level 0.
    pub fn parse(page: &'a Page, level: u32) -> Option<Self> {
        let special: Special = read_special(page).ok().filter(|_| !page.is_new())?;
        let is_live = special.flags & (IS_DELETED | IS_HALF_DEAD | IS_META) == 0;
        (is_live && special.level == level).then_some(Self { page, special })
    }

    pub fn get_sibling(self, is_forward: bool) -> Option<u32> {
        let sibling = if is_forward { self.special.right_sibling } else { self.special.left_sibling };
        (sibling != NO_SIBLING).then_some(sibling)
    }

    /// Yields the tuples other than the high key, in scan order. It skips malformed items.
    pub fn iterate_tuples(self, is_forward: bool) -> impl Iterator<Item = BtreeTuple<'a>> {
        let mut offset_numbers = self.special.get_first_data_offset_number()..=self.page.get_item_count();
        let take_next = move || if is_forward { offset_numbers.next() } else { offset_numbers.next_back() };
        std::iter::from_fn(take_next).filter_map(move |offset_number| self.get_tuple(offset_number))
    }

    pub fn get_tuple(self, offset_number: u16) -> Option<BtreeTuple<'a>> {
        let is_dead = self.page.get_line_pointer(offset_number).ok()?.state == LinePointerState::Dead;
        let bytes = self.page.get_item(offset_number).ok().filter(|bytes| bytes.len() >= IndexTupleHeader::SIZE)?;
        Some(BtreeTuple { bytes, is_dead })
    }

    pub fn get_contents(self) -> &'a Page {
        self.page
    }

    /// Returns the offset numbers of the tuples that equal a key. `compare_key` is positive for a lesser tuple.
    pub fn find_equal_range(self, compare_key: impl Fn(u16) -> i32) -> Range<u16> {
        let find_boundary = |mut start: u16, min_result: i32| {
            let mut end = self.page.get_item_count() + 1;
            while start < end {
                let middle = start.midpoint(end);
                if compare_key(middle) >= min_result { start = middle + 1 } else { end = middle }
            }
            start
        };
        let start = find_boundary(self.special.get_first_data_offset_number(), 1);
        start..find_boundary(start, 0)
    }
}

impl BtreeTuple<'_> {
    /// The tuple is from a leaf.
    pub fn iterate_heap_blocks(&self) -> impl DoubleEndedIterator<Item = u32> {
        let range = locate_heap_pointers(self.bytes).map_or(0..0, |(_, range)| range);
        self.bytes[range].chunks_exact(ItemPointer::SIZE).map(|pointer| ItemPointer::unpack(pointer).block)
    }

    /// The tuple is from an inner page.
    pub fn get_child_block(&self) -> u32 {
        ItemPointer::unpack(self.bytes).block
    }
}
