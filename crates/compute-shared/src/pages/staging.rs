//! Pages that have arrived ahead of their use by a sequential scan or an index scan.
//!
//! They are private to the process, so that they need not pass through the cache, and are validated like any other
//! fetched page when they are read.

use branchline_postgres_format::Page;
use branchline_types::{Key, Lsn, RelationFork};
use foldhash::HashMap;

use super::Access;
use super::fetcher::FetchedPage;
use super::readahead::MAX_SCAN_DISTANCE;

/// A scan consumes each reply before it receives the next from that server, unless another read needs a later reply.
/// More pages than this are left over from scans that ended early.
pub(super) const MAX_STAGED_PAGES: usize = MAX_SCAN_DISTANCE as usize + 512;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Prediction {
    /// An index scan will read the page with this access.
    Active(Access),
    /// The scan has ended while the request was pending, so the reply is discarded.
    Cancelled,
}

#[derive(Default)]
pub(super) struct StagedPages {
    predictions: HashMap<Key, Prediction>,
    /// The file of the last scan, until it is read in another way.
    scanned_file: Option<RelationFork>,
    /// Each page's `valid_lsn` and its index in `buffers`.
    entries: HashMap<Key, (Lsn, usize)>,
    /// Buffers are reused, because the allocator would return them to the kernel after every reply.
    buffers: Vec<Page>,
    free_indexes: Vec<usize>,
}

impl StagedPages {
    pub fn record_read(&mut self, key: &Key, access: Access) {
        let file = key.get_relation_fork();
        if access == Access::Scan {
            self.scanned_file = file;
        } else if self.scanned_file == file {
            self.scanned_file = None;
        }
    }

    pub fn has_page(&self, key: &Key) -> bool {
        self.entries.contains_key(key)
    }

    /// Returns false if the page is already expected, by readahead or by a prediction.
    pub fn add_prediction(&mut self, key: Key, access: Access, is_pending: bool) -> bool {
        let is_new = match self.predictions.get(&key) {
            Some(prediction) => *prediction == Prediction::Cancelled,
            None => !is_pending && !self.has_page(&key),
        };
        if is_new {
            self.predictions.insert(key, Prediction::Active(access));
        }
        is_new
    }

    pub fn is_predicted(&self, key: &Key) -> bool {
        matches!(self.predictions.get(key), Some(Prediction::Active(_)))
    }

    pub fn take_prediction(&mut self, key: &Key) -> Option<Access> {
        match self.predictions.remove(key)? {
            Prediction::Active(access) => Some(access),
            Prediction::Cancelled => None,
        }
    }

    pub fn cancel_prediction(&mut self, key: &Key, is_pending: impl FnOnce() -> bool) {
        if self.predictions.remove(key).is_some() && self.take_page(key).is_none() && is_pending() {
            self.predictions.insert(*key, Prediction::Cancelled);
        }
    }

    /// Call it when no request is pending. The replies on a failed connection never arrive.
    pub fn remove_cancelled_predictions(&mut self) {
        self.predictions.retain(|_, prediction| *prediction != Prediction::Cancelled);
    }

    /// Returns false if the page is absent, or is neither predicted nor of the scanned file.
    pub fn offer_page(&mut self, page: &FetchedPage<'_>) -> bool {
        let prediction = self.predictions.get(page.key).copied();
        if prediction == Some(Prediction::Cancelled) {
            self.predictions.remove(page.key);
            return true;
        }
        let is_scanned = self.scanned_file.is_some() && self.scanned_file == page.key.get_relation_fork();
        let Some(contents) = page.contents.filter(|_| is_scanned || prediction.is_some()) else { return false };
        if self.entries.len() == MAX_STAGED_PAGES {
            self.free_indexes.extend(self.entries.drain().map(|(_, (_, index))| index));
        }
        let index = self.free_indexes.pop().unwrap_or(self.buffers.len());
        match self.buffers.get_mut(index) {
            Some(buffer) => *buffer = *contents,
            None => self.buffers.push(*contents),
        }
        self.free_indexes.extend(self.entries.insert(*page.key, (page.valid_lsn, index)).map(|(_, index)| index));
        true
    }

    pub fn take_page<'a>(&'a mut self, key: &'a Key) -> Option<FetchedPage<'a>> {
        let (valid_lsn, index) = self.entries.remove(key)?;
        self.free_indexes.push(index);
        Some(FetchedPage { key, contents: Some(&self.buffers[index]), valid_lsn })
    }
}
