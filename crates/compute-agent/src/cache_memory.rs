//! Decides which servers keep their page cache in memory instead of on disk.
//!
//! Warming fills a cache with gigabytes of dirty file pages at once. Their writeback, and their deletion after a swap,
//! delay every `fsync` on the same file system (journal/hot-sets.md). Memory cannot be reclaimed, so it has a budget.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use branchline_compute_shared::SharedServer;
use branchline_node::get_memory_bytes;
use branchline_types::BranchId;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::blocking::run_blocking;
use crate::poll_timer::wait_for_next_poll;

/// The default budget is this fraction of the memory. The rest is for shared buffers, backends and other nodes.
const DEFAULT_BUDGET_DIVISOR: u64 = 4;
const MEGABYTE: u64 = 1 << 20;
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAPPING_INTERVAL: Duration = Duration::from_secs(2);
/// The kernel copies each page, so this limits a server's share of a core.
const MAPPING_SLEEP_RATIO: u32 = 3;

/// Memory for one branch's cache on this host.
pub type Reservation = Arc<OwnedSemaphorePermit>;

pub struct CacheMemory {
    free_megabytes: Arc<Semaphore>,
    reservations: Mutex<HashMap<BranchId, Weak<OwnedSemaphorePermit>>>,
}

impl CacheMemory {
    pub fn new(budget_megabytes: Option<u32>) -> Self {
        let budget = budget_megabytes.map_or_else(|| get_memory_bytes() / DEFAULT_BUDGET_DIVISOR / MEGABYTE, u64::from);
        Self { free_megabytes: Arc::new(Semaphore::new(budget as usize)), reservations: Mutex::default() }
    }

    /// Returns `None` if the cache does not fit in the remaining budget.
    ///
    /// A server shares the reservation of the one that it replaces. Both caches exist only during the swap, whereas a
    /// cache that starts on disk stays there.
    pub fn reserve_bytes(&self, branch: BranchId, byte_count: u64) -> Option<Reservation> {
        let megabytes = u32::try_from(byte_count.div_ceil(MEGABYTE)).ok()?;
        let mut reservations = self.reservations.lock();
        reservations.retain(|_, reservation| reservation.strong_count() > 0);
        let current = reservations.get(&branch).and_then(Weak::upgrade);
        if let Some(reservation) = current.filter(|reservation| reservation.num_permits() == megabytes as usize) {
            return Some(reservation);
        }
        let Ok(permit) = self.free_megabytes.clone().try_acquire_many_owned(megabytes) else {
            let free_megabytes = self.free_megabytes.available_permits();
            tracing::warn!(megabytes, free_megabytes, "a page cache exceeds cache_memory_megabytes, and goes to disk");
            return None;
        };
        let reservation = Arc::new(permit);
        reservations.insert(branch, Arc::downgrade(&reservation));
        Some(reservation)
    }
}

/// Gives huge pages to the used part of an in-memory cache, whose hits then need no system call. It never returns.
pub async fn extend_cache_mapping(server: Arc<SharedServer>) {
    let phase_seed = rand::random();
    loop {
        wait_for_next_poll(MAPPING_INTERVAL, phase_seed).await;
        while server.can_extend_cache_mapping() {
            let (server, start_time) = (server.clone(), Instant::now());
            let result = run_blocking(move || Ok(server.extend_cache_mapping()?)).await;
            tokio::time::sleep(start_time.elapsed() * MAPPING_SLEEP_RATIO).await;
            if let Err(error) = result {
                tracing::debug!(%error, "the kernel refused a huge page for the page cache");
                break;
            }
        }
    }
}

/// Drops `server` after its other users have, and then its reservation. Freeing a large cache blocks for a long time.
pub fn release_cache(server: Arc<SharedServer>, reservation: Option<Reservation>) {
    tokio::spawn(async move {
        while Arc::strong_count(&server) > 1 {
            tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
        }
        tokio::task::spawn_blocking(move || drop((server, reservation)));
    });
}

#[cfg(test)]
mod tests {
    use branchline_types::DatabaseId;

    use super::*;

    #[test]
    fn replacement_shares_its_predecessors_reservation() {
        let memory = CacheMemory::new(Some(100));
        let reserve = |number| memory.reserve_bytes(BranchId::new(DatabaseId(1), number), 60 * MEGABYTE);
        let predecessor = reserve(1).unwrap();
        let replacement = reserve(1).unwrap();
        drop(predecessor);
        assert!(reserve(2).is_none());
        drop(replacement);
        assert!(reserve(2).is_some());
    }
}
