//! Starts, replaces, moves and stops PostgreSQL servers, and completes interrupted route changes.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_metadata::records::{ComputeRecord, ComputeState, EndpointRecord, NodeRole};
use branchline_metadata::{Transaction, Versioned};
use branchline_types::{BranchId, ComputeId, DatabaseId, Result};

use super::StepRunner;
use crate::api::{MAIN_BRANCH, SwapCompute};
use crate::controller::Controller;
use crate::placement::{Candidates, Priority};
use crate::request::RequestId;
use crate::{computes, endpoints, swap};

/// A server that cannot start for this long moves to another agent, because its host's disk may be full or faulty.
const START_FAILURE_TIMEOUT: Duration = Duration::from_secs(10);
/// The request that changed a route has this long to complete the change itself.
const ROUTE_CHANGE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_ASSIGNMENTS: usize = 32;
const MAX_CONCURRENT_SWAPS: usize = 4;

pub struct ComputeReconciler {
    controller: Arc<Controller>,
    assignments: StepRunner<BranchId>,
    swaps: StepRunner<BranchId>,
    route_changes: StepRunner<(DatabaseId, String)>,
    /// When each server that is not running first reported a failed start.
    first_failures: HashMap<ComputeId, Instant>,
}

impl ComputeReconciler {
    pub fn new(controller: Arc<Controller>) -> Self {
        Self {
            assignments: StepRunner::new(&controller, "assigning a server", MAX_CONCURRENT_ASSIGNMENTS),
            swaps: StepRunner::new(&controller, "moving a server off a draining node", MAX_CONCURRENT_SWAPS),
            route_changes: StepRunner::new(&controller, "completing a route change", MAX_CONCURRENT_ASSIGNMENTS),
            first_failures: HashMap::new(),
            controller,
        }
    }

    pub fn start_steps(&mut self) {
        let production_branches = self.list_production_branches();
        for &branch in production_branches.iter().filter(|branch| self.controller.computes.get_record(branch).is_none())
        {
            self.assignments.start_step(branch, |controller| async move {
                computes::assign_compute(&controller, branch, Priority::Production).await
            });
        }
        let agents = Candidates::load(&self.controller, NodeRole::ComputeAgent);
        let previous_failures = std::mem::take(&mut self.first_failures);
        for compute in self.controller.computes.list_records(&()) {
            let first_failure = previous_failures.get(&compute.primary.id).copied();
            self.reconcile_compute(compute, first_failure, &production_branches, &agents);
        }
        self.complete_route_changes();
    }

    /// Production branches always have a server.
    fn list_production_branches(&self) -> HashSet<BranchId> {
        let endpoints = self.controller.endpoints.list_records(&());
        let find_main = |database| self.controller.branch_names.get_record(&(database, MAIN_BRANCH.to_owned()));
        let main_branches = endpoints.iter().filter_map(|endpoint| find_main(endpoint.branch.get_database()));
        endpoints.iter().map(|endpoint| endpoint.branch).chain(main_branches.map(|main| main.id)).collect()
    }

    fn reconcile_compute(
        &mut self,
        compute: Arc<Versioned<ComputeRecord>>,
        first_failure: Option<Instant>,
        production_branches: &HashSet<BranchId>,
        agents: &Candidates,
    ) {
        let (branch, spec) = (compute.branch, &compute.primary);
        let status = self.controller.compute_statuses.get_record(&(branch, spec.id));
        let first_failure = match status.as_ref().map(|status| &status.state) {
            Some(ComputeState::Failed { .. }) => first_failure.or(Some(Instant::now())),
            Some(ComputeState::Running { .. }) => None,
            _ => first_failure,
        };
        self.first_failures.extend(first_failure.map(|instant| (spec.id, instant)));

        let node = self.controller.nodes.get_record(&spec.node);
        let is_lost = !node.as_ref().is_some_and(|node| node.is_reachable);
        let is_failing = first_failure.is_some_and(|instant| instant.elapsed() > START_FAILURE_TIMEOUT);
        let has_other_agent = agents.0.iter().any(|(agent, _)| *agent != spec.node);
        let idle_limit =
            self.controller.clock.get_time() - Duration::from_secs(self.controller.config.idle_timeout_seconds);
        let is_idle = status.and_then(|status| status.idle_since).is_some_and(|since| since < idle_limit);

        if is_idle && compute.replacement.is_none() && !production_branches.contains(&branch) {
            self.assignments.start_step(branch, |controller| async move {
                tracing::info!(%branch, "stopping an idle server");
                let stop = Transaction::new().require_unchanged(&compute).delete_record::<ComputeRecord>(&branch);
                controller.metadata.commit_transaction(stop).await.map(drop)
            });
        } else if (is_lost || is_failing) && has_other_agent {
            self.assignments.start_step(branch, |controller| async move {
                tracing::warn!(%branch, node = %compute.primary.node, is_lost, is_failing, "replacing a server");
                controller
                    .metadata
                    .commit_transaction(computes::build_replacement(&controller, &compute)?)
                    .await
                    .map(drop)
            });
        } else if node.is_some_and(|node| node.is_draining) && has_other_agent {
            self.swaps.start_step(branch, |controller| async move { move_compute(&controller, &compute).await });
        }
    }

    fn complete_route_changes(&self) {
        for endpoint in self.controller.endpoints.list_records(&()) {
            if !endpoint.unfenced_branches.is_empty() {
                let key = (endpoint.branch.get_database(), endpoint.name.clone());
                self.route_changes.start_step(key.clone(), |controller| async move {
                    tokio::time::sleep(ROUTE_CHANGE_TIMEOUT).await;
                    match controller.metadata.get_record::<EndpointRecord>(&key).await? {
                        Some(current) if current.revision == endpoint.revision => {
                            endpoints::complete_route_change(&controller, &current).await
                        }
                        _ => Ok(()),
                    }
                });
            }
        }
    }
}

async fn move_compute(controller: &Controller, compute: &ComputeRecord) -> Result<()> {
    // The step may have been queued for a long time.
    let current = controller.metadata.get_record::<ComputeRecord>(&compute.branch).await?;
    if current.is_some_and(|current| current.primary.id == compute.primary.id) {
        swap::swap_compute(controller, &RequestId::generate(), compute.branch, &SwapCompute::default()).await?;
    }
    Ok(())
}
