//! The bounded page cache: a set-associative index in shared memory, and page contents in files.
//!
//! A page can occupy only the ways of one set. Each set has its own lock and its own clock sweep, so there are no
//! global lists. Contents are copied with `pread` and `pwrite`, which report a full or failing disk as an error where
//! a mapping would raise `SIGBUS`. After any such error the page is no longer cached. A checksum catches the failures
//! that Linux does not report: after a failed writeback, a read returns whichever page the disk held before.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};

use branchline_postgres_format::{Page, compute_crc32c};
use branchline_types::{Key, KeyKind, PAGE_SIZE, Result};
use rustix::fs::{MemfdFlags, memfd_create};
use zerocopy::FromBytes;

use super::hot_set::is_inner_page;
use super::last_written::RecentWrites;
use crate::SharedServer;
use crate::sync::{Lock, LockGuard};

const WAY_COUNT: usize = 32;
/// Linux serializes buffered writes to one file.
const FILE_COUNT: usize = 16;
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

pub(crate) struct CacheFiles(Vec<File>);

impl CacheFiles {
    pub fn create_on_disk(directory: &Path) -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600);
        let open_file = |index| options.open(directory.join(format!("cache.{index}")));
        (0..FILE_COUNT).map(open_file).collect::<io::Result<_>>().map(Self)
    }

    pub fn create_in_memory() -> io::Result<Self> {
        let create_file = |_| Ok(memfd_create("branchline-page-cache", MemfdFlags::CLOEXEC)?.into());
        (0..FILE_COUNT).map(create_file).collect::<io::Result<_>>().map(Self)
    }

    /// Returns `None` unless `descriptors` are as many as `iterate_descriptors` yields.
    pub fn from_descriptors(descriptors: Vec<OwnedFd>) -> Option<Self> {
        (descriptors.len() == FILE_COUNT).then(|| Self(descriptors.into_iter().map(File::from).collect()))
    }

    pub fn iterate_descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.0.iter().map(File::as_fd)
    }
}

/// Exclusive access to one key, whether or not its page is cached.
pub(super) struct LockedSlot<'a> {
    key: &'a Key,
    hash: u64,
    set: &'a CacheSet,
    way: Option<usize>,
    file: &'a File,
    set_offset: u64,
    admission_count: &'a AtomicU64,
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

    fn get_file_offset(&self, way: usize) -> u64 {
        self.set_offset + (way * PAGE_SIZE) as u64
    }

    /// Returns false if the page is not cached. `page` is then unspecified.
    pub fn load_page(&mut self, page: &mut Page) -> bool {
        let Some(way) = self.way else { return false };
        if self.file.read_exact_at(page, self.get_file_offset(way)).is_err()
            || compute_crc32c(page) != self.set.checksums[way].load(Relaxed)
        {
            self.remove_page();
        }
        self.has_page()
    }

    pub fn store_page(&mut self, page: &Page) {
        let way = *self.way.get_or_insert_with(|| {
            let way = self.set.choose_victim();
            self.admission_count.fetch_add(1, Relaxed);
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
        if self.file.write_all_at(page, self.get_file_offset(way)).is_err() {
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

    /// Returns whether the page is cached. It then survives the next sweep.
    pub fn retain_page(&self) -> bool {
        self.way.inspect(|way| _ = self.set.usages[*way].fetch_max(1, Relaxed)).is_some()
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
        Ok(LockedSlot {
            key,
            hash,
            set,
            way: (0..WAY_COUNT).find(is_match),
            file: &self.cache_files.0[set_index % FILE_COUNT],
            set_offset: (set_index / FILE_COUNT) as u64 * CacheSet::BYTE_COUNT,
            admission_count: &self.get_header().pages.counters.admission_count,
            _guard: guard,
        })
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
