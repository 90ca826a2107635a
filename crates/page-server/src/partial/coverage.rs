//! Which pages a partial store holds, and from which LSN.

use std::ops::RangeInclusive;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use branchline_postgres_format::GLOBAL_TABLESPACE;
use branchline_types::{Key, KeyKind, Lsn};
use dashmap::DashMap;

/// The `cold_since` of a page in the latest hot set.
const HOT: u32 = u32::MAX;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Base {
    /// The store has the whole page at this LSN, and every later change.
    pub stored_lsn: Lsn,
    /// The page did not change between this LSN and `stored_lsn`.
    pub first_lsn: Lsn,
}

struct Entry {
    base: Base,
    /// Seconds after `Coverage::created_at`.
    cold_since: u32,
}

/// Only the store's one writer changes it.
pub struct Coverage {
    entries: DashMap<Key, Entry, foldhash::quality::RandomState>,
    /// `entries.len()` would lock every part of the map.
    page_count: AtomicUsize,
    max_page_count: AtomicUsize,
    created_at: Instant,
}

/// Shared catalogs are excluded, because `ingest::database_drop` changes `pg_database` according to state that precedes
/// the partial store's start.
pub fn is_coverable(key: &Key) -> bool {
    key.kind == KeyKind::RELATION_PAGE && key.tablespace != GLOBAL_TABLESPACE
}

impl Coverage {
    pub fn new(max_page_count: usize) -> Self {
        Self {
            entries: DashMap::default(),
            page_count: AtomicUsize::new(0),
            max_page_count: max_page_count.into(),
            created_at: Instant::now(),
        }
    }

    fn get_seconds(&self) -> u32 {
        self.created_at.elapsed().as_secs() as u32
    }

    pub fn get_base(&self, key: &Key) -> Option<Base> {
        self.entries.get(key).map(|entry| entry.base)
    }

    fn insert_entry(&self, key: Key, entry: Entry) {
        assert!(is_coverable(&key), "{key:?} cannot be covered");
        self.page_count.fetch_add(self.entries.insert(key, entry).is_none().into(), Relaxed);
    }

    pub fn add_hot_page(&self, key: Key, base: Base) {
        self.insert_entry(key, Entry { base, cold_since: HOT });
    }

    /// Returns whether the change at `lsn` must be stored. A page that the WAL initializes needs no transfer, and is
    /// likely to be in the next hot set, so `is_whole_page` adds it while there is capacity.
    pub fn admit_change(&self, key: Key, lsn: Lsn, is_whole_page: bool) -> bool {
        if self.entries.contains_key(&key) {
            return true;
        }
        let has_capacity = self.page_count.load(Relaxed) < self.max_page_count.load(Relaxed);
        let is_added = is_whole_page && has_capacity && is_coverable(&key);
        if is_added {
            let base = Base { stored_lsn: lsn, first_lsn: lsn };
            self.insert_entry(key, Entry { base, cold_since: self.get_seconds() });
        }
        is_added
    }

    fn retain_entries(&self, is_kept: impl FnMut(&Key, &mut Entry) -> bool) {
        self.entries.retain(is_kept);
        self.page_count.store(self.entries.len(), Relaxed);
    }

    pub fn remove_range(&self, keys: RangeInclusive<Key>) {
        self.retain_entries(|key, _| !keys.contains(key));
    }

    /// Makes `hot_keys` the hot set, and returns those that need a base, in descending order.
    pub fn replace_hot_set(&self, hot_keys: &[Key]) -> Vec<Key> {
        let now = self.get_seconds();
        self.entries.iter_mut().for_each(|mut entry| entry.cold_since = entry.cold_since.min(now));
        let is_missing = |key: &Key| self.entries.get_mut(key).map(|mut entry| entry.cold_since = HOT).is_none();
        let mut missing_keys: Vec<_> = hot_keys.iter().copied().filter(is_coverable).filter(is_missing).collect();
        missing_keys.sort_unstable_by(|left, right| right.cmp(left));
        missing_keys
    }

    /// Removes the pages that left the hot set over `retention` ago, and further cold ones, oldest first, until an eighth
    /// of `max_page_count` is free.
    pub fn remove_cold_pages(&self, retention: Duration, max_page_count: usize) {
        self.max_page_count.store(max_page_count, Relaxed);
        let mut times: Vec<_> = self.entries.iter().map(|entry| entry.cold_since).filter(|time| *time != HOT).collect();
        let excess_count = self.entries.len().saturating_sub(max_page_count / 8 * 7).min(times.len());
        let size_limit = excess_count.checked_sub(1).map_or(0, |index| *times.select_nth_unstable(index).1 + 1);
        let first_kept_time = size_limit.max(self.get_seconds().saturating_sub(retention.as_secs() as u32));
        self.retain_entries(|_, entry| entry.cold_since >= first_kept_time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_coverage_keeps_hot_pages_and_needs_a_new_base_for_removed_ones() {
        let [hot, cold, excess] = [0, 1, 2].map(|block| Key {
            kind: KeyKind::RELATION_PAGE,
            tablespace: 1663,
            database: 5,
            relation: 1,
            fork: 0,
            block,
        });
        let coverage = Coverage::new(2);
        assert_eq!([hot, cold, excess].map(|key| coverage.admit_change(key, Lsn(8), true)), [true, true, false]);
        assert_eq!(coverage.replace_hot_set(&[cold, hot]), []);
        assert_eq!(coverage.replace_hot_set(&[excess, hot, Key { tablespace: GLOBAL_TABLESPACE, ..hot }]), [excess]);
        coverage.remove_cold_pages(Duration::from_secs(3600), 2);
        assert_eq!([hot, cold].map(|key| coverage.admit_change(key, Lsn(16), false)), [true, false]);
        assert!(coverage.admit_change(cold, Lsn(24), true));
        assert_eq!(coverage.get_base(&cold).map(|base| base.first_lsn), Some(Lsn(24)));
    }
}
