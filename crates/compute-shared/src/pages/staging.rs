//! Readahead that has arrived during a scan.
//!
//! It is private to the process, so that it need not pass through the cache, and is validated like any other fetched
//! page when it is read.

use std::collections::BTreeMap;

use branchline_postgres_format::Page;
use branchline_types::{Key, Lsn};

use super::fetcher::FetchedPage;

/// A scan consumes each reply before it receives the next from that server, so more pages than this are mostly left
/// over from scans that ended early.
const MAX_STAGED_PAGES: usize = 512;

#[derive(Default)]
pub(super) struct StagedPages {
    /// Each page's `not_modified_since` and its index in `buffers`.
    entries: BTreeMap<Key, (Lsn, usize)>,
    /// Buffers are reused, because the allocator would return them to the kernel after every reply.
    buffers: Vec<Page>,
    free_indexes: Vec<usize>,
}

impl StagedPages {
    pub fn has_page(&self, key: &Key) -> bool {
        self.entries.contains_key(key)
    }

    pub fn insert_page(&mut self, key: Key, contents: &Page, not_modified_since: Lsn) {
        if self.entries.len() == MAX_STAGED_PAGES {
            self.free_indexes.extend(std::mem::take(&mut self.entries).into_values().map(|(_, index)| index));
        }
        let index = self.free_indexes.pop().unwrap_or(self.buffers.len());
        match self.buffers.get_mut(index) {
            Some(buffer) => *buffer = *contents,
            None => self.buffers.push(*contents),
        }
        self.free_indexes.extend(self.entries.insert(key, (not_modified_since, index)).map(|(_, index)| index));
    }

    pub fn take_page<'a>(&'a mut self, key: &'a Key) -> Option<FetchedPage<'a>> {
        let (not_modified_since, index) = self.entries.remove(key)?;
        self.free_indexes.push(index);
        Some(FetchedPage { key, contents: Some(&self.buffers[index]), not_modified_since })
    }
}
