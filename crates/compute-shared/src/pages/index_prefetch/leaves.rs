//! Prefetch of leaves. Sibling links reveal one leaf for each round trip, so the block numbers come from the parent.

use std::collections::VecDeque;

use super::scan::{IndexScan, ScanPage, compute_distance, needs_refill};

#[derive(Default)]
pub(super) struct LeafPrefetcher {
    /// Leaves that came from page servers, with or without a prefetch.
    miss_count: usize,
    /// The next leaves in scan order, each with whether it was requested.
    window: VecDeque<(u32, bool)>,
    /// The leaves after `window` under the same parent.
    later_leaves: VecDeque<u32>,
}

impl LeafPrefetcher {
    /// Call it after the first read of `leaf`. `has_next_leaf` tells whether the scan continues with its sibling.
    pub fn advance_past(&mut self, scan: &mut impl IndexScan, leaf: u32, has_next_leaf: bool, max_distance: usize) {
        let earlier_miss_count = self.miss_count;
        self.miss_count += usize::from(scan.take_miss(ScanPage::Index(leaf)));
        // The scan returns no entry from a leaf without a match, so it can have passed several.
        let window_index = self.window.iter().position(|(block, _)| *block == leaf);
        let is_predicted =
            window_index.is_some() || std::iter::from_fn(|| self.later_leaves.pop_front()).any(|block| block == leaf);
        for _ in 0..window_index.map_or(self.window.len(), |index| index + 1) {
            if let Some((block, true)) = self.window.pop_front() {
                self.miss_count = if is_predicted { self.miss_count + 1 } else { self.miss_count.saturating_sub(1) };
                scan.release_page(ScanPage::Index(block));
            }
        }
        if !has_next_leaf {
            self.miss_count = 0;
        }
        let distance = compute_distance(self.miss_count, max_distance);
        if distance == 0 || !needs_refill(self.window.len(), distance) {
            return;
        }
        if self.miss_count > earlier_miss_count && self.window.is_empty() && self.later_leaves.is_empty() {
            scan.list_following_leaves(leaf, &mut self.later_leaves);
        }
        while self.window.len() < distance
            && let Some(block) = self.later_leaves.pop_front()
        {
            let is_requested = scan.request_page(ScanPage::Index(block));
            self.window.push_back((block, is_requested));
        }
    }

    pub fn iterate_requests(&self) -> impl Iterator<Item = ScanPage> {
        self.window.iter().filter(|(_, is_requested)| *is_requested).map(|(block, _)| ScanPage::Index(*block))
    }
}
