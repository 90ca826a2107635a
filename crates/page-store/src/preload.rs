//! Filling the disk cache in bulk. On demand, a new owner would load its layers at one chunk per round trip.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use branchline_types::{BranchId, Error, ErrorKind, Result};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};

use crate::format::manifest::Snapshot;
use crate::run::{Run, visit_runs};
use crate::run_set::RunSet;
use crate::storage::{CHUNK_BYTES, Extent, StoredObject};
use crate::{ManifestPointer, PageStore, ReadClass};

const REQUEST_BYTES: u32 = 64 * CHUNK_BYTES;
/// For all preloads of a node, which leaves bandwidth for the reads that clients wait for.
pub(crate) const MAX_CONCURRENT_PRELOADS: usize = 16;
/// For all shards of a node. Each selection reads a manifest and its directories, in the same queue as the reads that clients wait for.
pub(crate) const MAX_CONCURRENT_LAYER_SELECTIONS: usize = 8;

/// What was read for a branch's previous manifest, and is not read again for the next.
#[derive(Default)]
struct KnownRuns {
    snapshot: Option<Arc<Snapshot>>,
    runs: RunSet,
}

impl KnownRuns {
    fn select_runs(&self, max_bytes: u64) -> &[Arc<Run>] {
        if max_bytes == 0 { &[] } else { &self.runs }
    }
}

/// The layers that [`PageStore::mirror_layers`] has handled for one branch of another node's shard.
#[derive(Default)]
pub struct LayerMirror {
    /// The last manifest that was mirrored completely, and the size of its selected runs.
    manifest: Option<(ManifestPointer, u64)>,
    downloaded_layers: HashMap<u128, StoredObject>,
    known_runs: KnownRuns,
}

impl LayerMirror {
    /// Returns the last manifest that was mirrored completely.
    pub fn get_pointer(&self) -> Option<&ManifestPointer> {
        self.manifest.as_ref().map(|(pointer, _)| pointer)
    }
}

/// Returns the error of a damaged object as a value, because it must not keep the other objects out of the cache.
fn separate_damage<T>(result: Result<T>) -> Result<Option<Error>> {
    match result {
        Err(error) if error.kind != ErrorKind::Corruption => Err(error),
        result => Ok(result.err()),
    }
}

fn split_layer(branch: BranchId, layer: StoredObject) -> impl Iterator<Item = Extent> {
    (0..layer.cacheable_bytes).step_by(REQUEST_BYTES as usize).map(move |start| {
        let range = start..layer.cacheable_bytes.min(start.saturating_add(REQUEST_BYTES));
        Extent { branch, object: layer.name, range }
    })
}

impl PageStore {
    pub fn get_disk_cache_bytes(&self) -> u64 {
        self.node.storage.get_disk_cache_bytes()
    }

    /// Returns the index copies of a manifest and then its newest layers, as far as they fit in `max_bytes`, and their size.
    async fn select_layers(
        &self,
        known: &mut KnownRuns,
        branch: BranchId,
        pointer: &ManifestPointer,
        max_bytes: u64,
    ) -> Result<(Vec<StoredObject>, u64)> {
        let _permit = self.node.layer_selection_permits.acquire().await;
        let storage = &self.node.storage;
        let manifest = storage.read_manifest(branch, pointer, known.snapshot.clone()).await?;
        *known = KnownRuns { snapshot: manifest.snapshot, runs: RunSet::open_runs(branch, manifest.runs, &known.runs) };
        let runs = known.select_runs(max_bytes);
        visit_runs(runs, |run| run.load_directory(storage).map(separate_damage)).await?;
        let copies = runs.iter().rev().flat_map(|run| run.iterate_index_copies()).map(StoredObject::from);
        let (mut layers, mut byte_count, mut names) = (Vec::new(), 0, HashSet::new());
        for object in copies
            .chain(runs.iter().rev().flat_map(|run| run.list_cached_objects()))
            .filter(|object| names.insert(object.name))
        {
            if byte_count + u64::from(object.cacheable_bytes) > max_bytes {
                break;
            }
            byte_count += u64::from(object.cacheable_bytes);
            layers.push(object);
        }
        Ok((layers, byte_count))
    }

    /// Copies the indexes and newest layers of a manifest that fit in `max_bytes` to the disk cache, and returns their size.
    /// It needs no open shard. If an object is damaged or deleted, it fails after it has copied the others.
    pub async fn preload_layers(&self, branch: BranchId, pointer: &ManifestPointer, max_bytes: u64) -> Result<u64> {
        let mut known = KnownRuns::default();
        let (layers, byte_count) = self.select_layers(&mut known, branch, pointer, max_bytes).await?;
        let extents: Vec<_> = layers.into_iter().flat_map(|layer| split_layer(branch, layer)).collect();
        let preloads = stream::iter(extents).map(|extent| self.preload_extent(extent).map(separate_damage));
        let damages: Vec<_> = preloads.buffer_unordered(MAX_CONCURRENT_PRELOADS).try_collect().await?;
        // This reports a damaged directory.
        visit_runs(known.select_runs(max_bytes), |run| run.load_directory(&self.node.storage)).await?;
        damages.into_iter().flatten().next().map_or(Ok(byte_count), Err)
    }

    /// Like `preload_layers`, but with one request at a time, and it evicts the layers of `mirror` that are no longer
    /// selected. It downloads no layer twice, so a full cache keeps the chunks that this node's own shards read.
    pub async fn mirror_layers(
        &self,
        mirror: &mut LayerMirror,
        branch: BranchId,
        pointer: ManifestPointer,
        max_bytes: u64,
    ) -> Result<u64> {
        if let Some((_, byte_count)) = mirror.manifest.as_ref().filter(|(mirrored, _)| *mirrored == pointer) {
            return Ok(*byte_count);
        }
        let storage = &self.node.storage;
        let (layers, byte_count) = self.select_layers(&mut mirror.known_runs, branch, &pointer, max_bytes).await?;
        for &layer in &layers {
            if !mirror.downloaded_layers.contains_key(&layer.name.id)
                && !split_layer(branch, layer).all(|extent| storage.is_extent_on_disk(&extent))
            {
                for extent in split_layer(branch, layer) {
                    if separate_damage(self.preload_extent(extent).await)?.is_some() {
                        break;
                    }
                }
                mirror.downloaded_layers.insert(layer.name.id, layer);
            }
        }
        let selected_ids: HashSet<_> = layers.iter().map(|layer| layer.name.id).collect();
        for (_, layer) in mirror.downloaded_layers.extract_if(|id, _| !selected_ids.contains(id)) {
            storage.evict_object(&layer);
        }
        mirror.manifest = Some((pointer, byte_count));
        Ok(byte_count)
    }

    async fn preload_extent(&self, extent: Extent) -> Result<()> {
        let _permit = self.node.preload_permits.acquire().await;
        let storage = self.node.storage.clone();
        if storage.is_extent_on_disk(&extent) {
            return Ok(());
        }
        let bytes = storage.read_stored_extent(&extent, ReadClass::Background).await?;
        let cache_bytes = move || storage.cache_chunks(extent.object.id, extent.range.start / CHUNK_BYTES, &bytes);
        self.node.storage.runtime.spawn_blocking(cache_bytes).await.map_err(Error::unavailable)
    }
}
