//! Resolves the target of a `table restore`, and runs its job.

use branchline_jobs::JobKind;
use branchline_metadata::records::DatabaseRecord;
use branchline_revert::TableRestoreTask;
use branchline_types::Result;

use crate::api::{RestoreTable, TableRestore};
use crate::controller::Controller;
use crate::request::RequestId;
use crate::{jobs, reversals, sources};

pub async fn restore_table(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    name: &str,
    options: &RestoreTable,
) -> Result<TableRestore> {
    let source = sources::resolve_source(controller, database, name, options.target).await?;
    // It follows the resolution, so it fails if that has read a successor of the job's branch.
    let branch = jobs::load_branch(controller, request, database, name).await?;
    let RestoreTable { table, copy_name, job_count, .. } = options.clone();
    let lsn = source.ancestry[0].position.lsn;
    let task = TableRestoreTask { lsn, table, copy_name, database: options.database.clone(), job_count };
    let task = reversals::build_task(JobKind::RestoreTable, task);
    let (report, _) = jobs::run_job(controller, request, database, source.branch.id, branch.id, task).await?;
    Ok(TableRestore { report, branch: branch.name })
}
