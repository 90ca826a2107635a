//! What a swap leaves behind and reports.

use std::sync::atomic::{AtomicBool, Ordering};

use branchline_metadata::Transaction;
use branchline_metadata::records::{ComputeRecord, ComputeStatusRecord};
use branchline_runtime::install_previous_postgres;

use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn sequence_never_goes_backwards_on_an_open_connection() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set", "wal_writer_delay=10s"]).await;
    cluster.run_sql("shop", "CREATE TABLE items (id bigserial)").await;
    let is_done = AtomicBool::new(false);
    let draw_values = async {
        let client = cluster.connect_to_branch("shop").await;
        let mut previous_value = 0;
        while !is_done.load(Ordering::Relaxed) {
            let value: i64 = client.query_typed("SELECT nextval('items_id_seq')", &[]).await.unwrap()[0].get(0);
            assert!(value > previous_value, "nextval returned {value} after {previous_value}");
            previous_value = value;
        }
    };
    let roll_back_values = async {
        let client = cluster.connect_to_branch("shop").await;
        while !is_done.load(Ordering::Relaxed) {
            client
                .batch_execute("BEGIN; INSERT INTO items SELECT FROM generate_series(1, 20); ROLLBACK")
                .await
                .unwrap();
        }
    };
    let swap_servers = async {
        for _ in 0..6 {
            cluster.run_json(&["swap", "shop"]).await;
        }
        is_done.store(true, Ordering::Relaxed);
    };
    tokio::join!(draw_values, roll_back_values, swap_servers);
}

#[tokio::test]
async fn swap_that_restarts_the_server_says_so_and_stops_a_fleet_run() {
    let cluster = TestCluster::start().await;
    cluster.create_database("first", &[]).await;
    cluster.create_database("second", &[]).await;
    let second_pid = cluster.get_compute("second").await.unwrap().pid;
    let first_pid = cluster.get_compute("first").await.unwrap().pid;
    let blocker = cluster.connect_to_branch("first").await;
    blocker.batch_execute("BEGIN; CREATE TABLE items (id int)").await.unwrap();
    let metadata = cluster.open_metadata();
    let kill_old_server = async {
        wait_until("the swap has begun", async || {
            let records = metadata.list_records::<ComputeRecord>(&()).await.unwrap();
            records.iter().any(|record| record.get_replacement().is_some())
        })
        .await;
        // The replacement becomes the primary without a switch, as after the loss of the old host.
        signal_process_tree(first_pid as i32, Signal::STOP);
        for record in metadata.list_records::<ComputeRecord>(&()).await.unwrap() {
            let Some(replacement) = record.get_replacement() else { continue };
            let promotion: Transaction = replacement.spec.build_promotion(&metadata, record.branch).await.unwrap();
            metadata.commit_transaction(promotion).await.unwrap().unwrap();
        }
    };
    let (message, ()) = tokio::join!(cluster.expect_failure(1, &["swap", "--all"]), kill_old_server);
    assert!(message.contains("as after a crash"), "{message}");
    assert_eq!(cluster.get_compute("second").await.unwrap().pid, second_pid);
    assert!(cluster.run_json(&["swap", "first"]).await["swap"]["restart_reason"].is_null());
}

#[tokio::test]
async fn fleet_swap_also_changes_the_build_of_stopped_branches_and_new_databases() {
    let previous_release = install_previous_postgres().unwrap();
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_json(&["branch", "create", "shop/stopped"]).await;
    cluster.run_json(&["swap", "--all", "--postgres", previous_release.get_prefix().to_str().unwrap()]).await;
    cluster.create_database("later", &[]).await;
    for branch in ["shop", "shop/stopped", "later"] {
        assert_eq!(cluster.run_sql(branch, "SHOW server_version_num").await, "180004", "{branch}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn long_report_finishes_on_the_old_server_with_its_snapshot() {
    // Without pipelining, each eviction of a page that the report has pruned waits for a WAL flush.
    for setting in ["branchline.pipelined_commit=on", "branchline.pipelined_commit=off"] {
        let cluster = TestCluster::start().await;
        cluster.create_database("shop", &["--cache-size", "16MB", "--set", setting, "--set", "autovacuum=off"]).await;
        let setup = "CREATE TABLE items AS SELECT 0 AS amount, repeat('x', 500) FROM generate_series(1, 40000);
            UPDATE items SET amount = 1";
        cluster.run_sql("shop", setup).await;
        let report = connect_to_uri(&cluster.get_endpoint_uri("shop", "reads").await).await.unwrap();
        let read_total =
            async || report.query_typed("SELECT sum(amount) FROM items", &[]).await.unwrap()[0].get::<_, i64>(0);
        report.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await.unwrap();
        for _ in 0..2 {
            let summary = cluster.run_json(&["swap", "shop"]).await["swap"].clone();
            assert_eq!(summary["ended_connections"], serde_json::json!([]));
            cluster.run_sql("shop", "UPDATE items SET amount = amount + 1").await;
            cluster.run_sql("shop", "VACUUM items").await;
        }
        // This outlasts a replaced server that has no reader.
        report.batch_execute("SELECT pg_sleep(5)").await.unwrap();
        assert_eq!([read_total().await, read_total().await], [40_000; 2]);
        report.batch_execute("COMMIT").await.unwrap();
        assert_eq!(read_total().await, 120_000);
        let metadata = cluster.open_metadata();
        let has_one_server = async || metadata.list_records::<ComputeStatusRecord>(&()).await.unwrap().len() == 1;
        wait_until("the replaced servers have ended", has_one_server).await;
    }
}
