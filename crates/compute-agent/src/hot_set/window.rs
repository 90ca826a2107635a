//! Bounds the pages that all warmings of a host have requested from each page server and not received.
//!
//! Pages beyond the bandwidth-delay product only wait in a link's queue, and every demand read, commit and handshake of
//! the host then waits behind them. A probe connection measures that queue, and the window keeps it at a target.
//! The latency of the page requests cannot serve as the signal, because it includes reads from the object store.
//! journal/warming-window.md has the measurements.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use branchline_page_protocol::{MAX_BATCH_PAGES, PageConnection};
use branchline_types::Result;
use branchline_wire::Credential;
use parking_lot::Mutex;

/// These 16 MB cover a read from the object store.
pub const MAX_STREAM_PAGES: usize = 8 * MAX_BATCH_PAGES;
/// Warming progresses even if other traffic keeps the queue above the target.
const MIN_STREAM_PAGES: usize = 4;
const INITIAL_WINDOW_PAGES: f64 = 32.0;
/// A shorter queue runs empty whenever a thread is scheduled late.
const MIN_TARGET_DELAY: Duration = Duration::from_millis(3);
/// The least of these round trips shows the standing queue, without bursts and scheduling delays.
const PROBES_PER_UPDATE: usize = 3;
/// An update without a queue subtracts 1, so a link is saturated if over a fifth of the updates find one. Compression
/// itself empties the queue for a while, and a busy CPU delays the probes of single updates too.
const QUEUE_SCORE: usize = 4;
const MIN_SATURATED_SCORE: usize = 3 * QUEUE_SCORE;
/// A slow link needs some updates to build a queue, and a fast one loses little meanwhile.
const INITIAL_SCORE: usize = 2 * MIN_SATURATED_SCORE;
const MAX_SCORE: usize = 64;
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(3);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);

struct WindowState {
    window_pages: f64,
    /// The round-trip time without a queue.
    min_round_trip: Duration,
    /// Since the last update.
    received_page_count: usize,
    saturation_score: usize,
}

impl WindowState {
    fn new() -> Self {
        Self {
            window_pages: INITIAL_WINDOW_PAGES,
            min_round_trip: Duration::MAX,
            received_page_count: 0,
            saturation_score: INITIAL_SCORE,
        }
    }

    /// Moves `window_pages` halfway to the size at which `round_trip` would include the target delay.
    fn update_window(&mut self, round_trip: Duration, stream_count: usize) {
        self.min_round_trip = self.min_round_trip.min(round_trip);
        let target_delay = MIN_TARGET_DELAY.max(self.min_round_trip / 2);
        let received_pages = std::mem::take(&mut self.received_page_count) as f64;
        let is_queue_empty = round_trip < self.min_round_trip + target_delay / 4;
        self.saturation_score = match is_queue_empty {
            true => self.saturation_score.saturating_sub(1),
            false => MAX_SCORE.min(self.saturation_score + QUEUE_SCORE),
        };
        // Once the link is full, only its own pages are scaled. Scaling those that wait for the object store too would
        // overcorrect, and the window would oscillate.
        let scaled_pages = match is_queue_empty {
            true => self.window_pages,
            false => self.window_pages.min(received_pages / PROBES_PER_UPDATE as f64),
        };
        let ratio = (self.min_round_trip + target_delay).div_duration_f64(round_trip);
        // The constant term makes the windows of page servers that share a link converge to the same size.
        let change = scaled_pages * (ratio - 1.0) / 2.0 + 1.0;
        // While no page arrives, an empty queue says nothing about the link's capacity.
        let max_change = self.window_pages.min(received_pages);
        let max_window_pages = (stream_count.max(1) * MAX_STREAM_PAGES) as f64;
        self.window_pages =
            (self.window_pages + change.min(max_change)).clamp(MIN_STREAM_PAGES as f64, max_window_pages);
    }
}

/// The window for one page server. Each stream holds one reference, and the probe ends with the last.
pub struct Window {
    pub address: String,
    state: Arc<Mutex<WindowState>>,
}

impl Window {
    pub fn is_link_saturated(&self) -> bool {
        self.state.lock().saturation_score >= MIN_SATURATED_SCORE
    }

    /// Records the pages that arrived since the stream's last call, and returns how many it may have pending.
    pub fn update_stream(self: &Arc<Self>, received_page_count: usize) -> usize {
        let mut state = self.state.lock();
        state.received_page_count += received_page_count;
        (state.window_pages as usize / Arc::strong_count(self)).clamp(MIN_STREAM_PAGES, MAX_STREAM_PAGES)
    }
}

struct Probe {
    address: String,
    credential: Credential,
    state: Arc<Mutex<WindowState>>,
    window: Weak<Window>,
}

impl Probe {
    fn update_until_unused(&self) -> Result<()> {
        let mut connection = PageConnection::connect(&self.address, &self.credential)?;
        connection.get_socket().set_read_timeout(Some(PROBE_TIMEOUT))?;
        while self.window.strong_count() > 0 {
            let mut min_round_trip = Duration::MAX;
            for _ in 0..PROBES_PER_UPDATE {
                let round_trip = connection.measure_round_trip()?;
                min_round_trip = min_round_trip.min(round_trip);
                thread::sleep(MIN_PROBE_INTERVAL.saturating_sub(round_trip));
            }
            self.state.lock().update_window(min_round_trip, self.window.strong_count());
        }
        Ok(())
    }

    fn run_probe(self) {
        while self.window.strong_count() > 0
            && let Err(error) = self.update_until_unused()
        {
            tracing::debug!(address = self.address, %error, "a warming probe failed");
            *self.state.lock() = WindowState::new();
            thread::sleep(RECONNECT_DELAY);
        }
    }
}

/// The windows of one host, by page server address.
pub struct WarmingWindows {
    credential: Credential,
    windows: Mutex<HashMap<String, Weak<Window>>>,
}

impl WarmingWindows {
    pub fn new(credential: Credential) -> Self {
        Self { credential, windows: Mutex::default() }
    }

    pub(super) fn join_window(&self, address: &str) -> Result<Arc<Window>> {
        let mut windows = self.windows.lock();
        if let Some(window) = windows.get(address).and_then(Weak::upgrade) {
            return Ok(window);
        }
        let window = Arc::new(Window { address: address.to_owned(), state: Arc::new(Mutex::new(WindowState::new())) });
        let probe = Probe {
            address: address.to_owned(),
            credential: self.credential.clone(),
            state: window.state.clone(),
            window: Arc::downgrade(&window),
        };
        thread::Builder::new().name("warming-probe".into()).spawn(|| probe.run_probe())?;
        windows.retain(|_, window| window.strong_count() > 0);
        windows.insert(address.to_owned(), Arc::downgrade(&window));
        Ok(window)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs three windows over one link for 100 updates. Returns the link's utilization and its queueing delay.
    fn simulate_link(pages_per_second: f64, round_trip_millis: u64, service_millis: u64) -> (f64, Duration) {
        let base_round_trip = Duration::from_millis(round_trip_millis);
        let unqueued_pages = pages_per_second * (round_trip_millis + service_millis) as f64 / 1000.0;
        let mut states = [(); 3].map(|()| WindowState::new());
        let mut result = (0.0, Duration::ZERO);
        for _ in 0..100 {
            let (utilization, delay) = result;
            let round_trip = base_round_trip + delay;
            let interval = round_trip.max(MIN_PROBE_INTERVAL).as_secs_f64() * PROBES_PER_UPDATE as f64;
            for state in &mut states {
                state.received_page_count = (utilization * pages_per_second * interval / 3.0) as usize;
                state.update_window(round_trip, 2);
            }
            let total_pages: f64 = states.iter().map(|state| state.window_pages).sum();
            let delay = Duration::from_secs_f64((total_pages - unqueued_pages).max(0.0) / pages_per_second);
            result = ((total_pages / unqueued_pages).min(1.0), delay);
        }
        result
    }

    #[test]
    fn windows_fill_any_link_and_keep_its_queue_short() {
        for pages_per_second in [5_000.0, 80_000.0] {
            for (round_trip_millis, service_millis) in [(1, 0), (4, 1), (4, 60), (40, 1)] {
                let (utilization, delay) = simulate_link(pages_per_second, round_trip_millis, service_millis);
                let max_delay = Duration::from_millis(round_trip_millis.max(6));
                assert!(
                    utilization == 1.0 && delay <= max_delay,
                    "utilization={utilization}, delay={delay:?} at pages_per_second={pages_per_second}, \
                     round_trip_millis={round_trip_millis}, service_millis={service_millis}"
                );
            }
        }
    }

    #[test]
    fn window_does_not_grow_while_no_page_arrives() {
        let mut state = WindowState::new();
        (0..100).for_each(|_| state.update_window(Duration::from_millis(1), 2));
        assert_eq!(state.window_pages, INITIAL_WINDOW_PAGES);
    }
}
