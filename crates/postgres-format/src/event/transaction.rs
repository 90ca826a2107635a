//! Records of the transaction resource manager.

use branchline_types::{Lsn, RelationId, Result, Timestamp};

use super::Event;
use crate::wal::xact_opcode::*;
use crate::{ByteReader, DatabaseDirectory, Packed, PackedArray, Record, Xid};
use crate::{align_to_eight, compute_crc32c, define_layout};

/// In `xl_info`: a word of the following flags says which optional sections exist.
const HAS_SECTION_FLAGS: u8 = 0x80;
const HAS_DATABASE: u32 = 1 << 0;
const HAS_SUBTRANSACTIONS: u32 = 1 << 1;
const HAS_DROPPED_RELATIONS: u32 = 1 << 2;
const HAS_INVALIDATIONS: u32 = 1 << 3;
const HAS_PREPARED_XID: u32 = 1 << 4;
const HAS_ORIGIN_PROGRESS: u32 = 1 << 5;
const HAS_GLOBAL_IDENTIFIER: u32 = 1 << 7;
const HAS_DROPPED_STATISTICS: u32 = 1 << 8;
const IS_FLUSH_FORCED: u32 = 1 << 31;

/// The size of both a dropped statistics entry and an invalidation message.
const IGNORED_ITEM_SIZE: usize = 16;

/// The commit or abort of a transaction or subtransaction.
#[derive(Clone, Copy, Debug)]
pub struct Completion<'a> {
    /// For a prepared transaction, its own XID rather than the one in the record header.
    pub xid: Xid,
    pub is_commit: bool,
    pub is_prepared: bool,
    /// Set by commands whose file operations cannot be rolled back, such as DROP DATABASE.
    pub is_flush_forced: bool,
    pub time: Timestamp,
    /// Present with `wal_level=logical`, and in commits that invalidate caches.
    pub database: Option<DatabaseDirectory>,
    pub subtransactions: PackedArray<'a, Xid>,
    pub dropped_relations: PackedArray<'a, RelationId>,
    pub origin_progress: Option<OriginProgress>,
}

/// The remote commit that a logical replication worker applied. [`Record::origin`] names the origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OriginProgress {
    pub lsn: Lsn,
    pub time: Timestamp,
}
define_layout!(OriginProgress, size = 16, { lsn @ 0, time @ 8 });

/// The first phase of a two-phase commit.
#[derive(Clone, Copy, Debug)]
pub struct Prepare<'a> {
    pub xid: Xid,
    pub subtransactions: PackedArray<'a, Xid>,
    pub origin_progress: Option<OriginProgress>,
    /// The argument of [`encode_two_phase_file`].
    pub state: &'a [u8],
}

struct PrepareHeader {
    xid: Xid,
    subtransaction_count: u32,
    commit_relation_count: u32,
    abort_relation_count: u32,
    commit_statistics_count: u32,
    abort_statistics_count: u32,
    invalidation_count: u32,
    identifier_length: u16,
    origin_progress: OriginProgress,
}
define_layout!(PrepareHeader, size = 72, {
    xid @ 8, subtransaction_count @ 28, commit_relation_count @ 32, abort_relation_count @ 36,
    commit_statistics_count @ 40, abort_statistics_count @ 44, invalidation_count @ 48, identifier_length @ 54,
    origin_progress @ 56
});

/// Precedes each entry of the list that ends a two-phase state.
struct TwoPhaseEntryHeader {
    length: u32,
    kind: u8,
}
define_layout!(TwoPhaseEntryHeader, size = 8, { length @ 0, kind @ 4 });

/// A `LOCKTAG` and a `LOCKMODE`.
struct LockEntry {
    database: u32,
    class: u32,
    object: u32,
    tag_type: u8,
    mode: u32,
}
define_layout!(LockEntry, size = 20, { database @ 0, class @ 4, object @ 8, tag_type @ 14, mode @ 16 });

const RELATION_TAG_TYPE: u8 = 0;
const OBJECT_TAG_TYPE: u8 = 8;
const DATABASE_CLASS: u32 = 1262;
const SHARE_ROW_EXCLUSIVE_MODE: u32 = 6;
const ACCESS_EXCLUSIVE_MODE: u32 = 8;

const END_ENTRY_KIND: u8 = 0;
const LOCK_ENTRY_KIND: u8 = 1;
const PREDICATE_LOCK_ENTRY_KIND: u8 = 4;

/// Upper bounds for the entries that a prepared transaction takes in a starting server's lock tables.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PreparedLockCounts {
    pub lock_count: usize,
    pub predicate_lock_count: usize,
}

impl<'a> Prepare<'a> {
    /// Of two-phase files, relative to the data directory.
    pub const PATH_PREFIX: &'static str = "pg_twophase/";

    /// Parses a PREPARE record's main data, which is also a two-phase file without its CRC.
    pub fn parse(state: &'a [u8]) -> Result<Self> {
        let mut reader = ByteReader::new(state);
        let PrepareHeader { xid, subtransaction_count, identifier_length, origin_progress, .. } =
            reader.read_value()?;
        reader.skip_bytes(align_to_eight(identifier_length.into()))?;
        let subtransactions = reader.read_array(subtransaction_count as usize)?;
        let origin_progress = Some(origin_progress).filter(|progress| progress.lsn != Lsn::ZERO);
        Ok(Self { xid, subtransactions, origin_progress, state })
    }

    pub fn count_locks(&self) -> Result<PreparedLockCounts> {
        let entries = self.list_entries()?;
        let count_entries = |kind| entries.iter().filter(|entry| entry.0 == kind).count();
        Ok(PreparedLockCounts {
            lock_count: count_entries(LOCK_ENTRY_KIND),
            predicate_lock_count: count_entries(PREDICATE_LOCK_ENTRY_KIND),
        })
    }

    /// Returns the OID of a database for each lock that a change of it, or of one of its relations' definitions, has taken.
    pub fn list_databases_with_ddl(&self) -> Result<Vec<u32>> {
        let mut databases = Vec::new();
        for (_, bytes) in self.list_entries()?.into_iter().filter(|entry| entry.0 == LOCK_ENTRY_KIND) {
            let LockEntry { database, class, object, tag_type, mode } = ByteReader::new(bytes).read_value()?;
            databases.extend(match (tag_type, mode) {
                (RELATION_TAG_TYPE, SHARE_ROW_EXCLUSIVE_MODE | ACCESS_EXCLUSIVE_MODE) => Some(database),
                (OBJECT_TAG_TYPE, ACCESS_EXCLUSIVE_MODE) if class == DATABASE_CLASS => Some(object),
                _ => None,
            });
        }
        Ok(databases)
    }

    /// Returns each entry's kind and data.
    fn list_entries(&self) -> Result<Vec<(u8, &'a [u8])>> {
        let mut reader = ByteReader::new(self.state);
        let header: PrepareHeader = reader.read_value()?;
        for (item_count, item_size) in [
            (header.identifier_length.into(), 1),
            (header.subtransaction_count, Xid::SIZE),
            (header.commit_relation_count, RelationId::SIZE),
            (header.abort_relation_count, RelationId::SIZE),
            (header.commit_statistics_count, IGNORED_ITEM_SIZE),
            (header.abort_statistics_count, IGNORED_ITEM_SIZE),
            (header.invalidation_count, IGNORED_ITEM_SIZE),
        ] {
            reader.skip_bytes(align_to_eight(item_count as usize * item_size))?;
        }
        let mut entries = Vec::new();
        loop {
            let TwoPhaseEntryHeader { length, kind } = reader.read_value()?;
            if kind == END_ENTRY_KIND {
                return Ok(entries);
            }
            entries.push((kind, reader.read_bytes(align_to_eight(length as usize))?));
        }
    }
}

pub fn encode_two_phase_file(state: &[u8]) -> Vec<u8> {
    [state, &compute_crc32c(state).to_le_bytes()].concat()
}

pub fn format_two_phase_path(full_xid: u64) -> String {
    format!("{}{full_xid:016X}", Prepare::PATH_PREFIX)
}

pub(super) fn decode_transaction_event<'a>(record: &Record<'a>) -> Result<Option<Event<'a>>> {
    let mut reader = ByteReader::new(record.main_data);
    Ok(Some(match record.header.get_opcode() {
        COMMIT | ABORT | COMMIT_PREPARED | ABORT_PREPARED => Event::Completion(decode_completion(record)?),
        PREPARE => Event::Prepare(Prepare::parse(record.main_data)?),
        ASSIGNMENT => {
            Event::Assignment { top_level_xid: reader.read_value()?, subtransactions: reader.read_counted_array()? }
        }
        INVALIDATIONS => Event::None,
        _ => return Ok(None),
    }))
}

#[inline]
fn decode_completion<'a>(record: &Record<'a>) -> Result<Completion<'a>> {
    let mut reader = ByteReader::new(record.main_data);
    let time = reader.read_value()?;
    let flags = read_optional_value(&mut reader, record.header.info & HAS_SECTION_FLAGS != 0)?.unwrap_or(0);
    let has_section = |flag: u32| flags & flag != 0;
    let database = read_optional_value(&mut reader, has_section(HAS_DATABASE))?;
    let subtransactions = read_optional_array(&mut reader, has_section(HAS_SUBTRANSACTIONS))?;
    let dropped_relations = read_optional_array(&mut reader, has_section(HAS_DROPPED_RELATIONS))?;
    for flag in [HAS_DROPPED_STATISTICS, HAS_INVALIDATIONS] {
        let item_count: u32 = read_optional_value(&mut reader, has_section(flag))?.unwrap_or(0);
        reader.skip_bytes(item_count as usize * IGNORED_ITEM_SIZE)?;
    }
    let prepared_xid = read_optional_value(&mut reader, has_section(HAS_PREPARED_XID))?;
    if has_section(HAS_GLOBAL_IDENTIFIER) {
        reader.read_c_string()?;
    }
    let opcode = record.header.get_opcode();
    Ok(Completion {
        xid: prepared_xid.unwrap_or(record.header.xid),
        is_commit: matches!(opcode, COMMIT | COMMIT_PREPARED),
        is_prepared: matches!(opcode, COMMIT_PREPARED | ABORT_PREPARED),
        is_flush_forced: has_section(IS_FLUSH_FORCED),
        time,
        database,
        subtransactions,
        dropped_relations,
        origin_progress: read_optional_value(&mut reader, has_section(HAS_ORIGIN_PROGRESS))?,
    })
}

fn read_optional_value<T: Packed>(reader: &mut ByteReader, is_present: bool) -> Result<Option<T>> {
    is_present.then(|| reader.read_value()).transpose()
}

fn read_optional_array<'a, T: Packed>(reader: &mut ByteReader<'a>, is_present: bool) -> Result<PackedArray<'a, T>> {
    if is_present { reader.read_counted_array() } else { Ok(PackedArray::default()) }
}
