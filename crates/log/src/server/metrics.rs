//! Prometheus metrics of a log server.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

pub struct Metrics {
    pub written_bytes: Counter,
    pub failed_writes: Counter,
    pub accepted_connections: Counter,
    pub received_messages: Counter,
    pub flush_seconds: Histogram,
    pub journal_bytes: Gauge,
    pub max_journal_bytes: Gauge,
    pub journal_remaining_seconds: Gauge,
    pub unarchived_bytes: Gauge,
    pub degraded_epochs: Gauge,
}

impl Metrics {
    pub fn register_in(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("log");
        let mut register_gauge = |name, help| {
            let gauge = Gauge::default();
            registry.register(name, help, gauge.clone());
            gauge
        };
        let metrics = Self {
            written_bytes: Counter::default(),
            failed_writes: Counter::default(),
            accepted_connections: Counter::default(),
            received_messages: Counter::default(),
            flush_seconds: Histogram::new(exponential_buckets(0.000_1, 2.0, 14)),
            journal_bytes: register_gauge("journal_bytes", "Size of the journal segments that are in use"),
            max_journal_bytes: register_gauge("max_journal_bytes", "Size of the journal at which appends fail"),
            journal_remaining_seconds: register_gauge(
                "journal_remaining_seconds",
                "Time until the journal or its disk is full at the recent growth, at most a week",
            ),
            unarchived_bytes: register_gauge("unarchived_bytes", "Committed WAL on this server that the archive lacks"),
            degraded_epochs: register_gauge(
                "degraded_epochs",
                "Unarchived epochs of this server with fewer than three copies, or in too few failure domains",
            ),
        };
        registry.register("written_bytes", "Bytes written to the journal", metrics.written_bytes.clone());
        registry.register("failed_writes", "Batches of appends that were not stored", metrics.failed_writes.clone());
        registry.register(
            "accepted_connections",
            "Connections of writers and readers",
            metrics.accepted_connections.clone(),
        );
        registry.register("received_messages", "Messages of writers and readers", metrics.received_messages.clone());
        registry.register("flush_seconds", "Time of one write and fdatasync", metrics.flush_seconds.clone());
        metrics
    }
}
