//! Second copies of the blocks that hold the last version of each key in `Materializer::get_duplicated_ranges`.
//!
//! The invariant: one lost layer does not make the value that such a key has at a run's end unreadable. The copies are one
//! section at the end of the layer's index copy. Runs of earlier releases lack it.

use std::ops::Range;

use branchline_types::{ErrorKind, Lsn, Result};

use crate::ReadClass;
use crate::format::directory::{Directory, IndexCopy, Partition};
use crate::format::index::Index;
use crate::format::section::{SectionAddress, append_record, decode_record, decode_section};
use crate::key_range::KeyRange;
use crate::run::Run;
use crate::storage::{Extent, Storage};

/// For one index copy. Later blocks are not copied.
const MAX_COPIED_BYTES: usize = 256 << 20;

#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct BlockCopy {
    pub layer_id: u128,
    pub offset: u32,
    pub section: Vec<u8>,
}

pub(crate) fn has_duplicated_keys(partition: &Partition, duplicated_ranges: &[KeyRange]) -> bool {
    duplicated_ranges.iter().any(|range| range.overlaps_range(partition.get_keys()))
}

/// Returns the byte ranges of the partition's blocks that are copied, in ascending order.
pub(crate) fn select_blocks(index: &Index, duplicated_ranges: &[KeyRange]) -> Vec<Range<u32>> {
    let keys = duplicated_ranges.iter().flat_map(|&range| index.iterate_keys(range));
    let mut ranges: Vec<_> = keys.filter_map(|key| Some(index.locate_key(&key, Lsn::MAX)?.block_range)).collect();
    ranges.dedup();
    ranges
}

/// `object` holds the index sections of the index copy with `object_id`.
pub(crate) fn append_block_copies(object: &mut Vec<u8>, object_id: u128, mut copies: Vec<BlockCopy>) -> Result<()> {
    let mut byte_count = 0;
    copies.retain(|copy| {
        byte_count += copy.section.len();
        byte_count <= MAX_COPIED_BYTES
    });
    if copies.is_empty() { Ok(()) } else { append_record(object, object_id, &copies) }
}

/// Returns the section that may have a copy of `block`, if that is in a layer of `run`.
pub(crate) fn locate_block_copies(run: &Run, block: &Extent, duplicated_ranges: &[KeyRange]) -> Option<Extent> {
    let directory = run.get_cached_directory()?;
    let partition =
        duplicated_ranges.iter().flat_map(|&range| run.find_partitions(directory, range)).find(|partition| {
            directory.get_layer(partition).name == block.object
                && (partition.offset..partition.index_range.start).contains(&block.range.start)
        })?;
    let copy = directory.find_index_copy(partition.layer_index)?;
    let range = count_index_bytes(directory, copy)..copy.byte_count;
    (!range.is_empty()).then_some(Extent { branch: run.branch, object: copy.name, range })
}

fn count_index_bytes(directory: &Directory, copy: &IndexCopy) -> u32 {
    let partitions = copy.layer_indexes.clone().flat_map(|index| directory.iterate_layer_partitions(index));
    partitions.fold(0, |byte_count, partition| byte_count.saturating_add(partition.index_range.len() as u32))
}

/// Returns no copies if `extent` is damaged.
pub(crate) async fn read_block_copies(storage: &Storage, extent: &Extent) -> Result<Vec<BlockCopy>> {
    let bytes = storage.read_stored_extent(extent, ReadClass::Demand).await;
    match bytes.and_then(|bytes| decode_record(&decode_section(extent.get_address(), &bytes)?)) {
        Err(error) if error.kind == ErrorKind::Corruption => Ok(Vec::new()),
        result => result,
    }
}

impl BlockCopy {
    pub fn get_address(&self) -> SectionAddress {
        SectionAddress { object_id: self.layer_id, offset: self.offset }
    }
}
