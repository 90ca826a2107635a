//! Runs the order workload against a test cluster.

use branchline_workload::{Traffic, TrafficConfig, load_orders};

use crate::harness::{TestCluster, wait_until};

const DATABASE_BYTES: u64 = 8 << 20;

/// Creates and loads the database, and starts light traffic on its `writes` and `reads` endpoints.
pub async fn start_orders(cluster: &TestCluster, database: &str, arguments: &[&str]) -> Traffic {
    cluster.create_database(database, arguments).await;
    load_orders(&cluster.get_uri(database).await, DATABASE_BYTES, |_| {}).await.unwrap();
    start_traffic(cluster, database).await
}

pub async fn start_traffic(cluster: &TestCluster, database: &str) -> Traffic {
    let config =
        TrafficConfig { write_rate: 500, writer_count: 8, read_rate: 100, reader_count: 2, ..Default::default() };
    let (write_uri, read_uri) =
        tokio::join!(cluster.get_endpoint_uri(database, "writes"), cluster.get_endpoint_uri(database, "reads"));
    let traffic = Traffic::start(&write_uri, &read_uri, &config).await.unwrap();
    wait_for_commits(&traffic, 300).await;
    traffic
}

/// Waits for `commit_count` further commits.
pub async fn wait_for_commits(traffic: &Traffic, commit_count: u64) {
    let target_count = traffic.get_counters().commit_count + commit_count;
    wait_until("the writers have committed", async || traffic.get_counters().commit_count >= target_count).await;
}
