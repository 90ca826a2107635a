//! How often a subscriber that keeps up asks for more WAL. Each request costs CPU time on both sides, for every shard.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

const URGENT_FETCH_INTERVAL: Duration = Duration::from_millis(2);
const RELAXED_FETCH_INTERVAL: Duration = Duration::from_millis(25);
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

    /// Waits until the fetch after the one that started at `start_time` is due. Without a pace, all fetches are urgent.
    pub(super) async fn wait_for_next_fetch(pace: Option<&Self>, start_time: Instant) {
        if let Some(pace) = pace {
            let demand = pace.demand.notified();
            let last_demand_time = *pace.last_demand_time.lock();
            if last_demand_time.is_none_or(|time| time.elapsed() > URGENCY_DURATION)
                && tokio::time::timeout_at(start_time + RELAXED_FETCH_INTERVAL, demand).await.is_err()
            {
                return;
            }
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
            FetchPace::wait_for_next_fetch(Some(&pace), start_time).await;
            start_time.elapsed()
        };
        assert_eq!(time_pause().await, RELAXED_FETCH_INTERVAL);
        assert_eq!(tokio::join!(biased; time_pause(), async { pace.report_demand() }).0, URGENT_FETCH_INTERVAL);
        assert_eq!(time_pause().await, URGENT_FETCH_INTERVAL);
        tokio::time::sleep(URGENCY_DURATION).await;
        assert_eq!(time_pause().await, RELAXED_FETCH_INTERVAL);
    }
}
