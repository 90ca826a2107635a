//! Orders the server starts of one host, so that they overlap no more than its cores allow. Production starts go first.
//! Test branches start a few at a time, and not while a production start runs or waits. Each kind keeps its order.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use crate::start_progress::StartProgress;

/// A start spends about half of its time waiting for other nodes.
const PRODUCTION_STARTS_PER_CORE: usize = 2;
/// A production start that makes no progress for this long waits for a lease or for storage, and needs no core.
const MAX_PRODUCTION_STALL: Duration = Duration::from_millis(300);
/// Bounds the delay that a start causes if it spins, or downloads much.
const MAX_PRODUCTION_PERMIT_DURATION: Duration = Duration::from_secs(10);
const CORES_PER_TEST_START: usize = 6;
/// A start that takes longer waits for storage, and does not delay test branches any further.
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
    pub progress: StartProgress,
    _end_guard: DropGuard,
}

pub struct StartQueue {
    production_permits: Arc<Semaphore>,
    test_permits: Arc<Semaphore>,
    replacement_permits: Semaphore,
    production_starts: TaskTracker,
    state: Arc<Mutex<QueueState>>,
}

impl StartQueue {
    pub fn new(core_count: usize) -> Self {
        let production_starts = TaskTracker::new();
        // A closed tracker still accepts tasks, and its `wait` returns whenever it has none.
        production_starts.close();
        let test_permits = Arc::new(Semaphore::new(core_count.div_ceil(CORES_PER_TEST_START)));
        let production_permits = Arc::new(Semaphore::new(core_count * PRODUCTION_STARTS_PER_CORE));
        let replacement_permits = Semaphore::new(core_count * PRODUCTION_STARTS_PER_CORE);
        Self { production_permits, test_permits, replacement_permits, production_starts, state: Arc::default() }
    }

    pub fn get_burst_detector(&self) -> BurstDetector {
        BurstDetector(self.state.clone())
    }

    pub async fn acquire_permit(&self, is_test_branch: bool) -> StartPermit {
        let (progress, end_token) = (StartProgress::default(), CancellationToken::new());
        match is_test_branch {
            true => self.admit_test_start(end_token.clone()).await,
            false => self.admit_production_start(progress.clone(), end_token.clone()).await,
        }
        StartPermit { progress, _end_guard: end_token.drop_guard() }
    }

    /// Replacements have their own permits, so that patching a fleet keeps no other start waiting. Their logins can wait for
    /// a client's lock, so after a timeout the start proceeds without a permit.
    pub async fn acquire_replacement_permit(&self) -> Option<SemaphorePermit<'_>> {
        timeout(MAX_PRODUCTION_PERMIT_DURATION, self.replacement_permits.acquire()).await.ok()?.ok()
    }

    async fn admit_production_start(&self, progress: StartProgress, end_token: CancellationToken) {
        let _waiting_start = self.production_starts.token();
        let permit = self.production_permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        self.production_starts.spawn(timeout(MAX_PERMIT_DURATION, end_token.clone().cancelled_owned()));
        tokio::spawn(async move {
            let stall = timeout(MAX_PRODUCTION_PERMIT_DURATION, progress.wait_for_stall(MAX_PRODUCTION_STALL));
            end_token.run_until_cancelled(stall).await;
            drop(permit);
        });
    }

    async fn admit_test_start(&self, end_token: CancellationToken) {
        let _entry = QueueEntry::new(&self.state);
        let test_permit = self.test_permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        self.production_starts.wait().await;
        let next_start_time = Instant::now() + BURST_START_INTERVAL;
        let state = self.state.clone();
        tokio::spawn(async move {
            timeout(MAX_PERMIT_DURATION, end_token.cancelled()).await.ok();
            if state.lock().is_burst {
                sleep_until(next_start_time).await;
            }
            drop(test_permit);
        });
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
    async fn production_starts_are_limited_by_cores_unless_they_stall() {
        for (is_advancing, expected) in [(true, [0, 0, 3000, 3000, 5000]), (false, [0, 0, 300, 300, 2300])] {
            let (queue, origin) = (StartQueue::new(1), Instant::now());
            let run_start = async |is_test_branch| {
                let permit = queue.acquire_permit(is_test_branch).await;
                let start_millis = origin.elapsed().as_millis();
                let start = async {
                    for _ in 0..30 {
                        sleep(Duration::from_millis(100)).await;
                        is_advancing.then(crate::start_progress::report_start_progress);
                    }
                };
                permit.progress.track_start(start, |is_stalled| assert!(!is_stalled || !is_advancing)).await;
                start_millis
            };
            assert_eq!(join_all([false, false, false, false, true].map(&run_start)).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn production_starts_go_first_and_only_bursts_are_paced() {
        assert_eq!(simulate_starts(&[(true, 100), (true, 100), (false, 300)]).await, [0, 300, 0]);
        assert_eq!(simulate_starts(&[(true, 100); 3]).await, [0, 100, 200]);
        assert_eq!(simulate_starts(&[(true, 100); 5]).await, [0, 500, 1000, 1500, 2000]);
        assert_eq!(simulate_starts(&[(false, 60_000), (true, 60_000), (true, 100)]).await, [0, 2000, 4000]);
    }
}
