//! A branch's notable transactions.

use branchline_types::{Lsn, Timestamp};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The query string of `GET /v1/databases/{database}/branches/{branch}/history`, which returns a [`History`].
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HistoryQuery {
    /// Inclusive. Defaults to the oldest restorable time.
    #[param(value_type = Option<String>, format = DateTime)]
    pub since: Option<Timestamp>,
    /// Inclusive. Defaults to the present.
    #[param(value_type = Option<String>, format = DateTime)]
    pub until: Option<Timestamp>,
    /// `NAME` or `SCHEMA.NAME`.
    pub table: Option<String>,
    /// Selects the transaction with this 64-bit ID, whether or not it is notable.
    pub xid: Option<u64>,
    /// Lists this transaction and the later batches of its run one by one. It excludes the other parameters.
    pub run: Option<u64>,
    /// Defaults to 50, and is at most 1000.
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct History {
    /// Newest first.
    pub transactions: Vec<HistoryEntry>,
    /// If present, older transactions may match too. Pass it as `until` to continue.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub continue_until: Option<Timestamp>,
    /// If present, batches that committed up to this time can be missing, so the oldest entry may not be a mistake's first.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub incomplete_until: Option<Timestamp>,
    pub commit_rate: CommitRateChart,
}

/// `database`, `role` and `application_name` are null for a transaction that is not notable.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HistoryEntry {
    /// The branch on which the transaction committed.
    #[serde(default)]
    pub branch: String,
    #[schema(value_type = String, format = DateTime)]
    pub commit_time: Timestamp,
    /// 64 bits wide, as `pg_current_xact_id()` prints it.
    pub xid: u64,
    /// End of the commit record.
    #[schema(value_type = String)]
    pub lsn: Lsn,
    /// The PostgreSQL database.
    pub database: Option<String>,
    pub role: Option<String>,
    pub application_name: Option<String>,
    pub changes: Vec<HistoryChange>,
    /// The transaction made more changes than are listed.
    pub incomplete: bool,
    /// Present for a run of batches. `commit_time`, `xid` and `lsn` are then its first transaction's, and `changes` has
    /// the row counts of the whole run.
    pub run: Option<HistoryRun>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HistoryRun {
    pub transaction_count: u64,
    #[schema(value_type = String, format = DateTime)]
    pub last_commit_time: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HistoryChange {
    /// A command tag, such as `DROP TABLE` or `UPDATE`.
    pub action: String,
    /// For `ALTER TABLE`, its main subcommands, such as `DROP COLUMN note`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub detail: Option<String>,
    /// `SCHEMA.NAME`, or null for DDL on an object other than a relation.
    pub table: Option<String>,
    /// Exact for `UPDATE` and `DELETE`. For a dropped or truncated table it is an estimate, if one exists.
    pub row_count: Option<u64>,
    /// For `SETVAL`, the position from which the sequence moved backwards.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previous_value: Option<i64>,
}

/// Commits of write transactions in consecutive intervals.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CommitRateChart {
    #[schema(value_type = String, format = DateTime)]
    pub start_time: Timestamp,
    pub interval_seconds: u64,
    pub commit_counts: Vec<u64>,
}
