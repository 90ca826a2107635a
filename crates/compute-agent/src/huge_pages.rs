//! Decides when a server's shared memory gets huge pages.
//!
//! That allocates all of it, so it waits until the server is known to use a good part. Hundreds of small databases can
//! then share a host.

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use branchline_compute_shared::USE_HUGE_PAGES_SQL;
use branchline_types::PAGE_SIZE;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use crate::admin::AdminSessions;

/// The server must use one of this many shared buffers.
const USAGE_DIVISOR: u64 = 8;
/// Smaller buffers count as this size. The catalogs alone would fill them, and the allocation doubles the CPU time of a start.
const MIN_COUNTED_BUFFER_BYTES: u64 = 256 << 20;

pub struct HugePages {
    min_used_page_count: u64,
    task: OnceLock<AbortOnDropHandle<()>>,
}

impl HugePages {
    pub fn new(shared_buffer_bytes: u64) -> Self {
        Self {
            min_used_page_count: shared_buffer_bytes.max(MIN_COUNTED_BUFFER_BYTES) / PAGE_SIZE as u64 / USAGE_DIVISOR,
            task: OnceLock::new(),
        }
    }

    pub fn has_started_allocation(&self) -> bool {
        self.task.get().is_some()
    }

    /// Starts the allocation if `used_page_count` has reached the threshold, and returns whether it is in progress.
    pub fn poll_allocation(&self, admin: &Arc<AdminSessions>, used_page_count: u64) -> bool {
        let start_task = || {
            let admin = admin.clone();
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
        used_page_count >= self.min_used_page_count && !self.task.get_or_init(start_task).is_finished()
    }
}
