//! Names that several branches have had, after a reset, a replacement, or a deletion and a creation.

use std::cmp::Reverse;
use std::sync::Arc;

use branchline_metadata::records::{BranchRecord, DatabaseRecord};
use branchline_metadata::{Transaction, Versioned};
use branchline_types::{BranchId, Error, ErrorKind, ForkPoint, Lsn, Result};

use crate::api::Target;
use crate::controller::Controller;
use crate::names::format_name_with_id;
use crate::targets;

/// A target that can differ on more predecessors is refused without a comparison.
const MAX_COMPARED_COUNT: usize = 8;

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

/// Returns the predecessors whose WAL at `lsn` is not that of `branch`. Every successor reuses their LSNs and XIDs, so it
/// refuses `target` if not all of them can be compared.
fn list_diverged_predecessors(
    controller: &Controller,
    database: &DatabaseRecord,
    branch: &BranchRecord,
    target: Target,
    lsn: Lsn,
) -> Result<Vec<Arc<Versioned<BranchRecord>>>> {
    let mut predecessors = list_predecessors(controller, branch);
    let now = controller.clock.get_time();
    let is_purged = |original_id| {
        database.get_undelete_deadline(branch.created_at) < now
            || !predecessors.iter().any(|other| other.id == original_id)
    };
    if branch.find_log(lsn) == branch.id
        && branch.created_at > targets::get_oldest_restorable_time(database, now)
        && branch.original_id.is_some_and(is_purged)
    {
        return Err(build_refusal(controller, database, branch, target, None));
    }
    // One that has another name, and has stayed deleted since `branch` exists, never had this name: `branch` was renamed.
    let has_had_name = |other: &BranchRecord| {
        other.name == branch.name || other.deleted_at.is_none_or(|deleted_at| deleted_at > branch.created_at)
    };
    predecessors.retain(|other| has_had_name(other) && other.find_log(lsn) != branch.find_log(lsn));
    if predecessors.len() > MAX_COMPARED_COUNT {
        return Err(build_refusal(controller, database, branch, target, Some(&predecessors[0])));
    }
    Ok(predecessors)
}

/// Refuses a `target` that meant another state on an earlier branch with the name of `branch`. On `branch` it is `fork`.
pub async fn check_target(
    controller: &Controller,
    database: &DatabaseRecord,
    branch: &BranchRecord,
    target: Target,
    fork: &ForkPoint,
) -> Result<()> {
    let predecessors = match target {
        Target::Head | Target::Now => return Ok(()),
        Target::BeforeXid(xid) => return check_xid(controller, database, branch, xid).await,
        Target::Lsn(lsn) => list_diverged_predecessors(controller, database, branch, target, lsn)?,
        Target::Time(time) if time >= branch.created_at => return Ok(()),
        Target::Time(time) => {
            let mut predecessors = list_predecessors(controller, branch);
            // Before its creation, a branch has its source's history. That counts for the first of a series of resets.
            predecessors.retain(|other| {
                (other.created_at <= time || Some(other.id) == branch.original_id)
                    && other.deleted_at.is_none_or(|deleted_at| time < deleted_at)
            });
            if predecessors.is_empty() && branch.original_id.is_some() {
                return Err(build_refusal(controller, database, branch, target, None));
            }
            predecessors
        }
    };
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

/// Refuses `xid` if an earlier branch with the name of `branch` has another commit with it.
pub async fn check_xid(
    controller: &Controller,
    database: &DatabaseRecord,
    branch: &BranchRecord,
    xid: u64,
) -> Result<()> {
    if !has_predecessor(controller, branch) {
        return Ok(());
    }
    let Some(commit) = targets::find_commit(controller, database, branch, xid).await? else { return Ok(()) };
    let target = Target::BeforeXid(xid);
    for predecessor in list_diverged_predecessors(controller, database, branch, target, commit.end.lsn)? {
        match Box::pin(targets::find_commit(controller, database, &predecessor, xid)).await {
            Ok(Some(_)) => return Err(build_refusal(controller, database, branch, target, Some(&predecessor))),
            Err(error) if error.kind != ErrorKind::Refused => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

fn has_predecessor(controller: &Controller, branch: &BranchRecord) -> bool {
    branch.original_id.is_some() || !list_predecessors(controller, branch).is_empty()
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
        "branch {path} got its name at {}, and the state {target} can differ on a branch that had that name before; \
        the current branch is {}/{}, and {hint}",
        branch.created_at,
        database.name,
        format_name_with_id(branch)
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

/// Returns a name that selects the history of `branch`, which is live or has had `writes`.
pub fn format_unique_name(controller: &Controller, branch: &BranchRecord) -> String {
    let is_reassigned = branch.deleted_at.is_none() && has_predecessor(controller, branch);
    if is_reassigned || has_ambiguous_name(controller, branch) {
        format_name_with_id(branch)
    } else {
        branch.name.clone()
    }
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
