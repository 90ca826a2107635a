//! Prometheus metrics: sums over a host's servers.

use std::sync::atomic::AtomicU64;

use branchline_local_versions::ReadCounters;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

pub struct Metrics {
    pub start_seconds: Histogram,
    pub backpressure_seconds: Counter<f64, AtomicU64>,
    pub server_failures: Counter,
    pub published_hot_pages: Counter,
    pub warmed_pages: Counter,
    pub warmed_bytes: Counter,
    pub local_versions: ReadCounters,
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
            local_versions: ReadCounters {
                local_pages: register_counter("local_version_reads", "Pages served from a standby's versions"),
                forwarded_pages: register_counter("local_version_misses", "Pages that those versions lacked"),
            },
            warmed_pages: register_counter("warmed_pages", "Pages loaded from hot sets"),
            warmed_bytes: register_counter("warmed_bytes", "Bytes that those pages took on the network"),
        }
    }
}
