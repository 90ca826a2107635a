//! Prometheus series for each branch that has an endpoint.

use std::collections::BTreeSet;
use std::sync::Arc;

use branchline_compute_shared::SharedServer;
use branchline_node::{HistogramSample, SampledMetric};

use crate::agent::Agent;
use crate::compute::Compute;

/// Only branches with an endpoint have series, so their number does not grow with the number of test branches.
fn register_metric<V: 'static>(agent: &Arc<Agent>, metric: SampledMetric<V>, read_value: fn(&SharedServer) -> V) {
    metric.register_sampler(&agent.cluster.context, agent, move |agent| {
        let records = &agent.cluster.records;
        let read_sample = |compute: Arc<Compute>| {
            let database = records.databases.get_record(&compute.branch.get_database())?;
            let branch = records.branches.get_record(&compute.branch)?;
            let value = read_value(&compute.get_primary().ok()?.server.shared);
            let labels = vec![("database", database.name.clone()), ("branch", branch.name.clone())];
            database.deleted_at.is_none().then_some((labels, value))
        };
        let find_compute = |branch| agent.find_compute(records.assignments.get_record(&branch)?.get_primary().id).ok();
        let branches: BTreeSet<_> =
            records.endpoints.list_records(&()).iter().map(|endpoint| endpoint.branch).collect();
        branches.into_iter().filter_map(find_compute).filter_map(read_sample).collect()
    });
}

pub fn register_branch_metrics(agent: &Arc<Agent>) {
    let commit_seconds =
        SampledMetric::create_histogram("branch_commit_seconds", "Time to commit a transaction that has written");
    register_metric(agent, commit_seconds, |server| {
        let times = server.get_commit_times();
        HistogramSample { sum: times.get_total_seconds(), buckets: times.list_buckets() }
    });
    let register_counter = |name, help, read_value: fn(&SharedServer) -> u64| {
        register_metric(agent, SampledMetric::create_counter(name, help), read_value)
    };
    register_counter("branch_cache_hits", "Pages read from the local cache", |server| {
        server.get_statistics().hit_count
    });
    register_counter("branch_cache_misses", "Pages awaited from page servers", |server| {
        server.get_statistics().miss_count
    });
    register_counter("branch_wal_bytes", "Position of the committed WAL", |server| server.get_committed_lsn().0);
}
