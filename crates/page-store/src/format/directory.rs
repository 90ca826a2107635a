//! The layers, partitions and range deletions of one run. The object is one section in the postcard encoding.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::OnceLock;

use branchline_types::{Error, Key, Lsn, Result};
use serde::{Deserialize, Serialize};

use super::object_name::ObjectName;
use super::section::{StoredRecord, decode_record};
use crate::deletions::DeletionSet;
use crate::key_range::KeyRange;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Layer {
    pub name: ObjectName,
    pub byte_count: u32,
    /// Estimate of the bytes that cleanup reclaims once the layer is below the horizon and no pin is inside it.
    pub superseded_bytes: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Partition {
    pub first_key: Key,
    pub first_lsn: Lsn,
    /// It equals the next partition's first key if that key's history continues there.
    pub last_key: Key,
    pub layer_index: u32,
    /// Offset of the first block in the layer.
    pub offset: u32,
    pub index_range: Range<u32>,
}

impl Partition {
    pub fn get_keys(&self) -> KeyRange {
        KeyRange { first: self.first_key, last: self.last_key }
    }

    pub fn get_byte_count(&self) -> u64 {
        (self.index_range.end - self.offset).into()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct IndexCopy {
    pub name: ObjectName,
    pub layer_indexes: Range<u32>,
    pub byte_count: u32,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Directory {
    pub layers: Vec<Layer>,
    /// Ascending and disjoint in (key, LSN) order.
    pub partitions: Vec<Partition>,
    pub deletions: DeletionSet,
    /// In the order of their layers.
    pub index_copies: Vec<IndexCopy>,
    /// Per layer, the indexes from its first partition to its last. Partitions of other layers can lie between them.
    #[serde(skip)]
    pub(super) partition_spans: OnceLock<Vec<Range<usize>>>,
}

impl StoredRecord for Directory {
    fn decode_version_1(contents: &[u8]) -> Result<Self> {
        let (layers, partitions, deletions) = decode_record(contents)?;
        Ok(Self { layers, partitions, deletions, ..Self::default() })
    }
}

impl Directory {
    pub fn validate_partitions(&self) -> Result<()> {
        let is_valid = |partition: &Partition| {
            let Range { start, end } = partition.index_range;
            let layer = self.layers.get(partition.layer_index as usize);
            partition.offset < start && start < end && layer.is_some_and(|layer| end <= layer.byte_count)
        };
        match self.partitions.iter().find(|partition| !is_valid(partition)) {
            Some(partition) => Err(Error::corruption(format!("{partition:?} is outside its layer"))),
            None => Ok(()),
        }
    }

    /// Returns the only partition that can hold the last change of `key` at or before `lsn`.
    pub fn find_partition(&self, key: &Key, lsn: Lsn) -> Option<&Partition> {
        let end =
            self.partitions.partition_point(|partition| (&partition.first_key, partition.first_lsn) <= (key, lsn));
        self.partitions[..end].last().filter(|partition| *key <= partition.last_key)
    }

    pub fn find_overlapping_partitions(&self, KeyRange { first, last }: KeyRange) -> impl Iterator<Item = &Partition> {
        let start = self.partitions.partition_point(|partition| partition.last_key < first);
        self.partitions[start..].iter().take_while(move |partition| partition.first_key <= last)
    }

    /// Returns the index of each layer with a partition that overlaps `keys`, and the part of `keys` that it spans.
    pub fn find_layer_ranges(&self, keys: KeyRange) -> BTreeMap<u32, KeyRange> {
        let mut ranges = BTreeMap::new();
        for partition in self.find_overlapping_partitions(keys) {
            if let Some(range) = partition.get_keys().intersect_range(keys) {
                ranges.entry(partition.layer_index).or_insert(range).last = range.last;
            }
        }
        ranges
    }

    pub fn iterate_layer_partitions(&self, layer_index: u32) -> impl Iterator<Item = &Partition> {
        let spans = self.partition_spans.get_or_init(|| {
            let mut spans = vec![Range::default(); self.layers.len()];
            for (index, partition) in self.partitions.iter().enumerate() {
                let span = &mut spans[partition.layer_index as usize];
                *span = if span.end == 0 { index } else { span.start }..index + 1;
            }
            spans
        });
        let span = spans.get(layer_index as usize).cloned().unwrap_or_default();
        self.partitions[span].iter().filter(move |partition| partition.layer_index == layer_index)
    }

    /// Tells whether a run with `keys` uses the layer.
    pub fn is_layer_used(&self, layer_index: u32, keys: KeyRange) -> bool {
        self.iterate_layer_partitions(layer_index).any(|partition| partition.get_keys().overlaps_range(keys))
    }

    pub fn find_index_copy(&self, layer_index: u32) -> Option<&IndexCopy> {
        let copies = &self.index_copies;
        copies.get(copies.partition_point(|copy| copy.layer_indexes.end <= layer_index))
    }

    /// Returns the object and the byte range of the copy of the partition's index.
    pub fn locate_index_copy(&self, partition: &Partition) -> Option<(ObjectName, Range<u32>)> {
        let copy = self.find_index_copy(partition.layer_index)?;
        let layer_indexes = copy.layer_indexes.start..=partition.layer_index;
        let mut range = 0..0_u32;
        for other in layer_indexes.flat_map(|layer_index| self.iterate_layer_partitions(layer_index)) {
            range = range.end..range.end.checked_add(other.index_range.len() as u32)?;
            if (other.layer_index, other.offset) == (partition.layer_index, partition.offset) {
                return Some((copy.name, range));
            }
        }
        None
    }

    pub fn get_layer(&self, partition: &Partition) -> &Layer {
        &self.layers[partition.layer_index as usize]
    }
}
