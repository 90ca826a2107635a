//! Gauges of the cluster's health, as this controller's caches show it.

use std::sync::Arc;

use branchline_metadata::records::{ComputeState, ComputeStatusRecord, DatabaseRecord, EndpointRecord};
use branchline_node::{MetricLabels, SampledMetric};
use branchline_types::BranchId;
use branchline_types::dependencies::Mismatch;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

use crate::api::RestoreReadiness;
use crate::controller::Controller;
use crate::dependencies::get_mismatch;
use crate::endpoints::WRITES_ENDPOINT;
use crate::replicas::find_start_time;
use crate::standbys::estimate_readiness;

pub fn register_pass_histogram(controller: &Controller) -> Histogram {
    let histogram = Histogram::new(exponential_buckets(0.0001, 4.0, 8));
    let help = "Time that the leader takes to compare all servers and shards with their nodes";
    controller.context.metrics.lock().register("reconcile_seconds", help, histogram.clone());
    histogram
}

fn is_running(status: &ComputeStatusRecord) -> bool {
    matches!(status.state, ComputeState::Running { .. })
}

/// Returns false if `branch` has no primary that has published a status.
fn check_primary_status(
    controller: &Controller,
    branch: BranchId,
    predicate: fn(&ComputeStatusRecord) -> bool,
) -> bool {
    let compute = controller.computes.get_record(&branch);
    let status =
        compute.and_then(|compute| controller.compute_statuses.get_record(&(branch, compute.get_primary().id)));
    status.is_some_and(|status| predicate(&status))
}

fn build_labels(controller: &Controller, endpoint: &EndpointRecord) -> Option<MetricLabels> {
    let database = controller.databases.get_record(&endpoint.branch.get_database());
    let database = database.filter(|database| database.deleted_at.is_none())?;
    let branch = controller.branches.get_record(&endpoint.branch)?;
    Some(vec![
        ("database", database.name.clone()),
        ("endpoint", endpoint.name.clone()),
        ("branch", branch.name.clone()),
    ])
}

/// An endpoint for which `get_value` returns `None` has no sample.
fn register_endpoint_gauge<T: Into<u64>>(
    controller: &Arc<Controller>,
    name: &'static str,
    help: &'static str,
    get_value: impl Fn(&Controller, &EndpointRecord) -> Option<T> + Send + Sync + 'static,
) {
    SampledMetric::create_gauge(name, help).register_sampler(&controller.context, controller, move |controller| {
        let read_sample = |endpoint: &EndpointRecord| {
            Some((build_labels(controller, endpoint)?, get_value(controller, endpoint)?.into()))
        };
        controller.endpoints.list_records(&()).iter().filter_map(|endpoint| read_sample(endpoint)).collect()
    });
}

pub fn register_endpoint_gauges(controller: &Arc<Controller>) {
    let register_gauge = |name, help, predicate: fn(&ComputeStatusRecord) -> bool| {
        register_endpoint_gauge(controller, name, help, move |controller, endpoint| {
            Some(check_primary_status(controller, endpoint.branch, predicate))
        });
    };
    register_gauge("endpoint_available", "1 if the endpoint's branch has a running server", is_running);
    register_gauge("endpoint_archiving_paused", "1 if that server archives nothing until it is swapped", |status| {
        status.needs_new_timeline
    });
    register_gauge("endpoint_throttled", "1 if that server's WAL rate is limited", |status| {
        status.backpressure.is_some()
    });
    let help = "For how long the endpoint's branch has lacked the commits of writes";
    register_endpoint_gauge(controller, "endpoint_behind_seconds", help, |controller, endpoint| {
        let time = crate::endpoint_lag::find_divergence_time(controller, endpoint);
        Some(time.map_or(0, |time| controller.clock.get_time().get_duration_since(time).as_secs()))
    });
    register_endpoint_gauge(
        controller,
        "missing_replicas",
        "Requested replicas that do not serve",
        |controller, endpoint| {
            let set = controller.replica_sets.get_record(&(endpoint.branch.get_database(), endpoint.name.clone()))?;
            let compute = controller.computes.get_record(&endpoint.branch);
            let replicas = compute.iter().flat_map(|compute| compute.list_active_replicas(&endpoint.name));
            let serving_count =
                replicas.filter_map(|replica| find_start_time(controller, endpoint.branch, replica)).count();
            Some(set.replica_count.saturating_sub(serving_count) as u64)
        },
    );
    let help = "1 if the scheduled jobs of a read-write endpoint's branch are paused";
    register_endpoint_gauge(controller, "scheduled_jobs_paused", help, |controller, endpoint| {
        let branch = controller.branches.get_record(&endpoint.branch)?;
        (!endpoint.is_read_only).then_some(!branch.scheduled_jobs.is_enabled)
    });
}

pub fn register_dependency_gauge(controller: &Arc<Controller>) {
    let help = "Servers of the database whose host lacks a library or a collation version that their branch uses";
    SampledMetric::create_gauge("mismatched_servers", help).register_sampler(
        &controller.context,
        controller,
        |controller| {
            let read_sample = |database: &DatabaseRecord| {
                let computes = controller.computes.list_records(&database.id);
                let servers = computes
                    .iter()
                    .flat_map(|compute| compute.iterate_specs().map(|spec| (compute.branch, &spec.node)));
                let count =
                    servers.filter(|(branch, node)| get_mismatch(controller, *branch, node) != Mismatch::None).count();
                (vec![("database", database.name.clone())], (count as u32).into())
            };
            let databases = controller.databases.list_records(&());
            databases
                .iter()
                .filter(|database| database.is_ready && database.deleted_at.is_none())
                .map(|database| read_sample(database))
                .collect()
        },
    );
}

pub fn register_readiness_gauges(controller: &Arc<Controller>) {
    let register_gauge = |name, help, get_value: fn(&DatabaseRecord, RestoreReadiness) -> u32| {
        SampledMetric::create_gauge(name, help).register_sampler(&controller.context, controller, move |controller| {
            let read_sample = |database: &DatabaseRecord| {
                let writes = controller.endpoints.get_record(&(database.id, WRITES_ENDPOINT.into()))?;
                let value = get_value(database, estimate_readiness(controller, writes.branch));
                database.deleted_at.is_none().then(|| (vec![("database", database.name.clone())], value.into()))
            };
            controller.databases.list_records(&()).iter().filter_map(|database| read_sample(database)).collect()
        });
    };
    let help = "Expected time until a restore reaches full speed";
    register_gauge("expected_time_to_full_speed_seconds", help, |_, readiness| {
        readiness.expected_seconds_to_full_speed as u32
    });
    register_gauge("missing_standbys", "Requested standbys that are not ready", |database, readiness| {
        database.standby_count.saturating_sub(readiness.standbys.iter().filter(|standby| standby.ready).count() as u32)
    });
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
        let is_running = |branch| check_primary_status(controller, branch, is_running);
        let nodes = controller.nodes.list_records(&());
        let endpoints = controller.endpoints.list_records(&());
        let statuses = controller.compute_statuses.list_records(&());
        let failed_statuses = statuses.iter().filter(|status| status.state.get_failure().is_some());
        self.unreachable_nodes.set(nodes.iter().filter(|node| !node.is_reachable).count() as i64);
        self.unavailable_endpoints.set(endpoints.iter().filter(|endpoint| !is_running(endpoint.branch)).count() as i64);
        self.failed_computes.set(failed_statuses.count() as i64);
    }
}
