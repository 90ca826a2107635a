//! Calls to log servers over one connection for each server and class.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::TableCache;
use branchline_metadata::records::{Epoch, NodeRecord};
use branchline_types::{Error, Lsn, NodeName, Result, ResultExt};
use branchline_wire::Credential;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use super::channel::Channel;
use crate::clock::BootTime;
use crate::protocol::messages::{Chunk, ReplicaAddress, ReplicaStatus};
use crate::protocol::recoverer::Network;
use crate::request::{CallClass, ReplicaRequest, Request};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a server that failed or stalled is asked last.
const DEMOTION_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Server {
    channels: HashMap<CallClass, Arc<Channel>>,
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

    fn open_channel(&self, node: &NodeName, class: CallClass) -> Result<Arc<Channel>> {
        let record = self.nodes.get_record(node).ok_or_else(|| Error::unavailable("it is not registered"))?;
        Ok(self.update_server(node, |server| {
            server.channels.retain(|_, channel| channel.is_open_to(&record));
            let open_channel = || Arc::new(Channel::open(&record, class, self.credential.clone()));
            server.channels.entry(class).or_insert_with(open_channel).clone()
        }))
    }

    /// Like `send_call`, but it waits as long as the server answers on the connection.
    pub async fn send_untimed_call<T>(&self, node: &NodeName, class: CallClass, request: Request) -> Result<T>
    where
        T: DeserializeOwned,
    {
        let reply = async { self.open_channel(node, class)?.send_call(request).await }.await;
        if reply.is_err() {
            self.demote_server(node);
        }
        reply.flatten().map_err(Error::unavailable).add_context(|| format!("log server {node}"))
    }

    /// Every error is `Unavailable`, because another replica may succeed.
    pub async fn send_call<T: DeserializeOwned>(&self, node: &NodeName, request: Request) -> Result<T> {
        let call = self.send_untimed_call(node, request.get_class(), request);
        tokio::time::timeout(CALL_TIMEOUT, call).await.unwrap_or_else(|_| {
            self.demote_server(node);
            Err(Error::unavailable(format!("log server {node}: no reply within {CALL_TIMEOUT:?}")))
        })
    }

    /// Like `send_call`, but the call is not cancelled if the caller stops waiting.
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
