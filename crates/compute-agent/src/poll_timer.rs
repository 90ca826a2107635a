//! Lets the periodic checks of servers share their wake-ups.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::time::{Instant, sleep};

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Servers have few phases, because a wake-up costs more than a check. One phase for hundreds of them would delay commits.
const PHASE_STEP: Duration = Duration::from_millis(100);

/// Sleeps for `interval`, less up to a twentieth of it, so that successive calls converge on its multiples. `phase_seed` is
/// any number that differs among servers, such as the postmaster's process ID.
pub async fn wait_for_next_poll(interval: Duration, phase_seed: u32) {
    let time = ORIGIN.elapsed() + PHASE_STEP * phase_seed;
    let phase = Duration::from_nanos((time.as_nanos() % interval.as_nanos()) as u64);
    sleep(interval - phase.min(interval / 20)).await;
}

#[tokio::test(start_paused = true)]
async fn polls_that_start_apart_converge() {
    const INTERVAL: Duration = Duration::from_millis(500);
    let end_time = Instant::now() + 30 * INTERVAL;
    let run_polls = async |delay_millis| {
        sleep(Duration::from_millis(delay_millis)).await;
        while Instant::now() < end_time {
            wait_for_next_poll(INTERVAL, 1234).await;
        }
        Instant::now()
    };
    let (first_time, second_time) = tokio::join!(run_polls(0), run_polls(170));
    assert_eq!(first_time, second_time);
}
