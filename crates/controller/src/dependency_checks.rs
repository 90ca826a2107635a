//! Refuses a planned change that would lose a library or change a collation. It asks the server and the hosts.
//!
//! A record never proves that a dependency is unused, so a branch whose catalogs were not read changes its installation only if
//! the new one provides all that the old one does.

use std::collections::BTreeMap;
use std::path::Path;

use branchline_metadata::records::{BranchRecord, CollationChangeRecord, ComputeRecord, RequirementsRecord};
use branchline_rpc::calls::dependencies::{
    DEPENDENCY_CALL_TIMEOUT, ListRequirements, PresumeRequirements, ProbeDependencies,
};
use branchline_types::dependencies::{Dependency, HostVersions, Requirement, check_host, list_dependencies};
use branchline_types::{BranchId, Error, ErrorKind, NodeName, Result, ResultExt};
use futures::future::join_all;

use crate::computes;
use crate::controller::Controller;
use crate::dependencies::list_agents;
use crate::names::format_branch;
use crate::placement::Priority;

const MAX_CONCURRENT_LISTINGS: usize = 32;

/// Reads the catalogs of a branch. Returns `None` if it has no server that answers.
async fn list_requirements(controller: &Controller, branch: BranchId) -> Option<Vec<Requirement>> {
    let compute = controller.computes.get_record(&branch)?;
    let node = Some(&compute.get_primary().node).filter(|node| controller.is_reachable(node))?;
    let result = controller.call_node(node, &ListRequirements { branch }, DEPENDENCY_CALL_TIMEOUT).await;
    let mut requirements = result
        .inspect_err(|error| tracing::warn!(%branch, %error, "the libraries and collations in use are unknown"))
        .ok()?;
    // A presumption cannot enumerate the libraries outside `dynamic_library_path`.
    if requirements.iter().any(|requirement| requirement.presumption_reason.is_some())
        && let Some(record) = controller.branches.get_record(&branch)
    {
        let mut recorded = get_recorded_requirements(controller, &record);
        recorded.retain(|old| {
            matches!(old.dependency, Dependency::Library { .. })
                && requirements.iter().all(|listed| listed.dependency != old.dependency)
        });
        requirements.extend(recorded);
    }
    Some(requirements)
}

/// Reads the catalogs of a branch. A stopped one gets a server for that time.
async fn start_and_list_requirements(controller: &Controller, branch: BranchId) -> Result<Vec<Requirement>> {
    let was_stopped = controller.computes.get_record(&branch).is_none();
    computes::assign_compute(controller, branch, Priority::TestBranch).await?;
    computes::wait_for_compute(controller, branch).await?;
    let result =
        computes::call_started_server(controller, branch, &ListRequirements { branch }, DEPENDENCY_CALL_TIMEOUT).await;
    if was_stopped && let Some(compute) = controller.metadata.get_record::<ComputeRecord>(&branch).await? {
        computes::stop_idle_compute(controller, &compute).await?;
    }
    result
}

fn get_recorded_requirements(controller: &Controller, branch: &BranchRecord) -> Vec<Requirement> {
    controller.dependencies.find_requirements(branch).map(|record| record.requirements.clone()).unwrap_or_default()
}

/// Returns all that the installation `directory` provides on any host.
async fn presume_requirements(controller: &Controller, directory: Option<&Path>) -> Result<Vec<Requirement>> {
    let reason = "the branch has no server that answers; swap it without --postgres first".into();
    let call = PresumeRequirements { directory: directory.map(Path::to_owned), reason };
    let agents = list_agents(controller);
    let mut lists = Vec::new();
    for result in join_all(agents.iter().map(|node| controller.call_node(node, &call, DEPENDENCY_CALL_TIMEOUT))).await {
        match result {
            Ok(list) if !lists.contains(&list) => lists.push(list),
            // `InvalidInput` means that the host lacks the installation.
            Err(error) if error.kind != ErrorKind::InvalidInput => return Err(error),
            _ => {}
        }
    }
    Ok(lists.concat())
}

/// Returns `Refused` if a collation's version has changed since the fork point of `branch`, whose indexes then miss rows.
pub async fn check_collations(controller: &Controller, branch: BranchId) -> Result<()> {
    // The logins would delay every restore.
    if controller.metadata.get_record::<CollationChangeRecord>(&branch.get_database()).await?.is_none() {
        return Ok(());
    }
    computes::wait_for_compute(controller, branch).await?;
    let requirements =
        computes::call_started_server(controller, branch, &ListRequirements { branch }, DEPENDENCY_CALL_TIMEOUT)
            .await?;
    if let Some(reason) = requirements
        .iter()
        .filter(|entry| !entry.database.is_empty())
        .find_map(|entry| entry.presumption_reason.as_ref())
    {
        return Err(Error::refused(format!(
            "the branch's indexes may have an earlier collation version, and {reason}; run `branchline endpoint set` once it is \
             readable, or give that command --force"
        )));
    }
    let changes: Vec<_> = requirements.iter().filter_map(Requirement::describe_collation_change).collect();
    if changes.is_empty() {
        return Ok(());
    }
    Err(Error::refused(format!(
        "the branch's server {}; REINDEX those and refresh the collations' versions on the branch, and then run `branchline \
         endpoint set`, or give that command --force",
        changes.join(", ")
    )))
}

pub async fn probe_host(
    controller: &Controller,
    node: &NodeName,
    directory: Option<&Path>,
    requirements: &[Requirement],
) -> Result<HostVersions> {
    if requirements.is_empty() {
        return Ok(HostVersions::new());
    }
    let call =
        ProbeDependencies { directory: directory.map(Path::to_owned), dependencies: list_dependencies(requirements) };
    controller.call_node(node, &call, DEPENDENCY_CALL_TIMEOUT).await
}

/// Returns the record with which servers of `branch` may start under the collation versions of `directory` on `node`, unless
/// the current one allows that.
pub async fn accept_collation_versions(
    controller: &Controller,
    branch: &BranchRecord,
    node: &NodeName,
    directory: Option<&Path>,
) -> Result<Option<RequirementsRecord>> {
    let recorded = get_recorded_requirements(controller, branch);
    let (versions, mut requirements) = (probe_host(controller, node, directory, &recorded).await?, recorded.clone());
    requirements.iter_mut().for_each(|requirement| requirement.accept_version(&versions));
    Ok((requirements != recorded).then_some(RequirementsRecord { branch: branch.id, requirements }))
}

/// The hosts to which a planned change may move servers, from the most preferred.
pub struct Destinations<'a> {
    pub hosts: &'a [NodeName],
    /// With `None`, each branch keeps its installation.
    pub postgres_directory: Option<&'a Path>,
    pub accepts_collation_change: bool,
}

impl Destinations<'_> {
    fn changes_installation(&self, current_directory: Option<&Path>) -> bool {
        self.postgres_directory.is_some() && self.postgres_directory != current_directory
    }

    /// Chooses the host for a swap of `branch` from the installation `old_directory`.
    pub async fn choose_swap_host(
        &self,
        controller: &Controller,
        branch: &BranchRecord,
        old_directory: Option<&Path>,
        is_serving: bool,
    ) -> Result<NodeName> {
        let mut requirements = get_recorded_requirements(controller, branch);
        if is_serving {
            // The old server's agent checks again before the switch.
            requirements = list_requirements(controller, branch.id).await.unwrap_or(requirements);
        } else if self.changes_installation(old_directory) {
            requirements.extend(presume_requirements(controller, old_directory).await?);
        }
        self.choose_host(controller, branch, &requirements).await
    }

    /// Returns the first host that has `requirements`, or else the first host's error.
    async fn choose_host(
        &self,
        controller: &Controller,
        branch: &BranchRecord,
        requirements: &[Requirement],
    ) -> Result<NodeName> {
        let directory = self.postgres_directory.or(branch.postgres_directory.as_deref());
        let mut first_error = None;
        for node in self.hosts {
            let name = directory.map_or(node.to_string(), |directory| format!("{} on {node}", directory.display()));
            let result = probe_host(controller, node, directory, requirements).await;
            match result.and_then(|host| check_host(name, &host, requirements, self.accepts_collation_change)) {
                Ok(()) => return Ok(node.clone()),
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        Err(first_error
            .unwrap_or_else(|| Error::unavailable("no compute agent is reachable; see `branchline node list`")))
    }

    /// Returns an error unless each of `branches` has a host.
    pub async fn check_branches(&self, controller: &Controller, branches: &[BranchId]) -> Result<()> {
        let branches: Vec<_> = branches.iter().filter_map(|id| controller.branches.get_record(id)).collect();
        let mut accepted = Vec::new();
        let mut unread_branches = BTreeMap::<_, Vec<_>>::new();
        for batch in branches.chunks(MAX_CONCURRENT_LISTINGS) {
            let lists = join_all(batch.iter().map(|branch| list_requirements(controller, branch.id))).await;
            for (branch, list) in batch.iter().zip(lists) {
                match list {
                    Some(requirements) => self.check_branch(controller, branch, &requirements, &mut accepted).await?,
                    None => unread_branches.entry(branch.postgres_directory.as_deref()).or_default().push(branch),
                }
            }
        }
        for (directory, branches) in unread_branches {
            let mut needs_listing = false;
            if self.changes_installation(directory) {
                let presumed = presume_requirements(controller, directory).await?;
                match self.choose_host(controller, branches[0], &presumed).await {
                    Err(error) if error.kind == ErrorKind::Refused => needs_listing = true,
                    result => drop(result?),
                }
            }
            for batch in branches.chunks(MAX_CONCURRENT_LISTINGS) {
                let lists = join_all(batch.iter().map(|branch| async move {
                    match needs_listing {
                        true => start_and_list_requirements(controller, branch.id).await,
                        false => Ok(get_recorded_requirements(controller, branch)),
                    }
                }));
                for (branch, list) in batch.iter().zip(lists.await) {
                    let requirements = list.add_context(|| format_branch(controller, branch.id))?;
                    self.check_branch(controller, branch, &requirements, &mut accepted).await?;
                }
            }
        }
        Ok(())
    }

    /// A deleted branch can return, but cannot start a server now, so its record stands in for its catalogs. Only a collation
    /// counts: it changes results silently, and nobody can remove a deleted branch's use of a library.
    pub async fn check_deleted_branches(&self, controller: &Controller, branches: Vec<&BranchRecord>) -> Result<()> {
        if self.accepts_collation_change {
            return Ok(());
        }
        let mut accepted = Vec::new();
        for branch in branches {
            let mut requirements = get_recorded_requirements(controller, branch);
            requirements.retain(|requirement| requirement.catalog_version.is_some());
            let result = self.check_branch(controller, branch, &requirements, &mut accepted).await;
            result.add_context(|| "deleted, but still restorable")?;
        }
        Ok(())
    }

    /// `accepted` has the earlier results, because most branches of a fleet need the same, and a probe starts a server.
    async fn check_branch<'b>(
        &self,
        controller: &Controller,
        branch: &'b BranchRecord,
        requirements: &[Requirement],
        accepted: &mut Vec<(Option<&'b Path>, Vec<Requirement>)>,
    ) -> Result<()> {
        let remove_names = |requirement: &Requirement| Requirement {
            database: String::new(),
            indexes: Vec::new(),
            ..requirement.clone()
        };
        let key = (branch.postgres_directory.as_deref(), requirements.iter().map(remove_names).collect());
        if !requirements.is_empty() && !accepted.contains(&key) {
            self.choose_host(controller, branch, requirements)
                .await
                .add_context(|| format_branch(controller, branch.id))?;
            accepted.push(key);
        }
        Ok(())
    }
}

/// Returns `Refused` if no other host could take one of the primaries on `node`.
pub async fn check_drain(controller: &Controller, node: &NodeName) -> Result<()> {
    let mut hosts = list_agents(controller);
    hosts.retain(|host| host != node);
    let computes = controller.metadata.list_known_records::<ComputeRecord>(&()).await?;
    let branches: Vec<_> =
        computes.iter().filter(|compute| compute.get_primary().node == *node).map(|compute| compute.branch).collect();
    let destinations = Destinations { hosts: &hosts, postgres_directory: None, accepts_collation_change: false };
    destinations.check_branches(controller, &branches).await
}
