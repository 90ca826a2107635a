//! Probes a node's own links to etcd and the object store. Controllers collect the results with their probes.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::HostResources;
use branchline_rpc::calls::LinkStatus;
use branchline_rpc::define_call;
use branchline_types::Result;
use futures::future::select_ok;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

pub const PROBE_INTERVAL: Duration = Duration::from_millis(500);
pub const LINK_TIMEOUT: Duration = Duration::from_secs(1);
/// No object has this name. The store's "not found" is the reply.
const PROBED_OBJECT_NAME: &str = "health-probe";

/// Served by every node. Tells whether the object store answers the node within `timeout`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProbeObjectStore {
    pub timeout: Duration,
}
define_call!(ProbeObjectStore => bool);

/// Clones share the link status. The default has no fault and unknown resources.
#[derive(Clone, Default)]
pub struct NodeHealth {
    pub(crate) links: Arc<Mutex<LinkStatus>>,
    pub(crate) resources: Option<HostResources>,
}

impl NodeHealth {
    pub fn measure_resources(data_directory: &Path) -> Result<Self> {
        let file_system = rustix::fs::statvfs(data_directory).map_err(std::io::Error::from)?;
        let disk_bytes = file_system.f_blocks * file_system.f_frsize;
        Ok(Self { resources: Some(HostResources { memory_bytes: get_memory_bytes(), disk_bytes }), ..Self::default() })
    }

    /// It never returns.
    pub async fn monitor_object_store(self, objects: Arc<dyn ObjectStore>) {
        loop {
            sleep(PROBE_INTERVAL).await;
            let is_reachable = probe_object_store(&*objects, LINK_TIMEOUT).await;
            self.links.lock().is_object_store_unreachable = !is_reachable;
        }
    }
}

/// Returns the host's memory, or the container's limit if that is lower.
pub fn get_memory_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    let limit = std::fs::read_to_string("/sys/fs/cgroup/memory.max").ok().and_then(|text| text.trim().parse().ok());
    (system.totalram * u64::from(system.mem_unit)).min(limit.unwrap_or(u64::MAX))
}

/// A second request follows after a third of `probe_timeout`, so that one slow request is not a fault.
pub async fn probe_object_store(objects: &dyn ObjectStore, probe_timeout: Duration) -> bool {
    let send_request = |delay| {
        Box::pin(async move {
            sleep(delay).await;
            match objects.head(&PROBED_OBJECT_NAME.into()).await {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(()),
                Err(error) => Err(error),
            }
        })
    };
    let requests = select_ok([Duration::ZERO, probe_timeout / 3].map(send_request));
    timeout(probe_timeout, requests).await.is_ok_and(|result| result.is_ok())
}
