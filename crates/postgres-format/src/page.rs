//! The layout that all data pages share.
//!
//! ```text
//! 0        24               lower        upper     special         8192
//! | header | line pointers  | free space | items   | special space |
//! ```
//!
//! An offset number is the index of a line pointer, starting at one.

use std::ops::Range;

use branchline_types::{Lsn, PAGE_SIZE, Result};

use crate::{Packed, ensure_valid};

pub type Page = [u8; PAGE_SIZE];

pub const PAGE_HEADER_SIZE: usize = 24;
pub const LINE_POINTER_SIZE: usize = 4;
/// A visibility map page has two bits for each heap block.
pub const HEAP_BLOCKS_PER_MAP_PAGE: u32 = (PAGE_SIZE - PAGE_HEADER_SIZE) as u32 * 4;

const FLAGS_OFFSET: usize = 10;
const LOWER_OFFSET: usize = 12;
const UPPER_OFFSET: usize = 14;
const SPECIAL_OFFSET: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinePointerState {
    Unused = 0,
    Normal = 1,
    /// The line pointer's `offset` is the offset number of the next member of a HOT chain.
    Redirect = 2,
    Dead = 3,
}

/// `ItemIdData`. `offset` and `length` have 15 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinePointer {
    pub offset: u16,
    pub state: LinePointerState,
    pub length: u16,
}

impl Packed for LinePointer {
    const SIZE: usize = LINE_POINTER_SIZE;

    #[inline]
    fn unpack(bytes: &[u8]) -> Self {
        let bits = u32::unpack(bytes);
        let state = match bits >> 15 & 3 {
            0 => LinePointerState::Unused,
            1 => LinePointerState::Normal,
            2 => LinePointerState::Redirect,
            _ => LinePointerState::Dead,
        };
        Self { offset: bits as u16 & 0x7FFF, state, length: (bits >> 17) as u16 }
    }

    #[inline]
    fn pack(&self, bytes: &mut [u8]) {
        (u32::from(self.offset & 0x7FFF) | (self.state as u32) << 15 | u32::from(self.length) << 17).pack(bytes);
    }
}

/// Access to a page's header, line pointers and items. No method panics, whatever the page contains.
pub trait PageHeader {
    fn get_lsn(&self) -> Lsn;
    fn set_lsn(&mut self, lsn: Lsn);
    fn get_flags(&self) -> u16;
    fn set_flags(&mut self, flags: u16);
    fn get_lower(&self) -> usize;
    fn set_lower(&mut self, lower: usize);
    fn get_upper(&self) -> usize;
    fn set_upper(&mut self, upper: usize);
    fn get_special(&self) -> usize;
    fn set_special(&mut self, special: usize);
    /// Returns whether the page was never initialized.
    fn is_new(&self) -> bool;
    /// Returns the highest offset number.
    fn get_item_count(&self) -> u16;
    fn get_line_pointer(&self, offset_number: u16) -> Result<LinePointer>;
    fn set_line_pointer(&mut self, offset_number: u16, line_pointer: LinePointer) -> Result<()>;
    /// Returns the item's bytes within the page, without its alignment padding. An item without storage is an error.
    fn get_item_range(&self, offset_number: u16) -> Result<Range<usize>>;
    fn get_item(&self, offset_number: u16) -> Result<&[u8]>;
    fn get_item_mut(&mut self, offset_number: u16) -> Result<&mut [u8]>;
    fn get_special_space(&self) -> Result<&[u8]>;
    fn get_special_space_mut(&mut self) -> Result<&mut [u8]>;
}

macro_rules! define_boundary_accessors {
    ($($getter:ident, $setter:ident @ $offset:expr);*) => {$(
        #[inline]
        fn $getter(&self) -> usize {
            u16::unpack(&self[$offset..]).into()
        }

        #[inline]
        fn $setter(&mut self, boundary: usize) {
            (boundary as u16).pack(&mut self[$offset..]);
        }
    )*};
}

#[inline]
fn locate_line_pointer(page: &Page, offset_number: u16) -> Result<usize> {
    let item_count = page.get_item_count();
    ensure_valid!(
        (1..=item_count).contains(&offset_number),
        "no offset_number={offset_number} in item_count={item_count}"
    );
    Ok(PAGE_HEADER_SIZE + usize::from(offset_number - 1) * LINE_POINTER_SIZE)
}

#[inline]
fn locate_special_space(page: &Page) -> Result<usize> {
    let special = page.get_special();
    ensure_valid!((PAGE_HEADER_SIZE..=PAGE_SIZE).contains(&special), "page has invalid special={special}");
    Ok(special)
}

impl PageHeader for Page {
    define_boundary_accessors!(
        get_lower, set_lower @ LOWER_OFFSET; get_upper, set_upper @ UPPER_OFFSET; get_special, set_special @ SPECIAL_OFFSET
    );

    /// The LSN is stored as its high half followed by its low half.
    #[inline]
    fn get_lsn(&self) -> Lsn {
        Lsn(u64::unpack(self).rotate_left(32))
    }

    #[inline]
    fn set_lsn(&mut self, lsn: Lsn) {
        lsn.0.rotate_left(32).pack(self);
    }

    #[inline]
    fn get_flags(&self) -> u16 {
        u16::unpack(&self[FLAGS_OFFSET..])
    }

    #[inline]
    fn set_flags(&mut self, flags: u16) {
        flags.pack(&mut self[FLAGS_OFFSET..]);
    }

    #[inline]
    fn is_new(&self) -> bool {
        self.get_upper() == 0
    }

    #[inline]
    fn get_item_count(&self) -> u16 {
        (self.get_lower().min(PAGE_SIZE).saturating_sub(PAGE_HEADER_SIZE) / LINE_POINTER_SIZE) as u16
    }

    #[inline]
    fn get_line_pointer(&self, offset_number: u16) -> Result<LinePointer> {
        Ok(LinePointer::unpack(&self[locate_line_pointer(self, offset_number)?..]))
    }

    #[inline]
    fn set_line_pointer(&mut self, offset_number: u16, line_pointer: LinePointer) -> Result<()> {
        let position = locate_line_pointer(self, offset_number)?;
        line_pointer.pack(&mut self[position..]);
        Ok(())
    }

    #[inline]
    fn get_item_range(&self, offset_number: u16) -> Result<Range<usize>> {
        let line_pointer = self.get_line_pointer(offset_number)?;
        let start = usize::from(line_pointer.offset);
        let length = usize::from(line_pointer.length);
        ensure_valid!(
            length > 0
                && start >= self.get_upper().max(PAGE_HEADER_SIZE)
                && start + length <= self.get_special().min(PAGE_SIZE),
            "offset_number={offset_number} has no valid storage: {line_pointer:?}"
        );
        Ok(start..start + length)
    }

    #[inline]
    fn get_item(&self, offset_number: u16) -> Result<&[u8]> {
        self.get_item_range(offset_number).map(|range| &self[range])
    }

    #[inline]
    fn get_item_mut(&mut self, offset_number: u16) -> Result<&mut [u8]> {
        self.get_item_range(offset_number).map(|range| &mut self[range])
    }

    #[inline]
    fn get_special_space(&self) -> Result<&[u8]> {
        locate_special_space(self).map(|special| &self[special..])
    }

    #[inline]
    fn get_special_space_mut(&mut self) -> Result<&mut [u8]> {
        locate_special_space(self).map(|special| &mut self[special..])
    }
}
