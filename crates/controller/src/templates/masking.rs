//! The operation that makes a template's version: copy the source, mask the copy, and publish its last position.
//!
//! The copy has no name, so nobody can connect to it or fork it. One etcd transaction publishes it, and only after its job
//! has succeeded. After any interruption, the operation discards the copy and starts again.

use std::time::Duration;

use branchline_jobs::{JobKind, JobStatus, RunJob};
use branchline_masking::{MaskingResult, MaskingTask};
use branchline_metadata::records::*;
use branchline_metadata::{Record, Transaction, Versioned};
use branchline_rpc::calls::page_server::GetLogicalSize;
use branchline_types::{BranchId, Error, ErrorKind, Result, Secret};
use tokio::time::{Instant, sleep};

use super::{add_version_deletion, build_view, record_failure};
use crate::api::{CreateBranch, Target, Template, TemplateSettings, WRITES_BRANCH};
use crate::controller::{Controller, retry_until_timeout};
use crate::placement::Priority;
use crate::request::RequestId;
use crate::sources::ResolvedSource;
use crate::template_records::{TemplateDefinition, TemplateRecord, find_template};
use crate::{branches, computes, first_shard, jobs, names, passwords, reversals, targets, tokens};

const DEFAULT_JOB_COUNT: usize = 4;
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_ATTEMPT_COUNT: u32 = 5;
/// The delay before an attempt is this times the number of failed ones.
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// Removes a copy whose operation could not delete it.
const COPY_TTL_SECONDS: u64 = 7 * 86_400;

struct VersionBuilder<'a> {
    controller: &'a Controller,
    request: &'a RequestId,
    database: &'a DatabaseRecord,
    name: &'a str,
    definition: TemplateDefinition,
    /// The version that the new one replaces.
    previous_version: Option<BranchId>,
    job: String,
}

fn apply_settings(current: Option<&TemplateDefinition>, settings: TemplateSettings) -> TemplateDefinition {
    let current = current.cloned().unwrap_or_else(|| TemplateDefinition {
        source: WRITES_BRANCH.into(),
        rules: String::new(),
        key_seed: passwords::generate_password(),
        refresh_interval_seconds: None,
        job_count: DEFAULT_JOB_COUNT,
        keeps_deleted_rows: false,
    });
    let interval_seconds = settings.refresh_interval_seconds.or(current.refresh_interval_seconds);
    TemplateDefinition {
        source: settings.source.unwrap_or(current.source),
        rules: settings.rules_file.unwrap_or(current.rules),
        key_seed: current.key_seed,
        refresh_interval_seconds: interval_seconds.filter(|seconds| *seconds > 0),
        job_count: settings.job_count.unwrap_or(current.job_count),
        keeps_deleted_rows: settings.keep_deleted_rows.unwrap_or(current.keeps_deleted_rows),
    }
}

pub async fn build_version(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    name: &str,
    settings: &TemplateSettings,
    is_new: bool,
) -> Result<Template> {
    if let Some(template) = request.load_outcome(controller, "publish").await? {
        return Ok(template);
    }
    let current = match is_new {
        true => branches::require_unused_name(controller, database, name).await.map(|_| None)?,
        false => Some(find_template(controller, database, name).await?),
    };
    let builder = VersionBuilder {
        controller,
        request,
        database,
        name,
        definition: apply_settings(current.as_ref().map(|current| &current.definition), settings.clone()),
        previous_version: current.as_ref().map(|current| current.branch),
        job: crate::operation_records::get_job_id(&request.id),
    };
    let mut result = builder.run_attempt().await;
    for failure_count in 1..MAX_ATTEMPT_COUNT {
        let Some(error) = result.as_ref().err().filter(|error| error.is_retryable()) else { break };
        tracing::info!(%error, job = builder.job, "repeating a masking");
        sleep(RESTART_DELAY * failure_count).await;
        result = builder.run_attempt().await;
    }
    if let Err(error) = &result {
        jobs::delete_snapshots(controller, request, database, &builder.job).await?;
        // The failure of other settings says nothing about the stored ones.
        if let Some(current) =
            current.filter(|_| *settings == TemplateSettings::default() && error.kind != ErrorKind::Fenced)
        {
            record_failure(controller, &current, error).await?;
        }
    }
    result
}

impl VersionBuilder<'_> {
    async fn run_attempt(&self) -> Result<Template> {
        let Self { controller, database, .. } = *self;
        jobs::delete_snapshots(controller, self.request, database, &self.job).await?;
        let copy = Box::pin(self.create_copy()).await?;
        let result = self.mask_copy(copy).await?;
        // Every shard answers only once it has ingested the masking, so the first branch starts without waiting for that.
        let call = GetLogicalSize { branch: copy };
        retry_until_timeout(OUTAGE_TIMEOUT, || first_shard::call_first_shard(controller, database.id, &call)).await?;
        Box::pin(self.request.commit_once(controller, "publish", || self.build_publication(copy, &result))).await
    }

    /// Returns a new, nameless branch at the latest commit of `source`, with the conditions for storing it.
    async fn build_fork(
        &self,
        source: Versioned<BranchRecord>,
        ttl_seconds: Option<u64>,
    ) -> Result<(Transaction, BranchRecord)> {
        let Self { controller, database, name, .. } = *self;
        let ancestry = targets::resolve_target(controller, database, &source, Target::Head).await?;
        let source = ResolvedSource { branch: source, ancestry, target: Target::Head, writes: None };
        let options =
            CreateBranch { name: format!("{INTERNAL_NAME_PREFIX}{name}"), ttl_seconds, ..CreateBranch::default() };
        let id = BranchId::new(database.id, rand::random());
        branches::add_fork(controller, database, Transaction::new(), id, &options, None, source).await
    }

    async fn create_copy(&self) -> Result<BranchId> {
        let Self { controller, database, .. } = *self;
        let build_transaction = || async {
            let source = names::find_branch(controller, database, &self.definition.source).await?;
            // The job would run the token's code without its confinement.
            tokens::check_unowned(database, &source)?;
            let (transaction, copy) = self.build_fork(source, Some(COPY_TTL_SECONDS)).await?;
            let copy = BranchRecord { masking: Some(Masking::Running { job: self.job.clone() }), ..copy };
            Ok((transaction.put_record(&copy), copy.id))
        };
        self.request.commit_once(controller, &format!("copy-{}", RequestId::generate().id), build_transaction).await
    }

    async fn mask_copy(&self, branch: BranchId) -> Result<MaskingResult> {
        let controller = self.controller;
        computes::assign_compute(controller, branch, Priority::TestBranch).await?;
        let server = computes::wait_for_compute(controller, branch).await?;
        let TemplateDefinition { rules, key_seed, job_count, keeps_deleted_rows, .. } = self.definition.clone();
        let key = Secret::new(tokens::derive_secret(controller, "branchline masking key v1", key_seed.expose_value()));
        let mut task = Some(MaskingTask { rules, key, job_count, keeps_deleted_rows });
        let mut last_reply_time = Instant::now();
        loop {
            // Only the first call has the task, so an agent that has lost the job cannot mask the same copy again.
            let task = reversals::build_task(JobKind::Mask, task.take());
            let call = RunJob {
                job: self.job.clone(),
                branch,
                compute: server.id,
                task,
                snapshots: Default::default(),
                input: None,
            };
            let is_assigned =
                || controller.computes.get_record(&branch).is_some_and(|compute| compute.get_primary().id == server.id);
            match controller.call_node(&server.node, &call, CALL_TIMEOUT).await {
                Ok(JobStatus::Finished(Ok(result))) => return serde_json::from_value(result).map_err(Error::internal),
                Ok(JobStatus::Running { .. }) => last_reply_time = Instant::now(),
                Ok(JobStatus::Finished(Err(error))) | Err(error) if !is_assigned() => {
                    return Err(Error::unavailable(error));
                }
                Err(error) if error.is_retryable() && last_reply_time.elapsed() < OUTAGE_TIMEOUT => {
                    sleep(RESTART_DELAY).await
                }
                Ok(JobStatus::Finished(Err(error))) | Err(error) => return Err(error),
            }
        }
    }

    async fn build_publication(&self, copy: BranchId, result: &MaskingResult) -> Result<(Transaction, Template)> {
        let Self { controller, database, name, .. } = *self;
        let copy = names::get_live_branch(controller, copy).await?;
        let (mut transaction, version) = self.build_fork(copy.clone(), None).await?;
        let position = version.ancestry[0].position;
        let now = controller.clock.get_time();
        let template = TemplateRecord {
            name: name.into(),
            branch: version.id,
            definition: self.definition.clone(),
            masking_lsn: position.lsn,
            source_time: copy.created_at,
            refreshed_at: now,
            last_failure: None,
        };
        let key = template.get_key();
        let current = controller.metadata.get_record::<TemplateRecord>(&key).await?;
        match &current {
            _ if self.previous_version.is_none() => {
                _ = branches::require_unused_name(controller, database, name).await?
            }
            Some(current) if self.previous_version == Some(current.branch) => {
                transaction = add_version_deletion(controller, transaction, current).await?;
            }
            _ => {
                return Err(Error::refused(format!(
                    "template {}/{name} was deleted during its refresh",
                    database.name
                )));
            }
        }
        let catalog_file_numbers = result.catalog_file_numbers.clone();
        let masking = Some(Masking::Frozen(MaskedOrigin { template: name.into(), position, catalog_file_numbers }));
        let transaction = transaction
            .require_current(&key, current.as_ref())
            .require_absent::<BranchNameRecord>(&key)
            .put_record(&template)
            .put_record(&BranchRecord { masking, ..version })
            .delete_record::<ComputeRecord>(&copy.id)
            .put_record(&BranchRecord { deleted_at: Some(now), ..copy.value });
        Ok((transaction, Template { report: Some(result.report.clone()), ..build_view(database, template) }))
    }
}
