//! Measures the page store alone, with real redo, on recorded WAL of the order workload and an in-memory object store.
//! `benchmarks/page-store.sh` shows how to run it.

mod recording;
mod replay;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_page_store::memory_registry::MemoryRegistry;
use branchline_page_store::{Branch, CachedRead, CleanupEffort, Config, PageStore, ReadClass, Shard};
use branchline_types::{BranchId, DatabaseId, ForkPoint, Key, LogPosition, Lsn, Result, ShardId};
use clap::Parser;
use object_store::memory::InMemory;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use self::recording::{Recording, open_recording, record_workload};
use self::replay::{Redo, Replay};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DATABASE: DatabaseId = DatabaseId(1);
const READ_COUNT: usize = 100_000;

#[derive(Parser)]
struct Arguments {
    /// Directory of the recording.
    directory: PathBuf,
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    config: Config,
    /// A small value gives a short recording as many tiers as a long history has.
    #[arg(long, default_value_t = Config::default().tuning.memory_layer_bytes >> 20)]
    memory_layer_mb: usize,
    #[arg(long, default_value_t = Config::default().tuning.image_threshold_bytes)]
    image_threshold_bytes: usize,
    #[arg(long, default_value_t = Config::default().tuning.block_bytes)]
    block_bytes: usize,
    #[arg(long, default_value_t = Config::default().tuning.fan_in)]
    fan_in: usize,
    #[arg(long, default_value_t = Config::default().tuning.job_bytes >> 20)]
    job_mb: usize,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Makes the recording.
    Record { database_mb: u64, wal_mb: u64 },
    /// Measures ingest, and reads at the head and throughout history.
    Speed,
    /// Measures reads at branch depths 1 and 100.
    Depth,
    /// Measures bytes written and stored, with cleanup. It starts once the retained history is full.
    Amplification { retained_wal_mb: u64 },
}

struct Measurement {
    store: PageStore,
    shard: Shard,
    root: Branch,
    recording: Recording,
    replay: Replay,
    random: SmallRng,
}

#[tokio::main]
async fn main() -> Result<()> {
    let mut arguments = Arguments::parse();
    if let Command::Record { database_mb, wal_mb } = arguments.command {
        return record_workload(&arguments.directory, database_mb << 20, wal_mb << 20).await;
    }
    let tuning = &mut arguments.config.tuning;
    (tuning.memory_layer_bytes, tuning.layer_bytes) =
        (arguments.memory_layer_mb << 20, arguments.memory_layer_mb << 19);
    tuning.job_bytes = arguments.job_mb << 20;
    tuning.image_threshold_bytes = arguments.image_threshold_bytes;
    (tuning.block_bytes, tuning.fan_in) = (arguments.block_bytes, arguments.fan_in);
    let store = PageStore::open(arguments.config, &std::env::temp_dir(), Arc::new(InMemory::new()))?;
    let (generation, registry) = MemoryRegistry::default().assign_shard(ShardId(0));
    let shard = store.open_shard(ShardId(0), generation, registry, Arc::new(Redo));
    let root = shard.open_branch(BranchId::new(DATABASE, 0), &[]).await?;
    let (recording, wal) = open_recording(&arguments.directory)?;
    let replay = Replay::new(wal, recording.start_lsn);
    let mut measurement = Measurement { store, shard, root, recording, replay, random: SmallRng::seed_from_u64(0) };

    let report = measurement.ingest_until(measurement.recording.load_end_lsn).await?;
    measurement.root.clean_history(measurement.recording.load_end_lsn, &[], CleanupEffort::Full).await?;
    match arguments.command {
        Command::Depth => measurement.measure_depth().await,
        Command::Amplification { retained_wal_mb } => measurement.measure_amplification(retained_wal_mb << 20).await,
        _ => {
            println!("load: {report}");
            measurement.measure_speed().await
        }
    }
}

/// Includes all threads. The tick is `USER_HZ`, which is 100 on Linux.
fn get_process_cpu_time() -> Duration {
    let statistics = std::fs::read_to_string("/proc/self/stat").expect("procfs is mounted");
    let ticks = statistics.split(' ').skip(13).take(2).map(|field| field.parse::<u64>().expect("utime and stime"));
    Duration::from_millis(10 * ticks.sum::<u64>())
}

/// Returns the mean time per read.
async fn time_reads(branch: &Branch, requests: &[(Key, Lsn)]) -> Result<Duration> {
    let mut value = Vec::new();
    let start = Instant::now();
    for (key, lsn) in requests {
        if branch.create_cached_reader(ReadClass::Demand).read_value(key, *lsn, &mut value)? == CachedRead::NotCached {
            branch.read_value(key, *lsn).await?;
        }
    }
    Ok(start.elapsed() / requests.len() as u32)
}

/// A replay is far faster than the workload, so without this it would outrun compaction.
async fn wait_for_merges(branch: &Branch) {
    let mut idle_count = 0;
    while idle_count < 2 {
        tokio::time::sleep(Duration::from_millis(5)).await;
        idle_count = if branch.get_statistics().merging_run_count == 0 { idle_count + 1 } else { 0 };
    }
}

impl Measurement {
    /// Returns a report of the rate until the changes are durable.
    async fn ingest_until(&mut self, end_lsn: Lsn) -> Result<String> {
        let wal_bytes = end_lsn - self.root.get_last_lsn().max(self.recording.start_lsn);
        let start = Instant::now();
        let start_cpu = get_process_cpu_time();
        (self.replay.change_count, self.replay.write_duration, self.replay.samples) = Default::default();
        self.replay.ingest_until(&self.root, end_lsn).await?;
        self.root.flush_changes().await?;
        let change_count = self.replay.change_count as u32;
        Ok(format!(
            "{:.0} MB/s of WAL; per change of {} bytes, {:.2?} in write_batch, {:.2?} CPU",
            wal_bytes as f64 / 1e6 / start.elapsed().as_secs_f64(),
            wal_bytes / u64::from(change_count),
            self.replay.write_duration / change_count,
            (get_process_cpu_time() - start_cpu) / change_count
        ))
    }

    fn choose_changes(&mut self) -> Vec<(Key, Lsn)> {
        self.replay.samples.sample(&mut self.random, READ_COUNT).copied().collect()
    }

    async fn measure_speed(&mut self) -> Result<()> {
        println!("traffic: {}", self.ingest_until(self.recording.traffic_end_lsn).await?);
        wait_for_merges(&self.root).await;
        let statistics = self.root.get_statistics();
        let last_lsn = self.root.get_last_lsn();
        let historical = self.choose_changes();
        let mut latest = self.choose_changes();
        latest.iter_mut().for_each(|(_, lsn)| *lsn = last_lsn);
        println!(
            "{} runs, {} MB; read at any LSN {:.1?}, at the head {:.1?}, repeated {:.1?}",
            statistics.run_count,
            statistics.stored_bytes >> 20,
            time_reads(&self.root, &historical).await?,
            time_reads(&self.root, &latest).await?,
            time_reads(&self.root, &latest[..READ_COUNT / 10].repeat(10)).await?
        );
        for &(update_count, relation, first_lsn, last_lsn) in &self.recording.updated_tables {
            self.replay.ingest_until(&self.root, last_lsn).await?;
            let key = Key { relation, fork: 0, block: 0, ..latest[0].0 };
            let choose_request = |_| (key, Lsn(self.random.random_range(first_lsn.0..=last_lsn.0)));
            let requests = Vec::from_iter((0..READ_COUNT).map(choose_request));
            let memory_duration = time_reads(&self.root, &requests).await?;
            self.root.flush_changes().await?;
            let run_duration = time_reads(&self.root, &requests).await?;
            println!("{update_count} updates: {memory_duration:.1?} in memory, {run_duration:.1?} in a run");
        }
        Ok(())
    }

    /// Each branch of the chain takes about 100 transactions.
    async fn measure_depth(&mut self) -> Result<()> {
        const BRANCH_WAL_BYTES: u64 = 200_000;
        self.ingest_until(Lsn(self.recording.traffic_end_lsn.0 - 100 * BRANCH_WAL_BYTES)).await?;
        wait_for_merges(&self.root).await;
        let mut branches = vec![self.root.clone()];
        let mut ancestry = Vec::new();
        for depth in 0..100 {
            let position = LogPosition { lsn: branches[depth].get_last_lsn(), ..LogPosition::default() };
            ancestry.insert(0, ForkPoint { branch: BranchId::new(DATABASE, depth as u64), position });
            let branch = self.shard.open_branch(BranchId::new(DATABASE, depth as u64 + 1), &ancestry).await?;
            self.replay.ingest_until(&branch, position.lsn + BRANCH_WAL_BYTES).await?;
            branch.flush_changes().await?;
            branches.push(branch);
        }
        let mut durations = [Duration::ZERO; 2];
        for round_index in 0..100 {
            let branch = &branches[[1, 100][round_index % 2]];
            let mut requests = self.choose_changes();
            requests.truncate(READ_COUNT / 50);
            requests.iter_mut().for_each(|(_, lsn)| *lsn = branch.get_last_lsn());
            durations[round_index % 2] += time_reads(branch, &requests).await? / 50;
        }
        println!("read at depth 1 {:.1?}, at depth 100 {:.1?}", durations[0], durations[1]);
        Ok(())
    }

    async fn measure_amplification(&mut self, retained_bytes: u64) -> Result<()> {
        const STEP_BYTES: u64 = 8 << 20;
        let Recording { load_end_lsn, traffic_end_lsn, .. } = self.recording;
        let root = &self.root;
        let written_bytes = &self.store.get_metrics().object_written_bytes;
        let base_bytes = root.get_statistics().stored_bytes;
        let first_lsn = load_end_lsn + retained_bytes;
        self.replay.ingest_until(root, first_lsn).await?;
        wait_for_merges(root).await;
        let earlier_bytes = written_bytes.get();
        let mut max_level_count = 0;
        for lsn in (first_lsn.0..traffic_end_lsn.0).step_by(STEP_BYTES as usize) {
            self.replay.ingest_until(root, Lsn(lsn)).await?;
            wait_for_merges(root).await;
            root.clean_history(Lsn(lsn - retained_bytes), &[], CleanupEffort::Economical).await?;
            max_level_count = max_level_count.max(root.get_statistics().level_count);
        }
        let amplification = (written_bytes.get() - earlier_bytes) as f64 / (traffic_end_lsn - first_lsn) as f64;
        let stored_mb = root.get_statistics().stored_bytes >> 20;
        let reused_mb = self.store.get_metrics().reused_layer_bytes.get() >> 20;
        root.clean_history(root.get_last_lsn(), &[], CleanupEffort::Full).await?;
        println!(
            "{amplification:.3} bytes written per WAL byte, at most {max_level_count} levels; MB stored: {} at first, \
             {stored_mb} at the end, {} without history; {reused_mb} MB reused",
            base_bytes >> 20,
            root.get_statistics().stored_bytes >> 20
        );
        Ok(())
    }
}
