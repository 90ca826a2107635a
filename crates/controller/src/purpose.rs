//! Derives what a branch's server is for, which decides its pool, whether it moves, and whether it is listed.

use branchline_jobs::format_snapshot_prefix;
use branchline_metadata::records::{BranchRecord, ComputeRecord};

use crate::controller::Controller;
use crate::operation_records::get_job_id;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// An endpoint points to the branch, or its server was started for one, as by a restore.
    Production,
    Test,
    /// A running request reads it on one host, and deletes it afterwards. So it stays there.
    Temporary,
}

pub fn get_purpose(controller: &Controller, compute: &ComputeRecord) -> Purpose {
    if !compute.get_primary().is_test_branch || controller.has_endpoint(compute.branch) {
        return Purpose::Production;
    }
    let is_temporary = |branch: &BranchRecord| branch.is_schema_copy() || is_snapshot(controller, branch);
    match controller.branches.get_record(&compute.branch) {
        Some(branch) if !is_temporary(&branch) => Purpose::Test,
        // The cache has yet to get a new branch, which must not move before its purpose is known.
        _ => Purpose::Temporary,
    }
}

/// Tells whether `branch` is a snapshot of a running job, which opens sessions only on its own host.
fn is_snapshot(controller: &Controller, branch: &BranchRecord) -> bool {
    if branch.owner.is_some() || !branchline_jobs::is_snapshot_name(&branch.name) {
        return false;
    }
    let operations = controller.operations.list_records(&branch.id.get_database());
    let mut jobs =
        operations.iter().filter(|record| record.outcome.is_none()).map(|record| get_job_id(&record.request_id));
    jobs.any(|job| branch.name.starts_with(&format_snapshot_prefix(&job)))
}
