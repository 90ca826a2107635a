//! Filling of the cache by the agent, for warming and ahead of a standby's replay.

use std::collections::{BTreeMap, VecDeque};

use branchline_page_protocol::MAX_BATCH_PAGES;
use branchline_postgres_format::Page;
use branchline_types::{Key, Lsn, PAGE_SIZE, Result};

use super::Access;
use super::fetcher::{FetchedPage, Fetcher, ReadClass};
use super::retry::{PageRequest, fetch_requested_pages};
use crate::SharedServer;

/// The most pages that `load_pages` has requested and not received. These 16 MB cover a read from the object store.
const MAX_PENDING_PAGES: usize = 8 * MAX_BATCH_PAGES;

pub struct LoadBatch<'keys> {
    pub keys: &'keys [Key],
    /// The caller has measured a standing queue on the link, so compression raises the rate.
    pub is_link_saturated: bool,
}

struct Load<'a, TakeBatch> {
    server: &'a SharedServer,
    access: Access,
    take_batch: TakeBatch,
    batch_size: usize,
    is_link_saturated: bool,
    /// In request order, which is mostly the order of arrival.
    pending_pages: VecDeque<(Key, Lsn)>,
    scratch_page: Page,
    added_page_count: usize,
}

impl<'keys, TakeBatch: FnMut(usize) -> Result<Option<LoadBatch<'keys>>>> PageRequest for Load<'_, TakeBatch> {
    fn is_optional(&self) -> bool {
        true
    }

    fn list_missing_pages(&mut self) -> Result<Vec<(Key, Lsn)>> {
        let mut first_batch_size = None;
        while let Some(LoadBatch { keys, is_link_saturated }) = (self.take_batch)(self.pending_pages.len())? {
            self.is_link_saturated = is_link_saturated;
            self.batch_size = *first_batch_size.get_or_insert(keys.len());
            self.pending_pages.extend(self.server.select_fetchable_pages(keys.iter().copied())?);
        }
        Ok(self.pending_pages.iter().copied().collect())
    }

    fn get_max_request_pages(&self) -> usize {
        self.batch_size
    }

    fn is_link_saturated(&self) -> bool {
        self.is_link_saturated
    }

    /// An outdated page is not requested again: PostgreSQL has written it since, and so cached it.
    fn accept_page(&mut self, page: &FetchedPage<'_>) -> Result<bool> {
        let Some(position) = self.pending_pages.iter().position(|(key, _)| key == page.key) else { return Ok(false) };
        self.pending_pages.remove(position);
        let is_current = self.server.accept_page(page, self.access, &mut self.scratch_page)?;
        self.added_page_count += usize::from(is_current && page.contents.is_some());
        Ok(true)
    }
}

/// Owns connections to the page servers, so each thread has its own.
pub struct PageLoader<'a> {
    fetcher: Fetcher<'a>,
    access: Access,
}

impl SharedServer {
    /// A bulk loader's pages rarely displace cached ones, which are either hotter or in use.
    pub fn create_page_loader(&self, class: ReadClass) -> PageLoader<'_> {
        let access = if class == ReadClass::Demand { Access::Random } else { Access::Scan };
        PageLoader { fetcher: Fetcher::new(self, class), access }
    }

    /// Splits `keys` by their current page server, and keeps their order.
    pub fn group_by_page_server(&self, keys: &[Key]) -> Result<Vec<Vec<Key>>> {
        let routing = self.get_routing()?;
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        keys.iter().for_each(|key| groups.entry(routing.routes.get_address(key)).or_default().push(*key));
        Ok(groups.into_values().collect())
    }
}

impl PageLoader<'_> {
    /// Caches the relation pages `keys`, from all page servers in parallel, and returns how many it added. It skips
    /// pages that PostgreSQL is writing, and waits for unavailable page servers until the server is closed.
    pub fn load_pages(&mut self, keys: &[Key]) -> Result<usize> {
        let mut batches = keys.chunks(MAX_BATCH_PAGES).map(|keys| LoadBatch { keys, is_link_saturated: false });
        self.load_batches(|pending_count| Ok((pending_count < MAX_PENDING_PAGES).then(|| batches.next()).flatten()))
    }

    /// Like [`Self::load_pages`]. After each reply it calls `take_batch` with the number of pending pages, until
    /// that returns `None`. It ends when no page is pending then.
    pub fn load_batches<'keys>(
        &mut self,
        take_batch: impl FnMut(usize) -> Result<Option<LoadBatch<'keys>>>,
    ) -> Result<usize> {
        let mut load = Load {
            server: self.fetcher.get_server(),
            access: self.access,
            take_batch,
            batch_size: MAX_BATCH_PAGES,
            is_link_saturated: false,
            pending_pages: VecDeque::new(),
            scratch_page: [0; PAGE_SIZE],
            added_page_count: 0,
        };
        fetch_requested_pages(&mut self.fetcher, &mut load, || false)?;
        Ok(load.added_page_count)
    }

    /// Counts bytes as they crossed the network, compressed or not.
    pub fn get_received_byte_count(&self) -> u64 {
        self.fetcher.get_received_byte_count()
    }
}
