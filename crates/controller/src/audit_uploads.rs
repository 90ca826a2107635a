//! Admission of the audit log's uploads.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::{Mutex, Semaphore};
use tokio::time::timeout;

const MAX_CONCURRENT_WRITES: usize = 64;
/// After an upload that has taken this long, each counts as `SLOW_WRITE_WEIGHT` until one is faster.
const SLOW_WRITE_DURATION: Duration = Duration::from_secs(1);
const SLOW_WRITE_WEIGHT: u32 = 32;

/// Bounds the concurrent uploads of entries. The backlog of an outage would otherwise overload the store at its return.
pub struct AuditUploads {
    permits: Semaphore,
    /// Held by the next upload, so that it reads `is_store_slow` just before its admission.
    admission_lock: Mutex<()>,
    is_store_slow: AtomicBool,
}

impl Default for AuditUploads {
    fn default() -> Self {
        let (admission_lock, is_store_slow) = Default::default();
        Self { permits: Semaphore::new(MAX_CONCURRENT_WRITES), admission_lock, is_store_slow }
    }
}

impl AuditUploads {
    pub async fn run_upload<T>(&self, upload: impl Future<Output = T>) -> T {
        let _permits = {
            let _guard = self.admission_lock.lock().await;
            self.permits.acquire_many(if self.is_store_slow.load(Relaxed) { SLOW_WRITE_WEIGHT } else { 1 }).await
        };
        let mut upload = std::pin::pin!(upload);
        let result = timeout(SLOW_WRITE_DURATION, &mut upload).await;
        self.is_store_slow.store(result.is_err(), Relaxed);
        match result {
            Ok(output) => output,
            Err(_) => upload.await,
        }
    }
}
