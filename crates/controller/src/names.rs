//! Validation and look-up of the names that users choose.

use branchline_metadata::Versioned;
use branchline_metadata::records::{BranchNameRecord, BranchRecord, DatabaseNameRecord, DatabaseRecord};
use branchline_types::{BranchId, Error, Result};

use crate::api::WRITES_BRANCH;
use crate::controller::Controller;
use crate::endpoints::{WRITES_ENDPOINT, find_endpoint, wait_for_settled_writes};

const MAX_NAME_BYTES: usize = 63;

/// Valid names need no escaping in URIs, paths, metadata keys or PostgreSQL startup options.
pub fn validate_name(kind: &str, name: &str) -> Result<()> {
    let has_valid_start = name.starts_with(|character: char| character.is_ascii_alphanumeric());
    let has_valid_bytes = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if has_valid_start && has_valid_bytes && name.len() <= MAX_NAME_BYTES {
        return Ok(());
    }
    Err(Error::invalid_input(format!(
        "{kind} name {name:?} is invalid: use 1 to {MAX_NAME_BYTES} ASCII letters, digits, '-', '_' or '.', \
         starting with a letter or digit"
    )))
}

pub async fn find_database(controller: &Controller, name: &str) -> Result<Versioned<DatabaseRecord>> {
    validate_name("database", name)?;
    let database = match controller.metadata.get_record::<DatabaseNameRecord>(&name.to_owned()).await? {
        Some(record) => controller.metadata.get_record(&record.id).await?,
        None => None,
    };
    database.ok_or_else(|| Error::not_found(format!("database {name} does not exist; see `branchline database list`")))
}

/// Returns a branch that is not deleted. `name` may be [`WRITES_BRANCH`], which waits for the outcome of a pending move.
pub async fn find_branch(
    controller: &Controller,
    database: &DatabaseRecord,
    name: &str,
) -> Result<Versioned<BranchRecord>> {
    if name == WRITES_BRANCH {
        return get_live_branch(controller, wait_for_settled_writes(controller, database).await?.branch).await;
    }
    validate_name("branch", name)?;
    let branch = match controller.metadata.get_record::<BranchNameRecord>(&(database.id, name.to_owned())).await? {
        Some(record) => controller.metadata.get_record::<BranchRecord>(&record.id).await?,
        None => None,
    };
    branch.filter(|branch| branch.deleted_at.is_none()).ok_or_else(|| {
        Error::not_found(format!("branch {0}/{name} does not exist; see `branchline branch list {0}`", database.name))
    })
}

/// Like [`find_branch`], for a request that only reports. During a pending move, [`WRITES_BRANCH`] is still its source.
pub async fn find_branch_without_waiting(
    controller: &Controller,
    database: &DatabaseRecord,
    name: &str,
) -> Result<Versioned<BranchRecord>> {
    if name != WRITES_BRANCH {
        return find_branch(controller, database, name).await;
    }
    get_live_branch(controller, find_endpoint(controller, database, WRITES_ENDPOINT).await?.get_settled_branch()).await
}

/// Returns the cached name of a branch, for a message.
pub fn get_branch_name(controller: &Controller, id: BranchId) -> String {
    controller.branches.get_record(&id).map_or(id.to_string(), |record| record.name.clone())
}

/// Returns `NotFound` if the branch or its database is deleted.
pub async fn get_live_branch(controller: &Controller, id: BranchId) -> Result<Versioned<BranchRecord>> {
    let database = id.get_database();
    let (branch, database) = tokio::try_join!(
        controller.metadata.get_record::<BranchRecord>(&id),
        controller.metadata.get_record::<DatabaseRecord>(&database)
    )?;
    branch
        .filter(|branch| branch.deleted_at.is_none() && database.is_some_and(|database| database.deleted_at.is_none()))
        .ok_or_else(|| Error::not_found(format!("branch {id} was deleted")))
}
