//! The chunks that demand reads use most. A shard's next owner caches them in advance, because they can be in any layer,
//! and a preload of whole layers covers only the newest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use branchline_types::{BranchId, DatabaseId, ShardId};
use futures::{StreamExt, stream};
use object_store::path::Path;
use quick_cache::sync::Cache;

use super::disk_cache::{CHUNK_BYTES, ChunkKey, get_chunk_indexes};
use super::{Extent, Storage};
use crate::format::object_name::ObjectName;
use crate::preload::MAX_CONCURRENT_PRELOADS;
use crate::{PageStore, ReadClass};

/// 16 GB of chunks, in about 40 MB of memory.
const MAX_TRACKED_CHUNKS: u64 = 1 << 18;
const MAX_REQUEST_CHUNKS: usize = 32;

/// The indexes of chunks, by the path of their layer.
pub type ChunkList = BTreeMap<String, Vec<u32>>;

struct ChunkUsage {
    branch: BranchId,
    object: ObjectName,
    read_count: AtomicU8,
}

/// The cache's own eviction forgets the chunks that are no longer read.
pub(crate) struct HotChunks(Cache<ChunkKey, Arc<ChunkUsage>>);

impl HotChunks {
    pub fn new(disk_cache_bytes: u64) -> Self {
        Self(Cache::new((disk_cache_bytes / u64::from(CHUNK_BYTES)).min(MAX_TRACKED_CHUNKS) as usize))
    }

    pub fn record_read(&self, &Extent { branch, object, ref range }: &Extent) {
        for chunk in get_chunk_indexes(range).map(|chunk_index| (object.id, chunk_index)) {
            match self.0.get(&chunk) {
                Some(usage) => usage.read_count.store(usage.read_count.load(Relaxed).saturating_add(1), Relaxed),
                None => self.0.insert(chunk, Arc::new(ChunkUsage { branch, object, read_count: 1.into() })),
            }
        }
    }
}

impl Storage {
    async fn download_chunks(self: &Arc<Self>, path: &Path, object_id: u128, indexes: &[u32]) -> Option<()> {
        let (storage, first_index) = (self.clone(), indexes[0]);
        let start = u64::from(first_index) * u64::from(CHUNK_BYTES);
        let range = start..start + indexes.len() as u64 * u64::from(CHUNK_BYTES);
        let bytes = self.read_object(path, Some(range), ReadClass::Background).await.ok()?;
        self.runtime.spawn_blocking(move || storage.cache_chunks(object_id, first_index, &bytes)).await.ok()?;
        indexes.iter().all(|&index| self.disk_cache.retain_chunk((object_id, index))).then_some(())
    }
}

impl PageStore {
    /// Returns the most read of the cached chunks that `shards` have written, up to `max_bytes`. It can take 100 ms.
    pub fn list_hot_chunks(&self, shards: &HashSet<(DatabaseId, ShardId)>, max_bytes: u64) -> ChunkList {
        let storage = &self.node.storage;
        let mut chunks: Vec<_> = (storage.hot_chunks.0.iter())
            .filter(|(_, usage)| shards.contains(&(usage.branch.get_database(), usage.object.shard)))
            .filter(|((id, index), _)| {
                storage.disk_cache.has_range(*id, &(index * CHUNK_BYTES..index * CHUNK_BYTES + 1))
            })
            .collect();
        chunks.sort_by_cached_key(|(chunk, usage)| (Reverse(usage.read_count.load(Relaxed)), *chunk));
        let mut layers = BTreeMap::<_, Vec<_>>::new();
        for ((_, index), usage) in chunks.into_iter().take((max_bytes / u64::from(CHUNK_BYTES)) as usize) {
            layers.entry((usage.branch, usage.object)).or_default().push(index);
        }
        layers.into_iter().map(|((branch, object), indexes)| (object.get_path(branch).into(), indexes)).collect()
    }

    /// Copies another node's `list_hot_chunks` to the disk cache, where they outlast chunks that nobody reads. It skips a
    /// layer that fails, since its owner may have deleted it.
    pub async fn preload_chunks(&self, chunks: ChunkList) {
        let storage = &self.node.storage;
        let preload_layer = |(path, mut indexes): (String, Vec<u32>)| async move {
            let object_id = ObjectName::parse_path(&path)?.id;
            indexes.retain(|&index| !storage.disk_cache.retain_chunk((object_id, index)));
            indexes.sort_unstable();
            let ranges = indexes.chunk_by(|left, right| right - left == 1);
            let requests: Vec<_> = ranges.flat_map(|range| range.chunks(MAX_REQUEST_CHUNKS)).collect();
            for request in requests {
                let _permit = self.node.preload_permits.acquire().await;
                storage.download_chunks(&path.as_str().into(), object_id, request).await?;
            }
            Some(())
        };
        stream::iter(chunks).map(preload_layer).buffer_unordered(MAX_CONCURRENT_PRELOADS).count().await;
    }
}
