//! Scripted partitions between compute hosts and the nodes of one role.

use std::time::Duration;

use branchline_metadata::records::{ComputeRecord, NodeRole};
use branchline_types::{DatabaseId, Result};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::{Cluster, list_hosts};
use crate::network::LinkFaults;
use crate::trace::require;

/// It leaves half a second of the 3 s target for the start of the new server.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_millis(2500);
const OUTAGE_DURATION: Duration = Duration::from_secs(30);
const SETTLING_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Partition {
    /// The server's host cannot reach the log servers, and the server must move once.
    HostFromLog,
    /// The server's host cannot reach the page servers, and the server must move once.
    HostFromPageServers,
    /// No compute host can reach the log servers, and the server must stay.
    AllHostsFromLog,
    /// No compute host can reach the page servers, and the server must stay.
    AllHostsFromPageServers,
    /// The server's host misses the controllers' probes, but renews its lease, and the server must stay.
    HostFromControllers,
}

/// Returns a summary once the partition has healed.
pub async fn check_partition(cluster: &Cluster, database: DatabaseId, partition: Partition) -> Result<String> {
    let (peer_role, is_one_host) = match partition {
        Partition::HostFromLog => (NodeRole::LogServer, true),
        Partition::HostFromPageServers => (NodeRole::PageServer, true),
        Partition::HostFromControllers => (NodeRole::Controller, true),
        Partition::AllHostsFromLog => (NodeRole::LogServer, false),
        Partition::AllHostsFromPageServers => (NodeRole::PageServer, false),
    };
    sleep(SETTLING_DURATION.mul_f64(rand::random())).await;
    let computes = cluster.metadata.watch_table::<ComputeRecord>().await?;
    let get_primary = || computes.list_records(&database)[0].get_primary().clone();
    let mut primary = get_primary();
    let start = Instant::now();
    let mut hosts = list_hosts(NodeRole::ComputeAgent);
    hosts.retain(|host| !is_one_host || primary.node.0 == *host);
    for (host, peer) in hosts.iter().flat_map(|&host| list_hosts(peer_role).into_iter().map(move |peer| (host, peer))) {
        cluster.network.faults.send_modify(|faults| faults.cut_links.extend([(host, peer), (peer, host)]));
    }
    let mut summary = "replacement=none".to_owned();
    if is_one_host && peer_role != NodeRole::Controller {
        let wait_for_move = computes.wait_until(|_| Some(get_primary()).filter(|new| new.node != primary.node));
        let moved = timeout(REPLACEMENT_TIMEOUT, wait_for_move).await;
        require!(moved.is_ok(), "the server did not move within {REPLACEMENT_TIMEOUT:?}");
        (primary, summary) = (get_primary(), format!("replacement={:.2?}", start.elapsed()));
    }
    sleep(OUTAGE_DURATION).await;
    cluster.network.faults.send_replace(LinkFaults::default());
    sleep(SETTLING_DURATION).await;
    require!(get_primary() == primary, "the server moved without need, to {:?}", get_primary());
    Ok(summary)
}
