//! Questions about a branch's commits, which the page server of the first shard answers.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use branchline_types::{BranchId, Lsn, SequenceRewind, Timestamp, TransactionSummary};
use serde::{Deserialize, Serialize};

use crate::define_call;

/// Returns the number of commits up to `lsn` in the branch and its ancestors. `lsn` is the branch's head or a fork point.
#[derive(Debug, Serialize, Deserialize)]
pub struct CountCommits {
    pub branch: BranchId,
    pub lsn: Lsn,
}
define_call!(CountCommits => u64);

/// Describes the state with which `branch` starts at its fork point `lsn`.
#[derive(Debug, Serialize, Deserialize)]
pub struct DescribeFork {
    pub branch: BranchId,
    pub lsn: Lsn,
}
define_call!(DescribeFork => ForkDescription);

#[derive(Debug, Serialize, Deserialize)]
pub struct ForkDescription {
    /// The commit time of the last transaction of a client, rounded down.
    pub last_commit_second: Option<Timestamp>,
    /// A `DROP DATABASE` has logged the removal of the files, but has not committed.
    pub has_undone_file_removal: bool,
}

/// Returns the positions that the branch's sequences have lost after `shared_end`, or through a transaction that was open there.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListSequenceRewinds {
    pub branch: BranchId,
    /// A fork point in the history of `branch`, as a log and an LSN.
    pub shared_end: (BranchId, Lsn),
}
define_call!(ListSequenceRewinds => SequenceRewinds);

/// Tells whether a transaction that is prepared at `prepared_at` has not ended at `shared_end`. Each is a log and an LSN of
/// one history.
#[derive(Debug, Serialize, Deserialize)]
pub struct HasUnfinishedPrepared {
    pub prepared_at: (BranchId, Lsn),
    pub shared_end: (BranchId, Lsn),
}
define_call!(HasUnfinishedPrepared => bool);

/// The names in a branch's rewinds, which include each name that a sequence or a database has lost.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct FormerNames {
    /// Each has an OID, and a name whose bytes that are not UTF-8 are replaced.
    pub databases: BTreeSet<(u32, String)>,
    /// Each has the OIDs of a database and a sequence, and a name's hash.
    pub sequences: BTreeSet<(u32, u32, i64)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SequenceRewinds {
    /// For each sequence and each of its names, the furthest position in either direction. The flag marks those that a new
    /// file has kept.
    pub positions: Vec<(SequenceRewind, bool)>,
    pub former_names: FormerNames,
    /// The XID, OID and name of each database whose drop has begun.
    pub dropped_databases: Vec<(u32, u32, String)>,
    /// The OID counter at `shared_end`.
    pub first_unshared_oid: u32,
}

/// Returns the 64-bit form of each XID, as `pg_current_xact_id()` prints it.
#[derive(Debug, Serialize, Deserialize)]
pub struct WidenXids {
    pub xids: Vec<LoggedXid>,
}
define_call!(WidenXids => Vec<u64>);

/// Returns a 64-bit XID that exceeds every XID in the history up to `lsn`, which is in the own log of `branch`.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetNextXid {
    pub branch: BranchId,
    pub lsn: Lsn,
}
define_call!(GetNextXid => u64);

/// Returns the transaction that is prepared at `lsn` and has the XID, as its own or as a subtransaction's.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindPreparedXid(pub LoggedXid);
define_call!(FindPreparedXid => Option<u32>);

/// The XID of a commit record in the own log of `branch`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LoggedXid {
    pub branch: BranchId,
    /// A retained LSN that is fewer than 2^31 XIDs away from the record.
    pub lsn: Lsn,
    pub xid: u32,
}

/// Covers the branch's ancestors up to its fork points, and every commit that was acknowledged before the call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SearchHistory {
    pub branch: BranchId,
    pub commit_times: RangeInclusive<Timestamp>,
    /// The state before a commit at or before this time is not retained.
    pub oldest_time: Timestamp,
    pub table: Option<String>,
    pub xid: Option<u32>,
    pub max_count: usize,
}
define_call!(SearchHistory => HistoryPage);

#[derive(Debug, Serialize, Deserialize)]
pub struct HistoryPage {
    /// Newest first.
    pub commits: Vec<NotableCommit>,
    /// The notable runs that overlap the searched times and began after `continue_until`, newest first. There are at
    /// most `max_count` + 1, so that the caller can tell where to continue.
    pub runs: Vec<BatchRun>,
    /// The search stopped early, at a commit of this time that it did not return.
    pub continue_until: Option<Timestamp>,
    /// Batches in the searched times, up to this one, can be missing.
    pub incomplete_until: Option<Timestamp>,
    pub rate: CommitRate,
}

/// Returns the transaction `xid`, which committed in `commit_times`, and the later batches that continue it, oldest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListRunCommits {
    pub branch: BranchId,
    pub xid: u32,
    pub commit_times: RangeInclusive<Timestamp>,
    /// The ancestor whose log has that commit, and the LSN at which `branch` leaves that log.
    pub fork: Option<(BranchId, Lsn)>,
}
define_call!(ListRunCommits => Vec<NotableCommit>);

/// Returns the other batches with which the client of `run` changed its tables in its period, added up by their own runs.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListRelatedRuns {
    pub run: ListRunCommits,
}
define_call!(ListRelatedRuns => Vec<BatchRun>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NotableCommit {
    pub commit_time: Timestamp,
    pub xid: u32,
    /// End of the commit record.
    pub lsn: Lsn,
    pub summary: TransactionSummary,
}

/// Transactions that one client committed in quick succession, each changing some rows of the same table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchRun {
    /// Its summary has the row counts of the whole run.
    pub first_commit: NotableCommit,
    pub last_commit_time: Timestamp,
    pub transaction_count: u64,
    /// The row count of the largest transaction.
    pub max_row_count: u64,
    pub notable_commits: NotableShare,
}

/// Which of a run's transactions are notable by themselves. Earlier releases stored `None` and `All` as a `bool`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NotableShare {
    None,
    All,
    Part,
}

/// Counts of all write transactions' commits, in consecutive intervals that cover the searched times.
#[derive(Debug, Serialize, Deserialize)]
pub struct CommitRate {
    pub start_time: Timestamp,
    pub interval_seconds: u64,
    pub commit_counts: Vec<u64>,
}
