//! Probes a node's own links to etcd, the object store and the log servers. Controllers collect the results with their probes.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use branchline_metadata::records::{HostResources, Pool};
use branchline_objects::{SuccessTimes, build_probe_path};
use branchline_rpc::calls::LinkStatus;
use branchline_rpc::define_call;
use branchline_types::{Error, NodeName, Result};
use futures::future::select_ok;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout};

pub const PROBE_INTERVAL: Duration = Duration::from_millis(500);
pub const LINK_TIMEOUT: Duration = Duration::from_secs(1);
/// Only a write shows a read-only key, a full store or an absent bucket. It costs more, so most probes are reads.
const WRITE_PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// A busy host can miss single probes of the log servers.
const LOG_FAULT_DELAY: Duration = Duration::from_secs(2);

/// Served by every node. Tells whether the object store accepts a write of the node within `timeout`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProbeObjectStore {
    pub timeout: Duration,
}
define_call!(ProbeObjectStore => bool);

/// Served by every node. Succeeds if the node at `control_address` answers this node's probe.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProbePeer {
    pub control_address: String,
}
define_call!(ProbePeer => ());

/// Clones share the link status. The default has no fault and unknown resources.
#[derive(Clone, Default)]
pub struct NodeHealth {
    pub(crate) links: Arc<Mutex<LinkStatus>>,
    pub(crate) has_etcd_alarm: Arc<AtomicBool>,
    is_bucket_unverified: Arc<AtomicBool>,
    pub(crate) resources: Option<HostResources>,
    pub pool: Pool,
}

impl NodeHealth {
    pub fn measure_resources(data_directory: &Path) -> Result<Self> {
        let file_system = rustix::fs::statvfs(data_directory).map_err(std::io::Error::from)?;
        let disk_bytes = file_system.f_blocks * file_system.f_frsize;
        Ok(Self { resources: Some(HostResources { memory_bytes: get_memory_bytes(), disk_bytes }), ..Self::default() })
    }

    pub fn report_stop(&self) {
        self.links.lock().is_stopping = true;
    }

    /// For a log server, which probes no disk.
    pub fn set_journal_full(&self, is_full: bool) {
        self.links.lock().is_disk_unwritable = is_full;
    }

    pub fn set_bucket_verified(&self, is_verified: bool) {
        self.is_bucket_unverified.store(!is_verified, Ordering::Relaxed);
    }

    /// Returns false unless this node's bucket is known to have the cluster's token.
    pub fn is_bucket_verified(&self) -> bool {
        !self.is_bucket_unverified.load(Ordering::Relaxed)
    }

    pub fn is_object_store_unreachable(&self) -> bool {
        self.links.lock().is_object_store_unreachable
    }

    /// Probes only what no real request has shown within the same interval. Only a probe ends a fault. It never returns.
    pub async fn monitor_object_store(
        self,
        objects: Arc<dyn ObjectStore>,
        node: NodeName,
        get_success_times: impl Fn() -> SuccessTimes,
    ) {
        let (mut next_probe_time, mut next_write_time) = (Instant::now() + PROBE_INTERVAL, Instant::now());
        loop {
            sleep_until(next_probe_time).await;
            let SuccessTimes { request, write } = get_success_times();
            if !self.links.lock().is_object_store_unreachable {
                next_write_time =
                    write.map_or(next_write_time, |time| next_write_time.max(time + WRITE_PROBE_INTERVAL));
                next_probe_time = request.map_or(next_probe_time, |time| next_write_time.min(time + PROBE_INTERVAL));
                if next_probe_time > Instant::now() {
                    continue;
                }
            }
            let should_write = Instant::now() >= next_write_time;
            let is_reachable = probe_object_store(&*objects, &node, should_write, LINK_TIMEOUT).await.is_ok();
            if should_write && is_reachable {
                next_write_time = Instant::now() + WRITE_PROBE_INTERVAL;
            }
            self.links.lock().is_object_store_unreachable = !is_reachable;
            next_probe_time = Instant::now() + PROBE_INTERVAL;
        }
    }

    /// `probe_log` succeeds if a quorum of log servers answers.
    pub async fn monitor_log_servers<T, F: Future<Output = Result<T>>>(&self, probe_log: impl Fn() -> F) -> Infallible {
        let mut last_success_time = Instant::now();
        loop {
            sleep(PROBE_INTERVAL).await;
            if timeout(LINK_TIMEOUT, probe_log()).await.is_ok_and(|result| result.is_ok()) {
                last_success_time = Instant::now();
            }
            self.links.lock().is_log_unreachable = last_success_time.elapsed() > LOG_FAULT_DELAY;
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
pub async fn probe_object_store(
    objects: &dyn ObjectStore,
    node: &NodeName,
    should_write: bool,
    probe_timeout: Duration,
) -> Result<()> {
    let path = &build_probe_path(node);
    let send_request = |delay| {
        Box::pin(async move {
            sleep(delay).await;
            match should_write {
                true => objects.put(path, PutPayload::new()).await.map(drop),
                false => match objects.head(path).await {
                    Err(object_store::Error::NotFound { .. }) => Ok(()),
                    result => result.map(drop),
                },
            }
        })
    };
    let requests = select_ok([Duration::ZERO, probe_timeout / 3].map(send_request));
    let result = timeout(probe_timeout, requests).await;
    result
        .map_err(|_| Error::unavailable(format!("no reply in {probe_timeout:?}")))?
        .map(drop)
        .map_err(Error::unavailable)
}

#[tokio::test(start_paused = true)]
async fn real_writes_replace_the_probes_until_they_fail() {
    use branchline_types::ClusterId;
    let bucket = branchline_objects::Bucket::new(vec![Arc::new(object_store::memory::InMemory::new())]);
    bucket.write_markers(ClusterId(1)).await.unwrap();
    let (bucket, health, node) = (bucket.require_cluster(ClusterId(1)), NodeHealth::default(), NodeName::from("node"));
    let objects = bucket.get_store();
    tokio::spawn(health.clone().monitor_object_store(objects.clone(), node.clone(), bucket.watch_successes()));
    for _ in 0..100 {
        objects.put(&"layer".into(), PutPayload::new()).await.unwrap();
        sleep(PROBE_INTERVAL / 2).await;
    }
    assert!(objects.head(&build_probe_path(&node)).await.is_err());
    for refusal in [Some(Error::unavailable("closed")), None] {
        bucket.set_refusal(refusal.clone());
        sleep(PROBE_INTERVAL + LINK_TIMEOUT).await;
        assert_eq!(health.links.lock().is_object_store_unreachable, refusal.is_some());
    }
}
