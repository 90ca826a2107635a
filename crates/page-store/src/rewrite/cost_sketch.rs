//! Estimates, in fixed memory, each key's replay cost since its last image.
//!
//! A page that gets a few deltas per flush is never due for an image within one run. Finding its cost in the older
//! runs would take an index look-up per run for each flushed key, so flushes carry it here. An underestimate only
//! postpones the image until compaction.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use branchline_types::{BranchId, Key};
use foldhash::quality::FixedState;

/// Each slot holds a 16-bit tag of its key and a 16-bit cost.
pub(crate) struct CostSketch {
    slots: Box<[AtomicU32]>,
}

impl CostSketch {
    pub fn new(slot_count: usize) -> Self {
        Self { slots: (0..slot_count).map(|_| AtomicU32::new(0)).collect() }
    }

    fn find_slot(&self, branch: BranchId, key: &Key) -> (&AtomicU32, u32) {
        let hash = FixedState::default().hash_one((branch, key));
        (&self.slots[(hash >> 16) as usize % self.slots.len()], (hash as u32) << 16)
    }

    pub fn get_cost(&self, branch: BranchId, key: &Key) -> usize {
        let (slot, tag) = self.find_slot(branch, key);
        u16::try_from(slot.load(Relaxed) ^ tag).map_or(0, usize::from)
    }

    /// Colliding keys cancel each other's costs, so rarely changed keys do not evict frequently changed ones.
    pub fn set_cost(&self, branch: BranchId, key: &Key, cost: usize) {
        let (slot, tag) = self.find_slot(branch, key);
        let entry = slot.load(Relaxed);
        let cost = cost.min(0xFFFF) as u32;
        let is_kept = entry & 0xFFFF_0000 != tag && entry & 0xFFFF > cost;
        slot.store(if is_kept { entry - cost } else { tag | cost }, Relaxed);
    }
}
