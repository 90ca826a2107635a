//! Limits the concurrent requests for databases' objects to about what the store serves promptly (journal/bug-unbounded-object-requests.md).
//!
//! Requests beyond the limit wait here instead of in the store, so their timeouts have not begun and their order is chosen: the
//! queue with the fewest running requests is next. Each database has a queue, and all background reads share one.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

const MIN_LIMIT: usize = 8;
const INITIAL_LIMIT: usize = 32;
const MAX_LIMIT: usize = 1024;
/// Permits above the limit for queues without a running request, because the requests that fill the window may hang.
const RESERVED_PERMIT_COUNT: usize = 4;
/// A running background request counts as this many of a database.
const BACKGROUND_WEIGHT: usize = 4;
/// A response is slow if it begins this much later than twice the least recent latency.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(250);
/// A slow response removes this fraction of the limit, and a prompt one adds 1.
const SLOW_RESPONSE_DIVISOR: usize = 64;
/// The least latency is that of the current and the previous period, so a store that stays slow regains its concurrency.
const LATENCY_PERIOD: Duration = Duration::from_secs(30);
const RECENT_LATENCY_COUNT: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum QueueKey {
    Database(String),
    Background,
}

#[derive(Debug, Default)]
struct Queue {
    running_count: usize,
    /// By request ID. The value receives `State::decrease_count` at the admission.
    waiters: BTreeMap<u64, oneshot::Sender<u64>>,
}

#[derive(Debug)]
struct State {
    limit: usize,
    running_count: usize,
    waiting_count: usize,
    /// Requests that began before a decrease say nothing about the new limit.
    decrease_count: u64,
    last_request_id: u64,
    /// Those with a running or a waiting request.
    queues: HashMap<QueueKey, Queue>,
    period_start_time: Instant,
    /// Of the current and the previous period.
    min_latencies: [Duration; 2],
    /// Of the last responses, oldest first.
    recent_latencies: [Duration; RECENT_LATENCY_COUNT],
}

impl State {
    fn admit_waiters(&mut self) {
        while self.waiting_count > 0 && self.running_count < self.limit + RESERVED_PERMIT_COUNT {
            let rank_queue = |(key, queue): (&QueueKey, &'_ mut Queue)| {
                let weight = if *key == QueueKey::Background { BACKGROUND_WEIGHT } else { 1 };
                Some((queue.running_count * weight, *queue.waiters.first_key_value()?.0))
            };
            let queues = self.queues.iter_mut().filter_map(|(key, queue)| Some((rank_queue((key, queue))?, queue)));
            let (_, queue) = queues.min_by_key(|(rank, _)| *rank).expect("waiting_count is positive");
            if self.running_count >= self.limit && queue.running_count > 0 {
                return;
            }
            let (_, sender) = queue.waiters.pop_first().expect("the queue has a rank");
            queue.running_count += 1;
            (self.running_count, self.waiting_count) = (self.running_count + 1, self.waiting_count - 1);
            // If the request was canceled, its permit is about to be dropped.
            let _ = sender.send(self.decrease_count);
        }
    }

    /// Returns true if `latency` is slow.
    fn record_latency(&mut self, latency: Duration) -> bool {
        self.recent_latencies[0] = latency;
        self.recent_latencies.rotate_left(1);
        if self.period_start_time.elapsed() > LATENCY_PERIOD {
            (self.period_start_time, self.min_latencies) = (Instant::now(), [Duration::MAX, self.min_latencies[0]]);
        }
        self.min_latencies[0] = self.min_latencies[0].min(latency);
        latency > 2 * self.min_latencies[0].min(self.min_latencies[1]) + MAX_QUEUEING_DELAY
    }
}

#[derive(Debug)]
pub(crate) struct RequestWindow(Mutex<State>);

impl Default for RequestWindow {
    fn default() -> Self {
        Self(Mutex::new(State {
            limit: INITIAL_LIMIT,
            running_count: 0,
            waiting_count: 0,
            decrease_count: 0,
            last_request_id: 0,
            queues: HashMap::new(),
            period_start_time: Instant::now(),
            min_latencies: [Duration::MAX; 2],
            recent_latencies: Default::default(),
        }))
    }
}

/// A waiting or a running request.
pub(crate) struct RequestPermit<'a> {
    window: &'a RequestWindow,
    key: QueueKey,
    request_id: u64,
    decrease_count: u64,
}

impl RequestWindow {
    pub async fn acquire_permit(&self, key: QueueKey) -> RequestPermit<'_> {
        let (sender, receiver) = oneshot::channel();
        let mut permit = {
            let mut state = self.0.lock();
            (state.last_request_id, state.waiting_count) = (state.last_request_id + 1, state.waiting_count + 1);
            let request_id = state.last_request_id;
            state.queues.entry(key.clone()).or_default().waiters.insert(request_id, sender);
            state.admit_waiters();
            RequestPermit { window: self, key, request_id, decrease_count: 0 }
        };
        permit.decrease_count = receiver.await.expect("only the permit removes a waiter that is not admitted");
        permit
    }

    /// Returns the least latency of the last responses. A queue in the store raises it, and a lost response does not.
    pub fn get_recent_latency(&self) -> Duration {
        self.0.lock().recent_latencies.into_iter().min().unwrap_or_default()
    }
}

impl RequestPermit<'_> {
    /// Prompt responses make up for a few slow ones, so a long tail of latencies leaves the limit alone.
    pub fn report_latency(&self, latency: Duration) {
        let mut state = self.window.0.lock();
        if state.record_latency(latency) {
            state.limit = MIN_LIMIT.max(state.limit - state.limit.div_ceil(SLOW_RESPONSE_DIVISOR));
        } else if 2 * state.running_count >= state.limit {
            state.limit = MAX_LIMIT.min(state.limit + 1);
        }
    }

    pub fn report_congestion(&self) {
        let mut state = self.window.0.lock();
        if state.decrease_count == self.decrease_count {
            state.limit = MIN_LIMIT.max(state.limit / 2);
            state.decrease_count += 1;
        }
    }
}

impl Drop for RequestPermit<'_> {
    fn drop(&mut self) {
        let state = &mut *self.window.0.lock();
        let queue = state.queues.get_mut(&self.key).expect("the queue has this request");
        match queue.waiters.remove(&self.request_id) {
            Some(_) => state.waiting_count -= 1,
            None => (queue.running_count, state.running_count) = (queue.running_count - 1, state.running_count - 1),
        }
        if queue.running_count == 0 && queue.waiters.is_empty() {
            state.queues.remove(&self.key);
        }
        state.admit_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn build_key(name: &str) -> QueueKey {
        QueueKey::Database(name.to_owned())
    }

    fn fill_window<'a>(window: &'a RequestWindow, key: &QueueKey) -> Vec<RequestPermit<'a>> {
        std::iter::from_fn(|| tokio::task::unconstrained(window.acquire_permit(key.clone())).now_or_never()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn limit_follows_congestion_and_latency() {
        let window = RequestWindow::default();
        let run_reads = |latency_milliseconds: Option<u64>| {
            let permits = fill_window(&window, &build_key("1"));
            permits.iter().for_each(|permit| match latency_milliseconds {
                Some(milliseconds) => permit.report_latency(Duration::from_millis(milliseconds)),
                None => permit.report_congestion(),
            });
            permits.len()
        };
        assert_eq!([None; 4].map(run_reads), [32, 16, 8, 8]);
        assert_eq!([Some(20); 4].map(run_reads), [8, 16, 32, 64]);
        assert_eq!([Some(900); 2].map(run_reads), [128, 8]);
        assert_eq!(window.get_recent_latency(), Duration::from_millis(900));
        for _ in 0..2 {
            tokio::time::advance(2 * LATENCY_PERIOD).await;
            assert_eq!(run_reads(Some(900)), 8);
        }
        assert_eq!(run_reads(Some(900)), 16, "a store that stays slow keeps the least limit");
    }

    #[tokio::test]
    async fn database_passes_background_reads_and_a_busier_database() {
        for busy_key in [QueueKey::Background, build_key("1")] {
            let window = RequestWindow::default();
            let mut busy_permits = fill_window(&window, &busy_key);
            let mut busy_waiter = Box::pin(window.acquire_permit(busy_key));
            assert!((&mut busy_waiter).now_or_never().is_none());
            let reserved_permits = fill_window(&window, &build_key("2"));
            assert_eq!(reserved_permits.len(), 1);
            let mut waiter = Box::pin(window.acquire_permit(build_key("2")));
            assert!((&mut waiter).now_or_never().is_none());
            busy_permits.truncate(INITIAL_LIMIT - 2);
            assert!((&mut busy_waiter).now_or_never().is_none());
            assert!(waiter.now_or_never().is_some());
            drop((busy_waiter, busy_permits, reserved_permits));
            assert!(window.0.lock().queues.is_empty() && window.0.lock().waiting_count == 0);
        }
    }
}
