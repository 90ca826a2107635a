//! Follows docs/upgrades.md under load. `BRANCHLINE_PREVIOUS_PROGRAM` names the release to start from, which is
//! otherwise this build.

use branchline_local_cluster::Role;
use branchline_metadata::records::NodeRecord;
use branchline_rpc::RpcRouter;
use branchline_rpc::calls::{ProbeNode, ProbeReply};
use branchline_types::{NodeName, Timestamp};
use branchline_workload::{Outcome, verify_orders};
use tokio::process::Command;

use crate::harness::{PROGRAM, TestCluster, capture_output};
use crate::orders::{start_orders, wait_for_commits};

async fn upgrade_nodes(cluster: &TestCluster, role: Role) {
    for name in cluster.list_node_names(role) {
        cluster.run_json(&["node", "drain", &name]).await;
        cluster.stop_node(&name).await;
        cluster.start_node(&name).await;
        let node = cluster.run_json(&["node", "undrain", &name]).await;
        assert_eq!(node["version"], env!("CARGO_PKG_VERSION"));
    }
}

#[tokio::test]
async fn upgrade_interrupts_no_transaction() {
    let cluster = TestCluster::create_stopped().await;
    let mut start = Command::new(std::env::var_os("BRANCHLINE_PREVIOUS_PROGRAM").unwrap_or(PROGRAM.into()));
    start.args(["cluster", "up", "--log-servers=4", "--gateways=2", "--controllers=2", "--cluster-dir"]);
    let output = capture_output(start.arg(cluster.get_directory())).await;
    assert_eq!(output.exit_code, Some(0), "{}", output.stderr);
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
