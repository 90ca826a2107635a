//! Writing and truncating SLRU pages.

use branchline_page_protocol::{SLRU_SEGMENT_PAGES, get_slru_key};
use branchline_page_store::{ValueKind, WriteBatch};
use branchline_postgres_format::{Slru, is_before_wrapping};
use branchline_types::Lsn;

use crate::state::document::VersionedDocument;
use crate::state::files::{Files, FilesChange};
use crate::state::slru_patch::{SlruEntry, get_entries_per_page};

/// Makes the SLRU changes of one record.
pub(super) struct SlruWriter<'a> {
    pub files: &'a mut VersionedDocument<Files>,
    pub batch: &'a mut WriteBatch,
    /// Empty between calls.
    pub delta: &'a mut Vec<u8>,
    pub lsn: Lsn,
}

impl SlruWriter<'_> {
    fn write_delta(&mut self, slru: Slru, page: u32, kind: ValueKind) {
        if !self.files.has_slru_page(slru, page) {
            self.files.record_change(FilesChange::AddSlruPage(slru, page));
        }
        self.batch.put_value(get_slru_key(slru, page), self.lsn, kind, self.delta);
        self.delta.clear();
    }

    pub fn zero_page(&mut self, slru: Slru, page: u32) {
        // Early 18.x releases zero an offsets page after the previous multixact has set its first entry. Every later
        // entry is written before it is read, so keeping the page is always right.
        if slru != Slru::MultixactOffsets || !self.files.has_slru_page(slru, page) {
            self.write_delta(slru, page, ValueKind::InitializingDelta);
        }
    }

    /// `entries` holds entry numbers and values. Each run of entries on one page becomes one delta.
    pub fn write_entries(&mut self, entries: impl IntoIterator<Item = (u32, SlruEntry)>) {
        let locate_page =
            |&(number, entry): &(u32, SlruEntry)| (entry.get_slru(), number / get_entries_per_page(entry.get_slru()));
        let mut entries = entries.into_iter().peekable();
        while let Some(current @ (number, entry)) = entries.next() {
            entry.append_edits(number, self.delta);
            let (slru, page) = locate_page(&current);
            if entries.peek().map(locate_page) != Some((slru, page)) {
                self.write_delta(slru, page, ValueKind::Delta);
            }
        }
    }

    /// Deletes the segments whose entries all precede `cutoff_page`, modulo 2^32.
    pub fn truncate_before(&mut self, slru: Slru, cutoff_page: u32) {
        let page_entries = get_entries_per_page(slru);
        let segment_entries = page_entries * SLRU_SEGMENT_PAGES;
        let cutoff_entry = cutoff_page.wrapping_mul(page_entries);
        self.delete_segments(slru, |segment| {
            let first_entry = segment.wrapping_mul(segment_entries);
            let last_entry = first_entry.wrapping_add(segment_entries - 1);
            is_before_wrapping(first_entry, cutoff_entry) && is_before_wrapping(last_entry, cutoff_entry)
        });
    }

    /// Live members can span more than half of the offsets, so the record names both ends of the deleted range.
    pub fn truncate_members(&mut self, start_offset: u32, end_offset: u32) {
        let segment_entries = get_entries_per_page(Slru::MultixactMembers) * SLRU_SEGMENT_PAGES;
        let start = start_offset / segment_entries;
        let end = end_offset / segment_entries;
        self.delete_segments(Slru::MultixactMembers, |segment| segment.wrapping_sub(start) < end.wrapping_sub(start));
    }

    pub fn delete_segments(&mut self, slru: Slru, is_deleted: impl Fn(u32) -> bool) {
        let segments = self.files.iterate_slru_segments().filter(|segment| segment.slru == slru);
        let numbers: Vec<_> = segments.map(|segment| segment.number).filter(|&number| is_deleted(number)).collect();
        for run in numbers.chunk_by(|left, right| left + 1 == *right) {
            let first_page = run[0] * SLRU_SEGMENT_PAGES;
            let last_page = run[run.len() - 1] * SLRU_SEGMENT_PAGES + (SLRU_SEGMENT_PAGES - 1);
            self.batch.delete_range(get_slru_key(slru, first_page)..=get_slru_key(slru, last_page), self.lsn);
        }
        numbers.into_iter().for_each(|number| self.files.record_change(FilesChange::DeleteSlruSegment(slru, number)));
    }
}
