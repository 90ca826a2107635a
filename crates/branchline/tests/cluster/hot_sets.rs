//! What a server publishes as its hot set.

use branchline_local_cluster::Role;
use branchline_metadata::records::{ComputeRecord, NodeRecord};
use branchline_rpc::calls::agent::PublishServerState;

use crate::harness::{TIMEOUT, TestCluster};

/// Takes the first step of a swap, and returns the pages that the running agents have published.
async fn publish_hot_set(cluster: &TestCluster) -> f64 {
    let metadata = cluster.open_metadata();
    let primary = metadata.list_records::<ComputeRecord>(&()).await.unwrap().remove(0).value.primary;
    let node = metadata.get_required::<NodeRecord>(&primary.node).await.unwrap();
    let call = PublishServerState { compute: primary.id };
    cluster.open_rpc_client().send_call(&node.control_address, &call, TIMEOUT).await.unwrap();
    cluster.read_metric(Role::ComputeAgent, "branchline_published_hot_pages_total").await
}

#[tokio::test]
async fn half_warm_server_keeps_the_complete_hot_set() {
    const TABLE_PAGE_COUNT: f64 = 4000.0;
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let create_table = format!(
        "CREATE TABLE items WITH (fillfactor = 10, autovacuum_enabled = off) AS
        SELECT repeat('x', 800) FROM generate_series(1, {TABLE_PAGE_COUNT}); SELECT count(*) FROM items"
    );
    cluster.run_sql("shop", &create_table).await;
    assert!(publish_hot_set(&cluster).await >= TABLE_PAGE_COUNT);

    // The restarted agents take two slow requests to obtain the hot set, and the server runs meanwhile.
    let agents = cluster.list_node_names(Role::ComputeAgent);
    cluster.kill_nodes(&agents).await;
    let path = cluster.get_directory().join("branchline.toml");
    let mut config: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
    config["object_store"]["added_latency"] = "3s".into();
    std::fs::write(path, config.to_string()).unwrap();
    for agent in &agents {
        cluster.start_node(agent).await;
    }
    cluster.run_sql("shop", "SELECT").await;
    assert!(publish_hot_set(&cluster).await >= TABLE_PAGE_COUNT);
}
