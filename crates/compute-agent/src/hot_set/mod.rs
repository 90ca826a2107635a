//! Hot sets: the pages that a server uses most, published by LSN so that a new server can load them in advance.

mod catalog;
mod encoding;
mod streams;
mod warmer;
mod window;

use std::collections::HashSet;
use std::time::Duration;

use branchline_compute_shared::{HotPage, LIST_BUFFERS_SQL};
use branchline_types::{BranchId, ErrorKind, Key, Lsn, Result};
pub use catalog::find_latest_publication;
use tokio::time::sleep;
pub use warmer::{Warmer, WarmingLimits};
pub use window::WarmingWindows;

use self::encoding::PageOrder;
use crate::agent::Agent;
use crate::primary::Primary;
use crate::run_blocking;
use crate::status::StatusPublisher;

const MIN_PUBLICATION_INTERVAL: Duration = Duration::from_secs(2);
const MAX_PUBLICATION_INTERVAL: Duration = Duration::from_secs(32);
/// A hot set is published again once one page in this many is new.
const SIGNIFICANT_CHANGE_DIVISOR: usize = 20;
/// A server that reads fewer pages than this loads them on demand about as fast as it would load a hot set.
const MIN_ACCESS_COUNT: u64 = 1024;

/// A partly warmed cache must not replace a complete hot set, so its pages are followed by the rest of the last one.
async fn list_hot_pages(agent: &Agent, branch: BranchId, primary: &Primary) -> Result<Vec<HotPage>> {
    let mut previous_pages = Vec::new();
    if !primary.server.warmer.has_loaded_all_pages() {
        previous_pages = match catalog::load_hot_set(
            &agent.context,
            branch,
            primary.writer.get_committed_position().lsn,
            PageOrder::AllTraffic,
        )
        .await
        {
            Err(error) if error.kind == ErrorKind::Corruption => Vec::new(),
            result => result?,
        };
    }
    primary.server.admin.execute_statements(LIST_BUFFERS_SQL).await?;
    let shared = primary.server.shared.clone();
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

/// Returns the pages of the branch's latest hot set, hottest first.
pub async fn load_latest_keys(agent: &Agent, branch: BranchId) -> Result<Vec<Key>> {
    let pages = catalog::load_hot_set(&agent.context, branch, Lsn::MAX, PageOrder::AllTraffic).await?;
    run_blocking(move || Ok(pages.iter().map(|page| page.key).collect())).await
}

async fn store_hot_pages(agent: &Agent, branch: BranchId, primary: &Primary, pages: Vec<HotPage>) -> Result<()> {
    let page_count = pages.len() as u64;
    catalog::store_hot_set(&agent.context, branch, primary.writer.get_committed_position().lsn, pages).await?;
    agent.metrics.published_hot_pages.inc_by(page_count);
    Ok(())
}

pub async fn publish_hot_set(agent: &Agent, branch: BranchId, primary: &Primary) -> Result<()> {
    store_hot_pages(agent, branch, primary, list_hot_pages(agent, branch, primary).await?).await
}

/// Publishes the hot set whenever it has changed significantly. An idle server causes no request. It never returns.
pub async fn publish_hot_sets(agent: &Agent, branch: BranchId, primary: &Primary, status: &StatusPublisher) {
    let get_access_count = || {
        let statistics = primary.server.shared.get_statistics();
        statistics.hit_count + statistics.miss_count + primary.writer.get_committed_position().lsn.0 / 8192
    };
    let mut published = HashSet::new();
    let mut checked_access_count = get_access_count();
    // Until then, the last hot set ranks the pages better than this cache does.
    primary.server.warmer.wait_until_complete().await;
    let mut interval = MIN_PUBLICATION_INTERVAL;
    loop {
        let loaded_count = primary.server.warmer.get_progress().total_page_count;
        let page_count = if published.is_empty() { loaded_count } else { published.len() };
        status.update_cache(|cache| cache.hot_page_count = page_count as u64);
        sleep(interval).await;
        if get_access_count() < checked_access_count + MIN_ACCESS_COUNT {
            interval = MIN_PUBLICATION_INTERVAL;
            continue;
        }
        checked_access_count = get_access_count();
        interval = match publish_if_changed(agent, branch, primary, &mut published).await {
            Ok(true) => MIN_PUBLICATION_INTERVAL,
            Ok(false) => MAX_PUBLICATION_INTERVAL.min(interval * 2),
            Err(error) => {
                tracing::warn!(%error, "the hot set was not published");
                MAX_PUBLICATION_INTERVAL
            }
        };
    }
}

async fn publish_if_changed(
    agent: &Agent,
    branch: BranchId,
    primary: &Primary,
    published: &mut HashSet<(Key, bool)>,
) -> Result<bool> {
    let (pages, previous) = (list_hot_pages(agent, branch, primary).await?, std::mem::take(published));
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
        store_hot_pages(agent, branch, primary, pages).await?;
        catalog::delete_obsolete_hot_sets(&agent.context, branch).await?;
    }
    *published = current;
    Ok(has_changed)
}
