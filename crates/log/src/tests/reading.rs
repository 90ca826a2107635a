//! Subscriptions and searches, each against the journal and against the archive.

use std::net::Ipv4Addr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use branchline_postgres_format::{RecordBuilder, ResourceManager};
use branchline_types::{
    BranchId, ErrorKind, Fork, HashRange, Key, LogPosition, Lsn, RelationFork, RelationId, ShardFilter, Timestamp,
};
use futures::TryStreamExt;

use super::cluster::{Cluster, build_eager_config, limit_time, wait_until};
use super::workload::{START, XLOG_NOOP, append_filler};
use crate::CommitLocation;

/// Waits until the archive reaches `end`, then stops the log servers, so that only the archive can answer.
async fn leave_only_the_archive(cluster: &mut Cluster, branch: BranchId, end: Lsn) {
    wait_until(async || cluster.client.get_archived_cursor(branch).get_lsn() == end).await;
    for index in 0..3 {
        cluster.stop_server(index).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_shard_receives_exactly_its_records() {
    let mut cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let filters: Vec<_> =
        HashRange::FULL.split_evenly(3).map(|range| ShardFilter { range, ..ShardFilter::ALL }).collect();
    let subscribe_shards = |cluster: &Cluster| -> Vec<_> {
        filters.iter().map(|filter| cluster.client.subscribe_records(branch, START.lsn, *filter)).collect()
    };
    let mut subscriptions = subscribe_shards(&cluster);
    let file = RelationFork { relation: RelationId { tablespace: 1663, database: 5, number: 16384 }, fork: Fork::Main };
    let mut pages = Vec::new();
    let mut end = START;
    for _ in 0..2 {
        let mut writer = cluster.open_writer(branch).await;
        for block in (0..300).map(|stripe| stripe * 256) {
            let record =
                RecordBuilder::new(ResourceManager::GENERIC, 0, 0).add_block(file, block, false, &[7; 900]).build(&[]);
            pages.push((Key::for_page(file, block), writer.encoder.append_encoded_record(record).lsn));
            writer.commit_encoded().await;
        }
        // A record that exceeds one reply.
        append_filler(&mut writer.encoder, 9 << 20);
        writer.append_encoded();
        end = writer.writer.close().await.unwrap();
    }
    for _ in ["log servers", "archive"] {
        for (filter, subscription) in filters.iter().zip(&mut subscriptions) {
            let mut received = Vec::new();
            let mut end_lsn = START.lsn;
            while end_lsn < end.lsn {
                let batch = limit_time(subscription.receive_batch()).await.unwrap();
                let page_records = batch.iterate_records().filter(|record| record.bytes.len() < 2000);
                received.extend(page_records.map(|record| record.end_lsn));
                end_lsn = batch.end_lsn;
            }
            let expected: Vec<_> =
                pages.iter().filter(|(key, _)| filter.contains_page(key)).map(|(_, lsn)| *lsn).collect();
            assert_eq!((received, end_lsn), (expected, end.lsn));
        }
        if cluster.client.get_cluster_time().await.is_ok() {
            leave_only_the_archive(&mut cluster, branch, end.lsn).await;
        }
        subscriptions = subscribe_shards(&cluster);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn wal_is_compressed_only_between_hosts() {
    const RECORD_BYTES: usize = 200_000;
    let mut cluster = Cluster::start(3).await;
    // Connections to the second address come from 127.0.0.1, so their ends appear to be on two hosts.
    for (host, is_compressed) in [(Ipv4Addr::LOCALHOST, false), (Ipv4Addr::new(127, 0, 0, 2), true)] {
        cluster.host = host;
        for index in 0..3 {
            cluster.restart_server(index).await;
        }
        let branch = cluster.create_branch().await;
        let mut writer = cluster.open_writer(branch).await;
        cluster.copied_bytes.store(0, Relaxed);
        let record = RecordBuilder::new(ResourceManager::XLOG, XLOG_NOOP, 0).build(&vec![7; RECORD_BYTES]);
        writer.encoder.append_encoded_record(record);
        let end = writer.commit_encoded().await;
        cluster.verify_wal(branch, &writer.wal).await;
        let mut subscription = cluster.client.subscribe_records(branch, START.lsn, ShardFilter::ALL);
        assert_eq!(limit_time(subscription.receive_batch()).await.unwrap().end_lsn, end.lsn);
        assert_eq!(cluster.copied_bytes.load(Relaxed) < RECORD_BYTES / 2, is_compressed);
    }
}

/// A log of several epochs whose stamps are out of order, and whose XIDs wrap around twice.
struct WrittenLog {
    branch: BranchId,
    boundaries: Vec<LogPosition>,
    /// The XID, whether it committed, and the end of its record.
    completions: Vec<(u32, bool, LogPosition)>,
}

impl WrittenLog {
    async fn write_log(cluster: &Cluster) -> Self {
        let mut history =
            Self { branch: cluster.create_branch().await, boundaries: vec![START], completions: Vec::new() };
        for _ in 0..3 {
            let mut writer = cluster.open_writer(history.branch).await;
            for _ in 0..60 {
                let index = history.completions.len() as u32;
                history.boundaries.push(append_filler(&mut writer.encoder, index as usize * 7919 % 150_000));
                let stamp = Timestamp(1000 + i64::from(index * 10 + index * 37 % 40));
                let xid = (index << 26) + 3;
                let is_commit = index % 7 != 3;
                let end = writer.encoder.append_completion(xid, is_commit, stamp);
                history.boundaries.push(end);
                history.completions.push((xid, is_commit, end));
                if index.is_multiple_of(3) {
                    writer.commit_encoded().await;
                }
            }
            history.boundaries.push(append_filler(&mut writer.encoder, 700_000));
            writer.append_encoded();
            writer.writer.close().await.unwrap();
        }
        history
    }

    async fn verify_searches(&self, cluster: &Cluster) {
        let client = &cluster.client;
        let branch = self.branch;
        let last_time = self.boundaries.last().unwrap().commit_time;
        for time in self
            .completions
            .iter()
            .flat_map(|(_, _, end)| [-1, 0, 1].map(|offset| Timestamp(end.commit_time.0 + offset)))
        {
            let expected =
                self.completions.iter().map(|(_, _, end)| *end).rfind(|end| end.commit_time <= time).unwrap_or(START);
            assert_eq!(
                client.resolve_time(branch, time).await.unwrap(),
                (time < last_time).then_some(expected),
                "time={time}"
            );
        }
        for pair in self.boundaries.windows(2) {
            assert_eq!(client.resolve_lsn(branch, Lsn(pair[1].lsn.0 - 1)).await.unwrap(), pair[0]);
            assert_eq!(client.resolve_lsn(branch, pair[1].lsn).await.unwrap(), pair[1]);
        }
        for lsn in [Lsn(START.lsn.0 - 1), self.boundaries.last().unwrap().lsn + 1] {
            assert_eq!(client.resolve_lsn(branch, lsn).await.unwrap_err().kind, ErrorKind::Refused);
        }
        for xid in (0..64).step_by(5).map(|index| (index << 26) + 3).chain([4]) {
            let befores = [START].into_iter().chain(self.completions.iter().map(|(_, _, end)| *end));
            let commits =
                self.completions.iter().zip(befores).filter(|((other, is_commit, _), _)| *other == xid && *is_commit);
            let expected: Vec<_> = commits.map(|((_, _, end), before)| CommitLocation { before, end: *end }).collect();
            assert_eq!(client.find_commits(branch, xid).await.unwrap(), expected, "xid={xid}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn searches_are_exact_in_the_journal_and_in_the_archive() {
    let mut cluster = Cluster::start(3).await;
    let history = WrittenLog::write_log(&cluster).await;
    history.verify_searches(&cluster).await;
    leave_only_the_archive(&mut cluster, history.branch, history.boundaries.last().unwrap().lsn).await;
    history.verify_searches(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deleting_archived_wal_keeps_every_later_target() {
    let mut cluster = Cluster::start_with(3, build_eager_config()).await;
    let history = WrittenLog::write_log(&cluster).await;
    let branch = history.branch;
    let end = *history.boundaries.last().unwrap();
    leave_only_the_archive(&mut cluster, branch, end.lsn).await;
    let count_objects = async || {
        cluster
            .context
            .objects
            .list(Some(&branch.get_object_prefix().into()))
            .try_collect::<Vec<_>>()
            .await
            .unwrap()
            .len()
    };
    let client = &cluster.client;
    let object_count = count_objects().await;
    let (_, _, limit) = history.completions[130];
    client.delete_wal_below(branch, limit.lsn).await.unwrap();
    assert!(count_objects().await < object_count);

    assert!(client.resolve_time(branch, limit.commit_time).await.unwrap().unwrap().lsn >= limit.lsn);
    assert_eq!(client.read_wal(branch, limit.lsn..end.lsn).await.unwrap().len() as u64, end.lsn - limit.lsn);
    assert_eq!(client.resolve_time(branch, Timestamp(1020)).await.unwrap_err().kind, ErrorKind::Refused);
    assert_eq!(client.read_wal(branch, START.lsn..end.lsn).await.unwrap_err().kind, ErrorKind::Refused);
    assert_eq!(
        client.find_commits(branch, history.completions[3].0).await.unwrap().last().unwrap().end,
        history.completions[131].2
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_time_resolves_only_once_it_is_closed() {
    let cluster = Cluster::start(3).await;
    let client = &cluster.client;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    let first = writer.commit_transactions(1, 100).await;
    assert_eq!(client.resolve_time(branch, first.commit_time).await.unwrap(), None);
    writer.encoder.append_completion(0, false, first.commit_time + Duration::from_micros(1));
    let barrier = writer.commit_encoded().await;
    assert_eq!(client.resolve_time(branch, first.commit_time).await.unwrap(), Some(first));

    let time = Timestamp::now() + Duration::from_millis(50);
    assert_eq!(client.resolve_time(branch, time).await.unwrap(), None);
    assert_eq!(client.close_time(branch, time + Duration::from_secs(600)).await.unwrap_err().kind, ErrorKind::Refused);
    assert_eq!(client.close_time(branch, time).await.unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(client.resolve_time(branch, time).await.unwrap(), None);
    drop(writer);
    wait_until(async || client.close_time(branch, time).await.is_ok()).await;
    assert_eq!(client.resolve_time(branch, time).await.unwrap(), Some(barrier));

    // A commit whose stamp is before the floor gets a commit time after it.
    let mut writer = cluster.open_writer(branch).await;
    assert_eq!(client.resolve_time(branch, time).await.unwrap(), Some(barrier));
    writer.encoder.append_completion(9, true, first.commit_time);
    assert!(writer.commit_encoded().await.commit_time > time);
    writer.writer.close().await.unwrap();
    wait_until(async || client.get_archived_cursor(branch).get_lsn() == writer.encoder.get_position().lsn).await;
    assert_eq!(client.resolve_time(branch, time).await.unwrap(), Some(barrier));
}
