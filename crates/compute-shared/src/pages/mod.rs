//! Relation pages: what a write records, and how a later read finds the same contents.
//!
//! A write never goes to the page servers, which rebuild the page from WAL. Under the lock of the page's cache set it:
//!
//! 1. records the current WAL position, the *last-written LSN*, as the `not_modified_since` of later fetches;
//! 2. saves the state that the WAL omits in the [`spill`] store;
//! 3. stores the page in the [`cache`].
//!
//! A fetched page is accepted, under the same lock, only if the last-written LSN has not passed the LSN at which the
//! page server read it. So a prefetch that races a write cannot bring back an old version.

mod cache;
mod cache_files;
mod fetcher;
mod hot_set;
mod index_prefetch;
mod last_written;
mod loader;
mod local_source;
mod local_state;
mod readahead;
mod reader;
mod retry;
mod slru_locks;
mod spill;
mod staging;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use branchline_postgres_format::{Page, PageHeader, RelationPath, Xid};
use branchline_types::{Key, Lsn, PAGE_SIZE, RelationId, Result};
use rustix::io::Errno;
use zerocopy::FromBytes;

pub(crate) use self::cache::CacheSet;
use self::cache::{LockedSlot, hash_words};
pub(crate) use self::cache_files::CacheFiles;
use self::fetcher::FetchedPage;
pub use self::fetcher::ReadClass;
pub use self::hot_set::{BufferedPage, HotPage, PageRanking};
pub use self::index_prefetch::{IndexPrefetcher, IndexScan, ScanPage, ScanStep};
pub(crate) use self::last_written::WriteRecord;
pub use self::loader::{LoadBatch, PageLoader};
use self::local_state::{LocalState, MAX_UNLOGGED_LSN, extract_local_state};
pub use self::readahead::Readahead;
pub use self::reader::PageReader;
pub use self::retry::CANCEL_DELAY;
pub(crate) use self::spill::{LastSpillFile, SPILL_DIRECTORY_NAME};
use crate::sync::AtomicLsn;
use crate::{FileError, SharedServer};

const RELATION_LSN_COUNT: usize = 4096;

/// What the storage logic needs from the PostgreSQL process that calls it.
pub trait Backend {
    /// Returns the end of the last record that was inserted, or of the record that a standby is replaying.
    fn get_wal_position(&self) -> Lsn;
    /// Returns once the log is committed up to `lsn`, which is a result of [`Self::get_wal_position`].
    fn flush_wal(&self, lsn: Lsn);
    /// Like [`Self::flush_wal`], but a cancellation ends the wait for the quorum.
    fn flush_wal_for_read(&self, lsn: Lsn) -> Result<()>;

    /// Returns once a replica may show this process its pages at `lsn`.
    fn wait_for_replay(&self, lsn: Lsn) -> Result<()>;
    /// May return true for a finished transaction, and never returns false for a running one.
    fn is_xid_running(&self, xid: Xid) -> bool;
    /// Returns whether a read that is waiting for an unavailable page server should fail.
    fn is_cancelled(&self) -> bool;
    fn serves_read_only_endpoint(&self) -> bool;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Statistics {
    pub capacity_pages: u64,
    /// Pages that backends read from the cache.
    pub hit_count: u64,
    /// Pages for which a backend waited for a page server.
    pub miss_count: u64,
    /// Pages that have entered the cache.
    pub admission_count: u64,
}

#[derive(FromBytes)]
#[repr(align(64))]
struct ReadCounters {
    hit_count: AtomicU64,
    miss_count: AtomicU64,
    admission_count: AtomicU64,
}

#[derive(FromBytes)]
pub(crate) struct PageState {
    /// A lower bound of every page's last-written LSN.
    pub min_lsn: AtomicLsn,
    /// Lower bounds for the pages of the relations with each hash, raised by creation and truncation.
    relation_lsns: [AtomicLsn; RELATION_LSN_COUNT],
    /// The length of the prefix of each cache file that has huge pages.
    mapped_file_bytes: AtomicU64,
    truncation_count: AtomicU64,
    spill: spill::SpillState,
    counters: ReadCounters,
    slru_locks: slru_locks::SlruLocks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Random,
    /// Part of a long sequential run, whose pages mostly bypass a full cache.
    Scan,
}

/// The outcome of a look-up in the cache and the spill store.
enum Lookup {
    Found,
    Missing { not_modified_since: Lsn },
}

impl SharedServer {
    fn get_relation_lsn(&self, RelationId { tablespace, database, number }: RelationId) -> &AtomicLsn {
        let hash = hash_words(&[tablespace, database, number]);
        &self.get_header().pages.relation_lsns[hash as usize % RELATION_LSN_COUNT]
    }

    fn load_local_state(&self, slot: &LockedSlot, page: &mut Page) -> Result<(LocalState, Lsn)> {
        if self.get_write_record(slot.get_hash()).has_spilled.load(Relaxed) == 0 {
            return Ok((LocalState::None, Lsn::ZERO));
        }
        self.get_spill_store().load_state(slot.get_key(), page)
    }

    /// Stores a page that PostgreSQL wrote. After an error, PostgreSQL keeps its buffer dirty and writes it again.
    pub fn write_page(&self, key: &Key, page: &Page, backend: &impl Backend) -> Result<(), FileError> {
        // PostgreSQL flushes WAL only up to the page's LSN, which setting the all-visible flag does not advance.
        let lsn = backend.get_wal_position();
        // After a release, `lsn` may be a position of the successor's WAL.
        let is_released = self.is_released();
        let local_state = match is_released {
            true => LocalState::WholePage,
            false => extract_local_state(key, page, |xid| backend.is_xid_running(xid)),
        };
        let mut slot = self.lock_slot(key)?;
        // Only an index build and a replaced server's readers spill a whole relation, and both can fail.
        if local_state == LocalState::WholePage
            && (is_released || page.get_lsn() <= MAX_UNLOGGED_LSN)
            && !self.get_spill_store().has_space_for_page(key)?
        {
            return Err(Errno::NOSPC.into());
        }
        if !is_released {
            self.record_write(&slot, lsn);
        }
        let record = self.get_write_record(slot.get_hash());
        if local_state != LocalState::None {
            record.has_spilled.store(1, Relaxed);
        }
        if record.has_spilled.load(Relaxed) != 0 {
            self.get_spill_store().save_state(key, &local_state, page, lsn).inspect_err(|_| slot.remove_page())?;
        }
        if page.is_new() {
            slot.remove_page()
        } else {
            slot.store_page(page)
        }
        Ok(())
    }

    fn look_up_page(&self, key: &Key, page: &mut Page) -> Result<Lookup> {
        let mut slot = self.lock_slot(key)?;
        if slot.load_page(page) {
            slot.record_use();
        } else if self.load_local_state(&slot, page)?.0 == LocalState::WholePage {
            slot.store_page(page);
        } else {
            return Ok(Lookup::Missing { not_modified_since: self.get_last_written_lsn(&slot) });
        }
        Ok(Lookup::Found)
    }

    /// A primary's page servers cannot reach an LSN that is still in its WAL buffers. A replica must not see a record
    /// that it is still replaying, which can be waiting to cancel the snapshots that it breaks.
    fn is_fetchable(&self, lsn: Lsn) -> bool {
        lsn <= self.get_committed_lsn() || !(self.is_primary() || self.is_replica())
    }

    /// Returns the keys that are not cached and need no WAL flush, with their last-written LSNs.
    fn select_fetchable_pages(&self, keys: impl Iterator<Item = Key>) -> Result<Vec<(Key, Lsn)>> {
        let mut pages = Vec::new();
        for key in keys {
            let slot = self.lock_slot(&key)?;
            let lsn = self.get_last_written_lsn(&slot);
            if !slot.has_page() && self.is_fetchable(lsn) {
                pages.push((key, lsn));
            }
        }
        Ok(pages)
    }

    /// Caches a fetched page and copies its current contents to `page`. Returns false if the fetch is outdated.
    fn accept_page(&self, fetched: &FetchedPage<'_>, access: Access, page: &mut Page) -> Result<bool> {
        let FetchedPage { key, contents, valid_lsn } = *fetched;
        let mut slot = self.lock_slot(key)?;
        if slot.load_page(page) {
            return Ok(true);
        }
        match self.load_local_state(&slot, page)? {
            (LocalState::WholePage, _) => {}
            _ if self.get_last_written_lsn(&slot) > valid_lsn => return Ok(false),
            (local_state, written_lsn) => {
                *page = *contents.unwrap_or(&[0; PAGE_SIZE]);
                // A read that bypasses shared buffers, as a base backup's does, gets the later changes of a dirty
                // buffer. The overlay does not describe that version, and the buffer's write will replace it.
                if local_state != LocalState::None && (page.is_new() || page.get_lsn() > written_lsn) {
                    return Ok(true);
                }
                local_state.apply_overlay(page).map_err(|error| error.add_context(format_args!("{key:?}")))?;
            }
        }
        if !page.is_new() && (access == Access::Random || slot.should_admit_scan_page()) {
            slot.store_page(page);
        }
        Ok(true)
    }

    /// Forgets `blocks` of a file that is being created, truncated or removed. They then read as zeros.
    pub fn discard_pages(&self, path: RelationPath, blocks: Range<u32>, backend: &impl Backend) -> Result<()> {
        let lsn = backend.get_wal_position();
        if !self.is_released() {
            self.get_relation_lsn(path.file.relation).advance_to(lsn);
        }
        if blocks.is_empty() {
            return Ok(());
        }
        self.get_spill_store().discard_states(path, blocks.clone())?;
        // Probing costs about as much per page as scanning costs per set.
        if blocks.len() > self.get_cache_sets().len() {
            return self.remove_pages(|key| key.get_relation_fork() == Some(path.file) && blocks.contains(&key.block));
        }
        blocks
            .into_iter()
            .try_for_each(|block| self.lock_slot(&Key::for_page(path.file, block)).map(|mut slot| slot.remove_page()))
    }

    /// Call it after a placeholder has shrunk.
    pub fn record_truncation(&self) {
        self.get_header().pages.truncation_count.fetch_add(1, SeqCst);
    }

    /// While the result stays the same, each placeholder has at least the size that it had after an earlier call.
    pub fn get_truncation_count(&self) -> u64 {
        self.get_header().pages.truncation_count.load(SeqCst)
    }

    /// Empties the page cache, which changes no result.
    pub fn evict_all_pages(&self) -> Result<()> {
        self.remove_pages(|_| true)
    }

    pub fn get_statistics(&self) -> Statistics {
        let counters = &self.get_header().pages.counters;
        Statistics {
            capacity_pages: self.get_cache_sets().len() as u64 * CacheSet::BYTE_COUNT / PAGE_SIZE as u64,
            hit_count: counters.hit_count.load(Relaxed),
            miss_count: counters.miss_count.load(Relaxed),
            admission_count: counters.admission_count.load(Relaxed),
        }
    }
}
