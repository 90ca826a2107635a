//! Resolves the target of a `table restore`, and runs its job.

use branchline_jobs::JobKind;
use branchline_metadata::records::DatabaseRecord;
use branchline_revert::{LaterPoint, TableRestoreTask};
use branchline_types::{Lsn, Result};

use crate::api::{HistoryQuery, RestoreTable, TableRestore, Target};
use crate::controller::Controller;
use crate::request::RequestId;
use crate::sources::ResolvedSource;
use crate::{history, jobs, reversals, sources};

const DROP_ACTION: &str = "DROP TABLE";

/// Tells the job where the table can have been dropped after the target.
async fn add_later_drops(
    controller: &Controller,
    database: &DatabaseRecord,
    source: &ResolvedSource,
    task: &mut TableRestoreTask,
) -> Result<()> {
    let head_lsn = controller.log.get_head_without_restart(source.branch.id).await?.lsn;
    task.later_points.push(LaterPoint { lsn: head_lsn, drop_xid: None });
    let since = source.ancestry[0].position.commit_time;
    let mut query = HistoryQuery { since: Some(since), limit: Some(history::MAX_LIMIT), ..HistoryQuery::default() };
    loop {
        let page = Box::pin(history::search_history(controller, database, &source.branch, query.clone())).await?;
        for entry in page.transactions.iter().filter(|entry| entry.lsn > task.lsn) {
            let drops = Vec::from_iter(entry.changes.iter().filter(|change| change.action == DROP_ACTION));
            if matches!(source.target, Target::BeforeXid(xid) if xid == entry.xid) {
                task.tables_dropped_at_target.extend(drops.iter().filter_map(|change| change.table.clone()));
            }
            if !drops.is_empty() {
                task.later_points.push(LaterPoint { lsn: Lsn(entry.lsn.0 - 1), drop_xid: Some(entry.xid) });
            }
        }
        match page.continue_until.filter(|time| *time >= since && query.until.is_none_or(|until| *time < until)) {
            Some(time) => query.until = Some(time),
            None => break,
        }
    }
    task.later_points.sort_by_key(|point| point.lsn);
    Ok(())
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
    let (tables_dropped_at_target, later_points) = Default::default();
    let mut task = TableRestoreTask {
        lsn,
        table,
        copy_name,
        database: options.database.clone(),
        job_count,
        tables_dropped_at_target,
        later_points,
    };
    if source.branch.deleted_at.is_none() {
        add_later_drops(controller, database, &source, &mut task).await?;
    }
    let task = reversals::build_task(JobKind::RestoreTable, task);
    let (report, _) = jobs::run_job(controller, request, database, source.branch.id, branch.id, task).await?;
    Ok(TableRestore { report, branch: branch.name })
}
