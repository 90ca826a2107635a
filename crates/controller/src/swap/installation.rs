//! Changes the PostgreSQL installation of every server that starts from now on.

use std::path::PathBuf;

use branchline_metadata::records::{
    BranchRecord, CollationChangeRecord, InstallationRecord, NodeRole, RequirementsRecord,
};
use branchline_metadata::{Transaction, Versioned};
use branchline_rpc::calls::agent::CheckInstallation;
use branchline_types::{Error, Result, ResultExt};
use futures::future::try_join_all;

use super::PREPARATION_TIMEOUT;
use crate::api::Installation;
use crate::controller::Controller;
use crate::dependencies::list_agents;
use crate::dependency_checks::{Destinations, accept_collation_versions};
use crate::records::RequestRecord;
use crate::request::RequestId;

const COMPLETION_STEP: &str = "installation";
/// etcd allows 1.5 MiB in a transaction, and a branch's record grows with its ancestry.
const MAX_BATCH_BYTES: usize = 1 << 20;

pub async fn get_default_installation(controller: &Controller) -> Result<Option<PathBuf>> {
    Ok(controller.metadata.get_record::<InstallationRecord>(&()).await?.map(|record| record.value.postgres_directory))
}

fn is_outdated(controller: &Controller, installation: &Installation, branch: &BranchRecord) -> bool {
    let database = controller.databases.get_record(&branch.id.get_database());
    let is_selected = |names: &Vec<String>| {
        database.is_some_and(|database| database.deleted_at.is_none() && names.contains(&database.name))
    };
    installation.databases.as_ref().is_none_or(is_selected)
        && branch.postgres_directory.as_ref() != Some(&installation.postgres_directory)
}

/// A stopped branch can start on any compute agent, so each of them must accept the installation.
async fn check_agents(controller: &Controller, installation: &Installation) -> Result<()> {
    let request = CheckInstallation { directory: installation.postgres_directory.clone() };
    let nodes = controller.nodes.list_records(&());
    let checks = nodes.iter().filter(|node| node.is_eligible_for(NodeRole::ComputeAgent)).map(|node| async {
        controller.call_node(&node.name, &request, PREPARATION_TIMEOUT).await.add_context(|| &node.name)
    });
    try_join_all(checks).await.map(drop)
}

/// Returns `Refused` if a branch, running or stopped, would lose a library or change a collation on every host.
async fn check_default_installation(controller: &Controller, installation: &Installation) -> Result<()> {
    let directory = Some(installation.postgres_directory.as_path());
    let is_live = |branch: &BranchRecord| {
        let database = controller.databases.get_record(&branch.id.get_database());
        branch.deleted_at.is_none() && database.is_some_and(|database| database.deleted_at.is_none())
    };
    let branches = controller.branches.list_records(&());
    let outdated_branches = branches.iter().filter(|branch| is_outdated(controller, installation, branch));
    let (live_branches, deleted_branches): (Vec<_>, Vec<_>) = outdated_branches.partition(|branch| is_live(branch));
    let live_ids: Vec<_> = live_branches.iter().map(|branch| branch.id).collect();
    let accepts_collation_change = installation.accept_collation_change;
    let destinations =
        Destinations { hosts: &list_agents(controller), postgres_directory: directory, accepts_collation_change };
    destinations.check_branches(controller, &live_ids).await?;
    destinations
        .check_deleted_branches(controller, deleted_branches.iter().map(|branch| &branch.value).collect())
        .await?;
    check_agents(controller, installation).await
}

/// Returns the records that let the stopped ones of `branches` start with the collation versions of `installation`, if it accepts
/// them. A running branch needs its swap, and one without a record inherits the result.
async fn accept_stopped_branches(
    controller: &Controller,
    installation: &Installation,
    branches: &[Versioned<BranchRecord>],
) -> Result<Vec<RequirementsRecord>> {
    let mut records = Vec::new();
    let Some(node) = list_agents(controller).pop().filter(|_| installation.accept_collation_change) else {
        return Ok(records);
    };
    for branch in branches {
        if controller.dependencies.requirements.get_record(&branch.id).is_some()
            && controller.computes.get_record(&branch.id).is_none()
        {
            let directory = Some(installation.postgres_directory.as_path());
            records.extend(accept_collation_versions(controller, branch, &node, directory).await?);
        }
    }
    Ok(records)
}

pub async fn set_default_installation(
    controller: &Controller,
    request: &RequestId,
    installation: &Installation,
) -> Result<()> {
    // A delayed attempt must not undo a later request, so each write requires that this one is incomplete.
    let begin_transaction =
        || Transaction::new().require_absent::<RequestRecord>(&request.build_step_key(COMPLETION_STEP));
    let is_complete = async || Ok::<_, Error>(request.load_outcome::<()>(controller, COMPLETION_STEP).await?.is_some());
    if is_complete().await? {
        return Ok(());
    }
    check_default_installation(controller, installation).await?;
    if installation.dry_run {
        return Ok(());
    }
    let directory = &installation.postgres_directory;
    // Each round also finds the branches that inherited the old installation during the previous one.
    while !is_complete().await? {
        if installation.databases.is_none() {
            let record = InstallationRecord { postgres_directory: directory.to_owned() };
            if request.commit_transaction(controller, begin_transaction().put_record(&record)).await?.is_none() {
                continue;
            }
        }
        let mut branches = controller.metadata.list_records::<BranchRecord>(&()).await?;
        branches.retain(|branch| is_outdated(controller, installation, branch));
        let sizes = branches.iter().map(|branch| serde_json::to_vec(&branch.value).map_or(0, |bytes| bytes.len()));
        let Some(max_bytes) = sizes.max() else {
            return request.commit_once(controller, COMPLETION_STEP, || async { Ok((Transaction::new(), ())) }).await;
        };
        for record in accept_stopped_branches(controller, installation, &branches).await? {
            let change = CollationChangeRecord { database: record.branch.get_database() };
            let transaction = begin_transaction().require_present::<BranchRecord>(&record.branch);
            request.commit_transaction(controller, transaction.put_record(&record).put_record(&change)).await?;
        }
        let batch_size = MAX_BATCH_BYTES / (max_bytes + directory.as_os_str().len());
        for batch in branches.chunks(batch_size.clamp(1, Transaction::MAX_OPERATION_COUNT / 2)) {
            let transaction = batch.iter().fold(begin_transaction(), |transaction, branch| {
                let record = BranchRecord { postgres_directory: Some(directory.to_owned()), ..branch.value.clone() };
                transaction.require_unchanged(branch).put_record(&record)
            });
            request.commit_transaction(controller, transaction).await?;
        }
    }
    Ok(())
}
