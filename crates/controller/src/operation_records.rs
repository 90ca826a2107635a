//! An operation's record, and the order in which operations run.

use std::collections::HashSet;
use std::sync::Arc;

use branchline_metadata::records::OPERATIONS_TABLE;
use branchline_metadata::{Versioned, define_record};
use branchline_types::{BranchId, DatabaseId, Error, Result, Timestamp};
use serde::{Deserialize, Serialize};

use crate::api::{
    CreateEndpoint, DiffTransactions, RestoreBranch, RestoreTable, RevertTransactions, SetEndpoint, SwapCompute,
    TemplateSettings, UpdateEndpoint,
};

pub type Outcome = Result<serde_json::Value>;

/// It is not rewritten until it gets its outcome, so its revision is its position in the queue.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OperationRecord {
    pub database: DatabaseId,
    pub request_id: String,
    /// The time of the submission, and then of the outcome.
    pub changed_at: Timestamp,
    pub operation: Operation,
    pub outcome: Option<Outcome>,
}
define_record!(OperationRecord, OPERATIONS_TABLE, (DatabaseId, String), |record| (
    record.database,
    record.request_id.clone()
));

impl OperationRecord {
    /// After any other outcome, a retry of the request submits the operation again.
    pub fn has_final_outcome(&self) -> bool {
        self.outcome.as_ref().is_some_and(|outcome| !outcome.as_ref().is_err_and(Error::is_retryable))
    }
}

/// The names in a route change are resolved when it runs, after the changes that precede it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Restore { source: String, options: RestoreBranch, is_admin: bool },
    SetEndpoint { endpoint: String, options: SetEndpoint },
    CreateEndpoint { options: CreateEndpoint },
    UpdateEndpoint { endpoint: String, changes: UpdateEndpoint },
    DeleteEndpoint { endpoint: String },
    Swap { branch: BranchId, options: SwapCompute },
    Diff { branch: String, options: DiffTransactions },
    Revert { branch: String, options: RevertTransactions },
    RestoreTable { branch: String, options: RestoreTable },
    MaskTemplate { name: String, settings: TemplateSettings, is_new: bool },
}

impl Operation {
    pub fn changes_routes(&self) -> bool {
        match self {
            Self::Restore { options, .. } => !options.endpoints.is_empty(),
            Self::SetEndpoint { .. }
            | Self::CreateEndpoint { .. }
            | Self::UpdateEndpoint { .. }
            | Self::DeleteEndpoint { .. } => true,
            Self::Swap { .. }
            | Self::Diff { .. }
            | Self::Revert { .. }
            | Self::RestoreTable { .. }
            | Self::MaskTemplate { .. } => false,
        }
    }

    /// Tells whether the operation runs a job that commits on a branch of the user.
    pub fn commits_rows(&self) -> bool {
        matches!(self, Self::RestoreTable { .. } | Self::Revert { options: RevertTransactions { apply: true, .. }, .. })
    }

    /// The operations of one template run one at a time.
    pub fn get_template(&self) -> Option<&String> {
        if let Self::MaskTemplate { name, .. } = self { Some(name) } else { None }
    }

    /// Returns the command and the name of its branch or template, if the operation runs a job.
    pub fn get_job_target(&self) -> Option<(&'static str, &str)> {
        match self {
            Self::RestoreTable { branch, .. } => Some(("table restore", branch)),
            Self::MaskTemplate { name, is_new, .. } => {
                Some((if *is_new { "template create" } else { "template refresh" }, name))
            }
            Self::Diff { branch, .. } => Some(("diff", branch)),
            Self::Revert { branch, options } => Some((if options.apply { "revert --apply" } else { "revert" }, branch)),
            Self::Restore { .. }
            | Self::SetEndpoint { .. }
            | Self::CreateEndpoint { .. }
            | Self::UpdateEndpoint { .. }
            | Self::DeleteEndpoint { .. }
            | Self::Swap { .. } => None,
        }
    }
}

/// Returns the unfinished operations that wait for no other. `records` must be one snapshot, of any age.
pub fn list_runnable(mut records: Vec<Arc<Versioned<OperationRecord>>>) -> Vec<Arc<Versioned<OperationRecord>>> {
    records.retain(|record| record.outcome.is_none());
    records.sort_by_key(|record| record.revision);
    let mut busy_databases = HashSet::new();
    records.retain(|record| !record.operation.changes_routes() || busy_databases.insert(record.database));
    let mut busy_templates = HashSet::new();
    records.retain(|record| {
        record.operation.get_template().is_none_or(|name| busy_templates.insert((record.database, name.clone())))
    });
    records
}

pub fn get_job_id(request_id: &str) -> String {
    request_id.chars().take(branchline_jobs::JOB_ID_LENGTH).collect()
}
