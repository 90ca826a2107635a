//! Limits how many backends are being prepared on one replacement, so that they use only its host's free CPU.

use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

/// A swap to a saturated host must end too.
const MIN_CONCURRENCY: f64 = 4.0;
const MAX_CONCURRENCY: f64 = 64.0;
/// The host can run other servers, including the one that still carries the traffic.
const TARGET_CPU_UTILIZATION: f64 = 0.75;

struct QueueState {
    concurrency: f64,
    running_count: usize,
}

impl QueueState {
    fn has_capacity(&self) -> bool {
        self.running_count < self.concurrency as usize
    }

    /// Other load counts as if it grew with the concurrency too, so a step never exceeds the target.
    fn adjust_concurrency(&mut self, cpu_utilization: f64) {
        // The utilization says nothing about a limit that was not reached.
        let max_factor = if self.has_capacity() { 1.0 } else { 2.0 };
        let factor = (TARGET_CPU_UTILIZATION / cpu_utilization).clamp(0.5, max_factor);
        self.concurrency = (self.concurrency * factor).clamp(MIN_CONCURRENCY, MAX_CONCURRENCY);
    }
}

pub struct PreparationQueue {
    pub creation_time: Instant,
    /// Each queued preparation has one receiver.
    state: watch::Sender<QueueState>,
    /// Held by the first one, so that a free permit wakes no other.
    head: Mutex<()>,
}

pub struct PreparationPermit<'a>(&'a PreparationQueue);

impl Drop for PreparationPermit<'_> {
    fn drop(&mut self) {
        self.0.state.send_modify(|state| state.running_count -= 1);
    }
}

impl PreparationQueue {
    pub fn new(creation_time: Instant) -> Self {
        let state = watch::Sender::new(QueueState { concurrency: MIN_CONCURRENCY, running_count: 0 });
        Self { creation_time, state, head: Mutex::default() }
    }

    pub async fn acquire_permit(&self) -> PreparationPermit<'_> {
        let mut receiver = self.state.subscribe();
        let _head = self.head.lock().await;
        drop(receiver.wait_for(QueueState::has_capacity).await);
        self.state.send_modify(|state| state.running_count += 1);
        PreparationPermit(self)
    }

    pub fn get_queued_count(&self) -> usize {
        self.state.receiver_count()
    }

    pub fn adjust_concurrency(&self, cpu_utilization: f64) {
        self.state.send_modify(|state| state.adjust_concurrency(cpu_utilization));
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn gateways_together_use_the_free_cpu_and_do_not_exceed_the_target() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let base_load = random.random_range(0.0..1.0);
            let load_per_preparation = random.random_range(0.0001..0.02) * f64::from(random.random_range(1..5));
            let compute_utilization = |count: f64| base_load + count.floor() * load_per_preparation;
            let expected = TARGET_CPU_UTILIZATION
                .clamp(compute_utilization(MIN_CONCURRENCY), compute_utilization(MAX_CONCURRENCY));
            let mut state = QueueState { concurrency: MIN_CONCURRENCY, running_count: 0 };
            for _ in 0..200 {
                state.running_count = state.concurrency as usize;
                state.adjust_concurrency(compute_utilization(state.concurrency));
                assert!(compute_utilization(state.concurrency) <= expected + 2.0 * load_per_preparation, "seed={seed}");
            }
            assert!(compute_utilization(state.concurrency) >= expected - load_per_preparation.max(0.02), "seed={seed}");
        }
    }
}
