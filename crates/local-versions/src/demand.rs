//! Makes the copy of a hot set yield to the reads that backends wait for. They share the cores and the disk.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// The copy waits while more demand reads than this are in progress on average.
const MAX_DEMAND_CONCURRENCY: f64 = 0.5;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// For each batch, so that the copy always progresses.
const MAX_POLL_COUNT: usize = 10;

/// The sum of the durations of all demand reads, in nanoseconds.
#[derive(Default)]
pub struct DemandTime(AtomicU64);

impl DemandTime {
    pub fn add_read(&self, duration: Duration) {
        self.0.fetch_add(duration.as_nanos() as u64, Relaxed);
    }

    fn get_total(&self) -> Duration {
        Duration::from_nanos(self.0.load(Relaxed))
    }
}

/// One background connection's view of a `DemandTime`.
pub struct DemandMonitor<'a> {
    demand_time: &'a DemandTime,
    last_time: Instant,
    last_total: Duration,
}

impl<'a> DemandMonitor<'a> {
    pub fn new(demand_time: &'a DemandTime) -> Self {
        Self { demand_time, last_time: Instant::now(), last_total: demand_time.get_total() }
    }

    /// Covers the time since the last call.
    fn has_high_demand(&mut self, now: Instant) -> bool {
        let elapsed = now - std::mem::replace(&mut self.last_time, now);
        let earlier_total = std::mem::replace(&mut self.last_total, self.demand_time.get_total());
        self.last_total - earlier_total > elapsed.mul_f64(MAX_DEMAND_CONCURRENCY)
    }

    pub fn wait_for_low_demand(&mut self) {
        for _ in 0..MAX_POLL_COUNT {
            if !self.has_high_demand(Instant::now()) {
                return;
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn demand_is_high_only_in_the_interval_of_its_reads() {
        let demand_time = DemandTime::default();
        let mut monitor = DemandMonitor::new(&demand_time);
        let results = [400, 600, 0].map(|read_millis| {
            demand_time.add_read(Duration::from_millis(read_millis));
            monitor.has_high_demand(monitor.last_time + Duration::from_secs(1))
        });
        assert_eq!(results, [false, true, false]);
    }
}
