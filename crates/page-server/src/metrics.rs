//! Prometheus metrics.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

pub struct Metrics {
    pub attached_shards: Gauge,
    pub replica_shards: Gauge,
    pub secondary_bytes: Gauge,
    pub connections: Gauge,
    pub pages_read: Counter,
    pub deferred_read_seconds: Histogram,
    pub failed_requests: Counter,
    pub ingested_wal_bytes: Counter,
    pub stopped_ingests: Gauge,
    pub failed_cleanups: Counter,
    pub repaired_runs: Counter,
    pub failed_repairs: Counter,
    pub scrubbed_bytes: Counter,
}

impl Metrics {
    pub fn register_metrics(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("page_server");
        fn add_metric<M: prometheus_client::registry::Metric + Clone>(
            registry: &mut Registry,
            name: &str,
            help: &str,
            metric: M,
        ) -> M {
            registry.register(name, help, metric.clone());
            metric
        }
        Self {
            attached_shards: add_metric(registry, "attached_shards", "Shards that this node serves", Gauge::default()),
            replica_shards: add_metric(
                registry,
                "replica_shards",
                "Other nodes' shards that this node follows",
                Gauge::default(),
            ),
            secondary_bytes: add_metric(
                registry,
                "secondary_bytes",
                "Layers loaded for other nodes' shards",
                Gauge::default(),
            ),
            connections: add_metric(registry, "connections", "Open data connections", Gauge::default()),
            pages_read: add_metric(registry, "pages_read", "Pages returned", Counter::default()),
            deferred_read_seconds: add_metric(
                registry,
                "deferred_read_seconds",
                "Duration of the reads that waited for ingest or the object store",
                Histogram::new(exponential_buckets(0.0001, 4.0, 10)),
            ),
            failed_requests: add_metric(registry, "failed_requests", "Data requests that failed", Counter::default()),
            ingested_wal_bytes: add_metric(
                registry,
                "ingested_wal_bytes",
                "Log progress, summed over shards",
                Counter::default(),
            ),
            stopped_ingests: add_metric(
                registry,
                "stopped_ingests",
                "Branches of a shard that an error has stopped",
                Gauge::default(),
            ),
            repaired_runs: add_metric(
                registry,
                "repaired_runs",
                "Damaged runs that were restored from the disk cache or rebuilt from the log",
                Counter::default(),
            ),
            failed_repairs: add_metric(
                registry,
                "failed_repairs",
                "Verifications or rebuilds of layers that failed",
                Counter::default(),
            ),
            scrubbed_bytes: add_metric(
                registry,
                "scrubbed_bytes",
                "Stored bytes that the scrub has read",
                Counter::default(),
            ),
            failed_cleanups: add_metric(registry, "failed_cleanups", "Cleanup rounds that failed", Counter::default()),
        }
    }
}
