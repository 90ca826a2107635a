//! The bounded page cache: a set-associative index in shared memory, and page contents in files.
//!
//! A page can occupy only the ways of one set. Each set has its own lock and its own clock sweep, so there are no
//! global lists. After any error of a file, the page is no longer cached. A checksum catches the failures that Linux
//! does not report: after a failed writeback, a read returns whichever page the disk held before.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32};

use branchline_postgres_format::{Page, compute_crc32c};
use branchline_types::{Key, KeyKind, PAGE_SIZE, Result};
use zerocopy::FromBytes;

use super::cache_files::PageLocation;
use super::hot_set::is_inner_page;
use super::last_written::RecentWrites;
use crate::SharedServer;
use crate::sync::{Lock, LockGuard};

pub(super) const WAY_COUNT: usize = 32;
/// A page survives this many sweeps without use, at most.
pub(super) const MAX_USAGE: u8 = 7;
/// A full set takes one in this many pages of long scans. One scan then displaces little, and repeated scans of a table
/// that fits still come to be cached.
const SCAN_ADMISSION_INTERVAL: u8 = 16;
const EMPTY_TAG: u32 = 0;

pub(super) fn hash_words(words: &[u32]) -> u64 {
    words.iter().fold(0x243F_6A88_85A3_08D3, |hash, word| {
        let product = u128::from(hash ^ u64::from(*word)) * 0x9E37_79B9_7F4A_7C15;
        (product >> 64) as u64 ^ product as u64
    })
}

pub(super) type KeyWords = [u32; 5];

pub(super) fn encode_key(key: &Key) -> KeyWords {
    [key.tablespace, key.database, key.relation, key.fork.into(), key.block]
}

pub(super) fn decode_key([tablespace, database, relation, fork, block]: KeyWords) -> Key {
    Key { kind: KeyKind::RELATION_PAGE, tablespace, database, relation, fork: fork as u8, block }
}

/// `lock` protects all fields, and the set's part of its file.
#[derive(FromBytes)]
#[repr(C, align(64))]
pub(crate) struct CacheSet {
    recent_writes: RecentWrites,
    lock: Lock,
    clock_hand: AtomicU8,
    /// Counts the pages of long scans that found the set full.
    scan_page_count: AtomicU8,
    /// One bit for each way, which is set if `is_inner_page` holds.
    inner_ways: AtomicU32,
    usages: [AtomicU8; WAY_COUNT],
    /// Reads by the backends of read-only endpoints. All are halved when one overflows, so old reads lose weight.
    read_counts: [AtomicU8; WAY_COUNT],
    /// Part of each key's hash, so that a look-up reads few cache lines.
    tags: [AtomicU32; WAY_COUNT],
    keys: [[AtomicU32; 5]; WAY_COUNT],
    checksums: [AtomicU32; WAY_COUNT],
}

impl CacheSet {
    /// The size of the pages that one set holds.
    pub const BYTE_COUNT: u64 = (WAY_COUNT * PAGE_SIZE) as u64;

    fn get_key_words(&self, way: usize) -> KeyWords {
        self.keys[way].each_ref().map(|word| word.load(Relaxed))
    }

    fn iterate_occupied_ways(&self) -> impl Iterator<Item = usize> {
        (0..WAY_COUNT).filter(|way| self.tags[*way].load(Relaxed) != EMPTY_TAG)
    }

    /// Free ways fill upward and the sweep runs downward. Warming loads the hottest pages first, and a standby does not
    /// read them, so they must be the last to go (journal/swap-dips.md).
    fn choose_victim(&self) -> usize {
        if let Some(way) = self.tags.iter().position(|tag| tag.load(Relaxed) == EMPTY_TAG) {
            return way;
        }
        loop {
            let way = (usize::from(self.clock_hand.load(Relaxed)) + WAY_COUNT - 1) % WAY_COUNT;
            self.clock_hand.store(way as u8, Relaxed);
            match self.usages[way].load(Relaxed) {
                0 => return way,
                usage => self.usages[way].store(usage - 1, Relaxed),
            }
        }
    }
}

/// Exclusive access to one key, whether or not its page is cached.
pub(super) struct LockedSlot<'a> {
    key: &'a Key,
    hash: u64,
    set: &'a CacheSet,
    way: Option<usize>,
    set_index: usize,
    server: &'a SharedServer,
    _guard: LockGuard<'a>,
}

fn compute_tag(hash: u64) -> u32 {
    (hash >> 32) as u32 | 1
}

impl LockedSlot<'_> {
    pub fn get_key(&self) -> &Key {
        self.key
    }

    pub fn get_hash(&self) -> u64 {
        self.hash
    }

    pub fn get_recent_writes(&self) -> &RecentWrites {
        &self.set.recent_writes
    }

    pub fn has_page(&self) -> bool {
        self.way.is_some()
    }

    fn locate_page(&self, way: usize) -> PageLocation<'_> {
        self.server.locate_cached_page(self.set_index, way)
    }

    /// Returns false if the page is not cached. `page` is then unspecified.
    pub fn load_page(&mut self, page: &mut Page) -> bool {
        let Some(way) = self.way else { return false };
        if self.locate_page(way).read_page(page).is_err()
            || compute_crc32c(page) != self.set.checksums[way].load(Relaxed)
        {
            self.remove_page();
        }
        self.has_page()
    }

    pub fn store_page(&mut self, page: &Page) {
        let way = *self.way.get_or_insert_with(|| {
            let way = self.set.choose_victim();
            self.server.get_header().pages.counters.admission_count.fetch_add(1, Relaxed);
            self.set.tags[way].store(compute_tag(self.hash), Relaxed);
            self.set.usages[way].store(1, Relaxed);
            self.set.read_counts[way].store(0, Relaxed);
            self.set.keys[way].iter().zip(encode_key(self.key)).for_each(|(word, value)| word.store(value, Relaxed));
            way
        });
        let other_inner_ways = self.set.inner_ways.load(Relaxed) & !(1 << way);
        self.set.inner_ways.store(other_inner_ways | u32::from(is_inner_page(self.key, page)) << way, Relaxed);
        // Another backend can set a hint bit in `page` during the write. The next read then fetches the page again.
        self.set.checksums[way].store(compute_crc32c(page), Relaxed);
        if self.locate_page(way).write_page(page).is_err() {
            self.remove_page();
        }
    }

    pub fn should_admit_scan_page(&self) -> bool {
        self.set.iterate_occupied_ways().count() < WAY_COUNT
            || self.set.scan_page_count.fetch_add(1, Relaxed) % SCAN_ADMISSION_INTERVAL == SCAN_ADMISSION_INTERVAL - 1
    }

    pub fn remove_page(&mut self) {
        if let Some(way) = self.way.take() {
            self.set.tags[way].store(EMPTY_TAG, Relaxed);
        }
    }

    pub fn count_read(&self) {
        let Some(read_count) = self.way.map(|way| &self.set.read_counts[way]) else { return };
        if read_count.load(Relaxed) == u8::MAX {
            self.set.read_counts.iter().for_each(|count| count.store(count.load(Relaxed).div_ceil(2), Relaxed));
        }
        read_count.fetch_add(1, Relaxed);
    }

    /// Returns whether the page is cached. It then survives two sweeps, of which one admission can make one.
    pub fn retain_page(&self) -> bool {
        self.way.inspect(|way| _ = self.set.usages[*way].fetch_max(2, Relaxed)).is_some()
    }

    pub fn record_use(&self) {
        if let Some(usage) = self.way.map(|way| &self.set.usages[way]) {
            usage.store(MAX_USAGE.min(usage.load(Relaxed) + 1), Relaxed);
        }
    }
}

impl SharedServer {
    pub(super) fn lock_slot<'a>(&'a self, key: &'a Key) -> Result<LockedSlot<'a>> {
        let words = encode_key(key);
        let hash = hash_words(&words);
        let sets = self.get_cache_sets();
        let set_index = hash as u32 as usize % sets.len();
        let set = &sets[set_index];
        let guard = set.lock.acquire_guard(&self.get_header().closed)?;
        let is_match =
            |way: &usize| set.tags[*way].load(Relaxed) == compute_tag(hash) && set.get_key_words(*way) == words;
        Ok(LockedSlot { key, hash, set, way: (0..WAY_COUNT).find(is_match), set_index, server: self, _guard: guard })
    }

    /// Calls `visit` for each cached page, under the lock of its set.
    fn scan_sets(&self, mut visit: impl FnMut(&CacheSet, usize, Key)) -> Result<()> {
        for set in self.get_cache_sets() {
            let _guard = set.lock.acquire_guard(&self.get_header().closed)?;
            set.iterate_occupied_ways().for_each(|way| visit(set, way, decode_key(set.get_key_words(way))));
        }
        Ok(())
    }

    pub(super) fn remove_pages(&self, is_selected: impl Fn(&Key) -> bool) -> Result<()> {
        self.scan_sets(|set, way, key| {
            if is_selected(&key) {
                set.tags[way].store(EMPTY_TAG, Relaxed);
            }
        })
    }

    /// `visit` gets each key with its usage, its read count and the result of `is_inner_page`.
    pub(super) fn visit_usages(&self, mut visit: impl FnMut(Key, u8, u8, bool)) -> Result<()> {
        self.scan_sets(|set, way, key| {
            let is_inner = set.inner_ways.load(Relaxed) >> way & 1 == 1;
            visit(key, set.usages[way].load(Relaxed), set.read_counts[way].load(Relaxed), is_inner);
        })
    }
}
