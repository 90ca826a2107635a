//! Masked templates. `masking` makes a version, and `template_records` finds the current one.

mod masking;

use branchline_jobs::JobKind;
use branchline_masking::Rules;
use branchline_metadata::records::{BranchRecord, DatabaseRecord};
use branchline_metadata::{Record, Transaction, Versioned};
use branchline_types::{Error, Result};

pub use self::masking::build_version;
use crate::api::{Template, TemplateRulesQuery, TemplateSettings, WRITES_BRANCH};
use crate::controller::Controller;
use crate::limits::MAX_TTL_SECONDS;
use crate::request::RequestId;
use crate::template_records::{TemplateRecord, find_template};
use crate::{jobs, names, reversals};

pub fn validate_settings(settings: &TemplateSettings) -> Result<()> {
    settings.rules_file.as_deref().map(Rules::parse).transpose()?;
    if settings.refresh_interval_seconds > Some(MAX_TTL_SECONDS) {
        return Err(Error::invalid_input(format!("refresh_interval_seconds must be at most {MAX_TTL_SECONDS}")));
    }
    reversals::validate_job_count(settings.job_count)
}

pub fn build_view(database: &DatabaseRecord, record: TemplateRecord) -> Template {
    Template {
        name: record.name,
        database: database.name.clone(),
        source: Some(record.definition.source).filter(|source| source != WRITES_BRANCH),
        source_time: record.source_time,
        refreshed_at: record.refreshed_at,
        masking_lsn: record.masking_lsn,
        refresh_interval_seconds: record.definition.refresh_interval_seconds,
        refresh_error: record.last_failure.map(|(_, message)| message),
        report: None,
    }
}

pub async fn list_rules(
    controller: &Controller,
    database: &DatabaseRecord,
    query: TemplateRulesQuery,
) -> Result<String> {
    let definition = match &query.template {
        Some(name) => Some(find_template(controller, database, name).await?.value.definition),
        None => None,
    };
    let (source, rules) = definition.map(|definition| (definition.source, definition.rules)).unzip();
    let source = query.source.or(source).unwrap_or(WRITES_BRANCH.into());
    let branch = names::find_branch(controller, database, &source).await?.id;
    let task = reversals::build_task(JobKind::ListMaskingRules, rules);
    Ok(jobs::run_job(controller, &RequestId::generate(), database, branch, branch, task).await?.0)
}

/// Its children keep their data, because they pin the same position.
async fn add_version_deletion(
    controller: &Controller,
    transaction: Transaction,
    template: &TemplateRecord,
) -> Result<Transaction> {
    let version = controller.metadata.get_record::<BranchRecord>(&template.branch).await?;
    let Some(version) = version.filter(|version| version.deleted_at.is_none()) else { return Ok(transaction) };
    let deleted = BranchRecord { deleted_at: Some(controller.clock.get_time()), ..version.value.clone() };
    Ok(transaction.require_unchanged(&version).put_record(&deleted))
}

pub async fn delete_template(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    name: &str,
) -> Result<()> {
    let build_transaction = || async {
        let template = find_template(controller, database, name).await?;
        let transaction =
            Transaction::new().require_unchanged(&template).delete_record::<TemplateRecord>(&template.get_key());
        Ok((add_version_deletion(controller, transaction, &template).await?, ()))
    };
    request.commit_once(controller, "delete", build_transaction).await
}

/// Does nothing if the template has had another refresh or failure since `template` was read.
pub async fn record_failure(
    controller: &Controller,
    template: &Versioned<TemplateRecord>,
    error: &Error,
) -> Result<()> {
    tracing::error!(template = template.name, %error, "the refresh of a template failed");
    let last_failure = Some((controller.clock.get_time(), error.message.clone()));
    let failed = TemplateRecord { last_failure, ..template.value.clone() };
    controller
        .metadata
        .commit_transaction(Transaction::new().require_unchanged(template).put_record(&failed))
        .await
        .map(drop)
}
