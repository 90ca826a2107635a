//! The record of a template, which names its current version.

use branchline_metadata::records::{BranchRecord, DatabaseRecord};
use branchline_metadata::{Versioned, define_record};
use branchline_types::{BranchId, DatabaseId, Error, Result, Secret, Timestamp};
use serde::{Deserialize, Serialize};

use crate::controller::Controller;
use crate::names;

/// It exists only once a masking has completed. Templates and branches share their names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TemplateRecord {
    pub name: String,
    /// The current version: a branch with `Masking::Frozen`.
    pub branch: BranchId,
    /// The name of the branch that a refresh copies.
    pub source: String,
    /// The text of the rules file.
    pub rules: String,
    /// The key of `hash` is derived from this value and `cluster_secret`, so etcd alone does not reveal it.
    pub key_seed: Secret,
    pub refresh_interval_seconds: Option<u64>,
    /// When the current version was forked from the source.
    pub source_time: Timestamp,
    pub refreshed_at: Timestamp,
    /// The time and the message of the latest refresh, if it failed.
    pub last_failure: Option<(Timestamp, String)>,
}
define_record!(TemplateRecord, "templates", (DatabaseId, String), |template| (
    template.branch.get_database(),
    template.name.clone()
));

pub async fn find_template(
    controller: &Controller,
    database: &DatabaseRecord,
    name: &str,
) -> Result<Versioned<TemplateRecord>> {
    names::validate_name("template", name)?;
    controller.metadata.get_record(&(database.id, name.to_owned())).await?.ok_or_else(|| {
        Error::not_found(format!(
            "template {0}/{name} does not exist; see `branchline template list {0}`",
            database.name
        ))
    })
}

/// Returns the branch that holds the current version of the template `name`.
pub async fn find_current_version(
    controller: &Controller,
    database: &DatabaseRecord,
    name: &str,
) -> Result<Versioned<BranchRecord>> {
    let mut previous_id = None;
    loop {
        let id = find_template(controller, database, name).await?.branch;
        match controller.metadata.get_record::<BranchRecord>(&id).await? {
            Some(branch) if branch.deleted_at.is_none() => return Ok(branch),
            // A refresh between the two reads has replaced the version.
            _ if previous_id.replace(id) != Some(id) => {}
            _ => {
                return Err(Error::refused(format!(
                    "a recovery has discarded the data of template {0}/{name}; run `branchline template refresh {0}/{name}`",
                    database.name
                )));
            }
        }
    }
}
