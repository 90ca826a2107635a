//! Bounded caches of decoded sections.

use std::sync::Arc;

use branchline_types::{PAGE_SIZE, Result};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::Storage;
use crate::format::block::Block;
use crate::format::index::Index;
use crate::format::section::SectionAddress;

/// A kind of section in a layer.
pub(crate) trait LayerSection: Sized + Send + Sync + 'static {
    fn decode_contents(address: SectionAddress, contents: Vec<u8>) -> Result<Self>;
    fn get_weight(&self) -> usize;
    fn get_cache(storage: &Storage) -> &MemoryCache<Self>;
}

impl LayerSection for Index {
    fn decode_contents(address: SectionAddress, contents: Vec<u8>) -> Result<Self> {
        Self::decode_index(&contents, address.offset)
    }

    fn get_weight(&self) -> usize {
        self.get_memory_bytes()
    }

    fn get_cache(storage: &Storage) -> &MemoryCache<Self> {
        &storage.indexes
    }
}

impl LayerSection for Block {
    fn decode_contents(_: SectionAddress, contents: Vec<u8>) -> Result<Self> {
        Self::decode_block(contents)
    }

    fn get_weight(&self) -> usize {
        self.get_memory_bytes()
    }

    fn get_cache(storage: &Storage) -> &MemoryCache<Self> {
        &storage.blocks
    }
}

#[derive(Clone)]
pub(crate) struct SectionWeighter;

impl<T: LayerSection> Weighter<SectionAddress, Arc<T>> for SectionWeighter {
    fn weight(&self, _: &SectionAddress, section: &Arc<T>) -> u64 {
        section.get_weight() as u64
    }
}

pub(crate) type MemoryCache<T> = Cache<SectionAddress, Arc<T>, SectionWeighter>;

pub(super) fn create_memory_cache<T: LayerSection>(capacity_bytes: u64) -> MemoryCache<T> {
    Cache::with_weighter((capacity_bytes as usize / (2 * PAGE_SIZE)).max(1), capacity_bytes, SectionWeighter)
}
