//! The exact set of keys in one partition, and the block that holds each. It is also the partition's filter: at about
//! two bytes of memory per key it has no false positives, and it tells whether a read can stop at this run.
//!
//! The stored form is [`IndexBuilder`] in the postcard encoding. A key is split into a 128-bit prefix, stored once per
//! group of keys, and the low 16 bits of its block number.

use std::ops::Range;

use branchline_types::{Error, Key, KeyKind, Lsn, Result};
use serde::{Deserialize, Serialize};

use super::section::decode_record;
use crate::key_range::KeyRange;
use crate::storage::Weighted;

fn split_key(key: &Key) -> (u128, u16) {
    let prefix = u128::from(key.kind.0) << 120
        | u128::from(key.tablespace) << 88
        | u128::from(key.database) << 56
        | u128::from(key.relation) << 24
        | u128::from(key.fork) << 16
        | u128::from(key.block >> 16);
    (prefix, key.block as u16)
}

fn join_key(prefix: u128, suffix: u16) -> Key {
    Key {
        kind: KeyKind((prefix >> 120) as u8),
        tablespace: (prefix >> 88) as u32,
        database: (prefix >> 56) as u32,
        relation: (prefix >> 24) as u32,
        fork: (prefix >> 16) as u8,
        block: (prefix as u32) << 16 | u32::from(suffix),
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct IndexBuilder {
    prefixes: Vec<u128>,
    /// Index of each group's first key.
    group_starts: Vec<u16>,
    /// Per key, its suffix minus the previous key's, modulo 2^16.
    suffix_gaps: Vec<u16>,
    /// Bit `n` is set if key `n` has a base in this partition.
    base_bits: Vec<u8>,
    /// Per block, the index of its first key.
    block_key_indexes: Vec<u16>,
    /// Per block, its offset in the layer. It ends where the next block, or the index, begins.
    block_offsets: Vec<u32>,
    /// The key index and first LSN of each block that continues a key's history, which it does with a base.
    continuations: Vec<(u16, Lsn)>,
    #[serde(skip)]
    last_suffix: u16,
}

impl IndexBuilder {
    pub fn push_key(&mut self, key: &Key) {
        let (prefix, suffix) = split_key(key);
        if self.prefixes.last() != Some(&prefix) {
            self.prefixes.push(prefix);
            self.group_starts.push(self.suffix_gaps.len().try_into().expect("a partition has at most 2^16 keys"));
        }
        self.suffix_gaps.push(suffix.wrapping_sub(self.last_suffix));
        self.last_suffix = suffix;
        self.base_bits.resize(self.suffix_gaps.len().div_ceil(8), 0);
    }

    /// Records that the last key has a base.
    pub fn mark_base(&mut self) {
        let key_index = self.get_key_count() - 1;
        self.base_bits[key_index / 8] |= 1 << (key_index % 8);
    }

    /// Starts a block at the last key. `continuation_lsn` is set if that key has changes in the previous block.
    pub fn push_block(&mut self, offset: u32, continuation_lsn: Option<Lsn>) {
        let key_index = (self.get_key_count() - 1) as u16;
        self.block_key_indexes.push(key_index);
        self.block_offsets.push(offset);
        self.continuations.extend(continuation_lsn.map(|lsn| (key_index, lsn)));
    }

    pub fn get_key_count(&self) -> usize {
        self.suffix_gaps.len()
    }

    pub fn get_block_count(&self) -> usize {
        self.block_offsets.len()
    }

    /// `index_offset` is the index's own offset in the layer.
    pub fn build_index(self, index_offset: u32) -> Result<Index> {
        let mut suffixes = self.suffix_gaps;
        for key_index in 1..suffixes.len() {
            suffixes[key_index] = suffixes[key_index].wrapping_add(suffixes[key_index - 1]);
        }
        let is_valid = self.prefixes.len() == self.group_starts.len()
            && self.base_bits.len() == suffixes.len().div_ceil(8)
            && self.group_starts.first() == Some(&0)
            && self.group_starts.is_sorted()
            && self.group_starts.last().is_some_and(|&start| usize::from(start) < suffixes.len())
            && self.block_key_indexes.len() == self.block_offsets.len()
            && self.block_offsets.is_sorted_by(|a, b| a < b)
            && self.block_offsets.last().is_some_and(|&offset| offset < index_offset);
        if !is_valid {
            return Err(Error::corruption("index is inconsistent"));
        }
        Ok(Index {
            prefixes: self.prefixes.into(),
            group_starts: self.group_starts.into(),
            suffixes: suffixes.into(),
            base_bits: self.base_bits.into(),
            block_key_indexes: self.block_key_indexes.into(),
            block_offsets: self.block_offsets.into(),
            continuations: self.continuations.into(),
            index_offset,
        })
    }
}

pub(crate) struct Index {
    prefixes: Box<[u128]>,
    group_starts: Box<[u16]>,
    suffixes: Box<[u16]>,
    base_bits: Box<[u8]>,
    block_key_indexes: Box<[u16]>,
    block_offsets: Box<[u32]>,
    continuations: Box<[(u16, Lsn)]>,
    index_offset: u32,
}

/// Where a key's changes up to some LSN end.
pub(crate) struct KeyLocation {
    pub block_range: Range<u32>,
    /// The block lacks this entry if all of the key's changes are after the LSN.
    pub entry_index: usize,
    /// The key has a base in the partition, at any LSN.
    pub has_base: bool,
    /// The key certainly has a base at or before the LSN.
    pub has_visible_base: bool,
}

impl Index {
    pub fn decode_index(contents: &[u8], index_offset: u32) -> Result<Self> {
        decode_record::<IndexBuilder>(contents)?.build_index(index_offset)
    }

    fn get_group_range(&self, group_index: usize) -> Range<usize> {
        let get_start = |index| self.group_starts.get(index).map_or(self.suffixes.len(), |&start| usize::from(start));
        get_start(group_index)..get_start(group_index + 1)
    }

    /// Returns the key's index, or else the index at which it would be inserted.
    fn search_key(&self, key: &Key) -> Result<usize, usize> {
        let (prefix, suffix) = split_key(key);
        let group = self.prefixes.binary_search(&prefix).map_err(|index| self.get_group_range(index).start)?;
        let Range { start, end } = self.get_group_range(group);
        self.suffixes[start..end].binary_search(&suffix).map(|index| start + index).map_err(|index| start + index)
    }

    pub fn locate_key(&self, key: &Key, lsn: Lsn) -> Option<KeyLocation> {
        let key_index = self.search_key(key).ok()?;
        let count_continuations = |lsn| {
            self.continuations.partition_point(|&(index, first_lsn)| (index.into(), first_lsn) <= (key_index, lsn))
        };
        let visible_count = count_continuations(lsn);
        let later_count = count_continuations(Lsn::MAX).checked_sub(visible_count)?;
        let block_count = self.block_key_indexes.partition_point(|&index| usize::from(index) <= key_index);
        let block_index = block_count.checked_sub(later_count + 1)?;
        Some(KeyLocation {
            block_range: self.get_block_range(block_index),
            entry_index: key_index.checked_sub(self.get_first_key_index(block_index))?,
            has_base: self.base_bits[key_index / 8] & 1 << (key_index % 8) != 0,
            has_visible_base: self.continuations[..visible_count]
                .last()
                .is_some_and(|&(index, _)| key_index == usize::from(index)),
        })
    }

    pub fn has_key_between(&self, first: &Key, last: &Key) -> bool {
        let (Ok(key_index) | Err(key_index)) = self.search_key(first);
        self.get_key(key_index).is_some_and(|key| key <= *last)
    }

    pub fn iterate_keys(&self, keys: KeyRange) -> impl Iterator<Item = Key> {
        let (Ok(start) | Err(start)) = self.search_key(&keys.first);
        (start..).map_while(move |key_index| self.get_key(key_index).filter(|key| *key <= keys.last))
    }

    /// Returns the indexes of the blocks that can hold one of `keys`.
    pub fn find_blocks(&self, keys: KeyRange) -> Range<usize> {
        let (Ok(start) | Err(start)) = self.search_key(&keys.first);
        let (Ok(end) | Err(end)) = self.search_key(&keys.last).map(|key_index| key_index + 1);
        let count_blocks = |end| self.block_key_indexes.partition_point(|&index| usize::from(index) < end);
        count_blocks(start).saturating_sub(1)..count_blocks(end)
    }

    pub fn get_key(&self, key_index: usize) -> Option<Key> {
        let suffix = *self.suffixes.get(key_index)?;
        let group_index = self.group_starts.partition_point(|&start| usize::from(start) <= key_index) - 1;
        Some(join_key(self.prefixes[group_index], suffix))
    }

    pub fn get_block_count(&self) -> usize {
        self.block_offsets.len()
    }

    pub fn get_first_key_index(&self, block_index: usize) -> usize {
        self.block_key_indexes[block_index].into()
    }

    pub fn get_block_range(&self, block_index: usize) -> Range<u32> {
        self.block_offsets[block_index]..self.block_offsets.get(block_index + 1).copied().unwrap_or(self.index_offset)
    }
}

impl Weighted for Index {
    fn get_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&*self.prefixes)
            + size_of_val(&*self.group_starts)
            + size_of_val(&*self.suffixes)
            + size_of_val(&*self.base_bits)
            + size_of_val(&*self.block_key_indexes)
            + size_of_val(&*self.block_offsets)
            + size_of_val(&*self.continuations)
    }
}
