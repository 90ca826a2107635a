//! Probes etcd and the controllers, and selects the route of a node's metadata requests.

use std::future::pending;
use std::time::Duration;

use branchline_metadata::{KEY_ROOT, Metadata};
use branchline_rpc::RpcClient;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::GetMetadataEntry;
use super::controllers::ControllerAddresses;
use crate::NodeHealth;
use crate::health::{LINK_TIMEOUT, PROBE_INTERVAL};

/// It covers a TLS handshake with a loaded controller. A canceled probe leaves no connection for the next one.
const RELAY_PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Other controllers are probed this long after the current relay, because a change of route restarts every watch.
const RELAY_CHANGE_DELAY: Duration = Duration::from_millis(500);
/// When etcd itself resumes after a pause, the direct probe ends within this time of the relayed one.
const MAX_REPLY_SKEW: Duration = Duration::from_millis(100);

pub struct RouteSelector {
    pub direct: Metadata,
    pub rpc: RpcClient,
    pub controllers: ControllerAddresses,
    pub health: NodeHealth,
    /// The control address of the controller in use, or `None` while requests go to etcd.
    pub relay_address: watch::Sender<Option<String>>,
}

impl RouteSelector {
    /// It never returns. The route changes only to one whose probe has succeeded.
    pub async fn monitor_link(self) {
        loop {
            // The request outlives `LINK_TIMEOUT`, because only its own failure selects another member of etcd.
            let direct = self.direct.clone();
            let request = tokio::spawn(async move {
                // A relay would deliver the contents that this node has refused.
                direct.get_store().get_entry(KEY_ROOT).await.is_ok() || direct.get_store().has_wrong_contents()
            });
            let is_reachable = request.map(|result| matches!(result, Ok(true))).shared();
            let wait_for_etcd = async {
                if !is_reachable.clone().await {
                    pending().await
                }
            };
            let search_after_failure = async {
                if timeout(LINK_TIMEOUT, is_reachable.clone()).await == Ok(true) {
                    pending().await
                }
                self.health.links.lock().is_etcd_unreachable = true;
                let address = self.find_relay().await;
                sleep(MAX_REPLY_SKEW).await;
                address
            };
            tokio::select! {
                biased;
                () = wait_for_etcd => {
                    self.health.links.lock().is_etcd_unreachable = false;
                    self.set_relay_address(None);
                }
                address = search_after_failure => {
                    if address.is_some() {
                        self.set_relay_address(address);
                    }
                }
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    fn set_relay_address(&self, relay_address: Option<String>) {
        if relay_address != *self.relay_address.borrow() {
            tracing::warn!(?relay_address, "the route to etcd changed");
            self.relay_address.send_replace(relay_address);
        }
    }

    /// Returns the address of a controller that reaches etcd. It prefers the current one.
    async fn find_relay(&self) -> Option<String> {
        let current_address = &self.relay_address.borrow().clone();
        let probe_relay = |address: String| async move {
            if current_address.as_ref().is_some_and(|current| *current != address) {
                sleep(RELAY_CHANGE_DELAY).await;
            }
            let request = GetMetadataEntry { key: KEY_ROOT.into() };
            self.rpc.send_call(&address, &request, RELAY_PROBE_TIMEOUT).await.ok().map(|_| address)
        };
        let probes: FuturesUnordered<_> = self.controllers.list_addresses().into_iter().map(probe_relay).collect();
        probes.filter_map(std::future::ready).next().await
    }
}
