//! Records whether a start advances, so that a slow one is neither moved nor overtaken in the start queue.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::sleep;

/// Stalls are counted in polls, so that a pause of the agent is none.
pub const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(100);
const REPORTED_STALL_DURATION: Duration = Duration::from_millis(1500);

tokio::task_local! {
    static CURRENT_START: StartProgress;
}

/// Does nothing outside [`StartProgress::track_start`].
pub fn report_start_progress() {
    CURRENT_START.try_with(|progress| progress.step_count.fetch_add(1, Ordering::Relaxed)).ok();
}

#[derive(Clone, Default)]
pub struct StartProgress {
    step_count: Arc<AtomicU64>,
}

impl StartProgress {
    fn get_step_count(&self) -> u64 {
        self.step_count.load(Ordering::Relaxed)
    }

    /// Returns once the start has reported no progress for `min_duration`.
    pub async fn wait_for_stall(&self, min_duration: Duration) {
        let mut stall_duration = Duration::ZERO;
        while stall_duration < min_duration {
            let step_count = self.get_step_count();
            sleep(PROGRESS_POLL_INTERVAL).await;
            let has_advanced = self.get_step_count() != step_count;
            stall_duration = if has_advanced { Duration::ZERO } else { stall_duration + PROGRESS_POLL_INTERVAL };
        }
    }

    /// Runs `start`, and calls `set_stalled` whenever it stalls or continues.
    pub async fn track_start<T>(&self, start: impl Future<Output = T>, set_stalled: impl Fn(bool)) -> T {
        let report_stalls = async {
            loop {
                self.wait_for_stall(REPORTED_STALL_DURATION).await;
                set_stalled(true);
                let step_count = self.get_step_count();
                while self.get_step_count() == step_count {
                    sleep(PROGRESS_POLL_INTERVAL).await;
                }
                set_stalled(false);
            }
        };
        let result = tokio::select! {
            result = CURRENT_START.scope(self.clone(), start) => result,
            never = report_stalls => never,
        };
        set_stalled(false);
        result
    }
}
