//! Hot sets: the pages that a server uses most, published by LSN so that a new server can load them in advance.

mod catalog;
mod encoding;
mod streams;
mod warmer;
mod window;

use std::collections::HashSet;
use std::time::Duration;

use branchline_compute_shared::LIST_BUFFERS_SQL;
use branchline_types::{BranchId, ErrorKind, Key, Result};
use tokio::time::sleep;
pub use warmer::{Warmer, WarmingLimits};
pub use window::WarmingWindows;

use crate::agent::Agent;
use crate::primary::Primary;
use crate::run_blocking;

const MIN_PUBLICATION_INTERVAL: Duration = Duration::from_secs(2);
const MAX_PUBLICATION_INTERVAL: Duration = Duration::from_secs(32);
/// A hot set is published again once one page in this many is new.
const SIGNIFICANT_CHANGE_DIVISOR: usize = 20;
/// A server that reads fewer pages than this loads them on demand about as fast as it would load a hot set.
const MIN_ACCESS_COUNT: u64 = 1024;

/// A partly warmed cache must not replace a complete hot set, so its pages are followed by the rest of the last one.
async fn list_hot_pages(agent: &Agent, branch: BranchId, primary: &Primary) -> Result<Vec<Key>> {
    let mut previous_keys = Vec::new();
    if !primary.server.warmer.has_loaded_all_pages() {
        previous_keys =
            match catalog::load_hot_set(&agent.context, branch, primary.writer.get_committed_position().lsn).await {
                Err(error) if error.kind == ErrorKind::Corruption => Vec::new(),
                result => result?,
            };
    }
    primary.server.admin.execute_statements(LIST_BUFFERS_SQL).await?;
    let shared = primary.server.shared.clone();
    run_blocking(move || {
        let capacity_pages = shared.get_statistics().capacity_pages as usize;
        let mut keys = shared.list_hot_pages(capacity_pages)?;
        if !previous_keys.is_empty() {
            let listed_keys: HashSet<Key> = keys.iter().copied().collect();
            keys.extend(previous_keys.iter().filter(|key| !listed_keys.contains(key)));
            keys.truncate(capacity_pages.max(previous_keys.len()));
        }
        Ok(keys)
    })
    .await
}

async fn store_hot_pages(agent: &Agent, branch: BranchId, primary: &Primary, keys: Vec<Key>) -> Result<()> {
    let page_count = keys.len() as u64;
    catalog::store_hot_set(&agent.context, branch, primary.writer.get_committed_position().lsn, keys).await?;
    agent.metrics.published_hot_pages.inc_by(page_count);
    Ok(())
}

pub async fn publish_hot_set(agent: &Agent, branch: BranchId, primary: &Primary) -> Result<()> {
    store_hot_pages(agent, branch, primary, list_hot_pages(agent, branch, primary).await?).await
}

/// Publishes the hot set whenever it has changed significantly. An idle server causes no request. It never returns.
pub async fn publish_hot_sets(agent: &Agent, branch: BranchId, primary: &Primary) {
    let get_access_count = || {
        let statistics = primary.server.shared.get_statistics();
        statistics.hit_count + statistics.miss_count + primary.writer.get_committed_position().lsn.0 / 8192
    };
    let (mut published, mut checked_access_count) = (HashSet::new(), get_access_count());
    // Until then, the last hot set ranks the pages better than this cache does.
    primary.server.warmer.wait_until_complete().await;
    let mut interval = MIN_PUBLICATION_INTERVAL;
    loop {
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
    published: &mut HashSet<Key>,
) -> Result<bool> {
    let (keys, previous) = (list_hot_pages(agent, branch, primary).await?, std::mem::take(published));
    let compare_keys = move || {
        let new_page_count = keys.iter().filter(|key| !previous.contains(key)).count();
        let has_changed = new_page_count > keys.len() / SIGNIFICANT_CHANGE_DIVISOR;
        Ok(if has_changed { (keys.iter().copied().collect(), Some(keys)) } else { (previous, None) })
    };
    let (current, changed_keys) = run_blocking(compare_keys).await?;
    let has_changed = changed_keys.is_some();
    if let Some(keys) = changed_keys {
        store_hot_pages(agent, branch, primary, keys).await?;
        catalog::delete_obsolete_hot_sets(&agent.context, branch).await?;
    }
    *published = current;
    Ok(has_changed)
}
