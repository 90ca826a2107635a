//! Enforcement of a limit on the rate of WAL appends.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// Unused allowance accumulates for this long, so a writer below the limit never waits.
const MAX_BURST: Duration = Duration::from_millis(50);

/// Bytes of WAL per second, or zero for no limit.
#[derive(Default)]
pub struct RateLimit(AtomicU64);

impl RateLimit {
    pub fn set_limit(&self, bytes_per_second: Option<u64>) {
        self.0.store(bytes_per_second.unwrap_or(0), Ordering::Relaxed);
    }
}

/// Spaces appends so that they obey a limit.
pub struct Pacer {
    limit: Arc<RateLimit>,
    next_append_time: Instant,
}

impl Pacer {
    pub fn new(limit: Arc<RateLimit>) -> Self {
        Self { limit, next_append_time: Instant::now() }
    }

    /// Returns how long the next append must wait, if at all.
    pub fn get_delay(&self) -> Option<Duration> {
        self.next_append_time.checked_duration_since(Instant::now())
    }

    pub fn record_append(&mut self, byte_count: usize) {
        let bytes_per_second = self.limit.0.load(Ordering::Relaxed);
        if bytes_per_second > 0 {
            let cost = Duration::from_secs_f64(byte_count as f64 / bytes_per_second as f64);
            self.next_append_time = self.next_append_time.max(Instant::now() - MAX_BURST) + cost;
        }
    }
}
