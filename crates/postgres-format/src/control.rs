//! The control file, and the checkpoint that it shares with WAL.

use branchline_types::{Error, Lsn, PAGE_SIZE, Result};
use serde::{Deserialize, Serialize};

use crate::{BLOCKS_PER_SEGMENT_FILE, Oid, Packed, SegmentSize, WalIdentity, Xid};
use crate::{compute_crc32c, define_layout, ensure_valid};

pub const CONTROL_FILE_PATH: &str = "global/pg_control";

const CONTROL_FILE_SIZE: usize = 8192;
const CONTROL_VERSION: u32 = 1800;
const VERSION_OFFSET: usize = 8;
const CRC_OFFSET: usize = 292;

/// PostgreSQL's `CheckPoint`: the counters from which a server continues.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckPoint {
    pub redo: Lsn,
    pub timeline: u32,
    pub previous_timeline: u32,
    pub full_page_writes: bool,
    pub wal_level: u32,
    /// Includes the epoch.
    pub next_xid: u64,
    pub next_oid: Oid,
    pub next_multixact: u32,
    pub next_multixact_offset: u32,
    pub oldest_xid: Xid,
    pub oldest_xid_database: Oid,
    pub oldest_multixact: u32,
    pub oldest_multixact_database: Oid,
    /// Seconds since the Unix epoch.
    pub time: i64,
    pub oldest_commit_timestamp_xid: Xid,
    pub newest_commit_timestamp_xid: Xid,
    /// Zero in a shutdown checkpoint.
    pub oldest_active_xid: Xid,
}
define_layout!(CheckPoint, size = 88, {
    redo @ 0, timeline @ 8, previous_timeline @ 12, full_page_writes @ 16, wal_level @ 20, next_xid @ 24, next_oid @ 32,
    next_multixact @ 36, next_multixact_offset @ 40, oldest_xid @ 44, oldest_xid_database @ 48, oldest_multixact @ 52,
    oldest_multixact_database @ 56, time @ 64, oldest_commit_timestamp_xid @ 72, newest_commit_timestamp_xid @ 76,
    oldest_active_xid @ 80
});

/// The primary's settings that a standby depends on. The packed form is that of the PARAMETER_CHANGE record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerParameters {
    pub max_connections: u32,
    pub max_worker_processes: u32,
    pub max_wal_senders: u32,
    pub max_prepared_transactions: u32,
    pub max_locks_per_transaction: u32,
    pub wal_level: u32,
    pub wal_log_hints: bool,
    pub track_commit_timestamp: bool,
}
define_layout!(ServerParameters, size = 26, {
    max_connections @ 0, max_worker_processes @ 4, max_wal_senders @ 8, max_prepared_transactions @ 12,
    max_locks_per_transaction @ 16, wal_level @ 20, wal_log_hints @ 24, track_commit_timestamp @ 25
});

/// PostgreSQL's `DBState`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClusterState {
    Starting = 0,
    ShutDown = 1,
    ShutDownInRecovery = 2,
    ShuttingDown = 3,
    InCrashRecovery = 4,
    InArchiveRecovery = 5,
    InProduction = 6,
}

impl ClusterState {
    const ALL: [Self; 7] = [
        Self::Starting,
        Self::ShutDown,
        Self::ShutDownInRecovery,
        Self::ShuttingDown,
        Self::InCrashRecovery,
        Self::InArchiveRecovery,
        Self::InProduction,
    ];
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlFile {
    pub system_identifier: u64,
    pub catalog_version: u32,
    pub state: ClusterState,
    pub checkpoint_lsn: Lsn,
    pub checkpoint: CheckPoint,
    /// The counter from which pages of unlogged GiST indexes get their LSNs.
    pub unlogged_lsn: Lsn,
    pub min_recovery_lsn: Lsn,
    pub parameters: ServerParameters,
    pub segment_size: SegmentSize,
    /// Zero if data checksums are off.
    pub data_checksum_version: u32,
    /// The parsed bytes before the CRC. They supply the build constants and the nonce, which never change.
    template: Vec<u8>,
}

/// Lists the offset of each field of [`ControlFile`] that is stored without conversion.
macro_rules! for_each_plain_field {
    ($action:ident) => {
        $action!(
            system_identifier @ 0, catalog_version @ 12, checkpoint_lsn @ 32, checkpoint @ 40, unlogged_lsn @ 128,
            min_recovery_lsn @ 136, parameters.wal_level @ 172, parameters.wal_log_hints @ 176,
            parameters.max_connections @ 180, parameters.max_worker_processes @ 184, parameters.max_wal_senders @ 188,
            parameters.max_prepared_transactions @ 192, parameters.max_locks_per_transaction @ 196,
            parameters.track_commit_timestamp @ 200, data_checksum_version @ 252
        )
    };
}
const STATE_OFFSET: usize = 16;
const MIN_RECOVERY_TIMELINE_OFFSET: usize = 144;
/// The start and end of a base backup that is being restored.
const BACKUP_FIELDS: std::ops::Range<usize> = 152..172;
const SEGMENT_SIZE_OFFSET: usize = 228;
/// Name, offset and supported value of each build constant that the formats in this crate depend on.
const BUILD_CONSTANTS: [(&str, usize, u32); 4] = [
    ("maximum alignment", 204, 8),
    ("block size", 216, PAGE_SIZE as u32),
    ("blocks per segment file", 220, BLOCKS_PER_SEGMENT_FILE),
    ("WAL block size", 224, PAGE_SIZE as u32),
];

impl ControlFile {
    /// Refuses the control file of another major version, or of a build with other block sizes.
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        ensure_valid!(bytes.len() >= CRC_OFFSET + u32::SIZE, "control file has only {} bytes", bytes.len());
        let read_u32 = |offset: usize| u32::unpack(&bytes[offset..]);
        let require_value = |(name, offset, expected): (&str, usize, u32)| match read_u32(offset) {
            value if value == expected => Ok(()),
            value => Err(Error::refused(format!(
                "control file has {name} {value}; only {expected}, as in standard builds of PostgreSQL 18, is supported"
            ))),
        };
        require_value(("version", VERSION_OFFSET, CONTROL_VERSION))?;
        let crc = read_u32(CRC_OFFSET);
        let expected_crc = compute_crc32c(&bytes[..CRC_OFFSET]);
        ensure_valid!(crc == expected_crc, "control file has crc={crc:#X}, expected {expected_crc:#X}");
        BUILD_CONSTANTS.into_iter().try_for_each(require_value)?;
        let state = read_u32(STATE_OFFSET) as usize;
        ensure_valid!(state < ClusterState::ALL.len(), "control file has unknown state={state}");
        let mut control = Self {
            system_identifier: 0,
            catalog_version: 0,
            state: ClusterState::ALL[state],
            checkpoint_lsn: Lsn::ZERO,
            checkpoint: CheckPoint::default(),
            unlogged_lsn: Lsn::ZERO,
            min_recovery_lsn: Lsn::ZERO,
            parameters: ServerParameters::default(),
            segment_size: SegmentSize::new(read_u32(SEGMENT_SIZE_OFFSET))?,
            data_checksum_version: 0,
            template: bytes[..CRC_OFFSET].to_vec(),
        };
        macro_rules! unpack_fields {
            ($($($field:ident).+ @ $offset:expr),*) => { $(control.$($field).+ = Packed::unpack(&bytes[$offset..]));* };
        }
        for_each_plain_field!(unpack_fields);
        Ok(control)
    }

    /// Returns the file's contents. They record no base backup in progress, and `min_recovery_lsn` is on the
    /// checkpoint's timeline.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = self.template.clone();
        bytes.resize(CONTROL_FILE_SIZE, 0);
        macro_rules! pack_fields {
            ($($($field:ident).+ @ $offset:expr),*) => { $(self.$($field).+.pack(&mut bytes[$offset..]));* };
        }
        for_each_plain_field!(pack_fields);
        (self.state as u32).pack(&mut bytes[STATE_OFFSET..]);
        let min_recovery_timeline = if self.min_recovery_lsn == Lsn::ZERO { 0 } else { self.checkpoint.timeline };
        min_recovery_timeline.pack(&mut bytes[MIN_RECOVERY_TIMELINE_OFFSET..]);
        bytes[BACKUP_FIELDS].fill(0);
        (self.segment_size.get_byte_count() as u32).pack(&mut bytes[SEGMENT_SIZE_OFFSET..]);
        compute_crc32c(&bytes[..CRC_OFFSET]).pack(&mut bytes[CRC_OFFSET..]);
        bytes
    }

    pub fn get_wal_identity(&self) -> WalIdentity {
        let Self { system_identifier, segment_size, checkpoint: CheckPoint { timeline, .. }, .. } = *self;
        WalIdentity { system_identifier, timeline, segment_size }
    }
}
