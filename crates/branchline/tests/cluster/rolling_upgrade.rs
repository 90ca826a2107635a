//! Follows docs/upgrades.md under load. `BRANCHLINE_PREVIOUS_PROGRAM` names the release to start from, which is
//! otherwise this build.

use branchline_local_cluster::Role;
use branchline_metadata::records::NodeRecord;
use branchline_rpc::RpcRouter;
use branchline_rpc::calls::{ProbeNode, ProbeReply};
use branchline_types::{NodeName, Timestamp};
use branchline_workload::{Outcome, verify_orders};
use tokio::process::Command;

use crate::harness::{PROGRAM, TestCluster, capture_output, connect_to_uri};
use crate::orders::{start_orders, wait_for_commits};

async fn upgrade_node(cluster: &TestCluster, name: &str) {
    cluster.run_json(&["node", "drain", name]).await;
    cluster.stop_node(name).await;
    cluster.start_node(name).await;
    let node = cluster.run_json(&["node", "undrain", name]).await;
    assert_eq!(node["version"], env!("CARGO_PKG_VERSION"));
}

async fn upgrade_nodes(cluster: &TestCluster, role: Role) {
    for name in cluster.list_node_names(role) {
        upgrade_node(cluster, &name).await;
    }
}

async fn start_previous_release() -> TestCluster {
    let cluster = TestCluster::create_stopped().await;
    let mut start = Command::new(std::env::var_os("BRANCHLINE_PREVIOUS_PROGRAM").unwrap_or(PROGRAM.into()));
    start.args(["cluster", "up", "--log-servers=4", "--gateways=2", "--controllers=2", "--cluster-dir"]);
    let output = capture_output(start.arg(cluster.get_directory())).await;
    assert_eq!(output.exit_code, Some(0), "{}", output.stderr);
    cluster
}

/// Runs each kind of command that stores a request's outcome, reuses a name, runs a job or moves an endpoint.
async fn check_commands(cluster: &TestCluster, round: usize) {
    let count_rows = async |branch| cluster.run_sql(branch, "SELECT count(*) FROM orders").await;
    cluster.run_json(&["branch", "create", "shop/test", "--replace"]).await;
    cluster.run_sql("shop/test", "INSERT INTO orders VALUES (DEFAULT)").await;
    cluster.run_json(&["branch", "delete", "shop/test"]).await;
    cluster.run_json(&["branch", "undelete", "shop/test"]).await;
    cluster.expect_failure(3, &["branch", "create", "shop/test"]).await;
    assert_eq!(count_rows("shop/test").await, (round + 1).to_string());
    cluster.run_json(&["branch", "reset", "shop/test"]).await;
    assert_eq!(count_rows("shop/test").await, round.to_string());

    let insertion = "WITH inserted AS (INSERT INTO orders VALUES (DEFAULT)) SELECT pg_current_xact_id()";
    cluster.run_sql("shop", insertion).await;
    let (branch, previous_branch) = (format!("round-{}", round + 1), format!("shop/round-{round}"));
    let xid = cluster.run_sql("shop", insertion).await;
    let source = if round == 0 { "shop/main" } else { &previous_branch };
    cluster.run_json(&["revert", source, "--xid", &xid, "--apply"]).await;
    let xid = cluster.run_sql("shop", insertion).await;
    cluster.run_json(&["restore", source, "--before-xid", &xid, "--name", &branch, "--route=reads,writes"]).await;
    assert_eq!(count_rows("shop").await, (round + 1).to_string());
    let last_id = cluster.run_sql("shop", "SELECT last_value FROM orders_id_seq").await;
    assert!(last_id.parse::<usize>().unwrap() >= 3 * (round + 1), "last_id={last_id} round={round}");
}

#[tokio::test]
async fn commands_work_between_the_upgrades_of_nodes() {
    let cluster = start_previous_release().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE orders (id serial PRIMARY KEY)").await;
    cluster.run_json(&["branch", "create", "shop/earlier"]).await;
    let earlier_uri = cluster.get_uri("shop/earlier").await;
    upgrade_nodes(&cluster, Role::LogServer).await;
    upgrade_nodes(&cluster, Role::PageServer).await;
    let names = [Role::ComputeAgent, Role::Controller, Role::Gateway].map(|role| cluster.list_node_names(role));
    for (round, name) in names.concat().iter().enumerate() {
        upgrade_node(&cluster, name).await;
        check_commands(&cluster, round).await;
    }
    connect_to_uri(&earlier_uri).await.unwrap();
}

#[tokio::test]
async fn upgrade_interrupts_no_transaction() {
    let cluster = start_previous_release().await;
    let traffic = start_orders(&cluster, "shop", &[]).await;
    let past_time = cluster.run_sql("shop", "SELECT clock_timestamp()").await;

    for role in [Role::LogServer, Role::PageServer, Role::ComputeAgent, Role::Controller] {
        upgrade_nodes(&cluster, role).await;
        wait_for_commits(&traffic, 300).await;
    }
    assert_eq!(traffic.get_counters().error_count, 0);
    upgrade_nodes(&cluster, Role::Gateway).await;
    wait_for_commits(&traffic, 300).await;

    let history = traffic.stop().await;
    assert_eq!((history.counters.error_count, history.counters.wrong_answer_count), (0, 0), "{:?}", history.failures);
    assert!(history.counters.disconnect_count > 0);
    for failure in &history.failures {
        assert!(failure.message.starts_with("57P01") && failure.message.contains("draining"), "{failure:?}");
    }
    assert!(history.writes.iter().all(|write| write.outcome != Outcome::Unknown));
    verify_orders(&cluster.get_uri("shop").await, &history, None).await.unwrap();
    cluster.run_json(&["restore", "shop", "--at", &past_time]).await;
}

#[tokio::test]
async fn node_does_not_start_beside_a_node_with_another_protocol_version() {
    let cluster = TestCluster::start_with_exact_arguments(&[]).await;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let metadata = cluster.open_metadata();
    let record = NodeRecord {
        name: NodeName::from("old-gateway"),
        control_address: listener.local_addr().unwrap().to_string(),
        protocol_version: 0,
        ..metadata.get_required::<NodeRecord>(&NodeName::from("gateway-1")).await.unwrap().value
    };
    metadata.put_record(&record).await.unwrap();
    let router = RpcRouter::new(record.name).add_handler(|name, ProbeNode| async {
        Ok(ProbeReply { name, time: Timestamp::now(), links: Default::default(), protocol_version: 0 })
    });
    let routes = router.into_routes(&cluster.read_config_section("cluster_secret"));
    let old_node = tokio::spawn(axum::serve(listener, routes).into_future());
    cluster.stop_node("compute-agent-1").await;
    assert!(cluster.expect_failure(1, &["cluster", "start-node", "compute-agent-1"]).await.contains("old-gateway"));
    old_node.abort();
    old_node.await.unwrap_err();
    cluster.start_node("compute-agent-1").await;
}
