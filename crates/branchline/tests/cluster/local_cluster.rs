//! `cluster up`, `down`, `start-node` and `stop-node`.

use std::fs;

use branchline_local_cluster::{ProcessState, list_process_tree};

use crate::harness::{Signal, TestCluster};

#[tokio::test]
async fn cluster_restarts_with_its_ports_and_is_destroyed_without_other_files() {
    let cluster = TestCluster::start().await;
    let list_urls = || cluster.list_nodes().into_iter().map(|node| node.url).collect::<Vec<_>>();
    let urls = list_urls();
    let status = cluster.run_json(&["cluster", "status"]).await;
    assert_eq!(cluster.run_json(&["cluster", "up"]).await, status, "a running cluster was restarted");
    cluster.expect_failure(3, &["cluster", "up", "--etcd-nodes", "3"]).await;
    cluster.expect_failure(3, &["cluster", "up", "--page-servers", "1"]).await;
    cluster.expect_failure(2, &["cluster", "up", "--set", "controller.unknown=1"]).await;

    let processes = cluster.signal_node("object-store-1", Signal::STOP);
    cluster.run_json(&["cluster", "down"]).await;
    assert!(processes.iter().all(|process| process.get_state() == ProcessState::Stopped));
    assert!(cluster.list_nodes().iter().all(|node| node.pid.is_none()));
    assert!(cluster.expect_failure(1, &["database", "list"]).await.contains("cluster up"));

    cluster.start_all_nodes().await;
    assert_eq!(list_urls(), urls);
    let processes: Vec<_> = cluster.list_nodes().iter().flat_map(|node| list_process_tree(node.pid.unwrap())).collect();
    fs::write(cluster.get_directory().join("notes.txt"), "not the cluster's").unwrap();
    cluster.run_json(&["cluster", "down", "--destroy"]).await;
    assert!(processes.iter().all(|process| process.get_state() == ProcessState::Stopped));
    let names: Vec<_> =
        fs::read_dir(cluster.get_directory()).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    assert_eq!(names, ["notes.txt"]);
}

#[tokio::test]
async fn directory_with_conflicting_files_is_refused() {
    let cluster = TestCluster::create_stopped().await;
    fs::create_dir(cluster.get_directory().join("logs")).unwrap();
    cluster.expect_failure(3, &["cluster", "up"]).await;
    cluster.expect_failure(1, &["cluster", "down", "--destroy"]).await;
    assert!(cluster.get_directory().join("logs").exists());
}

#[tokio::test]
async fn erased_etcd_member_rejoins_as_a_new_member() {
    let cluster = TestCluster::start_with_arguments(&["--etcd-nodes", "3"]).await;
    let nodes = cluster.run_json(&["node", "list"]).await;
    cluster.erase_node("etcd-1").await;
    cluster.start_node("etcd-1").await;
    cluster.stop_node("etcd-2").await;
    let node_count = cluster.run_json(&["node", "list"]).await.as_array().unwrap().len();
    assert_eq!(node_count, nodes.as_array().unwrap().len());
}
