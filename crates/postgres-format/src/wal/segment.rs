//! WAL segments and the headers of their pages.

use branchline_types::{Error, Lsn, PAGE_SIZE, Result};
use serde::{Deserialize, Serialize};

use crate::{Packed, define_layout, ensure_valid};

const PAGE_MAGIC: u16 = 0xD118;
const SHORT_HEADER_SIZE: usize = 24;
pub(super) const LONG_HEADER_SIZE: usize = 40;

const STARTS_WITH_CONTINUATION: u16 = 0x1;
const HAS_LONG_HEADER: u16 = 0x2;
const OVERWRITES_CONTINUATION: u16 = 0x8;
const KNOWN_FLAGS: u16 = 0xF;

/// The size of a WAL segment file: a power of two from 1 MB to 1 GB.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "u32")]
pub struct SegmentSize(u32);

impl TryFrom<u32> for SegmentSize {
    type Error = Error;

    fn try_from(byte_count: u32) -> Result<Self> {
        Self::new(byte_count)
    }
}

impl SegmentSize {
    /// Promotion copies one segment, so the smallest size gives the shortest write pause.
    pub const DEFAULT: Self = Self(1 << 20);

    pub fn new(byte_count: u32) -> Result<Self> {
        ensure_valid!(
            byte_count.is_power_of_two() && (1 << 20..=1 << 30).contains(&byte_count),
            "WAL segment size {byte_count} is not a power of two from 1 MB to 1 GB"
        );
        Ok(Self(byte_count))
    }

    #[inline]
    pub fn get_byte_count(self) -> u64 {
        self.0.into()
    }

    #[inline]
    pub fn get_segment_start(self, lsn: Lsn) -> Lsn {
        Lsn(lsn.0 & !(self.get_byte_count() - 1))
    }

    /// Returns the name of the segment file that contains `lsn`.
    pub fn format_file_name(self, timeline: u32, lsn: Lsn) -> String {
        format!("{timeline:08X}{:08X}{:08X}", lsn.0 >> 32, lsn.0 as u32 / self.0)
    }

    /// Returns the timeline and the first LSN of a segment file.
    pub fn parse_file_name(self, name: &str) -> Option<(u32, Lsn)> {
        if name.len() != 24 || !name.bytes().all(|digit| matches!(digit, b'0'..=b'9' | b'A'..=b'F')) {
            return None;
        }
        let parse_field = |index: usize| u32::from_str_radix(&name[index * 8..][..8], 16).ok();
        let low_half = parse_field(2)?.checked_mul(self.0)?;
        Some((parse_field(0)?, Lsn(u64::from(parse_field(1)?) << 32 | u64::from(low_half))))
    }

    /// Returns the start of the record that follows the record boundary `boundary`.
    pub fn skip_page_header(self, boundary: Lsn) -> Lsn {
        match get_page_offset(boundary) {
            0 => boundary + self.get_page_header_size(boundary) as u64,
            _ => boundary,
        }
    }

    /// Inverts [`Self::skip_page_header`].
    pub fn get_boundary_before(self, record_lsn: Lsn) -> Lsn {
        let page_lsn = Lsn(record_lsn.0 - get_page_offset(record_lsn) as u64);
        if self.skip_page_header(page_lsn) == record_lsn { page_lsn } else { record_lsn }
    }

    /// Returns the header size of the page that contains `lsn`.
    #[inline]
    pub(crate) fn get_page_header_size(self, lsn: Lsn) -> usize {
        if lsn.0 & (self.get_byte_count() - 1) < PAGE_SIZE as u64 { LONG_HEADER_SIZE } else { SHORT_HEADER_SIZE }
    }
}

#[inline]
pub(super) fn get_page_offset(lsn: Lsn) -> usize {
    lsn.0 as usize % PAGE_SIZE
}

/// `XLogPageHeaderData`.
struct ShortHeader {
    magic: u16,
    flags: u16,
    timeline: u32,
    page_lsn: Lsn,
    continuation_length: u32,
}
define_layout!(ShortHeader, size = SHORT_HEADER_SIZE, {
    magic @ 0, flags @ 2, timeline @ 4, page_lsn @ 8, continuation_length @ 16
});

/// The fields that follow the short header on a segment's first page.
struct SegmentHeader {
    system_identifier: u64,
    segment_size: u32,
    page_size: u32,
}
define_layout!(SegmentHeader, size = 16, { system_identifier @ 0, segment_size @ 8, page_size @ 12 });

/// What the first bytes after a page header are.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum PageStart {
    NewRecord,
    /// The previous page's last record has this many more bytes.
    Continuation(usize),
    /// A crash left the previous page's last record incomplete, and a new record replaces its continuation.
    AbandonedRecord,
}

/// Validates the whole header of the page at `page_lsn`.
pub(super) fn parse_page_header(bytes: &[u8], page_lsn: Lsn, segment_size: SegmentSize) -> Result<PageStart> {
    let ShortHeader { magic, flags, page_lsn: address, continuation_length, .. } = ShortHeader::unpack(bytes);
    ensure_valid!(magic == PAGE_MAGIC, "WAL page has magic={magic:#06X}, expected PostgreSQL 18's {PAGE_MAGIC:#06X}");
    ensure_valid!(address == page_lsn, "WAL page has address={address}, expected {page_lsn}");
    let is_long = bytes.len() == LONG_HEADER_SIZE;
    ensure_valid!(
        flags & !KNOWN_FLAGS == 0 && (flags & HAS_LONG_HEADER != 0) == is_long,
        "WAL page has invalid flags={flags:#X} for {segment_size:?}"
    );
    if is_long {
        let header = SegmentHeader::unpack(&bytes[SHORT_HEADER_SIZE..]);
        ensure_valid!(
            header.segment_size == segment_size.0 && header.page_size as usize == PAGE_SIZE,
            "WAL segment has segment_size={} and page_size={}, expected {} and {PAGE_SIZE}",
            header.segment_size,
            header.page_size,
            segment_size.0
        );
    }
    Ok(if flags & OVERWRITES_CONTINUATION != 0 {
        PageStart::AbandonedRecord
    } else if flags & STARTS_WITH_CONTINUATION != 0 {
        PageStart::Continuation(continuation_length as usize)
    } else {
        PageStart::NewRecord
    })
}

/// The values that WAL page headers carry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WalIdentity {
    pub system_identifier: u64,
    pub timeline: u32,
    pub segment_size: SegmentSize,
}

impl WalIdentity {
    /// Appends the header of the page at `page_lsn`, on which a record with `continuation_length` more bytes continues.
    pub fn append_page_header(&self, page_lsn: Lsn, continuation_length: u32, output: &mut Vec<u8>) {
        let is_long = self.segment_size.get_page_header_size(page_lsn) == LONG_HEADER_SIZE;
        let flags = if continuation_length > 0 { STARTS_WITH_CONTINUATION } else { 0 }
            | if is_long { HAS_LONG_HEADER } else { 0 };
        let Self { system_identifier, timeline, segment_size: SegmentSize(segment_size) } = *self;
        ShortHeader { magic: PAGE_MAGIC, flags, timeline, page_lsn, continuation_length }.append_to(output);
        if is_long {
            SegmentHeader { system_identifier, segment_size, page_size: PAGE_SIZE as u32 }.append_to(output);
        }
    }
}
