//! Stores damaged objects again from a node's caches, or from the bucket's earlier versions.
//!
//! A name still has only one content, so every cache and every other shard's manifest stays valid.

use std::ops::RangeInclusive;

use branchline_types::{BranchId, Error, ErrorKind, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::damage::list_layers;
use super::{Damage, NewObjects};
use crate::block_copies::{BlockCopy, append_block_copies, has_duplicated_keys, select_blocks};
use crate::format::block::Block;
use crate::format::directory::Directory;
use crate::format::index::Index;
use crate::format::manifest::RunDescriptor;
use crate::format::object_name::ObjectName;
use crate::format::section::{SectionAddress, decode_section};
use crate::key_range::KeyRange;
use crate::rewrite::{Job, JobKind, run_job};
use crate::run::Run;
use crate::state::BranchState;
use crate::storage::{Extent, Storage};
use crate::{Branch, PageStore, ReadClass};

/// Describes a `Damage` to a node that has not opened its shard.
#[derive(Debug, Serialize, Deserialize)]
pub struct DamagedObjects {
    branch: BranchId,
    run: RunDescriptor,
    names: Vec<ObjectName>,
}

impl Damage {
    pub fn describe_objects(&self) -> DamagedObjects {
        DamagedObjects { branch: self.run.branch, run: self.run.descriptor.clone(), names: self.objects.clone() }
    }
}

impl PageStore {
    /// Uploads the layers of another node's shard that are intact in the disk cache. Returns true if that was all objects.
    pub async fn restore_cached_layers(&self, objects: DamagedObjects) -> Result<bool> {
        let (storage, run) = (&self.node.storage, Run::new(objects.branch, objects.run, None));
        run.load_directory(storage).await?;
        let mut is_complete = true;
        for name in objects.names {
            let (reader, run) = (storage.clone(), run.clone());
            let read = storage.runtime.spawn_blocking(move || read_cached_object(&reader, &run, name));
            match read.await.map_err(Error::unavailable)? {
                Some(bytes) => storage.write_object(objects.branch, name, bytes).await?,
                None => is_complete = false,
            }
        }
        Ok(is_complete)
    }
}

impl Branch {
    /// Uploads the damaged objects that have intact copies. Returns true if that was all of them.
    pub async fn restore_from_copies(&self, damage: &Damage) -> Result<bool> {
        if !damage.run.is_uploaded() {
            return Ok(false);
        }
        let (run, names) = (damage.run.clone(), damage.objects.clone());
        run_job(JobKind::Foreground, &NewObjects::new(&self.state), move |job| {
            let storage = job.branch.get_storage();
            let mut is_complete = true;
            for name in names {
                match read_cached_object(storage, &run, name).or_else(|| read_earlier_version(job, &run, name)) {
                    Some(bytes) => job.block_on(storage.write_object(run.branch, name, bytes))?,
                    None => is_complete = false,
                }
            }
            Ok(is_complete)
        })
        .await
    }
}

/// A missing or damaged object whose contents other objects still have.
pub struct DamagedCopy {
    pub(super) name: ObjectName,
    pub(super) contents: Bytes,
    pub error: Error,
}

impl Branch {
    pub async fn restore_copy(&self, copy: &DamagedCopy) -> Result<()> {
        tracing::warn!(error = %copy.error, "restoring a redundant copy");
        self.state.get_storage().write_object(self.state.id, copy.name, copy.contents.clone()).await
    }
}

/// Returns the run's index copies with `ids` that have a damaged section whose original is intact.
pub(super) async fn find_damaged_index_copies(
    branch: &BranchState,
    run: &Run,
    ids: &RangeInclusive<u128>,
) -> Result<Vec<DamagedCopy>> {
    let (storage, duplicated_ranges) = (branch.get_storage(), branch.shard.materializer.get_duplicated_ranges());
    let mut damaged_copies = Vec::new();
    let Some(directory) = run.get_cached_directory() else { return Ok(damaged_copies) };
    for copy in Vec::from_iter(run.iterate_index_copies().filter(|copy| ids.contains(&copy.name.id))) {
        let copy_extent = Extent { branch: run.branch, object: copy.name, range: 0..copy.byte_count };
        let stored_result = storage.read_stored_extent(&copy_extent, ReadClass::Background).await;
        let may_be_intact = stored_result.as_ref().is_err_and(Error::is_unreadable_object);
        let stored_bytes = pad_extent(stored_result, &copy_extent)?;
        let mut is_complete = true;
        let partitions = copy.layer_indexes.clone().flat_map(|index| directory.iterate_layer_partitions(index));
        let (mut bytes, mut duplicated_indexes) = (Vec::new(), Vec::new());
        for partition in Vec::from_iter(partitions) {
            let extent = run.get_index_extent(directory, partition);
            let is_intact = |section: &[u8]| decode_section(extent.get_address(), section).is_ok();
            let section = stored_bytes.get(bytes.len()..bytes.len() + extent.range.len()).unwrap_or_default();
            let original = if is_intact(section) { None } else { Some(read_padded_extent(storage, &extent).await?) };
            let section = original.as_deref().filter(|original| is_intact(original)).unwrap_or(section);
            is_complete &= is_intact(section);
            bytes.extend(section);
            if has_duplicated_keys(partition, duplicated_ranges) {
                duplicated_indexes.push((extent, section.to_vec()));
            }
        }
        let address = SectionAddress { object_id: copy.name.id, offset: bytes.len() as u32 };
        let stored_copies = stored_bytes.get(bytes.len()..).unwrap_or_default();
        if !stored_copies.is_empty() && decode_section(address, stored_copies).is_err() {
            let copies = read_original_blocks(storage, duplicated_indexes, duplicated_ranges).await?;
            is_complete &= copies.is_some();
            append_block_copies(&mut bytes, copy.name.id, copies.unwrap_or_default())?;
        }
        // The section is intact, or its originals are damaged too.
        if bytes.len() != stored_bytes.len() {
            bytes.truncate(address.offset as usize);
            bytes.extend(stored_copies);
        }
        // The store may only be throttling a copy that has the last intact version of a section.
        if bytes != stored_bytes && (is_complete || !may_be_intact) {
            let error =
                Error::corruption(format!("index copy {} is damaged or missing", copy.name.get_path(run.branch)));
            damaged_copies.push(DamagedCopy { name: copy.name, contents: bytes.into(), error });
        }
    }
    Ok(damaged_copies)
}

/// `indexes` has the extent and the section of each index. Returns `None` if an index or a block is damaged.
async fn read_original_blocks(
    storage: &Storage,
    indexes: Vec<(Extent, Vec<u8>)>,
    duplicated_ranges: &[KeyRange],
) -> Result<Option<Vec<BlockCopy>>> {
    let mut copies = Vec::new();
    for (extent, section) in indexes {
        let Ok(index) = storage.decode_extent::<Index>(&extent, &section) else { return Ok(None) };
        for range in select_blocks(&index, duplicated_ranges) {
            let block = Extent { range, ..extent };
            let section = read_padded_extent(storage, &block).await?;
            if decode_section(block.get_address(), &section).is_err() {
                return Ok(None);
            }
            copies.push(BlockCopy { layer_id: block.object.id, offset: block.range.start, section });
        }
    }
    Ok(Some(copies))
}

/// Returns zeros for the bytes that a missing or truncated object lacks.
async fn read_padded_extent(storage: &Storage, extent: &Extent) -> Result<Vec<u8>> {
    pad_extent(storage.read_stored_extent(extent, ReadClass::Background).await, extent)
}

fn pad_extent(result: Result<Bytes>, extent: &Extent) -> Result<Vec<u8>> {
    let mut bytes = match result {
        Err(error) if error.kind == ErrorKind::Corruption => Vec::new(),
        result => result?.into(),
    };
    bytes.resize(extent.range.len(), 0);
    Ok(bytes)
}

/// Returns the directory from memory, or an intact layer from the disk cache.
fn read_cached_object(storage: &Storage, run: &Run, name: ObjectName) -> Option<Bytes> {
    let directory = run.get_cached_directory()?;
    if name == run.descriptor.directory {
        return Storage::encode_record(name, directory).ok();
    }
    let layer = directory.layers.iter().find(|layer| layer.name == name)?;
    let bytes = storage.read_disk_extent(&Extent { branch: run.branch, object: name, range: 0..layer.byte_count })?;
    verify_copy(storage, run, name, bytes.into())
}

fn read_earlier_version(job: &Job, run: &Run, name: ObjectName) -> Option<Bytes> {
    let (storage, path) = (job.branch.get_storage(), name.get_path(run.branch));
    let mut versions = (0..).map_while(|version_index| {
        // A bucket or a policy that refuses the request must not prevent a rebuild.
        let result = job.block_on(storage.read_object_version(&path, version_index));
        result.inspect_err(|error| tracing::warn!(%path, %error, "cannot read the object's earlier versions")).ok()?
    });
    versions.find_map(|bytes| verify_copy(storage, run, name, bytes))
}

/// Returns `bytes` if every section of the object is intact in them.
fn verify_copy(storage: &Storage, run: &Run, name: ObjectName, bytes: Bytes) -> Option<Bytes> {
    if name == run.descriptor.directory {
        Storage::decode_record_object::<Directory>(run.branch, name, &bytes).ok()?.validate_partitions().ok()?;
        return Some(bytes);
    }
    let layers = list_layers(run, run.get_cached_directory()?, KeyRange::ALL);
    let (_, index_extents) = layers.into_iter().find(|(layer, _)| layer.name == name)?;
    let get_section = |extent: &Extent| bytes.get(extent.range.start as usize..extent.range.end as usize);
    for index_extent in index_extents {
        let index: Index = storage.decode_extent(&index_extent, get_section(&index_extent)?).ok()?;
        for block_index in 0..index.get_block_count() {
            let extent = Extent { range: index.get_block_range(block_index), ..index_extent };
            storage.decode_extent::<Block>(&extent, get_section(&extent)?).ok()?;
        }
    }
    Some(bytes)
}
