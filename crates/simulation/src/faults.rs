//! The fault schedule. Each run enables a random subset of the kinds, so that one kind does not always mask another.

use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::Record;
use branchline_metadata::records::*;
use branchline_types::DatabaseId;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, NODES, choose_value, list_hosts};
use crate::network::{ETCD_HOST, Host, LinkFaults, OBJECTS_HOST};
use crate::system;

/// It exceeds the longest retention.
const MAX_FAULT_DURATION: Duration = Duration::from_secs(12);
const MAX_FAULT_INTERVAL: Duration = Duration::from_secs(4);
const MAX_SKEW_MICROS: i64 = 100_000;
const CLOCK_STEP_MICROS: [i64; 6] = [-86_400_000_000, -20_000_000, -700_000, 700_000, 20_000_000, 86_400_000_000];
/// Every API request that changes metadata writes this table, and no cleanup step does.
const REQUEST_TABLE: &str = "requests";
const SLOW_TABLES: [&str; 5] =
    [BranchRecord::TABLE, HorizonRecord::TABLE, DatabaseRecord::TABLE, LogRecord::TABLE, ArchiveRecord::TABLE];

#[derive(Clone, Copy, Debug)]
enum Fault {
    PowerLoss,
    Pause,
    /// The host can neither send nor receive.
    Isolation,
    /// One link fails, in one direction.
    LinkCut,
    /// The shard's owner is healthy, and learns of the move only later.
    ShardMove,
}

/// Which faults a run has.
pub struct Schedule {
    faults: Vec<Fault>,
    link_faults: LinkFaults,
    has_clock_steps: bool,
    /// `gc` flushes first, so frequent calls hide what the background cleanup does to a shard that lags.
    pub max_cleanup_pause_millis: u64,
}

impl Schedule {
    /// Replaces writers, log servers and shard owners often.
    pub fn generate_node_faults() -> Self {
        let faults =
            vec![Fault::PowerLoss, Fault::PowerLoss, choose_value(&[Fault::Pause, Fault::LinkCut, Fault::ShardMove])];
        Self { faults, link_faults: LinkFaults::default(), has_clock_steps: false, max_cleanup_pause_millis: 1000 }
    }

    /// Under many faults, cleanup rarely completes within one delayed request, so half of the seeds aim at one race.
    pub fn generate(seed: u64) -> Self {
        let select_faults = |probability| {
            let faults = [Fault::PowerLoss, Fault::Pause, Fault::Isolation, Fault::LinkCut, Fault::ShardMove];
            faults.into_iter().filter(|_| rand::random_bool(probability)).collect::<Vec<_>>()
        };
        let aim_at = |table, faults| Self {
            faults,
            link_faults: LinkFaults { slow_table: Some(table), ..LinkFaults::default() },
            has_clock_steps: rand::random_bool(0.2),
            max_cleanup_pause_millis: 500,
        };
        match seed % 4 {
            0 => aim_at(REQUEST_TABLE, select_faults(0.15)),
            1 => aim_at(ManifestRecord::TABLE, [select_faults(0.15), vec![Fault::ShardMove]].concat()),
            _ => Self {
                faults: select_faults(0.6),
                link_faults: LinkFaults {
                    delay_probability: choose_value(&[0.0, 0.02, 0.1]),
                    loss_probability: choose_value(&[0.0, 0.005, 0.02]),
                    slow_table: rand::random_bool(0.5).then(|| choose_value(&SLOW_TABLES)),
                    ..LinkFaults::default()
                },
                has_clock_steps: rand::random_bool(0.5),
                max_cleanup_pause_millis: if seed % 4 == 2 { 60_000 } else { choose_value(&[500, 3000]) },
            },
        }
    }
}

async fn wait_up_to(limit: Duration) {
    sleep(limit.mul_f64(rand::random::<f64>().powi(2))).await;
}

/// Half of the faults hit a controller or a page server directly.
fn choose_host() -> Host {
    match rand::random_bool(0.5) {
        true => choose_value(&list_hosts(choose_value(&[NodeRole::Controller, NodeRole::PageServer]))),
        false => choose_value(&NODES).0,
    }
}

async fn cut_links(cluster: &Cluster, links: Vec<(Host, Host)>) {
    tracing::info!(?links, "cutting links");
    cluster.network.faults.send_modify(|faults| faults.cut_links.extend(links.iter().copied()));
    wait_up_to(MAX_FAULT_DURATION).await;
    cluster.network.faults.send_modify(|faults| faults.cut_links.retain(|link| !links.contains(link)));
}

/// Returns once the fault has healed.
async fn inject_fault(cluster: &Arc<Cluster>, database: DatabaseId, fault: Fault) {
    let host = choose_host();
    tracing::info!(?fault, host, "injecting a fault");
    let peers = NODES.iter().map(|node| node.0).chain([ETCD_HOST, OBJECTS_HOST]);
    match fault {
        Fault::PowerLoss => {
            cluster.kill_node(host);
            wait_up_to(MAX_FAULT_DURATION).await;
            cluster.start_node(host);
        }
        Fault::Pause => {
            let Some(process) = cluster.get_process(host) else { return };
            system::set_paused(process, true);
            wait_up_to(MAX_FAULT_DURATION).await;
            system::set_paused(process, false);
        }
        Fault::Isolation => cut_links(cluster, peers.flat_map(|peer| [(host, peer), (peer, host)]).collect()).await,
        Fault::LinkCut => {
            let peer = choose_value(&[ETCD_HOST, OBJECTS_HOST, choose_host()]);
            cut_links(cluster, vec![choose_value(&[(host, peer), (peer, host)])]).await
        }
        Fault::ShardMove => {
            let move_shard = |map: &mut ShardMapRecord| {
                let index = rand::random_range(0..map.shards.len());
                map.shards[index].assign_to(choose_value(&list_hosts(NodeRole::PageServer)).into());
                Ok(())
            };
            cluster.metadata.update_record(&database, move_shard).await.expect("the database exists");
        }
    }
}

/// The guarantees assume that at most one clock at a time is outside the skew bound.
async fn step_clocks(cluster: &Cluster, deadline: Instant) {
    while Instant::now() < deadline {
        let host = choose_host();
        let offset_micros = choose_value(&CLOCK_STEP_MICROS);
        tracing::info!(host, offset_micros, "stepping a clock");
        cluster.set_clock_offset(host, offset_micros);
        wait_up_to(MAX_FAULT_DURATION).await;
        cluster.set_clock_offset(host, 0);
        sleep(MAX_FAULT_INTERVAL).await;
    }
}

/// Starts faults until `deadline`, and returns once all have healed.
pub async fn inject_faults(cluster: &Arc<Cluster>, database: DatabaseId, schedule: Schedule, deadline: Instant) {
    for (host, _) in NODES {
        cluster.set_clock_offset(host, rand::random_range(-MAX_SKEW_MICROS..MAX_SKEW_MICROS));
    }
    cluster.network.faults.send_replace(schedule.link_faults);
    let kinds = schedule.faults;
    let repeat_fault = async |fault| {
        while Instant::now() < deadline {
            sleep(MAX_FAULT_INTERVAL.mul_f64(rand::random::<f64>() * kinds.len() as f64)).await;
            inject_fault(cluster, database, fault).await;
        }
    };
    let clock_deadline = if schedule.has_clock_steps { deadline } else { Instant::now() };
    tokio::join!(
        futures::future::join_all(kinds.iter().map(|&fault| repeat_fault(fault))),
        step_clocks(cluster, clock_deadline),
        tokio::time::sleep_until(deadline),
    );
    cluster.network.faults.send_replace(LinkFaults::default());
    tracing::info!("all faults have healed");
}
