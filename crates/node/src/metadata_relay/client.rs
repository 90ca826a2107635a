//! A store that uses etcd while it answers, and otherwise a controller.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use branchline_metadata::records::{NodeRecord, NodeRole};
use branchline_metadata::store::{EventStream, Store};
use branchline_metadata::{KEY_ROOT, Metadata, TableCache};
use branchline_rpc::RpcClient;
use branchline_types::{Error, Result};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::*;
use crate::health::{LINK_TIMEOUT, PROBE_INTERVAL};
use crate::{NodeContext, NodeHealth};

const RELAY_PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// When etcd itself resumes after a pause, the direct probe ends within this time of the relayed one.
const MAX_REPLY_SKEW: Duration = Duration::from_millis(100);

struct RelayedStore {
    direct: Metadata,
    rpc: RpcClient,
    /// The control address of the controller in use, or `None` while requests go to etcd.
    relay_address: watch::Sender<Option<String>>,
}

/// Starts probing etcd, and makes `context.metadata` use a controller while the probes fail.
pub async fn add_metadata_relay(context: &mut NodeContext) -> Result<()> {
    // A controller uses no relay, so requests cannot loop.
    let nodes = if context.role == NodeRole::Controller { None } else { Some(context.metadata.watch_table().await?) };
    let store = Arc::new(RelayedStore {
        direct: context.metadata.clone(),
        rpc: context.rpc.clone(),
        relay_address: watch::Sender::default(),
    });
    tokio::spawn(store.clone().monitor_link(nodes, context.health.clone()));
    context.metadata = Metadata::new(store);
    Ok(())
}

impl RelayedStore {
    async fn monitor_link(self: Arc<Self>, nodes: Option<TableCache<NodeRecord>>, health: NodeHealth) {
        loop {
            sleep(PROBE_INTERVAL).await;
            // The request outlives `LINK_TIMEOUT`, because only its own failure selects another member of etcd.
            let direct = self.direct.clone();
            let mut probe = tokio::spawn(async move { direct.get_store().get_entry(KEY_ROOT).await });
            let mut result = timeout(LINK_TIMEOUT, &mut probe).await;
            let mut relay_address = None;
            if let Some(nodes) = nodes.as_ref().filter(|_| !matches!(result, Ok(Ok(Ok(_))))) {
                relay_address = self.find_relay(nodes).await;
                if result.is_err() {
                    result = timeout(MAX_REPLY_SKEW, &mut probe).await;
                }
            }
            let is_reachable = matches!(result, Ok(Ok(Ok(_))));
            health.links.lock().is_etcd_unreachable = !is_reachable;
            let relay_address = relay_address.filter(|_| !is_reachable);
            if relay_address != self.get_relay_address() {
                tracing::warn!(?relay_address, "the route to etcd changed");
                self.relay_address.send_replace(relay_address);
            }
        }
    }

    /// Returns the address of a controller that reaches etcd. It prefers the current one.
    async fn find_relay(&self, nodes: &TableCache<NodeRecord>) -> Option<String> {
        let probe_relay = |address: String| async move {
            let request = GetMetadataEntry { key: KEY_ROOT.into() };
            self.rpc.send_call(&address, &request, RELAY_PROBE_TIMEOUT).await.ok().map(|_| address)
        };
        if let Some(address) = self.get_relay_address()
            && let Some(address) = probe_relay(address).await
        {
            return Some(address);
        }
        let mut probes = FuturesUnordered::new();
        for node in nodes.list_records(&()).iter().filter(|node| node.role == NodeRole::Controller) {
            probes.push(probe_relay(node.control_address.clone()));
        }
        loop {
            if let Some(address) = probes.next().await? {
                return Some(address);
            }
        }
    }

    fn get_relay_address(&self) -> Option<String> {
        self.relay_address.borrow().clone()
    }

    /// Sends `call` to the relay, or else runs `direct_request`. Returns `None` if that route fails meanwhile.
    async fn send_once<C: branchline_rpc::Call + Sync>(
        &self,
        call: &C,
        direct_request: impl Future<Output = Result<C::Response>>,
    ) -> Option<Result<C::Response>> {
        let mut changes = self.relay_address.subscribe();
        let address = self.get_relay_address();
        let request = async {
            match &address {
                Some(address) => self.rpc.send_call(address, call, CALL_TIMEOUT).await,
                None => direct_request.await,
            }
        };
        tokio::select! {
            biased;
            result = request => Some(result),
            _ = changes.wait_for(|current| current.is_some() && *current != address) => None,
        }
    }

    async fn send_read<C: branchline_rpc::Call + Sync, F: Future<Output = Result<C::Response>>>(
        &self,
        call: C,
        read_directly: impl Fn() -> F,
    ) -> Result<C::Response> {
        loop {
            if let Some(result) = self.send_once(&call, read_directly()).await {
                return result;
            }
        }
    }

    async fn open_watch(&self, address: Option<String>, prefix: &str, first_revision: Revision) -> Result<EventStream> {
        let Some(address) = address else { return self.direct.get_store().watch_entries(prefix, first_revision).await };
        let rpc = self.rpc.clone();
        let request = OpenMetadataWatch { prefix: prefix.into(), first_revision };
        let first_cursor = rpc.send_call(&address, &request, CALL_TIMEOUT).await?;
        let poll_watch = move |cursor| {
            let (rpc, address) = (rpc.clone(), address.clone());
            async move { rpc.send_call(&address, &PollMetadataWatch { cursor }, CALL_TIMEOUT).await.map(Some) }
        };
        Ok(stream::try_unfold(first_cursor, poll_watch).boxed())
    }
}

fn build_route_error() -> Error {
    Error::unavailable("the route to etcd changed during the request")
}

#[async_trait]
impl Store for RelayedStore {
    async fn get_entry(&self, key: &str) -> Result<Option<Entry>> {
        self.send_read(GetMetadataEntry { key: key.into() }, || self.direct.get_store().get_entry(key)).await
    }

    async fn list_entries(&self, prefix: &str) -> Result<(Vec<Entry>, Revision)> {
        let read_directly = || self.direct.get_store().list_entries(prefix);
        self.send_read(ListMetadataEntries { prefix: prefix.into() }, read_directly).await
    }

    async fn commit_transaction(
        &self,
        conditions: Vec<Condition>,
        operations: Vec<Operation>,
    ) -> Result<Option<Revision>> {
        let call = CommitMetadataTransaction { conditions: conditions.clone(), operations: operations.clone() };
        let direct_request = self.direct.get_store().commit_transaction(conditions, operations);
        self.send_once(&call, direct_request).await.ok_or_else(build_route_error)?
    }

    /// The stream ends when the route changes.
    async fn watch_entries(&self, prefix: &str, first_revision: Revision) -> Result<EventStream> {
        let mut changes = self.relay_address.subscribe();
        let address = changes.borrow_and_update().clone();
        let events = tokio::select! {
            events = self.open_watch(address, prefix, first_revision) => events?,
            _ = changes.changed() => return Err(build_route_error()),
        };
        Ok(events.take_until(async move { changes.changed().await }).boxed())
    }
}
