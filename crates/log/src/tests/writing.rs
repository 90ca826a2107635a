//! Commits, takeover and handover.

use std::sync::Arc;

use branchline_metadata::Transaction;
use branchline_types::{ComputeId, ErrorKind};

use super::cluster::{Cluster, wait_until};
use super::workload::{Observer, START, TestWriter, append_filler};
use crate::clock::BootTime;
use crate::{LogWriter, Successor};

#[tokio::test(flavor = "multi_thread")]
async fn successive_writers_continue_one_log() {
    let cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut wal = Vec::new();
    let mut end = START;
    for should_close in [true, false, true] {
        let mut writer = cluster.open_writer(branch).await;
        assert_eq!(writer.writer.get_start(), end);
        end = writer.commit_transactions(20, 30_000).await;
        assert_eq!(cluster.client.get_head(branch).await.unwrap(), end);
        if should_close {
            assert_eq!(writer.writer.close().await.unwrap(), end);
            assert_eq!((writer.get_observed().lease_expiry, writer.get_observed().failure), (BootTime::ZERO, None));
            assert_eq!(writer.writer.append_wal(end.lsn, &[0]).unwrap_err().kind, ErrorKind::Fenced);
        }
        wal.append(&mut writer.wal);
    }
    cluster.verify_wal(branch, &wal).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_assigned_compute_opens_the_log() {
    let cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    let result = LogWriter::open(&cluster.client, branch, ComputeId(1), Arc::new(Observer::default())).await;
    assert_eq!(result.err().unwrap().kind, ErrorKind::Fenced);
    writer.commit_transactions(1, 100).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn takeover_fences_a_live_writer_and_discards_its_partial_record() {
    let cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut old = cluster.open_writer(branch).await;
    let end = old.commit_transactions(3, 100).await;
    let mut wal = old.wal.clone();
    append_filler(&mut old.encoder, 20_000);
    let record = old.encoder.take_bytes();
    old.append_bytes(&record[..10_000]);

    let mut new = cluster.open_writer(branch).await;
    assert!(old.get_observed().lease_expiry <= BootTime::now());
    assert_eq!(new.writer.get_start(), end);
    assert_eq!(old.wait_for(|observed| observed.failure.is_some()).await.failure.unwrap().kind, ErrorKind::Fenced);
    new.commit_transactions(3, 9_000).await;
    wal.append(&mut new.wal);
    cluster.verify_wal(branch, &wal).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_replica_blocks_neither_commits_nor_readers() {
    let cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    let epoch = cluster.get_open_epoch(branch).await;
    let members = cluster.list_members(branch).await;
    cluster.set_paused(members[0], true);
    // This exceeds the socket buffers and what the writer keeps for a lagging replica.
    let end = writer.commit_transactions(80, 1 << 20).await;
    assert_eq!(cluster.client.get_head(branch).await.unwrap(), end);
    cluster.verify_wal(branch, &writer.wal).await;

    // It rejoins in a new epoch, and can then stand in for another.
    cluster.set_paused(members[0], false);
    wait_until(async || cluster.get_open_epoch(branch).await.number > epoch.number).await;
    cluster.set_paused(members[1], true);
    writer.commit_transactions(3, 100).await;
    cluster.verify_wal(branch, &writer.wal).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_replaces_stopped_and_restarted_servers() {
    let mut cluster = Cluster::start(4).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    for _ in 0..3 {
        let failed_member = cluster.list_members(branch).await[0];
        cluster.stop_server(failed_member).await;
        wait_until(async || {
            writer.commit_transactions(5, 3_000).await;
            let members = cluster.list_members(branch).await;
            members.len() == 3 && !members.contains(&failed_member)
        })
        .await;
        cluster.start_server(failed_member).await;
    }
    for index in 0..4 {
        cluster.stop_server(index).await;
    }
    for index in 0..4 {
        cluster.start_server(index).await;
    }
    writer.commit_transactions(5, 3_000).await;
    cluster.verify_wal(branch, &writer.wal).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_survive_a_restart_of_every_server_and_the_loss_of_one_disk() {
    let mut cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    writer.commit_transactions(5, 100).await;
    cluster.set_paused(2, true);
    let end = writer.commit_transactions(30, 400_000).await;
    let wal = std::mem::take(&mut writer.wal);
    drop(writer);
    cluster.erase_server(0).await;
    cluster.restart_server(1).await;
    cluster.restart_server(2).await;
    assert_eq!(cluster.open_writer(branch).await.writer.get_start(), end);
    // Recovery copied the commits to a second server.
    cluster.stop_server(1).await;
    cluster.verify_wal(branch, &wal).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handover_moves_the_log_at_its_last_commit() {
    let cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut old = cluster.open_writer(branch).await;
    let observer = Arc::new(Observer::default());
    let successor = Successor::connect(&cluster.client, branch, observer.clone()).await.unwrap();
    old.encode_transaction(500_000);
    let end = old.append_encoded();
    let handover = old.writer.hand_over(successor.get_id()).await.unwrap();
    assert_eq!((handover.get_end(), old.get_observed().lease_expiry), (end, BootTime::ZERO));

    let mut new = TestWriter::new(successor.accept_handover(handover.clone()).unwrap(), observer);
    assert_eq!(new.writer.get_start(), end);
    let rival = Successor::connect(&cluster.client, branch, Arc::new(Observer::default())).await.unwrap();
    assert_eq!(rival.accept_handover(handover).err().unwrap().kind, ErrorKind::Fenced);
    let new_end = new.commit_transactions(3, 100).await;
    assert_eq!(old.writer.close().await.unwrap_err().kind, ErrorKind::Fenced);
    assert!(new.writer.commit_while_open(Transaction::new()).await.unwrap());
    assert_eq!(cluster.client.fence_branch(branch).await.unwrap(), new_end);
    assert!(!new.writer.commit_while_open(Transaction::new()).await.unwrap());
    cluster.verify_wal(branch, &[old.wal, new.wal].concat()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_leaves_a_draining_server_and_its_wal_is_archived() {
    let cluster = Cluster::start(4).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    writer.commit_transactions(5, 100).await;
    let index = cluster.list_members(branch).await[1];
    let node = super::cluster::format_server_name(index);
    wait_until(async || cluster.client.count_branches_by_server().get(&node) == Some(&1)).await;
    cluster.drain_server(index).await;
    wait_until(async || !cluster.client.count_branches_by_server().contains_key(&node)).await;
    writer.commit_transactions(5, 100).await;
    cluster.verify_wal(branch, &writer.wal).await;
}
