//! Measures the log alone: three servers in this process, on real sockets and on files in the temporary directory.
//!
//! Metadata is in memory, each object read takes 25 ms, and each upload 200 ms. Run it
//! with `cargo run --release --example log_benchmark`.

use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_log::{Config, LogClient, LogWriter, WriterObserver, run_service};
use branchline_metadata::records::{ArchiveRecord, LogRecord, NodeRole};
use branchline_metadata::{Metadata, Transaction};
use branchline_node::{Listeners, NodeContext};
use branchline_postgres_format::{ResourceManager, SegmentSize, WalEncoder, WalIdentity};
use branchline_types::{
    BranchId, ComputeId, DatabaseId, Error, LogPosition, Lsn, Result, Secret, ShardFilter, Timestamp,
};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use parking_lot::{Condvar, Mutex};
use rustix::time::{ClockId, clock_gettime};

const START: LogPosition =
    LogPosition { lsn: Lsn(0x10_0100), last_record_lsn: Lsn(0x10_0080), commit_time: Timestamp(1) };
const SAMPLE_COUNT: usize = 5000;
const IDLE_WRITER_COUNT: usize = 300;
const BULK_BYTES: usize = 512 << 20;
const XLOG_NOOP: u8 = 0x20;

#[derive(Default)]
struct Observer {
    durable_lsn: Mutex<Lsn>,
    changed: Condvar,
}

impl WriterObserver for Observer {
    fn report_commit(&self, durable_lsn: Lsn, _: LogPosition) {
        *self.durable_lsn.lock() = durable_lsn;
        self.changed.notify_one();
    }

    fn report_lease(&self, _: u64) {}

    fn report_failure(&self, error: Error) {
        panic!("the writer failed: {error}");
    }
}

struct Writer {
    branch: BranchId,
    log: LogWriter,
    observer: Arc<Observer>,
    encoder: WalEncoder,
}

impl Writer {
    async fn create(context: &NodeContext, client: &LogClient) -> Result<Self> {
        let branch = BranchId::new(DatabaseId(1), rand::random());
        let observer = Arc::new(Observer::default());
        context.metadata.put_record(&LogRecord::new(branch, START, 1 << 20, Timestamp(0))).await?;
        let log = LogWriter::open_with_authority(
            client,
            branch,
            ComputeId(1),
            async || Ok(Transaction::new()),
            observer.clone(),
        )
        .await?;
        let identity = WalIdentity { system_identifier: 1, timeline: 1, segment_size: SegmentSize::DEFAULT };
        Ok(Self { branch, encoder: WalEncoder::new(identity, log.get_start()), log, observer })
    }

    /// Returns the start LSN and the WAL of transactions that each have 12 records and about 1.35 kB.
    fn encode_transactions(&mut self, transaction_count: usize) -> (Lsn, Vec<u8>) {
        let start_lsn = self.encoder.get_position().lsn;
        for _ in 0..transaction_count {
            let xid = (self.encoder.get_position().lsn.0 >> 10) as u32;
            for _ in 0..11 {
                let data = [rand::random::<[u8; 32]>(), [1; 32], [0; 32]].concat();
                self.encoder.append_record(ResourceManager::XLOG, XLOG_NOOP, xid, &data[..90]);
            }
            self.encoder.append_completion(xid, true, Timestamp::now());
        }
        (start_lsn, self.encoder.take_bytes())
    }

    fn wait_for_commit(&self, lsn: Lsn) {
        self.observer.changed.wait_while(&mut self.observer.durable_lsn.lock(), |durable_lsn| *durable_lsn < lsn);
    }

    fn time_commit(&mut self) -> Duration {
        let (lsn, wal) = self.encode_transactions(2);
        let started_at = Instant::now();
        self.log.append_wal(lsn, &wal).unwrap();
        self.wait_for_commit(lsn + wal.len() as u64);
        started_at.elapsed()
    }
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn print_latencies(name: &str, mut samples: Vec<Duration>) {
    samples.sort_unstable();
    let median = samples[samples.len() / 2];
    let tail = samples[samples.len() * 99 / 100];
    println!("{name}: p50 {median:.2?}, p99 {tail:.2?}");
}

/// The hardware's limit: `thread_count` threads overwrite their own preallocated files.
fn measure_fdatasync(directory: &Path, thread_count: usize) {
    let time_writes = |index: usize| {
        let file = std::fs::File::create(directory.join(format!("fdatasync-{index}"))).unwrap();
        (0..SAMPLE_COUNT as u64).for_each(|index| file.write_all_at(&[0; 4096], index * 4096).unwrap());
        file.sync_all().unwrap();
        let time_write = |index| {
            let started_at = Instant::now();
            file.write_all_at(&[1; 2800], index as u64 * 2800).and_then(|()| file.sync_data()).unwrap();
            started_at.elapsed()
        };
        (0..SAMPLE_COUNT).map(time_write).collect::<Vec<_>>()
    };
    let samples = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|index| scope.spawn(move || time_writes(index))).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    print_latencies(&format!("fdatasync, {thread_count} at once"), samples);
}

fn measure_commits(writers: &mut [Writer]) {
    let writer_count = writers.len();
    let started_at = Instant::now();
    let cpu_time = read_cpu_time();
    let commit_count = SAMPLE_COUNT.div_ceil(writer_count).max(200);
    let samples: Vec<_> = std::thread::scope(|scope| {
        let commit_repeatedly =
            |writer: &mut Writer| (0..commit_count).map(|_| writer.time_commit()).collect::<Vec<_>>();
        let threads: Vec<_> = writers.iter_mut().map(|writer| scope.spawn(move || commit_repeatedly(writer))).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let rate = samples.len() as f64 / started_at.elapsed().as_secs_f64();
    let cpu_per_commit = (read_cpu_time() - cpu_time) / samples.len() as u32;
    print_latencies(&format!("commit, {writer_count} writers, {rate:.0}/s, {cpu_per_commit:.0?} CPU each"), samples);
}

async fn measure_subscription(name: &str, client: &LogClient, branch: BranchId, end_lsn: Lsn) -> Result<()> {
    let started_at = Instant::now();
    let mut subscription = client.subscribe_records(branch, START.lsn, ShardFilter::ALL);
    while subscription.receive_batch().await?.end_lsn < end_lsn {}
    println!("{name}: {:.0} MB/s", (end_lsn - START.lsn) as f64 / started_at.elapsed().as_micros() as f64);
    Ok(())
}

async fn measure_history(context: &NodeContext, client: &LogClient) -> Result<()> {
    let mut writer = Writer::create(context, client).await?;
    let branch = writer.branch;
    let first_time = Timestamp::now();
    let parts: Vec<_> = (0..BULK_BYTES >> 20).map(|_| writer.encode_transactions(780)).collect();
    let end = writer.encoder.get_position();
    let started_at = Instant::now();
    let subscriber = client.clone();
    let subscription =
        tokio::spawn(async move { measure_subscription("subscription during it", &subscriber, branch, end.lsn).await });
    for (lsn, wal) in parts {
        writer.log.append_wal(lsn, &wal)?;
        writer.wait_for_commit(if lsn < START.lsn + (8 << 20) { Lsn::ZERO } else { Lsn(lsn.0 - (8 << 20)) });
    }
    writer.wait_for_commit(end.lsn);
    let print_rate =
        |name| println!("{name}: {:.0} MB/s", (end.lsn - START.lsn) as f64 / started_at.elapsed().as_micros() as f64);
    print_rate("bulk append");
    subscription.await.unwrap()?;
    writer.log.close().await?;
    let archives = context.metadata.watch_table::<ArchiveRecord>().await?;
    archives.wait_until(|archives| archives.get_record(&branch).filter(|archive| archive.end.position == end)).await;
    print_rate("archiving");
    tokio::time::sleep(Duration::from_millis(Config::default().trim_delay_millis + 500)).await;
    measure_subscription("subscription from the archive", client, branch, end.lsn).await?;

    let mut samples: [Vec<Duration>; 3] = Default::default();
    for _ in 0..20 {
        let time = Timestamp(rand::random_range(first_time.0..end.commit_time.0));
        let client = LogClient::start(context).await?;
        for samples in &mut samples[..2] {
            let started_at = Instant::now();
            client.resolve_time(branch, time).await?.expect("the time is closed");
            samples.push(started_at.elapsed());
        }
        let client = LogClient::start(context).await?;
        let started_at = Instant::now();
        client.find_commits(branch, (rand::random_range(START.lsn.0..end.lsn.0) >> 10) as u32).await?;
        samples[2].push(started_at.elapsed());
    }
    let names = ["time to LSN, archive, cold", "time to LSN, archive, warm", "XID to LSN, archive, cold"];
    names.into_iter().zip(samples).for_each(|(name, samples)| print_latencies(name, samples));
    Ok(())
}

async fn start_servers(directory: &Path) -> Result<(NodeContext, LogClient)> {
    let latency = ThrottleConfig {
        wait_get_per_call: Duration::from_millis(25),
        wait_put_per_call: Duration::from_millis(200),
        ..ThrottleConfig::default()
    };
    let cluster_secret = Secret::new(rand::random::<u128>().to_string());
    let mut context = NodeContext {
        name: "".into(),
        role: NodeRole::LogServer,
        failure_domain: String::new(),
        control_address: String::new(),
        data_address: String::new(),
        data_directory: directory.into(),
        rpc: branchline_rpc::RpcClient::new(&cluster_secret, None),
        cluster_secret,
        tls: None,
        metadata: Metadata::create_in_memory(),
        objects: Arc::new(ThrottledStore::new(InMemory::new(), latency)),
        metrics: Arc::default(),
        health: Default::default(),
    };
    for name in ["a", "b", "c"] {
        let listeners =
            Listeners { control: TcpListener::bind("127.0.0.1:0")?, data: TcpListener::bind("127.0.0.1:0")? };
        (context.name, context.data_directory) = (name.into(), directory.join(name));
        context.data_address = listeners.data.local_addr()?.to_string();
        tokio::spawn(run_service(context.clone(), listeners, Config::default()));
    }
    let client = LogClient::start(&context).await?;
    client.get_nodes().wait_until(|nodes| (nodes.list_records(&()).len() == 3).then_some(())).await;
    Ok((context, client))
}

#[tokio::main]
async fn main() -> Result<()> {
    let directory = tempfile::TempDir::new()?;
    let (context, client) = start_servers(directory.path()).await?;
    measure_fdatasync(directory.path(), 1);
    measure_fdatasync(directory.path(), 3);
    let mut writers = Vec::new();
    for _ in 0..IDLE_WRITER_COUNT {
        writers.push(Writer::create(&context, &client).await?);
    }
    let cpu_time = read_cpu_time();
    tokio::time::sleep(Duration::from_secs(2)).await;
    println!(
        "{IDLE_WRITER_COUNT} idle writers and their servers: {:.2} cores",
        (read_cpu_time() - cpu_time).as_secs_f64() / 2.0
    );
    measure_commits(&mut writers[..64]);
    writers.truncate(1);
    measure_commits(&mut writers);

    let mut samples = Vec::new();
    for _ in 0..100 {
        let time = writers[0].encoder.get_position().commit_time - Duration::from_millis(rand::random_range(1..500));
        let started_at = Instant::now();
        client.resolve_time(writers[0].branch, time).await?;
        samples.push(started_at.elapsed());
    }
    print_latencies("time to LSN, journal", samples);
    measure_history(&context, &client).await
}
