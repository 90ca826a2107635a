//! Paces the streams of one warming (journal/warming-pace.md).
//!
//! The invariant: a warming may always request pages at its guaranteed rate, and exceeds that only while the caller
//! reports spare capacity.

use std::time::{Duration, Instant};

/// Unused time counts for this long, so that late wake-ups do not lower the rate.
const MAX_CREDIT: Duration = Duration::from_millis(50);

pub(super) struct Pacer {
    guaranteed_pages_per_second: u32,
    /// The guaranteed rate allows the next batch at this time.
    due_time: Instant,
}

impl Pacer {
    pub fn new(guaranteed_pages_per_second: u32, now: Instant) -> Self {
        Self { guaranteed_pages_per_second, due_time: now }
    }

    /// Returns `None` if the batch is admitted, and otherwise the time until it is due.
    pub fn admit_batch(
        &mut self,
        page_count: usize,
        now: Instant,
        has_spare_capacity: impl FnOnce() -> bool,
    ) -> Option<Duration> {
        if self.due_time > now {
            return (!has_spare_capacity()).then(|| self.due_time - now);
        }
        let expired_credit = (now - self.due_time).saturating_sub(MAX_CREDIT);
        self.due_time += expired_credit + Duration::from_secs(page_count as u64) / self.guaranteed_pages_per_second;
        None
    }

    /// True if something other than the pacer keeps the warming below its guaranteed rate.
    pub fn is_below_guaranteed_rate(&self, now: Instant) -> bool {
        now.saturating_duration_since(self.due_time) > MAX_CREDIT / 2
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn each_second_has_the_rate_of_its_own_bound() {
        const GUARANTEED_RATE: u32 = 64_000;
        for seed in 0..50 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut now = Instant::now();
            let mut pacer = Pacer::new(GUARANTEED_RATE, now);
            for _ in 0..20 {
                let link_rate = [20_000, 40_000, 150_000, 600_000][random.random_range(0..4)];
                let has_spare_capacity: bool = random.random();
                let (end_time, mut admitted_count) = (now + Duration::from_secs(1), 0);
                while now < end_time {
                    let page_count = random.random_range(1..=256);
                    let delay = pacer.admit_batch(page_count, now, || has_spare_capacity);
                    admitted_count += if delay.is_none() { page_count as u32 } else { 0 };
                    now += delay.unwrap_or(Duration::from_secs(page_count as u64) / link_rate);
                }
                let expected_count = if has_spare_capacity { link_rate } else { link_rate.min(GUARANTEED_RATE) };
                assert!(
                    (expected_count * 98 / 100..=expected_count * 106 / 100).contains(&admitted_count),
                    "seed={seed} admitted_count={admitted_count} expected_count={expected_count}"
                );
                assert_eq!(pacer.is_below_guaranteed_rate(now), link_rate < GUARANTEED_RATE, "seed={seed}");
            }
        }
    }
}
