//! Spaces the starts of transactions, relative to a rate that it measures first. It performs no I/O.

use std::time::Duration;

use tokio::time::Instant;

/// A server's queue shrinks by the rest of its throughput.
const PACED_RATE_FRACTION: f64 = 0.95;
/// Start times that no transaction has used stay available for this long, so that uneven arrivals cost no throughput.
const MAX_BURST_DURATION: Duration = Duration::from_millis(20);

pub struct Pacer {
    measurement_start_time: Instant,
    completed_count: u64,
    /// Set when pacing first starts, because later completions would only measure the pace.
    final_rate: Option<f64>,
    /// `None` while transactions are not paced.
    next_start_time: Option<Instant>,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self { measurement_start_time: now, completed_count: 0, final_rate: None, next_start_time: None }
    }

    pub fn record_completion(&mut self) {
        self.completed_count += 1;
    }

    /// Returns transactions per second.
    pub fn compute_rate(&self, now: Instant) -> f64 {
        let duration = (now - self.measurement_start_time).max(MAX_BURST_DURATION);
        self.final_rate.unwrap_or(self.completed_count as f64 / duration.as_secs_f64())
    }

    pub fn set_paced(&mut self, is_paced: bool, now: Instant) {
        // With fewer samples, the rate's error exceeds the reduction.
        let is_paced = is_paced && self.completed_count as f64 * (1.0 - PACED_RATE_FRACTION) >= 1.0;
        if is_paced {
            self.final_rate = Some(self.compute_rate(now));
        }
        self.next_start_time = is_paced.then(|| self.next_start_time.unwrap_or(now));
    }

    /// Returns `None` if the transaction may start at once.
    pub fn reserve_start_time(&mut self, now: Instant) -> Option<Instant> {
        let start_time = self.next_start_time?.max(now - MAX_BURST_DURATION);
        self.next_start_time =
            Some(start_time + Duration::from_secs_f64(1.0 / (self.final_rate? * PACED_RATE_FRACTION)));
        (start_time > now).then_some(start_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paced_rate_is_a_fraction_of_the_rate_before_pacing() {
        let mut pacer = Pacer::new(Instant::now());
        let now = pacer.measurement_start_time + Duration::from_secs(1);
        assert_eq!(pacer.reserve_start_time(now), None);
        for _ in 0..2 {
            (0..100).for_each(|_| pacer.record_completion());
            pacer.set_paced(true, now);
        }
        let last_start_time = (0..=95).map(|_| pacer.reserve_start_time(now)).max().flatten().unwrap();
        assert!((last_start_time - now).abs_diff(Duration::from_secs(1)) < Duration::from_millis(1));
    }
}
