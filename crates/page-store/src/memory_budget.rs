//! The node-wide limit on memory layers. It throttles only branches that use more than an equal share.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub(crate) struct MemoryBudget {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    nonempty_layer_count: AtomicUsize,
}

impl MemoryBudget {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, used_bytes: AtomicUsize::new(0), nonempty_layer_count: AtomicUsize::new(0) }
    }

    pub fn record_resize(&self, old_bytes: usize, new_bytes: usize) {
        // Both additions wrap around when the layer shrinks.
        self.used_bytes.fetch_add(new_bytes.wrapping_sub(old_bytes), Relaxed);
        self.nonempty_layer_count.fetch_add(usize::from(new_bytes > 0).wrapping_sub((old_bytes > 0).into()), Relaxed);
    }

    fn is_above_share(&self, byte_count: usize, limit_bytes: usize) -> bool {
        self.used_bytes.load(Relaxed) > limit_bytes
            && byte_count > limit_bytes / self.nonempty_layer_count.load(Relaxed).max(1)
    }

    /// Flushes start at half the limit, so that they normally finish before ingest has to wait.
    pub fn should_flush_early(&self, layer_bytes: usize) -> bool {
        self.is_above_share(layer_bytes, self.limit_bytes / 2)
    }

    pub fn should_wait(&self, branch_bytes: usize) -> bool {
        self.is_above_share(branch_bytes, self.limit_bytes)
    }
}
