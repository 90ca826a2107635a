//! What replication slots and `archive_command` need of a branch's WAL. Compute agents write these records.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use branchline_types::{BranchId, DatabaseId, Lsn, NodeName};
use serde::{Deserialize, Serialize};

use crate::define_record;

/// Keeps the WAL from `lsn` for the replication slots of the branch.
///
/// A branch whose slots are dropped keeps a record for its `logical_slots`, with the `lsn` `Lsn::MAX`. So does a purged
/// branch that `writes` has pointed to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotPinRecord {
    pub branch: BranchId,
    pub lsn: Lsn,
    /// The names of all logical slots that the branch has had, because a consumer's position outlives its slot. A move of
    /// `writes` needs them. It is `None` if there were too many, or if an earlier release did not record them.
    #[serde(default)]
    pub logical_slots: Option<Vec<String>>,
}
define_record!(SlotPinRecord, "slot-pins", BranchId, |pin| pin.branch);

/// The timelines that the database's endpoints have sent in a base backup or a physical replication stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamedTimelinesRecord {
    pub database: DatabaseId,
    /// For each timeline, the last branch that wrote on it in the first history that was sent.
    pub writers: BTreeMap<u32, BranchId>,
    /// By the endpoint's name.
    #[serde(default)]
    pub endpoints: BTreeMap<String, EndpointTimelines>,
}
define_record!(StreamedTimelinesRecord, "streamed-timelines", DatabaseId, |record| record.database);

/// The timelines that an endpoint's consumers can have, also from an earlier release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndpointTimelines {
    /// While the endpoint has this `version`, its consumers have only its branch's history.
    pub first_version: u64,
    /// As in `StreamedTimelinesRecord`.
    pub writers: BTreeMap<u32, BranchId>,
}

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
    /// The contents of a history file, which a later server would derive differently.
    #[serde(default)]
    pub history: Option<String>,
    /// The number of backoffs, each of which began with a refusal. Only a lost timeline's history file has any.
    pub refusal_count: u32,
    /// This many other files are archived before the next attempt, if there are that many.
    pub backoff_file_count: u32,
}

/// It expires when another server has seen it unchanged for a while, so it needs no common clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiverClaim {
    pub owner: u64,
    /// Each attempt and each renewal changes it.
    pub version: u64,
    /// The owner's compute agent.
    pub node: NodeName,
}

/// The state of the user's archive, which all branches of a database share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivingRecord {
    pub database: DatabaseId,
    /// The highest timeline that a server has taken.
    pub last_timeline: u32,
    /// Every history file up to this one is archived, pending or in `remaining_history_timelines`.
    pub last_history_timeline: u32,
    #[serde(default)]
    pub remaining_history_timelines: Range<u32>,
    pub pending_files: Vec<PendingWalFile>,
    /// The timelines that may have been allocated after a backup from which etcd was restored.
    #[serde(default)]
    pub lost_timelines: Vec<RangeInclusive<u32>>,
    /// Two commands that write one file at once can corrupt it, so only one archiver has a file at a time.
    #[serde(default)]
    pub claim: Option<ArchiverClaim>,
}
define_record!(ArchivingRecord, "archiving", DatabaseId, |archiving| archiving.database);

impl ArchivingRecord {
    /// While `last_timeline` is a multiple of this, an allocation waits for the metadata backup.
    pub const TIMELINES_PER_BACKUP: u32 = 64;

    pub fn new(database: DatabaseId, last_timeline: u32) -> Self {
        Self {
            database,
            last_timeline,
            last_history_timeline: last_timeline,
            remaining_history_timelines: 0..0,
            pending_files: Vec::new(),
            lost_timelines: Vec::new(),
            claim: None,
        }
    }

    /// Call it on a record from a backup. Release 0.1.0 could pass one multiple without waiting, so two intervals are skipped.
    pub fn skip_lost_timelines(&mut self) {
        let first_timeline = self.last_timeline + 1;
        self.last_timeline += 2 * Self::TIMELINES_PER_BACKUP;
        self.lost_timelines.push(first_timeline..=self.last_timeline);
    }

    pub fn is_lost_timeline(&self, timeline: u32) -> bool {
        self.lost_timelines.iter().any(|range| range.contains(&timeline))
    }

    /// Tells whether the archive may hold the history file of `timeline` from before a restore of etcd.
    pub fn may_have_history_file(&self, timeline: u32) -> bool {
        self.lost_timelines.last().is_some_and(|range| timeline <= *range.end())
    }

    /// Tells whether the archive can have the history file of a higher timeline. A server on such a timeline must not
    /// archive: stock recovery follows the last history file, and stops its search at a number that the archive lacks.
    pub fn is_outdated_timeline(&self, timeline: u32) -> bool {
        timeline < self.last_history_timeline || self.may_have_history_file(timeline)
    }
}
