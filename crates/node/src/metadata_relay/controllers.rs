//! The addresses of the controllers that can relay requests. A file keeps them for a start without a link to etcd.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use branchline_metadata::records::{NodeRecord, NodeRole};
use branchline_metadata::{Metadata, TableCache};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::health::PROBE_INTERVAL;

/// One control address on each line. A damaged or outdated line only fails its probe.
const FILE_NAME: &str = "controller-addresses";

/// Clones share the addresses. The default has none.
#[derive(Clone, Default)]
pub struct ControllerAddresses {
    addresses: Arc<Mutex<Vec<String>>>,
    path: PathBuf,
}

impl ControllerAddresses {
    pub fn load(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let addresses = std::fs::read_to_string(&path).unwrap_or_default().lines().map(str::to_owned).collect();
        Self { addresses: Arc::new(Mutex::new(addresses)), path }
    }

    pub fn list_addresses(&self) -> Vec<String> {
        self.addresses.lock().clone()
    }

    /// It never returns.
    pub async fn follow_records(self, metadata: Metadata) {
        let nodes = loop {
            match metadata.watch_table().await {
                Ok(nodes) => break nodes,
                Err(_) => sleep(PROBE_INTERVAL).await,
            }
        };
        let list_changed = |nodes: &TableCache<NodeRecord>| {
            let controllers = nodes.list_records(&()).into_iter().filter(|node| node.role == NodeRole::Controller);
            let addresses: Vec<_> = controllers.map(|node| node.control_address.clone()).collect();
            (addresses != *self.addresses.lock()).then_some(addresses)
        };
        loop {
            let addresses = nodes.wait_until(list_changed).await;
            self.addresses.lock().clone_from(&addresses);
            if let Err(error) = tokio::fs::write(&self.path, addresses.join("\n")).await {
                tracing::warn!(%error, path = %self.path.display(), "the controllers' addresses were not saved");
            }
        }
    }
}
