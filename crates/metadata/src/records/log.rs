//! The epochs and the archive of each branch's log.

use std::ops::Range;
use std::time::Duration;

use branchline_types::{BranchId, ComputeId, EpochNumber, LogPosition, Lsn, NodeName, Timestamp};
use serde::{Deserialize, Serialize};

use crate::define_record;

/// A record boundary, with the state that a search by time needs to continue from it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogCursor {
    pub position: LogPosition,
    /// End of the last commit or abort record at or before `position`, or else the start of the branch's own log.
    pub last_completion: LogPosition,
}

impl LogCursor {
    pub fn get_lsn(&self) -> Lsn {
        self.position.lsn
    }

    /// Returns `other` only if its LSN is greater, so that a time floor in `self` is kept.
    pub fn select_later(self, other: Self) -> Self {
        if other.get_lsn() > self.get_lsn() { other } else { self }
    }
}

/// Random numbers that show whether a log server has restarted, or has lost its disk, since an epoch began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogServerIdentity {
    pub disk: u64,
    pub process: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochReplica {
    pub node: NodeName,
    pub identity: LogServerIdentity,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epoch {
    pub number: EpochNumber,
    /// Distinguishes this epoch from proposals with the same number that were never recorded. Its upper half is the
    /// [`WriterTag`].
    pub nonce: u64,
    pub writer: ComputeId,
    /// Three, or two if no third log server was reachable. A commit needs two. A closed epoch can gain further ones.
    pub replicas: Vec<EpochReplica>,
    /// The end of the previous epoch, with its commit time raised above the time floor.
    pub start: LogCursor,
    /// `None` while the epoch is open. Once it is set, the writer holds no lease from this epoch.
    pub end: Option<LogCursor>,
}

/// A random number that all epochs and proposals of one writer share. They hold parts of one byte string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterTag(pub u32);

impl WriterTag {
    pub fn from_nonce(nonce: u64) -> Self {
        Self((nonce >> 32) as u32)
    }

    pub fn build_nonce(self, random_number: u32) -> u64 {
        u64::from(self.0) << 32 | u64::from(random_number)
    }
}

/// Proof that the log was committed up to `lsn`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommitEvidence {
    pub lsn: Lsn,
    /// The node or record that proves it, as text for users.
    pub source: String,
}

/// Changes with each forced recovery, after which LSNs from `start_lsn` can name other WAL than before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    /// Counts the forced recoveries.
    pub number: u32,
    /// Where the last of them ended the log.
    pub start_lsn: Lsn,
}

impl Incarnation {
    pub fn is_first(&self) -> bool {
        self.number == 0
    }

    /// Tells whether a forced recovery has ended the log at `lsn`.
    pub fn starts_at(&self, lsn: Lsn) -> bool {
        !self.is_first() && self.start_lsn == lsn
    }
}

/// Created by a controller together with the branch, and afterwards written only by the log crate and by a restore.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogRecord {
    pub branch: BranchId,
    /// The fork point, or a root branch's first state. The branch's own WAL begins here.
    pub start: LogPosition,
    pub wal_segment_bytes: u32,
    /// Contiguous, and only the last can be open. Archived epochs before the last are removed.
    pub epochs: Vec<Epoch>,
    /// Every commit of a future epoch has a later commit time. It changes only while no epoch is open.
    pub time_floor: Timestamp,
    /// The record comes from a metadata backup, and the log servers have not yet been searched for later epochs.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_lack_epochs: bool,
    /// A commit of the open epoch that a takeover did not find on the log servers. It outlives the node that knew it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missing_commit: Option<CommitEvidence>,
    #[serde(default, skip_serializing_if = "Incarnation::is_first")]
    pub incarnation: Incarnation,
    /// Transactions that end after this LSN have logged every position that their sequences lost. Earlier releases did not,
    /// so it is `None` in their logs until the next epoch opens.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sequence_history_start: Option<Lsn>,
    /// The end of the WAL that an earlier release wrote. Transactions that are prepared there end under this release.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upgrade_lsn: Option<Lsn>,
    /// Commits after this LSN name the unlogged and foreign tables that they wrote. Before 0.2.0 they did not, so it is `None` in
    /// those releases' logs until the next epoch opens.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unlogged_history_start: Option<Lsn>,
}
define_record!(LogRecord, "logs", BranchId, |log| log.branch);

impl LogRecord {
    pub fn new(branch: BranchId, start: LogPosition, wal_segment_bytes: u32, time_floor: Timestamp) -> Self {
        Self {
            branch,
            start,
            wal_segment_bytes,
            epochs: Vec::new(),
            time_floor,
            may_lack_epochs: false,
            missing_commit: None,
            incarnation: Incarnation::default(),
            sequence_history_start: Some(start.lsn),
            upgrade_lsn: None,
            unlogged_history_start: Some(start.lsn),
        }
    }

    pub fn get_open_epoch(&self) -> Option<&Epoch> {
        self.epochs.last().filter(|epoch| epoch.end.is_none())
    }

    /// Returns the end of the last closed epoch, or `start`.
    pub fn get_closed_end(&self) -> LogPosition {
        self.get_closed_cursor().position
    }

    pub fn get_closed_cursor(&self) -> LogCursor {
        let first = LogCursor { position: self.start, last_completion: self.start };
        self.epochs.last().map_or(first, |epoch| epoch.end.unwrap_or(epoch.start))
    }

    /// Returns the epoch that holds the byte at `lsn`, or that will hold it if it stays open.
    pub fn find_epoch(&self, lsn: Lsn) -> Option<&Epoch> {
        self.epochs.iter().find(|epoch| epoch.start.get_lsn() <= lsn && epoch.end.is_none_or(|end| lsn < end.get_lsn()))
    }

    /// Returns the `sequence_history_start` that the log has, or will have once its next epoch opens.
    pub fn get_sequence_history_start(&self) -> Lsn {
        // A forced recovery can end the log before the recorded value.
        let closed_lsn = self.get_open_epoch().map_or(self.get_closed_cursor().last_completion.lsn, |_| Lsn::MAX);
        self.sequence_history_start.map_or(closed_lsn, |lsn| lsn.min(closed_lsn))
    }

    /// Returns the `upgrade_lsn` that the log has, or will have once its next epoch opens.
    pub fn get_upgrade_lsn(&self) -> Option<Lsn> {
        let closed_lsn = self.get_open_epoch().map_or(self.get_closed_end().lsn, |_| Lsn::MAX);
        match self.sequence_history_start {
            Some(_) => self.upgrade_lsn.map(|lsn| lsn.min(closed_lsn)),
            None => Some(closed_lsn),
        }
    }

    pub fn get_next_number(&self) -> EpochNumber {
        self.epochs.last().map_or(EpochNumber(1), |epoch| epoch.number.get_next())
    }

    /// Returns the start of the next epoch. No epoch may be open.
    pub fn get_next_start(&self) -> LogCursor {
        assert!(self.get_open_epoch().is_none(), "branch {} has an open epoch", self.branch);
        let mut start = self.get_closed_cursor();
        start.position.commit_time = start.position.commit_time.max(self.get_min_commit_time());
        start
    }

    /// Returns the commit time to which `time_floor` raises the start of an epoch.
    pub fn get_min_commit_time(&self) -> Timestamp {
        self.time_floor + Duration::from_micros(1)
    }

    pub fn close_epoch(&mut self, end: LogCursor) {
        let epoch = self.epochs.last_mut().filter(|epoch| epoch.end.is_none()).expect("an epoch is open");
        assert!(end.get_lsn() >= epoch.start.get_lsn(), "end={end:?} is before start={:?}", epoch.start);
        epoch.end = Some(end);
        self.missing_commit = None;
    }

    /// Appends `epoch`, and removes the epochs that end at or before `archived_lsn`.
    pub fn open_epoch(&mut self, epoch: Epoch, archived_lsn: Lsn) {
        assert_eq!((epoch.number, epoch.start), (self.get_next_number(), self.get_next_start()));
        self.upgrade_lsn = self.get_upgrade_lsn();
        self.unlogged_history_start.get_or_insert(epoch.start.get_lsn());
        self.sequence_history_start = Some(self.get_sequence_history_start());
        self.epochs.retain(|old| old.end.is_some_and(|end| end.get_lsn() > archived_lsn.max(self.start.lsn)));
        self.epochs.push(epoch);
    }
}

/// Bytes of an archive object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveExtent {
    /// The object holds WAL up to this LSN. With `object_nonce`, it forms the object's name.
    pub object_end: Lsn,
    pub object_nonce: u64,
    pub byte_range: Range<u64>,
}

/// The branch's WAL in the object store. Log servers advance it, and it is absent until they first do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveRecord {
    pub branch: BranchId,
    pub end: LogCursor,
    /// The root of the archive's index.
    pub root: ArchiveExtent,
    /// Objects whose WAL ends before this LSN may be deleted. It is at most `end`.
    pub deleted_below: Lsn,
}
define_record!(ArchiveRecord, "archives", BranchId, |archive| archive.branch);
