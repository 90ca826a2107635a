//! Filling of the cache by the agent, for warming and ahead of a standby's replay.

use branchline_types::{Key, Lsn, PAGE_SIZE, Result};

use super::Access;
use super::fetcher::{FetchedPage, Fetcher, ReadClass};
use super::retry::{FetchGoal, fetch_goal};
use crate::SharedServer;

/// The loader requests this many more pages whenever fewer than this many are pending.
const WINDOW_STEP_PAGES: usize = 512;

struct Load<'a> {
    server: &'a SharedServer,
    unrequested_keys: &'a [Key],
    /// In request order.
    window: Vec<(Key, Lsn)>,
    added_page_count: usize,
}

impl FetchGoal for Load<'_> {
    fn list_missing_pages(&mut self) -> Result<Vec<(Key, Lsn)>> {
        while self.window.len() < WINDOW_STEP_PAGES && !self.unrequested_keys.is_empty() {
            let keys;
            (keys, self.unrequested_keys) =
                self.unrequested_keys.split_at(WINDOW_STEP_PAGES.min(self.unrequested_keys.len()));
            self.window.extend(self.server.select_fetchable_pages(keys.iter().copied())?);
        }
        Ok(self.window.clone())
    }

    /// An outdated page is not requested again: PostgreSQL has written it since, and so cached it.
    fn accept_page(&mut self, page: &FetchedPage<'_>) -> Result<bool> {
        let Some(position) = self.window.iter().position(|(key, _)| key == page.key) else { return Ok(false) };
        self.window.remove(position);
        let is_current = self.server.accept_page(page, Access::Random, &mut [0; PAGE_SIZE])?;
        self.added_page_count += usize::from(is_current && page.contents.is_some());
        Ok(true)
    }
}

/// Owns connections to the page servers, so each thread has its own.
pub struct PageLoader<'a> {
    fetcher: Fetcher<'a>,
}

impl SharedServer {
    pub fn create_page_loader(&self, class: ReadClass) -> PageLoader<'_> {
        PageLoader { fetcher: Fetcher::new(self, class) }
    }
}

impl PageLoader<'_> {
    pub fn get_received_byte_count(&self) -> u64 {
        self.fetcher.get_received_byte_count()
    }

    /// Caches the relation pages `keys`, from all page servers in parallel, and returns how many it added. It skips
    /// pages that PostgreSQL is writing, and waits for unavailable page servers until the server is closed.
    pub fn load_pages(&mut self, keys: &[Key]) -> Result<usize> {
        let server = self.fetcher.get_server();
        let mut load = Load { server, unrequested_keys: keys, window: Vec::new(), added_page_count: 0 };
        fetch_goal(&mut self.fetcher, &mut load, || false)?;
        Ok(load.added_page_count)
    }
}
