//! Bounded caches of decoded sections and of values.

use std::hash::Hash;
use std::sync::Arc;

use branchline_types::{PAGE_SIZE, Result};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::Storage;
use crate::format::block::Block;
use crate::format::index::Index;
use crate::format::section::SectionAddress;

pub(crate) trait Weighted {
    fn get_memory_bytes(&self) -> usize;
}

/// A kind of section in a layer.
pub(crate) trait LayerSection: Weighted + Sized + Send + Sync + 'static {
    fn decode_contents(address: SectionAddress, contents: Vec<u8>) -> Result<Self>;
    fn get_cache(storage: &Storage) -> &MemoryCache<SectionAddress, Self>;
}

impl LayerSection for Index {
    fn decode_contents(address: SectionAddress, contents: Vec<u8>) -> Result<Self> {
        Self::decode_index(&contents, address.offset)
    }

    fn get_cache(storage: &Storage) -> &MemoryCache<SectionAddress, Self> {
        &storage.indexes
    }
}

impl LayerSection for Block {
    fn decode_contents(_: SectionAddress, contents: Vec<u8>) -> Result<Self> {
        Self::decode_block(contents)
    }

    fn get_cache(storage: &Storage) -> &MemoryCache<SectionAddress, Self> {
        &storage.blocks
    }
}

#[derive(Clone)]
pub(crate) struct MemoryWeighter;

impl<K, T: Weighted> Weighter<K, Arc<T>> for MemoryWeighter {
    fn weight(&self, _: &K, entry: &Arc<T>) -> u64 {
        entry.get_memory_bytes() as u64
    }
}

pub(crate) type MemoryCache<K, T> = Cache<K, Arc<T>, MemoryWeighter>;

pub(super) fn create_memory_cache<K: Eq + Hash, T: Weighted>(capacity_bytes: u64) -> MemoryCache<K, T> {
    Cache::with_weighter((capacity_bytes as usize / PAGE_SIZE).max(1), capacity_bytes, MemoryWeighter)
}
