//! The read path. A synchronous [`attempt`] either rebuilds a value from cached data, or names everything that is
//! missing. The asynchronous reads fetch all of that in one parallel round and try again.

mod ancestor_summary;
mod attempt;
mod fetches;
mod readahead;
mod stored_keys;
mod value_cache;

use std::sync::Arc;

use branchline_types::{Key, Lsn, Result};

pub(crate) use self::ancestor_summary::SummarySlot;
use self::attempt::Attempt;
use self::fetches::Fetches;
pub(crate) use self::readahead::Scans;
pub(crate) use self::value_cache::{CachedValue, ValueKey};
use crate::state::BranchState;
use crate::{Branch, CachedRead, Value};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    /// The LSN must be ingested and retained.
    Client,
    /// The caller knows that the branch's own sources are right at the LSN: it is the boundary of a source, or in the
    /// batch that the caller is writing. Ancestors are still checked.
    Internal,
}

/// Decides what a read may take from other readers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadClass {
    /// Fills the memory caches.
    Demand,
    /// Many keys in ascending order, which are unlikely to be read again. It adds only indexes to the memory caches.
    Scan,
    /// Like `Scan`, and its object reads have their own limit, so that they never queue ahead of another class.
    Background,
}

impl BranchState {
    pub(crate) fn read_cached_value(
        self: &Arc<Self>,
        key: &Key,
        lsn: Lsn,
        access: Access,
        value: &mut Vec<u8>,
    ) -> Result<CachedRead> {
        Attempt::new(self, key, &mut Fetches::new(ReadClass::Demand), value).read_value(lsn, access)
    }

    pub(crate) async fn read_values(
        self: &Arc<Self>,
        keys: &[Key],
        lsn: Lsn,
        access: Access,
        class: ReadClass,
    ) -> Result<Vec<Option<Value>>> {
        let mut values = vec![None; keys.len()];
        let mut pending: Vec<_> = (0..keys.len()).collect();
        let mut fetches = Fetches::new(class);
        let mut last_scanned_key = keys.last().filter(|_| class == ReadClass::Scan);
        loop {
            for key_index in std::mem::take(&mut pending) {
                let mut bytes = Vec::new();
                match Attempt::new(self, &keys[key_index], &mut fetches, &mut bytes).read_value(lsn, access)? {
                    CachedRead::Found(version) => values[key_index] = Some(Value { version, bytes }),
                    CachedRead::Absent => {}
                    CachedRead::NotCached => pending.push(key_index),
                }
            }
            if let Some(key) = last_scanned_key.take() {
                self.advance_scan(*key, keys.len(), lsn, !pending.is_empty());
            }
            if pending.is_empty() {
                return Ok(values);
            }
            Box::pin(fetches.fetch_missing(self)).await?;
        }
    }
}

/// Reads on the caller's thread, from memory and the disk cache. Consecutive reads share decoded blocks.
pub struct CachedReader<'a> {
    branch: &'a Arc<BranchState>,
    fetches: Fetches,
    last_read: Option<(Key, Lsn)>,
    read_count: usize,
}

impl Drop for CachedReader<'_> {
    fn drop(&mut self) {
        if let Some((key, lsn)) = self.last_read.filter(|_| self.fetches.class == ReadClass::Scan) {
            self.branch.advance_scan(key, self.read_count, lsn, false);
        }
    }
}

impl CachedReader<'_> {
    /// `value` is empty if the key is absent.
    pub fn read_value(&mut self, key: &Key, lsn: Lsn, value: &mut Vec<u8>) -> Result<CachedRead> {
        (self.last_read, self.read_count) = (Some((*key, lsn)), self.read_count + 1);
        Attempt::new(self.branch, key, &mut self.fetches, value).read_value(lsn, Access::Client)
    }
}

/// Every read fails with `Unavailable` if the branch has not reached `lsn`, with `Refused` if cleanup has passed it,
/// and with `Corruption` if a layer that it needs is damaged or missing.
impl Branch {
    pub fn create_cached_reader(&self, class: ReadClass) -> CachedReader<'_> {
        CachedReader { branch: &self.state, fetches: Fetches::new(class), last_read: None, read_count: 0 }
    }

    /// Does not yield if everything is cached.
    pub async fn read_value(&self, key: &Key, lsn: Lsn) -> Result<Option<Value>> {
        Ok(self.read_values(std::slice::from_ref(key), lsn, ReadClass::Demand).await?.pop().flatten())
    }

    /// Returns the values in the order of `keys`. The object reads of all keys are parallel and coalesced.
    pub async fn read_values(&self, keys: &[Key], lsn: Lsn, class: ReadClass) -> Result<Vec<Option<Value>>> {
        self.state.read_values(keys, lsn, Access::Client, class).await
    }
}
