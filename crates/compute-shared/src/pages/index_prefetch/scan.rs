//! The prefetcher's view of a PostgreSQL index scan.

use std::collections::VecDeque;
use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ScanPage {
    Heap(u32),
    Index(u32),
}

/// The index entry that the scan has just returned. Its heap page is not read yet.
#[derive(Clone, Copy)]
pub struct ScanStep {
    pub leaf: u32,
    /// The entry's index among the matches in `leaf`, in scan order.
    pub entry_index: usize,
    /// `None` if the scan's range ends in `leaf`, or if another process may take the next leaf.
    pub next_leaf: Option<u32>,
}

/// Any method can raise a PostgreSQL error, so callers hold no value with a destructor.
pub trait IndexScan {
    /// Appends the heap block of each match in the scan's current leaf, from `first_index` on.
    fn list_current_blocks(&mut self, first_index: usize, blocks: &mut VecDeque<u32>);
    /// Reads a leaf that the scan has not reached, appends the heap block of each match, and returns the next leaf.
    fn read_leaf(&mut self, leaf: u32, blocks: &mut VecDeque<u32>) -> Option<u32>;
    /// Returns whether `read_leaf` can predict the matches.
    fn can_read_leaves(&mut self) -> bool;
    /// Appends the leaves that follow `leaf` under the same parent.
    fn list_following_leaves(&mut self, leaf: u32, leaves: &mut VecDeque<u32>);
    /// Returns the indexes of the keys that are left in an `= ANY` list, if the scan will descend for the first of them.
    fn find_remaining_keys(&mut self) -> Option<Range<usize>>;
    /// Returns the root's block and level. Leaves have level 0.
    fn find_root(&mut self) -> Option<(u32, u32)>;
    fn find_child(&mut self, key_index: usize, parent: u32, parent_level: u32) -> Option<u32>;
    /// Appends the heap block of each match of the key in `leaf`.
    fn list_key_blocks(&mut self, key_index: usize, leaf: u32, blocks: &mut VecDeque<u32>);
    /// Returns whether a read of `page` has just waited for a page server without a prefetch.
    fn take_miss(&mut self, page: ScanPage) -> bool;
    /// Adds `page` to the next batch. Returns false if it is local or already requested.
    fn request_page(&mut self, page: ScanPage) -> bool;
    fn send_requests(&mut self);
    /// Discards a requested page, unless it was read.
    fn release_page(&mut self, page: ScanPage);
}

/// A window is refilled once a quarter of it is consumed, which keeps requests large.
pub(super) fn needs_refill(length: usize, capacity: usize) -> bool {
    length * 4 <= capacity * 3
}

/// A scan with fewer misses prefetches nothing.
const MIN_MISS_COUNT: usize = 2;

/// Returns how many pages may be requested ahead. A scan that stops early has thus wasted at most twice as many pages
/// as it used, and the distance triples with each round trip.
pub(super) fn compute_distance(miss_count: usize, max_distance: usize) -> usize {
    if miss_count < MIN_MISS_COUNT { 0 } else { (2 * miss_count).min(max_distance) }
}
