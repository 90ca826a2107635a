//! What every Branchline service receives at start.
//!
//! Each service crate exports `async fn run_service(context: NodeContext, listeners: Listeners, config: Config)`, and
//! calls [`NodeContext::serve_control`] once it is ready for requests.

mod certificate_watch;
mod control_listener;
mod disk_probe;
mod health;
mod metadata_monitor;
mod metadata_relay;
mod name_claim;
mod object_check;
mod path_probe;
mod protocol_check;
mod sampled_metric;

use std::path::PathBuf;
use std::sync::Arc;

use axum::Router;
use axum::routing::get;
use branchline_metadata::migrations::run_rolling_migrations;
use branchline_metadata::records::{NodeRecord, NodeRole};
use branchline_metadata::{Metadata, Transaction, retry_while_unavailable};
use branchline_rpc::calls::{NODE_PROTOCOL_VERSION, ProbeNode, ProbeReply};
use branchline_rpc::{RpcClient, RpcRouter};
use branchline_types::{NodeName, Result, Secret, Timestamp};
use branchline_wire::{Credential, NodeTls, Scope};
pub use certificate_watch::CERTIFICATE_RELOAD_INTERVAL;
pub use control_listener::start_listening;
pub use health::{LINK_TIMEOUT, NodeHealth, ProbeObjectStore, ProbePeer, get_memory_bytes, probe_object_store};
pub use metadata_relay::add_metadata_relay;
pub use name_claim::{NameClaim, check_not_replaced};
pub use object_check::{HasObject, IsBucketVerified, has_object};
use object_store::ObjectStore;
use parking_lot::Mutex;
pub use path_probe::{ProbePath, probe_path};
use prometheus_client::registry::Registry;
pub use protocol_check::check_protocol_versions;
pub use sampled_metric::{HistogramSample, MetricLabels, SampledMetric};

/// A node's identity and its clients of the rest of the cluster. Clones share the clients.
#[derive(Clone)]
pub struct NodeContext {
    pub name: NodeName,
    pub role: NodeRole,
    pub failure_domain: String,
    /// `HOST:PORT` at which other nodes reach `Listeners::control`.
    pub control_address: String,
    /// `HOST:PORT` at which other nodes, or a gateway's clients, reach `Listeners::data`.
    pub data_address: String,
    pub data_directory: PathBuf,
    pub cluster_secret: Secret,
    /// Only a node on loopback may lack it.
    pub tls: Option<NodeTls>,
    pub metadata: Metadata,
    pub objects: Arc<dyn ObjectStore>,
    pub rpc: RpcClient,
    pub metrics: Arc<Mutex<Registry>>,
    pub health: NodeHealth,
}

/// Bound sockets in blocking mode. Clients skip them at once until the service calls [`start_listening`].
pub struct Listeners {
    /// Control calls, health, metrics and, on a controller, the HTTP API.
    pub control: std::net::TcpListener,
    /// Data-path frames or, on a gateway, the PostgreSQL protocol. Controllers drop it.
    pub data: std::net::TcpListener,
}

impl NodeContext {
    pub fn issue_credential(&self, scope: Scope) -> Credential {
        Credential::issue(&self.cluster_secret, scope).add_tls(self.tls.as_ref())
    }

    pub fn issue_node_credential(&self) -> Credential {
        self.issue_credential(Scope::Node)
    }

    /// Returns the host of `control_address` and `data_address`.
    pub fn get_host(&self) -> &str {
        self.control_address.rsplit_once(':').map_or(&self.control_address, |(host, _)| host)
    }

    /// Registers the node, then serves `routes` with the routes that all nodes have. It returns only on failure.
    pub async fn serve_control(&self, listener: std::net::TcpListener, routes: Router) -> Result<()> {
        self.serve_claimed_control(&self.claim_name().await?, listener, routes).await
    }

    /// Like `serve_control`, for a service that has claimed its name earlier.
    pub async fn serve_claimed_control(
        &self,
        claim: &NameClaim,
        listener: std::net::TcpListener,
        routes: Router,
    ) -> Result<()> {
        retry_while_unavailable(|| self.register_node(claim)).await?;
        let common_calls = RpcRouter::new(Arc::new(self.clone()))
            .add_handler(|node, ProbeNode| async move {
                Ok(ProbeReply {
                    name: node.name.clone(),
                    time: Timestamp::now(),
                    links: *node.health.links.lock(),
                    protocol_version: NODE_PROTOCOL_VERSION,
                })
            })
            .add_handler(|node, ProbePeer { control_address }| async move {
                node.rpc.send_call(&control_address, &ProbeNode, LINK_TIMEOUT).await.map(drop)
            })
            .add_handler(|_, ProbePath { address }| async move { Ok(probe_path(&address).await) })
            .add_handler(|node, call| async move { object_check::answer_object_check(&node, call).await })
            .add_handler(|node, IsBucketVerified {}| async move { Ok(node.health.is_bucket_verified()) })
            .add_handler(|node, ProbeObjectStore { timeout }| async move {
                Ok(health::probe_object_store(&*node.objects, &node.name, true, timeout).await.is_ok())
            });
        let routes = match self.role {
            NodeRole::Controller => {
                routes.merge(metadata_relay::build_routes(self.metadata.clone(), &self.cluster_secret))
            }
            _ => routes,
        };
        let metrics = self.metrics.clone();
        let encode_metrics = move || async move {
            let mut text = String::new();
            prometheus_client::encoding::text::encode(&mut text, &metrics.lock()).expect("writing to a string");
            text
        };
        let routes = routes
            .merge(common_calls.into_routes(&self.cluster_secret))
            .route("/health", get(|| async { "ok" }))
            .route("/metrics", get(encode_metrics));
        tokio::select! {
            result = control_listener::accept_connections(listener, routes, self.tls.as_ref()) => result,
            error = claim.wait_for_replacement() => Err(error),
            never = self.monitor_unknown_records() => match never {},
            Err(error) = retry_while_unavailable(|| run_rolling_migrations(&self.metadata)) => Err(error),
            never = certificate_watch::watch_certificate(self) => match never {},
        }
    }

    pub fn build_node_record(&self) -> NodeRecord {
        NodeRecord {
            name: self.name.clone(),
            role: self.role,
            version: env!("CARGO_PKG_VERSION").to_owned(),
            protocol_version: NODE_PROTOCOL_VERSION,
            failure_domain: self.failure_domain.clone(),
            control_address: self.control_address.clone(),
            data_address: self.data_address.clone(),
            is_reachable: true,
            is_draining: false,
            faults: Default::default(),
            resources: self.health.resources,
            pool: self.health.pool,
        }
    }

    async fn register_node(&self, claim: &NameClaim) -> Result<()> {
        loop {
            let (existing, process) = tokio::try_join!(self.load_own_record(), claim.load_record())?;
            let is_draining = existing.as_ref().is_some_and(|existing| existing.is_draining);
            let record = NodeRecord { is_draining, ..self.build_node_record() };
            let transaction = Transaction::new().require_current(&self.name, process.as_ref());
            let transaction = transaction.require_current(&self.name, existing.as_ref()).put_record(&record);
            if self.metadata.commit_transaction(transaction).await?.is_some() {
                return Ok(());
            }
        }
    }
}
