//! Validation and look-up of the names that users choose.

use std::time::Duration;

use branchline_gateway::WRITES_ENDPOINT;
use branchline_metadata::records::{
    BranchNameRecord, BranchRecord, DatabaseNameRecord, DatabaseRecord, EndpointRecord, NodeRecord,
};
use branchline_metadata::{Record, Versioned};
use branchline_types::{BranchId, DatabaseId, Error, NodeName, Result};

use crate::api::{BRANCH_ID_SEPARATOR, NAME_RULE, WRITES_BRANCH};
use crate::controller::Controller;

const MAX_NAME_BYTES: usize = 63;
/// How long after its commit deadline requests wait for a move.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Valid names need no escaping in URIs, paths, metadata keys or PostgreSQL startup options.
pub fn validate_name(kind: &str, name: &str) -> Result<()> {
    let has_valid_start = name.starts_with(|character: char| character.is_ascii_alphanumeric());
    let has_valid_bytes = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if has_valid_start && has_valid_bytes && name.len() <= MAX_NAME_BYTES {
        return Ok(());
    }
    Err(Error::invalid_input(format!("{kind} name {name:?} is invalid: {NAME_RULE}")))
}

pub async fn find_database(controller: &Controller, name: &str) -> Result<Versioned<DatabaseRecord>> {
    validate_name("database", name)?;
    let database = match controller.metadata.get_record::<DatabaseNameRecord>(&name.to_owned()).await? {
        Some(record) => controller.metadata.get_record(&record.id).await?,
        None => None,
    };
    database.ok_or_else(|| Error::not_found(format!("database {name} does not exist; see `branchline database list`")))
}

pub fn remove_branch_id(name: &str) -> &str {
    name.split_once(BRANCH_ID_SEPARATOR).map_or(name, |(plain_name, _)| plain_name)
}

/// Returns a branch that is not deleted. `name` may be `NAME@ID`, or [`WRITES_BRANCH`], which waits for the outcome of a pending move.
pub async fn find_branch(
    controller: &Controller,
    database: &DatabaseRecord,
    name: &str,
) -> Result<Versioned<BranchRecord>> {
    if name == WRITES_BRANCH {
        return get_live_branch(controller, wait_for_settled_writes(controller, database).await?.branch).await;
    }
    let plain_name = remove_branch_id(name);
    validate_name("branch", plain_name)?;
    let key = (database.id, plain_name.to_owned());
    let mut deleted_id = None;
    // A reset between the two reads gives the name to another branch.
    while let Some(record) = controller.metadata.get_record::<BranchNameRecord>(&key).await?
        && deleted_id != Some(record.id)
    {
        match controller.metadata.get_record::<BranchRecord>(&record.id).await? {
            Some(branch) if name != plain_name && name != format_name_with_id(&branch) => break,
            Some(branch) if branch.deleted_at.is_none() => return Ok(branch),
            _ => deleted_id = Some(record.id),
        }
    }
    Err(Error::not_found(format!("branch {0}/{name} does not exist; see `branchline branch list {0}`", database.name)))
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
    let Some((branch, database)) = branch.zip(database) else {
        return Err(Error::not_found(format!("branch {id} was deleted")));
    };
    let cause = match (branch.deleted_at, branch.expires_at) {
        (None, _) if database.deleted_at.is_none() => return Ok(branch),
        (Some(deleted_at), Some(expires_at)) if expires_at <= deleted_at => {
            format!(", because it expired at {expires_at}")
        }
        _ if is_replaced(controller, &branch) => {
            ", because a reset or --replace has replaced it; connect again".to_owned()
        }
        _ => String::new(),
    };
    Err(Error::not_found(format!("branch {}/{} was deleted{cause}", database.name, branch.name)))
}

fn is_replaced(controller: &Controller, branch: &BranchRecord) -> bool {
    let branches = controller.branches.list_records(&branch.id.get_database());
    branches.iter().any(|other| {
        other.deleted_at.is_none() && other.id != branch.id && other.original_id == Some(branch.get_original_id())
    })
}

/// Returns the branch `id`, or the one that resets have put in its place.
pub async fn find_live_successor(
    controller: &Controller,
    database: &DatabaseRecord,
    id: BranchId,
) -> Result<Versioned<BranchRecord>> {
    let previous = controller.metadata.get_required::<BranchRecord>(&id).await?;
    if previous.deleted_at.is_none() {
        return Ok(previous);
    }
    if previous.is_internal() {
        return Err(Error::not_found(format!("that version of template {} was deleted", previous.get_display_name())));
    }
    let current = find_branch(controller, database, &previous.name).await?;
    let is_successor = current.get_original_id() == previous.get_original_id();
    is_successor.then_some(current).ok_or_else(|| Error::not_found(format!("branch {} was deleted", previous.name)))
}

pub async fn find_endpoint(
    controller: &Controller,
    database: &DatabaseRecord,
    name: &str,
) -> Result<Versioned<EndpointRecord>> {
    validate_name("endpoint", name)?;
    controller.metadata.get_record(&(database.id, name.to_owned())).await?.ok_or_else(|| {
        Error::not_found(format!(
            "database {0} has no endpoint {name}; see `branchline endpoint list {0}`",
            database.name
        ))
    })
}

/// Waits until the leader has completed or reverted a pending move of `writes`.
pub async fn wait_for_settled_writes(
    controller: &Controller,
    database: &DatabaseRecord,
) -> Result<Versioned<EndpointRecord>> {
    loop {
        let current = find_endpoint(controller, database, WRITES_ENDPOINT).await?;
        let Some(transfer) = current.get_pending_transfer() else { return Ok(current) };
        if current.commit_deadline.is_none_or(|deadline| deadline + TRANSFER_TIMEOUT < controller.clock.get_time()) {
            let [source, target] = [transfer.source, current.branch].map(|id| get_branch_name(controller, id));
            return Err(Error::unavailable(format!(
                "the move of writes from {0}/{source} to {0}/{target} has not ended; wait for it, or name a branch",
                database.name
            )));
        }
        let change = controller.endpoints.wait_until(|endpoints| {
            endpoints.get_record(&current.get_key()).filter(|cached| cached.revision > current.revision)
        });
        tokio::time::timeout(POLL_INTERVAL, change).await.ok();
    }
}

pub async fn find_node(controller: &Controller, name: &str) -> Result<Versioned<NodeRecord>> {
    let node = controller.metadata.get_record(&NodeName::from(name)).await?;
    node.ok_or_else(|| Error::not_found(format!("node {name} does not exist; see `branchline node list`")))
}

pub fn format_database(controller: &Controller, id: DatabaseId) -> String {
    controller.databases.get_record(&id).map_or_else(|| id.to_string(), |database| database.name.clone())
}

pub fn format_branch(controller: &Controller, id: BranchId) -> String {
    format!("{}/{}", format_database(controller, id.get_database()), get_branch_name(controller, id))
}

pub type DatabaseNames = std::collections::HashMap<DatabaseId, String>;

/// Returns the database `name`, or else all that are ready and not deleted.
pub async fn select_databases(controller: &Controller, name: Option<&str>) -> Result<DatabaseNames> {
    let mut databases = match name {
        Some(name) => vec![find_database(controller, name).await?],
        None => controller.metadata.list_known_records::<DatabaseRecord>(&()).await?,
    };
    databases.retain(|database| database.is_ready && database.deleted_at.is_none());
    Ok(databases.into_iter().map(|database| (database.id, database.value.name)).collect())
}

pub fn format_name_with_id(branch: &BranchRecord) -> String {
    format!("{}{BRANCH_ID_SEPARATOR}{:016x}", branch.name, branch.id.get_number())
}
