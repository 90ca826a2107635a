//! Evens out production's servers over the compute hosts, by swaps that end no connection.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_metadata::records::{ComputeRecord, ComputeState, NodeRole};
use branchline_types::dependencies::Mismatch;
use branchline_types::{BranchId, NodeName};

use super::StepRunner;
use crate::controller::Controller;
use crate::placement::{Priority, get_domain};
use crate::rebalancing::{Loads, ROUND_INTERVAL, plan_server_moves};
use crate::reservations::CacheDemand;
use crate::resources::HostDemands;
use crate::{dependencies, swap};

/// After an attempt with any outcome, other servers move instead.
const MIN_ATTEMPT_INTERVAL: Duration = Duration::from_secs(3600);
const MAX_CONCURRENT_SWAPS: usize = 16;

pub struct ServerBalancer {
    controller: Arc<Controller>,
    swaps: StepRunner<BranchId>,
    attempt_times: HashMap<BranchId, Instant>,
    last_round_at: Instant,
    uneven_since: Option<Instant>,
}

impl ServerBalancer {
    pub fn new(controller: Arc<Controller>) -> Self {
        let swaps = StepRunner::new(&controller, "rebalancing a server", MAX_CONCURRENT_SWAPS);
        Self { controller, swaps, attempt_times: HashMap::new(), last_round_at: Instant::now(), uneven_since: None }
    }

    pub fn start_steps(&mut self) {
        let (now, delay) = (Instant::now(), Duration::from_secs(self.controller.config.rebalance_delay_seconds));
        if !self.swaps.is_idle() {
            self.last_round_at = now;
        }
        if now - self.last_round_at <= ROUND_INTERVAL.min(delay) {
            return;
        }
        self.last_round_at = now;
        self.attempt_times.retain(|_, time| now - *time < MIN_ATTEMPT_INTERVAL);
        let moves = self.plan_moves();
        self.uneven_since = (!moves.is_empty()).then(|| self.uneven_since.unwrap_or(now));
        if self.uneven_since.is_some_and(|since| now - since >= delay) {
            for (branch, node) in moves {
                tracing::info!(%branch, %node, "rebalancing a server");
                self.attempt_times.insert(branch, now);
                self.swaps.start_step(branch, |controller| async move {
                    swap::rebalance_server(&controller, branch, &node).await
                });
            }
        }
    }

    fn plan_moves(&self) -> Vec<(BranchId, NodeName)> {
        let controller = &*self.controller;
        let computes = controller.computes.list_records(&());
        // An operator's work, a drain and a failover all come first, and change the loads themselves.
        if controller.operations.list_records(&()).iter().any(|operation| operation.outcome.is_none())
            || computes.iter().any(|compute| {
                compute.get_replacement().is_some() || !controller.is_reachable(&compute.get_primary().node)
            })
        {
            return Vec::new();
        }
        let mut servers: Vec<_> = computes.iter().map(|compute| &compute.value).collect();
        servers.retain(|compute| controller.has_endpoint(compute.branch));
        let loads = count_loads(controller, &servers);
        let get_hot_page_count = |compute: &&ComputeRecord| {
            let status = controller.compute_statuses.get_record(&(compute.branch, compute.get_primary().id))?;
            let is_healthy = matches!(status.state, ComputeState::Running { .. }) && !status.is_faulty();
            is_healthy.then_some(status.cache.hot_page_count)
        };
        servers.retain(|compute| {
            get_hot_page_count(compute).is_some() && !self.attempt_times.contains_key(&compute.branch)
        });
        servers.sort_by_cached_key(get_hot_page_count);
        let demands = HostDemands::load(controller, &[]);
        let server_counts = crate::placement::count_assignments(controller, NodeRole::ComputeAgent);
        let accepts_server = |node: &NodeName, compute: &&ComputeRecord| {
            let demand = CacheDemand::from_branch(controller, compute.branch, false);
            let mut peers = compute.iterate_specs().skip(1);
            peers.all(|peer| get_domain(controller, &peer.node) != get_domain(controller, node))
                && server_counts.get(node).is_none_or(|count| *count < controller.config.max_computes_per_agent)
                && demand.fits_memory(demands.get_free_resources(controller, node))
                && dependencies::get_mismatch(controller, compute.branch, node) == Mismatch::None
        };
        let servers = servers.into_iter().map(|compute| (compute, compute.get_primary().node.clone()));
        plan_server_moves(servers, loads, accepts_server)
            .into_iter()
            .map(|(compute, node)| (compute.branch, node))
            .collect()
    }
}

/// Leaves out each host with a current or recent fault, because a swap would add to its load.
fn count_loads(controller: &Controller, servers: &[&ComputeRecord]) -> Loads {
    let mut hosts = controller.nodes.list_records(&());
    hosts.retain(|node| {
        node.is_eligible_for(NodeRole::ComputeAgent)
            && Priority::Production.fits_pool(node)
            && node.faults.is_empty()
            && !controller.recent_faults.has_recent_failure(&node.name)
            && controller.observations.hosts.lock().is_stable(&node.name)
    });
    let specs = || servers.iter().flat_map(|compute| compute.iterate_specs());
    hosts.iter().map(|node| (node.name.clone(), specs().filter(|spec| spec.node == node.name).count())).collect()
}
