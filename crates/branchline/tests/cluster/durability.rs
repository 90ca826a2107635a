//! Acknowledged commits survive the loss of every process and of every cache.

use branchline_local_cluster::Role;
use branchline_workload::verify_orders;

use crate::harness::TestCluster;
use crate::orders::{start_orders, wait_for_commits};

#[tokio::test]
async fn commits_survive_killing_every_process_and_erasing_every_cache() {
    let cluster = TestCluster::start().await;
    let traffic = start_orders(&cluster, "shop", &[]).await;
    let uri = cluster.get_uri("shop").await;

    cluster.kill_all_nodes().await;
    cluster.start_all_nodes().await;
    wait_for_commits(&traffic, 300).await;

    // Part of the history is then in layers, and the rest only in the log.
    cluster.run_json(&["gc", "shop"]).await;
    wait_for_commits(&traffic, 300).await;
    cluster.kill_all_nodes().await;
    for role in [Role::ComputeAgent, Role::PageServer, Role::Gateway, Role::Controller] {
        for node in cluster.list_node_names(role) {
            cluster.erase_node(&node).await;
        }
    }
    cluster.start_all_nodes().await;
    wait_for_commits(&traffic, 300).await;

    let history = traffic.stop().await;
    assert_eq!(history.counters.wrong_answer_count, 0);
    assert!(verify_orders(&uri, &history, None).await.unwrap().required_count >= 1200);
}
