//! The object store behind the node's memory and disk caches.

mod disk_cache;
mod fetch;
mod hot_chunks;
mod memory_cache;
mod slot_labels;
mod spool;

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use branchline_objects::ReadPriority;
use branchline_types::{BranchId, Error, ErrorKind, Result, ShardId};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::Serialize;
use tokio::runtime::Handle;

pub(crate) use self::disk_cache::CHUNK_BYTES;
use self::disk_cache::DiskCache;
use self::fetch::{ChunkReads, MAX_BACKGROUND_CHUNKS, MAX_URGENT_CHUNKS};
pub use self::hot_chunks::ChunkList;
use self::hot_chunks::HotChunks;
pub(crate) use self::memory_cache::{LayerSection, Weighted};
use self::memory_cache::{MemoryCache, create_memory_cache};
pub(crate) use self::spool::SpooledObject;
use self::spool::{Spool, read_file_range};
use crate::config::MEGABYTE;
use crate::format::block::Block;
use crate::format::index::Index;
use crate::format::manifest::{Manifest, Snapshot};
use crate::format::object_name::{ObjectName, get_layer_prefix};
use crate::format::section::{SectionAddress, StoredRecord, append_record, decode_section};
use crate::manifest_reader::read_manifest;
use crate::metrics::Metrics;
use crate::read::{CachedValue, ValueKey};
use crate::{Config, ManifestPointer, ReadClass};

const MAX_SUSPECT_OBJECTS: usize = 16_384;
/// One page of a listing. After that many names of other shards, a request for the next shard costs no more.
const MAX_SKIPPED_NAMES: usize = 1000;

/// A byte range of a layer.
#[derive(Clone, Debug)]
pub(crate) struct Extent {
    pub branch: BranchId,
    pub object: ObjectName,
    pub range: Range<u32>,
}

impl Extent {
    pub fn get_address(&self) -> SectionAddress {
        SectionAddress { object_id: self.object.id, offset: self.range.start }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct StoredObject {
    pub name: ObjectName,
    /// The size of a layer, and 0 for other objects.
    pub cacheable_bytes: u32,
}

pub(crate) struct Storage {
    objects: Arc<dyn ObjectStore>,
    /// Indexes have their own cache, so that no scan of blocks evicts them.
    indexes: MemoryCache<SectionAddress, Index>,
    blocks: MemoryCache<SectionAddress, Block>,
    pub values: MemoryCache<ValueKey, CachedValue>,
    disk_cache: DiskCache,
    pub hot_chunks: HotChunks,
    pub spool: Arc<Spool>,
    /// The identifiers of objects that were missing or failed verification, until a repair finds them intact.
    pub suspect_objects: quick_cache::sync::Cache<u128, ()>,
    /// The root of `objects`, if they are local files. Readers then use them like the disk cache.
    pub object_directory: Option<PathBuf>,
    urgent_reads: Arc<ChunkReads>,
    background_reads: Arc<ChunkReads>,
    readahead_reads: Arc<ChunkReads>,
    pub runtime: Handle,
    pub metrics: Metrics,
}

fn convert_error(error: object_store::Error) -> Error {
    Error::unavailable(format!("object store: {error}"))
}

impl Storage {
    pub fn new(config: &Config, cache_directory: &std::path::Path, objects: Arc<dyn ObjectStore>) -> Result<Self> {
        let memory_bytes = config.memory_cache_mb.saturating_mul(MEGABYTE);
        Ok(Self {
            objects,
            indexes: create_memory_cache(memory_bytes / 4),
            blocks: create_memory_cache(memory_bytes / 8 * 3),
            values: create_memory_cache(memory_bytes / 8 * 3),
            disk_cache: DiskCache::open_cache(cache_directory, config.disk_cache_mb.saturating_mul(MEGABYTE))?,
            hot_chunks: HotChunks::new(config.disk_cache_mb.saturating_mul(MEGABYTE)),
            spool: Spool::create_spool(cache_directory, config.spool_mb.map(|size| size.saturating_mul(MEGABYTE)))?,
            suspect_objects: quick_cache::sync::Cache::new(MAX_SUSPECT_OBJECTS),
            object_directory: None,
            urgent_reads: ChunkReads::new(MAX_URGENT_CHUNKS, ReadClass::Demand),
            background_reads: ChunkReads::new(MAX_BACKGROUND_CHUNKS, ReadClass::Background),
            readahead_reads: ChunkReads::new(MAX_URGENT_CHUNKS, ReadClass::Scan),
            runtime: Handle::current(),
            metrics: Metrics::default(),
        })
    }

    /// Returns a section from memory, or adds it to memory from the disk cache.
    #[inline]
    pub fn get_cached_section<T: LayerSection>(&self, extent: &Extent) -> Option<Arc<T>> {
        T::get_cache(self).get(&extent.get_address()).or_else(|| {
            let section = self.read_disk_section::<T>(extent)?;
            self.cache_section(extent.get_address(), section.clone());
            Some(section)
        })
    }

    pub fn read_disk_extent(&self, Extent { branch, object, range }: &Extent) -> Option<Vec<u8>> {
        match &self.object_directory {
            Some(directory) => read_file_range(&directory.join(object.get_path(*branch).as_ref()), range),
            None => self.spool.read_range(object.id, range).or_else(|| self.disk_cache.read_range(object.id, range)),
        }
    }

    pub fn read_disk_section<T: LayerSection>(&self, extent: &Extent) -> Option<Arc<T>> {
        let bytes = self.read_disk_extent(extent)?;
        self.metrics.disk_cache_reads.inc();
        let section = self.decode_extent(extent, &bytes).map(Arc::new);
        section.inspect_err(|error| tracing::warn!(%error, "ignoring the disk cache's copy")).ok()
    }

    /// Marks the object for a repair if `error` shows damage.
    pub fn record_damage(&self, name: ObjectName, error: &Error) {
        if error.kind == ErrorKind::Corruption {
            self.suspect_objects.insert(name.id, ());
        }
    }

    pub fn cache_section<T: LayerSection>(&self, address: SectionAddress, section: Arc<T>) {
        T::get_cache(self).insert(address, section);
    }

    /// On failure it evicts the extent from the disk cache, so that the next attempt reads the object store.
    pub fn decode_extent<T: LayerSection>(&self, extent: &Extent, bytes: &[u8]) -> Result<T> {
        let address = extent.get_address();
        decode_section(address, bytes).and_then(|contents| T::decode_contents(address, contents)).map_err(|error| {
            self.metrics.damaged_sections.inc();
            self.record_damage(extent.object, &error);
            self.disk_cache.evict_range(extent.object.id, &extent.range);
            error.add_context(format_args!("{} at offset {}", extent.object.get_path(extent.branch), address.offset))
        })
    }

    pub async fn read_object(&self, path: &Path, range: Option<Range<u64>>, class: ReadClass) -> Result<Bytes> {
        self.metrics.object_reads.inc();
        let priority = if class == ReadClass::Background { ReadPriority::Background } else { ReadPriority::Foreground };
        let bytes = branchline_objects::read_object(&*self.objects, path, range, priority).await?;
        self.metrics.object_read_bytes.inc_by(bytes.len() as u64);
        Ok(bytes)
    }

    /// Bypasses the caches. The result is shorter than the extent if the object is truncated.
    pub async fn read_stored_extent(&self, extent: &Extent, class: ReadClass) -> Result<Bytes> {
        let range = extent.range.start.into()..extent.range.end.into();
        let result = self.read_object(&extent.object.get_path(extent.branch), Some(range), class).await;
        result.inspect_err(|error| self.record_damage(extent.object, error))
    }

    /// Returns `None` if the bucket has no more than `version_index` versions of the object.
    pub async fn read_object_version(&self, path: &Path, version_index: usize) -> Result<Option<Bytes>> {
        self.metrics.object_reads.inc();
        branchline_objects::read_object_version(&*self.objects, path, version_index).await
    }

    /// Reads an extent that is needed once: it uses the disk cache, but does not fill it.
    pub async fn read_transient_extent(self: &Arc<Self>, extent: &Extent) -> Result<Bytes> {
        let storage = self.clone();
        let object_id = extent.object.id;
        let range = extent.range.clone();
        match self.runtime.spawn_blocking(move || storage.disk_cache.read_range(object_id, &range)).await {
            Ok(Some(bytes)) => Ok(bytes.into()),
            _ => self.read_stored_extent(extent, ReadClass::Background).await,
        }
    }

    pub async fn read_manifest(
        &self,
        branch: BranchId,
        pointer: &ManifestPointer,
        known_snapshot: Option<Arc<Snapshot>>,
    ) -> Result<Manifest> {
        let read_object = |path| async move { self.read_object(&path, None, ReadClass::Demand).await };
        read_manifest(branch, pointer, known_snapshot, read_object).await
    }

    pub async fn read_record<T: StoredRecord>(&self, name: ObjectName, path: &Path) -> Result<T> {
        let bytes = self.read_object(path, None, ReadClass::Demand).await?;
        T::decode_object(name.id, &bytes).map_err(|error| error.add_context(path))
    }

    pub fn decode_record_object<T: StoredRecord>(branch: BranchId, name: ObjectName, bytes: &[u8]) -> Result<T> {
        T::decode_object(name.id, bytes).map_err(|error| error.add_context(name.get_path(branch)))
    }

    pub fn encode_record(name: ObjectName, record: &impl Serialize) -> Result<Bytes> {
        let mut bytes = Vec::new();
        append_record(&mut bytes, name.id, record)?;
        Ok(bytes.into())
    }

    pub async fn write_object(&self, branch: BranchId, name: ObjectName, bytes: Bytes) -> Result<()> {
        let paths = std::iter::once(name.get_path(branch)).chain(name.get_copy_path(branch));
        try_join_all(paths.map(|path| self.write_path(path, bytes.clone()))).await.map(drop)
    }

    pub async fn write_path(&self, path: Path, bytes: Bytes) -> Result<()> {
        let byte_count = bytes.len() as u64;
        self.objects.put(&path, bytes.into()).await.map_err(Error::unavailable)?;
        self.metrics.object_writes.inc();
        self.metrics.object_written_bytes.inc_by(byte_count);
        Ok(())
    }

    /// Returns true if a run of this size can be written through the disk cache without evicting most of it.
    pub fn is_worth_caching(&self, byte_count: u64) -> bool {
        byte_count <= self.disk_cache.get_capacity_bytes() / 2
    }

    pub fn get_disk_cache_bytes(&self) -> u64 {
        self.disk_cache.get_capacity_bytes()
    }

    pub fn is_extent_on_disk(&self, extent: &Extent) -> bool {
        self.disk_cache.has_range(extent.object.id, &extent.range)
    }

    /// Blocks on the disk.
    pub fn cache_chunks(&self, object_id: u128, first_chunk_index: u32, bytes: &[u8]) {
        if let Err(error) = self.disk_cache.write_chunks(object_id, first_chunk_index, bytes)
            && self.metrics.disk_cache_failures.inc().is_multiple_of(1000)
        {
            tracing::warn!(%error, "cannot write to the disk cache; reads use the object store instead");
        }
    }

    pub fn evict_object(&self, object: &StoredObject) {
        self.disk_cache.evict_range(object.name.id, &(0..object.cacheable_bytes));
    }

    /// Succeeds for objects that are already absent.
    pub async fn delete_objects(&self, branch: BranchId, names: Vec<ObjectName>) -> Result<()> {
        // MinIO's reply to a request that names an object twice cannot be parsed.
        let names = BTreeSet::from_iter(names).into_iter();
        let paths = stream::iter(
            names.flat_map(move |name| name.get_copy_path(branch).into_iter().chain([name.get_path(branch)])),
        );
        let mut results = self.objects.delete_stream(paths.map(Ok).boxed());
        while let Some(result) = results.next().await {
            match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => self.metrics.object_deletions.inc(),
                Err(error) => return Err(convert_error(error)),
            };
        }
        Ok(())
    }

    /// Lists the branch's objects, of all shards but `skipped_shards`. It skips names that this release does not write.
    pub async fn list_objects(&self, branch: BranchId, skipped_shards: &HashSet<ShardId>) -> Result<Vec<ObjectName>> {
        let prefix = get_layer_prefix(branch);
        let mut listing = self.objects.list(Some(&prefix));
        let (mut names, mut skipped_count) = (Vec::new(), 0);
        while let Some(object) = listing.try_next().await.map_err(Error::unavailable)? {
            let Some(name) = ObjectName::parse_path(object.location.as_ref()) else { continue };
            if !skipped_shards.contains(&name.shard) {
                names.push(name);
                continue;
            }
            skipped_count += 1;
            if skipped_count == MAX_SKIPPED_NAMES {
                // Listings ascend, and this offset follows exactly the names that start with `SHARD-`.
                listing = self.objects.list_with_offset(Some(&prefix), &format!("{prefix}/{}.", name.shard).into());
                skipped_count = 0;
            }
        }
        // Both copies of a directory have one name.
        names.dedup();
        Ok(names)
    }
}
