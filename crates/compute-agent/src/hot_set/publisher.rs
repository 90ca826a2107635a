//! Publication of a primary's hot set.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use branchline_compute_shared::{HotPage, LIST_BUFFERS_SQL, SharedServer};
use branchline_node::NodeContext;
use branchline_types::{BranchId, ErrorKind, Key, Result};
use tokio::time::sleep;

use super::catalog;
use super::encoding::PageOrder;
use super::warmer::Warmer;
use crate::admin::AdminSessions;
use crate::blocking::run_blocking;
use crate::metrics::Metrics;
use crate::status::StatusPublisher;
use crate::writer::WalWriter;

const MIN_PUBLICATION_INTERVAL: Duration = Duration::from_secs(2);
const MAX_PUBLICATION_INTERVAL: Duration = Duration::from_secs(32);
/// A hot set is published again once one page in this many is new.
const SIGNIFICANT_CHANGE_DIVISOR: usize = 20;
/// A server that reads fewer pages than this loads them on demand about as fast as it would load a hot set.
const MIN_ACCESS_COUNT: u64 = 1024;

pub struct HotSetPublisher<'a> {
    pub context: &'a NodeContext,
    pub metrics: &'a Metrics,
    pub branch: BranchId,
    pub admin: &'a AdminSessions,
    pub shared: &'a Arc<SharedServer>,
    pub warmer: &'a Warmer,
    pub writer: &'a WalWriter,
}

impl HotSetPublisher<'_> {
    /// A partly warmed cache must not replace a complete hot set, so its pages are followed by the rest of the last one.
    async fn list_hot_pages(&self) -> Result<Vec<HotPage>> {
        let mut previous_pages = Vec::new();
        if !self.warmer.has_loaded_all_pages() {
            previous_pages = match catalog::load_hot_set(
                self.context,
                self.branch,
                self.writer.get_committed_position().lsn,
                PageOrder::AllTraffic,
            )
            .await
            {
                Err(error) if error.kind == ErrorKind::Corruption => Vec::new(),
                result => result?,
            };
        }
        self.admin.execute_statements(LIST_BUFFERS_SQL).await?;
        let shared = self.shared.clone();
        run_blocking(move || {
            let capacity_pages = shared.get_statistics().capacity_pages as usize;
            let mut pages = shared.list_hot_pages(capacity_pages)?;
            if !previous_pages.is_empty() {
                let listed_keys: HashSet<Key> = pages.iter().map(|page| page.key).collect();
                pages.extend(previous_pages.iter().filter(|page| !listed_keys.contains(&page.key)));
                pages.truncate(capacity_pages.max(previous_pages.len()));
            }
            Ok(pages)
        })
        .await
    }

    async fn store_hot_pages(&self, pages: Vec<HotPage>) -> Result<()> {
        let page_count = pages.len() as u64;
        catalog::store_hot_set(self.context, self.branch, self.writer.get_committed_position().lsn, pages).await?;
        self.metrics.published_hot_pages.inc_by(page_count);
        Ok(())
    }

    pub async fn publish_hot_set(&self) -> Result<()> {
        self.store_hot_pages(self.list_hot_pages().await?).await
    }

    /// Publishes the hot set whenever it has changed significantly. An idle server causes no request. It never returns.
    pub async fn publish_hot_sets(&self, status: &StatusPublisher) {
        let get_access_count = || {
            let statistics = self.shared.get_statistics();
            statistics.hit_count + statistics.miss_count + self.writer.get_committed_position().lsn.0 / 8192
        };
        let mut published = HashSet::new();
        let mut checked_access_count = get_access_count();
        // Until then, the last hot set ranks the pages better than this cache does.
        self.warmer.wait_until_complete().await;
        let mut interval = MIN_PUBLICATION_INTERVAL;
        loop {
            let loaded_count = self.warmer.get_progress().total_page_count;
            let page_count = if published.is_empty() { loaded_count } else { published.len() };
            status.update_cache(|cache| cache.hot_page_count = page_count as u64);
            sleep(interval).await;
            if get_access_count() < checked_access_count + MIN_ACCESS_COUNT {
                interval = MIN_PUBLICATION_INTERVAL;
                continue;
            }
            checked_access_count = get_access_count();
            interval = match self.publish_if_changed(&mut published).await {
                Ok(true) => MIN_PUBLICATION_INTERVAL,
                Ok(false) => MAX_PUBLICATION_INTERVAL.min(interval * 2),
                Err(error) => {
                    tracing::warn!(%error, "the hot set was not published");
                    MAX_PUBLICATION_INTERVAL
                }
            };
        }
    }

    async fn publish_if_changed(&self, published: &mut HashSet<(Key, bool)>) -> Result<bool> {
        let pages = self.list_hot_pages().await?;
        let previous = std::mem::take(published);
        let compare_pages = move || {
            // A page also counts as new when read-only endpoints begin to use it.
            let identify_page = |page: &HotPage| (page.key, page.read_level > 1);
            let new_page_count = pages.iter().filter(|page| !previous.contains(&identify_page(page))).count();
            let has_changed = new_page_count > pages.len() / SIGNIFICANT_CHANGE_DIVISOR;
            Ok(if has_changed { (pages.iter().map(identify_page).collect(), Some(pages)) } else { (previous, None) })
        };
        let (current, changed_pages) = run_blocking(compare_pages).await?;
        let has_changed = changed_pages.is_some();
        if let Some(pages) = changed_pages {
            self.store_hot_pages(pages).await?;
            catalog::delete_obsolete_hot_sets(self.context, self.branch).await?;
        }
        *published = current;
        Ok(has_changed)
    }
}
