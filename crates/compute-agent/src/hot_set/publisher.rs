//! Publication of a primary's hot set.

use std::sync::Arc;
use std::time::Duration;

use branchline_compute_shared::{LIST_BUFFERS_SQL, PageRanking, SharedServer};
use branchline_node::NodeContext;
use branchline_types::{BranchId, ErrorKind, Lsn, Result};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::catalog;
use super::encoding::{PageOrder, encode_hot_set};
use super::warmer::Warmer;
use crate::admin::AdminSessions;
use crate::blocking::run_blocking;
use crate::metrics::Metrics;
use crate::poll_timer::wait_for_next_poll;
use crate::status::StatusPublisher;
use crate::writer::WalWriter;

const MIN_PUBLICATION_INTERVAL: Duration = Duration::from_secs(2);
const MAX_PUBLICATION_INTERVAL: Duration = Duration::from_secs(32);
/// A hot set is published again once one page in this many is new.
const SIGNIFICANT_CHANGE_DIVISOR: usize = 20;
/// A server that reads fewer pages than this loads them on demand about as fast as it would load a hot set.
const MIN_ACCESS_COUNT: u64 = 1024;

/// The latest hot set that a server has stored, periodically or for a swap. Changes are measured against it, because it
/// is the one that other servers load.
#[derive(Default)]
pub struct Publication {
    lsn: Lsn,
    ranking: Arc<PageRanking>,
    /// `None` before the first one.
    page_count: Option<usize>,
}

pub struct HotSetPublisher<'a> {
    pub context: &'a NodeContext,
    pub metrics: &'a Metrics,
    pub branch: BranchId,
    pub admin: &'a AdminSessions,
    pub shared: &'a Arc<SharedServer>,
    pub warmer: &'a Warmer,
    pub writer: &'a WalWriter,
    pub last_publication: &'a Mutex<Publication>,
}

impl HotSetPublisher<'_> {
    async fn rank_pages(&self) -> Result<Arc<PageRanking>> {
        self.admin.execute_statements(LIST_BUFFERS_SQL).await?;
        let shared = self.shared.clone();
        run_blocking(move || shared.rank_pages().map(Arc::new)).await
    }

    /// A partly warmed cache must not replace a complete hot set, so its pages are followed by the rest of the last one.
    async fn publish_ranking(&self, ranking: Arc<PageRanking>) -> Result<()> {
        let lsn = self.writer.get_committed_position().lsn;
        let mut previous_pages = Vec::new();
        if !self.warmer.has_loaded_all_pages() {
            previous_pages = match catalog::load_hot_set(self.context, self.branch, lsn, PageOrder::AllTraffic).await {
                Err(error) if error.kind == ErrorKind::Corruption => Vec::new(),
                result => result?.pages,
            };
        }
        let max_page_count = previous_pages.len().max(self.shared.get_statistics().capacity_pages as usize);
        let published_ranking = ranking.clone();
        let encode_pages = move || {
            previous_pages.retain(|page| !ranking.has_page(&page.key));
            let page_count = max_page_count.min(ranking.get_page_count() + previous_pages.len());
            Ok((encode_hot_set(ranking.iterate_pages().chain(previous_pages).take(page_count))?, page_count))
        };
        let (object, page_count) = run_blocking(encode_pages).await?;
        catalog::store_hot_set(self.context, self.branch, lsn, object).await?;
        self.metrics.published_hot_pages.inc_by(page_count as u64);
        let mut last_publication = self.last_publication.lock();
        if lsn >= last_publication.lsn {
            *last_publication = Publication { lsn, ranking: published_ranking, page_count: Some(page_count) };
        }
        Ok(())
    }

    pub async fn publish_hot_set(&self) -> Result<()> {
        self.publish_ranking(self.rank_pages().await?).await
    }

    /// Publishes the hot set whenever it has changed significantly. An idle server causes no request. It never returns.
    pub async fn publish_hot_sets(&self, status: &StatusPublisher) {
        let get_access_count = || {
            let statistics = self.shared.get_statistics();
            statistics.hit_count + statistics.miss_count + self.writer.get_committed_position().lsn.0 / 8192
        };
        let mut checked_access_count = get_access_count();
        // Until then, the last hot set ranks the pages better than this cache does.
        self.warmer.wait_until_complete().await;
        let warmed_page_count = self.warmer.get_progress().total_page_count;
        let mut interval = MIN_PUBLICATION_INTERVAL;
        let mut min_access_count = MIN_ACCESS_COUNT;
        let mut checked_admission_count = self.shared.get_statistics().admission_count;
        loop {
            let page_count = self.last_publication.lock().page_count.unwrap_or(warmed_page_count);
            status.update_cache(|cache| cache.hot_page_count = page_count as u64);
            let significant_count = MIN_ACCESS_COUNT.max((page_count / SIGNIFICANT_CHANGE_DIVISOR) as u64);
            self.wait_for_admissions(checked_admission_count + significant_count, interval).await;
            let new_access_count = get_access_count().saturating_sub(checked_access_count);
            if new_access_count < min_access_count {
                interval = MIN_PUBLICATION_INTERVAL;
                continue;
            }
            checked_access_count += new_access_count;
            checked_admission_count = self.shared.get_statistics().admission_count;
            // This check can fall inside a burst, so the next one needs only one access.
            min_access_count = if new_access_count >= MIN_ACCESS_COUNT { 1 } else { MIN_ACCESS_COUNT };
            interval = match self.publish_if_changed().await {
                Ok(true) => MIN_PUBLICATION_INTERVAL,
                Ok(false) => MAX_PUBLICATION_INTERVAL.min(interval * 2),
                Err(error) => {
                    tracing::warn!(%error, "the hot set was not published");
                    sleep(MAX_PUBLICATION_INTERVAL).await;
                    MIN_PUBLICATION_INTERVAL
                }
            };
        }
    }

    /// A cache can fill within seconds, however long its contents were stable before.
    async fn wait_for_admissions(&self, admission_count: u64, timeout: Duration) {
        for _ in 0..timeout.as_secs() / MIN_PUBLICATION_INTERVAL.as_secs() {
            wait_for_next_poll(MIN_PUBLICATION_INTERVAL, self.branch.get_number() as u32).await;
            if self.shared.get_statistics().admission_count >= admission_count {
                return;
            }
        }
    }

    async fn publish_if_changed(&self) -> Result<bool> {
        let ranking = self.rank_pages().await?;
        let current = ranking.clone();
        let previous = self.last_publication.lock().ranking.clone();
        let new_page_count = run_blocking(move || Ok(current.count_new_pages(&previous))).await?;
        let has_changed = new_page_count > ranking.get_page_count() / SIGNIFICANT_CHANGE_DIVISOR;
        if has_changed {
            self.publish_ranking(ranking).await?;
            catalog::delete_obsolete_hot_sets(self.context, self.branch).await?;
        }
        Ok(has_changed)
    }
}
