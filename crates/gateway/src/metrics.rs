//! Prometheus metrics. None is updated for each message.

use std::collections::BTreeMap;
use std::sync::Arc;

use branchline_metadata::TableCache;
use branchline_metadata::records::DatabaseRecord;
use branchline_node::{NodeContext, SampledMetric};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};

use crate::Gateway;
use crate::directory::Route;
use crate::registry::SessionHandle;

pub struct Metrics {
    pub open_connections: Gauge,
    pub local_gateways: Gauge,
    pub accepted_connections: Counter,
    pub refused_connections: Counter,
    pub evicted_connections: Counter,
    pub authentication_failures: Counter,
    pub move_seconds: Histogram,
    pub failed_moves: Counter,
    pub resent_batches: Counter,
    pub replica_refusals: Counter,
    pub forced_rollbacks: Counter,
    pub expired_holds: Counter,
    pub thread_migrations: Counter,
    pub socket_loans: Counter,
    pub direct_transfers: Counter,
}

fn register_metric<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
    registry.register(format!("gateway_{name}"), help, metric.clone());
    metric
}

impl Metrics {
    pub fn register_in(registry: &mut Registry) -> Self {
        let mut register_counter = |name, help| register_metric(registry, name, help, Counter::default());
        Self {
            accepted_connections: register_counter("accepted_connections", "Client connections accepted"),
            refused_connections: register_counter("refused_connections", "Client connections over max_connections"),
            evicted_connections: register_counter("evicted_connections", "Connections that a drain told to end"),
            authentication_failures: register_counter(
                "authentication_failures",
                "Logins with a wrong role or password",
            ),
            failed_moves: register_counter("failed_moves", "Connections ended because they could not move"),
            resent_batches: register_counter("resent_batches", "Requests sent again after a stale route was refused"),
            replica_refusals: register_counter(
                "replica_refusals",
                "Requests that a replica refused, mostly for its lag",
            ),
            forced_rollbacks: register_counter("forced_rollbacks", "Transactions that a forced swap rolled back"),
            expired_holds: register_counter("expired_holds", "Holds that ended without a call from their swap"),
            thread_migrations: register_counter("thread_migrations", "Changes of a connection's forwarding thread"),
            socket_loans: register_counter("socket_loans", "Loans of a client's socket to its backend"),
            direct_transfers: register_counter("direct_transfers", "Reads and writes of backends in ended loans"),
            local_gateways: register_metric(registry, "local_gateways", "Attached local gateways", Gauge::default()),
            open_connections: register_metric(registry, "open_connections", "Client connections", Gauge::default()),
            move_seconds: register_metric(
                registry,
                "move_seconds",
                "Time to attach a connection to its new backend",
                Histogram::new(exponential_buckets(0.000_1, 4.0, 9)),
            ),
        }
    }
}

/// Connections that name a branch share an empty `endpoint` label, so short-lived branches add no series.
pub fn register_route_metrics(context: &NodeContext, gateway: &Arc<Gateway>, databases: TableCache<DatabaseRecord>) {
    let metric = SampledMetric::create_gauge("gateway_route_connections", "Authenticated client connections");
    register_session_gauge(metric, context, gateway, databases.clone(), |_, _| true);
    let help = "Connections on the primary although their endpoint has replicas";
    let metric = SampledMetric::create_gauge("gateway_fallback_connections", help);
    register_session_gauge(metric, context, gateway, databases, |gateway, session| {
        let Route::Endpoint(key) = &*session.route else { return false };
        gateway.upstream.find_endpoint(key).is_some_and(|endpoint| endpoint.has_replicas)
            && session.progress.lock().target.as_ref().is_some_and(|target| !target.is_replica)
    });
}

fn register_session_gauge(
    metric: SampledMetric<u64>,
    context: &NodeContext,
    gateway: &Arc<Gateway>,
    databases: TableCache<DatabaseRecord>,
    is_counted: fn(&Gateway, &SessionHandle) -> bool,
) {
    metric.register_sampler(context, gateway, move |gateway| {
        let mut counts = BTreeMap::new();
        for session in gateway.registry.list_all_sessions().iter().filter(|session| is_counted(gateway, session)) {
            let Some(database) = databases.get_record(&session.route.get_database()) else { continue };
            let endpoint = match &*session.route {
                Route::Endpoint((_, name)) => name.clone(),
                Route::Branch(_) => String::new(),
            };
            *counts.entry(vec![("database", database.name.clone()), ("endpoint", endpoint)]).or_default() += 1;
        }
        counts.into_iter().collect()
    });
}
