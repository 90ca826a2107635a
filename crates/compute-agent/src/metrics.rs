//! Prometheus metrics: sums over a host's servers, and series for each branch that has an endpoint.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use branchline_compute_shared::SharedServer;
use branchline_node::SampledMetric;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::agent::Agent;
use crate::compute::Compute;

pub struct Metrics {
    pub start_seconds: Histogram,
    pub backpressure_seconds: Counter<f64, AtomicU64>,
    pub server_failures: Counter,
    pub published_hot_pages: Counter,
    pub warmed_pages: Counter,
    pub warmed_bytes: Counter,
    pub local_version_reads: Counter,
    pub local_version_misses: Counter,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let start_seconds = Histogram::new(exponential_buckets(0.025, 2.0, 10));
        registry.register("server_start_seconds", "Time to start a primary", start_seconds.clone());
        let backpressure_seconds = Counter::default();
        registry.register("backpressure_seconds", "Time under a WAL rate limit", backpressure_seconds.clone());
        let mut register_counter = |name, help| {
            let counter = Counter::default();
            registry.register(name, help, counter.clone());
            counter
        };
        Self {
            start_seconds,
            backpressure_seconds,
            server_failures: register_counter("server_failures", "Crashes and failed starts of primaries"),
            published_hot_pages: register_counter("published_hot_pages", "Pages in published hot sets"),
            local_version_reads: register_counter("local_version_reads", "Pages served from a standby's versions"),
            local_version_misses: register_counter("local_version_misses", "Pages that those versions lacked"),
            warmed_pages: register_counter("warmed_pages", "Pages loaded from hot sets"),
            warmed_bytes: register_counter("warmed_bytes", "Bytes that those pages took on the network"),
        }
    }
}

/// Only branches with an endpoint have series, so their number does not grow with the number of test branches.
pub fn register_branch_metrics(agent: &Arc<Agent>) {
    let register_counter = |name, help, read_value: fn(&SharedServer) -> u64| {
        SampledMetric::create_counter(name, help).register_sampler(&agent.context, agent, move |agent| {
            let read_sample = |compute: Arc<Compute>| {
                let database = agent.databases.get_record(&compute.branch.get_database())?;
                let branch = agent.branches.get_record(&compute.branch)?;
                let value = read_value(&compute.get_primary().ok()?.server.shared);
                let labels = vec![("database", database.name.clone()), ("branch", branch.name.clone())];
                database.deleted_at.is_none().then_some((labels, value))
            };
            let find_compute = |branch| agent.find_compute(agent.assignments.get_record(&branch)?.primary.id).ok();
            let branches: BTreeSet<_> =
                agent.endpoints.list_records(&()).iter().map(|endpoint| endpoint.branch).collect();
            branches.into_iter().filter_map(find_compute).filter_map(read_sample).collect()
        });
    };
    register_counter("branch_cache_hits", "Pages read from the local cache", |server| {
        server.get_statistics().hit_count
    });
    register_counter("branch_cache_misses", "Pages awaited from page servers", |server| {
        server.get_statistics().miss_count
    });
    register_counter("branch_wal_bytes", "Position of the committed WAL", |server| server.get_committed_lsn().0);
}
