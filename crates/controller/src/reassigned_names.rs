//! Names that several branches have had, after a reset, a replacement, or a deletion and a creation.

use std::cmp::Reverse;
use std::sync::Arc;

use branchline_metadata::records::{BranchRecord, DatabaseRecord};
use branchline_metadata::{Transaction, Versioned};
use branchline_types::{BranchId, Error, ErrorKind, ForkPoint, Result};

use crate::api::{BRANCH_ID_SEPARATOR, Target};
use crate::controller::Controller;
use crate::targets;

/// An XID or an LSN is compared on this many of the latest predecessors.
const MAX_COMPARED_COUNT: usize = 4;

/// Returns the earlier branches with the name of `branch`, newest first. One may have been undeleted under another name.
fn list_predecessors(controller: &Controller, branch: &BranchRecord) -> Vec<Arc<Versioned<BranchRecord>>> {
    let mut records = controller.branches.list_records(&branch.id.get_database());
    records.retain(|other| {
        let has_had_name = other.name == branch.name || Some(other.get_original_id()) == branch.original_id;
        has_had_name && other.created_at < branch.created_at && !other.is_internal() && !other.has_lost_history()
    });
    records.sort_by_key(|other| Reverse(other.created_at));
    records
}

/// Refuses a `target` that meant another state on an earlier branch with the name of `branch`. On `branch` it is `fork`.
///
/// An XID or an LSN of the branch's own log is accepted, because every successor reuses those of its predecessors.
pub async fn check_target(
    controller: &Controller,
    database: &DatabaseRecord,
    branch: &BranchRecord,
    target: Target,
    fork: &ForkPoint,
) -> Result<()> {
    let is_earlier = match target {
        Target::Head | Target::Now => false,
        Target::Time(time) => time < branch.created_at,
        Target::Lsn(lsn) => branch.find_log(lsn) != branch.id,
        Target::BeforeXid(xid) => return check_xid(controller, database, branch, xid).await,
    };
    if !is_earlier {
        return Ok(());
    }
    let mut predecessors = list_predecessors(controller, branch);
    if let Target::Time(time) = target {
        // Before its creation, a branch has its source's history. That counts for the first of a series of resets.
        predecessors.retain(|other| {
            (other.created_at <= time || Some(other.id) == branch.original_id)
                && other.deleted_at.is_none_or(|deleted_at| time < deleted_at)
        });
        if predecessors.is_empty() && branch.original_id.is_some() {
            return Err(build_refusal(controller, database, branch, target, None));
        }
    }
    for predecessor in predecessors.iter().take(MAX_COMPARED_COUNT) {
        let is_equal =
            match (Box::pin(targets::resolve_target(controller, database, predecessor, target)).await, target) {
                // Records without a commit can follow the last one, so the LSNs can differ.
                (Ok(ancestry), Target::Time(_)) => ancestry[0].position.commit_time == fork.position.commit_time,
                (Ok(ancestry), _) => ancestry[0] == *fork,
                (Err(error), Target::Lsn(_)) if error.kind == ErrorKind::Refused => true,
                (Err(error), _) if error.kind == ErrorKind::Refused => false,
                (Err(error), _) => return Err(error),
            };
        if !is_equal {
            return Err(build_refusal(controller, database, branch, target, Some(predecessor)));
        }
    }
    Ok(())
}

/// Refuses an `xid` whose commit `branch` has inherited, if an earlier branch with its name has another commit with it.
pub async fn check_xid(
    controller: &Controller,
    database: &DatabaseRecord,
    branch: &BranchRecord,
    xid: u64,
) -> Result<()> {
    let predecessors = list_predecessors(controller, branch);
    if predecessors.is_empty() {
        return Ok(());
    }
    let commit = targets::find_commit(controller, database, branch, xid).await?;
    let Some(lsn) = commit.map(|commit| commit.end.lsn).filter(|lsn| branch.find_log(*lsn) != branch.id) else {
        return Ok(());
    };
    for predecessor in predecessors.iter().take(MAX_COMPARED_COUNT) {
        let other_lsn = match Box::pin(targets::find_commit(controller, database, predecessor, xid)).await {
            Err(error) if error.kind == ErrorKind::Refused => None,
            result => result?.map(|commit| commit.end.lsn),
        };
        if other_lsn
            .is_some_and(|other_lsn| (predecessor.find_log(other_lsn), other_lsn) != (branch.find_log(lsn), lsn))
        {
            return Err(build_refusal(controller, database, branch, Target::BeforeXid(xid), Some(predecessor)));
        }
    }
    Ok(())
}

fn build_refusal(
    controller: &Controller,
    database: &DatabaseRecord,
    branch: &BranchRecord,
    target: Target,
    predecessor: Option<&BranchRecord>,
) -> Error {
    let path = format!("{}/{}", database.name, branch.name);
    let hint = match predecessor {
        None => "the earlier branch no longer exists".to_owned(),
        Some(earlier) if earlier.deleted_at.is_none() || has_had_writes(controller, earlier.id) => {
            format!("the earlier branch is {}/{}", database.name, format_unique_name(controller, earlier))
        }
        Some(_) => format!("`branchline branch undelete {path} --as NAME` returns the earlier branches, newest first"),
    };
    Error::refused(format!(
        "branch {path} got its name at {}, and the state {target} differs on the branch that had that name before; {hint}",
        branch.created_at
    ))
}

pub fn has_had_writes(controller: &Controller, branch: BranchId) -> bool {
    controller
        .writes_periods
        .list_records(&branch.get_database())
        .iter()
        .any(|period| period.branches.contains(&branch))
}

/// Tells whether `branch` is deleted, and its name can mean another branch.
pub fn has_ambiguous_name(controller: &Controller, branch: &BranchRecord) -> bool {
    let is_namesake = |other: &Arc<Versioned<BranchRecord>>| other.id != branch.id && other.name == branch.name;
    branch.deleted_at.is_some() && controller.branches.list_records(&branch.id.get_database()).iter().any(is_namesake)
}

pub fn format_name_with_id(branch: &BranchRecord) -> String {
    format!("{}{BRANCH_ID_SEPARATOR}{:016x}", branch.name, branch.id.get_number())
}

/// Returns a name that selects the history of `branch`, which is live or has had `writes`.
pub fn format_unique_name(controller: &Controller, branch: &BranchRecord) -> String {
    if has_ambiguous_name(controller, branch) { format_name_with_id(branch) } else { branch.name.clone() }
}

/// A child finds the successor of its parent by name. So before `renamed` gets another name, the children of its series of
/// resets get the latest branch of that series as their parent. `branches` has all records with the name of `renamed`.
pub async fn reparent_children(
    controller: &Controller,
    renamed: &BranchRecord,
    branches: &[Versioned<BranchRecord>],
) -> Result<()> {
    let series: Vec<_> =
        branches.iter().filter(|branch| branch.get_original_id() == renamed.get_original_id()).collect();
    let Some(latest) = series.iter().max_by_key(|branch| (branch.deleted_at.is_none(), branch.created_at)) else {
        return Ok(());
    };
    let is_replaced = |id: BranchId| id != latest.id && series.iter().any(|branch| branch.id == id);
    loop {
        let mut children = controller.metadata.list_records::<BranchRecord>(&renamed.id.get_database()).await?;
        children.retain(|child| child.id != latest.id && child.parent.is_some_and(is_replaced));
        if children.is_empty() {
            return Ok(());
        }
        for child in &children {
            let record = BranchRecord { parent: Some(latest.id), ..child.value.clone() };
            controller
                .metadata
                .commit_transaction(Transaction::new().require_unchanged(child).put_record(&record))
                .await?;
        }
    }
}
