//! What a server publishes as its hot set.

use branchline_local_cluster::Role;
use branchline_metadata::records::{ComputeRecord, NodeRecord};
use branchline_rpc::calls::agent::PublishServerState;
use branchline_types::Timestamp;

use crate::harness::{TIMEOUT, TestCluster};

const TABLE_PAGE_COUNT: f64 = 4000.0;

/// Takes the first step of a swap, and returns the pages that the running agents have published.
async fn publish_hot_set(cluster: &TestCluster) -> f64 {
    let metadata = cluster.open_metadata();
    let primary = metadata.list_records::<ComputeRecord>(&()).await.unwrap().remove(0).get_primary().clone();
    let node = metadata.get_required::<NodeRecord>(&primary.node).await.unwrap();
    let call = PublishServerState { compute: primary.id };
    cluster.open_rpc_client().send_call(&node.control_address, &call, TIMEOUT).await.unwrap();
    cluster.read_metric(Role::ComputeAgent, "branchline_published_hot_pages_total").await
}

async fn start_with_cached_table() -> TestCluster {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let create_table = format!(
        "CREATE TABLE items WITH (fillfactor = 10, autovacuum_enabled = off) AS
        SELECT repeat('x', 800) FROM generate_series(1, {TABLE_PAGE_COUNT}); SELECT count(*) FROM items"
    );
    cluster.run_sql("shop", &create_table).await;
    cluster
}

#[tokio::test]
async fn restore_loads_pages_that_were_read_after_the_last_commit() {
    let cluster = start_with_cached_table().await;
    cluster.run_sql("shop", "CREATE EXTENSION pg_buffercache; SELECT pg_buffercache_evict_relation('items')").await;
    cluster.run_sql("shop", "SET branchline.run_task = evict_pages").await;
    publish_hot_set(&cluster).await;
    cluster.run_sql("shop", "CREATE TABLE last_commit ()").await;

    cluster.run_sql("shop", "SELECT count(*), pg_logical_emit_message(false, 'test', '', true) FROM items").await;
    publish_hot_set(&cluster).await;
    let target = Timestamp::now().to_string();
    cluster.run_json(&["restore", "shop", "--at", &target, "--name", "restored", "--max-warming-wait", "60s"]).await;
    let warmed_page_count = cluster.read_metric(Role::ComputeAgent, "branchline_warmed_pages_total").await;
    assert!(warmed_page_count >= TABLE_PAGE_COUNT, "warmed_page_count={warmed_page_count}");
}

#[tokio::test]
async fn half_warm_server_keeps_the_complete_hot_set() {
    let cluster = start_with_cached_table().await;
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

#[tokio::test]
async fn replacement_has_its_status_files_before_the_switch() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE items AS SELECT 1 AS id").await;
    // Each subtransaction's lock forms a multixact. Their members fill more than one segment.
    let create_multixacts = "DO $$ BEGIN FOR n IN 1..30000 LOOP
        PERFORM FROM items FOR SHARE; BEGIN PERFORM FROM items FOR UPDATE; RAISE no_data_found;
        EXCEPTION WHEN no_data_found THEN END; END LOOP; END $$";
    cluster.run_sql("shop", create_multixacts).await;
    cluster.run_json(&["swap", "shop"]).await;

    let client = cluster.connect_to_branch("shop").await;
    let count_members = async |multixact: u32| {
        let query = format!("SELECT count(*) FROM pg_get_multixact_members('{multixact}')");
        client.query_one(&query, &[]).await.unwrap().get::<_, i64>(0)
    };
    // This one is in the newest segment. Its query loads the catalog pages that the next one needs.
    assert_eq!(count_members(29_999).await, 2);
    client.batch_execute("SET statement_timeout = '30s'").await.unwrap();
    cluster.kill_nodes(&cluster.list_node_names(Role::PageServer)).await;
    assert_eq!(count_members(1).await, 2);
}
