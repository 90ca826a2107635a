//! The latest contiguous bytes of a WAL stream, in bounded memory.

use std::collections::VecDeque;
use std::ops::Range;

use branchline_types::Lsn;
use bytes::Bytes;

/// A reader that is further behind uses the log servers.
const MAX_BUFFER_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct WalBuffer {
    bytes: VecDeque<u8>,
    end_lsn: Lsn,
}

impl WalBuffer {
    pub fn get_range(&self) -> Range<Lsn> {
        Lsn(self.end_lsn.0 - self.bytes.len() as u64)..self.end_lsn
    }

    /// Skips the bytes that it has seen. After a gap, it starts again at `start_lsn`.
    pub fn append_bytes(&mut self, start_lsn: Lsn, bytes: &[u8]) {
        if start_lsn > self.end_lsn {
            self.bytes.clear();
            self.end_lsn = start_lsn;
        }
        let new_bytes = bytes.get((self.end_lsn - start_lsn) as usize..).unwrap_or_default();
        self.bytes.extend(new_bytes);
        self.end_lsn += new_bytes.len() as u64;
        self.bytes.drain(..self.bytes.len().saturating_sub(MAX_BUFFER_BYTES));
    }

    /// Returns `None` unless it has all of `range`.
    pub fn read_bytes(&self, range: Range<Lsn>) -> Option<Bytes> {
        let start = range.start.0.checked_sub(self.get_range().start.0)? as usize;
        let end = start + range.end.0.checked_sub(range.start.0)? as usize;
        let (front, back) = self.bytes.as_slices();
        let back = back.get(start.saturating_sub(front.len())..end.saturating_sub(front.len()))?;
        Some([&front[start.min(front.len())..end.min(front.len())], back].concat().into())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn reads_match_the_stream_after_gaps_and_repetitions() {
        let mut random = StdRng::seed_from_u64(1);
        let mut stream = vec![0; 5 * MAX_BUFFER_BYTES];
        random.fill(&mut stream[..]);
        let mut buffer = WalBuffer::default();
        let (mut gap_end, mut end) = (0, 0usize);
        while end < 4 * MAX_BUFFER_BYTES {
            let is_gap = random.random_ratio(1, 100);
            let start = if is_gap { end + 8 } else { end.saturating_sub(random.random_range(0..50_000)) };
            let length = random.random_range(0..200_000);
            buffer.append_bytes(Lsn(start as u64), &stream[start..start + length]);
            (gap_end, end) = (if is_gap { start } else { gap_end }, end.max(start + length));

            let read_start = random.random_range(end.saturating_sub(MAX_BUFFER_BYTES * 5 / 4)..=end);
            let read_end = random.random_range(read_start..end + 100_000);
            let is_buffered = read_start >= gap_end.max(end.saturating_sub(MAX_BUFFER_BYTES)) && read_end <= end;
            let bytes = buffer.read_bytes(Lsn(read_start as u64)..Lsn(read_end as u64));
            assert!(bytes.as_deref() == is_buffered.then(|| &stream[read_start..read_end]), "{read_start}..{read_end}");
        }
    }
}
