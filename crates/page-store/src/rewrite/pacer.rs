//! Spreads uploads over time. A burst would fill the link that page replies use, or a disk that the object store shares.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::config::MEGABYTE;
use crate::maintenance::MAX_TIER;
use crate::state::BranchState;

/// How soon a waiting upload notices that its branch has fallen behind.
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A rate limit for all jobs of one kind on a node.
pub(crate) struct Pacer {
    /// `None` for no limit.
    time_per_megabyte: Option<Duration>,
    next_start_time: Mutex<Instant>,
}

impl Pacer {
    pub fn new(megabytes_per_second: u32) -> Self {
        let time_per_megabyte = Duration::from_secs(1).checked_div(megabytes_per_second);
        Self { time_per_megabyte, next_start_time: Mutex::new(Instant::now()) }
    }

    /// Returns once the previous upload's time has passed, or as soon as `is_urgent` returns true.
    pub async fn wait_for_turn(&self, byte_count: usize, is_urgent: impl Fn() -> bool) {
        let Some(time_per_megabyte) = self.time_per_megabyte else { return };
        while !is_urgent() {
            let delay = {
                let mut next_start_time = self.next_start_time.lock();
                let now = Instant::now();
                if *next_start_time <= now {
                    *next_start_time = now + time_per_megabyte.mul_f64(byte_count as f64 / MEGABYTE as f64);
                    return;
                }
                *next_start_time - now
            };
            tokio::time::sleep(delay.min(BACKLOG_POLL_INTERVAL)).await;
        }
    }
}

impl BranchState {
    pub(super) async fn wait_for_backlog(&self) {
        while !self.has_backlog() {
            tokio::time::sleep(BACKLOG_POLL_INTERVAL).await;
        }
    }

    /// True if changes arrive faster than paced jobs store or merge them. Pacing must never slow ingest.
    pub(crate) fn has_backlog(&self) -> bool {
        let view = self.view.load();
        let count_merges = |tier| {
            // The oldest level can be a fold, which takes hours without delaying another merge.
            let levels = view.levels.iter().skip(usize::from(tier == MAX_TIER));
            levels.filter(|level| level.tier == tier && level.is_merging()).count()
        };
        view.frozen_layers.len() + view.runs.len() - view.get_uploaded_runs().len() > 1
            || self.shard.node.memory_budget.should_flush_early(view.get_memory_bytes())
            || (1..=MAX_TIER).any(|tier| count_merges(tier) >= 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn uploads_keep_to_the_rate_unless_they_are_urgent() {
        for (rate, is_urgent, expected_seconds) in [(4, false, 9), (4, true, 0), (0, false, 0)] {
            let pacer = Pacer::new(rate);
            let start_time = Instant::now();
            futures::future::join_all((0..10).map(|_| pacer.wait_for_turn(4 << 20, || is_urgent))).await;
            assert_eq!(start_time.elapsed().as_secs(), expected_seconds, "rate={rate}, is_urgent={is_urgent}");
        }
    }
}
