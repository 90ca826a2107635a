//! The stored form of one record's change to one page.
//!
//! A delta keeps the record's own fields rather than their effect, so a corrected redo function also corrects the
//! pages of stored history. Its first byte selects the format, and a new format version takes unused values. Values
//! from 0x80 are described in [`crate::visibility_map`]. Lower values are resource managers, with this format:
//!
//! ```text
//! u8   resource manager
//! u8   high half of xl_info | HAS_XID | WILL_INITIALIZE
//! u8   block ID
//! u8   number of related blocks
//! u16  length of the main data
//! u32  XID, if HAS_XID
//! (u8 block ID, u32 block number) of each related block: the record's other blocks in the same fork
//! main data
//! block data, to the end
//! ```

use branchline_postgres_format::{BlockReference, ByteReader, Packed, PackedArray, Page, PageHeader, Record};
use branchline_postgres_format::{ResourceManager, Xid, build_corruption_error, define_layout, ensure_valid};
use branchline_types::{Key, Lsn, Result};

use crate::field::read_at;
use crate::record_type::{BlockRole, RecordType, find_record_type};
use crate::visibility_map;

const INFO_MASK: u8 = 0xF0;
const HAS_XID: u8 = 0x1;
const WILL_INITIALIZE: u8 = 0x2;

struct DeltaHeader {
    manager: ResourceManager,
    flags: u8,
    block_id: u8,
    related_block_count: u8,
    main_length: u16,
}
define_layout!(DeltaHeader, size = 6, { manager @ 0, flags @ 1, block_id @ 2, related_block_count @ 3, main_length @ 4 });

struct RelatedBlock {
    id: u8,
    block: u32,
}
define_layout!(RelatedBlock, size = 5, { id @ 0, block @ 1 });

/// Everything that a redo function can use besides the page.
pub struct Delta<'a> {
    pub opcode: u8,
    pub block_id: u8,
    pub block: u32,
    /// The page arrives zeroed.
    pub will_initialize: bool,
    /// Zero except in heap records.
    pub xid: Xid,
    pub end_lsn: Lsn,
    pub main_data: &'a [u8],
    pub block_data: &'a [u8],
    related_blocks: PackedArray<'a, RelatedBlock>,
}

impl Delta<'_> {
    /// Parses the start of the main data.
    #[inline]
    pub fn read_main<T: Packed>(&self) -> Result<T> {
        read_at(self.main_data, 0)
    }

    /// Returns the block number of the record's reference `block_id`, if that is in the same fork.
    #[inline]
    pub fn find_block(&self, block_id: u8) -> Option<u32> {
        if block_id == self.block_id {
            return Some(self.block);
        }
        self.related_blocks.iter().find(|related| related.id == block_id).map(|related| related.block)
    }

    pub fn get_block(&self, block_id: u8) -> Result<u32> {
        self.find_block(block_id).ok_or_else(|| build_corruption_error(format_args!("block ID {block_id} is absent")))
    }
}

/// Replaces `output` with the delta of `reference`, which belongs to `record`.
#[inline]
pub fn encode_delta(
    record: &Record,
    record_type: &RecordType,
    reference: &BlockReference,
    output: &mut Vec<u8>,
) -> Result<()> {
    let manager = record.header.resource_manager;
    let xid = record.header.xid;
    let main_data = &record.main_data[..record.main_data.len().min(record_type.max_main_length)];
    ensure_valid!(main_data.len() <= u16::MAX.into(), "main data has {} bytes", main_data.len());
    let has_xid = xid != 0 && matches!(manager, ResourceManager::HEAP | ResourceManager::HEAP2);
    output.clear();
    output.extend_from_slice(&[0; DeltaHeader::SIZE]);
    if has_xid {
        output.extend_from_slice(&xid.to_le_bytes());
    }
    let mut related_block_count = 0;
    if record.get_block_count() > 1 {
        for other in record.iterate_blocks().filter(|other| other.id != reference.id && other.file == reference.file) {
            RelatedBlock { id: other.id, block: other.block }.append_to(output);
            related_block_count += 1;
        }
    }
    output.extend_from_slice(main_data);
    output.extend_from_slice(reference.data);
    let flags = record.header.info & INFO_MASK
        | if has_xid { HAS_XID } else { 0 }
        | if reference.will_initialize { WILL_INITIALIZE } else { 0 };
    let main_length = main_data.len() as u16;
    DeltaHeader { manager, flags, block_id: reference.id, related_block_count, main_length }.pack(output);
    Ok(())
}

/// Parses the result of [`encode_delta`], and looks up what it does.
#[inline]
pub fn decode_delta(bytes: &[u8], block: u32, end_lsn: Lsn) -> Result<(BlockRole, Delta<'_>)> {
    let mut reader = ByteReader::new(bytes);
    let DeltaHeader { manager, flags, block_id, related_block_count, main_length } = reader.read_value()?;
    let role = find_record_type(manager, flags).and_then(|record_type| record_type.get_role(block_id));
    let role = role.ok_or_else(|| build_corruption_error(format_args!("unknown record type or block ID")))?;
    let delta = Delta {
        opcode: manager.get_opcode(flags),
        block_id,
        block,
        will_initialize: flags & WILL_INITIALIZE != 0,
        end_lsn,
        xid: if flags & HAS_XID != 0 { reader.read_value()? } else { 0 },
        related_blocks: reader.read_array(related_block_count.into())?,
        main_data: reader.read_bytes(main_length.into())?,
        block_data: reader.get_remaining(),
    };
    Ok((role, delta))
}

/// Applies a delta from [`RecordSplitter`](crate::RecordSplitter) to the previous version of the page `key`, which is
/// all zeros if there is none. `end_lsn` is the end of the delta's record.
///
/// As in stock recovery, a page whose LSN is at least `end_lsn` already has the change and stays as it is, unless the
/// delta is initializing. After an error the page's contents are unspecified.
pub fn apply_delta(page: &mut Page, key: &Key, end_lsn: Lsn, delta: &[u8]) -> Result<()> {
    let result = match delta.first() {
        Some(visibility_map::FIRST_TAG..) => visibility_map::apply_map_delta(page, end_lsn, delta),
        _ => apply_record_delta(page, key.block, end_lsn, delta),
    };
    result
        .map_err(|error| error.add_context(format!("redo of {} ending at {end_lsn} on {key:?}", describe_delta(delta))))
}

#[inline]
fn apply_record_delta(page: &mut Page, block: u32, end_lsn: Lsn, bytes: &[u8]) -> Result<()> {
    let (role, delta) = decode_delta(bytes, block, end_lsn)?;
    if delta.will_initialize {
        page.fill(0);
    } else if page.get_lsn() >= end_lsn {
        return Ok(());
    }
    match role {
        BlockRole::Change(redo) | BlockRole::ChangeAfterImage(redo) | BlockRole::ChangeIf(_, redo) => {
            ensure_valid!(delta.will_initialize || !page.is_new(), "the page has no earlier version");
            redo(page, &delta)?;
            page.set_lsn(end_lsn);
            Ok(())
        }
        BlockRole::ChangeWithoutLsn(_) if page.is_new() => Ok(()),
        BlockRole::ChangeWithoutLsn(redo) => redo(page, &delta),
        _ => Err(build_corruption_error(format_args!("the block's role has no deltas"))),
    }
}

#[cold]
fn describe_delta(bytes: &[u8]) -> String {
    let header = read_at::<DeltaHeader>(bytes, 0).ok();
    match header.and_then(|header| Some((find_record_type(header.manager, header.flags)?, header))) {
        Some((record_type, header)) => {
            format!("block ID {} of {}/{}", header.block_id, header.manager, record_type.name)
        }
        None => format!("delta {:02X?}", &bytes[..bytes.len().min(DeltaHeader::SIZE)]),
    }
}
