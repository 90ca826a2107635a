//! Loads a list of pages over several connections, each with one thread at either end.
//!
//! A stream reads from one page server only, so a slow server delays no other, and all connect at once.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use branchline_compute_shared::{LoadBatch, ReadClass, SharedServer};
use branchline_page_protocol::MAX_BATCH_PAGES;
use branchline_types::{Key, Result};
use parking_lot::Mutex;

use super::pacer::Pacer;
use super::window::{MAX_STREAM_PAGES, WarmingWindows, Window};
use crate::cpu_shares::SERVER_NICE_INCREMENT;
use crate::processes::has_idle_cores;

/// The log writers then get about ten times a bulk stream's share of a contended core.
const BULK_NICE_INCREMENT: i32 = 10;
/// The page server, the link and the stream's thread then each have a batch to work on.
const MIN_PENDING_BATCHES: usize = 3;
/// The guaranteed rate of an urgent warming starts low. Its server's new backends and their misses then need the cores
/// most, and each loaded page makes misses rarer. On a saturated host, it ends at most 24 s later.
const URGENT_RAMP_DURATION: Duration = Duration::from_secs(60);
const IDLE_CORE_POLL_INTERVAL: Duration = Duration::from_millis(4);

#[derive(Clone, Copy)]
pub struct StreamOptions {
    pub class: ReadClass,
    /// Every page server gets the same number of streams, so there can be more.
    pub min_stream_count: usize,
    /// For all streams together, after `URGENT_RAMP_DURATION` if the class has one.
    pub guaranteed_pages_per_second: u32,
    /// The streams exceed that rate while the host has idle cores.
    pub uses_idle_cores: bool,
}

/// One stream's share of its page server's window.
struct StreamLimit<'a> {
    server: &'a SharedServer,
    windows: Option<&'a WarmingWindows>,
    /// The stream changes windows when this key's shard moves.
    first_key: Key,
    window: Option<Arc<Window>>,
    last_pending_count: usize,
}

impl StreamLimit<'_> {
    /// Returns the most pages that may be pending. The caller reports every change of `pending_count`.
    fn update_limit(&mut self, pending_count: usize) -> Result<usize> {
        let Some(windows) = self.windows else { return Ok(MAX_STREAM_PAGES) };
        let routing = self.server.get_routing()?;
        let address = routing.routes.get_address(&self.first_key);
        let window = match self.window.take().filter(|window| window.address == address) {
            Some(window) => window,
            None => windows.join_window(address)?,
        };
        let received_count =
            std::mem::replace(&mut self.last_pending_count, pending_count).saturating_sub(pending_count);
        Ok(self.window.insert(window).update_stream(received_count))
    }
}

/// Returns the number of bytes received. `report_batch` gets the page count of each batch before it is requested.
/// Without `windows`, the requests do not yield to other traffic.
pub fn load_pages(
    server: &SharedServer,
    keys: &[Key],
    options: StreamOptions,
    windows: Option<&WarmingWindows>,
    report_batch: impl Fn(usize) + Sync,
) -> Result<u64> {
    let groups = server.group_by_page_server(keys)?;
    let next_indexes: Vec<_> = groups.iter().map(|_| AtomicUsize::new(0)).collect();
    let ramp_duration = if options.class == ReadClass::UrgentBulk { URGENT_RAMP_DURATION } else { Duration::ZERO };
    let pacer = Mutex::new(Pacer::new(options.guaranteed_pages_per_second, ramp_duration, Instant::now()));
    let has_spare_capacity = || options.class == ReadClass::Demand || options.uses_idle_cores && has_idle_cores();
    let admit_batch = |page_count| pacer.lock().admit_batch(page_count, Instant::now(), has_spare_capacity);
    let run_stream = |group_index: usize| {
        let nice_increment = match options.class {
            ReadClass::Demand => 0,
            ReadClass::UrgentBulk => SERVER_NICE_INCREMENT,
            ReadClass::Bulk => BULK_NICE_INCREMENT,
        };
        // On Linux this affects only the calling thread.
        rustix::process::nice(nice_increment).map_err(std::io::Error::from)?;
        let keys = &groups[group_index];
        let next_index = &next_indexes[group_index];
        let mut limit = StreamLimit { server, windows, first_key: keys[0], window: None, last_pending_count: 0 };
        let take_batch = |pending_count: usize| {
            let max_pending_count = limit.update_limit(pending_count)?;
            let batch_size = max_pending_count.div_ceil(MIN_PENDING_BATCHES).min(MAX_BATCH_PAGES);
            // Rounding to the nearest batch keeps the mean number of pending pages at the limit.
            if pending_count + batch_size / 2 >= max_pending_count || next_index.load(Relaxed) >= keys.len() {
                return Ok(None);
            }
            while let Some(delay) = admit_batch(batch_size) {
                // A sleep would also delay the admitted pages, which are hotter.
                if pending_count > 0 {
                    return Ok(None);
                }
                thread::sleep(delay.min(IDLE_CORE_POLL_INTERVAL));
            }
            let remaining_keys = keys.get(next_index.fetch_add(batch_size, Relaxed)..).unwrap_or_default();
            Ok(remaining_keys.chunks(batch_size).next().map(|keys| {
                report_batch(keys.len());
                // Busy cores delay the window's probes as a full link does, and compression would load them further.
                let is_link_saturated = pacer.lock().is_slowed_externally(Instant::now(), has_spare_capacity)
                    && limit.window.as_deref().is_some_and(Window::is_link_saturated);
                LoadBatch { keys, is_link_saturated }
            }))
        };
        let mut loader = server.create_page_loader(options.class);
        loader.load_batches(take_batch)?;
        Ok(loader.get_received_byte_count())
    };
    let stream_count = options.min_stream_count.next_multiple_of(groups.len().max(1));
    thread::scope(|scope| {
        let spawn_stream = |group_index| {
            thread::Builder::new().name("warmer".into()).spawn_scoped(scope, move || run_stream(group_index))
        };
        let streams = (0..groups.len()).cycle().take(stream_count).map(spawn_stream);
        let streams = streams.collect::<std::io::Result<Vec<_>>>()?;
        streams.into_iter().map(|stream| -> Result<u64> { stream.join().expect("a stream does not panic") }).sum()
    })
}
