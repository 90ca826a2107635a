//! Measures the load of connections and threads, and selects a connection's thread from it.

use std::time::{Duration, Instant};

/// A burst adds threads within this time, and it spans hundreds of messages, so chance alone moves few connections.
const DECAY_TIME: Duration = Duration::from_millis(30);
/// A thread takes connections only up to this share of the utilization at which it sheds them.
const FILL_RATIO: f32 = 0.75;

/// The exponential moving average of the share of time spent running. It is linear, so a thread's load is the sum of its
/// connections' loads.
#[derive(Clone, Copy)]
pub struct Load {
    utilization: f32,
    updated_at: Instant,
}

impl Load {
    pub fn new(now: Instant) -> Self {
        Self { utilization: 0.0, updated_at: now }
    }

    pub fn get_utilization(&self, now: Instant) -> f32 {
        self.utilization * (-now.saturating_duration_since(self.updated_at).div_duration_f32(DECAY_TIME)).exp()
    }

    pub fn add_utilization(&mut self, now: Instant, difference: f32) {
        *self = Self { utilization: self.get_utilization(now) + difference, updated_at: now.max(self.updated_at) };
    }

    /// Returns the new utilization.
    pub fn record_run(&mut self, started_at: Instant, now: Instant) -> f32 {
        self.add_utilization(now, (now - started_at).div_duration_f32(DECAY_TIME));
        self.utilization
    }
}

/// Returns the index of the thread for a connection with `own_utilization` that is on the thread at `current_index`.
///
/// It is the first thread with capacity, so that the others stay asleep. If none has capacity, an overloaded thread
/// evens its load with the least loaded one.
pub fn select_thread(utilizations: &[f32], current_index: usize, own_utilization: f32, max_utilization: f32) -> usize {
    let current_utilization = utilizations[current_index];
    let is_overloaded = current_utilization > max_utilization;
    let candidates = if is_overloaded { utilizations } else { &utilizations[..current_index] };
    let has_capacity = |utilization: &f32| utilization + own_utilization <= max_utilization * FILL_RATIO;
    candidates.iter().position(has_capacity).unwrap_or_else(|| {
        let least_loaded = utilizations.iter().enumerate().min_by(|left, right| left.1.total_cmp(right.1));
        let (index, utilization) = least_loaded.expect("there is at least one thread");
        let is_better = utilization + own_utilization < current_utilization * FILL_RATIO;
        if is_overloaded && is_better { index } else { current_index }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_converges_to_the_share_of_time_spent_running() {
        let mut now = Instant::now();
        let mut load = Load::new(now);
        for _ in 0..10_000 {
            now += Duration::from_micros(100);
            load.record_run(now - Duration::from_micros(25), now);
        }
        assert!((load.get_utilization(now) - 0.25).abs() < 0.01);
        assert!(load.get_utilization(now + DECAY_TIME * 10) < 0.001);
    }

    #[test]
    fn connection_takes_the_first_thread_with_capacity() {
        for (utilizations, current_index, own_utilization, expected_index) in [
            ([0.2, 0.0, 0.1], 2, 0.1, 0),
            ([0.5, 0.2, 0.1], 2, 0.1, 1),
            ([0.5, 0.0, 0.0], 0, 0.1, 0),
            ([0.7, 0.5, 0.0], 0, 0.1, 2),
            // No thread has capacity.
            ([0.95, 0.6, 0.5], 0, 0.1, 2),
            ([0.8, 0.7, 0.7], 0, 0.1, 0),
            // Two bulk transfers separate, and one alone stays.
            ([1.0, 0.0, 0.0], 0, 0.5, 1),
            ([1.0, 0.0, 0.0], 0, 1.0, 0),
        ] {
            let index = select_thread(&utilizations, current_index, own_utilization, 0.6);
            assert_eq!(index, expected_index, "{utilizations:?}");
        }
    }
}
