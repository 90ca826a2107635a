//! Reads of one PostgreSQL process, which go through the cache straight to the page servers.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use branchline_page_protocol::{MAX_BATCH_PAGES, MAX_PENDING_REQUESTS, SLRU_SEGMENT_PAGES, SlruSegment, get_slru_key};
use branchline_postgres_format::Page;
use branchline_types::{Key, Lsn, PAGE_SIZE, Result};

use super::fetcher::{FetchedPage, Fetcher, ReadClass};
use super::readahead::MAX_SCAN_DISTANCE;
use super::retry::{PageRequest, build_wait_check, cache_prefetched_page, fetch_requested_pages};
use super::staging::{MAX_STAGED_PAGES, StagedPages};
use super::{Access, Backend, Lookup};
use crate::SharedServer;

/// A process does not prefetch for this long after a failure, because connecting can block.
const PREFETCH_SUSPENSION: Duration = Duration::from_secs(2);
/// One process's prefetched pages displace at most this fraction of the cache before they are used.
const PREFETCH_CACHE_DIVISOR: u64 = 8;
const MAX_PREFETCH_PAGES: u64 = 512;

struct DemandRead<'a, 'page, B> {
    server: &'a SharedServer,
    backend: &'a B,
    access: Access,
    staged_pages: &'a mut StagedPages,
    first_key: Key,
    pages: &'a mut [&'page mut Page],
    /// Indexes into `pages`.
    missing_indexes: Vec<usize>,
}

impl<B: Backend> DemandRead<'_, '_, B> {
    fn get_key(&self, index: usize) -> Key {
        Key { block: self.first_key.block + index as u32, ..self.first_key }
    }

    /// Fills the pages at `indexes` that are local, and returns the others like `list_missing_pages`.
    fn read_local_pages(&mut self, indexes: impl IntoIterator<Item = usize>) -> Result<Vec<(Key, Lsn)>> {
        let mut missing_pages = Vec::new();
        for index in indexes {
            let key = self.get_key(index);
            if let Some(page) = self.staged_pages.take_page(&key)
                && self.server.accept_page(&page, self.access, self.pages[index])?
            {
                continue;
            }
            if let Lookup::Missing { not_modified_since } = self.server.look_up_page(&key, self.pages[index])? {
                self.missing_indexes.push(index);
                missing_pages.push((key, not_modified_since));
            }
        }
        if let Some(lsn) = missing_pages.iter().map(|(_, lsn)| *lsn).max().filter(|lsn| !self.server.is_fetchable(*lsn))
        {
            match self.server.is_replica() {
                true => self.backend.wait_for_replay(lsn)?,
                false => self.backend.flush_wal_for_read(lsn)?,
            }
        }
        Ok(missing_pages)
    }
}

impl<B: Backend> PageRequest for DemandRead<'_, '_, B> {
    fn list_missing_pages(&mut self) -> Result<Vec<(Key, Lsn)>> {
        let indexes = std::mem::take(&mut self.missing_indexes);
        self.read_local_pages(indexes)
    }

    fn accept_page(&mut self, page: &FetchedPage<'_>) -> Result<bool> {
        let Some(position) = self.missing_indexes.iter().position(|index| self.get_key(*index) == *page.key) else {
            return Ok(self.staged_pages.offer_page(page));
        };
        if self.server.accept_page(page, self.access, self.pages[self.missing_indexes[position]])? {
            self.missing_indexes.remove(position);
        }
        Ok(true)
    }
}

/// Pages that bypass the cache.
struct UncachedRead<'a> {
    keys: &'a [Key],
    not_modified_since: Lsn,
    pages: Vec<Option<Page>>,
}

impl PageRequest for UncachedRead<'_> {
    fn list_missing_pages(&mut self) -> Result<Vec<(Key, Lsn)>> {
        let missing_keys = self.keys.iter().zip(&self.pages).filter(|(_, page)| page.is_none());
        Ok(missing_keys.map(|(key, _)| (*key, self.not_modified_since)).collect())
    }

    fn accept_page(&mut self, page: &FetchedPage<'_>) -> Result<bool> {
        let Ok(index) = self.keys.binary_search(page.key) else { return Ok(false) };
        self.pages[index] = Some(*page.contents.unwrap_or(&[0; PAGE_SIZE]));
        Ok(true)
    }
}

/// While a page server is unavailable, a read waits until it is cancelled or the server is closed.
pub struct PageReader<'a> {
    fetcher: Fetcher<'a>,
    staged_pages: StagedPages,
    /// The pages for the next `request_predicted_pages`.
    predicted_keys: Vec<Key>,
    unpredicted_miss_count: u64,
}

impl<'a> PageReader<'a> {
    pub fn new(server: &'a SharedServer) -> Self {
        Self {
            fetcher: Fetcher::new(server, ReadClass::Demand),
            staged_pages: StagedPages::default(),
            predicted_keys: Vec::new(),
            unpredicted_miss_count: 0,
        }
    }

    /// Spares the first reads their handshakes. After a failure they connect by themselves.
    pub fn open_connections(&mut self) {
        self.fetcher.open_connections().ok();
    }

    /// Reads `first_key` and the blocks after it into `pages`, with one request to each page server involved.
    pub fn read_pages(
        &mut self,
        first_key: Key,
        pages: &mut [&mut Page],
        access: Access,
        backend: &impl Backend,
    ) -> Result<()> {
        let server = self.fetcher.get_server();
        let page_count = pages.len();
        self.staged_pages.record_read(&first_key, access);
        let predicted_access = self.staged_pages.take_prediction(&first_key);
        let access = if predicted_access == Some(Access::Scan) { Access::Scan } else { access };
        let mut read = DemandRead {
            server,
            backend,
            access,
            staged_pages: &mut self.staged_pages,
            first_key,
            pages,
            missing_indexes: Vec::new(),
        };
        let miss_count = read.read_local_pages(0..page_count)?.len();
        let counters = &server.get_header().pages.counters;
        counters.hit_count.fetch_add((page_count - miss_count) as u64, Relaxed);
        if miss_count > 0 {
            counters.miss_count.fetch_add(miss_count as u64, Relaxed);
            self.unpredicted_miss_count += u64::from(predicted_access.is_none());
            fetch_requested_pages(&mut self.fetcher, &mut read, || backend.is_cancelled())?;
        }
        // A scan reads ahead, so it gains little from warming.
        if access == Access::Random && backend.serves_read_only_endpoint() {
            (0..page_count)
                .try_for_each(|index| server.lock_slot(&read.get_key(index)).map(|slot| slot.count_read()))?;
        }
        Ok(())
    }

    /// Like `read_pages`, and also requests `next_keys`, which a sequential reader needs next.
    pub fn read_ahead(
        &mut self,
        first_key: Key,
        pages: &mut [&mut Page],
        next_keys: impl ExactSizeIterator<Item = Key>,
        access: Access,
        backend: &impl Backend,
    ) -> Result<()> {
        if next_keys.len() > 0 {
            self.staged_pages.record_read(&first_key, access);
            // Sending both requests before waiting saves a round trip at the start of a chunk.
            let own_keys = (first_key.block..).map(|block| Key { block, ..first_key }).take(pages.len());
            let limit = if access == Access::Scan { MAX_SCAN_DISTANCE } else { self.get_prefetch_limit() };
            let max_pending_pages = limit as usize + pages.len();
            self.request_early(own_keys, max_pending_pages, backend);
            self.request_early(next_keys, max_pending_pages, backend);
        }
        self.read_pages(first_key, pages, access, backend)
    }

    /// Returns how many pages may be prefetched into the cache ahead of their use.
    pub fn get_prefetch_limit(&self) -> u32 {
        let capacity_pages = self.fetcher.get_server().get_statistics().capacity_pages;
        (capacity_pages / PREFETCH_CACHE_DIVISOR).min(MAX_PREFETCH_PAGES) as u32
    }

    /// Requests the pages that are not cached. It waits only to keep the pending pages within the prefetch limit.
    pub fn prefetch_pages(&mut self, keys: impl Iterator<Item = Key>, backend: &impl Backend) {
        self.request_early(keys, self.get_prefetch_limit() as usize, backend);
    }

    /// Counts the reads that have waited for a page server without a call of `predict_page`.
    pub fn get_unpredicted_miss_count(&self) -> u64 {
        self.unpredicted_miss_count
    }

    /// Returns how many pages may be predicted ahead of their use. It is less than one clock sweep of the cache or of
    /// shared buffers evicts, so a page that is local at its prediction is normally still local at its use.
    pub fn get_prediction_limit(&self) -> usize {
        let capacity_pages = self.fetcher.get_server().get_statistics().capacity_pages;
        (capacity_pages / PREFETCH_CACHE_DIVISOR).min(MAX_SCAN_DISTANCE.into()) as usize
    }

    /// Announces a single-page read. Returns false if the page is cached or already requested. Otherwise the page
    /// enters the cache only at that read, and the caller must call `cancel_prediction` unless the read happens.
    pub fn predict_page(&mut self, key: Key, access: Access) -> bool {
        let is_missing = self.fetcher.get_server().lock_slot(&key).is_ok_and(|slot| !slot.retain_page());
        let is_new = is_missing && self.staged_pages.add_prediction(key, access, self.fetcher.is_pending(&key));
        self.predicted_keys.extend(is_new.then_some(key));
        is_new
    }

    pub fn is_predicted(&self, key: &Key) -> bool {
        self.staged_pages.is_predicted(key)
    }

    pub fn request_predicted_pages(&mut self, backend: &impl Backend) {
        if self.fetcher.get_pending_page_count() == 0 {
            self.staged_pages.remove_cancelled_predictions();
        }
        let keys = std::mem::take(&mut self.predicted_keys);
        self.request_early(keys.into_iter(), MAX_STAGED_PAGES, backend);
    }

    /// Does nothing if the page has been read.
    pub fn cancel_prediction(&mut self, key: &Key) {
        self.staged_pages.cancel_prediction(key, || self.fetcher.is_pending(key));
    }

    pub(super) fn has_requested_page(&self, key: &Key) -> bool {
        self.fetcher.is_pending(key) || self.staged_pages.has_page(key)
    }

    fn request_early(&mut self, keys: impl Iterator<Item = Key>, max_pending_pages: usize, backend: &impl Backend) {
        if !self.fetcher.has_failed_within(PREFETCH_SUSPENSION) {
            // A prefetch is a hint, and the read that follows reports a lasting failure.
            let _ = self.send_prefetch(keys, max_pending_pages, backend);
        }
    }

    fn send_prefetch(
        &mut self,
        keys: impl Iterator<Item = Key>,
        max_pending_pages: usize,
        backend: &impl Backend,
    ) -> Result<()> {
        let server = self.fetcher.get_server();
        // A repeated scan's next pages are the oldest in the cache. Each that is evicted before its use costs a round trip.
        let keys = keys
            .take(max_pending_pages)
            .filter(|key| !self.has_requested_page(key))
            .filter(|key| !server.lock_slot(key).is_ok_and(|slot| slot.retain_page()));
        let pages = server.select_fetchable_pages(keys)?;
        if pages.is_empty() {
            return Ok(());
        }
        let check_wait = build_wait_check(server, || backend.is_cancelled());
        while let Some((key, request_count)) = self.fetcher.find_longest_backlog()
            && (request_count == MAX_PENDING_REQUESTS
                || self.fetcher.get_pending_page_count() + pages.len() > max_pending_pages)
        {
            self.fetcher.receive_reply(&key, &check_wait, |page| {
                if !self.staged_pages.offer_page(page) {
                    cache_prefetched_page(server, page)
                }
            })?;
        }
        self.fetcher.request_pages(&pages, MAX_BATCH_PAGES, &check_wait)
    }

    /// Returns the contents of a status file that this server has not opened before, and so has not written.
    pub fn read_slru_segment(&mut self, segment: SlruSegment, is_cancelled: impl Fn() -> bool) -> Result<Vec<u8>> {
        let first_page = segment.number * SLRU_SEGMENT_PAGES;
        let keys: Vec<_> =
            (0..segment.page_count).map(|index| get_slru_key(segment.slru, first_page + index)).collect();
        self.read_uncached_pages(&keys, is_cancelled)
    }

    /// Fails if storage cannot read one of the ascending `keys` that the cache would serve.
    pub fn check_stored_pages(&mut self, keys: impl Iterator<Item = Key>, backend: &impl Backend) -> Result<()> {
        let server = self.fetcher.get_server();
        let mut cached_pages = Vec::new();
        for key in keys {
            let slot = server.lock_slot(&key)?;
            let lsn = server.get_last_written_lsn(&slot);
            cached_pages.extend((slot.has_page() && server.is_fetchable(lsn)).then_some((key, lsn)));
        }
        for pages in cached_pages.chunks(MAX_BATCH_PAGES) {
            let keys: Vec<_> = pages.iter().map(|(key, _)| *key).collect();
            let not_modified_since = pages.iter().map(|(_, lsn)| *lsn).max().expect("a chunk is not empty");
            let mut read = UncachedRead { keys: &keys, not_modified_since, pages: vec![None; keys.len()] };
            fetch_requested_pages(&mut self.fetcher, &mut read, || backend.is_cancelled())?;
        }
        Ok(())
    }

    /// Returns the concatenated contents of the sorted `keys`, which this server has not written.
    pub(crate) fn read_uncached_pages(&mut self, keys: &[Key], is_cancelled: impl Fn() -> bool) -> Result<Vec<u8>> {
        let not_modified_since = self.fetcher.get_server().get_header().pages.min_lsn.get_lsn();
        let mut read = UncachedRead { keys, not_modified_since, pages: vec![None; keys.len()] };
        fetch_requested_pages(&mut self.fetcher, &mut read, is_cancelled)?;
        Ok(read.pages.into_iter().flatten().collect::<Vec<Page>>().into_flattened())
    }
}
