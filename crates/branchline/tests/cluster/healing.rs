//! The cluster replaces lost nodes and empties draining ones without an operator.

use branchline_controller::api::Node;
use branchline_local_cluster::Role;
use branchline_metadata::records::{ComputeRecord, ComputeState, ComputeStatusRecord};
use branchline_types::Timestamp;
use branchline_workload::verify_orders;
use futures::{StreamExt, stream};

use crate::harness::{Signal, TestCluster, wait_until};
use crate::orders::{start_orders, wait_for_commits};

const REFUSED: i32 = 3;

async fn find_node(cluster: &TestCluster, name: &str) -> Option<Node> {
    let nodes: Vec<Node> = serde_json::from_value(cluster.run_json(&["node", "list"]).await).unwrap();
    nodes.into_iter().find(|node| node.name == name)
}

async fn find_busy_node(cluster: &TestCluster, role: Role) -> String {
    for name in cluster.list_node_names(role) {
        if find_node(cluster, &name).await.is_some_and(|node| node.assignment_count > 0) {
            return name;
        }
    }
    panic!("no {role:?} has work");
}

#[tokio::test]
async fn work_leaves_destroyed_nodes() {
    let cluster = TestCluster::start_with_arguments(&["--log-servers", "4", "--controllers", "2"]).await;
    let traffic = start_orders(&cluster, "shop", &["--cache-size", "16MB"]).await;
    cluster.erase_node("controller-1").await;
    for role in [Role::LogServer, Role::PageServer, Role::ComputeAgent] {
        let name = find_busy_node(&cluster, role).await;
        cluster.erase_node(&name).await;
        let is_empty = async || find_node(&cluster, &name).await.unwrap().assignment_count == 0;
        wait_until(&format!("{name} has no work"), is_empty).await;
        wait_for_commits(&traffic, 300).await;
    }
    let history = traffic.stop().await;
    history.check_answers().unwrap();
    verify_orders(&cluster.get_uri("shop").await, &history, None).await.unwrap();
}

#[tokio::test]
async fn drained_nodes_are_removed_without_client_errors() {
    let cluster = TestCluster::start_with_arguments(&["--log-servers", "4"]).await;
    let traffic = start_orders(&cluster, "shop", &[]).await;
    for role in [Role::LogServer, Role::PageServer, Role::ComputeAgent] {
        let name = find_busy_node(&cluster, role).await;
        assert_eq!(cluster.run_json(&["node", "drain", &name]).await["assignment_count"], 0);
        cluster.run_json(&["node", "remove", &name]).await;
        cluster.erase_node(&name).await;
        assert!(find_node(&cluster, &name).await.is_none());
        wait_for_commits(&traffic, 300).await;
    }
    for role in [Role::LogServer, Role::ComputeAgent] {
        let message = cluster.expect_failure(REFUSED, &["node", "drain", &find_busy_node(&cluster, role).await]).await;
        assert!(message.contains("add one first"), "{message}");
    }
    let history = traffic.stop().await;
    assert!(history.failures.is_empty(), "{}", history.failures[0].message);
    verify_orders(&cluster.get_uri("shop").await, &history, None).await.unwrap();
}

#[tokio::test]
async fn many_databases_recover_from_a_destroyed_page_server_during_branching() {
    let database_count = std::env::var("BRANCHLINE_DATABASE_COUNT").map_or(8, |count| count.parse().unwrap());
    let cluster = TestCluster::start().await;
    let names: Vec<String> = (0..database_count).map(|index| format!("shop-{index}")).collect();
    let create_database = async |name: &String| {
        cluster.create_database(name, &["--cache-size", "16MB"]).await;
        cluster.run_sql(name, "CREATE TABLE items AS SELECT generate_series(1, 1000) AS id").await;
    };
    stream::iter(&names).for_each_concurrent(4, &create_database).await;
    let read_branch = async |name: &String| {
        let branch = format!("{name}/copy");
        cluster.run_json(&["branch", "create", &branch]).await;
        assert_eq!(cluster.run_sql(&branch, "SELECT sum(id) FROM items").await, "500500");
        cluster.run_json(&["branch", "delete", &branch]).await;
    };
    let destroy_node = async {
        let start = std::time::Instant::now();
        cluster.erase_node("page-server-1").await;
        let is_empty = async || find_node(&cluster, "page-server-1").await.unwrap().assignment_count == 0;
        wait_until("the shards have moved", is_empty).await;
        println!("the shards of {database_count} databases moved in {:?}", start.elapsed());
    };
    tokio::join!(stream::iter(&names).for_each_concurrent(4, &read_branch), destroy_node);
}

#[tokio::test]
async fn restore_finds_capacity_while_test_branches_fill_the_agents_and_etcd_is_slow() {
    let arguments = ["--compute-agents", "1", "--set", "controller.max_computes_per_agent=4"];
    let cluster = TestCluster::start_with_arguments(&arguments).await;
    cluster.create_database("shop", &["--cache-size", "16MB"]).await;
    cluster.run_sql("shop", "CREATE TABLE items AS SELECT 7 AS id").await;
    let target = Timestamp::now().to_string();
    let branches = [0, 1, 2, 3].map(|index| format!("shop/test-{index}"));
    for name in &branches {
        cluster.run_json(&["branch", "create", name]).await;
    }
    let metadata = cluster.open_metadata();
    let time_reads = async || {
        let start = std::time::Instant::now();
        for _ in 0..20 {
            metadata.list_records::<ComputeRecord>(&()).await.unwrap();
        }
        start.elapsed() / 20
    };
    time_reads().await;
    let normal_latency = time_reads().await;

    // A request of about 1 ms then takes about 100 ms.
    let etcd = cluster.signal_node("etcd-1", Signal::CONT).remove(0);
    let slow_etcd = async {
        loop {
            etcd.send_signal(Signal::STOP);
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            etcd.send_signal(Signal::CONT);
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
    };
    let is_refused = async |name: &String| {
        cluster.run_command(&["psql", name, "--", "-c", "SELECT 1"]).await.stderr.contains("limit of 3 servers")
    };
    let churn_branches = async {
        for name in (0..).map(|index| format!("shop/churn-{index}")) {
            cluster.run_json(&["branch", "create", &name]).await;
            assert!(is_refused(&name).await, "{name} used the reserve");
            cluster.run_json(&["branch", "delete", &name]).await;
        }
    };
    let restore_during_churn = async {
        // All four requests are decided before etcd has recorded any of them.
        let refusals = futures::future::join_all(branches.iter().map(&is_refused)).await;
        assert_eq!(refusals.into_iter().filter(|&is_refused| is_refused).count(), 2);
        let restore = ["restore", "shop", "--at", &target, "--name", "emergency", "--route", "reads"];
        tokio::select! {
            (_, latency) = async { tokio::join!(cluster.run_json(&restore), time_reads()) } => latency,
            () = churn_branches => unreachable!(),
        }
    };
    tokio::select! {
        latency = restore_during_churn => println!("a read of etcd took {latency:?} instead of {normal_latency:?}"),
        () = slow_etcd => unreachable!(),
    }
    etcd.send_signal(Signal::CONT);
    assert_eq!(cluster.run_sql("shop/emergency", "SELECT id FROM items").await, "7");
}

#[tokio::test]
async fn two_lost_log_disks_stop_a_branch_until_an_operator_accepts_the_risk() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE items AS SELECT 7 AS id").await;
    cluster.run_json(&["gc", "shop"]).await;
    cluster.kill_all_nodes().await;
    cluster.erase_node("log-server-1").await;
    cluster.erase_node("log-server-2").await;
    cluster.start_all_nodes().await;

    let metadata = cluster.open_metadata();
    let has_reported_cause = async || {
        let statuses = metadata.list_records::<ComputeStatusRecord>(&()).await.unwrap();
        statuses.iter().any(|status| matches!(&status.state, ComputeState::Failed { message } if message.contains("--accept-data-loss")))
    };
    wait_until("the server has reported why it cannot start", has_reported_cause).await;
    cluster.expect_failure(REFUSED, &["branch", "recover", "shop"]).await;
    cluster.run_json(&["branch", "recover", "shop", "--accept-data-loss"]).await;
    assert_eq!(cluster.run_sql("shop", "INSERT INTO items VALUES (1); SELECT sum(id) FROM items").await, "8");
}
