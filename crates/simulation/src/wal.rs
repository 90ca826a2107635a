//! The simulated database: one relation whose pages are arrays of numbers, changed by real WAL records.

use branchline_postgres_format::{
    CheckPoint, ControlFile, Page, PageHeader, RecordBuilder, ResourceManager, SegmentSize, WalEncoder, WalIdentity,
    compute_crc32c,
};
use branchline_types::{Fork, Key, LogPosition, Lsn, PAGE_SIZE, RelationFork, RelationId};

pub const BLOCK_COUNT: u32 = 8;
pub const FIRST_LSN: Lsn = Lsn(0x10_0100);
pub const RELATION_PATH: &str = "base/5/16384";
const FIRST_XID: u32 = 750;
const PAGE_HEADER_BYTES: usize = 24;
const SLOT_COUNT: usize = (PAGE_SIZE - PAGE_HEADER_BYTES) / 8;
pub const SEGMENT_BYTES: u32 = 1 << 20;
const RELATION: RelationFork =
    RelationFork { relation: RelationId { tablespace: 1663, database: 5, number: 16_384 }, fork: Fork::Main };
const XLOG_NOOP: u8 = 0x20;

/// Writes a random value to a random slot, so that a lost or foreign change almost always stays visible.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageChange {
    pub block: u32,
    offset: usize,
    value: u64,
}

impl PageChange {
    pub fn generate() -> Self {
        let offset = PAGE_HEADER_BYTES + 8 * rand::random_range(0..SLOT_COUNT);
        Self { block: rand::random_range(0..BLOCK_COUNT), offset, value: rand::random() }
    }

    pub fn apply_to(&self, page: &mut Page) {
        page[self.offset..][..8].copy_from_slice(&self.value.to_le_bytes());
    }

    pub fn is_visible_in(&self, page: &Page) -> bool {
        page[self.offset..][..8] == self.value.to_le_bytes()
    }

    /// Appends a generic WAL record, whose data is a list of (offset, length, bytes).
    pub fn append_to(&self, encoder: &mut WalEncoder) -> LogPosition {
        let data = [&(self.offset as u16).to_le_bytes()[..], &8u16.to_le_bytes(), &self.value.to_le_bytes()].concat();
        let builder = RecordBuilder::new(ResourceManager::GENERIC, 0, 0).add_block(RELATION, self.block, false, &data);
        encoder.append_encoded_record(builder.build(&[]))
    }
}

pub fn get_page_key(block: u32) -> Key {
    Key::for_page(RELATION, block)
}

pub fn have_equal_slots(left: &Page, right: &Page) -> bool {
    left[PAGE_HEADER_BYTES..] == right[PAGE_HEADER_BYTES..]
}

pub fn create_encoder(position: LogPosition) -> WalEncoder {
    let segment_size = SegmentSize::new(SEGMENT_BYTES).expect("the size is valid");
    WalEncoder::new(WalIdentity { system_identifier: 1, timeline: 1, segment_size }, position)
}

/// Appends a record that ends shortly after the start of the next segment.
pub fn fill_segment(encoder: &mut WalEncoder) {
    let byte_count = (u64::from(SEGMENT_BYTES) - encoder.get_position().lsn.0 % u64::from(SEGMENT_BYTES)) as usize;
    encoder.append_record(ResourceManager::XLOG, XLOG_NOOP, 0, &vec![0; byte_count]);
}

pub fn append_completion(encoder: &mut WalEncoder, is_commit: bool) -> LogPosition {
    encoder.append_completion(FIRST_XID, is_commit, branchline_types::Timestamp::now())
}

/// Returns the relation's first state: pages without free space, whose slots are zero.
pub fn encode_relation_file() -> Vec<u8> {
    let mut page = [0; PAGE_SIZE];
    page.set_lower(PAGE_HEADER_BYTES);
    page.set_upper(PAGE_HEADER_BYTES);
    page.set_special(PAGE_SIZE);
    page.repeat(BLOCK_COUNT as usize)
}

pub fn encode_control_file() -> Vec<u8> {
    // The version, the alignment, the block size, the blocks per file, the WAL block size and the WAL segment size.
    let fields = [(8, 1800), (204, 8), (216, 8192), (220, 131_072), (224, 8192), (228, SEGMENT_BYTES)];
    let mut bytes = vec![0; 292];
    fields.iter().for_each(|&(offset, value)| bytes[offset..][..4].copy_from_slice(&value.to_le_bytes()));
    bytes.extend(compute_crc32c(&bytes).to_le_bytes());
    let mut control = ControlFile::parse(&bytes).expect("the fields are those of PostgreSQL 18");
    control.checkpoint =
        CheckPoint { timeline: 1, next_xid: FIRST_XID.into(), next_multixact: 1, ..CheckPoint::default() };
    control.encode()
}
