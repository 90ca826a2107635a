//! Decides when a server's shared memory gets huge pages.
//!
//! That allocates all of it, so it waits until the server is known to use a good part. Hundreds of small databases can
//! then share a host.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use branchline_compute_shared::USE_HUGE_PAGES_SQL;
use branchline_types::PAGE_SIZE;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use crate::primary::Primary;
use crate::server::Server;

/// The server must use one of this many shared buffers.
const USAGE_DIVISOR: u64 = 8;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub struct HugePages {
    min_used_page_count: u64,
    task: OnceLock<AbortOnDropHandle<()>>,
}

impl HugePages {
    pub fn new(shared_buffer_bytes: u64) -> Self {
        Self { min_used_page_count: shared_buffer_bytes / PAGE_SIZE as u64 / USAGE_DIVISOR, task: OnceLock::new() }
    }
}

impl Server {
    /// Starts the allocation if it is due, and returns whether it is in progress.
    pub fn poll_huge_pages(&self, written_wal_bytes: u64) -> bool {
        let statistics = self.shared.get_statistics();
        let accessed_page_count = statistics.hit_count + statistics.miss_count + written_wal_bytes / PAGE_SIZE as u64;
        let used_page_count = accessed_page_count.max(self.warmer.get_progress().total_page_count as u64);
        let start_task = || {
            let admin = self.admin.clone();
            let allocate_pages = async move {
                let start_time = Instant::now();
                match admin.execute_statements(USE_HUGE_PAGES_SQL).await {
                    Ok(()) => tracing::info!(time = ?start_time.elapsed(), "the shared memory has huge pages"),
                    Err(error) => {
                        tracing::warn!(%error, "some shared memory keeps small pages, which slows new backends")
                    }
                }
            };
            AbortOnDropHandle::new(tokio::spawn(allocate_pages.in_current_span()))
        };
        used_page_count >= self.huge_pages.min_used_page_count
            && !self.huge_pages.task.get_or_init(start_task).is_finished()
    }
}

/// Returns once the allocation has started.
pub async fn wait_for_huge_pages(primary: &Primary) {
    let mut interval = MIN_POLL_INTERVAL;
    while primary.server.huge_pages.task.get().is_none() {
        tokio::time::sleep(interval).await;
        interval = MAX_POLL_INTERVAL.min(interval + interval / 4);
        primary.server.poll_huge_pages(primary.writer.get_committed_position().lsn - primary.writer.get_start().lsn);
    }
}
