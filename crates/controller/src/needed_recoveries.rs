//! Finds the branches that cannot start until log servers return, or an operator accepts the loss of commits.

use std::collections::HashMap;
use std::time::Duration;

use branchline_metadata::records::{BranchRecord, DatabaseRecord};
use branchline_types::{BranchId, Error, Result};
use futures::{StreamExt, TryStreamExt, stream};

use crate::api::{Branch, NeededRecovery};
use crate::branches::build_tombstone;
use crate::controller::Controller;
use crate::names::{find_branch, find_database};

const MAX_CONCURRENT_CHECKS: usize = 64;
/// Silent log servers must not delay the description of a branch for long.
const DESCRIPTION_TIMEOUT: Duration = Duration::from_millis(500);

/// A stopped branch whose WAL is archived needs no call.
async fn needs_recovery(controller: &Controller, branch: &BranchRecord) -> Result<bool> {
    match controller.log.get_logs().get_record(&branch.id) {
        Some(log) if !branch.has_lost_history() => controller.log.needs_recovery(&log).await,
        _ => Ok(false),
    }
}

/// Sets `needs_recovery` for those of `views` that have no running server.
pub async fn mark_branches(controller: &Controller, database: &DatabaseRecord, views: &mut [Branch]) {
    let branches = controller.branches.list_records(&database.id);
    let branches: HashMap<_, _> =
        branches.iter().map(|branch| ((branch.name.clone(), branch.created_at), branch)).collect();
    let branches = &branches;
    let checks = stream::iter(views).for_each_concurrent(MAX_CONCURRENT_CHECKS, |view| async move {
        if let (None, Some(branch)) = (&view.compute, branches.get(&(view.name.clone(), view.created_at))) {
            view.needs_recovery = needs_recovery(controller, branch).await == Ok(true);
        }
    });
    tokio::time::timeout(DESCRIPTION_TIMEOUT, checks).await.ok();
}

/// Cleanup and drains need the logs of deleted databases too.
pub async fn list_branches(controller: &Controller) -> Result<Vec<NeededRecovery>> {
    let databases = controller.metadata.list_known_records::<DatabaseRecord>(&()).await?;
    let databases: HashMap<_, _> =
        databases.iter().filter(|database| database.is_ready).map(|database| (database.id, database)).collect();
    let mut branches = controller.metadata.list_known_records::<BranchRecord>(&()).await?;
    branches.retain(|branch| databases.contains_key(&branch.id.get_database()));
    branches.sort_by_key(|branch| (&databases[&branch.id.get_database()].name, branch.ancestry.len()));
    let checks = stream::iter(branches).map(|branch| async {
        let (database, branch) = (databases[&branch.id.get_database()], branch);
        let name = if can_have_clients(database, &branch) {
            branch.name.clone()
        } else {
            format!("{}@{}", branch.name, branch.id)
        };
        let needed = NeededRecovery { database: database.name.clone(), branch: name };
        Ok(Vec::from_iter(needs_recovery(controller, &branch).await?.then_some(needed)))
    });
    checks.buffered(MAX_CONCURRENT_CHECKS).try_concat().await
}

/// No name selects any other branch.
pub fn can_have_clients(database: &DatabaseRecord, branch: &BranchRecord) -> bool {
    database.deleted_at.is_none() && branch.deleted_at.is_none() && !branch.is_internal() && !branch.is_schema_copy()
}

/// Accepts each pair of names that `list_branches` can return.
pub async fn find_listed_branch(
    controller: &Controller,
    database_name: &str,
    name: &str,
) -> Result<(DatabaseRecord, BranchId)> {
    let Some(id) = name.rsplit_once('@').and_then(|(_, id)| id.parse::<BranchId>().ok()) else {
        let database = find_database(controller, database_name).await?.value;
        let id = find_branch(controller, &database, name).await?.id;
        return Ok((database, id));
    };
    let database = controller.metadata.get_record::<DatabaseRecord>(&id.get_database()).await?;
    let branch = controller.metadata.get_record::<BranchRecord>(&id).await?;
    match database.filter(|database| database.name == database_name && branch.is_some()) {
        Some(database) => Ok((database.value, id)),
        None => Err(Error::not_found(format!("branch {database_name}/{name} does not exist"))),
    }
}

/// If `branch` needs a recovery, it deletes the copies that a running `branch diff` or masking has made of it, and a
/// `branch` that is such a copy. They may need the lost commits, and no command can delete them.
pub async fn delete_temporary_copies(
    controller: &Controller,
    database: &DatabaseRecord,
    branch: &BranchRecord,
) -> Result<()> {
    for copy in controller.metadata.list_known_records::<BranchRecord>(&database.id).await? {
        let is_dependent = copy.id == branch.id || copy.ancestry.iter().any(|fork| fork.branch == branch.id);
        if is_dependent
            && copy.is_temporary_copy()
            && copy.deleted_at.is_none()
            && needs_recovery(controller, branch).await?
        {
            let deletion = controller.metadata.commit_transaction(build_tombstone(controller, database, &copy).await?);
            deletion.await?.ok_or_else(|| Error::unavailable(format!("branch {} has changed meanwhile", copy.id)))?;
        }
    }
    Ok(())
}
