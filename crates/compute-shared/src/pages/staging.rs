//! Readahead that has arrived during a scan.
//!
//! It is private to the process, so that it need not pass through the cache, and is validated like any other fetched
//! page when it is read.

use branchline_postgres_format::Page;
use branchline_types::{Key, Lsn, RelationFork};
use foldhash::HashMap;

use super::Access;
use super::fetcher::FetchedPage;
use super::readahead::MAX_SCAN_DISTANCE;

/// A scan consumes each reply before it receives the next from that server, unless another read needs a later reply.
/// More pages than this are left over from scans that ended early.
const MAX_STAGED_PAGES: usize = MAX_SCAN_DISTANCE as usize + 256;

#[derive(Default)]
pub(super) struct StagedPages {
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

    /// Returns false if the page is absent, or is not of the scanned file.
    pub fn offer_page(&mut self, page: &FetchedPage<'_>) -> bool {
        let is_scanned = self.scanned_file.is_some() && self.scanned_file == page.key.get_relation_fork();
        let Some(contents) = page.contents.filter(|_| is_scanned) else { return false };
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
