//! The resources that all shards of a node share.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use branchline_types::{Error, Generation, Result, ShardId};
use object_store::ObjectStore;
use object_store::local::LocalFileSystem;
use prometheus_client::registry::Registry;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::config::MEGABYTE;
use crate::format::section::Codec;
use crate::memory_budget::MemoryBudget;
use crate::preload::{MAX_CONCURRENT_LAYER_SELECTIONS, MAX_CONCURRENT_PRELOADS};
use crate::rewrite::{CostSketch, Pacer};
use crate::storage::Storage;
use crate::{Config, ManifestRegistry, Materializer, Metrics, Shard, Tuning};

/// A slot of the cost sketch has 4 bytes, so the sketch takes 1/64 of the memory-layer limit.
const MEMORY_BYTES_PER_SKETCH_SLOT: usize = 256;
/// Flushes mostly wait for the object store, so they are not limited to the core count.
const MAX_CONCURRENT_FLUSHES: usize = 32;
/// Paced jobs share one rate, so more of them would only add to the work that a crash discards.
const MAX_UNPUBLISHED_SECONDS: u64 = 60;
const MAX_CONCURRENT_PREFETCHES: usize = 64;
/// The layers that all jobs hold in memory while a slow object store receives them.
pub(crate) const MAX_UPLOAD_BYTES: usize = 256 << 20;

pub(crate) struct Node {
    pub tuning: Tuning,
    pub compaction_codec: Codec,
    pub storage: Arc<Storage>,
    pub memory_budget: Arc<MemoryBudget>,
    /// Replicas cannot flush, so they must not use up the memory of the node's own shards.
    pub replica_memory_budget: Arc<MemoryBudget>,
    pub cost_sketch: CostSketch,
    next_cache_id: AtomicU64,
    pub flush_permits: Semaphore,
    /// Branches that started together reach the age limit together, in all their shards.
    pub timed_flush_permits: Semaphore,
    /// The parallel jobs of one merge, with and without a backlog.
    pub max_job_count: usize,
    pub paced_job_count: usize,
    /// Merge jobs have two pools, so that those of old levels never delay those of recent ones.
    pub short_merge_permits: Semaphore,
    pub long_merge_permits: Semaphore,
    /// Flushes have their own, because they must not wait for the large layers of merges.
    pub flush_pacer: Pacer,
    pub merge_pacer: Pacer,
    pub upload_permits: Arc<Semaphore>,
    pub prefetch_permits: Arc<Semaphore>,
    pub preload_permits: Semaphore,
    pub layer_selection_permits: Semaphore,
}

impl Node {
    /// The permit counts the memory of an upload.
    pub async fn reserve_upload(&self, byte_count: usize) -> Result<OwnedSemaphorePermit> {
        let permits = self.upload_permits.clone().acquire_many_owned(byte_count.min(MAX_UPLOAD_BYTES) as u32);
        permits.await.map_err(Error::internal)
    }

    pub fn allocate_cache_id(&self) -> u64 {
        self.next_cache_id.fetch_add(1, Ordering::Relaxed)
    }
}

/// One node's caches, memory budget and background capacity. Clones share them.
#[derive(Clone)]
pub struct PageStore {
    pub(crate) node: Arc<Node>,
}

impl PageStore {
    /// Call it inside the Tokio runtime that is to run the background work. `cache_directory` is disposable.
    pub fn open(config: Config, cache_directory: &Path, objects: Arc<dyn ObjectStore>) -> Result<Self> {
        let storage = Storage::new(&config, cache_directory, objects)?;
        Self::from_storage(config, storage)
    }

    /// Like `open`, but the layers are unsynced files in `directory`, and need no disk cache.
    pub fn open_local(config: Config, directory: &Path) -> Result<Self> {
        let config = Config { disk_cache_mb: 0, spool_mb: Some(0), upload_mb_per_second: 0, ..config };
        let objects = Arc::new(LocalFileSystem::new_with_prefix(directory).map_err(Error::unavailable)?);
        let mut storage = Storage::new(&config, &directory.join("cache"), objects)?;
        storage.object_directory = Some(directory.to_owned());
        Self::from_storage(config, storage)
    }

    fn from_storage(config: Config, storage: Storage) -> Result<Self> {
        if config.memory_layer_limit_mb == 0 || config.tuning.fan_in < 2 {
            return Err(Error::invalid_input(format!(
                "memory_layer_limit_mb={} must be at least 1, and fan_in={} at least 2",
                config.memory_layer_limit_mb, config.tuning.fan_in
            )));
        }
        let memory_limit_bytes = config.memory_layer_limit_mb.saturating_mul(MEGABYTE) as usize;
        let merge_count = config.tuning.job_count.unwrap_or(std::thread::available_parallelism()?.get() / 4).max(1);
        let paced_job_count = match u64::from(config.upload_mb_per_second) * MEGABYTE {
            0 => merge_count,
            rate => (rate * MAX_UNPUBLISHED_SECONDS) as usize / config.tuning.job_bytes.max(1),
        };
        let node = Node {
            max_job_count: merge_count,
            paced_job_count: paced_job_count.clamp(1, merge_count),
            storage: Arc::new(storage),
            tuning: config.tuning,
            compaction_codec: if config.compact_with_zstd { Codec::Zstd } else { Codec::Lz4 },
            memory_budget: Arc::new(MemoryBudget::new(memory_limit_bytes)),
            replica_memory_budget: Arc::new(MemoryBudget::new(memory_limit_bytes)),
            cost_sketch: CostSketch::new(memory_limit_bytes / MEMORY_BYTES_PER_SKETCH_SLOT),
            next_cache_id: AtomicU64::new(0),
            timed_flush_permits: Semaphore::new(MAX_CONCURRENT_FLUSHES / 2),
            flush_permits: Semaphore::new(MAX_CONCURRENT_FLUSHES),
            short_merge_permits: Semaphore::new(merge_count),
            long_merge_permits: Semaphore::new(merge_count),
            flush_pacer: Pacer::new(config.upload_mb_per_second),
            merge_pacer: Pacer::new(config.upload_mb_per_second),
            upload_permits: Arc::new(Semaphore::new(MAX_UPLOAD_BYTES)),
            prefetch_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_PREFETCHES)),
            preload_permits: Semaphore::new(MAX_CONCURRENT_PRELOADS),
            layer_selection_permits: Semaphore::new(MAX_CONCURRENT_LAYER_SELECTIONS),
        };
        Ok(Self { node: Arc::new(node) })
    }

    /// Performs no I/O. Dropping the last clone of the shard stops its branches and discards their unflushed changes.
    pub fn open_shard(
        &self,
        id: ShardId,
        generation: Generation,
        registry: Arc<dyn ManifestRegistry>,
        materializer: Arc<dyn Materializer>,
    ) -> Shard {
        Shard::new(self.node.clone(), id, generation, false, registry, materializer)
    }

    /// Like `open_shard`, for a shard that another node owns. Its branches ingest and answer reads, but never flush:
    /// only [`Branch::adopt_manifest`](crate::Branch::adopt_manifest) frees their memory.
    pub fn open_replica(
        &self,
        id: ShardId,
        generation: Generation,
        registry: Arc<dyn ManifestRegistry>,
        materializer: Arc<dyn Materializer>,
    ) -> Shard {
        Shard::new(self.node.clone(), id, generation, true, registry, materializer)
    }

    pub fn get_metrics(&self) -> &Metrics {
        &self.node.storage.metrics
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        self.get_metrics().register_counters(registry);
        let spool_bytes = self.node.storage.spool.used_bytes.clone();
        registry.register("page_store_spool_bytes", "Layers on disk that wait for the object store", spool_bytes);
    }
}
