//! Supervises a job of the crate `jobs`, and keeps one temporary branch for each snapshot that it needs.

use std::collections::BTreeMap;
use std::time::Duration;

use branchline_jobs::{
    GetJobProgress, JobInput, JobStatus, JobTask, ReadJobOutput, RunJob, SnapshotId, format_snapshot_prefix,
};
use branchline_metadata::Transaction;
use branchline_metadata::records::{BranchNameRecord, BranchRecord, ComputeRecord, DatabaseRecord, LogRecord, Masking};
use branchline_revert::LaterDrops;
use branchline_types::{BranchId, ComputeId, Error, Lsn, NodeName, Result};
use futures::future::{join_all, try_join_all};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::time::{Instant, sleep};

use crate::api::{CreateBranch, Job, JobOutput, JobOutputPage, Target};
use crate::controller::Controller;
use crate::operation_records::{OperationRecord, get_job_id};
use crate::placement::Priority;
use crate::request::RequestId;
use crate::sources::ResolvedSource;
use crate::tokens::Caller;
use crate::{branches, computes, names, targets};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const BACKUP_TIMEOUT: Duration = Duration::from_secs(30);
const RESTART_DELAY: Duration = Duration::from_millis(500);
/// A job fails if no call of it succeeds for this long, or after this many restarts.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_RESTART_COUNT: u32 = 20;
/// Removes the branches that a failed controller has left.
const SNAPSHOT_TTL_SECONDS: u64 = 2 * 86_400;
const BRANCH_STEP: &str = "branch";
const START_STEP: &str = "start";

/// Resolves `name` once for the whole request, so that a restarted job stays on the branch that `caller` was allowed.
pub async fn resolve_branch(
    controller: &Controller,
    request: &RequestId,
    caller: &Caller,
    database: &DatabaseRecord,
    name: &str,
) -> Result<BranchId> {
    let build_transaction = || async {
        let branch = names::find_branch(controller, database, name).await?;
        // A job's copies of a token's branch would run that token's code without its confinement.
        if branch.owner.is_some() && caller.get_limited_token().is_some() {
            return Err(Error::refused(format!(
                "only an admin token can run a job on {name}, which belongs to a token"
            )));
        }
        Ok((Transaction::new(), branch.id))
    };
    request.commit_once(controller, BRANCH_STEP, build_transaction).await
}

/// Returns the live branch of a job that is no masking. A controller of release 0.2.0 records only the name.
pub async fn find_job_branch(
    controller: &Controller,
    database: &DatabaseRecord,
    record: &OperationRecord,
) -> Result<BranchRecord> {
    let (_, name) = record.operation.get_job_target().ok_or_else(|| Error::internal("the operation has no job"))?;
    let branch = match RequestId::new(record.request_id.clone()).load_outcome(controller, BRANCH_STEP).await? {
        Some(id) => names::get_live_branch(controller, id).await?,
        None => names::find_branch_without_waiting(controller, database, name).await?,
    };
    Ok(branch.value)
}

/// Returns the branch of [`resolve_branch`], for the operation of `request`.
pub async fn load_branch(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    name: &str,
) -> Result<BranchRecord> {
    let id = resolve_branch(controller, request, &Caller(None), database, name).await?;
    Ok(names::get_live_branch(controller, id).await?.value)
}

/// Tells whether an agent can have begun the job of `request`.
pub async fn has_started(controller: &Controller, request: &RequestId) -> Result<bool> {
    Ok(request.load_outcome::<()>(controller, START_STEP).await?.is_some())
}

pub fn report_restart(error: Error) -> Error {
    error.report_change("an interrupted attempt of the job may have committed changes")
}

pub async fn delete_snapshot(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    id: BranchId,
) -> Result<()> {
    while let Some(branch) = controller.metadata.get_record::<BranchRecord>(&id).await?
        && branch.deleted_at.is_none()
    {
        request.commit_transaction(controller, branches::build_deletion(controller, database, &branch).await?).await?;
    }
    Ok(())
}

async fn list_snapshots(
    controller: &Controller,
    database: &DatabaseRecord,
    job: &str,
) -> Result<BTreeMap<SnapshotId, BranchId>> {
    let prefix = format_snapshot_prefix(job);
    let branches = controller.metadata.list_known_records::<BranchRecord>(&database.id).await?;
    let candidates = branches.iter().filter(|branch| branch.deleted_at.is_none() && branch.owner.is_none());
    Ok(candidates.filter_map(|branch| Some((branch.name.strip_prefix(&prefix)?.parse().ok()?, branch.id))).collect())
}

async fn list_masking_copies(controller: &Controller, database: &DatabaseRecord, job: &str) -> Result<Vec<BranchId>> {
    let mut branches = controller.metadata.list_known_records::<BranchRecord>(&database.id).await?;
    let masking = Some(Masking::Running { job: job.into() });
    branches.retain(|branch| branch.deleted_at.is_none() && branch.masking == masking);
    Ok(branches.iter().map(|branch| branch.id).collect())
}

/// Deletes every temporary branch of `job`.
pub async fn delete_snapshots(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    job: &str,
) -> Result<()> {
    let (snapshots, copies) =
        tokio::try_join!(list_snapshots(controller, database, job), list_masking_copies(controller, database, job))?;
    try_join_all(snapshots.into_values().chain(copies).map(|id| delete_snapshot(controller, request, database, id)))
        .await
        .map(drop)
}

struct Supervisor<'a> {
    controller: &'a Controller,
    request: &'a RequestId,
    database: &'a DatabaseRecord,
    source: BranchId,
    branch: BranchId,
    task: JobTask,
    /// The job requests its part of them if `task` has no room for all.
    later_drops: &'a LaterDrops,
    input: Option<JobInput>,
    job: String,
    snapshots: BTreeMap<SnapshotId, BranchId>,
    /// The `Incarnation::number` of `source` at the job's first start, if the job commits rows.
    source_incarnation: Option<u32>,
    /// The server of the last call.
    last_server: Option<ComputeId>,
    /// The job can have started again: after its own failure, on another server, or after its agent's restart.
    may_have_restarted: bool,
}

/// The loss of etcd would lose a job's commits on a branch that the metadata backup lacks.
async fn wait_for_branch_backup(controller: &Controller, branch: BranchId) -> Result<()> {
    let key = (branch.get_database(), controller.metadata.get_required::<BranchRecord>(&branch).await?.value.name);
    let Some(name) = controller.metadata.get_record::<BranchNameRecord>(&key).await? else { return Ok(()) };
    let result = controller.backup_progress.wait_for_revision(name.revision, BACKUP_TIMEOUT).await;
    result.map_err(|error| Error::internal(format!("branch {} is new: {}", key.1, error.message)))
}

async fn load_incarnation(controller: &Controller, branch: BranchId) -> Result<u32> {
    Ok(controller.metadata.get_required::<LogRecord>(&branch).await?.incarnation.number)
}

/// Runs `task` on the server of `branch`, with snapshots from the history of `source`.
pub async fn run_job<T: DeserializeOwned>(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    source: BranchId,
    branch: BranchId,
    task: JobTask,
) -> Result<(T, JobOutput)> {
    run_repair_job(controller, request, database, source, branch, task, &LaterDrops::default()).await
}

/// Like [`run_job`], and answers the job's query for `later_drops`.
pub async fn run_repair_job<T: DeserializeOwned>(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    source: BranchId,
    branch: BranchId,
    task: JobTask,
    later_drops: &LaterDrops,
) -> Result<(T, JobOutput)> {
    wait_for_branch_backup(controller, branch).await?;
    let job = get_job_id(&request.id);
    let snapshots = list_snapshots(controller, database, &job).await?;
    let mut supervisor = Supervisor {
        controller,
        request,
        database,
        source,
        branch,
        task,
        later_drops,
        input: None,
        job: job.clone(),
        snapshots,
        source_incarnation: None,
        last_server: None,
        may_have_restarted: false,
    };
    let commits_rows = request.get_operation().is_some_and(|record| record.operation.commits_rows());
    if commits_rows {
        let build_transaction = || async { Ok((Transaction::new(), load_incarnation(controller, source).await?)) };
        let step = format!("incarnation-{source}");
        supervisor.source_incarnation = Some(request.commit_once(controller, &step, build_transaction).await?);
        request.commit_once(controller, START_STEP, || async { Ok((Transaction::new(), ())) }).await?;
    }
    let result = supervisor.wait_for_result().await;
    let result = if commits_rows && supervisor.may_have_restarted { result.map_err(report_restart) } else { result };
    if let Err(error) = delete_snapshots(controller, request, database, &job).await {
        tracing::warn!(%error, job, "a job's branches stay until their TTL ends");
    }
    let (value, node) = result?;
    Ok((serde_json::from_value(value).map_err(Error::internal)?, JobOutput { job, node: node.to_string(), offset: 0 }))
}

impl Supervisor<'_> {
    async fn wait_for_result(&mut self) -> Result<(Value, NodeName)> {
        let (mut last_reply_time, mut restart_count) = (Instant::now(), 0);
        loop {
            let error = match self.advance_job().await {
                Err(error) if last_reply_time.elapsed() > OUTAGE_TIMEOUT => return Err(error),
                Err(error) => error,
                Ok(result) => {
                    last_reply_time = Instant::now();
                    match result {
                        None => continue,
                        Some(Err(error)) if restart_count < MAX_RESTART_COUNT => {
                            restart_count += 1;
                            error
                        }
                        Some(result) => return result,
                    }
                }
            };
            if !error.is_retryable() {
                return Err(error);
            }
            self.may_have_restarted |= self.last_server.is_some();
            tracing::info!(%error, job = self.job, "repeating a job");
            sleep(RESTART_DELAY).await;
        }
    }

    /// Returns the job's result once it has one.
    async fn advance_job(&mut self) -> Result<Option<Result<(Value, NodeName)>>> {
        let Self { controller, database, branch, .. } = *self;
        let server = computes::ensure_server(controller, branch, Priority::TestBranch).await?;
        // A recovery precedes the start of its first server, so no such server gets the task.
        if let Some(number) = self.source_incarnation
            && load_incarnation(controller, self.source).await? != number
        {
            return Err(Error::internal(
                "a forced recovery has ended the branch's log, so the job's XIDs and LSNs can now mean other commits; \
                 find its target again with `history`",
            ));
        }
        self.may_have_restarted |= self.last_server.replace(server.id).is_some_and(|last| last != server.id);
        let (job, task, snapshots) = (self.job.clone(), self.task.clone(), self.snapshots.clone());
        let call = RunJob { job, branch, compute: server.id, task, snapshots, input: self.input.take() };
        let (needed_snapshots, input_query) = match controller.call_node(&server.node, &call, CALL_TIMEOUT).await? {
            JobStatus::Finished(Err(error)) if self.is_replaced(server.id).await? => {
                return Ok(Some(Err(Error::unavailable(error))));
            }
            JobStatus::Finished(result) => return Ok(Some(result.map(|value| (value, server.node)))),
            JobStatus::Running { needed_snapshots, input_query } => (needed_snapshots, input_query),
        };
        if let Some((id, query)) = input_query {
            let drops = self.later_drops.select_matches(&serde_json::from_value(query).map_err(Error::internal)?);
            self.input = Some((id, serde_json::to_value(drops).map_err(Error::internal)?));
        }
        let unused = self.snapshots.iter().filter(|(id, _)| !needed_snapshots.contains_key(id));
        let deletions: Vec<_> =
            unused.map(|(_, &id)| delete_snapshot(controller, self.request, database, id)).collect();
        let creations: Vec<_> =
            needed_snapshots.iter().map(|(&id, &lsn)| self.ensure_snapshot(id, lsn, &server.node)).collect();
        let (_, branches) = tokio::try_join!(try_join_all(deletions), try_join_all(creations))?;
        self.snapshots = needed_snapshots.into_keys().zip(branches).collect();
        Ok(None)
    }

    async fn is_replaced(&self, server: ComputeId) -> Result<bool> {
        let compute = self.controller.metadata.get_record::<ComputeRecord>(&self.branch).await?;
        Ok(compute.is_none_or(|compute| compute.get_primary().id != server))
    }

    async fn ensure_snapshot(&self, id: SnapshotId, lsn: Lsn, node: &NodeName) -> Result<BranchId> {
        let Self { controller, database, .. } = *self;
        if let Some(&branch) = self.snapshots.get(&id) {
            return Ok(branch);
        }
        let name = format!("{}{id}", format_snapshot_prefix(&self.job));
        let options = CreateBranch { name, ttl_seconds: Some(SNAPSHOT_TTL_SECONDS), ..CreateBranch::default() };
        let build_transaction = || async {
            let (branch, target) =
                (controller.metadata.get_required::<BranchRecord>(&self.source).await?, Target::Lsn(lsn));
            let postgres_directory = branch.postgres_directory.clone();
            let source = async {
                let ancestry = targets::resolve_target(controller, database, &branch, target).await?;
                Ok(ResolvedSource { branch, ancestry, target, writes: None })
            };
            let (transaction, id) =
                branches::build_creation_from_source(controller, database, &options, None, source).await?;
            Ok((
                transaction.put_record(&computes::build_record(
                    id,
                    node.clone(),
                    postgres_directory,
                    Priority::TestBranch,
                )),
                id,
            ))
        };
        Box::pin(self.request.commit_once(controller, &options.name, build_transaction)).await
    }
}

async fn describe_job(controller: &Controller, database: &DatabaseRecord, record: &OperationRecord) -> Option<Job> {
    let (command, name) = record.operation.get_job_target().filter(|_| record.outcome.is_none())?;
    let job = get_job_id(&record.request_id);
    let (id, branch) = if record.operation.get_template().is_some() {
        (list_masking_copies(controller, database, &job).await.ok()?.pop(), name.to_owned())
    } else {
        let branch = find_job_branch(controller, database, record).await.ok()?;
        (Some(branch.id), branch.name)
    };
    let call = GetJobProgress { job, branch: id };
    let progress = async { computes::call_agent(controller, id?, &call, CALL_TIMEOUT).await.ok()?? }.await;
    Some(Job { id: call.job, command: command.into(), branch, started_at: record.changed_at, progress })
}

pub async fn list_jobs(controller: &Controller, database: &DatabaseRecord) -> Result<Vec<Job>> {
    let mut records = controller.metadata.list_known_records::<OperationRecord>(&database.id).await?;
    records.sort_by_key(|record| record.revision);
    Ok(join_all(records.iter().map(|record| describe_job(controller, database, record)))
        .await
        .into_iter()
        .flatten()
        .collect())
}

pub async fn read_output(
    controller: &Controller,
    database: &DatabaseRecord,
    output: JobOutput,
) -> Result<JobOutputPage> {
    let node = names::find_node(controller, &output.node).await?;
    let call = ReadJobOutput { database: database.id, job: output.job, offset: output.offset };
    let lines = controller.call_node(&node.name, &call, CALL_TIMEOUT).await?;
    Ok(JobOutputPage { next_offset: call.offset + lines.len() as u64, lines })
}
