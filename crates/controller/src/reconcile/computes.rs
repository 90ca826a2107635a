//! Starts, replaces, moves and stops PostgreSQL servers, and completes interrupted route changes.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_metadata::Versioned;
use branchline_metadata::records::{ComputeRecord, ComputeSpec, ComputeState, EndpointRecord, NodeRecord, NodeRole};
use branchline_types::{BranchId, DatabaseId, Result, Timestamp};
use parking_lot::Mutex;

use super::StepRunner;
use super::replacements::{abandon_lost_successor, replace_lost_server};
use crate::api::SwapCompute;
use crate::computes::{is_database_deleted, stop_idle_compute};
use crate::controller::Controller;
use crate::liveness::{FleetSize, MoveLimits, Symptom};
use crate::observer::{observe_cluster, observe_server};
use crate::placement::Priority;
use crate::purpose::{Purpose, get_purpose};
use crate::recent_faults::is_host_unusable;
use crate::request::RequestId;
use crate::reservations::CacheDemand;
use crate::{computes, drain_swaps, endpoints, swap};

/// The command of an operation that failed during a route change has this long to repeat it.
const ROUTE_CHANGE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_ASSIGNMENTS: usize = 32;
/// All servers of one agent.
const MAX_CONCURRENT_MOVES: usize = 256;
const MAX_CONCURRENT_SWAPS: usize = 4;

pub struct ComputeReconciler {
    controller: Arc<Controller>,
    assignments: StepRunner<BranchId>,
    idle_stops: StepRunner<BranchId>,
    failovers: StepRunner<BranchId>,
    /// These two are separate from `failovers`, so that neither a storage outage nor test branches delay one.
    comparisons: StepRunner<BranchId>,
    test_branch_moves: StepRunner<BranchId>,
    swaps: StepRunner<BranchId>,
    route_changes: StepRunner<(DatabaseId, String)>,
    move_limits: Arc<Mutex<MoveLimits>>,
}

impl ComputeReconciler {
    pub fn new(controller: Arc<Controller>) -> Self {
        Self {
            assignments: StepRunner::new(&controller, "assigning a server", MAX_CONCURRENT_ASSIGNMENTS),
            idle_stops: StepRunner::new(&controller, "stopping an idle server", MAX_CONCURRENT_ASSIGNMENTS),
            comparisons: StepRunner::new(&controller, "moving a faulty server", MAX_CONCURRENT_MOVES),
            failovers: StepRunner::new(&controller, "moving a server off a lost host", MAX_CONCURRENT_MOVES),
            test_branch_moves: StepRunner::new(&controller, "moving a test branch's server", MAX_CONCURRENT_MOVES),
            swaps: StepRunner::new(&controller, "swapping a server", MAX_CONCURRENT_SWAPS),
            route_changes: StepRunner::new(&controller, "completing a route change", MAX_CONCURRENT_ASSIGNMENTS),
            move_limits: Arc::default(),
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
        let mut agents = self.controller.nodes.list_records(&());
        agents.retain(|node| node.is_eligible_for(NodeRole::ComputeAgent));
        let idle_limit =
            self.controller.clock.get_time() - Duration::from_secs(self.controller.config.idle_timeout_seconds);
        let computes = self.controller.computes.list_records(&());
        let production_count = computes.iter().filter(|compute| production_branches.contains(&compute.branch)).count();
        let fleet_size = FleetSize { production_count, test_branch_count: computes.len() - production_count };
        self.move_limits.lock().refill_budget(fleet_size, Instant::now());
        observe_cluster(&self.controller);
        for compute in computes {
            let idle_limit = (!production_branches.contains(&compute.branch)).then_some(idle_limit);
            let priority = Priority::from_record(&self.controller, &compute);
            let has_other_agent =
                agents.iter().any(|agent| agent.name != compute.get_primary().node && priority.fits_pool(agent));
            self.reconcile_compute(compute, idle_limit, has_other_agent);
        }
        self.complete_route_changes();
    }

    /// Production branches always have a server.
    fn list_production_branches(&self) -> HashSet<BranchId> {
        let endpoints = self.controller.endpoints.list_records(&());
        let branches = endpoints.iter().map(|endpoint| endpoint.branch);
        branches.filter(|branch| !is_database_deleted(&self.controller, *branch)).collect()
    }

    /// A server that has been idle since before `idle_limit` is stopped.
    fn reconcile_compute(
        &mut self,
        compute: Arc<Versioned<ComputeRecord>>,
        idle_limit: Option<Timestamp>,
        has_other_agent: bool,
    ) {
        let branch = compute.branch;
        let spec = compute.get_primary();
        let status = self.controller.compute_statuses.get_record(&(branch, spec.id));
        let node = self.controller.nodes.get_record(&spec.node);
        // A fault that all hosts share delays no other step.
        let symptom = observe_server(&self.controller, &compute).symptom;
        let symptom = symptom.filter(|symptom| *symptom != Symptom::UnusableHost || has_usable_host(&self.controller));
        if symptom.is_none()
            && self.controller.observations.hosts.lock().is_stable(&spec.node)
            && status.as_ref().is_some_and(|status| matches!(status.state, ComputeState::Running { .. }))
        {
            self.move_limits.lock().record_healthy_server(branch, Instant::now());
        }
        let is_idle =
            status.and_then(|status| status.idle_since).zip(idle_limit).is_some_and(|(since, limit)| since < limit)
                && super::has_complete_endpoints(&self.controller, branch);

        // An endpoint has moved to a branch whose server a connection had started.
        let needs_larger_cache = idle_limit.is_none()
            && spec.is_test_branch
            && CacheDemand::is_larger_for_production(&self.controller, branch);

        let must_leave = |node: &NodeRecord| {
            (node.is_draining || !Priority::from_record(&self.controller, &compute).fits_pool(node))
                && get_purpose(&self.controller, &compute) != Purpose::Temporary
        };

        if is_idle && compute.get_replacement().is_none() && symptom.is_none() {
            self.idle_stops
                .start_step(branch, |controller| async move { stop_idle_compute(&controller, &compute).await });
        } else if let Some(symptom) = symptom.filter(|symptom| has_other_agent || *symptom == Symptom::BlockedPort) {
            let runner = match symptom {
                _ if spec.is_test_branch && idle_limit.is_some() => &self.test_branch_moves,
                Symptom::SilentHost | Symptom::StoppedAgent => &self.failovers,
                _ => &self.comparisons,
            };
            let limits = self.move_limits.clone();
            runner.start_step(
                branch,
                |controller| async move { replace_lost_server(&controller, &limits, &compute).await },
            );
        } else if compute.get_replacement().is_some_and(|new| !self.controller.is_reachable(&new.spec.node)) {
            self.failovers
                .start_step(branch, |controller| async move { abandon_lost_successor(&controller, &compute).await });
        } else if needs_larger_cache || (node.is_some_and(|node| must_leave(&node)) && has_other_agent) {
            self.swaps.start_step(branch, |controller| async move { move_compute(&controller, &compute).await });
        }
    }

    fn disable_deferred_subscriptions(&self, endpoint: Arc<Versioned<EndpointRecord>>) {
        let statuses = self.controller.compute_statuses.list_records(&endpoint.branch);
        if statuses.iter().any(|status| matches!(status.state, ComputeState::Running { .. })) {
            let key = (endpoint.branch.get_database(), endpoint.name.clone());
            self.route_changes.start_step(key, |controller| async move {
                crate::subscriptions::disable_deferred_subscriptions(&controller, &endpoint).await
            });
        }
    }

    fn complete_route_changes(&self) {
        for endpoint in self.controller.endpoints.list_records(&()) {
            if endpoint.must_disable_subscriptions && endpoint.unfenced_branches.is_empty() {
                self.disable_deferred_subscriptions(endpoint);
            } else if !endpoint.unfenced_branches.is_empty()
                && !crate::operations::has_pending_route_change(&self.controller, endpoint.branch.get_database())
            {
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

fn has_usable_host(controller: &Controller) -> bool {
    let nodes = controller.nodes.list_records(&());
    nodes.iter().any(|node| node.is_eligible_for(NodeRole::ComputeAgent) && !is_host_unusable(node))
}

async fn move_compute(controller: &Controller, compute: &ComputeRecord) -> Result<()> {
    // The step may have been queued for a long time.
    let current = controller.metadata.get_record::<ComputeRecord>(&compute.branch).await?;
    let ComputeSpec { id, node, .. } = compute.get_primary();
    if current.is_none_or(|current| current.get_primary().id != *id) {
        return Ok(());
    }
    if controller.nodes.get_record(node).is_some_and(|node| node.is_draining) {
        return drain_swaps::run_swap(controller, node, compute.branch).await;
    }
    let priority = Priority::from_record(controller, compute);
    let cause = match controller.nodes.get_record(node).is_some_and(|node| !priority.fits_pool(&node)) {
        true => "its host is in another pool",
        false => "an endpoint needed a larger cache",
    };
    swap::swap_compute(controller, &RequestId::generate(), compute.branch, &SwapCompute::default(), cause)
        .await
        .map(drop)
}
