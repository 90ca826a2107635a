//! Paces the streams of one warming (journal/warming-pace.md).
//!
//! The invariant: a warming may always request pages at its guaranteed rate, and exceeds that only while the caller
//! reports spare capacity. The guaranteed rate rises linearly to its full value during the ramp.

use std::time::{Duration, Instant};

/// Unused time counts for this long, so that late wake-ups do not lower the rate.
const MAX_CREDIT: Duration = Duration::from_millis(50);
/// The share of the full rate that is guaranteed at the start of a ramp.
const INITIAL_RATE_SHARE: f64 = 0.2;

/// The time at which a rate allows the next batch.
struct DueTime(Instant);

impl DueTime {
    fn charge_batch(&mut self, page_count: usize, pages_per_second: f64, now: Instant) {
        if let Some(credit) = now.checked_duration_since(self.0) {
            self.0 += credit.saturating_sub(MAX_CREDIT) + Duration::from_secs_f64(page_count as f64 / pages_per_second);
        }
    }

    fn is_overdue(&self, now: Instant) -> bool {
        now.saturating_duration_since(self.0) > MAX_CREDIT / 2
    }
}

pub(super) struct Pacer {
    full_pages_per_second: f64,
    start_time: Instant,
    ramp_duration: Duration,
    at_guaranteed_rate: DueTime,
    at_full_rate: DueTime,
}

impl Pacer {
    pub fn new(full_pages_per_second: u32, ramp_duration: Duration, now: Instant) -> Self {
        Self {
            full_pages_per_second: full_pages_per_second.into(),
            start_time: now,
            ramp_duration,
            at_guaranteed_rate: DueTime(now),
            at_full_rate: DueTime(now),
        }
    }

    fn compute_guaranteed_rate(&self, now: Instant) -> f64 {
        let elapsed = now - self.start_time;
        let progress = if elapsed < self.ramp_duration { elapsed.div_duration_f64(self.ramp_duration) } else { 1.0 };
        self.full_pages_per_second * (INITIAL_RATE_SHARE + (1.0 - INITIAL_RATE_SHARE) * progress)
    }

    /// Returns `None` if the batch is admitted, and otherwise the time until it is due.
    pub fn admit_batch(
        &mut self,
        page_count: usize,
        now: Instant,
        has_spare_capacity: impl FnOnce() -> bool,
    ) -> Option<Duration> {
        if self.at_guaranteed_rate.0 > now && !has_spare_capacity() {
            return Some(self.at_guaranteed_rate.0 - now);
        }
        self.at_guaranteed_rate.charge_batch(page_count, self.compute_guaranteed_rate(now), now);
        self.at_full_rate.charge_batch(page_count, self.full_pages_per_second, now);
        None
    }

    /// True if something other than the pacer keeps the warming below its full rate.
    pub fn is_slowed_externally(&self, now: Instant, has_spare_capacity: impl FnOnce() -> bool) -> bool {
        self.at_guaranteed_rate.is_overdue(now) || self.at_full_rate.is_overdue(now) && has_spare_capacity()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn each_second_has_the_rate_of_its_own_bound() {
        const FULL_RATE: u32 = 64_000;
        for seed in 0..50 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut now = Instant::now();
            let ramp_seconds = [0, 16][seed as usize % 2];
            let mut pacer = Pacer::new(FULL_RATE, Duration::from_secs(ramp_seconds.into()), now);
            for second in 0..20 {
                let guaranteed_rate = if second < ramp_seconds { 14_400 + 3_200 * second } else { FULL_RATE };
                let link_rate = [10_000, 20_000, 40_000, 150_000, 600_000][random.random_range(0..5)];
                let has_spare_capacity: bool = random.random();
                let (end_time, mut admitted_count) = (now + Duration::from_secs(1), 0);
                while now < end_time {
                    let page_count = random.random_range(1..=256);
                    let delay = pacer.admit_batch(page_count, now, || has_spare_capacity);
                    admitted_count += if delay.is_none() { page_count as u32 } else { 0 };
                    now += delay.unwrap_or(Duration::from_secs(page_count as u64) / link_rate);
                }
                let expected_count = if has_spare_capacity { link_rate } else { link_rate.min(guaranteed_rate) };
                assert!(
                    (expected_count * 98 / 100..=expected_count * 106 / 100).contains(&admitted_count),
                    "seed={seed} admitted_count={admitted_count} expected_count={expected_count}"
                );
                // Near the guaranteed rate, the credit builds up or runs out over more than a second.
                if link_rate.abs_diff(guaranteed_rate) > guaranteed_rate / 8 {
                    let expected = link_rate < if has_spare_capacity { FULL_RATE } else { guaranteed_rate };
                    assert_eq!(pacer.is_slowed_externally(now, || has_spare_capacity), expected, "seed={seed}");
                }
            }
        }
    }
}
