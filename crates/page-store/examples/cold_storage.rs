//! Measures folds that crashes interrupt, and reads with empty caches, on 512 MB of pages that do not compress.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use branchline_page_store::memory_registry::MemoryRegistry;
use branchline_page_store::{
    Branch, CleanupEffort, Config, Materializer, PageStore, ReadClass, Shard, ValueKind, WriteBatch,
};
use branchline_types::{BranchId, DatabaseId, Key, KeyKind, Lsn, PAGE_SIZE, ShardId};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};

const BRANCH: BranchId = BranchId::new(DatabaseId(1), 0);
const BLOCK_COUNT: u32 = 65_536;
/// Room for all indexes, and for no layer.
const INDEX_BYTES: u64 = 1 << 20;
const LATENCY: Duration = Duration::from_millis(30);
/// A compute keeps 8 MB of a scan in flight.
const SCAN_BATCH_BLOCKS: u32 = 128;
const SCAN_BATCH_COUNT: usize = 8;

struct PrefixWriter;

impl Materializer for PrefixWriter {
    fn apply_delta(&self, _: &Key, _: Lsn, delta: &[u8], value: &mut Vec<u8>) -> branchline_types::Result<()> {
        value[..delta.len()].copy_from_slice(delta);
        Ok(())
    }

    fn is_key_owned(&self, _: &Key) -> bool {
        true
    }
}

fn build_key(block: u32) -> Key {
    Key { kind: KeyKind::RELATION_PAGE, tablespace: 1, database: 1, relation: 1, fork: 0, block }
}

/// Layers and jobs have 1/64 of their default sizes.
fn build_config(disk_cache_mb: u64, job_count: usize) -> Config {
    let mut config = Config { disk_cache_mb, upload_mb_per_second: 0, ..Config::default() };
    let tuning = &mut config.tuning;
    (tuning.layer_bytes, tuning.job_bytes, tuning.job_count) = (1 << 20, 16 << 20, Some(job_count));
    config
}

#[derive(Default)]
struct Database {
    objects: Arc<InMemory>,
    registry: MemoryRegistry,
}

struct Owner {
    store: PageStore,
    branch: Branch,
    _shard: Shard,
    _directory: tempfile::TempDir,
}

impl Database {
    /// Each page has a random image, and a delta that writes its block number.
    async fn create_database() -> Result<Self> {
        let database = Self::default();
        let owner = database.start_owner(build_config(0, 1)).await?;
        for (lsn, index) in (1..).map(Lsn).zip(0..2 * BLOCK_COUNT) {
            let (mut batch, key) = (WriteBatch::default(), build_key(index % BLOCK_COUNT));
            match index < BLOCK_COUNT {
                true => batch.put_value(key, lsn, ValueKind::Image, &rand::random::<[u8; PAGE_SIZE]>()),
                false => batch.put_value(key, lsn, ValueKind::Delta, &key.block.to_le_bytes()),
            }
            owner.branch.wait_for_capacity().await?;
            owner.branch.write_batch(&batch, lsn)?;
        }
        owner.branch.flush_changes().await?;
        Ok(database)
    }

    async fn preload_owner(&self, config: Config, preload_bytes: u64) -> Result<Owner> {
        let pointer = self.registry.assign_shard(ShardId(0)).1.load_manifest(BRANCH).await?.context("no manifest")?;
        let owner = self.start_owner(config).await?;
        owner.store.preload_layers(BRANCH, &pointer, preload_bytes).await?;
        // As in a page server, the first orphan scan loads the directories.
        owner.branch.remove_orphans().await?;
        Ok(owner)
    }

    async fn start_owner(&self, config: Config) -> Result<Owner> {
        let latency = ThrottleConfig { wait_get_per_call: LATENCY, wait_put_per_call: LATENCY, ..Default::default() };
        let directory = tempfile::tempdir()?;
        let store =
            PageStore::open(config, directory.path(), Arc::new(ThrottledStore::new(self.objects.clone(), latency)))?;
        let (generation, registry) = self.registry.assign_shard(ShardId(0));
        let shard = store.open_shard(ShardId(0), generation, registry, Arc::new(PrefixWriter));
        Ok(Owner { branch: shard.open_branch(BRANCH, &[]).await?, store, _shard: shard, _directory: directory })
    }
}

async fn verify_blocks(branch: Branch, first_block: u32, block_count: u32, class: ReadClass) -> Result<()> {
    let keys = Vec::from_iter((first_block..first_block + block_count).map(build_key));
    for (key, value) in keys.iter().zip(branch.read_values(&keys, branch.get_last_lsn(), class).await?) {
        ensure!(value.is_some_and(|value| value.bytes.starts_with(&key.block.to_le_bytes())), "{key:?} is wrong");
    }
    Ok(())
}

async fn measure_fold(job_count: usize, crash_interval: Duration) -> Result<()> {
    let database = Database::create_database().await?;
    let (start_time, mut read_bytes, mut written_bytes) = (Instant::now(), 0, 0);
    for crash_count in 0.. {
        let Owner { store, branch, .. } = &database.start_owner(build_config(0, job_count)).await?;
        let fold = branch.clean_history(branch.get_last_lsn(), &[], CleanupEffort::Full);
        let result = tokio::time::timeout(crash_interval.mul_f64(rand::random_range(0.5..1.5)), fold).await;
        read_bytes += store.get_metrics().object_read_bytes.get();
        written_bytes += store.get_metrics().object_written_bytes.get();
        if let Ok(result) = result {
            let (read_mb, written_mb, duration) = (read_bytes >> 20, written_bytes >> 20, start_time.elapsed());
            println!(
                "fold, {job_count} jobs, {crash_count} crashes: {read_mb} MB read, {written_mb} written, {duration:.1?}"
            );
            result?;
            return verify_blocks(branch.clone(), 0, BLOCK_COUNT, ReadClass::Background).await;
        }
    }
    Ok(())
}

async fn measure_point_reads(database: &Database, preload_bytes: u64) -> Result<()> {
    const READ_COUNT: u32 = 50;
    let owner = database.preload_owner(Config { memory_cache_mb: 0, ..build_config(1024, 1) }, preload_bytes).await?;
    let start_time = Instant::now();
    for _ in 0..READ_COUNT {
        verify_blocks(owner.branch.clone(), rand::random_range(0..BLOCK_COUNT), 1, ReadClass::Demand).await?;
    }
    let round_count = owner.store.get_metrics().fetch_rounds.get() as f64 / f64::from(READ_COUNT);
    let duration = start_time.elapsed() / READ_COUNT;
    println!("point read after a preload of {preload_bytes} bytes: {round_count:.2} rounds, {duration:.0?}");
    Ok(())
}

async fn measure_scan(database: &Database, disk_cache_mb: u64) -> Result<()> {
    let owner = database.preload_owner(build_config(disk_cache_mb, 1), INDEX_BYTES).await?;
    let start_time = Instant::now();
    let read_batch =
        |block| tokio::spawn(verify_blocks(owner.branch.clone(), block, SCAN_BATCH_BLOCKS, ReadClass::Scan));
    let reads = stream::iter((0..BLOCK_COUNT).step_by(SCAN_BATCH_BLOCKS as usize)).map(read_batch);
    reads.buffered(SCAN_BATCH_COUNT).map(|result| result?).try_collect::<()>().await?;
    let rate = f64::from(BLOCK_COUNT) * PAGE_SIZE as f64 / 1e6 / start_time.elapsed().as_secs_f64();
    let read_mb = owner.store.get_metrics().object_read_bytes.get() >> 20;
    println!("scan with disk_cache_mb={disk_cache_mb}: {rate:.0} MB/s, {read_mb} MB read");
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let database = Database::create_database().await?;
    for _ in 0..3 {
        measure_point_reads(&database, 0).await?;
        measure_point_reads(&database, INDEX_BYTES).await?;
        // Without a disk cache, nothing is read ahead.
        measure_scan(&database, 0).await?;
        measure_scan(&database, 1024).await?;
    }
    for job_count in [1, 4] {
        measure_fold(job_count, Duration::from_hours(1)).await?;
        measure_fold(job_count, Duration::from_secs(2) / job_count as u32).await?;
    }
    Ok(())
}
