//! Loads a list of pages over several connections, each with one thread at either end.
//!
//! A stream reads from one page server only, so a slow server delays no other, and all connect at once.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use branchline_compute_shared::{ReadClass, SharedServer};
use branchline_page_protocol::MAX_BATCH_PAGES;
use branchline_types::{Key, Result};

/// The log writers and the backends then get about ten times a bulk stream's share of a contended core.
const BULK_NICENESS: i32 = 10;

#[derive(Clone, Copy)]
pub struct StreamOptions {
    pub class: ReadClass,
    /// Every page server gets the same number of streams, so there can be more.
    pub min_stream_count: usize,
    /// For all streams together.
    pub max_pages_per_second: Option<u32>,
}

/// Returns the number of bytes received. `report_batch` gets the page count of each batch before it is requested.
pub fn load_pages(
    server: &SharedServer,
    keys: &[Key],
    options: StreamOptions,
    report_batch: impl Fn(usize) + Sync,
) -> Result<u64> {
    let groups = server.group_by_page_server(keys)?;
    let next_batch_indexes: Vec<_> = groups.iter().map(|_| AtomicUsize::new(0)).collect();
    let (start_time, requested_page_count) = (Instant::now(), AtomicUsize::new(0));
    let wait_for_rate_limit = |page_count| {
        let Some(rate) = options.max_pages_per_second else { return };
        let due_time = Duration::from_secs(requested_page_count.fetch_add(page_count, Relaxed) as u64) / rate;
        thread::sleep(due_time.saturating_sub(start_time.elapsed()));
    };
    let run_stream = |group_index: usize| {
        if options.class == ReadClass::Bulk {
            // On Linux this affects only the calling thread.
            rustix::process::nice(BULK_NICENESS).map_err(std::io::Error::from)?;
        }
        let take_batch = || {
            let index = next_batch_indexes[group_index].fetch_add(1, Relaxed);
            let batch = groups[group_index].chunks(MAX_BATCH_PAGES).nth(index)?;
            wait_for_rate_limit(batch.len());
            report_batch(batch.len());
            Some(batch)
        };
        let mut loader = server.create_page_loader(options.class);
        loader.load_batches(std::iter::from_fn(take_batch))?;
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
