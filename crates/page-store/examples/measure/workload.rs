//! Pages and deltas that are half random bytes, and skewed keys.

use std::sync::Arc;

use branchline_page_store::memory_registry::MemoryRegistry;
use branchline_page_store::{Branch, Config, Materializer, PageStore, Shard, ValueKind, WriteBatch};
use branchline_types::{BranchId, DatabaseId, Key, KeyKind, Lsn, PAGE_SIZE, Result, ShardId};
use object_store::memory::InMemory;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

pub const ROOT: BranchId = BranchId::new(DatabaseId(1), 0);
const RELATION_COUNT: u32 = 16;
const DELTA_BYTES: usize = 56;
/// A delta with its record header and block reference.
const WAL_BYTES_PER_DELTA: u64 = DELTA_BYTES as u64 + 40;
const BATCH_DELTA_COUNT: u64 = 1000;
const POOL_BYTES: usize = 8 << 20;

pub fn build_key(page: u32) -> Key {
    let (relation, block) = (page / 1024 % RELATION_COUNT, page / 1024 / RELATION_COUNT * 1024 + page % 1024);
    Key { kind: KeyKind::RELATION_PAGE, tablespace: 1663, database: 5, relation, fork: 0, block }
}

/// Copies a delta to an offset that depends on its LSN.
struct Patcher;

impl Materializer for Patcher {
    fn apply_delta(&self, _: &Key, lsn: Lsn, delta: &[u8], value: &mut Vec<u8>) -> Result<()> {
        value.resize(PAGE_SIZE, 0);
        value[lsn.0 as usize % (PAGE_SIZE - DELTA_BYTES)..][..DELTA_BYTES].copy_from_slice(delta);
        Ok(())
    }

    fn is_key_owned(&self, _: &Key) -> bool {
        true
    }
}

pub struct Fixture {
    pub store: PageStore,
    pub shard: Shard,
    pub root: Branch,
}

impl Fixture {
    pub async fn open_fixture(config: Config) -> Result<Self> {
        let store = PageStore::open(config, &std::env::temp_dir(), Arc::new(InMemory::new()))?;
        let (generation, registry) = MemoryRegistry::default().assign_shard(ShardId(0));
        let shard = store.open_shard(ShardId(0), generation, registry, Arc::new(Patcher));
        Ok(Self { root: shard.open_branch(ROOT, &[]).await?, store, shard })
    }
}

pub struct Workload {
    pub page_count: u32,
    pub random: SmallRng,
    byte_pool: Vec<u8>,
    pool_offset: usize,
}

impl Workload {
    pub fn new(page_count: u32) -> Self {
        let mut random = SmallRng::seed_from_u64(0);
        let byte_pool =
            (0..POOL_BYTES).map(|index| if index % 56 < 28 { random.random() } else { (index % 56) as u8 }).collect();
        Self { page_count, random, byte_pool, pool_offset: 0 }
    }

    pub fn generate_bytes(&mut self, length: usize) -> &[u8] {
        self.pool_offset = (self.pool_offset + length) % (POOL_BYTES - PAGE_SIZE);
        &self.byte_pool[self.pool_offset..][..length]
    }

    /// The hottest 1% of the pages get 46% of the choices, and are scattered over the key space.
    pub fn choose_key(&mut self) -> Key {
        let rank = (self.random.random::<f64>().powi(6) * f64::from(self.page_count)) as u64;
        build_key((rank * 2_654_435_761 % u64::from(self.page_count)) as u32)
    }

    pub async fn load_pages(&mut self, branch: &Branch) -> Result<()> {
        let load = branch.begin_bulk_load(Lsn(1));
        let mut writer = load.create_writer();
        let mut keys: Vec<_> = (0..self.page_count).map(build_key).collect();
        keys.sort();
        for key in keys {
            writer.put_image(key, self.generate_bytes(PAGE_SIZE)).await?;
        }
        writer.finish_writing().await?;
        load.commit_load().await
    }

    /// Returns the number of deltas.
    pub async fn ingest_updates(&mut self, branch: &Branch, wal_bytes: u64) -> Result<u64> {
        let delta_count = wal_bytes / WAL_BYTES_PER_DELTA;
        self.ingest_deltas(branch, delta_count, Self::choose_key).await.map(|()| delta_count)
    }

    pub async fn ingest_deltas(
        &mut self,
        branch: &Branch,
        delta_count: u64,
        choose_key: impl Fn(&mut Self) -> Key,
    ) -> Result<()> {
        let (mut batch, mut lsn) = (WriteBatch::default(), branch.get_last_lsn());
        for remaining_count in (0..delta_count).rev() {
            lsn += WAL_BYTES_PER_DELTA;
            batch.put_value(choose_key(self), lsn, ValueKind::Delta, self.generate_bytes(DELTA_BYTES));
            if remaining_count.is_multiple_of(BATCH_DELTA_COUNT) {
                branch.wait_for_capacity().await?;
                branch.write_batch(&batch, lsn)?;
                batch.clear();
            }
        }
        Ok(())
    }
}
