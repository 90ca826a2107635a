//! Outages that every compute host shares cost time and give clear errors. They move no server and lose nothing.

use std::time::Duration;

use branchline_local_cluster::Role;
use branchline_metadata::records::ComputeStatusRecord;

use crate::harness::{Signal, TestCluster, wait_until};

const REFUSED: i32 = 3;
const FAILURE: i32 = 1;
const SUM: &str = "SELECT sum(id) FROM items";

async fn start_with_items() -> TestCluster {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE items AS SELECT generate_series(1, 1000) AS id").await;
    cluster
}

fn signal_role(cluster: &TestCluster, role: Role, signal: Signal) {
    cluster.list_node_names(role).iter().for_each(|name| drop(cluster.signal_node(name, signal)));
}

#[tokio::test]
async fn server_keeps_its_connections_while_no_host_reaches_storage() {
    let cluster = start_with_items().await;
    let client = cluster.connect_to_branch("shop").await;
    let metadata = cluster.open_metadata();
    let get_fault = async || metadata.list_records::<ComputeStatusRecord>(&()).await.unwrap()[0].storage_fault.clone();
    let count_comparisons = || {
        let log = std::fs::read_to_string(cluster.get_node("controller-1").log_file).unwrap();
        log.matches("the server stays").count()
    };
    for (role, cause) in [(Role::LogServer, "a quorum of log servers"), (Role::PageServer, "page-server-")] {
        let comparison_count = count_comparisons();
        signal_role(&cluster, role, Signal::STOP);
        wait_until("the agent names the cause", async || get_fault().await.is_some_and(|fault| fault.contains(cause)))
            .await;
        wait_until("the controller has compared hosts", async || count_comparisons() > comparison_count + 2).await;
        signal_role(&cluster, role, Signal::CONT);
        wait_until("the fault is cleared", async || get_fault().await.is_none()).await;
        client.batch_execute("INSERT INTO items VALUES (1)").await.unwrap();
    }
    assert_eq!(cluster.run_sql("shop", SUM).await, "500502");
}

#[tokio::test]
async fn gc_outlives_most_nodes_and_names_what_it_lacks() {
    let cluster = start_with_items().await;
    cluster.run_json(&["gc", "shop"]).await;
    signal_role(&cluster, Role::PageServer, Signal::STOP);
    let message = cluster.expect_failure(REFUSED, &["gc", "shop"]).await;
    assert!(message.contains("no page server is reachable; start one"), "{message}");

    cluster.signal_node("page-server-1", Signal::CONT);
    [Role::Gateway, Role::ComputeAgent].into_iter().for_each(|role| signal_role(&cluster, role, Signal::STOP));
    cluster.signal_node("log-server-3", Signal::STOP);
    wait_until("gc succeeds", async || cluster.run_command(&["gc", "shop"]).await.exit_code == Some(0)).await;
}

#[tokio::test]
async fn failing_object_store_gives_clear_errors_and_a_slow_one_only_costs_time() {
    let cluster = start_with_items().await;
    cluster.run_json(&["gc", "shop"]).await;
    cluster.kill_nodes(&["object-store-1"]).await;
    assert_eq!(cluster.run_sql("shop", &format!("INSERT INTO items VALUES (1); {SUM}")).await, "500501");
    cluster.run_json(&["branch", "create", "shop/during-outage"]).await;
    for page_server in cluster.list_node_names(Role::PageServer) {
        cluster.erase_node(&page_server).await;
        cluster.start_node(&page_server).await;
    }
    let (cleanup_message, show_message, cold_read) = tokio::join!(
        cluster.expect_failure(FAILURE, &["gc", "shop"]),
        cluster.expect_failure(FAILURE, &["database", "show", "shop"]),
        cluster.run_command(&["psql", "shop/during-outage", "--", "-c", SUM]),
    );
    for message in [cleanup_message, show_message, cold_read.stderr] {
        assert!(message.contains("object store"), "{message}");
    }

    cluster.start_node("object-store-1").await;
    let object_store = cluster.signal_node("object-store-1", Signal::CONT).remove(0);
    let slow_object_store = async {
        loop {
            object_store.send_signal(Signal::STOP);
            tokio::time::sleep(Duration::from_millis(300)).await;
            object_store.send_signal(Signal::CONT);
            tokio::time::sleep(Duration::from_millis(30)).await;
        }
    };
    let use_cluster = async {
        wait_until("the branch has started", async || cluster.get_compute("shop/during-outage").await.is_some()).await;
        assert_eq!(cluster.run_sql("shop/during-outage", SUM).await, "500501");
        cluster.run_json(&["gc", "shop"]).await;
    };
    tokio::select! {
        () = use_cluster => object_store.send_signal(Signal::CONT),
        () = slow_object_store => unreachable!(),
    }
    assert_eq!(cluster.run_sql("shop", SUM).await, "500501");
}
