//! Packs sorted changes into blocks, partitions and layers, and uploads the layers while it builds the next.

use std::collections::VecDeque;
use std::sync::Arc;

use branchline_types::{Key, Lsn, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use super::uploads::Uploads;
use super::{Job, Source};
use crate::block_copies::{BlockCopy, append_block_copies, select_blocks};
use crate::deletions::DeletionSet;
use crate::format::block::BlockBuilder;
use crate::format::directory::{Directory, IndexCopy, Layer, Partition};
use crate::format::history::{Change, ChangeKind, HistoryBuffer};
use crate::format::index::IndexBuilder;
use crate::format::manifest::RunDescriptor;
use crate::format::object_name::{ObjectKind, ObjectName};
use crate::format::section::{Codec, SectionAddress, append_record, append_section};
use crate::key_range::KeyRange;
use crate::run::Run;
use crate::storage::{Extent, Storage, StoredObject};

/// These keep an index near 64 kB in memory, and the directory of a 2.5 TB run near 2 MB.
const MAX_PARTITION_KEYS: usize = 16_384;
const MAX_PARTITION_BLOCKS: usize = 8192;
const MAX_CONCURRENT_INDEX_READS: usize = 32;
/// A small run uses layers of down to this fraction of `Tuning::layer_bytes`, so that its uploads are parallel too.
pub(super) const MIN_LAYER_FRACTION: usize = 16;
/// Locating an index in its copy visits the earlier ones.
const MAX_COPIED_INDEXES: usize = 128;

#[derive(Clone, Copy)]
pub(crate) struct RunPlan {
    pub keys: KeyRange,
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    pub tier: u8,
    /// An estimate of the size of the run's level.
    pub input_bytes: u64,
    pub cleaned_lsn: Lsn,
    pub cleaned_pin_count: Option<usize>,
}

impl RunPlan {
    pub fn new(start_lsn: Lsn, end_lsn: Lsn, tier: u8, input_bytes: u64) -> Self {
        let (cleaned_lsn, cleaned_pin_count) = Default::default();
        Self { keys: KeyRange::ALL, start_lsn, end_lsn, tier, input_bytes, cleaned_lsn, cleaned_pin_count }
    }

    /// True if no earlier run or ancestor exists.
    pub fn is_oldest(&self) -> bool {
        self.start_lsn == Lsn::ZERO
    }
}

struct OpenLayer {
    name: ObjectName,
    bytes: Vec<u8>,
    /// Both count uncompressed bytes.
    change_bytes: u64,
    superseded_bytes: u64,
}

impl OpenLayer {
    fn new(job: &Job) -> Self {
        let name = job.branch.shard.generate_object_name(ObjectKind::Layer);
        Self { name, bytes: Vec::new(), change_bytes: 0, superseded_bytes: 0 }
    }
}

pub(crate) struct RunWriter<'a> {
    job: &'a Job,
    pub plan: RunPlan,
    layer_bytes: usize,
    directory: Directory,
    /// Partitions of reused layers that are after the last key, in key order.
    reused_partitions: VecDeque<Partition>,
    uploads: Uploads<'a>,
    layer: OpenLayer,
    /// The open partition, whose `index_range` is not yet set, and its index.
    partition: Option<Partition>,
    index: IndexBuilder,
    /// The indexes of the layers that no stored copy covers yet.
    index_sections: Vec<Bytes>,
    /// The blocks of the same layers that have duplicated keys.
    block_copies: Vec<BlockCopy>,
    block: BlockBuilder,
    /// The last key's changes in the open block.
    history: HistoryBuffer,
    last_key: Option<Key>,
    /// Size of the last key's changes since its last base, and whether that base is an image.
    chain_bytes: u64,
    is_chain_on_image: bool,
}

impl<'a> RunWriter<'a> {
    pub fn new(job: &'a Job, plan: RunPlan) -> Self {
        let max_layer_bytes = job.branch.get_tuning().layer_bytes;
        let layer_bytes = plan.input_bytes as usize / (2 * MIN_LAYER_FRACTION);
        Self {
            job,
            plan,
            layer_bytes: layer_bytes.clamp(max_layer_bytes / MIN_LAYER_FRACTION, max_layer_bytes),
            directory: Directory::default(),
            reused_partitions: VecDeque::new(),
            uploads: Uploads::new(job),
            layer: OpenLayer::new(job),
            partition: None,
            index: IndexBuilder::default(),
            index_sections: Vec::new(),
            block_copies: Vec::new(),
            block: BlockBuilder::default(),
            history: HistoryBuffer::default(),
            last_key: None,
            chain_bytes: 0,
            is_chain_on_image: false,
        }
    }

    /// Makes existing layers part of the run. Call it first, and push no key that is within one of their partitions.
    ///
    /// It reads their indexes, so it fails for a lost layer, whose rebuild would need more WAL after the merge.
    pub fn reuse_layers(&mut self, layers: Vec<(Layer, Vec<Partition>)>) -> Result<()> {
        let (branch, storage) = (self.job.branch.id, self.job.branch.get_storage());
        let extents = layers.iter().flat_map(|(layer, partitions)| {
            partitions.iter().map(move |partition| Extent {
                branch,
                object: layer.name,
                range: partition.index_range.clone(),
            })
        });
        let reads = stream::iter(extents).map(|extent| Source::Nearest.read_index(storage, extent));
        let mut indexes = reads.buffered(MAX_CONCURRENT_INDEX_READS);
        for (layer, partitions) in &layers {
            let layer_index = self.directory.layers.len() as u32;
            for partition in partitions {
                let (_, section) = self.job.block_on(indexes.try_next())?.expect("each partition has an index");
                self.index_sections.push(section);
                self.reused_partitions.push_back(Partition { layer_index, ..partition.clone() });
            }
            self.add_layer(*layer)?;
        }
        self.reused_partitions.make_contiguous().sort_by_key(|partition| partition.first_key);
        Ok(())
    }

    fn add_layer(&mut self, layer: Layer) -> Result<()> {
        self.directory.layers.push(layer);
        if self.index_sections.len() >= MAX_COPIED_INDEXES {
            self.close_index_copy()?;
        }
        Ok(())
    }

    fn close_index_copy(&mut self) -> Result<()> {
        let mut bytes = std::mem::take(&mut self.index_sections).concat();
        if bytes.is_empty() {
            return Ok(());
        }
        let name = self.job.branch.shard.generate_object_name(ObjectKind::IndexCopy);
        append_block_copies(&mut bytes, name.id, std::mem::take(&mut self.block_copies))?;
        let bytes = Bytes::from(bytes);
        let first_index = self.directory.index_copies.last().map_or(0, |copy| copy.layer_indexes.end);
        let copy = IndexCopy {
            name,
            layer_indexes: first_index..self.directory.layers.len() as u32,
            byte_count: bytes.len() as u32,
        };
        self.uploads.start_upload((&copy).into(), bytes.clone())?;
        self.job.branch.get_storage().cache_chunks(name.id, 0, &bytes);
        self.directory.index_copies.push(copy);
        Ok(())
    }

    /// Changes must arrive in (key, LSN) order.
    pub fn push_change(&mut self, key: &Key, change: Change<'_>) -> Result<()> {
        let is_new_key = self.last_key != Some(*key);
        if is_new_key {
            assert!(self.last_key < Some(*key), "{key:?} is written after {:?}", self.last_key);
            self.close_history();
            if self.reused_partitions.front().is_some_and(|partition| partition.first_key < *key) {
                self.close_partition()?;
                let count = self.reused_partitions.partition_point(|partition| partition.first_key < *key);
                self.directory.partitions.extend(self.reused_partitions.drain(..count));
            }
            (self.last_key, self.chain_bytes, self.is_chain_on_image) = (Some(*key), 0, false);
        }
        if is_new_key || change.is_base() {
            self.close_full_containers()?;
        }
        if self.history.is_empty() {
            self.open_history(key, is_new_key, change);
        }
        if change.is_base() {
            self.index.mark_base();
        }
        self.history.push_change(change);
        self.count_superseded_bytes(change);
        Ok(())
    }

    fn count_superseded_bytes(&mut self, change: Change<'_>) {
        const HEADER_BYTES: u64 = 4;
        let byte_count = change.bytes.len() as u64 + HEADER_BYTES;
        self.layer.change_bytes += byte_count;
        if change.is_base() {
            self.layer.superseded_bytes += std::mem::take(&mut self.chain_bytes);
            self.is_chain_on_image = change.kind == ChangeKind::Image;
        }
        // Cleanup folds deltas into the image before them without enlarging it.
        if change.kind == ChangeKind::Deletion || (change.kind == ChangeKind::Delta && self.is_chain_on_image) {
            self.layer.superseded_bytes += byte_count;
        } else {
            self.chain_bytes += byte_count;
        }
    }

    fn close_full_containers(&mut self) -> Result<()> {
        if self.block.get_bytes().len() + self.history.get_byte_count() >= self.job.branch.get_tuning().block_bytes {
            self.close_block()?;
            if self.layer.bytes.len() >= self.layer_bytes {
                self.close_layer()?;
            } else if self.index.get_block_count() >= MAX_PARTITION_BLOCKS {
                self.close_partition()?;
            }
        }
        if self.index.get_key_count() >= MAX_PARTITION_KEYS {
            self.close_partition()?;
        }
        Ok(())
    }

    fn open_history(&mut self, key: &Key, is_new_key: bool, first_change: Change<'_>) {
        let offset = self.layer.bytes.len() as u32;
        if offset == 0 {
            // Growing by doubling would copy the layer and fault in twice its pages.
            self.layer.bytes.reserve(self.layer_bytes.min(self.plan.input_bytes as usize) * 9 / 8);
        }
        if is_new_key || self.partition.is_none() {
            self.index.push_key(key);
        }
        let partition = self.partition.get_or_insert(Partition {
            first_key: *key,
            first_lsn: first_change.lsn,
            last_key: *key,
            layer_index: self.directory.layers.len() as u32,
            offset,
            index_range: 0..0,
        });
        partition.last_key = *key;
        if self.block.get_bytes().is_empty() {
            self.index.push_block(offset, (!is_new_key).then_some(first_change.lsn));
        }
    }

    fn close_history(&mut self) {
        if !self.history.is_empty() {
            self.block.push_history(self.history.get_history());
            self.history.clear();
        }
    }

    fn close_block(&mut self) -> Result<()> {
        self.close_history();
        if !self.block.get_bytes().is_empty() {
            let codec = if self.plan.tier == 0 { Codec::Lz4 } else { self.job.branch.shard.node.compaction_codec };
            append_section(&mut self.layer.bytes, self.layer.name.id, codec, self.block.get_bytes())?;
            self.block.clear();
        }
        Ok(())
    }

    fn close_partition(&mut self) -> Result<()> {
        self.close_block()?;
        let Some(partition) = self.partition.take() else { return Ok(()) };
        let index = std::mem::take(&mut self.index);
        let object_id = self.layer.name.id;
        let offset = self.layer.bytes.len() as u32;
        append_record(&mut self.layer.bytes, object_id, &index)?;
        self.directory.partitions.push(Partition { index_range: offset..self.layer.bytes.len() as u32, ..partition });
        self.index_sections.push(Bytes::copy_from_slice(&self.layer.bytes[offset as usize..]));
        let index = Arc::new(index.build_index(offset)?);
        for range in select_blocks(&index, self.job.branch.shard.materializer.get_duplicated_ranges()) {
            let section = self.layer.bytes[range.start as usize..range.end as usize].to_vec();
            self.block_copies.push(BlockCopy { layer_id: object_id, offset: range.start, section });
        }
        self.job.branch.get_storage().cache_section(SectionAddress { object_id, offset }, index);
        Ok(())
    }

    fn close_layer(&mut self) -> Result<()> {
        self.close_partition()?;
        let OpenLayer { name, bytes, change_bytes, superseded_bytes } =
            std::mem::replace(&mut self.layer, OpenLayer::new(self.job));
        if bytes.is_empty() {
            return Ok(());
        }
        let byte_count = bytes.len() as u32;
        let superseded_bytes =
            (superseded_bytes.min(change_bytes) * u64::from(byte_count)).div_ceil(change_bytes) as u32;
        let bytes = Bytes::from(bytes);
        self.uploads.start_upload(StoredObject { name, cacheable_bytes: byte_count }, bytes.clone())?;
        let storage = self.job.branch.get_storage();
        if storage.is_worth_caching(self.plan.input_bytes) {
            storage.cache_chunks(name.id, 0, &bytes);
        }
        self.add_layer(Layer { name, byte_count, superseded_bytes })
    }

    /// Returns when all of the run's objects are stored.
    pub fn finish_run(mut self, deletions: DeletionSet) -> Result<Arc<Run>> {
        self.close_layer()?;
        self.close_index_copy()?;
        self.directory.partitions.extend(self.reused_partitions.drain(..));
        self.directory.deletions = deletions;
        let name = self.job.branch.shard.generate_object_name(ObjectKind::Directory);
        self.uploads
            .start_upload(StoredObject { name, cacheable_bytes: 0 }, Storage::encode_record(name, &self.directory)?)?;
        let spooled_objects = self.uploads.finish_uploads()?;
        let RunPlan { keys, start_lsn, end_lsn, cleaned_lsn, cleaned_pin_count, .. } = self.plan;
        let byte_count = self.directory.layers.iter().map(|layer| u64::from(layer.byte_count)).sum();
        let superseded_bytes = self.directory.layers.iter().map(|layer| u64::from(layer.superseded_bytes)).sum();
        let descriptor = RunDescriptor {
            directory: name,
            keys,
            start_lsn,
            end_lsn,
            cleaned_lsn,
            byte_count,
            superseded_bytes,
            cleaned_pin_count,
        };
        Ok(Run::with_spooled_objects(self.job.branch.id, descriptor, Some(self.directory), spooled_objects))
    }
}
