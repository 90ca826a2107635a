//! Bounds the age and the size of the local versions.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use branchline_page_server::PartialStore;
use branchline_types::{Lsn, PAGE_SIZE, Result};
use tokio::time::sleep;

/// Most mistakes are noticed sooner. An older target still finds the pages that have not changed since.
pub const RETENTION: Duration = Duration::from_secs(3600);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(10);
/// Leaves a busy database with a small cache some history.
const MIN_DISK_BYTES: u64 = 2 << 30;

/// They follow from the branch's cache size, which bounds its hot set.
#[derive(Clone, Copy)]
pub struct Limits {
    pub page_count: usize,
    pub memory_mb: u64,
    disk_bytes: u64,
}

impl Limits {
    pub fn from_cache_bytes(cache_bytes: u64) -> Self {
        Self {
            page_count: cache_bytes as usize / PAGE_SIZE * 3 / 2,
            memory_mb: (cache_bytes >> 26).clamp(32, 4096),
            disk_bytes: MIN_DISK_BYTES + 3 * cache_bytes,
        }
    }
}

/// Keeps `RETENTION` of history, and discards the older half whenever the store exceeds its disk limit.
pub async fn run_cleanup(
    store: &PartialStore,
    get_limits: impl Fn() -> Limits,
    get_ingested_lsn: impl Fn() -> Lsn,
) -> Result<Infallible> {
    let max_count = (RETENTION.as_secs() / CLEANUP_INTERVAL.as_secs()) as usize;
    let mut lsns = VecDeque::new();
    loop {
        lsns.push_back(get_ingested_lsn());
        sleep(CLEANUP_INTERVAL).await;
        let kept_count = if store.get_stored_bytes() > get_limits().disk_bytes { lsns.len() / 2 } else { max_count };
        let horizon = lsns.drain(..lsns.len().saturating_sub(kept_count)).next_back();
        if let Some(horizon) = horizon {
            store.clean_history(horizon).await?;
        }
    }
}
