//! Refreshes templates on their schedules, and exports the gauge of the alert `TemplateStale`.

use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::Record;
use branchline_node::SampledMetric;
use branchline_types::{DatabaseId, Timestamp};

use super::StepRunner;
use crate::api::{Template, TemplateSettings};
use crate::controller::Controller;
use crate::operation_records::Operation;
use crate::request::RequestId;
use crate::template_records::TemplateRecord;
use crate::{computes, operations, templates};

const MAX_CONCURRENT_REFRESHES: usize = 4;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);

fn is_due(template: &TemplateRecord, now: Timestamp) -> bool {
    let Some(interval) = template.definition.refresh_interval_seconds.map(Duration::from_secs) else { return false };
    template.refreshed_at + interval <= now
        && template.last_failure.as_ref().is_none_or(|(time, _)| *time + interval.min(MAX_RETRY_DELAY) <= now)
}

fn is_stale(template: &TemplateRecord, now: Timestamp) -> bool {
    let is_overdue = |seconds| template.refreshed_at + 2 * Duration::from_secs(seconds) < now;
    template.last_failure.is_some() || template.definition.refresh_interval_seconds.is_some_and(is_overdue)
}

pub struct TemplateReconciler(StepRunner<(DatabaseId, String)>);

impl TemplateReconciler {
    pub fn new(controller: &Arc<Controller>) -> Self {
        let help = "Templates whose latest refresh failed, or is older than two refresh intervals";
        SampledMetric::create_gauge("stale_templates", help).register_sampler(
            &controller.context,
            controller,
            |controller| {
                let (databases, now) = (controller.databases.list_records(&()), controller.clock.get_time());
                let count_stale = |id| {
                    controller.templates.list_records(id).iter().filter(|template| is_stale(template, now)).count()
                };
                (databases.iter().filter(|database| database.deleted_at.is_none()))
                    .map(|database| (vec![("database", database.name.clone())], count_stale(&database.id) as u64))
                    .collect()
            },
        );
        Self(StepRunner::new(controller, "recording a template's failed refresh", MAX_CONCURRENT_REFRESHES))
    }

    pub fn start_steps(&self) {
        let controller = &self.0.controller;
        let mut templates = controller.templates.list_records(&());
        templates.retain(|template| {
            is_due(template, controller.clock.get_time()) && !computes::is_database_deleted(controller, template.branch)
        });
        for key in templates.iter().map(|template| template.get_key()) {
            self.0.start_step(key.clone(), |controller| async move {
                let (database, name) = key.clone();
                let operations = controller.operations.list_records(&database);
                if operations
                    .iter()
                    .any(|record| record.outcome.is_none() && record.operation.get_template() == Some(&name))
                {
                    return Ok(());
                }
                // The cache can lack the refresh that has just ended.
                let template = controller.metadata.get_record::<TemplateRecord>(&key).await?;
                let Some(template) = template.filter(|template| is_due(template, controller.clock.get_time())) else {
                    return Ok(());
                };
                let operation = Operation::MaskTemplate { name, settings: TemplateSettings::default(), is_new: false };
                match operations::run_operation::<Template>(&controller, &RequestId::generate(), database, operation)
                    .await
                {
                    Ok(_) => Ok(()),
                    // A canceled operation has recorded no failure, and would start again at once.
                    Err(error) => templates::record_failure(&controller, &template, &error).await,
                }
            });
        }
    }
}
