//! Measures real controllers and etcd with simulated page servers and compute agents. See benchmarks/controller.sh.

mod nodes;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use branchline_local_cluster::{LocalCluster, NodeStatus, Role};
use branchline_metadata::records::{ComputeRecord, LeaderRecord, NodeRecord, NodeRole, ShardMapRecord};
use branchline_metadata::{Metadata, Record, TableCache};
use branchline_types::{NodeName, Secret};
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::Method;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::nodes::{SimulatedNode, report_statuses, start_nodes};

const CONCURRENT_REQUESTS: usize = 16;
const SMALL_DATABASE_COUNT: usize = 10;
const SAMPLE_COUNT: usize = 100;
/// It covers one round of the checks of shard sizes.
const IDLE_DURATION: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Arguments {
    /// A local cluster with two controllers, whose page servers and compute agents are stopped
    #[arg(long, env = "BRANCHLINE_CLUSTER_DIR")]
    cluster_directory: PathBuf,
    #[arg(long, default_value_t = 1000)]
    database_count: usize,
    /// Branches of each database, apart from `main`
    #[arg(long, default_value_t = 10)]
    branch_count: usize,
    /// Three quarters are page servers, and the rest compute agents
    #[arg(long, default_value_t = 200)]
    node_count: usize,
}

struct Benchmark {
    http: reqwest::Client,
    token: Secret,
    metadata: Metadata,
    leader: NodeStatus,
    follower: NodeStatus,
    etcd: NodeStatus,
}

/// Returns the process's CPU time in seconds, and its resident memory in MB.
fn read_usage(node: &NodeStatus) -> Result<(f64, f64)> {
    let text = std::fs::read_to_string(format!("/proc/{}/stat", node.pid.context("the node is stopped")?))?;
    let fields: Vec<f64> = text.split(' ').map(|field| field.parse().unwrap_or(0.0)).collect();
    Ok(((fields[13] + fields[14]) / 100.0, fields[23] * 4096.0 / 1e6))
}

async fn wait_until(is_done: impl Fn() -> bool) -> Result<Duration> {
    let start = Instant::now();
    while !is_done() {
        ensure!(start.elapsed() < FAILOVER_TIMEOUT, "timed out after {FAILOVER_TIMEOUT:?}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(start.elapsed())
}

impl Benchmark {
    async fn send_request(&self, method: Method, path: String, body: Value) -> Result<()> {
        let request = self.http.request(method, format!("{}/v1/{path}", self.leader.url));
        let response = request.bearer_auth(self.token.expose_value()).json(&body).send().await?;
        let status = response.status();
        let text = response.text().await?;
        ensure!(status.is_success(), "{path}: {text}");
        Ok(())
    }

    async fn create_databases(&self, indexes: std::ops::Range<usize>, branch_count: usize) -> Result<()> {
        let start = Instant::now();
        let database_count = indexes.len();
        let cpu_seconds = [read_usage(&self.leader)?.0, read_usage(&self.etcd)?.0];
        let create_database = async |index| {
            self.send_request(Method::POST, "databases".into(), json!({ "name": format!("db{index}") })).await?;
            for number in 0..branch_count {
                let body = json!({ "name": format!("b{number}") });
                self.send_request(Method::POST, format!("databases/db{index}/branches"), body).await?;
            }
            Ok::<_, anyhow::Error>(())
        };
        stream::iter(indexes).map(Ok).try_for_each_concurrent(CONCURRENT_REQUESTS, create_database).await?;
        let millis_per_request = 1000.0 / (database_count * (branch_count + 1)) as f64;
        println!(
            "== {database_count} more databases with {branch_count} branches each in {:.1?}; CPU per request: leader \
             {:.1} ms, etcd {:.1} ms",
            start.elapsed(),
            (read_usage(&self.leader)?.0 - cpu_seconds[0]) * millis_per_request,
            (read_usage(&self.etcd)?.0 - cpu_seconds[1]) * millis_per_request,
        );
        Ok(())
    }

    /// Prints the median and the 99th percentile of sequential requests, in milliseconds.
    async fn time_requests(&self) -> Result<()> {
        type BuildRequest = fn(usize) -> (Method, String, Value);
        let requests: [(&str, BuildRequest); 6] = [
            ("create", |index| (Method::POST, "databases/db0/branches".into(), json!({ "name": format!("t{index}") }))),
            ("delete", |index| (Method::DELETE, format!("databases/db0/branches/t{index}"), Value::Null)),
            ("restore", |_| (Method::POST, "databases/db1/branches/main/restore".into(), json!({ "target": "head" }))),
            ("branch list", |_| (Method::GET, "databases/db2/branches".into(), Value::Null)),
            ("node list", |_| (Method::GET, "nodes".into(), Value::Null)),
            ("database list", |_| (Method::GET, "databases".into(), Value::Null)),
        ];
        for (name, build_request) in requests {
            let mut times = Vec::new();
            for index in 0..SAMPLE_COUNT {
                let ((method, path, body), start) = (build_request(index), Instant::now());
                self.send_request(method, path, body).await?;
                times.push(start.elapsed().as_secs_f64() * 1000.0);
            }
            times.sort_by(f64::total_cmp);
            print!("{name} {:.1}/{:.1}, ", times[SAMPLE_COUNT / 2], times[SAMPLE_COUNT * 99 / 100 - 1]);
        }
        println!("p50/p99 ms");
        Ok(())
    }

    async fn sum_metric(&self, node: &NodeStatus, metric: &str) -> Result<f64> {
        let text = self.http.get(format!("{}/metrics", node.url)).send().await?.text().await?;
        let samples = text.lines().filter(|line| line.split(['{', ' ']).next() == Some(metric));
        Ok(samples.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum())
    }

    async fn measure_idle_load(&self) -> Result<()> {
        let read_counters = async || {
            Ok::<_, anyhow::Error>([
                read_usage(&self.leader)?.0 * 100.0,
                read_usage(&self.follower)?.0 * 100.0,
                read_usage(&self.etcd)?.0 * 100.0,
                self.sum_metric(&self.etcd, "grpc_server_started_total").await?,
                self.sum_metric(&self.leader, "branchline_reconcile_seconds_sum").await? * 1000.0,
                self.sum_metric(&self.leader, "branchline_reconcile_seconds_count").await?,
            ])
        };
        let before = read_counters().await?;
        tokio::time::sleep(IDLE_DURATION).await;
        let after = read_counters().await?;
        let [leader, follower, etcd, requests, pass_millis, passes] =
            std::array::from_fn(|index| (after[index] - before[index]) / IDLE_DURATION.as_secs_f64());
        println!(
            "idle: leader {leader:.1}% of a core and {:.0} MB, follower {follower:.1}%, reconcile pass {:.2} ms, etcd \
             {etcd:.1}% and {:.0} MB, {requests:.1} requests/s",
            read_usage(&self.leader)?.1,
            pass_millis / passes,
            read_usage(&self.etcd)?.1,
        );
        Ok(())
    }
}

/// Ends `count` of `nodes`, and prints how long their assignments take to move and how evenly they spread.
async fn time_failover<R: Record>(
    description: &str,
    nodes: &mut BTreeMap<NodeName, SimulatedNode>,
    count: usize,
    table: &TableCache<R>,
    list_nodes: impl Fn(&R) -> Vec<&NodeName>,
) -> Result<()> {
    let count_assignments = || {
        let mut counts = BTreeMap::<NodeName, usize>::new();
        for record in table.list_records(&()) {
            list_nodes(&record.value).into_iter().for_each(|node| *counts.entry(node.clone()).or_default() += 1);
        }
        counts
    };
    let before = count_assignments();
    let lost_nodes: Vec<_> = (0..count).filter_map(|_| Some(nodes.pop_first()?.0)).collect();
    let lost_count: usize = lost_nodes.iter().filter_map(|node| before.get(node)).sum();
    let is_moved = |record: &R| list_nodes(record).iter().all(|node| !lost_nodes.contains(node));
    let time = wait_until(|| table.list_records(&()).iter().all(|record| is_moved(&record.value))).await?;
    let loads: Vec<_> = count_assignments().into_values().collect();
    let least = loads.iter().min().unwrap_or(&0);
    let most = loads.iter().max().unwrap_or(&0);
    println!("lost {count} {description}: {lost_count} moved in {time:.2?}; then {least} to {most} on each node");
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let cluster = LocalCluster::open_directory(&arguments.cluster_directory)?;
    let config: toml::Table = std::fs::read_to_string(arguments.cluster_directory.join("branchline.toml"))?.parse()?;
    let secret: Secret = config["cluster_secret"].clone().try_into()?;
    let connect_to_etcd = Arc::new(move || Ok(Metadata::connect_to_etcd(config["etcd"].clone().try_into()?, None)?));
    let metadata: Metadata = connect_to_etcd()?;
    let (nodes, computes, shard_maps) = tokio::try_join!(
        metadata.watch_table::<NodeRecord>(),
        metadata.watch_table::<ComputeRecord>(),
        metadata.watch_table::<ShardMapRecord>()
    )?;
    let expected_count = nodes.list_records(&()).len() + arguments.node_count;
    let agent_count = arguments.node_count / 4;
    let mut agents = start_nodes(NodeRole::ComputeAgent, agent_count, connect_to_etcd.clone(), &secret);
    let mut page_servers =
        start_nodes(NodeRole::PageServer, arguments.node_count - agent_count, connect_to_etcd, &secret);
    tokio::spawn(report_statuses(metadata.clone()));
    wait_until(|| nodes.list_records(&()).len() == expected_count).await?;

    let leader_name = metadata.get_required::<LeaderRecord>(&()).await?.value.controller.0;
    let find_node = |role, is_leader| {
        let is_match = |node: &NodeStatus| node.role == role && (node.name == leader_name) == is_leader;
        cluster.list_node_statuses().into_iter().find(is_match).context("the cluster needs two controllers")
    };
    let benchmark = Benchmark {
        http: reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?,
        token: cluster.get_api_token().clone(),
        metadata,
        leader: find_node(Role::Controller, true)?,
        follower: find_node(Role::Controller, false)?,
        etcd: find_node(Role::Etcd, false)?,
    };
    for indexes in [0..SMALL_DATABASE_COUNT, SMALL_DATABASE_COUNT..arguments.database_count] {
        benchmark.create_databases(indexes, arguments.branch_count).await?;
        benchmark.time_requests().await?;
        benchmark.measure_idle_load().await?;
    }

    let list_owners: fn(&ShardMapRecord) -> Vec<&NodeName> = |map| map.shards.iter().map(|shard| &shard.node).collect();
    let list_agents: fn(&ComputeRecord) -> Vec<&NodeName> = |compute| vec![&compute.get_primary().node];
    for (page_server_count, agent_count) in [(1, 1), (page_servers.len() / 3, agents.len() / 3)] {
        time_failover("page servers", &mut page_servers, page_server_count, &shard_maps, list_owners).await?;
        time_failover("compute agents", &mut agents, agent_count, &computes, list_agents).await?;
    }
    let current_leader = benchmark.metadata.get_required::<LeaderRecord>(&()).await?.value.controller;
    ensure!(current_leader.0 == leader_name, "the leader changed to {current_leader} during the benchmark");
    kill_process(benchmark.leader.pid.and_then(Pid::from_raw).context("the leader is stopped")?, Signal::KILL)?;
    time_failover("compute agent with the leader", &mut agents, 1, &computes, list_agents).await?;
    let start = Instant::now();
    std::process::Command::new(std::env::var_os("BRANCHLINE").context("BRANCHLINE names the executable")?)
        .args(["cluster", "start-node", &leader_name])
        .output()?;
    println!("a controller starts in {:.2?}", start.elapsed());
    Ok(())
}
