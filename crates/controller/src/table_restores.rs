//! Resolves the target of a `table restore`, and runs its job.

use branchline_jobs::JobKind;
use branchline_metadata::records::{BranchRecord, DatabaseRecord};
use branchline_revert::{LaterDrops, LaterPoint, TableRestoreTask};
use branchline_types::{Lsn, Result};

use crate::api::{RestoreTable, TableRestore, Target};
use crate::controller::Controller;
use crate::later_drops::{describe_drops, iterate_dropped_tables, list_drops};
use crate::request::RequestId;
use crate::sources::ResolvedSource;
use crate::{history, jobs, reversals, sources};

/// Tells the job on `branch` where the table can have been dropped after the target. Returns what the job can request.
async fn add_later_drops(
    controller: &Controller,
    database: &DatabaseRecord,
    source: &ResolvedSource,
    branch: &BranchRecord,
    task: &mut TableRestoreTask,
) -> Result<LaterDrops> {
    let target_xid = if let Target::BeforeXid(xid) = source.target { Some(xid) } else { None };
    let mut drops = Vec::new();
    if source.branch.deleted_at.is_none() {
        let head_lsn = controller.log.get_head_without_restart(source.branch.id).await?.lsn;
        task.later_points.push(LaterPoint { lsn: head_lsn, drop_xid: None });
        drops = list_drops(controller, database, &source.branch, &source.ancestry[0]).await?;
        for entry in &drops {
            if target_xid == Some(entry.xid) {
                task.tables_dropped_at_target.extend(iterate_dropped_tables(entry));
            }
            task.later_points.push(LaterPoint { lsn: Lsn(entry.lsn.0 - 1), drop_xid: Some(entry.xid) });
        }
        task.later_points.sort_by_key(|point| point.lsn);
    }
    if branch.id != source.branch.id {
        drops = list_drops(controller, database, branch, &source.ancestry[0]).await?;
    }
    let later_drops =
        describe_drops(controller, branch, &drops, &source.ancestry, target_xid, branch.id == source.branch.id).await?;
    task.later_drops = later_drops.build_parameter();
    Ok(later_drops)
}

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
    let (tables_dropped_at_target, later_points, later_drops) = Default::default();
    let logs = source.ancestry.iter().map(|fork| (fork.branch, fork.position.lsn));
    let mut task = TableRestoreTask {
        lsn,
        table,
        copy_name,
        database: options.database.clone(),
        job_count,
        tables_dropped_at_target,
        later_points,
        later_drops,
        is_target_on_other_branch: history::find_shared_log(logs, &branch)? != (source.ancestry[0].branch, lsn),
    };
    let later_drops = Box::pin(add_later_drops(controller, database, &source, &branch, &mut task)).await?;
    let task = reversals::build_task(JobKind::RestoreTable, task);
    let (report, _) =
        jobs::run_repair_job(controller, request, database, source.branch.id, branch.id, task, &later_drops).await?;
    Ok(TableRestore { report, branch: branch.name })
}
