//! Subscriptions and writers that share connections. The expected records come from the pages that the test wrote.

use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_postgres_format::{RecordBuilder, ResourceManager};
use branchline_types::{BranchId, Fork, HashRange, Key, Lsn, RelationFork, RelationId, ShardFilter, Timestamp};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::cluster::{Cluster, build_eager_config, limit_time, wait_until};
use super::workload::{START, TestWriter};
use crate::clock::BootTime;
use crate::{Config, FetchPace, LEASE_DURATION, RecordBatch, Subscription};

const FILE: RelationFork =
    RelationFork { relation: RelationId { tablespace: 1663, database: 5, number: 16384 }, fork: Fork::Main };

/// The end of each record, with its page. Every shard needs a record without one.
#[derive(Default)]
struct History(Vec<(Lsn, Option<Key>)>);

impl History {
    fn encode_page_record(&mut self, writer: &mut TestWriter, block: u32, byte_count: usize) {
        let data = vec![7; byte_count];
        let record = RecordBuilder::new(ResourceManager::GENERIC, 0, 0).add_block(FILE, block, false, &data).build(&[]);
        self.0.push((writer.encoder.append_encoded_record(record).lsn, Some(Key::for_page(FILE, block))));
    }

    fn encode_abort(&mut self, writer: &mut TestWriter) {
        self.0.push((writer.encoder.append_completion(9, false, Timestamp(2)).lsn, None));
    }

    fn verify_reader(&self, reader: &Reader, description: &str) {
        let is_needed = |(lsn, page): &&(Lsn, Option<Key>)| {
            *lsn > reader.start_lsn && *lsn <= reader.lsn && page.is_none_or(|page| reader.filter.contains_page(&page))
        };
        let expected = self.0.iter().filter(is_needed).map(|(lsn, _)| lsn);
        assert!(expected.eq(&reader.record_ends), "{description}: wrong records for {:?}", reader.filter);
    }
}

struct Reader {
    subscription: Subscription<RecordBatch>,
    filter: ShardFilter,
    start_lsn: Lsn,
    lsn: Lsn,
    record_ends: Vec<Lsn>,
}

impl Reader {
    fn new(cluster: &Cluster, branch: BranchId, lsn: Lsn, range: HashRange, pace: Option<Arc<FetchPace>>) -> Self {
        let filter = ShardFilter { range, ..ShardFilter::ALL };
        let subscription = cluster.client.subscribe_records_at_pace(branch, lsn, filter, pace);
        Self { subscription, filter, start_lsn: lsn, lsn, record_ends: Vec::new() }
    }

    async fn receive_batch(&mut self) {
        let batch = limit_time(self.subscription.receive_batch()).await.unwrap();
        assert!(batch.end_lsn > self.lsn);
        for record in batch.iterate_records() {
            assert!(record.end_lsn > self.lsn && record.end_lsn <= batch.end_lsn);
            self.record_ends.push(record.end_lsn);
        }
        self.lsn = batch.end_lsn;
    }

    async fn read_up_to(&mut self, lsn: Lsn) {
        while self.lsn < lsn {
            self.receive_batch().await;
        }
    }
}

fn subscribe_shards(cluster: &Cluster, branch: BranchId, shard_count: u32) -> Vec<Reader> {
    let ranges = HashRange::FULL.split_evenly(shard_count);
    ranges.map(|range| Reader::new(cluster, branch, START.lsn, range, Some(Arc::default()))).collect()
}

/// Returns after `batch_count` batches, or once `end` is set and reached.
async fn run_reader(mut reader: Reader, delay: Duration, batch_count: u32, mut end: watch::Receiver<Lsn>) -> Reader {
    for _ in 0..batch_count {
        let lsn = reader.lsn;
        tokio::select! {
            () = reader.receive_batch() => {}
            _ = end.wait_for(|end| *end == lsn) => break,
        }
        tokio::time::sleep(delay).await;
    }
    reader
}

async fn run_random_history(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let config = if seed.is_multiple_of(2) { build_eager_config() } else { Config::default() };
    let mut cluster = Cluster::start_with(3, config).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    let (mut history, mut readers, end) = (History::default(), JoinSet::new(), watch::Sender::new(Lsn::MAX));
    let description = format!("seed={seed}");
    for _ in 0..60 {
        for _ in 0..random.random_range(0..3) {
            let ranges: Vec<_> = HashRange::FULL.split_evenly(random.random_range(1..20)).collect();
            let range = ranges[random.random_range(..ranges.len())];
            let lag = [0, 3, 100, 10_000][random.random_range(..4usize)];
            let lsn = history.0.iter().nth_back(lag).map_or(START.lsn, |(lsn, _)| *lsn);
            let reader = Reader::new(&cluster, branch, lsn, range, random.random_bool(0.7).then(Arc::default));
            let delay = Duration::from_millis([0, 0, 10, 200][random.random_range(..4usize)]);
            let batch_count = if random.random_bool(0.3) { random.random_range(0..5) } else { u32::MAX };
            readers.spawn(run_reader(reader, delay, batch_count, end.subscribe()));
        }
        let (fault, server) = (random.random_range(0..20), random.random_range(..3usize));
        match fault {
            0 | 1 => {
                writer.writer.close().await.unwrap();
                if fault == 1 {
                    cluster.restart_server(server).await;
                }
                writer = cluster.open_writer(branch).await;
            }
            2..5 => cluster.set_paused(server, true),
            _ => {}
        }
        let byte_count = if random.random_bool(0.1) { 30_000 } else { 100 };
        for _ in 0..random.random_range(1..100) {
            match random.random_bool(0.05) {
                true => history.encode_abort(&mut writer),
                false => history.encode_page_record(&mut writer, random.random_range(0..100_000), byte_count),
            }
        }
        let lsn = writer.commit_encoded().await.lsn;
        if fault < 5 {
            Reader::new(&cluster, branch, writer.writer.get_start().lsn, HashRange::FULL, None).read_up_to(lsn).await;
        }
        cluster.set_paused(server, false);
        while let Some(reader) = readers.try_join_next() {
            history.verify_reader(&reader.unwrap(), &description);
        }
    }
    cluster.stop_server(cluster.list_members(branch).await[0]).await;
    history.encode_abort(&mut writer);
    end.send_replace(writer.commit_encoded().await.lsn);
    readers.join_all().await.iter().for_each(|reader| history.verify_reader(reader, &description));
}

#[tokio::test(flavor = "multi_thread")]
async fn random_subscribers_get_exactly_their_records_across_faults() {
    let seed_count = std::env::var("BRANCHLINE_FAN_OUT_SEED_COUNT").map_or(2, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        run_random_history(seed).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_that_does_not_read_blocks_no_other() {
    let cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut writer = cluster.open_writer(branch).await;
    let mut readers = subscribe_shards(&cluster, branch, 3);
    let mut history = History::default();
    for stripe in 0..800 {
        history.encode_page_record(&mut writer, stripe * 32, 30_000);
    }
    let end_lsn = writer.commit_encoded().await.lsn;
    for reader in &mut readers {
        reader.read_up_to(end_lsn).await;
        history.verify_reader(reader, "one reader at a time");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn records_for_all_shards_can_exceed_a_frame() {
    let cluster = Cluster::start(3).await;
    let branch = cluster.create_branch().await;
    let mut readers = subscribe_shards(&cluster, branch, 512);
    let mut writer = cluster.open_writer(branch).await;
    let mut history = History::default();
    (0..3000).for_each(|_| history.encode_abort(&mut writer));
    let end_lsn = writer.commit_encoded().await.lsn;
    for reader in &mut readers {
        reader.read_up_to(end_lsn).await;
        history.verify_reader(reader, "aborts");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_branches_share_their_connections_and_lease_renewals() {
    /// Two renewals and two pings are expected. Separate renewals would be 80.
    const MAX_MESSAGES_PER_SECOND: f64 = 10.0;
    let cluster = Cluster::start(3).await;
    let (mut writers, mut readers) = (Vec::new(), Vec::new());
    for _ in 0..40 {
        let branch = cluster.create_branch().await;
        let mut shards = subscribe_shards(&cluster, branch, 32);
        let mut writer = cluster.open_writer(branch).await;
        let end_lsn = writer.commit_transactions(1, 100).await.lsn;
        for shard in &mut shards {
            shard.read_up_to(end_lsn).await;
        }
        writers.push(writer);
        readers.push(shards);
    }
    let is_quiet = async || {
        let count_messages = || [0, 1, 2].map(|index| cluster.get_metric(index, "received_messages_total"));
        let (start_time, start_counts) = (Instant::now(), count_messages());
        let renewed_expiry = BootTime::now() + LEASE_DURATION + Duration::from_secs(1);
        for writer in &writers {
            writer.wait_for(|observed| observed.lease_expiry > renewed_expiry).await;
        }
        let counts = count_messages().into_iter().zip(start_counts).map(|(end, start)| end - start);
        counts.max().unwrap() as f64 <= MAX_MESSAGES_PER_SECOND * start_time.elapsed().as_secs_f64()
    };
    wait_until(is_quiet).await;
    for index in 0..3 {
        assert!(cluster.get_metric(index, "accepted_connections_total") < 20);
    }
}
