//! Keeps servers on hosts that have the libraries and collation versions of their branches.
//!
//! A planned change asks the server and the hosts, and is refused. Any other start only reads the agents' records.

use std::path::Path;

use branchline_metadata::records::{BranchRecord, ComputeRecord, NodeRole};
use branchline_rpc::calls::dependencies::{DEPENDENCY_CALL_TIMEOUT, ListRequirements, ProbeDependencies};
use branchline_types::dependencies::{HostVersions, Mismatch, Requirement, check_host, list_dependencies};
use branchline_types::{BranchId, Error, NodeName, Result, ResultExt};
use futures::future::join_all;

use crate::controller::Controller;
use crate::names::format_branch;

const MAX_CONCURRENT_LISTINGS: usize = 32;

/// Compares `node` with the recorded requirements of `branch`.
pub fn get_mismatch(controller: &Controller, branch: BranchId, node: &NodeName) -> Mismatch {
    let record = controller.branches.get_record(&branch);
    record.map(|record| controller.dependencies.get_mismatch(&record, node)).unwrap_or_default()
}

/// Returns the compute agents that accept a server, apart from one on which the branch's server is failing.
fn list_usable_hosts(controller: &Controller, branch: BranchId) -> Vec<NodeName> {
    let statuses = controller.compute_statuses.list_records(&branch);
    let mut hosts = list_agents(controller);
    hosts.retain(|node| !statuses.iter().any(|status| status.node == *node && status.is_faulty()));
    hosts.retain(|node| !controller.recent_faults.has_lasting_fault(node));
    hosts
}

pub fn list_agents(controller: &Controller) -> Vec<NodeName> {
    let nodes = controller.nodes.list_records(&());
    nodes.iter().filter(|node| node.is_eligible_for(NodeRole::ComputeAgent)).map(|node| node.name.clone()).collect()
}

/// Returns a predicate that is false for a host if a usable one matches `branch` better.
pub fn build_host_filter(controller: &Controller, branch: BranchId) -> impl Fn(&NodeName) -> bool {
    let best_mismatch = std::sync::LazyLock::new(move || {
        list_usable_hosts(controller, branch).iter().map(|node| get_mismatch(controller, branch, node)).min()
    });
    move |node| match get_mismatch(controller, branch, node) {
        Mismatch::None => true,
        mismatch => best_mismatch.is_none_or(|best| mismatch <= best),
    }
}

/// Returns the recorded list if the branch has no server that answers.
pub async fn list_requirements(controller: &Controller, branch: &BranchRecord, is_serving: bool) -> Vec<Requirement> {
    let compute = controller.computes.get_record(&branch.id).filter(|_| is_serving);
    if let Some(node) = compute.as_ref().map(|compute| &compute.get_primary().node)
        && controller.nodes.get_record(node).is_some_and(|node| node.is_reachable)
    {
        match controller.call_node(node, &ListRequirements { branch: branch.id }, DEPENDENCY_CALL_TIMEOUT).await {
            Ok(requirements) => return requirements,
            Err(error) => tracing::warn!(branch = %branch.id, %error, "using the recorded libraries and collations"),
        }
    }
    controller.dependencies.find_requirements(branch).map(|record| record.requirements.clone()).unwrap_or_default()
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

/// The hosts to which a planned change may move servers, from the most preferred.
pub struct Destinations<'a> {
    pub hosts: &'a [NodeName],
    /// With `None`, each branch keeps its installation.
    pub postgres_directory: Option<&'a Path>,
    pub accepts_collation_change: bool,
}

impl Destinations<'_> {
    /// Returns the first host that has `requirements`, or else the first host's error.
    pub async fn choose_host(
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
        for batch in branches.chunks(MAX_CONCURRENT_LISTINGS) {
            let lists = join_all(batch.iter().map(|branch| list_requirements(controller, branch, true))).await;
            for (branch, requirements) in batch.iter().zip(lists) {
                // Most branches of a fleet need the same, and a probe starts a server.
                let remove_names = |requirement: &Requirement| Requirement {
                    database: String::new(),
                    indexes: Vec::new(),
                    ..requirement.clone()
                };
                let key = (&branch.postgres_directory, requirements.iter().map(remove_names).collect::<Vec<_>>());
                if !requirements.is_empty() && !accepted.contains(&key) {
                    self.choose_host(controller, branch, &requirements)
                        .await
                        .add_context(|| format_branch(controller, branch.id))?;
                    accepted.push(key);
                }
            }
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
