//! A cluster gateway's side of a local gateway's link: its token, and the routes that the token reaches.

use std::collections::HashSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::GatewayTokenRecord;
use branchline_rpc::calls::NODE_PROTOCOL_VERSION;
use branchline_rpc::{Link, RpcRouter};
use branchline_types::{DatabaseId, Error, ErrorKind, Result, Timestamp};
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::calls::{AttachRequest, FollowDatabase, ResolveRoute, RouteUpdate, StartServer, UpdateRoutes};
use super::logins::OpenExchanges;
use crate::Gateway;
use crate::cluster::Cluster;
use crate::directory::{LOOKUP_TIMEOUT, Route};
use crate::peer::Stream;
use crate::protocol::{Messages, SqlError, response};
use crate::upstream::BranchServers;

const TOKEN_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub struct Attachment {
    pub gateway: Arc<Gateway>,
    pub cluster: Arc<Cluster>,
    pub link: Link,
    pub token: GatewayTokenRecord,
    /// Access rules see these two for every client of the local gateway.
    pub address: IpAddr,
    pub is_encrypted: bool,
    pub exchanges: OpenExchanges,
    followed_databases: Mutex<HashSet<DatabaseId>>,
    snapshot_requests: mpsc::UnboundedSender<DatabaseId>,
}

#[derive(Default)]
pub struct Attachments(Mutex<Vec<Arc<Attachment>>>);

impl Attachments {
    pub fn list_followers(&self, database: DatabaseId) -> Vec<Arc<Attachment>> {
        self.0.lock().iter().filter(|found| found.followed_databases.lock().contains(&database)).cloned().collect()
    }
}

fn check_token(cluster: &Cluster, token: &GatewayTokenRecord) -> Result<()> {
    if cluster.gateway_tokens.get_record(&token.hash).is_none() {
        return Err(Error::unauthorized(format!("token {} was deleted", token.name)));
    }
    match token.expires_at.filter(|time| *time <= Timestamp::now()) {
        Some(time) => Err(Error::unauthorized(format!("token {} expired at {time}", token.name))),
        None if cluster.is_draining() => Err(Error::unavailable("the gateway is draining")),
        None if cluster.is_isolated() => {
            Err(Error::unavailable("the gateway reaches neither etcd nor a compute agent"))
        }
        None => Ok(()),
    }
}

async fn authenticate_request(cluster: &Cluster, request: &AttachRequest) -> Result<GatewayTokenRecord> {
    if request.protocol_version != NODE_PROTOCOL_VERSION {
        let version = request.protocol_version;
        return Err(Error::refused(format!(
            "the local gateway has protocol version {version}, expected {NODE_PROTOCOL_VERSION}"
        )));
    }
    let hash = blake3::hash(request.token.expose_value().as_bytes()).to_string();
    match cluster.find_record(&cluster.gateway_tokens, hash, "the token").await {
        Err(error) if error.kind == ErrorKind::NotFound => Err(Error::unauthorized(
            "the token is wrong, deleted, or not from `branchline token create --scope gateway`",
        )),
        result => result.and_then(|token| check_token(cluster, &token).map(|()| token)),
    }
}

impl Gateway {
    pub(crate) async fn serve_local_gateway(
        self: &Arc<Self>,
        mut stream: Box<dyn Stream>,
        address: IpAddr,
        is_encrypted: bool,
        request: &AttachRequest,
    ) {
        let authenticate = async {
            let cluster = self.upstream.find_cluster().ok_or_else(|| Error::refused("it is a local gateway"))?;
            Ok::<_, Error>((cluster.clone(), authenticate_request(cluster, request).await?))
        };
        let mut answer = Messages::default();
        let (cluster, token) = match authenticate.await {
            Ok(authenticated) => authenticated,
            Err(error) => {
                tracing::debug!(%address, %error, "refused a local gateway");
                drop(stream.write_all(&answer.put_message(response::ERROR, &[&SqlError::from(error).0]).0).await);
                return drop(stream.shutdown().await);
            }
        };
        // The link's first heartbeat flushes it, or finds the failure.
        drop(stream.write_all(&answer.put_message(response::READY_FOR_QUERY, &[]).0).await);
        let (link, driver) = Link::create();
        let (snapshot_requests, requested_snapshots) = mpsc::unbounded_channel();
        let attachment = Arc::new(Attachment {
            gateway: self.clone(),
            cluster,
            link,
            token,
            address: address.to_canonical(),
            is_encrypted,
            exchanges: Default::default(),
            followed_databases: Default::default(),
            snapshot_requests,
        });
        let router = RpcRouter::new(attachment.clone())
            .add_handler(Attachment::resolve_route)
            .add_handler(Attachment::follow_database)
            .add_handler(Attachment::start_server)
            .add_handler(Attachment::start_authentication)
            .add_handler(Attachment::finish_authentication)
            .add_handler(Attachment::authorize_backend);
        tracing::info!(%address, token = attachment.token.name, "a local gateway attached");
        self.attachments.0.lock().push(attachment.clone());
        self.metrics.local_gateways.inc();
        let error = tokio::select! {
            error = driver.serve_stream(stream, router) => error,
            error = attachment.send_route_changes(requested_snapshots) => error,
            error = attachment.wait_for_revocation() => error,
        };
        self.metrics.local_gateways.dec();
        self.attachments.0.lock().retain(|other| !Arc::ptr_eq(other, &attachment));
        tracing::info!(%address, token = attachment.token.name, %error, "a local gateway detached");
    }
}

impl Attachment {
    async fn wait_for_revocation(&self) -> Error {
        loop {
            sleep(TOKEN_CHECK_INTERVAL).await;
            if let Err(error) = check_token(&self.cluster, &self.token) {
                return error;
            }
        }
    }

    fn check_database_name(&self, name: &String) -> Result<()> {
        check_token(&self.cluster, &self.token)?;
        let is_reached = self.token.databases.is_empty() || self.token.databases.contains(name);
        is_reached
            .then_some(())
            .ok_or_else(|| Error::refused(format!("token {} does not reach this database", self.token.name)))
    }

    pub async fn check_database(&self, database: DatabaseId) -> Result<()> {
        self.check_database_name(&self.cluster.wait_for_database(database, 0).await?.name)
    }

    async fn resolve_route(self: Arc<Self>, ResolveRoute { name }: ResolveRoute) -> Result<Route> {
        self.check_database_name(name.get_database())?;
        let route = self.cluster.resolve_name(&name).await?;
        self.cluster.wait_for_backup(&name).await?;
        self.follow_database(FollowDatabase { database: route.get_database() }).await.map(|()| route)
    }

    async fn follow_database(self: Arc<Self>, FollowDatabase { database }: FollowDatabase) -> Result<()> {
        self.check_database(database).await?;
        if self.followed_databases.lock().insert(database) {
            self.snapshot_requests.send(database).map_err(Error::unavailable)?;
        }
        Ok(())
    }

    async fn start_server(self: Arc<Self>, StartServer { branch }: StartServer) -> Result<()> {
        self.check_database(branch.get_database()).await?;
        self.cluster.start_server(branch).await
    }

    /// Each update is read when it is sent, so none is older than the one before it.
    async fn send_route_changes(&self, mut requested_snapshots: mpsc::UnboundedReceiver<DatabaseId>) -> Error {
        let mut changes = self.cluster.subscribe_changes();
        let read_update = |route| match route {
            Route::Endpoint(key) => RouteUpdate::Endpoint(key.1.clone(), self.cluster.find_endpoint(&key)),
            Route::Branch(branch) => {
                let add_replicas = |servers| BranchServers { replicas: self.cluster.list_replicas(branch), ..servers };
                RouteUpdate::Branch(branch, self.cluster.find_servers(branch).map(add_replicas))
            }
        };
        loop {
            let (database, is_snapshot, routes) = tokio::select! {
                biased;
                Some(database) = requested_snapshots.recv() => (database, true, self.cluster.list_routes(database)),
                Some(route) = changes.next() => (route.get_database(), false, vec![route]),
            };
            if !self.followed_databases.lock().contains(&database) {
                continue;
            }
            let call = UpdateRoutes { database, is_snapshot, updates: routes.into_iter().map(read_update).collect() };
            if let Err(error) = self.link.send_call(&call, LOOKUP_TIMEOUT).await {
                return error;
            }
        }
    }
}
