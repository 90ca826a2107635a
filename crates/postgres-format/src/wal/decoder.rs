//! Incremental decoding of the WAL byte stream into whole records.

use branchline_types::{LogPosition, Lsn, PAGE_SIZE, Result, ResultExt};

use super::record::compute_record_crc;
use super::segment::{LONG_HEADER_SIZE, PageStart, get_page_offset, parse_page_header};
use super::{MAX_RECORD_LENGTH, RECORD_HEADER_SIZE, Record, RecordHeader, SegmentSize};
use crate::{Packed, align_to_eight, ensure_valid};

/// The reassembly buffer is shrunk to this size after a larger record.
const MAX_IDLE_BUFFER_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    BetweenRecords,
    /// The buffer holds a proper prefix of the record.
    Reassembling {
        start_lsn: Lsn,
    },
    /// The buffer holds the whole record, and the input has not reached its end LSN.
    SkippingPadding {
        start_lsn: Lsn,
        end_lsn: Lsn,
    },
}

/// The last whole record, which the next record must link to.
#[derive(Clone, Debug)]
struct RecordChain {
    position: LogPosition,
    is_last_record_known: bool,
}

impl RecordChain {
    #[inline]
    fn accept_record<'a>(&mut self, bytes: &'a [u8], start_lsn: Lsn, end_lsn: Lsn) -> Result<Record<'a>> {
        let RecordHeader { crc, previous_lsn, .. } = RecordHeader::unpack(bytes);
        let expected_crc = compute_record_crc(bytes);
        ensure_valid!(crc == expected_crc, "WAL record at {start_lsn} has crc={crc:#X}, expected {expected_crc:#X}");
        let last_record_lsn = self.position.last_record_lsn;
        ensure_valid!(
            !self.is_last_record_known || previous_lsn == last_record_lsn,
            "WAL record at {start_lsn} has previous_lsn={previous_lsn}, expected {last_record_lsn}"
        );
        let record = Record::parse(bytes, start_lsn, end_lsn)?;
        let commit_time =
            record.get_completion_time().unwrap_or(self.position.commit_time).max(self.position.commit_time);
        self.position = LogPosition { lsn: end_lsn, last_record_lsn: start_lsn, commit_time };
        self.is_last_record_known = true;
        Ok(record)
    }
}

/// Splits a WAL byte stream into records, and checks page headers, CRCs and the links between records.
///
/// The result does not depend on how the input is divided. After an error, only [`Self::get_position`] is meaningful.
#[derive(Clone, Debug)]
pub struct WalDecoder {
    segment_size: SegmentSize,
    input_lsn: Lsn,
    chain: RecordChain,
    phase: Phase,
    page_header: [u8; LONG_HEADER_SIZE],
    buffer: Vec<u8>,
}

impl WalDecoder {
    /// Decodes input that begins at `start_lsn`, which is the end or the start of a record.
    pub fn new(start_lsn: Lsn, segment_size: SegmentSize) -> Self {
        let mut decoder = Self::resume_at(LogPosition { lsn: start_lsn, ..LogPosition::default() }, segment_size);
        decoder.chain.is_last_record_known = false;
        decoder
    }

    /// Decodes input that begins at `position.lsn`, and also checks the first record's link to its predecessor.
    pub fn resume_at(position: LogPosition, segment_size: SegmentSize) -> Self {
        Self {
            segment_size,
            input_lsn: position.lsn,
            chain: RecordChain { position, is_last_record_known: true },
            phase: Phase::BetweenRecords,
            page_header: [0; LONG_HEADER_SIZE],
            buffer: Vec::new(),
        }
    }

    /// Returns the LSN of the next input byte.
    pub fn get_input_lsn(&self) -> Lsn {
        self.input_lsn
    }

    /// Returns the position after the last whole record.
    pub fn get_position(&self) -> LogPosition {
        self.chain.position
    }

    /// Consumes `input` up to the end LSN of the next record and returns that record, or consumes all of `input` and
    /// returns `None`. A record is copied only if it spans pages or calls.
    #[inline]
    pub fn decode_record<'a, 'input: 'a>(&'a mut self, input: &mut &'input [u8]) -> Result<Option<Record<'a>>> {
        let start_lsn = self.input_lsn;
        match self.get_contiguous_length(input) {
            Some(length) => {
                let bytes = &self.consume_input(input, align_to_eight(length))[..length];
                self.chain.accept_record(bytes, start_lsn, self.input_lsn).map(Some)
            }
            None => self.reassemble_record(input),
        }
    }

    /// Returns the next record's length if `input` starts with all of it and its padding, within one page.
    #[inline]
    fn get_contiguous_length(&self, input: &[u8]) -> Option<usize> {
        let page_offset = get_page_offset(self.input_lsn);
        if self.phase != Phase::BetweenRecords || page_offset < LONG_HEADER_SIZE {
            return None;
        }
        let header = RecordHeader::unpack(input.get(..RECORD_HEADER_SIZE)?);
        let length = header.total_length as usize;
        let is_contiguous = align_to_eight(length) <= input.len().min(PAGE_SIZE - page_offset);
        (is_contiguous && length >= RECORD_HEADER_SIZE && !header.is_segment_switch()).then_some(length)
    }

    /// Consumes at most `max_length` bytes.
    #[inline]
    fn consume_input<'input>(&mut self, input: &mut &'input [u8], max_length: usize) -> &'input [u8] {
        let bytes;
        (bytes, *input) = input.split_at(max_length.min(input.len()));
        self.input_lsn += bytes.len() as u64;
        bytes
    }

    fn reassemble_record(&mut self, input: &mut &[u8]) -> Result<Option<Record<'_>>> {
        loop {
            if let Phase::SkippingPadding { start_lsn, end_lsn } = self.phase {
                self.consume_input(input, (end_lsn - self.input_lsn) as usize);
                if self.input_lsn == end_lsn {
                    self.phase = Phase::BetweenRecords;
                    return self.chain.accept_record(&self.buffer, start_lsn, end_lsn).map(Some);
                }
            }
            if input.is_empty() {
                return Ok(None);
            }
            let lsn = self.input_lsn;
            if get_page_offset(lsn) < self.segment_size.get_page_header_size(lsn) {
                self.consume_page_header(input)
            } else {
                self.consume_record_bytes(input)
            }
            .add_context(|| format!("WAL at {lsn}"))?;
        }
    }

    fn consume_page_header(&mut self, input: &mut &[u8]) -> Result<()> {
        let offset = get_page_offset(self.input_lsn);
        let page_lsn = Lsn(self.input_lsn.0 - offset as u64);
        let header_size = self.segment_size.get_page_header_size(page_lsn);
        let bytes = self.consume_input(input, header_size - offset);
        self.page_header[offset..][..bytes.len()].copy_from_slice(bytes);
        if offset + bytes.len() < header_size {
            return Ok(());
        }
        let expected = match self.phase {
            Phase::BetweenRecords => PageStart::NewRecord,
            _ => PageStart::Continuation(self.get_missing_length()),
        };
        match parse_page_header(&self.page_header[..header_size], page_lsn, self.segment_size)? {
            PageStart::AbandonedRecord => self.phase = Phase::BetweenRecords,
            page_start => {
                ensure_valid!(page_start == expected, "page starts with {page_start:?}, expected {expected:?}")
            }
        }
        Ok(())
    }

    /// Returns how many bytes the buffer lacks: of the length field first, and then of the record.
    fn get_missing_length(&self) -> usize {
        let target_length = self.buffer.get(..u32::SIZE).map_or(u32::SIZE, |field| u32::unpack(field) as usize);
        target_length.saturating_sub(self.buffer.len())
    }

    fn consume_record_bytes(&mut self, input: &mut &[u8]) -> Result<()> {
        let start_lsn = match self.phase {
            Phase::Reassembling { start_lsn } => start_lsn,
            _ => {
                self.buffer.clear();
                self.buffer.shrink_to(MAX_IDLE_BUFFER_BYTES);
                self.input_lsn
            }
        };
        self.phase = Phase::Reassembling { start_lsn };
        let page_remainder = PAGE_SIZE - get_page_offset(self.input_lsn);
        let bytes = self.consume_input(input, self.get_missing_length().min(page_remainder));
        self.buffer.extend_from_slice(bytes);
        let Some(length_field) = self.buffer.get(..u32::SIZE) else { return Ok(()) };
        let total_length = u32::unpack(length_field) as usize;
        ensure_valid!(
            (RECORD_HEADER_SIZE..=MAX_RECORD_LENGTH).contains(&total_length),
            "record has invalid total_length={total_length}"
        );
        if self.buffer.len() == total_length {
            let is_segment_switch = RecordHeader::unpack(&self.buffer).is_segment_switch();
            let alignment = if is_segment_switch { self.segment_size.get_byte_count() } else { 8 };
            self.phase =
                Phase::SkippingPadding { start_lsn, end_lsn: Lsn(self.input_lsn.0.next_multiple_of(alignment)) };
        }
        Ok(())
    }
}

/// Returns the position after the last whole record in `bytes`, which begin at `start.lsn`. Everything from the first
/// incomplete or invalid record on is ignored.
pub fn find_last_whole_record(start: LogPosition, segment_size: SegmentSize, mut bytes: &[u8]) -> LogPosition {
    let mut decoder = WalDecoder::resume_at(start, segment_size);
    while let Ok(Some(_)) = decoder.decode_record(&mut bytes) {}
    decoder.get_position()
}

/// Returns the first record boundary in `bytes`, which are whole pages from `start_lsn` on.
pub fn find_first_record(bytes: &[u8], start_lsn: Lsn, segment_size: SegmentSize) -> Result<Option<Lsn>> {
    for (index, page) in (0..).zip(bytes.as_chunks::<PAGE_SIZE>().0) {
        let page_lsn = start_lsn + index * PAGE_SIZE as u64;
        let header_size = segment_size.get_page_header_size(page_lsn);
        let offset = match parse_page_header(&page[..header_size], page_lsn, segment_size)? {
            PageStart::Continuation(length) => header_size + align_to_eight(length),
            PageStart::NewRecord | PageStart::AbandonedRecord => 0,
        };
        if offset < PAGE_SIZE {
            return Ok(Some(page_lsn + offset as u64));
        }
    }
    Ok(None)
}
