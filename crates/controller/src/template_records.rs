//! Finds a template, and the branch that holds its current version.

use branchline_metadata::Versioned;
use branchline_metadata::records::{BranchRecord, DatabaseRecord};
use branchline_types::{Error, Result};

use crate::controller::Controller;
use crate::names;
pub use crate::records::{TemplateDefinition, TemplateRecord};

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
