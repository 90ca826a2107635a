//! Bounds the memory that all connections together use to retain large requests.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

const MAX_CONNECTION_BYTES: usize = 16 << 20;
const MAX_TOTAL_BYTES: usize = 256 << 20;

static TOTAL_BYTES: AtomicUsize = AtomicUsize::new(0);

/// One buffer's share.
#[derive(Default)]
pub struct Allowance {
    byte_count: usize,
}

impl Allowance {
    /// Returns false if a buffer of `byte_count` would exceed a limit.
    pub fn try_grow_to(&mut self, byte_count: usize) -> bool {
        let add_bytes = |total| Some(total + byte_count - self.byte_count).filter(|total| *total <= MAX_TOTAL_BYTES);
        let is_granted =
            byte_count <= MAX_CONNECTION_BYTES && TOTAL_BYTES.try_update(Relaxed, Relaxed, add_bytes).is_ok();
        if is_granted {
            self.byte_count = byte_count;
        }
        is_granted
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        TOTAL_BYTES.fetch_sub(self.byte_count, Relaxed);
    }
}
