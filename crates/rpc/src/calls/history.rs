//! Questions about a branch's commits, which the page server of the first shard answers.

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

/// Returns the furthest position from which `setval` moved each sequence backwards after `after_lsn`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListSequenceRewinds {
    pub branch: BranchId,
    pub after_lsn: Lsn,
}
define_call!(ListSequenceRewinds => Vec<SequenceRewind>);

/// Returns the 64-bit form of each XID, as `pg_current_xact_id()` prints it.
#[derive(Debug, Serialize, Deserialize)]
pub struct WidenXids {
    pub xids: Vec<LoggedXid>,
}
define_call!(WidenXids => Vec<u64>);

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
    pub rate: CommitRate,
}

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
    /// One of the transactions is notable by itself.
    pub has_notable_commit: bool,
}

/// Counts of all write transactions' commits, in consecutive intervals that cover the searched times.
#[derive(Debug, Serialize, Deserialize)]
pub struct CommitRate {
    pub start_time: Timestamp,
    pub interval_seconds: u64,
    pub commit_counts: Vec<u64>,
}
