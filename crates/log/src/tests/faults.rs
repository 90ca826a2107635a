//! Failed disks, lost seals, outages of etcd and of the object store, wrong clocks and bad input.

use std::mem::ManuallyDrop;
use std::os::fd::{FromRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use branchline_metadata::Transaction;
use branchline_metadata::records::{ArchiveRecord, ClusterRecord, LogRecord, NodeRecord};
use branchline_types::{ErrorKind, Result, ShardFilter, Timestamp};
use branchline_wire::{Credential, Scope};
use object_store::ObjectStoreExt;

use super::cluster::{Cluster, build_eager_config, format_server_name, limit_time, wait_until};
use super::etcd::Outage;
use super::workload::START;
use crate::Config;
use crate::archive::{format_archive_path, scrub_archive, verify_archive};
use crate::clock::BootTime;
use crate::protocol::QUORUM_SIZE;
use crate::protocol::messages::{Append, LeaseRequest, ReplicaAddress};
use crate::protocol::recoverer::Network;
use crate::request::{AppendFrame, AppendReplyFrame};

#[tokio::test(flavor = "multi_thread")]
async fn an_erased_server_does_not_undo_a_seal() {
    let mut cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    let end = writer.commit_transactions(3, 100).await;
    let epoch = cluster.get_open_epoch(branch).await;
    cluster.set_paused(2, true);
    cluster.client.fence_branch(branch).await.unwrap();
    cluster.erase_server(0).await;
    cluster.restart_server(1).await;
    cluster.set_paused(2, false);
    writer.encode_transaction(100);
    writer.writer.append_wal(end.lsn, &writer.encoder.take_bytes()).ok();
    let observed = writer.wait_for(|observed| observed.failure.is_some()).await;
    assert_eq!((observed.commit, observed.failure.unwrap().kind), (end, ErrorKind::Fenced));
    assert_eq!(cluster.client.get_head(branch).await.unwrap(), end);

    // A writer that never heard of the seal gets no acknowledgement from the servers that forgot it.
    for index in 0..2 {
        let replica_index = epoch.replicas.iter().position(|replica| replica.node == format_server_name(index));
        let address = ReplicaAddress::new(branch, &epoch, replica_index.unwrap());
        let append = Append { address, chunk: None, commit_lsn: end.lsn, lease: LeaseRequest::Renew(BootTime::now()) };
        let mut connection = cluster.start_appends(index).await;
        connection.writer.send_message(&AppendFrame::from([(0, append)])).await.unwrap();
        assert!(connection.reader.receive_message::<AppendReplyFrame>().await.unwrap()[0].1.result.is_err());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_head_of_a_dead_writer_is_a_recorded_end() {
    let cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    writer.commit_transactions(1, 100).await;
    (0..3).for_each(|index| cluster.set_paused(index, true));
    writer.encode_transaction(100);
    let end = writer.append_encoded();
    drop(writer);
    (0..3).for_each(|index| cluster.set_paused(index, false));
    // The last transaction reaches the servers, but no writer announces it as committed.
    // A search for the head that overtook it on a slow server would rightly close the epoch without it.
    let log = cluster.get_log(branch).await;
    let recoverer = cluster.client.create_recoverer(branch, log.get_open_epoch().unwrap());
    wait_until(async || {
        let mut holder_count = 0;
        for (index, replica) in recoverer.epoch.replicas.iter().enumerate() {
            let address = ReplicaAddress::new(branch, recoverer.epoch, index);
            let status = recoverer.network.get_status(&replica.node, address, false).await;
            holder_count += usize::from(status.is_ok_and(|status| status.durable_lsn == end.lsn));
        }
        holder_count >= QUORUM_SIZE
    })
    .await;
    assert_eq!(limit_time(cluster.client.get_head(branch)).await.unwrap(), end);
    assert_eq!(cluster.get_log(branch).await.get_closed_end(), end);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_search_that_races_a_dead_writers_append_keeps_the_acknowledged_commit() {
    let cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    let acknowledged = writer.commit_transactions(1, 100).await;
    (0..3).for_each(|index| cluster.set_paused(index, true));
    writer.encode_transaction(100);
    let end = writer.append_encoded();
    drop(writer);
    (0..3).for_each(|index| cluster.set_paused(index, false));
    let head = limit_time(cluster.client.get_head(branch)).await.unwrap();
    let closed_end = limit_time(cluster.client.fence_branch(branch)).await.unwrap();
    let is_valid = [(acknowledged, acknowledged), (acknowledged, end), (end, end)].contains(&(head, closed_end));
    assert!(is_valid, "head={head:?} closed_end={closed_end:?} acknowledged={acknowledged:?} end={end:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_abandoned_epoch_is_closed_once_its_lease_has_ended() {
    let cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let end = cluster.open_writer(branch).await.commit_transactions(1, 100).await;
    let log = cluster.context.metadata.get_required::<LogRecord>(&branch).await.unwrap();
    wait_until(async || {
        cluster.client.close_abandoned_epoch(&log).await.unwrap();
        cluster.get_log(branch).await.get_closed_end() == end
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sealing_a_lagging_replica_does_not_make_it_authoritative() {
    let mut cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    writer.commit_transactions(3, 100).await;
    cluster.stop_server(0).await;
    let end = writer.commit_transactions(20, 10_000).await;
    let wal = std::mem::take(&mut writer.wal);
    drop(writer);
    cluster.start_server(0).await;
    assert!(cluster.get_status(branch, 0, true).await.cursor.get_lsn() < end.lsn);
    cluster.erase_server(1).await;
    assert_eq!(cluster.open_writer(branch).await.writer.get_start(), end);
    cluster.verify_wal(branch, &wal).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn takeover_waits_for_the_server_that_an_old_disk_cannot_replace() {
    let mut cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    writer.commit_transactions(3, 100).await;
    let snapshot: Vec<_> =
        cluster.list_segments(0).into_iter().map(|path| (std::fs::read(&path).unwrap(), path)).collect();
    cluster.stop_server(2).await;
    let end = writer.commit_transactions(3, 100).await;
    drop(writer);
    cluster.stop_server(0).await;
    cluster.list_segments(0).iter().try_for_each(std::fs::remove_file).unwrap();
    snapshot.iter().try_for_each(|(contents, path)| std::fs::write(path, contents)).unwrap();
    cluster.stop_server(1).await;
    cluster.start_server(0).await;
    cluster.start_server(2).await;

    let error = cluster.try_open_writer(branch).await.err().unwrap();
    assert!(error.is_retryable() && error.message.contains("log-1 did not answer"), "{error}");
    cluster.start_server(1).await;
    assert_eq!(cluster.open_writer(branch).await.writer.get_start(), end);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_at_the_address_of_another_does_not_count_twice() {
    let mut cluster = Cluster::start(3).await;
    cluster.stop_server(1).await;
    cluster.stop_server(2).await;
    let nodes = cluster.client.get_nodes();
    let running = nodes.get_record(&format_server_name(0)).unwrap();
    let stale = NodeRecord { name: format_server_name(1), ..running.value.clone() };
    cluster.context.metadata.put_record(&stale).await.unwrap();
    nodes.wait_until(|nodes| nodes.get_record(&stale.name).filter(|node| node.value == stale)).await;
    let error = cluster.try_open_writer(cluster.create_branch().await).await.err().unwrap();
    assert!(error.message.contains("1 of 3 log servers"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn two_erased_disks_need_an_operator() {
    let mut cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    let end = writer.commit_transactions(3, 100).await;
    wait_until(async || cluster.get_status(branch, 2, false).await.durable_lsn == end.lsn).await;
    let wal = std::mem::take(&mut writer.wal);
    drop(writer);
    cluster.erase_server(0).await;
    cluster.erase_server(1).await;

    let error = cluster.try_open_writer(branch).await.err().unwrap();
    assert!(error.message.contains("log-0 has a new disk"), "{error}");
    assert_eq!(cluster.client.force_recovery(branch).await.unwrap(), end);
    assert_eq!(cluster.open_writer(branch).await.writer.get_start(), end);
    cluster.verify_wal(branch, &wal).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_corrupt_journal_block_is_never_served() {
    let cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    let end = writer.commit_transactions(10, 10_000).await;
    let epoch = cluster.get_open_epoch(branch).await;
    let index = cluster.list_members(branch).await[0];
    wait_until(async || cluster.get_status(branch, index, false).await.commit_lsn == end.lsn).await;
    for path in cluster.list_segments(index) {
        std::fs::File::options().write(true).open(path).unwrap().write_all_at(&[0xFF; 512], 5_000).unwrap();
    }
    // Readers ask this server first unless it is slow, so read until it has found the damage and left the epoch.
    wait_until(async || {
        cluster.verify_wal(branch, &writer.wal).await;
        cluster.get_open_epoch(branch).await.number > epoch.number
            || cluster.get_status(branch, index, false).await.has_lost_chunks
    })
    .await;
    let end = writer.commit_transactions(3, 100).await;
    assert_eq!(cluster.client.fence_branch(branch).await.unwrap(), end);
    cluster.verify_wal(branch, &writer.wal).await;
}

/// Makes the server's open segments refer to `device`.
#[allow(unsafe_code)]
fn redirect_segments(cluster: &Cluster, index: usize, device: &str) {
    let segments = cluster.list_segments(index);
    let device = std::fs::File::options().write(true).open(device).unwrap();
    for entry in std::fs::read_dir("/proc/self/fd").unwrap().flatten() {
        if std::fs::read_link(entry.path()).is_ok_and(|path| segments.contains(&path)) {
            let number = entry.file_name().to_str().unwrap().parse().unwrap();
            // SAFETY: the server keeps a segment open until it is archived, and this handle is never dropped.
            let mut descriptor = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(number) });
            rustix::io::dup2(&device, &mut descriptor).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_disk_or_a_failed_fsync_is_never_acknowledged() {
    // The first fails writes with ENOSPC. The second accepts them, and fails `fdatasync`.
    for device in ["/dev/full", "/dev/null"] {
        let mut cluster = Cluster::start(3).await;
        let branch = cluster.create_branch().await;
        let mut writer = cluster.open_writer(branch).await;
        let end = writer.commit_transactions(3, 1000).await;
        for index in 0..3 {
            wait_until(async || cluster.get_status(branch, index, false).await.durable_lsn == end.lsn).await;
            // The active segment and the spare ones.
            wait_until(async || cluster.list_segments(index).len() >= 3).await;
        }
        let epoch = cluster.get_open_epoch(branch).await;
        (0..2).for_each(|index| redirect_segments(&cluster, index, device));
        let end = writer.commit_transactions(3, 1000).await;
        assert!(cluster.get_open_epoch(branch).await.number > epoch.number, "a failed write counted for the quorum");

        // Only what reached the disks survives.
        let wal = std::mem::take(&mut writer.wal);
        drop(writer);
        for index in 0..3 {
            cluster.restart_server(index).await;
        }
        assert_eq!(cluster.client.fence_branch(branch).await.unwrap(), end);
        cluster.verify_wal(branch, &wal).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_journal_delays_commits_until_the_archive_catches_up() {
    let cluster = Cluster::start_with(3, Config { max_journal_bytes: Some(16 << 20), ..build_eager_config() }).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    cluster.objects.config_mut(|config| config.wait_put_per_call = Duration::from_secs(2));
    writer.commit_transactions(24, 1 << 20).await;
    cluster.objects.config_mut(|config| config.wait_put_per_call = Duration::ZERO);
    writer.commit_transactions(16, 1 << 20).await;
    cluster.verify_wal(branch, &writer.wal).await;
    for index in 0..3 {
        assert!(cluster.list_segments(index).len() <= 6, "the journal exceeds its limit and its spare segments");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_continue_while_etcd_cannot_decide_a_replacement() {
    for outage in [Outage::Total, Outage::LostRequests, Outage::LostReply] {
        let mut cluster = Cluster::start(4).await;
        let branch = cluster.create_branch().await;
        let mut writer = cluster.open_writer(branch).await;
        let failed_member = cluster.list_members(branch).await[0];
        *cluster.etcd.outage.lock() = outage;
        cluster.stop_server(failed_member).await;
        wait_until(async || {
            writer.commit_transactions(10, 100).await;
            outage == Outage::Total || *cluster.etcd.failed_transaction_count.lock() >= 10
        })
        .await;
        cluster.verify_wal(branch, &writer.wal).await;

        *cluster.etcd.outage.lock() = Outage::None;
        wait_until(async || !cluster.list_members(branch).await.contains(&failed_member)).await;
        let end = writer.commit_transactions(3, 100).await;
        assert_eq!(writer.writer.close().await.unwrap(), end);
        cluster.verify_wal(branch, &writer.wal).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_reconnects_while_etcd_cannot_decide_a_replacement() {
    let cluster = Cluster::start(4).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    let paused_member = cluster.list_members(branch).await[0];
    *cluster.etcd.outage.lock() = Outage::LostRequests;
    cluster.set_paused(paused_member, true);
    wait_until(async || *cluster.etcd.failed_transaction_count.lock() >= 3).await;
    cluster.set_paused(paused_member, false);
    (0..4).for_each(|index| cluster.reset_connections(index));
    for _ in 0..3 {
        writer.commit_transactions(1, 100).await;
    }
    *cluster.etcd.outage.lock() = Outage::None;
    writer.writer.close().await.unwrap();
    cluster.verify_wal(branch, &writer.wal).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_head_is_never_taken_from_a_replaced_epoch() {
    let cluster = Cluster::start(4).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    writer.commit_transactions(3, 100).await;
    let log = cluster.context.metadata.get_required::<LogRecord>(&branch).await.unwrap();
    cluster.drain_server(cluster.list_members(branch).await[0]).await;
    wait_until(async || cluster.get_log(branch).await != log.value).await;
    assert!(cluster.client.find_head(&log).await.unwrap_err().is_retryable());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stamp_from_the_future_never_enters_the_log() {
    let cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    let end = writer.commit_transactions(1, 100).await;
    writer.encoder.append_completion(9, true, Timestamp::now() + Duration::from_secs(3600));
    writer.append_encoded();
    let error = writer.wait_for(|observed| observed.failure.is_some()).await.failure.unwrap();
    assert!(error.message.contains("ahead of the log servers' clocks"), "{error}");
    assert_eq!(cluster.open_writer(branch).await.writer.get_start(), end);
}

#[tokio::test(flavor = "multi_thread")]
async fn malformed_wal_stops_the_writer_before_it_is_replicated() {
    let cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    let end = writer.commit_transactions(1, 100).await;
    assert_eq!(writer.writer.append_wal(end.lsn + 8, &[0; 8]).unwrap_err().kind, ErrorKind::InvalidInput);
    writer.encode_transaction(100);
    let mut bytes = writer.encoder.take_bytes();
    bytes[50] ^= 1;
    assert_eq!(writer.writer.append_wal(end.lsn, &bytes).unwrap_err().kind, ErrorKind::Corruption);
    writer.wait_for(|observed| observed.failure.is_some()).await;
    assert_eq!(cluster.open_writer(branch).await.writer.get_start(), end);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_refuses_compute_credentials_and_malformed_requests() {
    let cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut connection =
        cluster.connect_to_server(0, &Credential::issue(&cluster.context.cluster_secret, Scope::Branch(branch))).await;
    assert_eq!(
        connection.reader.receive_message::<Result<()>>().await.unwrap().unwrap_err().kind,
        ErrorKind::Unauthorized
    );
    let credential = cluster.context.issue_node_credential();
    for mut connection in [cluster.connect_to_server(0, &credential).await, cluster.start_appends(0).await] {
        connection.writer.send_message(&[0xFFu8; 32]).await.unwrap();
        assert!(limit_time(connection.reader.receive_frame()).await.is_err());
    }
    cluster.open_writer(branch).await.commit_transactions(1, 100).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn purging_a_branch_ends_its_writer_and_its_subscriptions() {
    let cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let writer = cluster.open_writer(branch).await;
    let mut subscription = cluster.client.subscribe_records(branch, START.lsn, ShardFilter::ALL);
    let purge = Transaction::new().delete_record::<LogRecord>(&branch).put_record(&ClusterRecord::default());
    cluster.context.metadata.commit_transaction(purge).await.unwrap();
    assert_eq!(limit_time(subscription.receive_batch()).await.unwrap_err().kind, ErrorKind::NotFound);
    assert_eq!(writer.wait_for(|observed| observed.failure.is_some()).await.failure.unwrap().kind, ErrorKind::Fenced);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_archive_object_is_corruption_unless_cleanup_deleted_it() {
    let cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    let end = writer.commit_transactions(1, 100).await;
    writer.writer.close().await.unwrap();
    wait_until(async || cluster.client.get_archived_cursor(branch).get_lsn() == end.lsn).await;
    let metadata = &cluster.context.metadata;
    let archive = cluster.client.open_archive(branch);
    let record = metadata.get_required::<ArchiveRecord>(&branch).await.unwrap();
    archive.delete_object(&record.root).await.unwrap();
    assert_eq!(archive.load_root(&record).await.unwrap_err().kind, ErrorKind::Corruption);
    metadata.put_record(&ArchiveRecord { deleted_below: end.lsn + 1, ..record.value.clone() }).await.unwrap();
    assert_eq!(archive.load_root(&record).await.unwrap_err().kind, ErrorKind::Unavailable);
    let purge = Transaction::new().delete_record::<LogRecord>(&branch).delete_record::<ArchiveRecord>(&branch);
    metadata.commit_transaction(purge).await.unwrap();
    assert_eq!(archive.load_root(&record).await.unwrap_err().kind, ErrorKind::NotFound);
}

#[tokio::test(flavor = "multi_thread")]
async fn archiving_continues_after_a_lost_root_and_its_return_restores_the_earlier_wal() {
    let cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let archive_transactions = async || {
        let mut writer = cluster.open_writer(branch).await;
        let end = writer.commit_transactions(3, 100).await;
        writer.writer.close().await.unwrap();
        wait_until(async || cluster.client.get_archived_cursor(branch).get_lsn() == end.lsn).await;
        cluster.context.metadata.get_required::<ArchiveRecord>(&branch).await.unwrap().value
    };
    let first = archive_transactions().await;
    let archive = cluster.client.open_archive(branch);
    let path = format_archive_path(branch, &first.root);
    let contents = archive.objects.get(&path).await.unwrap().bytes().await.unwrap();
    archive.delete_object(&first.root).await.unwrap();

    archive_transactions().await;
    let last = archive_transactions().await;
    let verify_from = |lsn| verify_archive(&archive.metadata, &archive.objects, branch, lsn);
    verify_from(first.end.get_lsn()).await.unwrap();
    assert_eq!(verify_from(START.lsn).await.unwrap_err().kind, ErrorKind::Corruption);
    let report = scrub_archive(&archive.metadata, &archive.objects, branch, START.lsn, false).await.unwrap();
    assert_eq!((report.damages.len(), report.cursor), (1, Some(first.end.get_lsn())));

    archive.put_object(&first.root, contents).await.unwrap();
    verify_from(START.lsn).await.unwrap();
    assert_eq!(archive.read_wal(&last, START.lsn).await.unwrap()[0].start_lsn, START.lsn);
}
