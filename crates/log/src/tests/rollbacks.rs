//! Recovery after etcd, or the disks of two log servers, went back in time.

use branchline_metadata::Transaction;
use branchline_metadata::records::{ArchiveRecord, Epoch, LogCursor, LogRecord, WriterTag};
use branchline_node::NodeContext;
use branchline_types::{BranchId, LogPosition, Timestamp};

use super::cluster::{Cluster, build_eager_config, wait_until};
use super::workload::{append_filler, create_encoder};
use crate::LogClient;
use crate::client::commit_files::CommitFiles;
use crate::protocol::messages::{Chunk, ReplicaAddress};
use crate::protocol::recoverer::Network;

/// Stops all servers, and replaces the branch's records as a restore of a backup with `log` does.
async fn restore_log(cluster: &mut Cluster, log: &LogRecord) {
    for index in 0..3 {
        cluster.stop_server(index).await;
    }
    let restored = LogRecord { may_lack_epochs: true, ..log.clone() };
    let transaction = Transaction::new().put_record(&restored).delete_record::<ArchiveRecord>(&log.branch);
    cluster.context.metadata.commit_transaction(transaction).await.unwrap();
}

/// Stores a transaction at `start` on the first replica of `epoch` alone, so that it is not committed. Returns its end
/// and its WAL.
async fn store_uncommitted_tail(
    cluster: &Cluster,
    branch: BranchId,
    epoch: &Epoch,
    start: LogPosition,
) -> (LogPosition, Vec<u8>) {
    let mut encoder = create_encoder(start);
    append_filler(&mut encoder, 5000);
    encoder.append_completion(100, true, Timestamp::now());
    let (position, wal) = (encoder.get_position(), encoder.take_bytes());
    let bytes = bytes::Bytes::from(wal.clone()).into();
    let chunk = Chunk { start_lsn: start.lsn, cursor: LogCursor { position, last_completion: position }, bytes };
    let network = cluster.client.create_recoverer(branch, epoch).network;
    network.write_chunks(&epoch.replicas[0].node, ReplicaAddress::new(branch, epoch, 0), vec![chunk]).await.unwrap();
    (position, wal)
}

#[tokio::test(flavor = "multi_thread")]
async fn missed_epochs_are_recovered_without_the_tails_and_proposals_of_replaced_writers() {
    for (is_tail_in_proposal, is_backup_closed) in [(false, false), (true, false), (true, true)] {
        let mut cluster = Cluster::start(3).await;
        let branch = cluster.create_branch().await;
        let mut first_writer = cluster.open_writer(branch).await;
        first_writer.commit_transactions(3, 100).await;
        let mut backup = cluster.get_log(branch).await;
        let mut epoch = cluster.get_open_epoch(branch).await;
        let mut end = first_writer.writer.close().await.unwrap();
        if is_backup_closed {
            backup = cluster.get_log(branch).await;
        }
        let mut wal = first_writer.wal.clone();
        if is_tail_in_proposal {
            (epoch.number, epoch.nonce) = (epoch.number.get_next(), WriterTag::from_nonce(epoch.nonce).build_nonce(1));
        }
        store_uncommitted_tail(&cluster, branch, &epoch, end).await;
        for _ in 0..2 {
            let mut writer = cluster.open_writer(branch).await;
            end = writer.commit_transactions(2, 200).await;
            writer.writer.close().await.unwrap();
            wal.extend(writer.wal);
        }

        restore_log(&mut cluster, &backup).await;
        cluster.start_server(0).await;
        cluster.start_server(1).await;
        if is_backup_closed {
            let error = cluster.client.get_head(branch).await.unwrap_err();
            assert!(error.message.contains("log server log-2"), "{error}");
        }
        cluster.start_server(2).await;
        assert_eq!(cluster.open_writer(branch).await.writer.get_start(), end);
        cluster.verify_wal(branch, &wal).await;
    }
}

/// Commits with a new writer, and waits for the archive. Returns the end and the WAL.
async fn commit_and_archive(cluster: &Cluster, branch: BranchId, byte_count: usize) -> (LogPosition, Vec<u8>) {
    let mut writer = cluster.open_writer(branch).await;
    let end = writer.commit_transactions(3, byte_count).await;
    writer.writer.close().await.unwrap();
    wait_until(async || cluster.client.get_archived_cursor(branch).get_lsn() == end.lsn).await;
    cluster.client.discard_retained_chunks();
    (end, writer.wal)
}

async fn erase_servers(cluster: &mut Cluster) {
    for index in 0..3 {
        cluster.erase_server(index).await;
    }
}

async fn restore_and_restart(cluster: &mut Cluster, log: &LogRecord) {
    restore_log(cluster, log).await;
    wait_until(async || cluster.client.get_archives().get_record(&log.branch).is_none()).await;
    for index in 0..3 {
        cluster.start_server(index).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn forced_recovery_takes_missed_epochs_from_the_archive() {
    for has_later_epoch in [false, true] {
        let mut cluster = Cluster::start_with(3, build_eager_config()).await;
        let branch = cluster.create_branch().await;
        let backup = cluster.get_log(branch).await;
        let (mut end, mut wal) = commit_and_archive(&cluster, branch, 100).await;
        erase_servers(&mut cluster).await;
        if has_later_epoch {
            let (later_end, later_wal) = commit_and_archive(&cluster, branch, 200).await;
            end = later_end;
            wal.extend(later_wal);
        }

        restore_and_restart(&mut cluster, &backup).await;
        let error = cluster.client.get_head(branch).await.unwrap_err();
        assert!(error.message.contains("branch recover"), "{error}");
        assert_eq!(cluster.client.force_recovery(branch).await.unwrap(), end);
        wait_until(async || !cluster.client.get_incarnation(branch).is_first()).await;
        wal.extend(commit_and_archive(&cluster, branch, 300).await.1);
        cluster.verify_wal(branch, &wal).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_continues_after_recycled_wal_without_the_tail_of_a_replaced_writer() {
    for (has_second_writer, is_tail_replaced) in [(false, false), (true, false), (true, true)] {
        let mut cluster = Cluster::start_with(3, build_eager_config()).await;
        let branch = cluster.create_branch().await;
        let mut writer = cluster.open_writer(branch).await;
        let backup = cluster.get_log(branch).await;
        let first_end = writer.commit_transactions(3, 100).await;
        writer.writer.close().await.unwrap();
        wait_until(async || cluster.client.get_archived_cursor(branch).get_lsn() == first_end.lsn).await;
        cluster.client.discard_retained_chunks();
        let (mut end, mut wal) = (first_end, writer.wal);
        if has_second_writer {
            let (later_end, later_wal) = commit_and_archive(&cluster, branch, 200).await;
            end = later_end;
            wal.extend(later_wal);
        }
        recycle_journals(&mut cluster).await;
        let log = if is_tail_replaced { backup.clone() } else { cluster.get_log(branch).await };
        let start = if is_tail_replaced { first_end } else { end };
        let epoch = log.epochs.last().unwrap();
        let (network, address) =
            (cluster.client.create_recoverer(branch, epoch).network, ReplicaAddress::new(branch, epoch, 0));
        wait_until(async || network.get_status(&epoch.replicas[0].node, address, false).await.is_ok()).await;
        let (tail_end, tail) = store_uncommitted_tail(&cluster, branch, epoch, start).await;
        if !is_tail_replaced {
            end = tail_end;
            wal.extend(tail);
        }

        restore_and_restart(&mut cluster, &backup).await;
        assert_eq!(cluster.client.get_head(branch).await.unwrap(), end);
        wal.extend(commit_and_archive(&cluster, branch, 300).await.1);
        assert!(cluster.client.get_incarnation(branch).is_first());
        cluster.verify_wal(branch, &wal).await;
    }
}

/// Removes all chunks, as the recycling of the journals does.
async fn recycle_journals(cluster: &mut Cluster) {
    for index in 0..3 {
        cluster.stop_server(index).await;
        cluster.list_segments(index).iter().try_for_each(std::fs::remove_file).unwrap();
        cluster.start_server(index).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_discards_replaced_tail_with_a_record_boundary_at_the_archives_end() {
    for has_whole_tail in [false, true] {
        let mut cluster = Cluster::start_with(3, build_eager_config()).await;
        let branch = cluster.create_branch().await;
        let mut writer = cluster.open_writer(branch).await;
        let backup = cluster.get_log(branch).await;
        let first_end = writer.commit_transactions(3, 100).await;
        writer.writer.close().await.unwrap();
        wait_until(async || cluster.client.get_archived_cursor(branch).get_lsn() == first_end.lsn).await;
        let archive = cluster.context.metadata.get_required::<ArchiveRecord>(&branch).await.unwrap().value;
        let mut successor = cluster.open_writer(branch).await;
        let end = successor.commit_transactions(1, 5000).await;
        successor.writer.close().await.unwrap();
        wait_until(async || cluster.client.get_archived_cursor(branch).get_lsn() == end.lsn).await;
        cluster.client.discard_retained_chunks();
        let mut wal = [writer.wal, successor.wal].concat();

        restore_log(&mut cluster, &backup).await;
        cluster.context.metadata.put_record(&archive).await.unwrap();
        wait_until(async || cluster.client.get_archived_cursor(branch).get_lsn() == first_end.lsn).await;
        for index in 0..3 {
            cluster.list_segments(index).iter().try_for_each(std::fs::remove_file).unwrap();
            cluster.start_server(index).await;
        }
        let epoch = &backup.epochs[0];
        let (network, address) =
            (cluster.client.create_recoverer(branch, epoch).network, ReplicaAddress::new(branch, epoch, 0));
        wait_until(async || network.get_status(&epoch.replicas[0].node, address, false).await.is_ok()).await;
        if has_whole_tail {
            assert_eq!(store_uncommitted_tail(&cluster, branch, epoch, first_end).await.0.lsn, end.lsn);
        }
        store_uncommitted_tail(&cluster, branch, epoch, end).await;

        assert_eq!(cluster.client.get_head(branch).await.unwrap(), end, "has_whole_tail={has_whole_tail}");
        wal.extend(commit_and_archive(&cluster, branch, 300).await.1);
        cluster.verify_wal(branch, &wal).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn second_restore_keeps_the_commits_that_follow_recycled_epochs() {
    let mut cluster = Cluster::start_with(3, build_eager_config()).await;
    let branch = cluster.create_branch().await;
    let mut wal = commit_and_archive(&cluster, branch, 100).await.1;
    let backup = cluster.get_log(branch).await;
    for _ in 0..3 {
        wal.extend(commit_and_archive(&cluster, branch, 200).await.1);
    }
    recycle_journals(&mut cluster).await;
    restore_and_restart(&mut cluster, &backup).await;
    let archived_end = cluster.client.get_head(branch).await.unwrap();
    let writer = cluster.open_writer(branch).await;
    let epoch = cluster.get_open_epoch(branch).await;
    let (end, later_wal) = store_uncommitted_tail(&cluster, branch, &epoch, archived_end).await;
    drop(writer);
    wal.extend(later_wal);

    restore_and_restart(&mut cluster, &backup).await;
    assert_eq!(cluster.client.get_head(branch).await.unwrap(), end);
    cluster.verify_wal(branch, &wal).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn forced_recovery_ignores_archive_objects_of_discarded_wal() {
    let mut cluster = Cluster::start_with(3, build_eager_config()).await;
    let branch = cluster.create_branch().await;
    let empty_log = cluster.get_log(branch).await;
    commit_and_archive(&cluster, branch, 5000).await;
    let rewind = Transaction::new().put_record(&empty_log).delete_record::<ArchiveRecord>(&branch);
    for index in 0..3 {
        cluster.stop_server(index).await;
        std::fs::remove_dir_all(cluster.get_directory(index)).unwrap();
    }
    cluster.context.metadata.commit_transaction(rewind).await.unwrap();
    wait_until(async || cluster.client.get_archives().get_record(&branch).is_none()).await;
    for index in 0..3 {
        cluster.start_server(index).await;
    }
    let (end, wal) = commit_and_archive(&cluster, branch, 100).await;

    let backup = cluster.get_log(branch).await;
    restore_and_restart(&mut cluster, &backup).await;
    assert_eq!(cluster.client.force_recovery(branch).await.unwrap(), end);
    wait_until(async || !cluster.client.get_incarnation(branch).is_first()).await;
    cluster.verify_wal(branch, &wal).await;
}

/// Returns the end of the WAL on the restarted servers, and the end of the commits. The writer has ended.
async fn roll_back_two_disks(cluster: &mut Cluster, branch: BranchId) -> (LogPosition, LogPosition) {
    cluster.stop_server(2).await;
    let mut writer = cluster.try_open_writer(branch).await.unwrap();
    let old_end = writer.commit_transactions(3, 100).await;
    let paths = [0, 1].into_iter().flat_map(|index| cluster.list_segments(index));
    let snapshot: Vec<_> = paths.map(|path| (std::fs::read(&path).unwrap(), path)).collect();
    let end = writer.commit_transactions(3, 100).await;
    drop(writer);
    for index in 0..2 {
        cluster.stop_server(index).await;
        cluster.list_segments(index).iter().try_for_each(std::fs::remove_file).unwrap();
    }
    snapshot.iter().try_for_each(|(contents, path)| std::fs::write(path, contents)).unwrap();
    for index in 0..3 {
        cluster.start_server(index).await;
    }
    (old_end, end)
}

async fn start_client_on_other_host(cluster: &Cluster) -> LogClient {
    let data_directory = cluster.context.data_directory.join("other-host");
    LogClient::start(&NodeContext { data_directory, ..cluster.context.clone() }).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn two_old_disks_stop_the_branch_after_the_process_of_its_writer_has_restarted() {
    let mut cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let (_, end) = roll_back_two_disks(&mut cluster, branch).await;
    let files = CommitFiles::new(&cluster.context.data_directory);
    wait_until(async || files.load_commits().iter().any(|(_, _, lsn)| *lsn == end.lsn)).await;
    let error = LogClient::start(&cluster.context).await.unwrap().get_head(branch).await.unwrap_err();
    assert!(error.message.contains(&format!("has seen commits up to {}", end.lsn)), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn two_old_disks_stop_the_branch_if_its_writer_knew_a_later_commit() {
    let mut cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let (old_end, end) = roll_back_two_disks(&mut cluster, branch).await;

    // The second client never saw the writer, and relies on what the first one recorded.
    for client in [cluster.client.clone(), start_client_on_other_host(&cluster).await] {
        let error = client.get_head(branch).await.unwrap_err();
        assert!(error.message.contains(&format!("has seen commits up to {}", end.lsn)), "{error}");
    }
    assert_eq!(cluster.client.force_recovery(branch).await.unwrap(), old_end);
    assert_eq!(cluster.open_writer(branch).await.writer.get_start(), old_end);
}
