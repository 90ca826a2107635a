//! Shards move, split and fall behind under load without losing a version.

use branchline_local_cluster::Role;
use branchline_metadata::records::ShardMapRecord;
use branchline_workload::{Traffic, verify_orders};

use crate::harness::{Signal, TestCluster, connect_to_uri, wait_until};
use crate::orders::{start_orders, wait_for_commits};

/// Makes a light workload flush and compact all the time.
const SMALL_MEMORY_LAYERS: [&str; 2] = ["--set", "page_server.memory_layer_limit_mb=2"];
/// Makes the compute read from the page servers all the time.
const SMALL_CACHE: [&str; 2] = ["--cache-size", "8MB"];

async fn get_shard_count(cluster: &TestCluster) -> u64 {
    cluster.run_json(&["database", "list"]).await[0]["shard_count"].as_u64().unwrap()
}

/// Checks every acknowledged order on a new branch, after every page server has lost its caches.
async fn verify_from_object_store(cluster: &TestCluster, traffic: Traffic) {
    let history = traffic.stop().await;
    assert_eq!(history.counters.wrong_answer_count, 0);
    for node in cluster.list_node_names(Role::PageServer) {
        cluster.erase_node(&node).await;
    }
    cluster.start_all_nodes().await;
    cluster.run_json(&["branch", "create", "shop/cold"]).await;
    verify_orders(&cluster.get_uri("shop/cold").await, &history, None).await.unwrap();
}

#[tokio::test]
async fn shards_split_under_load_and_keep_their_stripes_and_branches() {
    let cluster = TestCluster::start_with_arguments(&["--set", "controller.max_shard_mb=24"]).await;
    let traffic =
        start_orders(&cluster, "shop", &[&SMALL_CACHE[..], &["--shards", "1", "--stripe-blocks", "3"]].concat()).await;
    cluster.run_json(&["branch", "create", "shop/early"]).await;
    let checksum = "SELECT count(*), sum(hashtext(orders::text)) FROM orders";
    let expected = cluster.run_sql("shop/early", &format!("CREATE TABLE marker (); {checksum}")).await;
    cluster.run_json(&["database", "update", "shop", "--retention", "1d"]).await;

    wait_until("the database's size has split its shard", async || get_shard_count(&cluster).await == 2).await;
    wait_for_commits(&traffic, 300).await;
    cluster.run_json(&["database", "update", "shop", "--shards", "5"]).await;
    assert!(cluster.expect_failure(3, &["database", "update", "shop", "--shards", "4"]).await.contains("never merge"));
    wait_for_commits(&traffic, 300).await;
    cluster.run_json(&["gc", "shop"]).await;

    assert_eq!((get_shard_count(&cluster).await, traffic.get_counters().error_count), (5, 0));
    verify_from_object_store(&cluster, traffic).await;
    cluster.run_json(&["branch", "create", "shop/copy", "--from", "early"]).await;
    assert_eq!(cluster.run_sql("shop/copy", &format!("TABLE marker; {checksum}")).await, expected);
}

#[tokio::test]
async fn failed_flushes_leave_no_gap_after_a_move() {
    let cluster = TestCluster::start_with_arguments(&SMALL_MEMORY_LAYERS).await;
    let traffic = start_orders(&cluster, "shop", &[]).await;
    cluster.kill_nodes(&["object-store-1"]).await;
    let has_failed_flush =
        async || cluster.read_metric(Role::PageServer, "branchline_page_store_background_failures_total").await > 0.0;
    wait_until("a flush has failed", has_failed_flush).await;
    cluster.erase_node("page-server-1").await;
    cluster.start_node("object-store-1").await;
    wait_for_commits(&traffic, 300).await;
    cluster.run_json(&["gc", "shop"]).await;
    verify_from_object_store(&cluster, traffic).await;
}

#[tokio::test]
async fn paused_owner_deletes_nothing_after_its_shard_has_moved() {
    let cluster = TestCluster::start_with_arguments(&SMALL_MEMORY_LAYERS).await;
    let traffic = start_orders(&cluster, "shop", &SMALL_CACHE).await;
    for node in ["page-server-1", "page-server-2"] {
        // The pause comes at an arbitrary step of this compaction and cleanup.
        let pause_owner = async {
            wait_for_commits(&traffic, 100).await;
            cluster.signal_node(node, Signal::STOP);
            wait_until("the shard has moved", async || {
                let nodes = cluster.run_json(&["node", "list"]).await;
                nodes.as_array().unwrap().iter().any(|entry| entry["name"] == node && entry["assignment_count"] == 0)
            })
            .await;
            wait_for_commits(&traffic, 500).await;
            cluster.signal_node(node, Signal::CONT);
        };
        tokio::join!(cluster.run_command(&["gc", "shop"]), pause_owner);
        wait_for_commits(&traffic, 300).await;
    }
    verify_from_object_store(&cluster, traffic).await;
}

#[tokio::test]
async fn throttled_writer_names_the_cause_and_recovers_when_its_shard_restarts() {
    let cluster = TestCluster::start_with_arguments(
        &[&SMALL_MEMORY_LAYERS[..], &["--page-servers", "1", "--set=page_server.spool_mb=1"]].concat(),
    )
    .await;
    cluster.create_database("shop", &[]).await;
    let client = connect_to_uri(&cluster.get_uri("shop").await).await.unwrap();
    // The table's pages fill the page server's memory, and the messages make the lag grow cheaply.
    let write_wal = "
        INSERT INTO filler SELECT md5(id::text) FROM generate_series(1, 5000) id;
        SELECT pg_logical_emit_message(true, 'filler', repeat('x', 1000000)) FROM generate_series(1, 4)";
    client
        .batch_execute(&format!("CREATE TABLE filler (value text); {write_wal}; SELECT count(*) FROM filler"))
        .await
        .unwrap();
    let get_cause = async || cluster.get_compute("shop").await.unwrap().backpressure;

    cluster.signal_node("object-store-1", Signal::STOP);
    let mut batch_count = 1;
    while get_cause().await.is_none() {
        assert!(batch_count < 250, "1 GB of lag was not limited");
        client.batch_execute(write_wal).await.unwrap();
        batch_count += 1;
    }
    assert_eq!(get_cause().await.unwrap(), "page-server-1: shard 0 waits for the object store");
    client.batch_execute(write_wal).await.unwrap();

    cluster.erase_node("page-server-1").await;
    cluster.signal_node("object-store-1", Signal::CONT);
    cluster.start_node("page-server-1").await;
    client.batch_execute(write_wal).await.unwrap();
    cluster.run_json(&["branch", "create", "shop/check"]).await;
    assert_eq!(
        cluster.run_sql("shop/check", "SELECT count(*) / 5000 FROM filler").await,
        (batch_count + 2).to_string()
    );
    wait_until("the limit is lifted", async || get_cause().await.is_none()).await;
}

#[tokio::test]
async fn lost_page_servers_shard_moves_to_a_server_that_has_its_layers() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[&SMALL_CACHE[..], &["--shards", "1"]].concat()).await;
    let table = "CREATE TABLE items AS SELECT n, sha512(n::text::bytea) FROM generate_series(1, 200000) n";
    cluster.run_sql("shop", table).await;
    cluster.run_json(&["gc", "shop"]).await;
    let read_metric = async |name| cluster.read_metric(Role::PageServer, name).await;
    let layer_bytes = 200_000.0 * 64.0;
    wait_until("the secondary has the layers", async || {
        read_metric("branchline_page_server_secondary_bytes").await > layer_bytes
    })
    .await;

    let maps = cluster.open_metadata().list_records::<ShardMapRecord>(&()).await.unwrap();
    cluster.kill_nodes(&[&maps[0].shards[0].node.0]).await;
    let earlier_bytes = read_metric("branchline_page_store_object_read_bytes_total").await;
    assert!(earlier_bytes > layer_bytes, "earlier_bytes={earlier_bytes}");
    assert_eq!(cluster.run_sql("shop", "SELECT sum(n) FROM items").await, "20000100000");
    let read_bytes = read_metric("branchline_page_store_object_read_bytes_total").await - earlier_bytes;
    assert!(read_bytes < layer_bytes / 10.0, "read_bytes={read_bytes}");
}

#[tokio::test]
async fn replica_serves_the_latest_pages_of_a_shard_whose_owner_is_silent() {
    let cluster = TestCluster::start_with_arguments(&["--set", "controller.failure_timeout_millis=600000"]).await;
    cluster.create_database("shop", &[&SMALL_CACHE[..], &["--shards", "1"]].concat()).await;
    let read_metric = async |name| cluster.read_metric(Role::PageServer, name).await;
    wait_until("the shard has a replica", async || read_metric("branchline_page_server_replica_shards").await == 1.0)
        .await;
    // A replica cannot apply the copy of a database, and must get it from the owner's manifest.
    let setup = "CREATE TABLE items AS SELECT generate_series(1, 100000) n; CREATE DATABASE copy STRATEGY file_copy";
    cluster.run_sql("shop", setup).await;
    cluster.run_json(&["gc", "shop"]).await;
    let list_maps = async || cluster.open_metadata().list_records::<ShardMapRecord>(&()).await.unwrap();
    let map = list_maps().await.remove(0).value;

    cluster.signal_node(&map.shards[0].node.0, Signal::STOP);
    let change = "CREATE EXTENSION pg_buffercache; UPDATE items SET n = 2 * n; SELECT FROM pg_buffercache_evict_all();
        SET branchline.run_task = evict_pages; SELECT sum(n) FROM items";
    assert_eq!(cluster.run_sql("shop", change).await, "10000100000");
    cluster.run_json(&["branch", "create", "shop/later"]).await;
    assert_eq!(cluster.run_sql("shop/later", "SELECT sum(n) FROM items").await, "10000100000");
    assert_eq!(list_maps().await[0].value, map);
    cluster.signal_node(&map.shards[0].node.0, Signal::CONT);
}
