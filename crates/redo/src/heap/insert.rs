//! New heap tuples.

use std::ops::Range;

use branchline_postgres_format::{ByteReader, Packed, Page, Xid, define_layout, ensure_valid};
use branchline_types::Result;

use super::tuple::TupleHeader;
use super::{CLEARS_MAP_BITS, PAGE_IS_ALL_VISIBLE, assign_page_flags};
use crate::delta::Delta;
use crate::field::ItemPointer;
use crate::page_edit::{Placement, allocate_item, initialize_page};

const MAX_TUPLES_PER_PAGE: u16 = 291;
/// COPY FREEZE fills pages that are visible at once.
const SETS_ALL_FROZEN: u8 = 0x20;

pub struct Insert {
    offset_number: u16,
    pub flags: u8,
}
define_layout!(Insert, size = 3, { offset_number @ 0, flags @ 2 });

/// Offset numbers follow, unless the record initializes the page.
pub struct MultiInsert {
    pub flags: u8,
    tuple_count: u16,
}
define_layout!(MultiInsert, size = 4, { flags @ 0, tuple_count @ 2 });

/// The header fields that the record's other fields do not imply.
#[derive(Clone, Copy)]
pub struct LoggedHeader {
    infomask2: u16,
    infomask: u16,
    data_offset: u8,
}
define_layout!(LoggedHeader, size = 5, { infomask2 @ 0, infomask @ 2, data_offset @ 4 });

pub struct NewTuple<'a> {
    pub offset_number: u16,
    pub xmax: Xid,
    pub header: LoggedHeader,
    /// The null bitmap, padding and attributes, without `prefix` and `suffix`.
    pub body: &'a [u8],
    /// The bytes of the same page that the attributes start with.
    pub prefix: Range<usize>,
    /// The bytes of the same page that the attributes end with.
    pub suffix: Range<usize>,
}

impl<'a> NewTuple<'a> {
    #[inline]
    pub fn new(offset_number: u16, header: LoggedHeader, body: &'a [u8]) -> Self {
        Self { offset_number, xmax: 0, header, body, prefix: 0..0, suffix: 0..0 }
    }

    #[inline]
    pub fn add_to_page(self, page: &mut Page, delta: &Delta) -> Result<()> {
        let Self { offset_number, xmax, header, body, prefix, suffix } = self;
        let LoggedHeader { infomask2, infomask, data_offset } = header;
        let bitmap_length = usize::from(data_offset).wrapping_sub(TupleHeader::SIZE);
        ensure_valid!(
            offset_number <= MAX_TUPLES_PER_PAGE && bitmap_length <= body.len(),
            "tuple of {} bytes has invalid offset_number={offset_number} or data_offset={data_offset}",
            body.len()
        );
        let length = TupleHeader::SIZE + body.len() + prefix.len() + suffix.len();
        let start = allocate_item(page, offset_number, length, Placement::Reuse)?;
        let successor = ItemPointer { block: delta.block, offset_number };
        let mut header =
            TupleHeader { xmin: delta.xid, xmax, command_id: 0, successor, infomask2, infomask, data_offset };
        header.reset_command_id();
        header.pack(&mut page[start..]);
        if prefix.is_empty() {
            page[start + TupleHeader::SIZE..][..body.len()].copy_from_slice(body);
        } else {
            let (bitmap, attributes) = body.split_at(bitmap_length);
            let data_start = start + usize::from(data_offset);
            page[start + TupleHeader::SIZE..data_start].copy_from_slice(bitmap);
            page[data_start + prefix.len()..][..attributes.len()].copy_from_slice(attributes);
            page.copy_within(prefix, data_start);
        }
        if !suffix.is_empty() {
            page.copy_within(suffix.clone(), start + length - suffix.len());
        }
        Ok(())
    }
}

/// Makes the page ready to receive tuples.
#[inline]
pub fn prepare_page(page: &mut Page, delta: &Delta, clears_all_visible: bool) {
    if delta.will_initialize {
        initialize_page(page, 0);
    }
    if clears_all_visible {
        assign_page_flags(page, PAGE_IS_ALL_VISIBLE, false);
    }
}

pub fn insert_tuple(page: &mut Page, delta: &Delta) -> Result<()> {
    let Insert { offset_number, flags } = delta.read_main()?;
    prepare_page(page, delta, flags & CLEARS_MAP_BITS != 0);
    let mut reader = ByteReader::new(delta.block_data);
    NewTuple::new(offset_number, reader.read_value()?, reader.get_remaining()).add_to_page(page, delta)
}

pub fn insert_tuples(page: &mut Page, delta: &Delta) -> Result<()> {
    let mut main_reader = ByteReader::new(delta.main_data);
    let mut reader = ByteReader::new(delta.block_data);
    let MultiInsert { flags, tuple_count } = main_reader.read_value()?;
    prepare_page(page, delta, flags & CLEARS_MAP_BITS != 0);
    for sequence_number in 1..=tuple_count {
        let offset_number = if delta.will_initialize { sequence_number } else { main_reader.read_value()? };
        // Each tuple starts at an even offset.
        reader.skip_bytes((delta.block_data.len() - reader.get_remaining().len()) % 2)?;
        let length: u16 = reader.read_value()?;
        NewTuple::new(offset_number, reader.read_value()?, reader.read_bytes(length.into())?)
            .add_to_page(page, delta)?;
    }
    ensure_valid!(reader.is_empty(), "block data continues after tuple_count={tuple_count}");
    if flags & SETS_ALL_FROZEN != 0 {
        assign_page_flags(page, PAGE_IS_ALL_VISIBLE, true);
    }
    Ok(())
}
