//! The effects of records on state outside relation pages.

mod transaction;
mod truncation;

use std::ops::Range;

use branchline_types::{Error, Fork, Lsn, RelationFork, Result, ResultExt};
use serde::{Deserialize, Serialize};
pub use transaction::{Completion, OriginProgress, Prepare, encode_two_phase_file, format_two_phase_path};
pub use truncation::Truncation;

use crate::wal::{standby_opcode, xlog_opcode};
use crate::{ByteReader, CheckPoint, DatabaseDirectory, Oid, PackedArray, Record, ResourceManager as Manager};
use crate::{ServerParameters, Xid, define_layout, ensure_valid};

const STORAGE_CREATE: u8 = 0x10;
const STORAGE_TRUNCATE: u8 = 0x20;
const SLRU_ZERO_PAGE: u8 = 0x00;
const SLRU_TRUNCATE: u8 = 0x10;
const DATABASE_CREATE_BY_COPY: u8 = 0x00;
const DATABASE_CREATE_EMPTY: u8 = 0x10;
const DATABASE_DROP: u8 = 0x20;
const TABLESPACE_CREATE: u8 = 0x00;
const TABLESPACE_DROP: u8 = 0x10;
const MULTIXACT_ZERO_OFFSETS_PAGE: u8 = 0x00;
const MULTIXACT_ZERO_MEMBERS_PAGE: u8 = 0x10;
const MULTIXACT_CREATE: u8 = 0x20;
const MULTIXACT_TRUNCATE: u8 = 0x30;
const RELATION_MAP_UPDATE: u8 = 0x00;
const HEAP2_REWRITE: u8 = 0x00;
const ORIGIN_SET: u8 = 0x00;
const ORIGIN_DROP: u8 = 0x10;
const LOGICAL_MESSAGE: u8 = 0x00;

/// One of PostgreSQL's WAL-logged status stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Slru {
    Xact,
    MultixactOffsets,
    MultixactMembers,
    CommitTimestamps,
}

impl Slru {
    pub const ALL: [Self; 4] = [Self::Xact, Self::MultixactOffsets, Self::MultixactMembers, Self::CommitTimestamps];

    pub fn get_directory(self) -> &'static str {
        match self {
            Self::Xact => "pg_xact",
            Self::MultixactOffsets => "pg_multixact/offsets",
            Self::MultixactMembers => "pg_multixact/members",
            Self::CommitTimestamps => "pg_commit_ts",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MultixactMember {
    pub xid: Xid,
    /// The lock or update mode (`MultiXactStatus`).
    pub status: u32,
}
define_layout!(MultixactMember, size = 8, { xid @ 0, status @ 4 });

/// An AccessExclusive lock, which a standby must also take. `relation` is an OID, not a file number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StandbyLock {
    pub xid: Xid,
    pub database: Oid,
    pub relation: Oid,
}
define_layout!(StandbyLock, size = 12, { xid @ 0, database @ 4, relation @ 8 });

/// `xl_running_xacts`, without the XIDs that follow it.
pub(crate) struct RunningTransactionsHeader {
    pub xid_count: u32,
    pub subtransaction_count: u32,
    pub has_overflowed: bool,
    pub next_xid: Xid,
    pub oldest_running_xid: Xid,
    pub latest_completed_xid: Xid,
}
define_layout!(RunningTransactionsHeader, size = 24, {
    xid_count @ 0, subtransaction_count @ 4, has_overflowed @ 8, next_xid @ 12, oldest_running_xid @ 16,
    latest_completed_xid @ 20
});

struct RewriteHeader {
    mapped_xid: Xid,
    database: Oid,
    relation: Oid,
    offset: u64,
    start_lsn: Lsn,
}
define_layout!(RewriteHeader, size = 40, { mapped_xid @ 0, database @ 4, relation @ 8, offset @ 16, start_lsn @ 32 });

/// What a record does besides changing the pages that it references.
#[derive(Clone, Debug)]
pub enum Event<'a> {
    /// The record changes only relation pages, or no stored state at all.
    None,
    Checkpoint {
        checkpoint: CheckPoint,
        is_shutdown: bool,
    },
    /// OIDs below this value may have been assigned.
    NextOid(Oid),
    ParameterChange(ServerParameters),
    /// A standby was promoted.
    EndOfRecovery {
        timeline: u32,
        previous_timeline: u32,
    },
    Completion(Completion<'a>),
    Prepare(Prepare<'a>),
    Assignment {
        top_level_xid: Xid,
        subtransactions: PackedArray<'a, Xid>,
    },
    ZeroSlruPage {
        slru: Slru,
        page: u32,
    },
    /// Removes the files that lie wholly before `cutoff_page`.
    TruncateXact {
        cutoff_page: u32,
        oldest_xid: Xid,
        oldest_xid_database: Oid,
    },
    TruncateCommitTimestamps {
        cutoff_page: u32,
        oldest_xid: Xid,
    },
    CreateMultixact {
        multixact: u32,
        offset: u32,
        members: PackedArray<'a, MultixactMember>,
    },
    /// Both ranges can wrap around, so their start can exceed their end.
    TruncateMultixacts {
        oldest_database: Oid,
        multixacts: Range<u32>,
        members: Range<u32>,
    },
    CreateFork(RelationFork),
    TruncateRelation(Truncation),
    /// With `copy_from`, the directory is replaced by a copy of that one. Otherwise later records fill it.
    CreateDatabase {
        directory: DatabaseDirectory,
        copy_from: Option<DatabaseDirectory>,
    },
    DropDatabase {
        database: Oid,
        tablespaces: PackedArray<'a, Oid>,
    },
    /// An empty `path` means a directory inside the data directory.
    CreateTablespace {
        tablespace: Oid,
        path: &'a [u8],
    },
    DropTablespace(Oid),
    /// Replaces the directory's `pg_filenode.map`.
    UpdateRelationMap {
        directory: DatabaseDirectory,
        contents: &'a [u8],
    },
    AcquireLocks(PackedArray<'a, StandbyLock>),
    RunningTransactions {
        next_xid: Xid,
        oldest_running_xid: Xid,
        latest_completed_xid: Xid,
        /// `subtransactions` is incomplete.
        has_overflowed: bool,
        xids: PackedArray<'a, Xid>,
        subtransactions: PackedArray<'a, Xid>,
    },
    LogicalMessage {
        database: Oid,
        is_transactional: bool,
        prefix: &'a [u8],
        content: &'a [u8],
    },
    SetReplicationOrigin {
        origin: u16,
        remote_lsn: Lsn,
        is_forced: bool,
    },
    DropReplicationOrigin(u16),
    /// Replaces everything from `offset` on in a file under `pg_logical/mappings`.
    RewriteMapping {
        mapped_xid: Xid,
        database: Oid,
        relation: Oid,
        offset: u64,
        start_lsn: Lsn,
        mappings: &'a [u8],
    },
}

impl<'a> Record<'a> {
    /// Returns an error for an unknown resource manager, and for an unknown opcode of one that does not change pages.
    pub fn decode_event(&self) -> Result<Event<'a>> {
        let manager = self.header.resource_manager;
        let opcode = self.header.get_opcode();
        let reader = ByteReader::new(self.main_data);
        let event = match manager {
            Manager::XACT => transaction::decode_transaction_event(self),
            Manager::HEAP2 if opcode == HEAP2_REWRITE => decode_rewrite_event(reader).map(Some),
            Manager::HEAP2 | Manager::HEAP | Manager::BTREE | Manager::HASH | Manager::GIN | Manager::GIST => {
                return Ok(Event::None);
            }
            Manager::SEQUENCE | Manager::SPGIST | Manager::BRIN | Manager::GENERIC => return Ok(Event::None),
            Manager::XLOG => decode_xlog_event(opcode, reader),
            Manager::CLOG | Manager::COMMIT_TS | Manager::MULTIXACT => decode_slru_event(manager, opcode, reader),
            Manager::STANDBY | Manager::REPLICATION_ORIGIN | Manager::LOGICAL_MESSAGE => {
                decode_replication_event(manager, opcode, reader)
            }
            _ => decode_file_event(manager, opcode, reader),
        };
        event.add_context(|| self)?.ok_or_else(|| self.build_unsupported_error())
    }

    #[cold]
    pub fn build_unsupported_error(&self) -> Error {
        Error::corruption(format!("{self} is unsupported: it is not a built-in record type of PostgreSQL 18"))
    }
}

// The functions below return `None` for an unknown record type.

fn decode_xlog_event(opcode: u8, mut reader: ByteReader) -> Result<Option<Event>> {
    use xlog_opcode::*;
    Ok(Some(match opcode {
        CHECKPOINT_SHUTDOWN | CHECKPOINT_ONLINE => {
            Event::Checkpoint { checkpoint: reader.read_value()?, is_shutdown: opcode == CHECKPOINT_SHUTDOWN }
        }
        NEXT_OID => Event::NextOid(reader.read_value()?),
        PARAMETER_CHANGE => Event::ParameterChange(reader.read_value()?),
        END_OF_RECOVERY => {
            let _end_time: i64 = reader.read_value()?;
            Event::EndOfRecovery { timeline: reader.read_value()?, previous_timeline: reader.read_value()? }
        }
        NOOP | SWITCH | BACKUP_END | RESTORE_POINT | FULL_PAGE_WRITES_CHANGE => Event::None,
        IMAGE_FOR_HINT | IMAGE | OVERWRITE_CONTINUATION | CHECKPOINT_REDO => Event::None,
        _ => return Ok(None),
    }))
}

fn read_slru_page_number(reader: &mut ByteReader) -> Result<u32> {
    let page: u64 = reader.read_value()?;
    ensure_valid!(page <= u32::MAX.into(), "SLRU page={page} is out of range");
    Ok(page as u32)
}

fn decode_slru_event(manager: Manager, opcode: u8, mut reader: ByteReader) -> Result<Option<Event>> {
    let mut read_zero_page = |slru| read_slru_page_number(&mut reader).map(|page| Event::ZeroSlruPage { slru, page });
    Ok(Some(match (manager, opcode) {
        (Manager::CLOG, SLRU_ZERO_PAGE) => read_zero_page(Slru::Xact)?,
        (Manager::COMMIT_TS, SLRU_ZERO_PAGE) => read_zero_page(Slru::CommitTimestamps)?,
        (Manager::MULTIXACT, MULTIXACT_ZERO_OFFSETS_PAGE) => read_zero_page(Slru::MultixactOffsets)?,
        (Manager::MULTIXACT, MULTIXACT_ZERO_MEMBERS_PAGE) => read_zero_page(Slru::MultixactMembers)?,
        (Manager::CLOG, SLRU_TRUNCATE) => Event::TruncateXact {
            cutoff_page: read_slru_page_number(&mut reader)?,
            oldest_xid: reader.read_value()?,
            oldest_xid_database: reader.read_value()?,
        },
        (Manager::COMMIT_TS, SLRU_TRUNCATE) => Event::TruncateCommitTimestamps {
            cutoff_page: read_slru_page_number(&mut reader)?,
            oldest_xid: reader.read_value()?,
        },
        (Manager::MULTIXACT, MULTIXACT_CREATE) => Event::CreateMultixact {
            multixact: reader.read_value()?,
            offset: reader.read_value()?,
            members: reader.read_counted_array()?,
        },
        (Manager::MULTIXACT, MULTIXACT_TRUNCATE) => Event::TruncateMultixacts {
            oldest_database: reader.read_value()?,
            multixacts: reader.read_value()?..reader.read_value()?,
            members: reader.read_value()?..reader.read_value()?,
        },
        _ => return Ok(None),
    }))
}

fn decode_file_event(manager: Manager, opcode: u8, mut reader: ByteReader) -> Result<Option<Event>> {
    Ok(Some(match (manager, opcode) {
        (Manager::STORAGE, STORAGE_CREATE) => {
            let relation = reader.read_value()?;
            let fork_number = reader.read_value::<u32>()? as usize;
            ensure_valid!(fork_number < Fork::ALL.len(), "invalid fork_number={fork_number}");
            Event::CreateFork(RelationFork { relation, fork: Fork::ALL[fork_number] })
        }
        (Manager::STORAGE, STORAGE_TRUNCATE) => Event::TruncateRelation(reader.read_value()?),
        (Manager::DATABASE, DATABASE_CREATE_BY_COPY) => {
            Event::CreateDatabase { directory: reader.read_value()?, copy_from: Some(reader.read_value()?) }
        }
        (Manager::DATABASE, DATABASE_CREATE_EMPTY) => {
            Event::CreateDatabase { directory: reader.read_value()?, copy_from: None }
        }
        (Manager::DATABASE, DATABASE_DROP) => {
            Event::DropDatabase { database: reader.read_value()?, tablespaces: reader.read_counted_array()? }
        }
        (Manager::TABLESPACE, TABLESPACE_CREATE) => {
            Event::CreateTablespace { tablespace: reader.read_value()?, path: reader.read_c_string()? }
        }
        (Manager::TABLESPACE, TABLESPACE_DROP) => Event::DropTablespace(reader.read_value()?),
        (Manager::RELATION_MAP, RELATION_MAP_UPDATE) => {
            let directory = reader.read_value()?;
            let length = reader.read_value::<u32>()?;
            Event::UpdateRelationMap { directory, contents: reader.read_bytes(length as usize)? }
        }
        _ => return Ok(None),
    }))
}

fn decode_replication_event(manager: Manager, opcode: u8, mut reader: ByteReader) -> Result<Option<Event>> {
    Ok(Some(match (manager, opcode) {
        (Manager::STANDBY, standby_opcode::LOCK) => Event::AcquireLocks(reader.read_counted_array()?),
        (Manager::STANDBY, standby_opcode::RUNNING_TRANSACTIONS) => {
            let header: RunningTransactionsHeader = reader.read_value()?;
            Event::RunningTransactions {
                next_xid: header.next_xid,
                oldest_running_xid: header.oldest_running_xid,
                latest_completed_xid: header.latest_completed_xid,
                has_overflowed: header.has_overflowed,
                xids: reader.read_array(header.xid_count as usize)?,
                subtransactions: reader.read_array(header.subtransaction_count as usize)?,
            }
        }
        (Manager::STANDBY, standby_opcode::INVALIDATIONS) => Event::None,
        (Manager::REPLICATION_ORIGIN, ORIGIN_SET) => Event::SetReplicationOrigin {
            remote_lsn: reader.read_value()?,
            origin: reader.read_value()?,
            is_forced: reader.read_value()?,
        },
        (Manager::REPLICATION_ORIGIN, ORIGIN_DROP) => Event::DropReplicationOrigin(reader.read_value()?),
        (Manager::LOGICAL_MESSAGE, LOGICAL_MESSAGE) => {
            let database = reader.read_value()?;
            let is_transactional = reader.read_value()?;
            reader.skip_bytes(3)?;
            let (prefix_length, content_length): (u64, u64) = (reader.read_value()?, reader.read_value()?);
            let prefix = ByteReader::new(reader.read_bytes(prefix_length as usize)?).read_c_string()?;
            Event::LogicalMessage {
                database,
                is_transactional,
                prefix,
                content: reader.read_bytes(content_length as usize)?,
            }
        }
        _ => return Ok(None),
    }))
}

fn decode_rewrite_event(mut reader: ByteReader) -> Result<Event> {
    let RewriteHeader { mapped_xid, database, relation, offset, start_lsn } = reader.read_value()?;
    Ok(Event::RewriteMapping { mapped_xid, database, relation, offset, start_lsn, mappings: reader.get_remaining() })
}
