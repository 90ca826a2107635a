//! How often a subscriber that keeps up asks for more WAL. Each request costs CPU time on both sides.

use std::time::Duration;

use futures::future::select_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

const URGENT_FETCH_INTERVAL: Duration = Duration::from_millis(2);
const RELAXED_FETCH_INTERVAL: Duration = Duration::from_millis(25);
/// A subscriber without demand takes batches this rarely, even if another makes their group fetch often. It is below
/// `RELAXED_FETCH_INTERVAL`, so that the two delays do not add up.
const RELAXED_BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// A workload that has waited for WAL is likely to wait again soon.
const URGENCY_DURATION: Duration = Duration::from_millis(500);

/// Lets a subscription fetch rarely while nobody waits for its WAL.
#[derive(Default)]
pub struct FetchPace {
    last_demand_time: Mutex<Option<Instant>>,
    demand: Notify,
}

impl FetchPace {
    /// Call it when something starts to wait for the subscription's WAL. It ends a long pause.
    pub fn report_demand(&self) {
        *self.last_demand_time.lock() = Some(Instant::now());
        self.demand.notify_waiters();
    }

    fn is_urgent(&self) -> bool {
        self.last_demand_time.lock().is_some_and(|time| time.elapsed() <= URGENCY_DURATION)
    }

    /// Waits until `deadline`, or until one of `paces` has demand.
    async fn wait_for_demand(paces: &[&Self], deadline: Instant) {
        let demand = select_all(paces.iter().map(|pace| Box::pin(pace.demand.notified())));
        if Instant::now() < deadline && !paces.iter().any(|pace| pace.is_urgent()) {
            tokio::time::timeout_at(deadline, demand).await.ok();
        }
    }

    /// Waits until the batch after the one that was taken at `taken_at` is due.
    pub(super) async fn wait_for_next_batch(&self, taken_at: Instant) {
        Self::wait_for_demand(&[self], taken_at + RELAXED_BATCH_INTERVAL).await;
    }

    /// Waits until the fetch after the one that started at `start_time` is due for one of `paces`. `None` stands for a
    /// subscriber without a pace, whose fetches are all urgent.
    pub(super) async fn wait_for_next_fetch(paces: Option<&[&Self]>, start_time: Instant) {
        if let Some(paces) = paces {
            Self::wait_for_demand(paces, start_time + RELAXED_FETCH_INTERVAL).await;
        }
        sleep_until(start_time + URGENT_FETCH_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn demand_ends_a_pause_and_shortens_the_next_ones() {
        let pace = FetchPace::default();
        let time_pause = async || {
            let start_time = Instant::now();
            FetchPace::wait_for_next_fetch(Some(&[&pace]), start_time).await;
            start_time.elapsed()
        };
        assert_eq!(time_pause().await, RELAXED_FETCH_INTERVAL);
        assert_eq!(tokio::join!(biased; time_pause(), async { pace.report_demand() }).0, URGENT_FETCH_INTERVAL);
        assert_eq!(time_pause().await, URGENT_FETCH_INTERVAL);
        tokio::time::sleep(URGENCY_DURATION).await;
        assert_eq!(time_pause().await, RELAXED_FETCH_INTERVAL);
    }
}
