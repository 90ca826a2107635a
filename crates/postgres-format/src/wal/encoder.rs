//! Encoding of records, and of the WAL byte stream around them.

use branchline_types::{LogPosition, Lsn, PAGE_SIZE, RelationFork, Timestamp};

use super::block::{HAS_DATA, HAS_IMAGE, IMAGE_IS_FOR_REDO, MAX_BLOCK_ID, WILL_INITIALIZE};
use super::record::{LONG_MAIN_DATA_ID, SHORT_MAIN_DATA_ID, compute_record_crc};
use super::segment::get_page_offset;
use super::{RECORD_HEADER_SIZE, Record, RecordHeader, ResourceManager, WalIdentity, xact_opcode, xlog_opcode};
use crate::{Packed, Page, Xid};

/// Encodes one record. Blocks get consecutive IDs from zero.
#[derive(Clone, Debug)]
pub struct RecordBuilder {
    header: RecordHeader,
    block_count: u8,
    sections: Vec<u8>,
    payloads: Vec<u8>,
}

impl RecordBuilder {
    pub fn new(resource_manager: ResourceManager, info: u8, xid: Xid) -> Self {
        let header = RecordHeader { total_length: 0, xid, previous_lsn: Lsn::ZERO, info, resource_manager, crc: 0 };
        Self { header, block_count: 0, sections: Vec::new(), payloads: Vec::new() }
    }

    pub fn add_block(self, file: RelationFork, block: u32, will_initialize: bool, data: &[u8]) -> Self {
        let flags = if data.is_empty() { 0 } else { HAS_DATA } | if will_initialize { WILL_INITIALIZE } else { 0 };
        self.add_reference(file, block, flags, data)
    }

    pub fn add_image(self, file: RelationFork, block: u32, page: &Page) -> Self {
        self.add_reference(file, block, HAS_IMAGE, page)
    }

    fn add_reference(mut self, file: RelationFork, block: u32, flags: u8, payload: &[u8]) -> Self {
        assert!(self.block_count <= MAX_BLOCK_ID, "block_count={} is the maximum", self.block_count);
        let payload_length = u16::try_from(payload.len()).expect("block data is shorter than 64 kB");
        self.sections.extend([self.block_count, flags | file.fork as u8]);
        if flags & HAS_IMAGE == 0 {
            payload_length.append_to(&mut self.sections);
        } else {
            let data_length = 0;
            let hole_offset = 0;
            [data_length, payload_length, hole_offset].iter().for_each(|field| field.append_to(&mut self.sections));
            self.sections.push(IMAGE_IS_FOR_REDO);
        }
        file.relation.append_to(&mut self.sections);
        block.append_to(&mut self.sections);
        self.payloads.extend_from_slice(payload);
        self.block_count += 1;
        self
    }

    /// Returns the record's bytes. [`WalEncoder::append_encoded_record`] sets its link and CRC.
    pub fn build(mut self, main_data: &[u8]) -> Vec<u8> {
        match u8::try_from(main_data.len()) {
            Ok(0) => {}
            Ok(length) => self.sections.extend([SHORT_MAIN_DATA_ID, length]),
            Err(_) => {
                self.sections.push(LONG_MAIN_DATA_ID);
                (main_data.len() as u32).append_to(&mut self.sections);
            }
        }
        let mut record = [&[0; RECORD_HEADER_SIZE], &self.sections[..], &self.payloads, main_data].concat();
        self.header.total_length = u32::try_from(record.len()).expect("a record is shorter than 4 GB");
        self.header.pack(&mut record);
        record
    }

    /// Returns a record without effect whose length is `total_length`, a multiple of eight.
    pub(crate) fn build_noop(total_length: usize) -> Vec<u8> {
        let body_length = total_length - RECORD_HEADER_SIZE;
        let section_length = if body_length <= 256 { 2 } else { 5 };
        Self::new(ResourceManager::XLOG, xlog_opcode::NOOP, 0)
            .build(&vec![0; body_length.saturating_sub(section_length)])
    }
}

/// Continues a WAL stream: links records, and adds CRCs, padding and page headers.
#[derive(Clone, Debug)]
pub struct WalEncoder {
    identity: WalIdentity,
    position: LogPosition,
    /// Ends at `position.lsn`.
    output: Vec<u8>,
}

impl WalEncoder {
    pub fn new(identity: WalIdentity, position: LogPosition) -> Self {
        Self { identity, position, output: Vec::new() }
    }

    pub fn get_position(&self) -> LogPosition {
        self.position
    }

    /// Returns the stream's bytes since the last call, or since the initial position.
    pub fn take_bytes(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.output)
    }

    /// Appends a record without block references, and returns the position after it.
    pub fn append_record(&mut self, manager: ResourceManager, info: u8, xid: Xid, main_data: &[u8]) -> LogPosition {
        self.append_encoded_record(RecordBuilder::new(manager, info, xid).build(main_data))
    }

    /// Appends a record that replaces a page, and returns the position after it.
    pub fn append_page_image(&mut self, file: RelationFork, block: u32, page: &Page) -> LogPosition {
        let builder = RecordBuilder::new(ResourceManager::XLOG, xlog_opcode::IMAGE, 0);
        self.append_encoded_record(builder.add_image(file, block, page).build(&[]))
    }

    /// Appends a commit or abort record, and returns the position after it.
    pub fn append_completion(&mut self, xid: Xid, is_commit: bool, time: Timestamp) -> LogPosition {
        let opcode = if is_commit { xact_opcode::COMMIT } else { xact_opcode::ABORT };
        self.append_record(ResourceManager::XACT, opcode, xid, &time.0.to_le_bytes())
    }

    /// Appends the result of [`RecordBuilder::build`], and returns the position after it.
    pub fn append_encoded_record(&mut self, mut record: Vec<u8>) -> LogPosition {
        let mut header = RecordHeader { previous_lsn: self.position.last_record_lsn, ..RecordHeader::unpack(&record) };
        header.pack(&mut record);
        header.crc = compute_record_crc(&record);
        header.pack(&mut record);

        let boundary = self.position.lsn;
        let boundary_index = self.output.len();
        let get_end_lsn = |output: &[u8]| boundary + (output.len() - boundary_index) as u64;
        let mut remaining = record.as_slice();
        while !remaining.is_empty() {
            let lsn = get_end_lsn(&self.output);
            if get_page_offset(lsn) == 0 {
                let continuation_length = if lsn == boundary { 0 } else { remaining.len() as u32 };
                self.identity.append_page_header(lsn, continuation_length, &mut self.output);
            }
            let page_remainder = PAGE_SIZE - get_page_offset(get_end_lsn(&self.output));
            let fragment;
            (fragment, remaining) = remaining.split_at(page_remainder.min(remaining.len()));
            self.output.extend_from_slice(fragment);
        }
        let alignment = if header.is_segment_switch() { self.identity.segment_size.get_byte_count() } else { 8 };
        let end_lsn = Lsn(get_end_lsn(&self.output).0.next_multiple_of(alignment));
        self.output.resize(boundary_index + (end_lsn - boundary) as usize, 0);

        let start_lsn = self.identity.segment_size.skip_page_header(boundary);
        let stamp = Record::parse(&record, start_lsn, end_lsn).ok().and_then(|record| record.get_completion_time());
        let commit_time = stamp.unwrap_or(self.position.commit_time).max(self.position.commit_time);
        self.position = LogPosition { lsn: end_lsn, last_record_lsn: start_lsn, commit_time };
        self.position
    }
}
