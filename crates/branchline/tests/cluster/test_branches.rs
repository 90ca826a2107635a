//! The starts, the caches and the placement of servers that connections start.

use branchline_metadata::records::{HostResources, NodeRecord};
use branchline_types::Timestamp;
use futures::future::join_all;

use crate::harness::*;

const GIGABYTE: u64 = 1 << 30;

#[tokio::test]
async fn queued_starts_outlast_the_gateways_timeout() {
    let arguments = ["--compute-agents", "1", "--set", "gateway.server_timeout_seconds=10"];
    let cluster = TestCluster::start_with_arguments(&arguments).await;
    cluster.create_database("shop", &["--cache-size", "16MB"]).await;
    cluster.run_sql("shop", "CREATE TABLE items AS SELECT 7 AS id").await;
    // With one core, the agent starts two test branches each second.
    cluster.stop_node("compute-agent-1").await;
    let mut command = tokio::process::Command::new("taskset");
    command.args(["--cpu-list", &rustix::thread::sched_getcpu().to_string(), PROGRAM]);
    command.args(["cluster", "start-node", "compute-agent-1", "--cluster-dir"]).arg(cluster.get_directory());
    assert_eq!(capture_output(&mut command).await.exit_code, Some(0));
    let branches: Vec<_> = (0..30).map(|index| format!("shop/test-{index}")).collect();
    for branch in &branches {
        cluster.run_json(&["branch", "create", branch]).await;
    }
    let results = join_all(branches.iter().map(|branch| cluster.run_sql(branch, "TABLE items"))).await;
    assert_eq!(results, ["7"; 30]);
}

#[tokio::test]
async fn cache_is_small_until_an_endpoint_points_to_the_branch() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--cache-size", "512MB"]).await;
    cluster.run_json(&["branch", "create", "shop/default"]).await;
    cluster.run_json(&["branch", "create", "shop/sized", "--cache-size", "32MB"]).await;
    let message = cluster.expect_failure(2, &["branch", "create", "shop/invalid", "--cache-size", "1MB"]).await;
    assert!(message.contains("cache_bytes"), "{message}");
    let read_buffer_size = async |branch| cluster.run_sql(branch, "SHOW shared_buffers").await;
    for (branch, expected_size) in [("shop", "128MB"), ("shop/default", "64MB"), ("shop/sized", "8MB")] {
        assert_eq!(read_buffer_size(branch).await, expected_size);
    }
    cluster.run_json(&["swap", "shop/default"]).await;
    assert_eq!(read_buffer_size("shop/default").await, "64MB");
    cluster.run_json(&["endpoint", "set", "shop", "reads", "--branch", "default"]).await;
    wait_until("the server has the database's cache", async || read_buffer_size("shop/default").await == "128MB").await;
}

#[tokio::test]
async fn placement_follows_memory_and_disk_space() {
    let cluster = TestCluster::start().await;
    let metadata = cluster.open_metadata();
    for (name, memory_bytes) in [("compute-agent-1", GIGABYTE / 8), ("compute-agent-2", GIGABYTE)] {
        let set_resources = |node: &mut NodeRecord| {
            node.resources = Some(HostResources { memory_bytes, disk_bytes: 3 * GIGABYTE });
            Ok(())
        };
        metadata.update_record(&name.into(), set_resources).await.unwrap();
    }
    cluster.create_database("shop", &[]).await;
    let branches = [0, 1, 2, 3, 4].map(|index| format!("shop/test-{index}"));
    for branch in &branches {
        cluster.run_json(&["branch", "create", branch, "--cache-size", "1GB"]).await;
    }
    for (branch, expected_agent_number) in branches.iter().zip([2, 2, 1, 1]) {
        cluster.run_sql(branch, "SELECT 1").await;
        assert_eq!(cluster.get_compute(branch).await.unwrap().node, format!("compute-agent-{expected_agent_number}"));
    }
    let output = cluster.run_command(&["psql", &branches[4], "--", "-c", "SELECT 1"]).await;
    assert!(output.stderr.contains("disk space"), "{output:?}");
    cluster.run_json(&["restore", "shop", "--at", &Timestamp::now().to_string()]).await;
}
