//! Prefetch for `key = ANY (list)`, where the scan descends the tree for each key. The descents of a batch of keys
//! advance together, so the batch waits once for each level.

use std::collections::VecDeque;
use std::ops::Range;

use super::scan::{IndexScan, ScanPage, compute_distance};

/// A batch blocks before the scan returns its current entry, so the first one starts only after this many keys.
const MIN_KEY_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct KeyListPrefetcher {
    /// Pages that were requested before the last batch, and leaves that the scan has waited for.
    miss_count: usize,
    /// All misses before the last batch. A batch that finds every page local is followed by none until the next miss.
    miss_count_at_batch: usize,
    /// The index of the first key after the last batch.
    batch_end: usize,
    /// Each key of the batch, with the index page that its descent has reached.
    descents: Vec<(usize, u32)>,
    heap_blocks: VecDeque<u32>,
    requests: Vec<ScanPage>,
    /// The scan has not read all of these when the next batch starts.
    previous_requests: Vec<ScanPage>,
}

impl KeyListPrefetcher {
    /// The scan has entered `leaf`, and will descend next for the first of `remaining_keys`.
    pub fn advance_to(
        &mut self,
        scan: &mut impl IndexScan,
        leaf: u32,
        remaining_keys: Range<usize>,
        heap_miss_count: usize,
        max_distance: usize,
    ) {
        self.miss_count += usize::from(scan.take_miss(ScanPage::Index(leaf)));
        let miss_count = self.miss_count + self.requests.len() + heap_miss_count;
        let distance = compute_distance(miss_count, max_distance);
        if distance == 0
            || miss_count == self.miss_count_at_batch
            || remaining_keys.start < self.batch_end.max(MIN_KEY_COUNT)
        {
            return;
        }
        self.miss_count_at_batch = miss_count;
        // The earlier keys tell how many pages a key needs.
        let key_count = (distance * remaining_keys.start / miss_count).clamp(1, distance);
        self.batch_end = remaining_keys.end.min(remaining_keys.start + key_count);
        while let Some(page) = self.previous_requests.pop() {
            scan.release_page(page);
        }
        self.miss_count += self.requests.len();
        std::mem::swap(&mut self.requests, &mut self.previous_requests);
        let Some((root, root_level)) = scan.find_root() else { return };
        self.descents.clear();
        self.descents.extend((remaining_keys.start..self.batch_end).map(|key_index| (key_index, root)));
        for level in (1..=root_level).rev() {
            for (key_index, block) in &mut self.descents {
                let Some(child) = scan.find_child(*key_index, *block, level) else { return };
                *block = child;
                self.requests.extend(Some(ScanPage::Index(child)).filter(|page| scan.request_page(*page)));
            }
            scan.send_requests();
        }
        let max_request_count = self.requests.len() + distance;
        for &(key_index, leaf) in &self.descents {
            self.heap_blocks.clear();
            scan.list_key_blocks(key_index, leaf, &mut self.heap_blocks);
            for page in self.heap_blocks.iter().copied().map(ScanPage::Heap) {
                if self.requests.len() == max_request_count {
                    return;
                }
                self.requests.extend(scan.request_page(page).then_some(page));
            }
        }
    }

    pub fn iterate_requests(&self) -> impl Iterator<Item = ScanPage> {
        self.requests.iter().chain(&self.previous_requests).copied()
    }
}
