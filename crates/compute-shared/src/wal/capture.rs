//! Extraction of final bytes from PostgreSQL's WAL writes.
//!
//! PostgreSQL writes whole pages straight from its WAL buffers. It first waits for all insertions up to some record
//! boundary or page boundary in the write's last page, and other backends keep inserting after that point. So:
//!
//! - every page but the last is final, and so is the last if the next write starts after it;
//! - a record that continues from an earlier page and ends in the last page is complete;
//! - any other record in the last page is complete only if its CRC is valid.

use std::ops::Range;

use branchline_postgres_format::{Event, RECORD_HEADER_SIZE, RecordHeader, ResourceManager, SegmentSize, WalDecoder};
use branchline_types::{Error, Fork, Lsn, PAGE_SIZE, RelationId, Result};
use zerocopy::FromBytes;

use super::RING_BYTES;
use crate::SharedServer;
use crate::sync::AtomicLsn;

const PAGE_BYTES: u64 = PAGE_SIZE as u64;
/// A write is captured in parts of this size, so that it can be longer than the ring.
const MAX_PART_BYTES: u64 = 32 * PAGE_BYTES;
/// An unfinished record with more final bytes than this is published in pieces, and is not decoded at every write.
const MAX_HELD_BYTES: u64 = 2 * PAGE_BYTES;

#[derive(FromBytes)]
#[repr(align(64))]
pub(super) struct CaptureState {
    /// The end of the last whole record.
    pub boundary: AtomicLsn,
    /// The end of the final bytes, which the agent may take.
    pub published_lsn: AtomicLsn,
    /// The end of the last page in the ring.
    pub written_lsn: AtomicLsn,
    /// If greater than `boundary`, the end of the record that is being published in pieces.
    long_record_end: AtomicLsn,
}

impl SharedServer {
    /// Captures a write of the whole pages in `range`. `read_source` appends the current contents of a part of `range`,
    /// and `mark_logged` receives each new relation whose changes are in the WAL.
    ///
    /// Returns the part of `range` that may differ from earlier writes. A commit mostly rewrites one page.
    pub fn append_wal(
        &self,
        range: Range<Lsn>,
        read_source: impl Fn(Range<Lsn>, &mut Vec<u8>),
        mut mark_logged: impl FnMut(RelationId) -> Result<()>,
    ) -> Result<Range<Lsn>> {
        let header = self.get_header();
        header.wal.promotion.wait_until(&header.closed, || self.is_primary())?;
        if self.is_detached() {
            return Ok(range.start..range.start);
        }
        let written_lsn = header.wal.capture.written_lsn.get_lsn();
        let is_aligned = range.start.0.is_multiple_of(PAGE_BYTES) && range.end.0.is_multiple_of(PAGE_BYTES);
        if !is_aligned || range.start > written_lsn || range.end < written_lsn {
            return Err(Error::internal(format!("WAL write {range:?} does not continue at written_lsn={written_lsn}")));
        }
        let is_rewrite = range.start < written_lsn && written_lsn.0.is_multiple_of(PAGE_BYTES);
        let first_changed_lsn =
            if is_rewrite { range.start.max(header.wal.capture.published_lsn.get_lsn()) } else { range.start };
        let mut bytes = Vec::with_capacity(2 * PAGE_SIZE);
        let mut used_lsn = range.end;
        for start_lsn in (range.start.0..range.end.0).step_by(MAX_PART_BYTES as usize).map(Lsn) {
            let part = start_lsn..range.end.min(start_lsn + MAX_PART_BYTES);
            self.wait_for_commit(Lsn(part.end.0.saturating_sub(RING_BYTES)))?;
            if self.is_detached() {
                return Ok(range.start..range.start);
            }
            used_lsn = loop {
                if let Some(lsn) = self.capture_part(part.clone(), &read_source, &mut mark_logged, &mut bytes)? {
                    break lsn;
                }
            };
        }
        Ok(first_changed_lsn..if range.end == written_lsn { used_lsn } else { range.end })
    }

    /// Returns the LSN after which the last page is unused. Returns `None`, and publishes nothing, if a record changed
    /// after it passed its CRC check.
    fn capture_part(
        &self,
        part: Range<Lsn>,
        read_source: &impl Fn(Range<Lsn>, &mut Vec<u8>),
        mark_logged: &mut impl FnMut(RelationId) -> Result<()>,
        bytes: &mut Vec<u8>,
    ) -> Result<Option<Lsn>> {
        let ring = &self.get_header().wal;
        let published_lsn = ring.capture.published_lsn.get_lsn();
        let first_new_lsn = part.start.max(published_lsn);
        let final_lsn = Lsn(part.end.0 - PAGE_BYTES);
        let get_offset = |lsn: Lsn| (lsn - published_lsn) as usize;
        bytes.clear();
        ring.load_bytes(published_lsn..first_new_lsn, bytes);
        read_source(first_new_lsn..part.end, bytes);

        let mut boundary = ring.capture.boundary.get_lsn();
        let long_record_end = ring.capture.long_record_end.get_lsn();
        if long_record_end <= part.end {
            let scan_start = boundary.max(long_record_end);
            boundary = self.scan_records(scan_start, &bytes[get_offset(scan_start)..], mark_logged)?;
            if final_lsn > boundary + MAX_HELD_BYTES {
                let end_lsn = compute_record_end(self.get_segment_size(), boundary, &bytes[get_offset(boundary)..])?;
                if end_lsn <= part.end {
                    return Err(Error::corruption(format!("PostgreSQL wrote an invalid WAL record after {boundary}")));
                }
                ring.capture.long_record_end.advance_to(end_lsn);
            }
        }

        // One half-copied record in 2^32 has a valid CRC. Its inserter finishes within nanoseconds unless it is
        // descheduled, so a second read almost always exposes it.
        let unproven = first_new_lsn.max(final_lsn)..boundary.max(first_new_lsn).max(final_lsn);
        read_source(unproven.clone(), bytes);
        let (first_read, second_read) = bytes.split_at(get_offset(part.end));
        if first_read[get_offset(unproven.start)..get_offset(unproven.end)] != *second_read {
            return Ok(None);
        }

        // A record begins with its length. Without one after `boundary`, the page is not final, and is written again.
        let has_unused_tail =
            boundary > final_lsn && first_read[get_offset(boundary.min(part.end))..].starts_with(&[0; 4]);
        let used_lsn = if has_unused_tail { boundary } else { part.end };
        ring.store_bytes(first_new_lsn, &first_read[get_offset(first_new_lsn)..get_offset(used_lsn)]);
        ring.capture.written_lsn.advance_to(part.end);
        ring.capture.boundary.advance_to(boundary);
        let is_in_long_record = ring.capture.long_record_end.get_lsn() > boundary;
        self.publish_wal(if is_in_long_record { final_lsn } else { boundary });
        Ok(Some(used_lsn))
    }

    /// Returns the end of the last valid record in `bytes`, which start at the record boundary `start_lsn`.
    fn scan_records(
        &self,
        start_lsn: Lsn,
        mut bytes: &[u8],
        mark_logged: &mut impl FnMut(RelationId) -> Result<()>,
    ) -> Result<Lsn> {
        let mut decoder = WalDecoder::new(start_lsn, self.get_segment_size());
        while let Ok(Some(record)) = decoder.decode_record(&mut bytes) {
            if ![ResourceManager::STORAGE, ResourceManager::DATABASE].contains(&record.header.resource_manager) {
                continue;
            }
            match record.decode_event()? {
                Event::CreateFork(file) if file.fork == Fork::Main => mark_logged(file.relation)?,
                // The files are copied before this record is logged, so their last-written LSNs are too low.
                Event::CreateDatabase { copy_from: Some(_), .. } => {
                    self.get_header().pages.min_lsn.advance_to(record.end_lsn);
                }
                _ => {}
            }
        }
        Ok(decoder.get_position().lsn)
    }
}

/// Returns the end LSN of the record after `boundary`. `bytes` start at `boundary` and include the record's header.
fn compute_record_end(segment_size: SegmentSize, boundary: Lsn, bytes: &[u8]) -> Result<Lsn> {
    let skip_record_bytes = |mut byte_count: u64| {
        let mut lsn = boundary;
        while byte_count > 0 {
            lsn = segment_size.skip_page_header(lsn);
            let step = byte_count.min(PAGE_BYTES - lsn.0 % PAGE_BYTES);
            (lsn, byte_count) = (lsn + step, byte_count - step);
        }
        lsn
    };
    let get_header_byte = |index| bytes[(skip_record_bytes(index as u64 + 1) - boundary) as usize - 1];
    let header = RecordHeader::parse(&std::array::from_fn::<_, RECORD_HEADER_SIZE, _>(get_header_byte))?;
    let alignment = if header.is_segment_switch() { segment_size.get_byte_count() } else { 8 };
    Ok(Lsn(skip_record_bytes(header.total_length.into()).0.next_multiple_of(alignment)))
}
