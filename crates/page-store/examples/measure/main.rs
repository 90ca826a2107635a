//! Measures the page store alone, on an in-memory object store, with a synthetic workload.
//!
//! ```text
//! cargo run --release -p branchline-page-store --example measure -- --help
//! ```

mod workload;

use std::time::{Duration, Instant};

use branchline_page_store::{Branch, CachedRead, CleanupEffort, Config, ValueKind, WriteBatch};
use branchline_types::{BranchId, ForkPoint, Key, LogPosition, Lsn, PAGE_SIZE, Result};
use clap::Parser;
use rand::RngExt;

use self::workload::{Fixture, ROOT, Workload, build_key};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    measurement: Measurement,
    #[command(flatten)]
    config: Config,
    #[arg(long, default_value_t = 1000)]
    database_mb: u32,
    /// WAL to ingest. A delta counts as its length plus the record and block headers.
    #[arg(long, default_value_t = 2000)]
    wal_mb: u64,
    #[arg(long, default_value_t = 131_072)]
    memory_layer_kb: usize,
    #[arg(long, default_value_t = 8192)]
    image_threshold_bytes: usize,
    #[arg(long, default_value_t = 16_384)]
    block_bytes: usize,
    #[arg(long, default_value_t = 8)]
    fan_in: usize,
}

#[derive(clap::Subcommand)]
enum Measurement {
    /// Ingest of skewed small deltas, then cached reads at the head and throughout history.
    Updates,
    /// Ingest of whole new pages, as from COPY.
    Pages,
    /// Reads of a page with 10 updates and of one with 100,000.
    Chains,
    /// Reads at branch depths 1 and 100.
    Depth,
    /// Bytes written and stored per WAL byte in the second half of the run, with cleanup.
    Amplification {
        #[arg(long)]
        retained_wal_mb: u64,
    },
}

#[tokio::main]
async fn main() -> Result<()> {
    let mut arguments = Arguments::parse();
    let tuning = &mut arguments.config.tuning;
    tuning.memory_layer_bytes = arguments.memory_layer_kb << 10;
    tuning.layer_bytes = tuning.memory_layer_bytes / 2;
    tuning.image_threshold_bytes = arguments.image_threshold_bytes;
    (tuning.block_bytes, tuning.fan_in) = (arguments.block_bytes, arguments.fan_in);
    let fixture = Fixture::open_fixture(arguments.config).await?;
    let mut workload = Workload::new(arguments.database_mb * 128);
    workload.load_pages(&fixture.root).await?;
    let wal_bytes = arguments.wal_mb << 20;
    match arguments.measurement {
        Measurement::Updates => measure_updates(&fixture, &mut workload, wal_bytes).await,
        Measurement::Pages => measure_pages(&fixture, &mut workload, wal_bytes).await,
        Measurement::Chains => measure_chains(&fixture, &mut workload).await,
        Measurement::Depth => measure_depth(&fixture, &mut workload).await,
        Measurement::Amplification { retained_wal_mb } => {
            measure_amplification(&fixture, &mut workload, wal_bytes, retained_wal_mb << 20).await
        }
    }
}

/// Prints the time per read of the requests. It makes two passes, so that the second shows the warmest case.
async fn time_reads(label: &str, branch: &Branch, requests: Vec<(Key, Lsn)>) -> Result<()> {
    let mut value = Vec::new();
    let mut durations = Vec::new();
    for _ in 0..2 {
        let start = Instant::now();
        for (key, lsn) in &requests {
            if branch.read_cached_value(key, *lsn, &mut value)? == CachedRead::NotCached {
                value = branch.read_value(key, *lsn).await?.expect("every page exists").bytes;
            }
            assert_eq!(value.len(), PAGE_SIZE);
        }
        durations.push(start.elapsed() / requests.len() as u32);
    }
    println!("{label}: first pass {:.2?}, second pass {:.2?}", durations[0], durations[1]);
    Ok(())
}

/// Includes all threads. The tick is `USER_HZ`, which is 100 on Linux.
fn get_process_cpu_time() -> Duration {
    let statistics = std::fs::read_to_string("/proc/self/stat").expect("procfs is mounted");
    let ticks = statistics.split(' ').skip(13).take(2).map(|field| field.parse::<u64>().expect("utime and stime"));
    Duration::from_millis(10 * ticks.sum::<u64>())
}

async fn measure_updates(fixture: &Fixture, workload: &mut Workload, wal_bytes: u64) -> Result<()> {
    let (root, first_lsn) = (&fixture.root, fixture.root.get_last_lsn());
    let (start, start_cpu) = (Instant::now(), get_process_cpu_time());
    let delta_count = workload.ingest_updates(root, wal_bytes).await? as f64;
    let (seconds, cpu_seconds) = (start.elapsed().as_secs_f64(), (get_process_cpu_time() - start_cpu).as_secs_f64());
    println!(
        "ingest: {:.2} million deltas/s, {:.0} ns of CPU each with flushes and compaction, {} waits, {:?}",
        delta_count / seconds / 1e6,
        cpu_seconds / delta_count * 1e9,
        fixture.store.get_metrics().backpressure_waits.get(),
        root.get_statistics()
    );
    let last_lsn = root.get_last_lsn();
    time_reads("skewed keys, head", root, (0..200_000).map(|_| (workload.choose_key(), last_lsn)).collect()).await?;
    let choose_request = |_| (workload.choose_key(), Lsn(workload.random.random_range(first_lsn.0..=last_lsn.0)));
    time_reads("skewed keys, any LSN", root, (0..200_000).map(choose_request).collect()).await?;
    time_reads("scan, head", root, (0..workload.page_count).map(|page| (build_key(page), last_lsn)).collect()).await
}

async fn measure_pages(fixture: &Fixture, workload: &mut Workload, wal_bytes: u64) -> Result<()> {
    let (start, start_cpu) = (Instant::now(), get_process_cpu_time());
    let (mut batch, mut lsn) = (WriteBatch::default(), fixture.root.get_last_lsn());
    for page in (workload.page_count..).take(wal_bytes as usize / PAGE_SIZE) {
        lsn += PAGE_SIZE as u64;
        batch.put_value(build_key(page), lsn, ValueKind::Image, workload.generate_bytes(PAGE_SIZE));
        if page % 64 == 0 {
            fixture.root.wait_for_capacity().await?;
            fixture.root.write_batch(&batch, lsn)?;
            batch.clear();
        }
    }
    fixture.root.flush_changes().await?;
    let rate = wal_bytes as f64 / 1e6 / start.elapsed().as_secs_f64();
    println!("ingest until durable: {rate:.0} MB/s, {:.2?} of CPU", get_process_cpu_time() - start_cpu);
    Ok(())
}

async fn measure_chains(fixture: &Fixture, workload: &mut Workload) -> Result<()> {
    let root = &fixture.root;
    let mut histories = Vec::new();
    for (page, update_count) in [(0, 10), (1, 100_000)] {
        let first_lsn = root.get_last_lsn();
        workload.ingest_deltas(root, update_count, |_| build_key(page)).await?;
        histories.push((page, update_count, first_lsn.0..=root.get_last_lsn().0));
    }
    for location in ["memory layer", "run"] {
        for (page, update_count, lsns) in &histories {
            let requests = (0..200_000).map(|_| (build_key(*page), Lsn(workload.random.random_range(lsns.clone()))));
            time_reads(&format!("{update_count} updates in a {location}, any LSN"), root, requests.collect()).await?;
        }
        root.flush_changes().await?;
    }
    Ok(())
}

async fn measure_depth(fixture: &Fixture, workload: &mut Workload) -> Result<()> {
    let (mut id, mut branch, mut ancestry) = (ROOT, fixture.root.clone(), Vec::new());
    workload.ingest_updates(&branch, 200 << 20).await?;
    let mut measured_branches = Vec::new();
    for depth in 1..=100 {
        branch.flush_changes().await?;
        let position = LogPosition { lsn: branch.get_last_lsn(), ..LogPosition::default() };
        ancestry.insert(0, ForkPoint { branch: id, position });
        id = BranchId::new(ROOT.get_database(), depth);
        branch = fixture.shard.open_branch(id, &ancestry).await?;
        workload.ingest_updates(&branch, 20_000).await?;
        measured_branches.extend([1, 100].contains(&depth).then(|| (depth, branch.clone())));
    }
    for _ in 0..3 {
        for (depth, branch) in &measured_branches {
            let requests = (0..200_000).map(|_| (workload.choose_key(), branch.get_last_lsn()));
            time_reads(&format!("depth {depth}"), branch, requests.collect()).await?;
        }
    }
    Ok(())
}

async fn measure_amplification(
    fixture: &Fixture,
    workload: &mut Workload,
    wal_bytes: u64,
    retained_bytes: u64,
) -> Result<()> {
    const STEP_COUNT: u64 = 200;
    let (root, written_bytes) = (&fixture.root, &fixture.store.get_metrics().object_written_bytes);
    let base_bytes = root.get_statistics().stored_bytes;
    let (mut first_half_bytes, mut max_stored_bytes, mut max_run_count) = (0, 0, 0);
    for step_index in 0..STEP_COUNT {
        if step_index == STEP_COUNT / 2 {
            (first_half_bytes, max_stored_bytes, max_run_count) = (written_bytes.get(), 0, 0);
        }
        workload.ingest_updates(root, wal_bytes / STEP_COUNT).await?;
        let statistics = root.get_statistics();
        (max_stored_bytes, max_run_count) =
            (max_stored_bytes.max(statistics.stored_bytes), max_run_count.max(statistics.run_count));
        root.clean_history(Lsn(root.get_last_lsn().0.saturating_sub(retained_bytes)), &[], CleanupEffort::Economical)
            .await?;
    }
    println!(
        "written per WAL byte {:.2}, base {} MB, most stored {} MB, most runs {max_run_count}",
        (written_bytes.get() - first_half_bytes) as f64 / (wal_bytes / 2) as f64,
        base_bytes >> 20,
        max_stored_bytes >> 20
    );
    Ok(())
}
