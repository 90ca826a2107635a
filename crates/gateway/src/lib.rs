//! The gateway: a PostgreSQL protocol proxy that gives each branch and endpoint a stable address.
//!
//! It authenticates a client with SCRAM, opens one backend for it on the route's server, and forwards messages. When the
//! route or the server changes, it moves the connection between two transactions. It guarantees that:
//!
//! - a transaction runs on one backend;
//! - a request is sent again only after a server has refused it without executing it;
//! - settings, the role, prepared statements, sequence values and `LISTEN` registrations move with the connection, and
//!   state that cannot move ends the connection with SQLSTATE 57P01.
//!
//! A connection passes through `listener`, `startup`, `login` and `session`, which alternates between `relay` and
//! moving. `directory` finds servers, `state` restores a session's state, and `control` and `hold` serve a swap's calls.
//! `local` runs the same code on an application's host, with a cluster gateway as its `upstream`.
//!
//! ```
//! use branchline_gateway::RouteName;
//!
//! let route = RouteName::Endpoint { database: "shop".into(), endpoint: "reads".into() };
//! let uri = format!("postgresql://app@127.0.0.1:5432/postgres?{}", route.format_uri_query());
//! assert!(uri.ends_with("?options=-c%20branchline.endpoint%3Dshop%2Freads"));
//! ```

mod access;
mod access_rules;
mod activity;
mod attempts;
mod authentication;
mod backend;
mod balancing;
mod client_impact;
mod cluster;
mod concurrency_limit;
mod config;
mod control;
mod directory;
mod drain;
mod early_backend;
mod failed_addresses;
mod hold;
mod listener;
mod local;
mod login;
mod login_queue;
mod metrics;
mod overruns;
mod peer;
mod preparation_queue;
mod protocol;
mod registry;
mod relay;
mod route;
mod scram;
mod session;
mod startup;
mod state;
mod threads;
mod tls;
mod tracker;
mod upstream;

use std::sync::{Arc, Weak};
use std::time::Duration;

pub use access_rules::AccessRules;
use branchline_node::{Listeners, NodeContext};
use branchline_rpc::calls::gateway::{ProbeHostPath, RelayStorageProbe, TakeFailedAddresses};
use branchline_types::{DatabaseId, Error, Result};
pub use config::Config;
pub use drain::MAX_EVICTION_DURATION;
use futures::StreamExt;
pub use local::{LocalConfig, run_local_gateway};
pub use route::{RouteName, WRITES_ENDPOINT};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;
use upstream::Upstream;

const REBALANCING_INTERVAL: Duration = Duration::from_millis(20);

/// What all connections and control calls share.
struct Gateway {
    config: Config,
    client_certificate: Option<Arc<tls::ClientCertificate>>,
    backend_connector: backend::BackendConnector,
    upstream: Upstream,
    directory: directory::Directory,
    attachments: local::Attachments,
    registry: registry::Registry,
    swaps: control::SwapTable,
    idle_moves: session::IdleMoveSchedule,
    client_count: drain::ClientCount,
    connection_permits: Semaphore,
    early_backend_permits: early_backend::EarlyBackendPermits,
    login_queue: login_queue::LoginQueue,
    impacts: client_impact::ImpactTable,
    metrics: metrics::Metrics,
}

impl Gateway {
    fn create(
        config: Config,
        upstream: Upstream,
        client_certificate: Option<Arc<tls::ClientCertificate>>,
        metrics: metrics::Metrics,
    ) -> Arc<Self> {
        let tls = tls::BackendTls::new(config.allow_plaintext);
        let gateway = Arc::new(Self {
            client_certificate,
            backend_connector: backend::BackendConnector { tls, upstream: upstream.clone() },
            directory: directory::Directory::new(upstream.clone(), config.max_fallback_connections),
            upstream,
            attachments: Default::default(),
            registry: Default::default(),
            swaps: Default::default(),
            idle_moves: Default::default(),
            client_count: Default::default(),
            connection_permits: Semaphore::new(config.max_connections as usize),
            early_backend_permits: Default::default(),
            login_queue: login_queue::LoginQueue::new(config.max_connections as usize),
            impacts: Default::default(),
            metrics,
            config,
        });
        tokio::spawn(Self::rebalance_sessions(Arc::downgrade(&gateway)));
        gateway
    }

    async fn rebalance_sessions(gateway: Weak<Self>) {
        while let Some(gateway) = gateway.upgrade() {
            for route in gateway.directory.rebalance_sessions() {
                let sessions = gateway.registry.list_sessions(route.get_database());
                sessions.iter().filter(|handle| *handle.route == route).for_each(|handle| handle.signal.raise_signal());
            }
            drop(gateway);
            tokio::time::sleep(REBALANCING_INTERVAL).await;
        }
    }

    /// Must follow each change of the upstream that can alter a target of `database`.
    fn record_route_change(&self, database: DatabaseId) {
        self.directory.record_change();
        self.registry.signal_sessions(database);
    }
}

pub async fn run_service(context: NodeContext, listeners: Listeners, config: Config) -> Result<()> {
    let client_certificate = match (&config.client_tls_certificate_file, &config.client_tls_key_file) {
        (Some(certificate_file), Some(key_file)) => {
            Some(Arc::new(tls::ClientCertificate::load_files(certificate_file, key_file)?))
        }
        (None, None) if listeners.data.local_addr()?.ip().is_loopback() => None,
        _ => {
            return Err(Error::invalid_input(
                "the gateway needs both client_tls_certificate_file and client_tls_key_file",
            ));
        }
    };
    let _reloading = client_certificate.clone().map(|files| AbortOnDropHandle::new(tokio::spawn(files.reload_files())));
    let cluster = Arc::new(cluster::Cluster::load(&context).await?);
    let metrics = metrics::Metrics::register_in(&mut context.metrics.lock());
    let gateway = Gateway::create(config, Upstream::Cluster(cluster.clone()), client_certificate, metrics);
    metrics::register_route_metrics(&context, &gateway, cluster.databases.clone());
    let routes = control::build_router(gateway.clone()).into_routes(&context.cluster_secret);
    let cluster_calls = access::build_router(cluster.clone())
        .add_handler(|cluster, ProbeHostPath { node }| async move { cluster.probe_host_path(&node).await })
        .add_handler(|cluster, TakeFailedAddresses {}| async move { Ok(cluster.failed_addresses.take_addresses()) })
        .add_handler(
            |cluster, call: RelayStorageProbe| async move { cluster.call_node(&call.node, &call.probe).await },
        );
    let routes = routes.merge(cluster_calls.into_routes(&context.cluster_secret));
    let follow_changes = async {
        let mut changes = cluster.subscribe_changes();
        while let Some(route) = changes.next().await {
            gateway.record_route_change(route.get_database());
        }
    };
    tokio::select! {
        result = context.serve_control(listeners.control, routes) => result,
        result = gateway.accept_clients(listeners.data, None) => result,
        () = gateway.follow_drain_state() => Ok(()),
        () = follow_changes => Ok(()),
        () = cluster.probe_isolation() => Ok(()),
    }
}
