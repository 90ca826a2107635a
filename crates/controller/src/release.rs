//! Ends the servers of deleted branches.
//!
//! A gateway that is cut off from etcd keeps its names, and a server that is cut off keeps its lease. So a name is given to
//! another branch or database only once the earlier server has closed its log, or is fenced.

use std::time::Duration;

use branchline_metadata::records::{ComputeRecord, ComputeStatusRecord, LogRecord};
use branchline_rpc::calls::agent::{CleanStopProgress, StopComputeCleanly};
use branchline_types::{BranchId, DatabaseId, Error, Result, ResultExt};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use crate::controller::Controller;

/// Most servers stop within this time without a call.
const STOP_START_TIMEOUT: Duration = Duration::from_secs(1);
const AGENT_TIMEOUT: Duration = Duration::from_secs(2);
/// A server that has reported a clean stop is fenced only after this time without another report.
const STOP_SILENCE_TIMEOUT: Duration = Duration::from_secs(8);
/// A clean stop uploads the unlogged relations.
const CLEAN_STOP_TIMEOUT: Duration = Duration::from_secs(600);
const FENCE_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_CONCURRENT_RELEASES: usize = 16;

pub enum CleanStop {
    /// The epoch is closed, or the branch has a new assignment.
    Released,
    /// The server has reached the requested progress, and continues.
    InProgress,
    /// The epoch is still open. With `has_stopped`, its writer has ended, and only failed to close it.
    Unreleased { log: Box<LogRecord>, has_stopped: bool },
}

/// Returns `None` if the server's agent does not answer.
async fn request_stop(controller: &Controller, status: &ComputeStatusRecord) -> Option<CleanStopProgress> {
    if !controller.is_reachable(&status.node) {
        return None;
    }
    controller.call_node(&status.node, &StopComputeCleanly { compute: status.id }, AGENT_TIMEOUT).await.ok()
}

/// Waits while the unassigned server of `branch` stops cleanly, because a fence would lose its unlogged rows.
pub async fn wait_for_clean_stop(
    controller: &Controller,
    branch: BranchId,
    min_progress: CleanStopProgress,
    max_duration: Duration,
) -> Result<CleanStop> {
    let (metadata, start_time) = (&controller.metadata, Instant::now());
    let mut last_report_time = None;
    loop {
        let Some(log) = metadata.get_record::<LogRecord>(&branch).await? else { return Ok(CleanStop::Released) };
        if log.get_open_epoch().is_none() {
            return Ok(CleanStop::Released);
        }
        if start_time.elapsed() > STOP_START_TIMEOUT {
            // The epoch's `writer` does not identify the server, because a handover keeps it. A server is assigned before it
            // has a status, so this order of the reads stops none of a branch that is undeleted meanwhile.
            let statuses = metadata.list_records::<ComputeStatusRecord>(&branch).await?;
            if metadata.get_record::<ComputeRecord>(&branch).await?.is_some() {
                return Ok(CleanStop::Released);
            }
            let replies = join_all(statuses.iter().map(|status| request_stop(controller, status))).await;
            let has_stopped = replies.iter().all(|reply| *reply == Some(CleanStopProgress::Stopped));
            if !has_stopped && replies.iter().all(|reply| *reply >= Some(min_progress)) {
                return Ok(CleanStop::InProgress);
            }
            if replies.iter().flatten().any(|progress| *progress != CleanStopProgress::Stopped) {
                last_report_time = Some(Instant::now());
            }
            let is_silent = last_report_time.is_none_or(|time| time.elapsed() > STOP_SILENCE_TIMEOUT);
            if has_stopped || is_silent || start_time.elapsed() > max_duration {
                return Ok(CleanStop::Unreleased { log: Box::new(log.value), has_stopped });
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns once the unassigned server of `branch` can neither commit nor start a statement.
pub async fn wait_for_release(controller: &Controller, branch: BranchId) -> Result<()> {
    let stop = wait_for_clean_stop(controller, branch, CleanStopProgress::Stopped, CLEAN_STOP_TIMEOUT).await?;
    let CleanStop::Unreleased { log, has_stopped } = stop else { return Ok(()) };
    let result = timeout(FENCE_TIMEOUT, Box::pin(controller.log.fence_writer(&log))).await;
    match result.map_err(Error::unavailable).flatten() {
        // A log that has lost its disks cannot be closed, and must not reserve its branch's name.
        Err(error) if !has_stopped => Err(Error::unavailable(error))
            .add_context(|| format!("cannot fence the server of the deleted branch {branch}")),
        _ => Ok(()),
    }
}

async fn release_branches(controller: &Controller, branches: Vec<BranchId>) -> Result<()> {
    let release_branch = |branch| wait_for_release(controller, branch);
    stream::iter(branches).map(Ok).try_for_each_concurrent(MAX_CONCURRENT_RELEASES, release_branch).await
}

fn has_open_epoch(controller: &Controller, branch: BranchId) -> bool {
    controller.log.get_logs().get_record(&branch).is_some_and(|log| log.get_open_epoch().is_some())
}

/// Releases every other branch that has had `name`, which `successor` has or is about to get.
pub async fn release_branch_name(controller: &Controller, successor: BranchId, name: &str) -> Result<()> {
    let mut branches = controller.branches.list_records(&successor.get_database());
    branches.retain(|branch| branch.name == name && branch.id != successor);
    // The cache of the logs can lack the last one's epoch.
    let latest = branches.iter().max_by_key(|branch| branch.revision).map(|branch| branch.id);
    let ids =
        branches.iter().map(|branch| branch.id).filter(|id| Some(*id) == latest || has_open_epoch(controller, *id));
    release_branches(controller, ids.collect()).await
}

/// Releases every branch of a deleted database.
pub async fn release_database(controller: &Controller, database: DatabaseId) -> Result<()> {
    let logs = controller.metadata.list_known_records::<LogRecord>(&database).await?;
    let open_logs = logs.iter().filter(|log| log.get_open_epoch().is_some());
    release_branches(controller, open_logs.map(|log| log.branch).collect()).await
}

/// Releases every database that has had `name`. No database may have it now.
pub async fn release_database_name(controller: &Controller, name: &str) -> Result<()> {
    for database in controller.databases.list_records(&()) {
        if database.name == name && database.is_ready {
            release_database(controller, database.id).await?;
        }
    }
    Ok(())
}

/// A deletion must succeed also while its log is unavailable, so it leaves a failed release to the reuse of its name.
pub async fn attempt_release(release: impl Future<Output = Result<()>>) {
    if let Err(error) = timeout(FENCE_TIMEOUT, release).await.map_err(Error::unavailable).flatten() {
        tracing::warn!(%error, "a deleted branch's server has not released its log");
    }
}
