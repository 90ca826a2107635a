//! What the attempts of one read have found missing, and what they have fetched.

use std::collections::BTreeSet;
use std::sync::Arc;

use branchline_types::{ErrorKind, Result};
use foldhash::HashMap;
use futures::future::join_all;

use super::ReadClass;
use crate::block_copies::{locate_block_copies, read_block_copies};
use crate::format::block::Block;
use crate::format::directory::{Directory, Partition};
use crate::format::index::Index;
use crate::format::section::SectionAddress;
use crate::run::Run;
use crate::state::BranchState;
use crate::storage::{Extent, LayerSection, Storage};

/// The sections of one kind that a read misses or has fetched. It holds the latter, so that the read completes even if
/// they do not fit in the cache.
pub(super) struct SectionSet<T> {
    fills_cache: bool,
    class: ReadClass,
    missing: Vec<Extent>,
    fetched: Option<HashMap<SectionAddress, Arc<T>>>,
    /// Without `fills_cache`, the last section that was read from each layer. Ascending keys never need an earlier one.
    last_sections: Vec<(SectionAddress, Arc<T>)>,
}

impl<T: LayerSection> SectionSet<T> {
    fn new(fills_cache: bool, class: ReadClass) -> Self {
        Self { fills_cache, class, missing: Vec::new(), fetched: None, last_sections: Vec::new() }
    }

    #[inline]
    pub fn find_section(&mut self, storage: &Storage, extent: Extent) -> Option<Arc<T>> {
        if self.class == ReadClass::Demand {
            storage.hot_chunks.record_read(&extent);
        }
        let fetched = self.fetched.as_ref().and_then(|fetched| fetched.get(&extent.get_address()).cloned());
        let section = fetched.or_else(|| match self.fills_cache {
            true => storage.get_cached_section(&extent),
            false => self.read_transient_section(storage, &extent),
        });
        if section.is_none() {
            self.missing.push(extent);
        }
        section
    }

    fn read_transient_section(&mut self, storage: &Storage, extent: &Extent) -> Option<Arc<T>> {
        let address = extent.get_address();
        if let Some(index) = self.last_sections.iter().position(|(last, _)| last.object_id == address.object_id) {
            if self.last_sections[index].0 == address {
                return Some(self.last_sections[index].1.clone());
            }
            self.last_sections.swap_remove(index);
        }
        let section = T::get_cache(storage).peek(&address).or_else(|| storage.read_disk_section(extent))?;
        self.last_sections.push((address, section.clone()));
        Some(section)
    }

    /// Returns the outcome for each section.
    async fn fetch_missing(&mut self, storage: &Arc<Storage>, class: ReadClass) -> Vec<(Extent, Result<()>)> {
        let mut extents = std::mem::take(&mut self.missing);
        if extents.is_empty() {
            return Vec::new();
        }
        extents.sort_unstable_by_key(|extent| (extent.object.id, extent.range.start));
        extents.dedup_by_key(|extent| extent.get_address());
        let sections = storage.fetch_sections::<T>(&extents, class).await;
        let keep_section = |(extent, section): (Extent, Result<Arc<T>>)| {
            let result = section.map(|section| self.keep_section(storage, &extent, section));
            (extent, result)
        };
        extents.into_iter().zip(sections).map(keep_section).collect()
    }

    fn keep_section(&mut self, storage: &Storage, extent: &Extent, section: Arc<T>) {
        if self.fills_cache {
            storage.cache_section(extent.get_address(), section.clone());
        }
        self.fetched.get_or_insert_default().insert(extent.get_address(), section);
    }
}

pub(super) struct Fetches {
    pub class: ReadClass,
    /// The runs that miss a directory or a section. Holding them delays the deletion of their objects.
    runs: Vec<Arc<Run>>,
    /// Those that miss their directory.
    unloaded_runs: Vec<Arc<Run>>,
    indexes: SectionSet<Index>,
    /// The copy of each missing index.
    index_copies: Option<HashMap<SectionAddress, Option<Extent>>>,
    blocks: SectionSet<Block>,
    /// Every block counts as missing, so the attempts list them all and decode none.
    is_readahead: bool,
}

fn insert_run(runs: &mut Vec<Arc<Run>>, run: &Arc<Run>) {
    if !runs.iter().any(|other| Arc::ptr_eq(other, run)) {
        runs.push(run.clone());
    }
}

impl Fetches {
    pub fn new(class: ReadClass) -> Self {
        let blocks = SectionSet::new(class == ReadClass::Demand, class);
        Self {
            class,
            runs: Vec::new(),
            unloaded_runs: Vec::new(),
            indexes: SectionSet::new(true, class),
            index_copies: None,
            is_readahead: false,
            blocks,
        }
    }

    pub fn for_readahead() -> Self {
        Self { is_readahead: true, ..Self::new(ReadClass::Scan) }
    }

    #[inline]
    pub fn find_block(&mut self, storage: &Storage, extent: Extent) -> Option<Arc<Block>> {
        if self.is_readahead {
            self.blocks.missing.push(extent);
            return None;
        }
        self.blocks.find_section(storage, extent)
    }

    pub fn take_missing_blocks(&mut self) -> Vec<Extent> {
        std::mem::take(&mut self.blocks.missing)
    }

    pub fn has_missing_index(&self) -> bool {
        !self.unloaded_runs.is_empty() || !self.indexes.missing.is_empty()
    }

    pub fn hold_run(&mut self, run: &Arc<Run>) {
        insert_run(&mut self.runs, run);
    }

    pub fn request_directory(&mut self, run: &Arc<Run>) {
        insert_run(&mut self.unloaded_runs, run);
    }

    /// Like `SectionSet::find_section`, but it also finds the index's copy in the disk cache.
    #[inline]
    pub fn find_index(
        &mut self,
        storage: &Storage,
        run: &Run,
        directory: &Directory,
        partition: &Partition,
    ) -> Option<Arc<Index>> {
        let extent = run.get_index_extent(directory, partition);
        self.indexes.find_section(storage, extent.clone()).or_else(|| {
            let copy = run.locate_index_copy(directory, partition);
            let bytes = copy.as_ref().and_then(|copy| storage.read_disk_extent(copy));
            let index = bytes.and_then(|bytes| self.decode_index_copy(storage, &extent, &bytes));
            match index {
                Some(_) => drop(self.indexes.missing.pop()),
                None => drop(self.index_copies.get_or_insert_default().insert(extent.get_address(), copy)),
            }
            index
        })
    }

    fn decode_index_copy(&mut self, storage: &Storage, extent: &Extent, bytes: &[u8]) -> Option<Arc<Index>> {
        let index = Arc::<Index>::new(storage.decode_extent(extent, bytes).ok()?);
        self.indexes.keep_section(storage, extent, index.clone());
        Some(index)
    }

    /// Returns true if one of `damaged_blocks`, which are in `runs`, has an intact copy.
    async fn fetch_block_copies(
        &mut self,
        state: &BranchState,
        runs: &[Arc<Run>],
        damaged_blocks: &[Extent],
    ) -> Result<bool> {
        let (storage, ranges) = (state.get_storage(), state.shard.materializer.get_duplicated_ranges());
        let (mut read_objects, mut copies, mut has_copy) = (BTreeSet::new(), Vec::new(), false);
        for block in damaged_blocks {
            let Some(extent) = runs.iter().find_map(|run| locate_block_copies(run, block, ranges)) else { continue };
            if read_objects.insert(extent.object) {
                copies.extend(read_block_copies(storage, &extent).await?);
            }
            if let Some(copy) = copies.iter().find(|copy| copy.get_address() == block.get_address()) {
                self.blocks.keep_section(storage, block, Arc::new(storage.decode_extent(block, &copy.section)?));
                has_copy = true;
            }
        }
        Ok(has_copy)
    }

    pub async fn fetch_missing(&mut self, state: &BranchState) -> Result<()> {
        let storage = state.get_storage();
        storage.metrics.fetch_rounds.inc();
        let runs = std::mem::take(&mut self.runs);
        let unloaded_runs = std::mem::take(&mut self.unloaded_runs);
        let (directories, indexes, blocks) = futures::join!(
            join_all(unloaded_runs.iter().map(|run| run.load_directory(storage))),
            self.indexes.fetch_missing(storage, self.class),
            self.blocks.fetch_missing(storage, self.class)
        );
        let mut results: Vec<_> = directories.into_iter().map(|result| result.map(drop)).collect();
        let index_copies = self.index_copies.take().unwrap_or_default();
        for (extent, result) in indexes {
            if result.as_ref().is_err_and(|error| error.kind == ErrorKind::Corruption)
                && let Some(Some(copy)) = index_copies.get(&extent.get_address())
            {
                match storage.read_stored_extent(copy, self.class).await {
                    Ok(bytes) => results.extend(self.decode_index_copy(storage, &extent, &bytes).map(|_| Ok(()))),
                    Err(error) if error.kind == ErrorKind::Corruption => {}
                    Err(error) => return Err(error),
                }
            }
            results.push(result);
        }
        let mut damaged_blocks = Vec::new();
        for (extent, result) in blocks {
            if result.as_ref().is_err_and(|error| error.kind == ErrorKind::Corruption) {
                damaged_blocks.push(extent);
            }
            results.push(result);
        }
        let has_progress =
            self.fetch_block_copies(state, &runs, &damaged_blocks).await? || results.iter().any(Result::is_ok);
        let errors = results.into_iter().filter_map(Result::err);
        let mut result = errors.min_by_key(|error| error.kind != ErrorKind::Corruption).map_or(Ok(()), Err);
        // After a split, the other half deletes a shared layer once no manifest names it, without knowing of this read.
        let is_current = |run| state.iterate_lineage().any(|state| state.view.load().find_run(run).is_some());
        if result.is_ok() || !runs.iter().all(is_current) {
            return Ok(());
        }
        for branch in BTreeSet::from_iter(runs.iter().map(|run| run.branch)) {
            result = state.shard.report_corruption(branch, result).await;
        }
        // A round also fetches from older runs in case they are needed. The next attempt shows whether the damaged one is.
        result.or_else(|error| if has_progress && error.kind == ErrorKind::Corruption { Ok(()) } else { Err(error) })
    }
}
