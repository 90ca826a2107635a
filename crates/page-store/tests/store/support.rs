//! A materializer, and clusters of nodes on shared in-memory services.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use branchline_page_store::memory_registry::MemoryRegistry;
use branchline_page_store::{
    Branch, CachedRead, Config, Damage, KeyRange, Materializer, PageStore, ReadClass, Shard, Value, ValueKind,
    WriteBatch,
};
use branchline_types::{
    BranchId, DatabaseId, Error, ForkPoint, Key, KeyKind, LogPosition, Lsn, Result, ShardFilter, ShardId,
};
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectMeta, ObjectStore};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::link::{Link, LinkedObjects, LinkedRegistry};

pub const DATABASE: DatabaseId = DatabaseId(1);
pub const ROOT: BranchId = BranchId::new(DATABASE, 0);
pub const DUPLICATED_RELATION: u32 = 1000;
pub const MALFORMED_DELTA: &[u8] = b"malformed delta";

pub const fn build_key(relation: u32, block: u32) -> Key {
    Key { kind: KeyKind::RELATION_PAGE, tablespace: 1663, database: 5, relation, fork: 0, block }
}

pub fn build_fork_point(branch: BranchId, lsn: Lsn) -> ForkPoint {
    ForkPoint { branch, position: LogPosition { lsn, ..LogPosition::default() } }
}

thread_local! {
    pub static APPLIED_DELTA_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// A delta replaces the first eight bytes with a hash of all inputs, so any lost, repeated or reordered change shows.
/// The fixtures depend on this function.
pub struct HashingMaterializer(pub ShardFilter);

impl Materializer for HashingMaterializer {
    fn apply_delta(&self, key: &Key, lsn: Lsn, delta: &[u8], value: &mut Vec<u8>) -> Result<()> {
        if delta == MALFORMED_DELTA {
            return Err(Error::corruption("malformed delta"));
        }
        APPLIED_DELTA_COUNT.set(APPLIED_DELTA_COUNT.get() + 1);
        value.resize(value.len().max(8), 0);
        let inputs =
            [&key.relation.to_le_bytes()[..], &key.block.to_le_bytes(), &lsn.0.to_le_bytes(), delta, &value[..8]];
        let hash = crc_fast::crc64_nvme(&inputs.concat());
        value[..8].copy_from_slice(&hash.to_le_bytes());
        Ok(())
    }

    fn get_duplicated_ranges(&self) -> &[KeyRange] {
        const { &[KeyRange { first: build_key(DUPLICATED_RELATION, 0), last: build_key(DUPLICATED_RELATION, u32::MAX) }] }
    }

    fn is_key_owned(&self, key: &Key) -> bool {
        self.0.contains_page(key)
    }
}

#[derive(Default)]
pub struct Cluster {
    pub objects: Arc<InMemory>,
    pub registry: MemoryRegistry,
}

/// A page server with empty caches that owns one generation of one shard.
pub struct Node {
    pub link: Arc<Link>,
    pub store: PageStore,
    pub shard: Shard,
    /// It shares the owner's caches and link.
    pub replica: Shard,
    pub directory: TempDir,
}

impl Cluster {
    /// Fences the shard's previous node.
    pub fn start_node(&self, config: &Config, id: ShardId, filter: ShardFilter, seed: u64) -> Node {
        let link = Link::new(seed);
        let objects = Arc::new(LinkedObjects(link.clone(), self.objects.clone()));
        let directory = TempDir::new().unwrap();
        let store = PageStore::open(config.clone(), directory.path(), objects).unwrap();
        let (generation, registry) = self.registry.assign_shard(id);
        let registry = Arc::new(LinkedRegistry(link.clone(), registry));
        let shard = store.open_shard(id, generation, registry.clone(), Arc::new(HashingMaterializer(filter)));
        let replica = store.open_replica(id, generation, registry, Arc::new(HashingMaterializer(filter)));
        Node { link, store, shard, replica, directory }
    }

    /// Starts a new owner of the only shard, and opens the root branch.
    pub async fn start_root(&self, config: &Config) -> (Node, Branch) {
        let node = self.start_node(config, ShardId(0), ShardFilter::ALL, 0);
        let root = node.shard.open_branch(ROOT, &[]).await.unwrap();
        (node, root)
    }

    pub async fn count_layer_bytes(&self, branch: BranchId) -> u64 {
        self.list_objects(branch, "layer").await.iter().map(|object| object.size).sum()
    }

    /// Does nothing unless `path` is a directory's.
    pub async fn delete_directory_copy(&self, path: &object_store::path::Path) {
        object_store::ObjectStoreExt::delete(&*self.objects, &format!("{path}-copy").into()).await.unwrap();
    }

    pub async fn list_objects(&self, branch: BranchId, extension: &str) -> Vec<ObjectMeta> {
        let objects: Vec<_> = self.objects.list(Some(&branch.get_object_prefix().into())).try_collect().await.unwrap();
        objects.into_iter().filter(|object| object.location.extension() == Some(extension)).collect()
    }
}

/// Writes one change per block of relation 1, each at its own LSN, and returns the last LSN. The payloads do not compress.
pub fn write_blocks(branch: &Branch, blocks: Range<u32>, kind: ValueKind, byte_count: usize) -> Lsn {
    let mut batch = WriteBatch::default();
    let mut lsn = branch.get_last_lsn();
    for block in blocks {
        lsn += 1;
        let mut bytes = vec![0; byte_count];
        SmallRng::seed_from_u64(lsn.0).fill_bytes(&mut bytes);
        batch.put_value(build_key(1, block), lsn, kind, &bytes);
    }
    branch.write_batch(&batch, lsn).unwrap();
    lsn
}

pub async fn flush_blocks(branch: &Branch, blocks: Range<u32>, kind: ValueKind, byte_count: usize) -> Lsn {
    let lsn = write_blocks(branch, blocks, kind, byte_count);
    branch.flush_changes().await.unwrap();
    lsn
}

pub async fn read_blocks(branch: &Branch, blocks: Range<u32>, lsn: Lsn) -> Result<Vec<Option<Value>>> {
    branch.read_values(&Vec::from_iter(blocks.map(|block| build_key(1, block))), lsn, ReadClass::Demand).await
}

pub async fn list_damages(branch: &Branch) -> Vec<Damage> {
    branch.verify_layers().await.unwrap();
    branch.find_damage().await.unwrap()
}

pub fn is_block_cached(branch: &Branch, block: u32, lsn: Lsn) -> bool {
    let mut reader = branch.create_cached_reader(ReadClass::Demand);
    reader.read_value(&build_key(1, block), lsn, &mut Vec::new()) != Ok(CachedRead::NotCached)
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), wait).await.unwrap_or_else(|_| panic!("timed out: {description}"));
}
