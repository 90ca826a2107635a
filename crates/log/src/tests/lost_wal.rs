//! The loss of both disks that held committed WAL, and forced recoveries.

use std::time::Duration;

use branchline_metadata::records::{BranchRecord, LogRecord, NodeRecord};
use branchline_types::{BranchId, DatabaseId, ErrorKind, ForkPoint, LogPosition, Timestamp};
use object_store::throttle::ThrottleConfig;

use super::cluster::{Cluster, format_server_name, limit_time, wait_until};
use super::workload::{SEGMENT_SIZE, START, TestWriter};
use crate::LogClient;
use crate::protocol::messages::ReplicaAddress;
use crate::protocol::recoverer::Network;

/// Returns a writer whose last commits are only on servers 0 and 1, and the end of the WAL that server 2 has.
async fn commit_without_third_server(cluster: &mut Cluster, branch: BranchId) -> (TestWriter, LogPosition) {
    let mut writer = cluster.open_writer(branch).await;
    let replicated_end = writer.commit_transactions(3, 100).await;
    let mut members = cluster.list_members(branch).await;
    members.sort_unstable();
    assert_eq!(members, [0, 1, 2]);
    wait_until(async || cluster.get_status(branch, 2, false).await.durable_lsn == replicated_end.lsn).await;
    cluster.stop_server(2).await;
    writer.commit_transactions(3, 100).await;
    (writer, replicated_end)
}

/// No moment has one of the old disks together with another running server.
async fn replace_two_disks(cluster: &mut Cluster) {
    for index in 0..2 {
        cluster.stop_server(index).await;
        std::fs::remove_dir_all(cluster.get_directory(index)).unwrap();
    }
    for index in [2, 0, 1] {
        cluster.start_server(index).await;
    }
}

fn stall_archiving(cluster: &Cluster) {
    cluster.objects.config_mut(|config: &mut ThrottleConfig| config.wait_put_per_call = Duration::from_secs(3600));
}

async fn create_child(cluster: &Cluster, branch: BranchId, position: LogPosition) -> BranchId {
    let id = BranchId::new(DatabaseId(1), rand::random());
    let record = BranchRecord {
        id,
        name: "child".into(),
        parent: Some(branch),
        parent_time: None,
        ancestry: vec![ForkPoint { branch, position }],
        created_at: Timestamp::now(),
        expires_at: None,
        is_protected: false,
        token_logins: None,
        original_id: None,
        allows_outbound: false,
        scheduled_jobs: Default::default(),
        owner: None,
        password_suffix: None,
        masking: None,
        postgres_directory: None,
        cache_bytes: None,
        deleted_at: None,
    };
    let log = LogRecord::new(id, position, SEGMENT_SIZE.get_byte_count() as u32, Timestamp(0));
    cluster.context.metadata.put_record(&record).await.unwrap();
    cluster.context.metadata.put_record(&log).await.unwrap();
    id
}

#[tokio::test(flavor = "multi_thread")]
async fn surviving_writer_resends_the_wal_of_two_lost_disks() {
    let mut cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let (mut writer, _) = commit_without_third_server(&mut cluster, branch).await;
    replace_two_disks(&mut cluster).await;
    writer.commit_transactions(3, 100).await;
    cluster.verify_wal(branch, &writer.wal).await;
    cluster.client.force_recovery(branch).await.unwrap();
    assert!(cluster.get_log(branch).await.incarnation.is_first());
}

/// No server can copy the missed WAL from another, so only the writer's process can supply it.
#[tokio::test(flavor = "multi_thread")]
async fn writer_completes_a_closed_epoch_whose_holders_are_down() {
    let mut cluster = Cluster::start(5).await;
    let branch = cluster.create_branch().await;
    stall_archiving(&cluster);
    for index in 3..5 {
        cluster.stop_server(index).await;
    }
    let (mut writer, _) = commit_without_third_server(&mut cluster, branch).await;
    for index in 3..5 {
        cluster.start_server(index).await;
    }
    cluster.drain_server(0).await;
    wait_until(async || !cluster.list_members(branch).await.contains(&0)).await;
    writer.commit_transactions(3, 100).await;
    (0..2).for_each(|index| cluster.set_paused(index, true));
    cluster.start_server(2).await;
    for index in 0..2 {
        cluster.stop_server(index).await;
    }
    wait_until(async || cluster.list_members(branch).await.contains(&2)).await;
    writer.commit_transactions(3, 100).await;
    cluster.verify_wal(branch, &writer.wal).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn process_of_a_closed_writer_supplies_missed_wal_to_a_writer_on_another_host() {
    let mut cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    stall_archiving(&cluster);
    let (first_writer, _) = commit_without_third_server(&mut cluster, branch).await;
    first_writer.writer.close().await.unwrap();
    cluster.erase_server(0).await;
    cluster.stop_server(1).await;
    cluster.start_server(2).await;
    cluster.client = LogClient::start(&cluster.context).await.unwrap();
    let mut writer = cluster.try_open_writer(branch).await.unwrap();
    writer.commit_transactions(3, 100).await;
    cluster.verify_wal(branch, &[&first_writer.wal[..], &writer.wal].concat()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_wait_while_no_holder_of_earlier_wal_answers() {
    let mut cluster = Cluster::start(5).await;
    let branch = cluster.create_branch().await;
    stall_archiving(&cluster);
    let mut writer = cluster.open_writer(branch).await;
    writer.commit_transactions(3, 100).await;
    let holders = cluster.list_members(branch).await;
    for &index in &holders {
        cluster.drain_server(index).await;
    }
    wait_until(async || cluster.list_members(branch).await.iter().filter(|index| holders.contains(index)).count() == 1)
        .await;
    writer.commit_transactions(3, 100).await;
    for &index in &holders {
        cluster.stop_server(index).await;
    }
    writer.encode_transaction(100);
    let end = writer.append_encoded();
    let commit = writer.wait_for(|observed| observed.commit == end);
    assert!(tokio::time::timeout(Duration::from_secs(3), commit).await.is_err());
    for &index in &holders {
        cluster.start_server(index).await;
    }
    assert_eq!(writer.wait_for(|observed| observed.commit == end || observed.failure.is_some()).await.failure, None);
    cluster.verify_wal(branch, &writer.wal).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn child_commits_while_one_holder_of_its_parents_wal_answers() {
    let cluster = Cluster::start(6).await;
    let parent = cluster.create_branch().await;
    stall_archiving(&cluster);
    let mut parent_writer = cluster.open_writer(parent).await;
    let position = parent_writer.commit_transactions(3, 100).await;
    let holders = cluster.list_members(parent).await;
    for &index in &holders {
        wait_until(async || cluster.get_status(parent, index, false).await.durable_lsn == position.lsn).await;
    }
    parent_writer.writer.close().await.unwrap();
    for &index in &holders {
        cluster.drain_server(index).await;
    }
    let child = create_child(&cluster, parent, position).await;
    let mut writer = cluster.open_writer(child).await;
    wait_until(async || cluster.list_members(child).await.iter().all(|index| !holders.contains(index))).await;
    for &running_index in &holders {
        holders.iter().for_each(|&index| cluster.set_paused(index, index != running_index));
        writer.commit_transactions(20, 100).await;
    }
    holders.iter().for_each(|&index| cluster.set_paused(index, true));
    writer.encode_transaction(100);
    let end = writer.append_encoded();
    let wait_for_commit = || writer.wait_for(|observed| observed.commit == end);
    assert!(tokio::time::timeout(Duration::from_secs(1), wait_for_commit()).await.is_err());
    cluster.set_paused(holders[0], false);
    wait_for_commit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn returning_server_copies_a_closed_epoch_while_archiving_stalls() {
    let mut cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    stall_archiving(&cluster);
    let (writer, _) = commit_without_third_server(&mut cluster, branch).await;
    let end = writer.writer.close().await.unwrap();
    cluster.client.discard_retained_chunks();
    cluster.start_server(2).await;
    cluster.stop_server(0).await;
    let epoch = cluster.get_log(branch).await.epochs.pop().unwrap();
    let index = epoch.replicas.iter().position(|replica| replica.node == format_server_name(2)).unwrap();
    let network = cluster.client.create_recoverer(branch, &epoch).network;
    let get_status =
        || network.get_status(&epoch.replicas[index].node, ReplicaAddress::new(branch, &epoch, index), false);
    wait_until(async || get_status().await.is_ok_and(|status| status.durable_lsn == end.lsn)).await;
    cluster.stop_server(1).await;
    cluster.verify_wal(branch, &writer.wal).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn partly_archived_epoch_stays_degraded_until_a_backup() {
    let cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    let set_reachable = async |is_reachable| {
        let update_node = |node: &mut NodeRecord| {
            node.is_reachable = is_reachable;
            Ok(())
        };
        cluster.context.metadata.update_record(&format_server_name(2), update_node).await.unwrap();
    };
    wait_until(async || !cluster.has_degraded_epochs(0)).await;
    set_reachable(false).await;
    wait_until(async || cluster.has_degraded_epochs(0)).await;
    let end = writer.commit_transactions(3, 100).await;
    cluster.client.archive_wal_up_to(branch, end.lsn).await.unwrap();
    // It stalls the metadata backups too.
    stall_archiving(&cluster);
    set_reachable(true).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(cluster.has_degraded_epochs(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_does_not_change_a_healthy_log() {
    let cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    cluster.client.force_recovery(branch).await.unwrap();
    writer.commit_transactions(3, 100).await;
    let end = writer.writer.close().await.unwrap();
    let log = cluster.get_log(branch).await;
    assert_eq!(cluster.client.force_recovery(branch).await.unwrap(), end);
    assert_eq!(cluster.get_log(branch).await, log);
}

#[tokio::test(flavor = "multi_thread")]
async fn gap_in_a_closed_epoch_stops_writers_until_a_recovery_truncates_it() {
    let mut cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    stall_archiving(&cluster);
    let (first_writer, replicated_end) = commit_without_third_server(&mut cluster, branch).await;
    let mut subscription = cluster.client.subscribe_wal(branch, START.lsn);
    let lost_end = first_writer.writer.close().await.unwrap();
    cluster.client.discard_retained_chunks();
    cluster.verify_wal(branch, &first_writer.wal).await;
    let mut second_writer = cluster.try_open_writer(branch).await.unwrap();
    second_writer.commit_transactions(3, 100).await;
    replace_two_disks(&mut cluster).await;

    let failure = second_writer.wait_for(|observed| observed.failure.is_some()).await.failure.unwrap();
    assert!(failure.message.contains(&format!("up to {}", lost_end.lsn)), "{failure}");
    assert!(cluster.try_open_writer(branch).await.is_err());
    assert_eq!(cluster.client.force_recovery(branch).await.unwrap(), replicated_end);
    assert!(cluster.get_log(branch).await.incarnation.starts_at(replicated_end.lsn));
    wait_until(async || !cluster.client.get_incarnation(branch).is_first()).await;
    assert_eq!(limit_time(subscription.receive_batch()).await.err().unwrap().kind, ErrorKind::Fenced);

    let mut writer = cluster.open_writer(branch).await;
    writer.commit_transactions(10, 300).await;
    let kept_wal = &first_writer.wal[..(replicated_end.lsn - START.lsn) as usize];
    cluster.verify_wal(branch, &[kept_wal, &writer.wal].concat()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn branch_does_not_commit_above_lost_wal_of_its_parent() {
    let mut cluster = Cluster::start(3).await;
    let parent = cluster.create_branch().await;
    let (parent_writer, replicated_end) = commit_without_third_server(&mut cluster, parent).await;
    let child = create_child(&cluster, parent, parent_writer.get_observed().commit).await;
    let intact_child = create_child(&cluster, parent, replicated_end).await;
    drop(parent_writer);
    let writer = cluster.try_open_writer(child).await.unwrap();
    replace_two_disks(&mut cluster).await;

    let failure = writer.wait_for(|observed| observed.failure.is_some()).await.failure.unwrap();
    assert!(failure.message.contains("forks from WAL"), "{failure}");
    assert!(cluster.try_open_writer(child).await.is_err());
    for branch in [child, parent] {
        assert_eq!(cluster.client.force_recovery(branch).await.unwrap_err().kind, ErrorKind::Refused);
    }
    cluster.open_writer(intact_child).await.commit_transactions(1, 100).await;
}
