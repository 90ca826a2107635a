//! A borrowed view of one WAL record.
//!
//! ```text
//! record  = header (24 bytes), section header*, (image, data) of each block, main data
//! section = block reference (ID 0 to 32, ascending) | origin | top-level XID | main data length (always last)
//! ```

use std::fmt::{self, Display};

use branchline_types::{Lsn, RelationId, Result, Timestamp};

use super::block::{BlockHeader, BlockReference, MAX_BLOCK_ID};
use super::{ResourceManager, xact_opcode, xlog_opcode};
use crate::{ByteReader, Packed, Xid, compute_crc32c, define_layout, ensure_valid};

pub const RECORD_HEADER_SIZE: usize = 24;
/// PostgreSQL's `XLogRecordMaxSize`.
pub(crate) const MAX_RECORD_LENGTH: usize = 1020 << 20;
const CRC_OFFSET: usize = 20;
/// A restore point with this name counts as an abort in commit times. Unlike an abort record, it needs no XID.
pub const TIME_BARRIER_NAME: &str = "branchline.barrier";
/// The main data of the `NOOP` record that a standby logs once it is a primary.
pub const PROMOTION_MARK: &[u8] = b"BLPROMO\x01";

pub(super) const SHORT_MAIN_DATA_ID: u8 = 255;
pub(super) const LONG_MAIN_DATA_ID: u8 = 254;
const ORIGIN_ID: u8 = 253;
const TOP_LEVEL_XID_ID: u8 = 252;

/// `XLogRecord`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordHeader {
    /// Includes this header, but neither page headers nor alignment padding.
    pub total_length: u32,
    pub xid: Xid,
    /// Start of the previous record.
    pub previous_lsn: Lsn,
    pub info: u8,
    pub resource_manager: ResourceManager,
    pub crc: u32,
}
define_layout!(RecordHeader, size = RECORD_HEADER_SIZE, {
    total_length @ 0, xid @ 4, previous_lsn @ 8, info @ 16, resource_manager @ 17, crc @ CRC_OFFSET
});

impl RecordHeader {
    /// Parses the first [`RECORD_HEADER_SIZE`] bytes.
    #[inline]
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        ByteReader::new(bytes).read_value()
    }

    #[inline]
    pub fn get_opcode(&self) -> u8 {
        self.resource_manager.get_opcode(self.info)
    }

    /// The next record after a segment switch starts in the next segment.
    #[inline]
    pub fn is_segment_switch(&self) -> bool {
        self.resource_manager == ResourceManager::XLOG && self.get_opcode() == xlog_opcode::SWITCH
    }

    /// Tells whether the record prunes a page on access or sets hint bits. No result depends on its durability.
    pub fn is_side_effect_of_read(&self) -> bool {
        const HEAP2_PRUNE_ON_ACCESS: u8 = 0x10;
        [(ResourceManager::HEAP2, HEAP2_PRUNE_ON_ACCESS), (ResourceManager::XLOG, xlog_opcode::IMAGE_FOR_HINT)]
            .contains(&(self.resource_manager, self.get_opcode()))
    }
}

/// Computes the CRC of the record's body followed by its header up to the CRC field.
#[inline]
pub(super) fn compute_record_crc(record: &[u8]) -> u32 {
    // XOR-ing a finished CRC into the next four bytes continues it. Two one-shot calls avoid a streaming digest's setup.
    let mut header = [0; CRC_OFFSET];
    header.copy_from_slice(&record[..CRC_OFFSET]);
    // The CRC reads eight bytes at a time, and would stall on a narrower store.
    (u64::unpack(record) ^ u64::from(compute_crc32c(&record[RECORD_HEADER_SIZE..]))).pack(&mut header);
    compute_crc32c(&header)
}

/// A structurally valid record.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    pub header: RecordHeader,
    pub start_lsn: Lsn,
    /// The LSN at which the record takes effect. It includes alignment padding.
    pub end_lsn: Lsn,
    /// The header and body, without page headers and padding.
    pub bytes: &'a [u8],
    pub main_data: &'a [u8],
    /// The replication origin, or zero.
    pub origin: u16,
    /// With `wal_level=logical`, a subtransaction's first record names its top-level XID. Otherwise zero.
    pub top_level_xid: Xid,
    block_count: u8,
    /// Offset in `bytes` of the first block's image or data.
    payload_offset: u32,
}

impl<'a> Record<'a> {
    /// Validates the structure, but not the CRC, which [`WalDecoder`](super::WalDecoder) checks.
    #[inline(always)]
    pub fn parse(bytes: &'a [u8], start_lsn: Lsn, end_lsn: Lsn) -> Result<Self> {
        // `ResultExt::add_context` is not inlined, and would copy the record.
        Self::parse_sections(bytes, start_lsn, end_lsn)
            .map_err(|error| error.add_context(format_args!("WAL record ending at {end_lsn}")))
    }

    #[inline(always)]
    fn parse_sections(bytes: &'a [u8], start_lsn: Lsn, end_lsn: Lsn) -> Result<Self> {
        let mut reader = ByteReader::new(bytes);
        let header: RecordHeader = reader.read_value()?;
        let total_length = header.total_length as usize;
        ensure_valid!(total_length == bytes.len(), "total_length={total_length}, but it has {} bytes", bytes.len());
        let mut origin = 0;
        let mut top_level_xid = 0;
        let mut block_count = 0;
        let mut block_payload_length = 0;
        let mut main_length = 0;
        let mut next_block_id = 0;
        let mut relation = None;
        while reader.get_remaining().len() > block_payload_length && main_length == 0 {
            match reader.read_value()? {
                SHORT_MAIN_DATA_ID => main_length = reader.read_value::<u8>()?.into(),
                LONG_MAIN_DATA_ID => main_length = reader.read_value::<u32>()? as usize,
                // `iterate_blocks` relies on block references being the first sections.
                ORIGIN_ID => origin = reader.read_value()?,
                TOP_LEVEL_XID_ID => top_level_xid = reader.read_value()?,
                id => {
                    ensure_valid!((next_block_id..=MAX_BLOCK_ID).contains(&id), "unexpected block ID {id}");
                    block_payload_length +=
                        BlockHeader::read_from(&mut reader, id, &mut relation)?.get_payload_length();
                    block_count += 1;
                    next_block_id = id + 1;
                    continue;
                }
            }
            next_block_id = MAX_BLOCK_ID + 1;
        }
        let payload = reader.get_remaining();
        ensure_valid!(
            payload.len() == block_payload_length + main_length,
            "{} payload bytes, expected {block_payload_length} for blocks and {main_length} for main data",
            payload.len()
        );
        let main_data = &payload[block_payload_length..];
        let payload_offset = (total_length - payload.len()) as u32;
        Ok(Self { header, start_lsn, end_lsn, bytes, main_data, origin, top_level_xid, block_count, payload_offset })
    }

    #[inline]
    pub fn has_blocks(&self) -> bool {
        self.block_count > 0
    }

    #[inline]
    pub fn get_block_count(&self) -> usize {
        self.block_count.into()
    }

    /// Yields the block references in ascending order of ID.
    #[inline]
    pub fn iterate_blocks(&self) -> impl Iterator<Item = BlockReference<'a>> + use<'a> {
        BlockIterator {
            remaining_count: self.block_count,
            headers: ByteReader::new(&self.bytes[RECORD_HEADER_SIZE..]),
            payloads: ByteReader::new(&self.bytes[self.payload_offset as usize..]),
            relation: None,
        }
    }

    pub fn is_promotion_mark(&self) -> bool {
        (self.header.resource_manager, self.header.get_opcode()) == (ResourceManager::XLOG, xlog_opcode::NOOP)
            && self.main_data == PROMOTION_MARK
    }

    /// Returns the stamp of a COMMIT, ABORT, COMMIT PREPARED or ABORT PREPARED record, or of a restore point that is
    /// named [`TIME_BARRIER_NAME`].
    #[inline]
    pub fn get_completion_time(&self) -> Option<Timestamp> {
        use xact_opcode::{ABORT, ABORT_PREPARED, COMMIT, COMMIT_PREPARED};
        let (stamp, rest) = self.main_data.split_at_checked(Timestamp::SIZE)?;
        let is_completion = match (self.header.resource_manager, self.header.get_opcode()) {
            (ResourceManager::XACT, COMMIT | ABORT | COMMIT_PREPARED | ABORT_PREPARED) => true,
            (ResourceManager::XLOG, xlog_opcode::RESTORE_POINT) => {
                rest.split(|byte| *byte == 0).next() == Some(TIME_BARRIER_NAME.as_bytes())
            }
            _ => false,
        };
        is_completion.then(|| Timestamp::unpack(stamp))
    }
}

struct BlockIterator<'a> {
    remaining_count: u8,
    headers: ByteReader<'a>,
    payloads: ByteReader<'a>,
    relation: Option<RelationId>,
}

impl<'a> Iterator for BlockIterator<'a> {
    type Item = BlockReference<'a>;

    /// Inlining keeps the reference in registers, and drops the fields that the caller does not use.
    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        const VALIDATED: &str = "Record::parse validated the block references";
        self.remaining_count = self.remaining_count.checked_sub(1)?;
        let id = self.headers.read_value().expect(VALIDATED);
        let header = BlockHeader::read_from(&mut self.headers, id, &mut self.relation).expect(VALIDATED);
        Some(header.read_payload(&mut self.payloads).expect(VALIDATED))
    }
}

/// Identifies the record in error messages.
impl Display for Record<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let RecordHeader { resource_manager, info, .. } = self.header;
        write!(formatter, "{resource_manager} record with info={info:#04X} ending at {}", self.end_lsn)
    }
}
