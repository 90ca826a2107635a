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

use super::window::{MAX_STREAM_PAGES, WarmingWindows, Window};
use crate::cpu_shares::SERVER_NICE_INCREMENT;

/// The log writers then get about ten times a bulk stream's share of a contended core.
const BULK_NICE_INCREMENT: i32 = 10;
/// The page server, the link and the stream's thread then each have a batch to work on.
const MIN_PENDING_BATCHES: usize = 3;

#[derive(Clone, Copy)]
pub struct StreamOptions {
    pub class: ReadClass,
    /// Every page server gets the same number of streams, so there can be more.
    pub min_stream_count: usize,
    /// For all streams together.
    pub max_pages_per_second: Option<u32>,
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
    let start_time = Instant::now();
    let requested_page_count = AtomicUsize::new(0);
    let wait_for_rate_limit = |page_count| {
        let Some(rate) = options.max_pages_per_second else { return };
        let due_time = Duration::from_secs(requested_page_count.fetch_add(page_count, Relaxed) as u64) / rate;
        thread::sleep(due_time.saturating_sub(start_time.elapsed()));
    };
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
            if pending_count + batch_size / 2 >= max_pending_count {
                return Ok(None);
            }
            let remaining_keys = keys.get(next_index.fetch_add(batch_size, Relaxed)..).unwrap_or_default();
            Ok(remaining_keys.chunks(batch_size).next().map(|keys| {
                wait_for_rate_limit(keys.len());
                report_batch(keys.len());
                LoadBatch { keys, is_link_saturated: limit.window.as_deref().is_some_and(Window::is_link_saturated) }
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
