//! The prefetcher against a model in which only round trips take time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::*;

const LEAF_ENTRY_COUNT: usize = 200;
const PARENT_LEAF_COUNT: u32 = 300;
const MAX_DISTANCE: usize = 1024;

#[derive(Default)]
struct ModelScan {
    /// The heap blocks of each leaf.
    leaves: Vec<Vec<u32>>,
    /// The entry that each key of an `= ANY` list matches.
    key_positions: Vec<usize>,
    current_leaf: u32,
    local_pages: BTreeSet<ScanPage>,
    /// The value of `round_trip_count` at which each requested page arrives.
    requests: BTreeMap<ScanPage, usize>,
    misses: BTreeSet<ScanPage>,
    round_trip_count: usize,
    examined_count: usize,
    wasted_count: usize,
}

impl ModelScan {
    fn new(blocks: impl Iterator<Item = u32>) -> Self {
        Self { leaves: Vec::from_iter(blocks).chunks(LEAF_ENTRY_COUNT).map(Vec::from).collect(), ..Self::default() }
    }

    fn read_page(&mut self, page: ScanPage) {
        if self.local_pages.insert(page) {
            let arrival = self.requests.remove(&page);
            self.misses.extend(arrival.is_none().then_some(page));
            self.round_trip_count = arrival.unwrap_or(self.round_trip_count + 1).max(self.round_trip_count);
        }
    }

    fn get_next_leaf(&self, leaf: u32) -> Option<u32> {
        Some(leaf + 1).filter(|leaf| *leaf < self.leaves.len() as u32)
    }

    /// Reads the entries at `positions`, and ends the scan.
    fn run_scan(&mut self, prefetcher: &mut IndexPrefetcher, positions: impl Iterator<Item = usize>) {
        for position in positions {
            let leaf = (position / LEAF_ENTRY_COUNT) as u32;
            let step = ScanStep {
                leaf,
                entry_index: position % LEAF_ENTRY_COUNT,
                next_leaf: self.get_next_leaf(leaf).filter(|_| self.key_positions.is_empty()),
            };
            self.current_leaf = leaf;
            self.read_page(ScanPage::Index(leaf));
            prefetcher.advance_to(self, step, MAX_DISTANCE);
            assert!(self.requests.len() <= MAX_DISTANCE + MAX_DISTANCE / LEAF_DISTANCE_DIVISOR);
            let page = ScanPage::Heap(self.leaves[leaf as usize][step.entry_index]);
            self.read_page(page);
            if self.take_miss(page) {
                prefetcher.record_miss();
            }
        }
        prefetcher.iterate_requests().for_each(|page| self.release_page(page));
        assert_eq!(self.requests, BTreeMap::new());
    }
}

impl IndexScan for ModelScan {
    fn list_current_blocks(&mut self, first_index: usize, blocks: &mut VecDeque<u32>) {
        blocks.extend(&self.leaves[self.current_leaf as usize][first_index..]);
    }

    fn read_leaf(&mut self, leaf: u32, blocks: &mut VecDeque<u32>) -> Option<u32> {
        self.read_page(ScanPage::Index(leaf));
        blocks.extend(&self.leaves[leaf as usize]);
        self.get_next_leaf(leaf)
    }

    fn can_read_leaves(&mut self) -> bool {
        true
    }

    fn list_following_leaves(&mut self, leaf: u32, leaves: &mut VecDeque<u32>) {
        leaves.extend(leaf + 1..(leaf + 1).next_multiple_of(PARENT_LEAF_COUNT).min(self.leaves.len() as u32));
    }

    fn find_remaining_keys(&mut self) -> Option<Range<usize>> {
        let next_index =
            self.key_positions.partition_point(|position| position / LEAF_ENTRY_COUNT <= self.current_leaf as usize);
        Some(next_index..self.key_positions.len()).filter(|keys| !keys.is_empty())
    }

    fn find_root(&mut self) -> Option<(u32, u32)> {
        Some((u32::MAX, 1))
    }

    fn find_child(&mut self, key_index: usize, _: u32, _: u32) -> Option<u32> {
        Some((self.key_positions[key_index] / LEAF_ENTRY_COUNT) as u32)
    }

    fn list_key_blocks(&mut self, key_index: usize, leaf: u32, blocks: &mut VecDeque<u32>) {
        self.read_page(ScanPage::Index(leaf));
        blocks.push_back(self.leaves[leaf as usize][self.key_positions[key_index] % LEAF_ENTRY_COUNT]);
    }

    fn send_requests(&mut self) {}

    fn take_miss(&mut self, page: ScanPage) -> bool {
        self.misses.remove(&page)
    }

    fn request_page(&mut self, page: ScanPage) -> bool {
        self.examined_count += 1;
        let is_needed = !self.local_pages.contains(&page) && !self.requests.contains_key(&page);
        self.requests.extend(is_needed.then_some((page, self.round_trip_count + 1)));
        is_needed
    }

    fn release_page(&mut self, page: ScanPage) {
        self.wasted_count += usize::from(self.requests.remove(&page).is_some());
    }
}

#[test]
fn long_scan_fills_the_window_and_wastes_nothing() {
    let mut scan = ModelScan::new(0..200_000);
    scan.run_scan(&mut IndexPrefetcher::default(), 0..200_000);
    assert!(scan.round_trip_count < 2 * 200_000 / MAX_DISTANCE, "round_trip_count={}", scan.round_trip_count);
    assert_eq!(scan.wasted_count, 0);
}

#[test]
fn scan_that_stops_early_waits_no_longer_and_wastes_in_proportion() {
    for row_count in [1, 2, 3, 10, 100, 1000] {
        for first_position in [0, LEAF_ENTRY_COUNT - 11, LEAF_ENTRY_COUNT - 3] {
            let mut scan = ModelScan::new(0..10_000);
            scan.run_scan(&mut IndexPrefetcher::default(), first_position..first_position + row_count);
            assert!(scan.round_trip_count <= row_count.min(15) + 1, "{row_count}: {}", scan.round_trip_count);
            let max_wasted_count = if row_count <= 2 { 0 } else { 2 * scan.local_pages.len() };
            assert!(scan.wasted_count <= max_wasted_count, "row_count={row_count}: {}", scan.wasted_count);
        }
    }
}

#[test]
fn lookahead_stops_where_the_heap_is_local_and_leaves_are_still_prefetched() {
    let mut scan = ModelScan::new(0..200_000);
    scan.local_pages.extend((10..200_000).map(ScanPage::Heap));
    scan.run_scan(&mut IndexPrefetcher::default(), 0..200_000);
    assert!(scan.examined_count < scan.leaves.len() + 4 * MAX_ENTRIES_PER_MISS, "{}", scan.examined_count);
    assert!(scan.round_trip_count < 25, "round_trip_count={}", scan.round_trip_count);
}

#[test]
fn sparse_misses_share_round_trips() {
    let mut scan = ModelScan::new(0..200_000);
    scan.local_pages.extend((0..200_000).filter(|block| block % 100 != 0).map(ScanPage::Heap));
    scan.run_scan(&mut IndexPrefetcher::default(), 0..200_000);
    assert!(scan.round_trip_count < 50, "round_trip_count={}", scan.round_trip_count);
}

#[test]
fn rescan_after_a_complete_run_needs_one_round_trip() {
    let mut scan = ModelScan::new(0..200);
    let mut prefetcher = IndexPrefetcher::default();
    scan.run_scan(&mut prefetcher, 0..20);
    scan.round_trip_count = 0;
    scan.run_scan(&mut prefetcher.build_successor(), 100..120);
    assert_eq!(scan.round_trip_count, 1);
}

#[test]
fn unpredicted_jumps_waste_in_proportion() {
    let mut scan = ModelScan::new(0..200_000);
    let positions = (0..100).rev().flat_map(|run| run * 2000..run * 2000 + 50);
    scan.run_scan(&mut IndexPrefetcher::default(), positions);
    assert!(scan.wasted_count <= 3 * 100 * 50, "wasted_count={}", scan.wasted_count);
}

#[test]
fn keys_of_a_list_descend_in_growing_batches() {
    for (row_count, max_round_trip_count) in [(1, 2), (2, 4), (100, 14), (1000, 20)] {
        let key_positions = (0..200_000).step_by(LEAF_ENTRY_COUNT);
        let mut scan = ModelScan { key_positions: key_positions.clone().collect(), ..ModelScan::new(0..200_000) };
        scan.run_scan(&mut IndexPrefetcher::default(), key_positions.take(row_count));
        assert!(scan.round_trip_count <= max_round_trip_count, "row_count={row_count}: {}", scan.round_trip_count);
        assert!(scan.local_pages.len() + scan.wasted_count <= 3 * 2 * row_count, "row_count={row_count}");
    }
}
