//! The calls from a controller to the agent that runs a job.

use std::collections::BTreeMap;

use branchline_rpc::define_call;
use branchline_types::{BranchId, ComputeId, DatabaseId, Lsn, Result};
use serde::{Deserialize, Serialize};
use serde_json::Value;

pub const JOB_ID_LENGTH: usize = 16;

/// It is random, so that a restarted job gets no branch that it has written to.
pub type SnapshotId = u32;

/// A snapshot's branch is named with this prefix and its `SnapshotId`.
pub fn format_snapshot_prefix(job: &str) -> String {
    format!("job-{job}-")
}

/// A user's branch can have such a name too, so the result may only affect speed.
pub fn is_snapshot_name(branch_name: &str) -> bool {
    let parts = branch_name.strip_prefix("job-").and_then(|suffix| suffix.rsplit_once('-'));
    parts.is_some_and(|(job, id)| job.len() == JOB_ID_LENGTH && id.parse::<SnapshotId>().is_ok())
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum JobKind {
    Diff,
    Revert,
    /// A reversal of a drop or a truncation.
    RevertTables,
    RestoreTable,
    ListMaskingRules,
    Mask,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobTask {
    pub kind: JobKind,
    pub parameters: Value,
}

/// A job's query for data that its task has no room for, or the controller's response. The random ID connects the two.
pub type JobInput = (u64, Value);

/// Starts the job unless it has started for the same `compute`, and waits briefly for a change of its state.
#[derive(Debug, Serialize, Deserialize)]
pub struct RunJob {
    pub job: String,
    pub branch: BranchId,
    pub compute: ComputeId,
    pub task: JobTask,
    pub snapshots: BTreeMap<SnapshotId, BranchId>,
    /// The response to the last reply's `input_query`.
    #[serde(default)]
    pub input: Option<JobInput>,
}
define_call!(RunJob => JobStatus);

#[derive(Debug, Serialize, Deserialize)]
pub enum JobStatus {
    Running {
        needed_snapshots: BTreeMap<SnapshotId, Lsn>,
        #[serde(default)]
        input_query: Option<JobInput>,
    },
    /// After a retryable error, the next call starts the job again.
    Finished(Result<Value>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GetJobProgress {
    pub job: String,
    /// Selects the attempt, because one on a masking's earlier copy can still be ending. `None` selects any.
    #[serde(default)]
    pub branch: Option<BranchId>,
}
define_call!(GetJobProgress => Option<String>);

/// Returns once the job has stopped and released its locks. This agent does not start it again.
#[derive(Debug, Serialize, Deserialize)]
pub struct CancelJob {
    pub job: String,
}
define_call!(CancelJob => ());

/// Returns whole lines from the byte `offset`. They are empty at the end.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadJobOutput {
    pub database: DatabaseId,
    pub job: String,
    pub offset: u64,
}
define_call!(ReadJobOutput => String);
