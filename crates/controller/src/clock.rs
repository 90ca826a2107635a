//! The time according to the whole cluster, so that one wrong clock cannot move the retention window.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use branchline_types::{NodeName, Timestamp};
use parking_lot::Mutex;

/// The local clock is used while it is this close to the median of all clocks.
const MAX_LOCAL_DEVIATION: Duration = Duration::from_secs(1);
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct ClusterClock {
    samples: Mutex<HashMap<NodeName, (Timestamp, Instant)>>,
}

impl ClusterClock {
    pub fn record_sample(&self, node: NodeName, time: Timestamp) {
        self.samples.lock().insert(node, (time, Instant::now()));
    }

    /// Returns a lower bound on each recently probed node's clock, in ascending order.
    fn estimate_clocks(&self) -> Vec<Timestamp> {
        let samples = self.samples.lock();
        let recent_samples = samples.values().filter(|(_, received_at)| received_at.elapsed() < MAX_SAMPLE_AGE);
        let mut clocks: Vec<_> = recent_samples.map(|(time, received_at)| *time + received_at.elapsed()).collect();
        clocks.sort();
        clocks
    }

    pub fn get_time(&self) -> Timestamp {
        let clocks = self.estimate_clocks();
        let local_time = Timestamp::now();
        match clocks.get(clocks.len().saturating_sub(1) / 2) {
            Some(&median) if !(median - MAX_LOCAL_DEVIATION..median + MAX_LOCAL_DEVIATION).contains(&local_time) => {
                median
            }
            _ => local_time,
        }
    }

    /// Returns the slowest clock, for decisions that destroy data, if a majority of `node_count` nodes were probed.
    pub fn get_slowest_time(&self, node_count: usize) -> Option<Timestamp> {
        let clocks = self.estimate_clocks();
        (clocks.len() > node_count / 2).then(|| clocks[0].min(Timestamp::now()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_secs(86_400);

    fn build_clock(times: &[Timestamp]) -> ClusterClock {
        let clock = ClusterClock::default();
        for (index, time) in times.iter().enumerate() {
            clock.record_sample(NodeName(index.to_string()), *time);
        }
        clock
    }

    #[test]
    fn remote_clock_jump_moves_neither_time() {
        let now = Timestamp::now();
        let clock = build_clock(&[now, now, now + 365 * DAY]);
        assert!(clock.get_time() < now + DAY);
        assert!(clock.get_slowest_time(3).unwrap() < now + DAY);
    }

    #[test]
    fn local_clock_jump_moves_neither_time() {
        let true_time = Timestamp::now() - 365 * DAY;
        let clock = build_clock(&[true_time, true_time, Timestamp::now()]);
        assert!(clock.get_time() < true_time + DAY);
        assert!(clock.get_slowest_time(3).unwrap() < true_time + DAY);
    }

    #[test]
    fn minority_of_clocks_allows_no_cleanup() {
        assert_eq!(build_clock(&[Timestamp::now()]).get_slowest_time(3), None);
    }
}
