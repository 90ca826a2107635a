//! Keeps DDL from running between a promotion and the time at which moved transactions hold their table locks again.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::{Duration, Instant};

use branchline_types::Timestamp;
use zerocopy::FromBytes;

use crate::sync::Notifier;

/// A connection that has closed since the drain never completes its transfer.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(5);
const RELATION_WORD_COUNT: usize = 1 << 12;

#[derive(FromBytes)]
pub struct LockTransfers {
    pending_count: AtomicI64,
    /// A `Timestamp`.
    deadline: AtomicI64,
    completion: Notifier,
    /// A bitmap of the OIDs, modulo its size, of the relations that were locked exclusively at a commit on this server.
    changed_relations: [AtomicU64; RELATION_WORD_COUNT],
}

impl LockTransfers {
    /// Call it before the promotion.
    pub fn expect_transfers(&self, count: usize) {
        self.deadline.store((Timestamp::now() + TRANSFER_TIMEOUT).0, SeqCst);
        self.pending_count.store(count as i64, SeqCst);
    }

    pub fn complete_transfer(&self) {
        self.pending_count.fetch_sub(1, SeqCst);
        self.completion.notify_all();
    }

    pub fn has_pending_transfers(&self) -> bool {
        self.pending_count.load(SeqCst) > 0 && Timestamp::now().0 < self.deadline.load(SeqCst)
    }

    pub fn wait_for_transfers(&self) {
        // The system clock can step backwards.
        let deadline = Instant::now() + TRANSFER_TIMEOUT;
        self.completion.wait_for(|| (!self.has_pending_transfers() || Instant::now() >= deadline).then_some(()));
        self.pending_count.fetch_min(0, SeqCst);
    }

    fn locate_bit(&self, relation: u32) -> (&AtomicU64, u64) {
        (&self.changed_relations[(relation / u64::BITS) as usize % RELATION_WORD_COUNT], 1 << (relation % u64::BITS))
    }

    pub fn record_change(&self, relation: u32) {
        let (word, mask) = self.locate_bit(relation);
        word.fetch_or(mask, SeqCst);
    }

    pub fn may_have_changed(&self, relation: u32) -> bool {
        let (word, mask) = self.locate_bit(relation);
        word.load(SeqCst) & mask != 0
    }
}
