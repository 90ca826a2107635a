//! Finds the storage that this host cannot reach: log servers, page servers or its own disk.
//!
//! A fault only makes a controller compare this host with another. Overload can cause it too, so the comparison
//! also tests whether the storage accepts connections.

use std::collections::{BTreeSet, HashSet};
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use branchline_log::{LogClient, QUORUM_SIZE};
use branchline_metadata::TableCache;
use branchline_metadata::records::{NodeRole, ShardMapRecord};
use branchline_node::{NodeHealth, probe_path};
use branchline_rpc::RpcClient;
use branchline_rpc::calls::ProbeNode;
use branchline_rpc::calls::agent::{FindStorageFault, StorageFault};
use branchline_types::{DatabaseId, NodeName};
use futures::StreamExt;
use futures::future::{join, join_all, ready};
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const ATTEMPT_DURATION: Duration = Duration::from_millis(150);
/// A pause of the agent itself fails only one attempt.
const ATTEMPT_COUNT: u32 = 3;
/// These are the servers whose clocks `get_cluster_time` reads, so both probes test the same links.
const MAX_PROBED_LOG_SERVERS: usize = 5;
const SCHEDULING_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// If a timer fires later than this, the agent is short of CPU.
const MAX_SCHEDULING_DELAY: Duration = Duration::from_millis(25);
pub const DISK_FAULT: &str = "the host's disk does not answer";

#[derive(Debug, Default, PartialEq, Eq)]
struct StorageFaults {
    is_log_unreachable: bool,
    is_disk_unresponsive: bool,
    unreachable_page_servers: BTreeSet<NodeName>,
}

impl StorageFaults {
    fn shares_fault_with(&self, other: &Self) -> bool {
        (self.is_log_unreachable && other.is_log_unreachable)
            || (self.is_disk_unresponsive && other.is_disk_unresponsive)
            || !self.unreachable_page_servers.is_disjoint(&other.unreachable_page_servers)
    }

    /// Returns `None` if a server that reads from `page_servers` has all the storage that it needs.
    fn describe_fault(&self, page_servers: &BTreeSet<NodeName>) -> Option<String> {
        if self.is_log_unreachable {
            return Some("the host cannot reach a quorum of log servers".into());
        }
        match page_servers.intersection(&self.unreachable_page_servers).next() {
            Some(page_server) => Some(format!("the host cannot reach {page_server}")),
            None => self.is_disk_unresponsive.then(|| DISK_FAULT.into()),
        }
    }
}

/// Earlier attempts stay open, so that a late reply counts, and its connection is not discarded.
async fn has_successful_attempt<F: Future<Output = bool>>(attempt: impl Fn() -> F) -> bool {
    let mut attempts = FuturesUnordered::new();
    for _ in 0..ATTEMPT_COUNT {
        let deadline = Instant::now() + ATTEMPT_DURATION;
        attempts.push(attempt());
        if timeout_at(deadline, attempts.by_ref().any(ready)).await == Ok(true) {
            return true;
        }
        sleep_until(deadline).await;
    }
    false
}

#[derive(Clone)]
pub struct StorageProbes {
    log: LogClient,
    rpc: RpcClient,
    health: NodeHealth,
    shard_maps: TableCache<ShardMapRecord>,
    faults: watch::Sender<StorageFaults>,
}

impl StorageProbes {
    pub fn new(log: LogClient, rpc: RpcClient, health: NodeHealth, shard_maps: TableCache<ShardMapRecord>) -> Self {
        Self { log, rpc, health, shard_maps, faults: watch::Sender::default() }
    }

    fn list_page_servers(&self, databases: impl IntoIterator<Item = DatabaseId>) -> BTreeSet<NodeName> {
        let maps: Vec<_> = databases.into_iter().filter_map(|database| self.shard_maps.get_record(&database)).collect();
        maps.iter().flat_map(|map| &map.shards).map(|shard| shard.node.clone()).collect()
    }

    async fn find_faults(&self, page_servers: &BTreeSet<NodeName>) -> StorageFaults {
        let probe_page_server = async |name: &NodeName| {
            let address = &self.log.get_nodes().get_record(name)?.control_address;
            let send_probe = || async { self.rpc.send_call(address, &ProbeNode, PROBE_INTERVAL).await.is_ok() };
            (!has_successful_attempt(send_probe).await).then(|| name.clone())
        };
        let (is_log_reachable, unreachable_page_servers) = tokio::join!(
            has_successful_attempt(|| async { self.log.get_cluster_time().await.is_ok() }),
            join_all(page_servers.iter().map(probe_page_server)),
        );
        let unreachable_page_servers = unreachable_page_servers.into_iter().flatten().collect();
        StorageFaults {
            is_log_unreachable: !is_log_reachable,
            is_disk_unresponsive: self.health.is_disk_unresponsive(),
            unreachable_page_servers,
        }
    }

    /// Like `find_faults`, with probes that a busy host or storage node does not fail.
    async fn find_missing_paths(&self, page_servers: &BTreeSet<NodeName>) -> StorageFaults {
        let mut nodes = self.log.get_nodes().list_records(&());
        nodes.sort_by_key(|node| !node.is_reachable);
        let log_servers = nodes.iter().filter(|node| node.role == NodeRole::LogServer).take(MAX_PROBED_LOG_SERVERS);
        let nodes: Vec<_> = log_servers.chain(nodes.iter().filter(|node| page_servers.contains(&node.name))).collect();
        let paths = join_all(nodes.iter().map(|node| match node.role {
            NodeRole::LogServer => probe_path(&node.data_address),
            _ => probe_path(&node.control_address),
        }))
        .await;
        let list_nodes = |role, has_path| {
            let nodes = nodes.iter().zip(&paths);
            nodes
                .filter(move |(node, path)| node.role == role && (**path != Some(false)) == has_path)
                .map(|(node, _)| node.name.clone())
        };
        StorageFaults {
            is_log_unreachable: list_nodes(NodeRole::LogServer, true).count() < QUORUM_SIZE,
            is_disk_unresponsive: self.health.is_disk_unresponsive(),
            unreachable_page_servers: list_nodes(NodeRole::PageServer, false).collect(),
        }
    }

    pub async fn find_storage_fault(
        &self,
        FindStorageFault { page_servers }: FindStorageFault,
    ) -> Option<StorageFault> {
        let mut probes = pin!(join(self.find_faults(&page_servers), self.find_missing_paths(&page_servers)));
        let mut max_poll_duration = Duration::ZERO;
        let (faults, missing_paths) = loop {
            let poll_start = Instant::now();
            let result = timeout_at(poll_start + SCHEDULING_POLL_INTERVAL, &mut probes).await;
            max_poll_duration = max_poll_duration.max(poll_start.elapsed());
            if let Ok(results) = result {
                break results;
            }
        };
        let is_host_responsive =
            max_poll_duration <= SCHEDULING_POLL_INTERVAL + MAX_SCHEDULING_DELAY && !faults.is_log_unreachable;
        let description =
            faults.describe_fault(&page_servers).or_else(|| missing_paths.describe_fault(&page_servers))?;
        Some(StorageFault { description, is_cut_off: faults.shares_fault_with(&missing_paths), is_host_responsive })
    }

    /// Probes the storage of this host's databases. The cost grows with their page servers, not with the servers.
    pub async fn run_probes(&self, list_databases: impl Fn() -> HashSet<DatabaseId>) -> Infallible {
        loop {
            sleep(PROBE_INTERVAL).await;
            let page_servers = self.list_page_servers(list_databases());
            let faults =
                if page_servers.is_empty() { Default::default() } else { self.find_faults(&page_servers).await };
            // While a fault lasts, it is reported again, because shards may have moved.
            self.faults.send_if_modified(|current| {
                std::mem::replace(current, faults) != *current || *current != StorageFaults::default()
            });
        }
    }

    /// Reports the fault of a server of `database` whenever it may have changed.
    pub async fn follow_faults(self, database: DatabaseId, report_fault: impl Fn(Option<String>)) {
        let mut faults = self.faults.subscribe();
        while faults.changed().await.is_ok() {
            report_fault(faults.borrow_and_update().describe_fault(&self.list_page_servers([database])));
        }
    }
}
