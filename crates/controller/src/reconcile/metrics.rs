//! Gauges of the cluster's health, as this controller's caches show it.

use branchline_metadata::records::ComputeState;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

use crate::controller::Controller;

pub fn register_pass_histogram(controller: &Controller) -> Histogram {
    let histogram = Histogram::new(exponential_buckets(0.0001, 4.0, 8));
    let help = "Time that the leader takes to compare all servers and shards with their nodes";
    controller.context.metrics.lock().register("reconcile_seconds", help, histogram.clone());
    histogram
}

#[derive(Default)]
pub struct HealthGauges {
    unreachable_nodes: Gauge,
    unavailable_endpoints: Gauge,
    failed_computes: Gauge,
}

impl HealthGauges {
    pub fn register(controller: &Controller) -> Self {
        let gauges = Self::default();
        let mut registry = controller.context.metrics.lock();
        for (name, help, gauge) in [
            ("unreachable_nodes", "Nodes that fail their probes", &gauges.unreachable_nodes),
            ("unavailable_endpoints", "Endpoints whose branch has no running server", &gauges.unavailable_endpoints),
            ("failed_computes", "Servers that cannot start or have lost their lease", &gauges.failed_computes),
        ] {
            registry.register(name, help, gauge.clone());
        }
        gauges
    }

    pub fn update_values(&self, controller: &Controller) {
        let is_running = |branch| {
            let compute = controller.computes.get_record(&branch);
            let status =
                compute.and_then(|compute| controller.compute_statuses.get_record(&(branch, compute.primary.id)));
            status.is_some_and(|status| matches!(status.state, ComputeState::Running { .. }))
        };
        let (nodes, endpoints) = (controller.nodes.list_records(&()), controller.endpoints.list_records(&()));
        let statuses = controller.compute_statuses.list_records(&());
        let failed_statuses = statuses.iter().filter(|status| status.state.get_failure().is_some());
        self.unreachable_nodes.set(nodes.iter().filter(|node| !node.is_reachable).count() as i64);
        self.unavailable_endpoints.set(endpoints.iter().filter(|endpoint| !is_running(endpoint.branch)).count() as i64);
        self.failed_computes.set(failed_statuses.count() as i64);
    }
}
