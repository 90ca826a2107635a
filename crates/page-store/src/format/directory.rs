//! The layers, partitions and range deletions of one run. The object is one section in the postcard encoding.

use std::ops::Range;

use branchline_types::{Error, Key, Lsn, Result};
use serde::{Deserialize, Serialize};

use super::object_name::ObjectName;
use crate::deletions::DeletionSet;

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
    pub fn get_byte_count(&self) -> u64 {
        (self.index_range.end - self.offset).into()
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Directory {
    pub layers: Vec<Layer>,
    /// Ascending and disjoint in (key, LSN) order.
    pub partitions: Vec<Partition>,
    pub deletions: DeletionSet,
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

    /// Returns the partitions whose key ranges intersect `first..=last`.
    pub fn find_overlapping_partitions(&self, first: Key, last: Key) -> impl Iterator<Item = &Partition> {
        let start = self.partitions.partition_point(|partition| partition.last_key < first);
        self.partitions[start..].iter().take_while(move |partition| partition.first_key <= last)
    }

    pub fn get_layer(&self, partition: &Partition) -> &Layer {
        &self.layers[partition.layer_index as usize]
    }
}
