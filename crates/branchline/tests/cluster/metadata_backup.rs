//! Recovery after the loss of etcd's disk.

use branchline_local_cluster::Role;
use branchline_metadata::Metadata;
use branchline_metadata::records::LogRecord;
use branchline_metadata_backup::restore_metadata;
use branchline_types::EpochNumber;
use branchline_workload::verify_orders;

use crate::harness::{TestCluster, wait_until};
use crate::orders::{start_orders, wait_for_commits};

#[tokio::test]
async fn commits_and_branches_survive_the_loss_of_etcd() {
    lose_and_restore_etcd(false).await;
}

#[tokio::test]
async fn commits_and_branches_survive_the_loss_of_etcd_and_all_controllers() {
    lose_and_restore_etcd(true).await;
}

async fn list_epoch_numbers(metadata: &Metadata) -> Vec<EpochNumber> {
    metadata.list_records::<LogRecord>(&()).await.unwrap().iter().map(|log| log.get_next_number()).collect()
}

async fn lose_and_restore_etcd(are_controllers_lost: bool) {
    let cluster = TestCluster::start().await;
    let traffic = start_orders(&cluster, "shop", &[]).await;
    cluster.run_json(&["gc", "shop"]).await;
    cluster.run_json(&["branch", "create", "shop/child"]).await;
    cluster.run_sql("shop/child", "CREATE TABLE notes AS SELECT 'kept' AS note").await;
    cluster.run_json(&["swap", "shop"]).await;
    if are_controllers_lost {
        // The epochs that replace a restarted log server are in no controller's backup.
        cluster.kill_nodes(&cluster.list_node_names(Role::Controller)).await;
        let metadata = cluster.open_metadata();
        let old_numbers = list_epoch_numbers(&metadata).await;
        cluster.kill_nodes(&["log-server-1"]).await;
        cluster.start_node("log-server-1").await;
        wait_until("every writer has a new epoch", async || {
            list_epoch_numbers(&metadata).await.iter().zip(&old_numbers).all(|(new, old)| new > old)
        })
        .await;
    }
    let epoch_numbers = list_epoch_numbers(&cluster.open_metadata()).await;

    // The servers keep committing, and the surviving nodes finish the backup.
    let etcd_nodes = cluster.list_node_names(Role::Etcd);
    cluster.kill_nodes(&etcd_nodes).await;
    wait_for_commits(&traffic, 300).await;
    wait_until("the backup has the last epochs", async || {
        let copy = Metadata::create_in_memory();
        let is_restored = restore_metadata(&copy, &cluster.open_object_store()).await.is_ok();
        is_restored && list_epoch_numbers(&copy).await >= epoch_numbers
    })
    .await;
    cluster.kill_all_nodes().await;
    cluster.erase_node(&etcd_nodes[0]).await;

    // Nodes that start on the empty etcd by mistake destroy nothing.
    assert!(cluster.expect_failure(1, &["cluster", "up"]).await.contains("branchline metadata restore"));
    cluster.kill_all_nodes().await;
    restore_and_start(&cluster).await;

    wait_for_commits(&traffic, 300).await;
    let history = traffic.stop().await;
    assert_eq!(history.counters.wrong_answer_count, 0);
    verify_orders(&cluster.get_uri("shop").await, &history, None).await.unwrap();
    assert_eq!(cluster.run_sql("shop/child", "SELECT note FROM notes").await, "kept");
}

/// Every node is stopped, and etcd is empty.
pub async fn restore_and_start(cluster: &TestCluster) {
    for node in cluster.list_node_names(Role::Etcd).iter().chain(&cluster.list_node_names(Role::ObjectStore)) {
        cluster.start_node(node).await;
    }
    let config = cluster.get_directory().join("branchline.toml");
    let restore = ["metadata", "restore", "--config", config.to_str().unwrap()];
    cluster.run_json(&restore).await;
    cluster.expect_failure(3, &restore).await;
    cluster.start_all_nodes().await;
}
