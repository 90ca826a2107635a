//! Finds the branches that cannot start until log servers return, or an operator accepts the loss of commits.

use std::time::Duration;

use branchline_metadata::records::{BranchRecord, DatabaseRecord};
use branchline_types::{BranchId, Result};
use futures::{StreamExt, TryStreamExt, stream};

use crate::api::{Branch, NeededRecovery};
use crate::controller::Controller;
use crate::names::DatabaseNames;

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
    let branches: std::collections::HashMap<_, _> =
        branches.iter().map(|branch| ((branch.name.clone(), branch.created_at), branch)).collect();
    let branches = &branches;
    let checks = stream::iter(views).for_each_concurrent(MAX_CONCURRENT_CHECKS, |view| async move {
        if let (None, Some(branch)) = (&view.compute, branches.get(&(view.name.clone(), view.created_at))) {
            view.needs_recovery = needs_recovery(controller, branch).await == Ok(true);
        }
    });
    tokio::time::timeout(DESCRIPTION_TIMEOUT, checks).await.ok();
}

pub async fn list_branches(controller: &Controller, databases: &DatabaseNames) -> Result<Vec<NeededRecovery>> {
    let mut branches = controller.metadata.list_known_records::<BranchRecord>(&()).await?;
    branches.retain(|branch| databases.contains_key(&branch.id.get_database()));
    branches.sort_by_key(|branch| (&databases[&branch.id.get_database()], branch.ancestry.len()));
    let checks = stream::iter(branches).map(|branch| async move {
        // Cleanup needs the log of a deleted branch too, whose name can be another's.
        let name =
            if branch.deleted_at.is_some() { format!("{}@{}", branch.name, branch.id) } else { branch.name.clone() };
        let needed = NeededRecovery { database: databases[&branch.id.get_database()].clone(), branch: name };
        Ok(Vec::from_iter(needs_recovery(controller, &branch).await?.then_some(needed)))
    });
    checks.buffered(MAX_CONCURRENT_CHECKS).try_concat().await
}

/// Returns the deleted branch that `name` stands for, if `list_branches` can have returned it for one.
pub async fn find_deleted_branch(
    controller: &Controller,
    database: &DatabaseRecord,
    name: &str,
) -> Result<Option<BranchRecord>> {
    let id = name.rsplit_once('@').and_then(|(_, id)| id.parse::<BranchId>().ok());
    let Some(id) = id.filter(|id| id.get_database() == database.id) else { return Ok(None) };
    let branch = controller.metadata.get_record::<BranchRecord>(&id).await?;
    Ok(branch.map(|branch| branch.value).filter(|branch| branch.deleted_at.is_some()))
}
