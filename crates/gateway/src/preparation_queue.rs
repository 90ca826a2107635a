//! Limits how many backends are being prepared on one replacement, so that they use only its host's free CPU.
//!
//! It also spreads their starts over a few seconds. Each one's handshakes take time from the gateway and the page servers,
//! which serve the old server too (journal/swap-readiness.md).

use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep_until};

/// A swap to a saturated host must end too.
const MIN_CONCURRENCY: f64 = 4.0;
const MAX_CONCURRENCY: f64 = 64.0;
/// The host can run other servers, including the one that still carries the traffic.
const TARGET_CPU_UTILIZATION: f64 = 0.75;
const MAX_START_INTERVAL: Duration = Duration::from_millis(20);
const MAX_SPREAD_DURATION: Duration = Duration::from_secs(4);
/// The starts take at most this fraction of the swap's timeout.
const SPREAD_TIMEOUT_DIVISOR: u32 = 16;
/// So few handshakes cost no measurable part of a second, and a swap of a small database stays short.
const IMMEDIATE_START_COUNT: u32 = 16;

/// The earliest start time of each preparation.
struct StartSchedule {
    first_start_time: Instant,
    interval: Duration,
    started_count: u32,
}

impl StartSchedule {
    fn new(first_start_time: Instant, session_count: usize, swap_timeout: Duration) -> Self {
        let spread_duration = MAX_SPREAD_DURATION.min(swap_timeout / SPREAD_TIMEOUT_DIVISOR);
        let interval = MAX_START_INTERVAL.min(spread_duration / session_count.max(1) as u32);
        Self { first_start_time, interval, started_count: 0 }
    }

    fn get_next_start_time(&self) -> Instant {
        self.first_start_time + self.interval * self.started_count.saturating_sub(IMMEDIATE_START_COUNT)
    }
}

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
    head: Mutex<StartSchedule>,
}

pub struct PreparationPermit<'a>(&'a PreparationQueue);

impl Drop for PreparationPermit<'_> {
    fn drop(&mut self) {
        self.0.state.send_modify(|state| state.running_count -= 1);
    }
}

impl PreparationQueue {
    pub fn new(creation_time: Instant, session_count: usize, swap_timeout: Duration) -> Self {
        let state = watch::Sender::new(QueueState { concurrency: MIN_CONCURRENCY, running_count: 0 });
        Self { creation_time, state, head: Mutex::new(StartSchedule::new(creation_time, session_count, swap_timeout)) }
    }

    pub async fn acquire_permit(&self) -> PreparationPermit<'_> {
        let mut receiver = self.state.subscribe();
        let mut schedule = self.head.lock().await;
        if schedule.get_next_start_time() > Instant::now() {
            sleep_until(schedule.get_next_start_time()).await;
        }
        drop(receiver.wait_for(QueueState::has_capacity).await);
        schedule.started_count += 1;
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

    #[tokio::test(start_paused = true)]
    async fn starts_are_spread_within_a_part_of_the_swap_timeout() {
        for (session_count, timeout_seconds, expected_ms) in
            [(16, 300, 0), (117, 300, 2000), (2000, 300, 3966), (200, 8, 458), (200, 0, 0)]
        {
            let start_time = Instant::now();
            let queue = PreparationQueue::new(start_time, session_count, Duration::from_secs(timeout_seconds));
            for _ in 0..session_count {
                drop(queue.acquire_permit().await);
            }
            let elapsed_ms = start_time.elapsed().as_millis();
            assert!(elapsed_ms.abs_diff(expected_ms) <= 1, "session_count={session_count} elapsed_ms={elapsed_ms}");
        }
    }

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
