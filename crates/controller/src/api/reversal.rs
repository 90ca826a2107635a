//! `diff`, `revert`, `table restore`, and the jobs that run them.

pub use branchline_revert::{
    DiffReport, LaterState, NamedValues, RestoredTable, RevertReport, RevertTransactions, RowReport, RowStatus,
    TableDiff, TableRestoreReport, TableReversal,
};
use branchline_types::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// `POST /v1/databases/{database}/branches/{branch}/diff` returns a [`Diff`]. Exactly one of `xids` and `run` is required.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct DiffTransactions {
    pub xids: Vec<u64>,
    /// Selects this transaction and the later batches of its run.
    pub run: Option<u64>,
    /// `SCHEMA.NAME`, quoted as in SQL.
    pub table: Option<String>,
    /// The most rows in the output. The counts include all rows.
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Diff {
    #[serde(flatten)]
    pub report: DiffReport,
    /// Has a [`RowReport`] for each row.
    pub output: JobOutput,
}

/// The result of [`RevertTransactions`]. A conflict is no error of the request, so check `applied` and `conflict_rows`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Reversal {
    #[serde(flatten)]
    pub report: RevertReport,
    /// The branch that is written.
    pub branch: String,
    /// Has a [`RowReport`] for each conflict and each merged row.
    pub output: JobOutput,
}

/// `POST /v1/databases/{database}/branches/{branch}/restore-table` returns a [`TableRestore`].
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestoreTable {
    /// `NAME` in the schema `public`, or `SCHEMA.NAME`, quoted as in SQL.
    pub table: String,
    pub target: super::Target,
    /// Restores a copy under this name, without the views and foreign keys that refer to the table.
    pub copy_name: Option<String>,
    /// The PostgreSQL database. Defaults to `postgres`.
    pub database: Option<String>,
    /// Concurrent sessions. Defaults to 4.
    pub job_count: Option<usize>,
}

/// A statement that fails after the table is back is no error of the request, so check `failures`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TableRestore {
    #[serde(flatten)]
    pub report: TableRestoreReport,
    /// The branch that is written.
    pub branch: String,
}

/// The query string of `GET /v1/databases/{database}/job-output`, which returns a [`JobOutputPage`]. An output is deleted two
/// minutes after its last use.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct JobOutput {
    pub job: String,
    pub node: String,
    pub offset: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct JobOutputPage {
    /// One JSON value on each line. It is empty after the last line.
    pub lines: String,
    pub next_offset: u64,
}

/// `GET /v1/databases/{database}/jobs` returns the running ones, oldest first. `DELETE` of `jobs/{id}` cancels one.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Job {
    pub id: String,
    /// Such as `revert`.
    pub command: String,
    pub branch: String,
    #[schema(value_type = String, format = DateTime)]
    pub started_at: Timestamp,
    /// Null while no agent runs it.
    pub progress: Option<String>,
}
