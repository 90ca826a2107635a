//! What replication slots and `archive_command` need of a branch's WAL. Compute agents write these records.

use branchline_types::{BranchId, DatabaseId, Lsn};
use serde::{Deserialize, Serialize};

use crate::define_record;

/// Keeps the WAL from `lsn`. It exists while a replication slot of the branch retains WAL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotPinRecord {
    pub branch: BranchId,
    pub lsn: Lsn,
}
define_record!(SlotPinRecord, "slot-pins", BranchId, |pin| pin.branch);

/// It exists for a branch whose server runs with `archive_mode`, whether or not `writes` points to the branch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivingCursorRecord {
    pub branch: BranchId,
    /// The timelines under whose names the branch may archive. No other branch has any of them.
    pub timelines: Vec<u32>,
    /// The start of the first segment that has never been in `ArchivingRecord::pending_files`.
    pub next_lsn: Lsn,
}
define_record!(ArchivingCursorRecord, "archiving-cursors", BranchId, |cursor| cursor.branch);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WalFile {
    Segment { branch: BranchId, timeline: u32, lsn: Lsn },
    History { timeline: u32 },
}

/// A file that was passed to an archiver, which has not reported success.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingWalFile {
    pub file: WalFile,
    pub is_in_progress: bool,
    /// An attempt has an unknown outcome, so the archive may hold the file.
    pub may_exist: bool,
    /// An attempt failed while `may_exist`, and no other file has been archived since.
    pub is_deferred: bool,
    /// How often `is_deferred` became true.
    pub deferral_count: u32,
}

/// The state of the user's archive, which all branches of a database share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivingRecord {
    pub database: DatabaseId,
    /// The highest timeline that a branch or a history file has taken.
    pub last_timeline: u32,
    /// Every history file up to this one is archived or pending.
    pub last_history_timeline: u32,
    /// The timeline to which the last history file leads recovery.
    pub recovery_timeline: u32,
    pub pending_files: Vec<PendingWalFile>,
}
define_record!(ArchivingRecord, "archiving", DatabaseId, |archiving| archiving.database);
