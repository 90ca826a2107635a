//! Decides which servers keep their page cache in memory instead of on disk.
//!
//! Warming fills a cache with gigabytes of dirty file pages at once. Their writeback, and their deletion after a swap,
//! delay every `fsync` on the same file system (journal/hot-sets.md). Memory cannot be reclaimed, so it has a budget.

use std::sync::Arc;
use std::time::Duration;

use branchline_compute_shared::SharedServer;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The default budget is this fraction of the memory. The rest is for shared buffers, backends and other nodes.
const DEFAULT_BUDGET_DIVISOR: u64 = 4;
const MEGABYTE: u64 = 1 << 20;
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the host's memory, or the container's limit if that is lower.
fn get_memory_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    let limit = std::fs::read_to_string("/sys/fs/cgroup/memory.max").ok().and_then(|text| text.trim().parse().ok());
    (system.totalram * u64::from(system.mem_unit)).min(limit.unwrap_or(u64::MAX))
}

pub struct CacheMemory {
    free_megabytes: Arc<Semaphore>,
}

impl CacheMemory {
    pub fn new(budget_megabytes: Option<u32>) -> Self {
        let budget = budget_megabytes.map_or_else(|| get_memory_bytes() / DEFAULT_BUDGET_DIVISOR / MEGABYTE, u64::from);
        Self { free_megabytes: Arc::new(Semaphore::new(budget as usize)) }
    }

    /// Returns `None` if the cache does not fit in the remaining budget.
    pub fn reserve_bytes(&self, byte_count: u64) -> Option<OwnedSemaphorePermit> {
        let megabytes = byte_count.div_ceil(MEGABYTE).try_into().ok()?;
        self.free_megabytes.clone().try_acquire_many_owned(megabytes).ok()
    }
}

/// Drops `server` after its other users have, and then its reservation. Freeing a large cache blocks for a long time.
pub fn release_cache(server: Arc<SharedServer>, reservation: Option<OwnedSemaphorePermit>) {
    tokio::spawn(async move {
        while Arc::strong_count(&server) > 1 {
            tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
        }
        tokio::task::spawn_blocking(move || drop((server, reservation)));
    });
}
