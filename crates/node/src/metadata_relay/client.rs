//! A store that uses etcd while it answers, and otherwise a controller.

use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use branchline_metadata::Metadata;
use branchline_metadata::records::NodeRole;
use branchline_metadata::store::{EventStream, Store};
use branchline_rpc::RpcClient;
use branchline_types::{Error, Result};
use futures::{StreamExt, stream};
use tokio::sync::watch;

use super::admission::Admission;
use super::controllers::ControllerAddresses;
use super::route::RouteSelector;
use super::*;
use crate::{LINK_TIMEOUT, NodeHealth};

struct RelayedStore {
    direct: Metadata,
    rpc: RpcClient,
    relay_address: watch::Sender<Option<String>>,
    /// Separate, so that a burst of reads delays no transaction. The probes use `direct`, and wait for neither.
    reads: Admission,
    transactions: Admission,
}

/// Starts probing etcd through `direct`, and returns a client that uses a controller while the probes fail.
pub fn add_metadata_relay(
    direct: Metadata,
    role: NodeRole,
    rpc: &RpcClient,
    health: &NodeHealth,
    data_directory: &Path,
) -> Metadata {
    let relay_address = watch::Sender::default();
    let (reads, transactions) = Default::default();
    let store = RelayedStore {
        direct: direct.clone(),
        rpc: rpc.clone(),
        relay_address: relay_address.clone(),
        reads,
        transactions,
    };
    let metadata = Metadata::new(Arc::new(store));
    let mut controllers = ControllerAddresses::default();
    // A controller uses no relay, so requests cannot loop.
    if role != NodeRole::Controller {
        controllers = ControllerAddresses::load(data_directory);
        tokio::spawn(controllers.clone().follow_records(metadata.clone()));
    }
    let selector = RouteSelector { direct, rpc: rpc.clone(), controllers, health: health.clone(), relay_address };
    tokio::spawn(selector.monitor_link());
    metadata
}

impl RelayedStore {
    fn get_relay_address(&self) -> Option<String> {
        self.relay_address.borrow().clone()
    }

    /// Sends `call` to the relay, or else runs `direct_request`. Returns `None` if another route is selected meanwhile.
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
        let wait_for_other_route = async {
            changes.wait_for(|current| *current != address).await.ok();
            // The return to etcd does not mean that the relay has failed.
            if self.get_relay_address().is_none() {
                tokio::time::sleep(LINK_TIMEOUT).await;
            }
        };
        tokio::select! {
            biased;
            result = request => Some(result),
            () = wait_for_other_route => None,
        }
    }

    async fn send_read<C: branchline_rpc::Call + Sync, F: Future<Output = Result<C::Response>>>(
        &self,
        call: C,
        read_directly: impl Fn() -> F,
    ) -> Result<C::Response> {
        let request = async {
            loop {
                if let Some(result) = self.send_once(&call, read_directly()).await {
                    return result;
                }
            }
        };
        self.reads.run_request(request).await
    }

    async fn open_watch(&self, address: Option<String>, prefix: &str, first_revision: Revision) -> Result<EventStream> {
        let Some(address) = address else { return self.direct.get_store().watch_entries(prefix, first_revision).await };
        let rpc = self.rpc.clone();
        let request = OpenMetadataWatch { prefix: prefix.into(), first_revision };
        let first_cursor = rpc.send_call(&address, &request, CALL_TIMEOUT).await?;
        let poll_watch = move |cursor| {
            let rpc = rpc.clone();
            let address = address.clone();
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
        let request = async { self.send_once(&call, direct_request).await.ok_or_else(build_route_error)? };
        self.transactions.run_request(request).await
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
