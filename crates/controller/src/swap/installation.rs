//! Changes the PostgreSQL installation of every server that starts from now on.

use std::path::PathBuf;

use branchline_metadata::Transaction;
use branchline_metadata::records::{BranchRecord, InstallationRecord, NodeRole};
use branchline_rpc::calls::agent::CheckInstallation;
use branchline_types::{Result, ResultExt};
use futures::future::try_join_all;

use super::PREPARATION_TIMEOUT;
use crate::api::Installation;
use crate::controller::Controller;
use crate::dependencies::list_agents;
use crate::dependency_checks::Destinations;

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
pub async fn check_default_installation(controller: &Controller, installation: &Installation) -> Result<()> {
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

/// Call it after `check_default_installation`.
pub async fn set_default_installation(controller: &Controller, installation: &Installation) -> Result<()> {
    let directory = &installation.postgres_directory;
    let metadata = &controller.metadata;
    if installation.databases.is_none() {
        metadata.put_record(&InstallationRecord { postgres_directory: directory.to_owned() }).await?;
    }
    // Each round also finds the branches that inherited the old installation during the previous one.
    loop {
        let mut branches = metadata.list_records::<BranchRecord>(&()).await?;
        branches.retain(|branch| is_outdated(controller, installation, branch));
        if branches.is_empty() {
            return Ok(());
        }
        for batch in branches.chunks(Transaction::MAX_OPERATION_COUNT / 2) {
            let transaction = batch.iter().fold(Transaction::new(), |transaction, branch| {
                let record = BranchRecord { postgres_directory: Some(directory.to_owned()), ..branch.value.clone() };
                transaction.require_unchanged(branch).put_record(&record)
            });
            metadata.commit_transaction(transaction).await?;
        }
    }
}
