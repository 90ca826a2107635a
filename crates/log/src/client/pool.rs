//! Calls to log servers over pooled connections.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::TableCache;
use branchline_metadata::records::{Epoch, NodeRecord};
use branchline_types::{Error, Lsn, NodeName, Result, ResultExt};
use branchline_wire::Credential;
use branchline_wire::asynchronous::Connection;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::clock::BootTime;
use crate::protocol::messages::{Chunk, ReplicaAddress, ReplicaStatus};
use crate::protocol::recoverer::Network;
use crate::request::{IDLE_TIMEOUT, POLL_TIMEOUT, ReplicaRequest, Request};

const CALL_TIMEOUT: Duration = POLL_TIMEOUT.saturating_add(Duration::from_secs(3));
const MAX_IDLE_TIME: Duration = Duration::from_secs(IDLE_TIMEOUT.as_secs() / 2);
/// How long a server that failed or stalled is asked last.
const DEMOTION_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Server {
    /// Oldest first, each with the time of its last use.
    idle_connections: Vec<(Instant, Connection)>,
    demoted_at: Option<Instant>,
}

#[derive(Clone)]
pub struct ServerPool {
    pub nodes: TableCache<NodeRecord>,
    credential: Arc<Credential>,
    servers: Arc<Mutex<HashMap<NodeName, Server>>>,
}

impl ServerPool {
    pub fn new(nodes: TableCache<NodeRecord>, credential: Credential) -> Self {
        Self { nodes, credential: Arc::new(credential), servers: Arc::default() }
    }

    fn update_server<T>(&self, node: &NodeName, update: impl FnOnce(&mut Server) -> T) -> T {
        update(self.servers.lock().entry(node.clone()).or_default())
    }

    pub fn demote_server(&self, node: &NodeName) {
        self.update_server(node, |server| server.demoted_at = Some(Instant::now()));
    }

    /// Returns replica indexes in the order to ask them. Healthy clients agree on it, so one server decodes the WAL.
    pub fn rank_replicas(&self, epoch: &Epoch) -> Vec<usize> {
        let servers = self.servers.lock();
        let mut indexes: Vec<_> = (0..epoch.replicas.len()).collect();
        indexes.sort_by_cached_key(|&index| {
            let node = &epoch.replicas[index].node;
            let demoted_at = servers.get(node).and_then(|server| server.demoted_at);
            let is_reachable = self.nodes.get_record(node).is_some_and(|node| node.is_reachable);
            (demoted_at.filter(|time| time.elapsed() < DEMOTION_DURATION), !is_reachable)
        });
        indexes
    }

    async fn exchange_frames<T: DeserializeOwned>(&self, node: &NodeName, request: &Request) -> Result<Result<T>> {
        let take_connection = |server: &mut Server| {
            let expired_count = server.idle_connections.partition_point(|(time, _)| time.elapsed() > MAX_IDLE_TIME);
            server.idle_connections.drain(..expired_count);
            server.idle_connections.pop()
        };
        let mut connection = match self.update_server(node, take_connection) {
            Some((_, connection)) => connection,
            None => {
                let record = self.nodes.get_record(node).ok_or_else(|| Error::unavailable("it is not registered"))?;
                Connection::connect(&record.data_address, &self.credential).await?
            }
        };
        connection.writer.send_message(&(node, request)).await?;
        let reply = connection.reader.receive_message().await?;
        self.update_server(node, |server| server.idle_connections.push((Instant::now(), connection)));
        Ok(reply)
    }

    /// Every error is `Unavailable`, because another replica may succeed. Cancellation closes the connection.
    pub async fn send_call<T: DeserializeOwned>(&self, node: &NodeName, request: Request) -> Result<T> {
        let exchange = tokio::time::timeout(CALL_TIMEOUT, self.exchange_frames(node, &request)).await;
        let reply = exchange.unwrap_or_else(|_| Err(Error::unavailable(format!("no reply within {CALL_TIMEOUT:?}"))));
        if reply.is_err() {
            // The other connections to this server have probably failed too.
            self.update_server(node, |server| server.idle_connections.clear());
            self.demote_server(node);
        }
        reply.flatten().map_err(Error::unavailable).add_context(|| format!("log server {node}"))
    }

    /// Like `send_call`, but it finishes even if the caller stops waiting, which keeps the connection.
    pub fn start_call<T>(&self, node: &NodeName, request: Request) -> impl Future<Output = Result<T>> + use<T>
    where
        T: DeserializeOwned + Send + 'static,
    {
        let pool = self.clone();
        let node = node.clone();
        let task = tokio::spawn(async move { pool.send_call(&node, request).await });
        async { task.await.map_err(Error::unavailable).flatten() }
    }
}

impl Network for ServerPool {
    fn get_time(&self) -> BootTime {
        BootTime::now()
    }

    fn get_status(
        &self,
        node: &NodeName,
        address: ReplicaAddress,
        should_seal: bool,
    ) -> impl Future<Output = Result<ReplicaStatus>> {
        self.start_call(node, Request::Replica(address, ReplicaRequest::GetStatus { should_seal }))
    }

    async fn read_chunks(&self, node: &NodeName, address: ReplicaAddress, from: Lsn) -> Result<Vec<Chunk>> {
        self.send_call(node, Request::Replica(address, ReplicaRequest::ReadChunks { from })).await
    }

    async fn write_chunks(
        &self,
        node: &NodeName,
        address: ReplicaAddress,
        chunks: Vec<Chunk>,
    ) -> Result<ReplicaStatus> {
        self.send_call(node, Request::Replica(address, ReplicaRequest::WriteChunks(chunks))).await
    }
}
