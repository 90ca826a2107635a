//! The pages that replay has created, which the feed need not load.
//!
//! Such a page stays in `shared_buffers` until it is written, and is in the page cache from then on. Loading it would make
//! all later WAL wait until a page server has ingested it. A wrong entry only costs replay a cache miss.

use branchline_types::Key;

const MAX_PAGE_COUNT: usize = 100_000;
/// The cache evicts almost none of the pages while it admits this fraction of its capacity.
const ADMISSION_DIVISOR: u64 = 4;

#[derive(Default)]
pub struct InitializedPages {
    keys: foldhash::HashSet<Key>,
    /// The cache's count when `keys` was last empty.
    first_admission_count: u64,
}

impl InitializedPages {
    pub fn insert_key(&mut self, key: Key) {
        self.keys.insert(key);
    }

    pub fn has_key(&self, key: &Key) -> bool {
        self.keys.contains(key)
    }

    /// Forgets all pages once the cache can have evicted some.
    pub fn expire_keys(&mut self, admission_count: u64, capacity_pages: u64) {
        if admission_count - self.first_admission_count > capacity_pages / ADMISSION_DIVISOR
            || self.keys.len() > MAX_PAGE_COUNT
        {
            self.keys.clear();
            self.first_admission_count = admission_count;
        }
    }
}
