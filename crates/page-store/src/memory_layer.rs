//! The changes of one LSN range that are not yet in a run. It has one writer and any number of readers.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use branchline_types::{Key, Lsn};
use foldhash::HashMap;
use foldhash::fast::FixedState;
use parking_lot::{RwLock, RwLockReadGuard};

use crate::deletions::{DeletionSet, RangeDeletion};
use crate::format::history::{Change, HistoryBuffer, HistorySegment};
use crate::memory_budget::MemoryBudget;

/// Keys are spread over this many locks, so that a reader never waits for more than a small rehash.
const STRIPE_COUNT: usize = 64;
/// A base starts a new segment once the current one has this size, which bounds the scan of a read.
const MIN_SEGMENT_BYTES: usize = 1024;
/// Memory per key outside its buffers: the table slot at an average load, and the allocator's header.
const KEY_OVERHEAD_BYTES: usize = size_of::<(Key, KeyHistory)>() * 3 / 2 + 16;
const DELETION_BYTES: usize = 256;

#[derive(Default)]
pub(crate) struct KeyHistory {
    /// Every segment but the first starts with a base.
    #[expect(clippy::box_collection, reason = "most keys have one segment, and the box keeps their entry small")]
    closed_segments: Option<Box<Vec<HistoryBuffer>>>,
    last_segment: HistoryBuffer,
    /// The replay cost that later deltas may add before the key is due for an image.
    cost_allowance: usize,
}

impl KeyHistory {
    fn get_closed_segments(&self) -> &[HistoryBuffer] {
        self.closed_segments.as_deref().map_or(&[], Vec::as_slice)
    }

    pub fn iterate_segments(&self) -> impl Iterator<Item = HistorySegment<'_>> {
        self.get_closed_segments().iter().chain([&self.last_segment]).map(HistoryBuffer::get_history)
    }

    fn find_segment(&self, lsn: Lsn) -> Option<HistorySegment<'_>> {
        let last_segment = self.last_segment.get_history();
        if last_segment.previous_lsn <= lsn {
            return Some(last_segment);
        }
        let segments = self.get_closed_segments();
        let end = segments.partition_point(|segment| segment.get_history().previous_lsn <= lsn);
        segments[..end].last().map(HistoryBuffer::get_history)
    }

    /// Returns the growth of the allocated memory.
    fn push_change(&mut self, change: Change<'_>) -> isize {
        let mut growth = -(self.last_segment.get_allocated_bytes() as isize);
        if change.is_base() && self.last_segment.get_byte_count() >= MIN_SEGMENT_BYTES {
            self.last_segment.shrink_to_fit();
            growth += (self.last_segment.get_allocated_bytes() + size_of::<HistoryBuffer>()) as isize;
            self.closed_segments.get_or_insert_default().push(std::mem::take(&mut self.last_segment));
        }
        self.last_segment.push_change(change);
        growth + self.last_segment.get_allocated_bytes() as isize
    }
}

pub(crate) type Stripe = HashMap<Key, KeyHistory>;

pub(crate) struct MemoryLayer {
    /// The layer holds every change in `(start_lsn, end_lsn]`, and part of the batch that is being written.
    pub start_lsn: Lsn,
    end_lsn: AtomicU64,
    stripes: [RwLock<Stripe>; STRIPE_COUNT],
    deletions: RwLock<DeletionSet>,
    /// It is 0 until a batch with changes is complete.
    byte_count: AtomicUsize,
    budget: Arc<MemoryBudget>,
}

impl MemoryLayer {
    pub fn new(start_lsn: Lsn, budget: Arc<MemoryBudget>) -> Self {
        Self {
            start_lsn,
            end_lsn: AtomicU64::new(start_lsn.0),
            stripes: std::array::from_fn(|_| RwLock::default()),
            deletions: RwLock::default(),
            byte_count: AtomicUsize::new(0),
            budget,
        }
    }

    pub fn get_end_lsn(&self) -> Lsn {
        Lsn(self.end_lsn.load(Ordering::Acquire))
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count.load(Ordering::Relaxed)
    }

    fn get_stripe(&self, key: &Key) -> &RwLock<Stripe> {
        &self.stripes[FixedState::default().hash_one((key.relation, key.block)) as usize % STRIPE_COUNT]
    }

    /// Calls `visit` with the only segment that a read of `key` at `lsn` needs, if there is one.
    pub fn visit_history<T>(&self, key: &Key, lsn: Lsn, visit: impl FnOnce(Option<HistorySegment<'_>>) -> T) -> T {
        visit(self.get_stripe(key).read().get(key).and_then(|history| history.find_segment(lsn)))
    }

    pub fn lock_deletions(&self) -> RwLockReadGuard<'_, DeletionSet> {
        self.deletions.read()
    }

    pub fn list_keys(&self) -> Vec<Key> {
        self.stripes.iter().flat_map(|stripe| Vec::from_iter(stripe.read().keys().copied())).collect()
    }

    /// Only for a frozen layer, because it blocks the writer.
    pub fn lock_stripes(&self) -> Vec<RwLockReadGuard<'_, Stripe>> {
        self.stripes.iter().map(RwLock::read).collect()
    }

    /// The caller must be the only writer.
    pub fn begin_batch(&self, image_threshold_bytes: usize) -> BatchWriter<'_> {
        BatchWriter { layer: self, image_threshold_bytes, growth: 0 }
    }
}

impl Drop for MemoryLayer {
    fn drop(&mut self) {
        self.budget.record_resize(self.get_byte_count(), 0);
    }
}

pub(crate) struct BatchWriter<'a> {
    layer: &'a MemoryLayer,
    image_threshold_bytes: usize,
    growth: isize,
}

impl BatchWriter<'_> {
    pub fn insert_deletion(&mut self, deletion: RangeDeletion) {
        self.layer.deletions.write().insert_deletion(deletion);
        self.growth += DELETION_BYTES as isize;
    }

    /// Returns false, without inserting, if `change` is a delta at which the key is due for an image. The caller then
    /// inserts that image or the same delta, and either succeeds.
    pub fn try_insert_change(&mut self, key: &Key, change: Change<'_>) -> bool {
        let mut stripe = self.layer.get_stripe(key).write();
        let history = stripe.entry(*key).or_insert_with(|| {
            self.growth += KEY_OVERHEAD_BYTES as isize;
            KeyHistory { cost_allowance: self.image_threshold_bytes, ..KeyHistory::default() }
        });
        if change.is_base() {
            history.cost_allowance = change.get_cost_allowance(self.image_threshold_bytes);
        } else if let Some(remainder) = history.cost_allowance.checked_sub(change.get_replay_cost()) {
            history.cost_allowance = remainder;
        } else {
            history.cost_allowance = self.image_threshold_bytes + change.get_replay_cost();
            return false;
        }
        self.growth += history.push_change(change);
        true
    }

    /// Makes the batch visible to readers.
    pub fn complete_batch(self, complete_lsn: Lsn) {
        let old_byte_count = self.layer.get_byte_count();
        let new_byte_count = old_byte_count.strict_add_signed(self.growth);
        self.layer.byte_count.store(new_byte_count, Ordering::Relaxed);
        self.layer.budget.record_resize(old_byte_count, new_byte_count);
        self.layer.end_lsn.store(complete_lsn.0, Ordering::Release);
    }
}
