//! Predicts the next reads of a file. PostgreSQL leaves sequential readahead to the kernel, and so to the shim.

use std::ops::Range;

use branchline_postgres_format::BLOCKS_PER_SEGMENT_FILE;

use super::Access;

/// A scan does not read the pages that are in `shared_buffers`, so it leaves gaps.
const MAX_SEQUENTIAL_GAP: u32 = 32;
const MIN_RUN_BLOCKS: u32 = 4;
const MIN_SCAN_BLOCKS: u32 = 128;
/// 8 MB fill a link of 1 GB/s with a round trip of 8 ms.
pub(super) const MAX_SCAN_DISTANCE: u32 = 1024;
/// The processes of a parallel scan take chunks of a power of two blocks. Smaller ones look like one run with gaps.
const MIN_CHUNK_BLOCKS: u32 = 16;
/// A longer run is a serial scan that has skipped some cached pages.
const MAX_CONSECUTIVE_CHUNKS: u32 = 4;

/// The state of one descriptor. Blocks count from the start of its segment file.
#[derive(Clone, Copy, Default)]
pub struct Readahead {
    ascending: RunDetector,
    /// It sees blocks counted from the end of the segment.
    descending: RunDetector,
}

fn mirror_blocks(blocks: &Range<u32>) -> Range<u32> {
    BLOCKS_PER_SEGMENT_FILE.saturating_sub(blocks.end)..BLOCKS_PER_SEGMENT_FILE.saturating_sub(blocks.start)
}

impl Readahead {
    pub fn classify_access(&self) -> Access {
        if self.ascending.is_scan() || self.descending.is_scan() { Access::Scan } else { Access::Random }
    }

    /// Call it before a read that an index scan has predicted. Such a scan skips blocks because it does not need them.
    pub fn end_run_at_gap(&mut self, blocks: &Range<u32>) {
        if blocks.start != self.ascending.run_end && mirror_blocks(blocks).start != self.descending.run_end {
            *self = Self::default();
        }
    }

    /// Records a read, and returns the blocks to prefetch. `max_cached_distance` applies until the reads are a scan,
    /// whose readahead bypasses the cache.
    pub fn advance_past(&mut self, blocks: Range<u32>, max_cached_distance: u32) -> Range<u32> {
        // Short descending runs with gaps are queries for a key's latest rows, which need none of the pages between.
        let mirrored_blocks = mirror_blocks(&blocks);
        if !self.descending.is_scan() && mirrored_blocks.start != self.descending.run_end {
            self.descending.start_run(mirrored_blocks.start, false);
        }
        // No parallel scan descends.
        let preceding = self.descending.advance_past(mirrored_blocks, max_cached_distance, false);
        let following = self.ascending.advance_past(blocks, max_cached_distance, true);
        if following.is_empty() { mirror_blocks(&preceding) } else { following }
    }
}

/// Follows reads of increasing blocks.
#[derive(Clone, Copy, Default)]
struct RunDetector {
    /// The blocks that the current sequential run has passed.
    run_start: u32,
    run_end: u32,
    /// The blocks that were read since the last jump that a scan would not make.
    read_count: u32,
    /// Set while runs alternate with forward jumps. What follows a chunk is probably another process's.
    chunk_blocks: Option<u32>,
    prefetched_end: u32,
}

impl RunDetector {
    fn is_scan(&self) -> bool {
        self.read_count >= MIN_SCAN_BLOCKS
    }

    fn start_run(&mut self, block: u32, may_have_chunks: bool) {
        let last_length = self.run_end - self.run_start;
        let previous = std::mem::replace(self, Self { run_start: block, run_end: block, ..Self::default() });
        if may_have_chunks && block > previous.run_end && last_length >= MIN_CHUNK_BLOCKS {
            self.chunk_blocks = Some(last_length.next_power_of_two().min(previous.chunk_blocks.unwrap_or(u32::MAX)));
            self.read_count = previous.read_count;
        }
    }

    /// Records a read, and returns the blocks to prefetch: the rest of the chunk, or else as many as were read before.
    fn advance_past(&mut self, blocks: Range<u32>, max_cached_distance: u32, may_have_chunks: bool) -> Range<u32> {
        if !(self.run_end..=self.run_end + MAX_SEQUENTIAL_GAP).contains(&blocks.start) {
            self.start_run(blocks.start, may_have_chunks);
        }
        let earlier_count = self.read_count;
        (self.run_end, self.read_count) = (blocks.end, earlier_count + blocks.len() as u32);
        let run_length = self.run_end - self.run_start;
        self.chunk_blocks.take_if(|chunk_blocks| run_length > *chunk_blocks * MAX_CONSECUTIVE_CHUNKS);
        let max_distance = if self.is_scan() { MAX_SCAN_DISTANCE } else { max_cached_distance };
        let rest_of_chunk =
            self.chunk_blocks.map(|chunk_blocks| run_length.next_multiple_of(chunk_blocks) - run_length);
        let distance = rest_of_chunk.unwrap_or(earlier_count).min(max_distance);
        let start = self.prefetched_end.max(blocks.end);
        // Waiting until a quarter of the distance is consumed keeps requests large.
        if self.read_count < MIN_RUN_BLOCKS || start + distance / 4 > blocks.end + distance {
            return 0..0;
        }
        self.prefetched_end = blocks.end + distance;
        start..self.prefetched_end
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Reads each run in steps of 16 blocks. Returns the counts of reads that were not prefetched, and of prefetched
    /// blocks that were not read.
    fn count_misses_and_waste(runs: impl IntoIterator<Item = Range<u32>>) -> (usize, usize) {
        let mut readahead = Readahead::default();
        let mut prefetched_blocks = BTreeSet::new();
        let mut miss_count = 0;
        for first_block in runs.into_iter().flat_map(|run| run.step_by(16)) {
            let blocks = first_block..first_block + 16;
            miss_count += usize::from(blocks.clone().filter(|block| !prefetched_blocks.remove(block)).count() > 0);
            prefetched_blocks.extend(readahead.advance_past(blocks, 64));
        }
        (miss_count, prefetched_blocks.len())
    }

    #[test]
    fn serial_scan_stays_ahead_also_after_a_cached_range() {
        let (miss_count, waste) = count_misses_and_waste([0..64, 200..100_008]);
        assert!(miss_count <= 8 && waste <= 64 + MAX_SCAN_DISTANCE as usize, "miss_count={miss_count}, waste={waste}");
    }

    #[test]
    fn descending_scan_stays_ahead_down_to_the_first_block() {
        let (miss_count, waste) = count_misses_and_waste((0..5000).rev().map(|index| index * 16..(index + 1) * 16));
        assert_eq!((miss_count, waste), (2, 0));
    }

    #[test]
    fn descending_reads_with_gaps_prefetch_nothing() {
        let mut readahead = Readahead::default();
        assert!((0..1000).rev().all(|index| readahead.advance_past(index * 10..index * 10 + 1, 64).is_empty()));
    }

    #[test]
    fn parallel_scan_waits_once_per_chunk_and_leaves_other_chunks_alone() {
        for chunk_blocks in [32, 128, 2048] {
            let runs = (0..50).map(|index| index * 3 * chunk_blocks..(index * 3 + 1) * chunk_blocks);
            let (miss_count, waste) = count_misses_and_waste(runs);
            assert!(miss_count <= 51 && waste <= chunk_blocks as usize, "miss_count={miss_count}, waste={waste}");
        }
    }

    #[test]
    fn random_reads_prefetch_nothing() {
        let mut readahead = Readahead::default();
        assert!((1..1000).all(|index| readahead.advance_past(index * 100..index * 100 + 1, 64).is_empty()));
        assert_eq!(readahead.classify_access(), Access::Random);
    }
}
