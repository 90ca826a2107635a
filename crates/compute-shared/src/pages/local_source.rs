//! What the agent needs in order to supply pages from its own host.

use branchline_postgres_format::Page;
use branchline_types::{Key, Lsn, PAGE_SIZE, Result};

use super::Access;
use super::fetcher::FetchedPage;
use crate::SharedServer;

impl SharedServer {
    /// May return true for a page that was not written.
    pub fn is_written_after(&self, key: &Key, lsn: Lsn) -> Result<bool> {
        Ok(self.get_last_written_lsn(&self.lock_slot(key)?) > lsn)
    }

    /// Caches those of `keys` that are missing and that `read_pages` returns. It reads at `lsn`, which the server has
    /// reached.
    pub fn cache_pages_from(
        &self,
        keys: &[Key],
        lsn: Lsn,
        read_pages: impl FnOnce(&[Key]) -> Vec<Option<Box<Page>>>,
    ) -> Result<()> {
        let missing_pages = self.select_fetchable_pages(keys.iter().copied())?;
        let keys: Vec<_> = missing_pages.into_iter().map(|(key, _)| key).collect();
        for (key, page) in keys.iter().zip(read_pages(&keys)).filter(|(_, page)| page.is_some()) {
            let fetched = FetchedPage { key, contents: page.as_deref(), valid_lsn: lsn };
            self.accept_page(&fetched, Access::Random, &mut [0; PAGE_SIZE])?;
        }
        Ok(())
    }
}
