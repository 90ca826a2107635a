//! The parameters and the results of the jobs.

use std::collections::BTreeMap;

use branchline_types::{BranchId, Lsn};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Where the transactions are in a branch's history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TransactionSet {
    pub xids: Vec<u64>,
    /// A record boundary before their first record.
    pub start_lsn: Lsn,
    /// The end of their last commit record.
    pub end_lsn: Lsn,
    /// Each log of the history with its last LSN, oldest first.
    pub logs: Vec<(BranchId, Lsn)>,
    pub wal_segment_bytes: u32,
    /// The tables that `history` lists for them, as `SCHEMA.NAME` without quotes.
    pub listed_tables: Vec<String>,
    /// Each sequence that they moved backwards with `setval`, as `history` lists it, with its previous position.
    #[serde(default)]
    pub sequence_rewinds: Vec<(String, i64)>,
    /// Each is a reversal, which changes the catalogs only for its marker, its sequences and its triggers' suspension.
    #[serde(default)]
    pub are_reversals: bool,
    /// A release before 0.2.0 may have run one of them, and did not name the unlogged and foreign tables that it wrote.
    pub lacks_unlogged_history: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiffTask {
    pub transactions: TransactionSet,
    pub table: Option<String>,
    pub max_row_count: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevertTask {
    pub transactions: TransactionSet,
    /// The state that a dry run examines.
    pub head_lsn: Lsn,
    pub options: RevertTransactions,
    /// Only for the reversal of a drop.
    #[serde(default)]
    pub later_drops: crate::LaterDropsParameter,
    /// The tables whose own `TRUNCATE` the first transaction's entry lists.
    #[serde(default)]
    pub truncated_tables: Vec<String>,
}

/// `POST /v1/databases/{database}/branches/{branch}/revert`. Exactly one of `xids` and `run` is required.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RevertTransactions {
    pub xids: Vec<u64>,
    /// Selects this transaction and the later batches of its run.
    pub run: Option<u64>,
    /// Without it, the request is a dry run.
    pub apply: bool,
    pub skip_conflicts: bool,
    /// Also reverts a row that was written since, if the mistake's columns still have the mistake's values.
    pub merge: bool,
    /// Counters, as `SCHEMA.TABLE.COLUMN`, which get live - after + before. They require `merge`.
    pub add_columns: Vec<String>,
    /// Columns that stay as they are. They require `merge`.
    pub keep_columns: Vec<String>,
    pub skip_tables: Vec<String>,
    /// Commits many short transactions instead of one.
    pub batched: bool,
    /// Concurrent sessions. By default, up to 4 read and 1 writes.
    pub job_count: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DiffReport {
    pub tables: Vec<TableDiff>,
}

/// A partitioned table counts as one table.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct TableDiff {
    pub database: String,
    pub name: String,
    pub inserted_rows: u64,
    pub updated_rows: u64,
    pub deleted_rows: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RevertReport {
    /// The clean and the merged rows are reverted. It is false for a dry run, and if a conflict has prevented the reversal.
    pub applied: bool,
    pub tables: Vec<TableReversal>,
    /// The 64-bit XID of the reversal, if it is one transaction.
    pub xid: Option<u64>,
    pub warnings: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct TableReversal {
    pub database: String,
    pub name: String,
    pub clean_rows: u64,
    pub merged_rows: u64,
    pub conflict_rows: u64,
    /// An earlier command has reverted them.
    pub already_reverted_rows: u64,
}

/// Each column's value in PostgreSQL's text format.
pub type NamedValues = BTreeMap<String, Option<String>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RowStatus {
    Inserted,
    Updated,
    Deleted,
    Merged,
    Conflict,
}

/// One line of a job's output. A version is null if the row does not exist in that state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowReport {
    pub database: String,
    pub table: String,
    pub status: RowStatus,
    /// The primary key, if the table has one.
    pub key: Option<NamedValues>,
    pub before: Option<NamedValues>,
    pub after: Option<NamedValues>,
    #[serde(flatten)]
    pub later_state: Option<LaterState>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LaterState {
    pub live: Option<NamedValues>,
    /// The last other transaction that wrote the row.
    pub later_xid: Option<u64>,
    pub reason: String,
}
