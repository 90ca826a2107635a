//! A histogram of the time that writing transactions take to commit.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use zerocopy::FromBytes;

use crate::SharedServer;

/// The upper bounds double from here, and the last bucket has none.
const FIRST_BOUND_MICROS: u64 = 250;
const BUCKET_COUNT: usize = 15;

#[derive(FromBytes)]
#[repr(align(64))]
pub struct CommitTimes {
    total_micros: AtomicU64,
    counts: [AtomicU64; BUCKET_COUNT],
}

impl CommitTimes {
    pub fn record_commit(&self, duration: Duration) {
        let micros = duration.as_micros() as u64;
        let index = micros.div_ceil(FIRST_BOUND_MICROS).next_power_of_two().ilog2() as usize;
        self.counts[index.min(BUCKET_COUNT - 1)].fetch_add(1, Relaxed);
        self.total_micros.fetch_add(micros, Relaxed);
    }

    pub fn get_total_seconds(&self) -> f64 {
        self.total_micros.load(Relaxed) as f64 / 1e6
    }

    /// Returns each bucket's inclusive upper bound in seconds, and its own count. The last bound is infinite.
    pub fn list_buckets(&self) -> Vec<(f64, u64)> {
        let bounds = (0..BUCKET_COUNT - 1).map(|index| (FIRST_BOUND_MICROS << index) as f64 / 1e6);
        bounds.chain([f64::INFINITY]).zip(self.counts.iter().map(|count| count.load(Relaxed))).collect()
    }
}

impl SharedServer {
    pub fn get_commit_times(&self) -> &CommitTimes {
        &self.get_header().commit_times
    }
}

#[cfg(test)]
mod tests {
    use zerocopy::FromZeros;

    use super::*;

    #[test]
    fn commit_counts_in_the_first_bucket_that_covers_it() {
        for micros in [0, 1, 250, 251, 750, 1000, 1001, 2_048_000, 2_048_001, 1 << 40] {
            let times = CommitTimes::new_zeroed();
            times.record_commit(Duration::from_micros(micros));
            let buckets = times.list_buckets();
            let expected_index = buckets.iter().position(|(bound, _)| times.get_total_seconds() <= *bound);
            assert_eq!(buckets.iter().position(|(_, count)| *count == 1), expected_index, "micros={micros}");
        }
    }
}
