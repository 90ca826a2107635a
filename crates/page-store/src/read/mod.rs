//! The read path. A synchronous [`attempt`] either rebuilds a value from cached data, or names everything that is
//! missing. The asynchronous reads fetch all of that in one parallel round and try again.

mod ancestor_summary;
mod attempt;
mod value_cache;

use std::collections::BTreeSet;
use std::sync::Arc;

use branchline_types::{Key, Lsn, Result};
use foldhash::HashMap;
use futures::future::try_join_all;

pub(crate) use self::ancestor_summary::SummarySlot;
use self::attempt::Attempt;
pub(crate) use self::value_cache::{CachedValue, ValueKey};
use crate::format::block::Block;
use crate::format::index::Index;
use crate::format::section::SectionAddress;
use crate::run::Run;
use crate::state::BranchState;
use crate::storage::{Extent, LayerSection, Storage};
use crate::{Branch, CachedRead, Value};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    /// The LSN must be ingested and retained.
    Client,
    /// The caller knows that the branch's own sources are right at the LSN: it is the boundary of a source, or in the
    /// batch that the caller is writing. Ancestors are still checked.
    Internal,
}

/// The sections of one kind that a read misses or has fetched. It holds the latter, so that the read completes even if
/// they do not fit in the cache.
struct SectionSet<T> {
    missing: Vec<Extent>,
    fetched: Option<HashMap<SectionAddress, Arc<T>>>,
}

impl<T: LayerSection> SectionSet<T> {
    const EMPTY: Self = Self { missing: Vec::new(), fetched: None };

    #[inline]
    fn find_section(&mut self, storage: &Storage, extent: Extent) -> Option<Arc<T>> {
        let fetched = self.fetched.as_ref().and_then(|fetched| fetched.get(&extent.get_address()).cloned());
        let section = fetched.or_else(|| storage.get_cached_section(&extent));
        if section.is_none() {
            self.missing.push(extent);
        }
        section
    }

    async fn fetch_missing(&mut self, storage: &Arc<Storage>) -> Result<()> {
        let mut extents = std::mem::take(&mut self.missing);
        if !extents.is_empty() {
            extents.sort_unstable_by_key(|extent| (extent.object.id, extent.range.start));
            extents.dedup_by_key(|extent| extent.get_address());
            let sections = storage.fetch_sections(&extents).await?;
            self.fetched.get_or_insert_default().extend(extents.iter().map(Extent::get_address).zip(sections));
        }
        Ok(())
    }
}

/// What the attempts of one read have found missing, and have fetched.
struct Fetches {
    /// The runs that miss a directory or a section. Holding them delays the deletion of their objects.
    runs: Vec<Arc<Run>>,
    indexes: SectionSet<Index>,
    blocks: SectionSet<Block>,
}

impl Fetches {
    const EMPTY: Self = Self { runs: Vec::new(), indexes: SectionSet::EMPTY, blocks: SectionSet::EMPTY };

    fn hold_run(&mut self, run: &Arc<Run>) {
        if !self.runs.iter().any(|held| Arc::ptr_eq(held, run)) {
            self.runs.push(run.clone());
        }
    }

    async fn fetch_missing(&mut self, state: &BranchState) -> Result<()> {
        let storage = state.get_storage();
        storage.metrics.fetch_rounds.inc();
        let runs = std::mem::take(&mut self.runs);
        let directories = try_join_all(runs.iter().map(|run| run.load_directory(storage)));
        let results =
            futures::join!(directories, self.indexes.fetch_missing(storage), self.blocks.fetch_missing(storage));
        let mut result = results.0.and(results.1).and(results.2);
        // After a split, the other half deletes a shared layer once no manifest names it, without knowing of this read.
        let is_current = |run| state.iterate_lineage().any(|state| state.view.load().find_run(run).is_some());
        if result.is_ok() || !runs.iter().all(is_current) {
            return Ok(());
        }
        for branch in BTreeSet::from_iter(runs.iter().map(|run| run.branch)) {
            result = state.shard.confirm_corruption(branch, result).await;
        }
        result
    }
}

impl BranchState {
    pub(crate) fn read_cached_value(
        self: &Arc<Self>,
        key: &Key,
        lsn: Lsn,
        access: Access,
        value: &mut Vec<u8>,
    ) -> Result<CachedRead> {
        let mut fetches = Fetches::EMPTY;
        Attempt::new(self, key, &mut fetches, value).read_value(lsn, access)
    }

    pub(crate) async fn read_values(
        self: &Arc<Self>,
        keys: &[Key],
        lsn: Lsn,
        access: Access,
    ) -> Result<Vec<Option<Value>>> {
        let mut values = vec![None; keys.len()];
        let mut pending: Vec<_> = (0..keys.len()).collect();
        let mut fetches = Fetches::EMPTY;
        loop {
            for key_index in std::mem::take(&mut pending) {
                let mut bytes = Vec::new();
                match Attempt::new(self, &keys[key_index], &mut fetches, &mut bytes).read_value(lsn, access)? {
                    CachedRead::Found(version) => values[key_index] = Some(Value { version, bytes }),
                    CachedRead::Absent => {}
                    CachedRead::NotCached => pending.push(key_index),
                }
            }
            if pending.is_empty() {
                return Ok(values);
            }
            Box::pin(fetches.fetch_missing(self)).await?;
        }
    }
}

/// Every read fails with `Unavailable` if the branch has not reached `lsn`, with `Refused` if cleanup has passed it,
/// and with `Corruption` if a layer that it needs is damaged or missing.
impl Branch {
    /// Reads on the caller's thread, from memory and the disk cache. `value` is empty if the key is absent.
    pub fn read_cached_value(&self, key: &Key, lsn: Lsn, value: &mut Vec<u8>) -> Result<CachedRead> {
        self.state.read_cached_value(key, lsn, Access::Client, value)
    }

    /// Does not yield if everything is cached.
    pub async fn read_value(&self, key: &Key, lsn: Lsn) -> Result<Option<Value>> {
        Ok(self.read_values(std::slice::from_ref(key), lsn).await?.pop().flatten())
    }

    /// Returns the values in the order of `keys`. The object reads of all keys are parallel and coalesced.
    pub async fn read_values(&self, keys: &[Key], lsn: Lsn) -> Result<Vec<Option<Value>>> {
        self.state.read_values(keys, lsn, Access::Client).await
    }
}
