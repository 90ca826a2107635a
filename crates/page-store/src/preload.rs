//! Filling the disk cache in bulk. On demand, a new owner would load its layers at one chunk per round trip.

use branchline_types::{BranchId, Error, Result};
use futures::{StreamExt, TryStreamExt, stream};

use crate::format::manifest::Manifest;
use crate::run::Run;
use crate::storage::{CHUNK_BYTES, Extent};
use crate::{ManifestPointer, PageStore};

const REQUEST_BYTES: u32 = 64 * CHUNK_BYTES;
/// For all preloads of a node, which leaves bandwidth for the reads that clients wait for.
pub(crate) const MAX_CONCURRENT_PRELOADS: usize = 16;

impl PageStore {
    pub fn get_disk_cache_bytes(&self) -> u64 {
        self.node.storage.get_disk_cache_bytes()
    }

    /// Copies the newest runs of a manifest that fit in `max_bytes` to the disk cache, and returns their size. It needs
    /// no open shard. It fails if the manifest's owner deletes an object meanwhile.
    pub async fn preload_layers(&self, branch: BranchId, pointer: &ManifestPointer, max_bytes: u64) -> Result<u64> {
        let storage = &self.node.storage;
        let manifest: Manifest = storage.read_record(branch, pointer.parse_object_name()?).await?;
        let (mut runs, mut byte_count) = (Vec::new(), 0);
        for descriptor in manifest.runs.into_iter().rev() {
            if byte_count + descriptor.byte_count > max_bytes {
                break;
            }
            byte_count += descriptor.byte_count;
            runs.push(Run::new(branch, descriptor, None));
        }
        let directories = futures::future::try_join_all(runs.iter().map(|run| run.load_directory(storage))).await?;
        let mut extents = Vec::new();
        for layer in directories.iter().flat_map(|directory| &directory.layers) {
            for start in (0..layer.byte_count).step_by(REQUEST_BYTES as usize) {
                let range = start..layer.byte_count.min(start.saturating_add(REQUEST_BYTES));
                extents.push(Extent { branch, object: layer.name, range });
            }
        }
        let preload_extent = |extent| self.preload_extent(extent);
        stream::iter(extents).map(Ok).try_for_each_concurrent(MAX_CONCURRENT_PRELOADS, preload_extent).await?;
        Ok(byte_count)
    }

    async fn preload_extent(&self, extent: Extent) -> Result<()> {
        let _permit = self.node.preload_permits.acquire().await;
        let storage = self.node.storage.clone();
        if storage.is_extent_on_disk(&extent) {
            return Ok(());
        }
        let bytes = storage.read_stored_extent(&extent).await?;
        let cache_bytes = move || storage.cache_chunks(extent.object.id, extent.range.start / CHUNK_BYTES, &bytes);
        self.node.storage.runtime.spawn_blocking(cache_bytes).await.map_err(Error::unavailable)
    }
}
