//! Orders the server starts of one host. Production starts never wait. Test branches start in the order of their
//! requests, a few at a time, and not during a production start.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::task::TaskTracker;

const CORES_PER_TEST_START: usize = 6;
/// A start that takes longer waits for storage, and does not delay the others any further.
const MAX_PERMIT_DURATION: Duration = Duration::from_secs(2);
/// This many queued starts begin a burst, which lasts until the queue is empty.
const MIN_BURST_LENGTH: usize = 4;
/// The time between two starts with one permit during a burst (journal/start-queue.md).
const BURST_START_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
struct QueueState {
    queued_count: usize,
    is_burst: bool,
    /// When the last start of a burst left the queue.
    last_burst_time: Option<Instant>,
}

#[derive(Clone)]
pub struct BurstDetector(Arc<Mutex<QueueState>>);

impl BurstDetector {
    /// It is also true while the last starts of a burst run.
    pub fn is_burst(&self) -> bool {
        let state = self.0.lock();
        state.is_burst || state.last_burst_time.is_some_and(|time| time.elapsed() < MAX_PERMIT_DURATION)
    }
}

/// Counts in `queued_count` until it is dropped.
struct QueueEntry<'a>(&'a Mutex<QueueState>);

impl<'a> QueueEntry<'a> {
    fn new(queue: &'a Mutex<QueueState>) -> Self {
        let mut state = queue.lock();
        state.queued_count += 1;
        state.is_burst |= state.queued_count >= MIN_BURST_LENGTH;
        Self(queue)
    }
}

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        let mut state = self.0.lock();
        state.queued_count -= 1;
        if state.is_burst {
            state.last_burst_time = Some(Instant::now());
        }
        state.is_burst &= state.queued_count > 0;
    }
}

/// Drop it when the start has ended.
pub struct StartPermit {
    _end_sender: oneshot::Sender<()>,
}

pub struct StartQueue {
    test_permits: Arc<Semaphore>,
    production_starts: TaskTracker,
    state: Arc<Mutex<QueueState>>,
}

impl StartQueue {
    pub fn new(core_count: usize) -> Self {
        let production_starts = TaskTracker::new();
        // A closed tracker still accepts tasks, and its `wait` returns whenever it has none.
        production_starts.close();
        let test_permits = Arc::new(Semaphore::new(core_count.div_ceil(CORES_PER_TEST_START)));
        Self { test_permits, production_starts, state: Arc::default() }
    }

    pub fn get_burst_detector(&self) -> BurstDetector {
        BurstDetector(self.state.clone())
    }

    pub async fn acquire_permit(&self, is_test_branch: bool) -> StartPermit {
        let (end_sender, end_receiver) = oneshot::channel();
        if !is_test_branch {
            self.production_starts.spawn(timeout(MAX_PERMIT_DURATION, end_receiver));
            return StartPermit { _end_sender: end_sender };
        }
        let _entry = QueueEntry::new(&self.state);
        let test_permit = self.test_permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        self.production_starts.wait().await;
        let next_start_time = Instant::now() + BURST_START_INTERVAL;
        let state = self.state.clone();
        tokio::spawn(async move {
            timeout(MAX_PERMIT_DURATION, end_receiver).await.ok();
            if state.lock().is_burst {
                sleep_until(next_start_time).await;
            }
            drop(test_permit);
        });
        StartPermit { _end_sender: end_sender }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Each start is whether it is a test branch's, and its duration. Returns when each began, in milliseconds.
    async fn simulate_starts(starts: &[(bool, u64)]) -> Vec<u128> {
        let queue = StartQueue::new(CORES_PER_TEST_START);
        let origin = Instant::now();
        let run_start = async |&(is_test_branch, duration_millis): &(bool, u64)| {
            let _permit = queue.acquire_permit(is_test_branch).await;
            let start_millis = origin.elapsed().as_millis();
            sleep(Duration::from_millis(duration_millis)).await;
            start_millis
        };
        join_all(starts.iter().map(&run_start)).await
    }

    #[tokio::test(start_paused = true)]
    async fn burst_includes_its_first_and_last_starts() {
        let queue = StartQueue::new(CORES_PER_TEST_START);
        let run_start = async || {
            let _permit = queue.acquire_permit(true).await;
            sleep(Duration::from_millis(100)).await;
            queue.get_burst_detector().is_burst()
        };
        assert_eq!(join_all((0..5).map(|_| run_start())).await, [true; 5]);
        sleep(MAX_PERMIT_DURATION).await;
        assert!(!run_start().await);
    }

    #[tokio::test(start_paused = true)]
    async fn production_starts_go_first_and_only_bursts_are_paced() {
        assert_eq!(simulate_starts(&[(true, 100), (true, 100), (false, 300)]).await, [0, 300, 0]);
        assert_eq!(simulate_starts(&[(true, 100); 3]).await, [0, 100, 200]);
        assert_eq!(simulate_starts(&[(true, 100); 5]).await, [0, 500, 1000, 1500, 2000]);
        assert_eq!(simulate_starts(&[(false, 60_000), (true, 60_000), (true, 100)]).await, [0, 2000, 4000]);
    }
}
