//! Commits survive the loss of every log server's disk, one after another.

use branchline_local_cluster::Role;
use branchline_metadata::records::{ArchiveRecord, LogRecord};
use branchline_workload::verify_orders;

use crate::harness::{TestCluster, wait_until};
use crate::orders::{start_orders, wait_for_commits};

#[tokio::test]
async fn erased_log_servers_rejoin_and_the_archive_replaces_their_wal() {
    let cluster = TestCluster::start().await;
    let traffic = start_orders(&cluster, "shop", &[]).await;
    let metadata = cluster.open_metadata();
    for node in cluster.list_node_names(Role::LogServer) {
        let load_log = async || metadata.list_records::<LogRecord>(&()).await.unwrap().remove(0);
        cluster.kill_nodes(&[&node]).await;
        wait_for_commits(&traffic, 100).await;
        cluster.erase_node(&node).await;
        let old_number = load_log().await.get_next_number();
        cluster.start_node(&node).await;
        wait_until("the log is fully redundant again", async || {
            let log = load_log().await;
            let archive = metadata.get_record::<ArchiveRecord>(&log.branch).await.unwrap();
            log.get_open_epoch().zip(archive).is_some_and(|(epoch, archive)| {
                epoch.number >= old_number
                    && epoch.replicas.len() == 3
                    && archive.end.get_lsn() >= epoch.start.get_lsn()
            })
        })
        .await;
    }
    // Page servers that lose their disks ingest the archived WAL again.
    cluster.kill_all_nodes().await;
    for node in cluster.list_node_names(Role::PageServer) {
        cluster.erase_node(&node).await;
    }
    cluster.start_all_nodes().await;
    wait_for_commits(&traffic, 100).await;

    let history = traffic.stop().await;
    assert_eq!(history.counters.wrong_answer_count, 0);
    verify_orders(&cluster.get_uri("shop").await, &history, None).await.unwrap();
}
