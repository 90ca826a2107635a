//! Predicts the pages of a B-tree scan, which PostgreSQL 18 reads one at a time (journal/index-prefetch.md).
//!
//! The *lookahead* runs over the scan's future index entries, and requests each heap page that is not local. It only
//! issues hints: a wrong prediction costs a page read, and changes no result. A *position* counts the matching entries
//! before an entry. Concurrent changes of a leaf shift positions only within that leaf.

mod key_list;
mod leaves;
mod scan;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use self::key_list::KeyListPrefetcher;
use self::leaves::LeafPrefetcher;
pub use self::scan::{IndexScan, ScanPage, ScanStep};
use self::scan::{compute_distance, needs_refill};

/// The lookahead examines up to this many entries for each page of its distance, and stops after this many entries
/// without a miss. They cost about as much CPU time as one synchronous read.
const MAX_ENTRIES_PER_MISS: usize = 256;
const MAX_LOOKAHEAD_LEAVES: usize = 64;
/// Reading a leaf can block, so a scan with a shorter distance looks only at its current one.
const MIN_DISTANCE_FOR_LEAF_READS: usize = 16;
/// Leaves get this fraction of the maximum distance, because each yields many entries.
const LEAF_DISTANCE_DIVISOR: usize = 4;

#[derive(Default)]
struct Lookahead {
    /// The leaves after the scan's current one that were read, each with the position of its first entry.
    leaves: VecDeque<(u32, usize)>,
    /// The leaf after those.
    next_leaf: Option<u32>,
    /// The heap blocks of the entries that are not examined yet.
    blocks: VecDeque<u32>,
    /// The position of the first of `blocks`.
    position: usize,
}

/// The state of one scan in one direction.
#[derive(Default)]
pub struct IndexPrefetcher {
    current_leaf: Option<u32>,
    /// The position of the first entry of `current_leaf`.
    leaf_position: usize,
    position: usize,
    /// Heap pages that came from page servers, with or without a prefetch.
    miss_count: usize,
    /// The `miss_count` of the previous run of this scan, if that reached the end of its range.
    previous_miss_count: usize,
    last_miss_position: usize,
    lookahead: Option<Lookahead>,
    /// The requested heap blocks at or after `position`, each after its position.
    requests: VecDeque<(usize, u32)>,
    /// Requested blocks before `position`. They are released at the next leaf, where positions are exact again.
    passed_blocks: Vec<u32>,
    leaves: LeafPrefetcher,
    key_list: KeyListPrefetcher,
}

impl IndexPrefetcher {
    /// Returns the state for a rescan after this one has returned all of its matches. The inner scan of a nested loop
    /// then requests its pages in one batch.
    pub fn build_successor(&self) -> Self {
        Self { previous_miss_count: self.miss_count + self.requests.len(), ..Self::default() }
    }

    pub fn get_miss_count(&self) -> usize {
        self.miss_count
    }

    pub fn has_heap_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Yields the pages to release when the scan ends.
    pub fn iterate_requests(&self) -> impl Iterator<Item = ScanPage> {
        let blocks = self.requests.iter().map(|(_, block)| block).chain(&self.passed_blocks);
        blocks
            .copied()
            .map(ScanPage::Heap)
            .chain(self.leaves.iterate_requests())
            .chain(self.key_list.iterate_requests())
    }

    /// Records that the heap page of the previous entry came from a page server without a prefetch.
    pub fn record_miss(&mut self) {
        self.miss_count += 1;
        self.last_miss_position = self.position;
    }

    /// Requests up to `max_distance` heap pages from `step` on.
    pub fn advance_to(&mut self, scan: &mut impl IndexScan, step: ScanStep, max_distance: usize) {
        if self.current_leaf != Some(step.leaf) {
            self.enter_leaf(scan, step, max_distance);
        }
        self.position = self.leaf_position + step.entry_index;
        while let Some(&(position, block)) = self.requests.front()
            && position < self.position
        {
            self.requests.pop_front();
            self.passed_blocks.push(block);
            self.record_miss();
        }
        let distance = compute_distance(self.miss_count.max(self.previous_miss_count), max_distance);
        let is_active = self.has_heap_requests() || self.position < self.last_miss_position + MAX_ENTRIES_PER_MISS;
        if distance > 0 && is_active && needs_refill(self.requests.len(), distance) {
            self.request_heap_pages(scan, step, distance, max_distance);
        }
        scan.send_requests();
    }

    fn enter_leaf(&mut self, scan: &mut impl IndexScan, step: ScanStep, max_distance: usize) {
        let predicted_leaf = self.lookahead.as_mut().and_then(|lookahead| {
            std::iter::from_fn(|| lookahead.leaves.pop_front()).find(|(leaf, _)| *leaf == step.leaf)
        });
        let next_position = self.position + usize::from(self.current_leaf.is_some());
        self.leaf_position = predicted_leaf.map_or(next_position, |(_, position)| position);
        self.current_leaf = Some(step.leaf);
        if predicted_leaf.is_none() {
            self.lookahead = None;
            // Requests remain after a page split, or when a merge join returns to its mark.
            while let Some((position, block)) = self.requests.pop_front() {
                self.passed_blocks.push(block);
                match position < next_position {
                    true => self.record_miss(),
                    false => self.miss_count = self.miss_count.saturating_sub(1),
                }
            }
            if let Some(keys) = scan.find_remaining_keys() {
                self.key_list.advance_to(scan, step.leaf, keys, self.miss_count, max_distance);
            }
            self.leaves.advance_past(scan, step.leaf, step.next_leaf.is_some(), max_distance / LEAF_DISTANCE_DIVISOR);
        }
        while let Some(block) = self.passed_blocks.pop() {
            scan.release_page(ScanPage::Heap(block));
        }
    }

    fn request_heap_pages(&mut self, scan: &mut impl IndexScan, step: ScanStep, distance: usize, max_distance: usize) {
        let lookahead = match &mut self.lookahead {
            Some(lookahead) => lookahead,
            absent => {
                let lookahead = absent.insert(Lookahead::default());
                lookahead.next_leaf = step.next_leaf;
                lookahead.position = self.position;
                scan.list_current_blocks(step.entry_index, &mut lookahead.blocks);
                lookahead
            }
        };
        // The second bound keeps the work for a scan that stops early in proportion to the scan's own.
        let max_entry_count = (distance * MAX_ENTRIES_PER_MISS).min(distance.max(2 * self.position));
        if !needs_refill(lookahead.position.saturating_sub(self.position), max_entry_count) {
            return;
        }
        let max_leaf_distance = max_distance / LEAF_DISTANCE_DIVISOR;
        let mut previous_block = None;
        while self.requests.len() < distance && lookahead.position < self.position + max_entry_count {
            if let Some(block) = lookahead.blocks.pop_front() {
                if lookahead.position >= self.position
                    && previous_block.replace(block) != Some(block)
                    && scan.request_page(ScanPage::Heap(block))
                {
                    self.requests.push_back((lookahead.position, block));
                }
                lookahead.position += 1;
            } else if let Some(leaf) = lookahead.next_leaf
                && distance >= MIN_DISTANCE_FOR_LEAF_READS
                && lookahead.leaves.len() < MAX_LOOKAHEAD_LEAVES.min(distance / LEAF_DISTANCE_DIVISOR)
            {
                lookahead.next_leaf = None;
                if scan.can_read_leaves() {
                    lookahead.leaves.push_back((leaf, lookahead.position));
                    lookahead.next_leaf = scan.read_leaf(leaf, &mut lookahead.blocks);
                    self.leaves.advance_past(scan, leaf, lookahead.next_leaf.is_some(), max_leaf_distance);
                }
            } else {
                break;
            }
        }
    }
}
