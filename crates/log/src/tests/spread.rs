//! The return of a failure domain.

use std::collections::BTreeSet;
use std::time::Duration;

use branchline_types::BranchId;

use super::cluster::{Cluster, format_server_name, wait_until};
use crate::Config;
use crate::writer::placement::rank_servers;

const DOMAIN_COUNT: usize = 3;
const SERVER_COUNT: usize = 6;

async fn list_domains(cluster: &Cluster, branch: BranchId) -> Vec<usize> {
    cluster.list_members(branch).await.into_iter().map(|index| index % DOMAIN_COUNT).collect()
}

/// The archive is stalled, so at the end only the returned domain can have the WAL that was committed without it.
#[tokio::test(flavor = "multi_thread")]
async fn returned_domain_gets_the_open_epoch_and_the_unarchived_wal() {
    let mut cluster = Cluster::start_in_domains(SERVER_COUNT, DOMAIN_COUNT, Config::default()).await;
    wait_until(async || !(0..SERVER_COUNT).any(|index| cluster.has_degraded_epochs(index))).await;
    cluster.objects.config_mut(|config| config.wait_put_per_call = Duration::from_secs(3600));
    let (returning_servers, other_servers): (Vec<_>, Vec<_>) =
        (0..SERVER_COUNT).partition(|index| index % DOMAIN_COUNT == 1);
    for &index in &returning_servers {
        cluster.stop_server(index).await;
    }
    let (idle_branch, closed_branch) = (cluster.create_branch().await, cluster.create_branch().await);
    let mut idle_writer = cluster.open_writer(idle_branch).await;
    let idle_end = idle_writer.commit_transactions(5, 1000).await;
    let mut closed_writer = cluster.open_writer(closed_branch).await;
    closed_writer.commit_transactions(5, 1000).await;
    let closed_end = closed_writer.writer.close().await.unwrap();
    assert!(!list_domains(&cluster, idle_branch).await.contains(&1));
    for index in cluster.list_members(idle_branch).await {
        wait_until(async || cluster.has_degraded_epochs(index)).await;
    }

    for &index in &returning_servers {
        cluster.start_server(index).await;
    }
    wait_until(async || BTreeSet::from_iter(list_domains(&cluster, idle_branch).await).len() == DOMAIN_COUNT).await;
    for (branch, end) in [(idle_branch, idle_end), (closed_branch, closed_end)] {
        wait_until(async || {
            let ends = returning_servers.iter().map(|&index| cluster.get_stored_end(branch, index));
            futures::future::join_all(ends).await.contains(&end.lsn)
        })
        .await;
    }
    for index in other_servers {
        cluster.stop_server(index).await;
    }
    cluster.verify_wal(idle_branch, &idle_writer.wal).await;
    cluster.verify_wal(closed_branch, &closed_writer.wal).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn log_in_all_of_two_domains_is_not_degraded() {
    let cluster = Cluster::start_in_domains(4, 2, Config::default()).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    let end = writer.commit_transactions(5, 1000).await;
    cluster.client.archive_wal_up_to(branch, end.lsn).await.unwrap();
    wait_until(async || !(0..4).any(|index| cluster.has_degraded_epochs(index))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn log_returns_to_a_restarted_server_while_it_commits() {
    let mut cluster = Cluster::start_in_domains(SERVER_COUNT, DOMAIN_COUNT, Config::default()).await;
    cluster.client.set_min_rebalance_delay(Duration::from_millis(50));
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    let records = cluster.client.get_nodes().list_records(&());
    let preferred = rank_servers(branch, records.iter().map(|record| &record.value), &[])[0];
    let index = (0..SERVER_COUNT).find(|index| format_server_name(*index) == preferred.name).unwrap();
    for is_running in [false, true] {
        if is_running {
            cluster.start_server(index).await
        } else {
            cluster.stop_server(index).await
        }
        wait_until(async || {
            writer.commit_transactions(1, 100).await;
            cluster.list_members(branch).await.contains(&index) == is_running
                && BTreeSet::from_iter(list_domains(&cluster, branch).await).len() == DOMAIN_COUNT
        })
        .await;
    }
    cluster.verify_wal(branch, &writer.wal).await;
}
