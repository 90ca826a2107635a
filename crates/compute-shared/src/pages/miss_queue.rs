//! Queues in shared memory through which the agent fetches the misses of many backends in one request.
//!
//! A batch is only a prefetch into the cache. Each backend looks up its page afterwards, and fetches it itself if it is
//! missing. So no failure of a batch or of the agent changes a result.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Instant;

use branchline_types::{Key, Result};
use zerocopy::FromBytes;

use super::ReadClass;
use super::cache::{decode_key, encode_key};
use crate::SharedServer;
use crate::sync::{Lock, Notifier, POLL_INTERVAL};

pub const MISS_QUEUE_COUNT: usize = 3;
const MAX_BATCH_KEYS: usize = 64;
/// It exceeds the number of batches of one queue that are in progress.
const COMPLETION_COUNT: usize = 16;

#[derive(FromBytes)]
#[repr(align(64))]
struct Completion {
    next_batch_number: AtomicU32,
    notifier: Notifier,
}

#[derive(FromBytes)]
struct MissQueue {
    /// Protects the open batch, which is the next three fields.
    lock: Lock,
    batch_number: AtomicU32,
    key_count: AtomicU32,
    keys: [[AtomicU32; 5]; MAX_BATCH_KEYS],
    submissions: Notifier,
    /// Held by the one thread that waits for `submissions`.
    consumer_lock: Lock,
    completions: [Completion; COMPLETION_COUNT],
}

#[derive(FromBytes)]
pub(super) struct MissQueues {
    is_enabled: AtomicU32,
    queues: [MissQueue; MISS_QUEUE_COUNT],
}

impl SharedServer {
    pub fn enable_miss_queues(&self, is_enabled: bool) {
        self.get_header().pages.miss_queues.is_enabled.store(is_enabled.into(), Relaxed);
    }

    /// Returns once the page is probably cached, or at once if its queue is full or disabled.
    pub(super) fn wait_for_batched_fetch(&self, key: &Key) -> Result<()> {
        let header = self.get_header();
        if header.pages.miss_queues.is_enabled.load(Relaxed) == 0 {
            return Ok(());
        }
        let routing = self.get_routing()?;
        let address = routing.routes.get_address(key);
        let shard_index = routing.routes.shards.iter().position(|shard| shard.address == address).unwrap_or(0);
        let queue = &header.pages.miss_queues.queues[shard_index % MISS_QUEUE_COUNT];
        let guard = queue.lock.acquire_guard(&header.closed)?;
        let Some(words) = queue.keys.get(queue.key_count.load(Relaxed) as usize) else { return Ok(()) };
        words.iter().zip(encode_key(key)).for_each(|(word, value)| word.store(value, Relaxed));
        let is_first = queue.key_count.fetch_add(1, SeqCst) == 0;
        let batch_number = queue.batch_number.load(Relaxed);
        drop(guard);
        if is_first {
            queue.submissions.notify_all();
        }
        let (completion, start_time) = (&queue.completions[batch_number as usize % COMPLETION_COUNT], Instant::now());
        completion.notifier.wait_until(&header.closed, || {
            completion.next_batch_number.load(SeqCst) > batch_number || start_time.elapsed() >= 5 * POLL_INTERVAL
        })
    }

    /// Runs until the server is closed. Each thread of a queue has one batch in progress.
    pub fn serve_miss_queue(&self, queue_index: usize) -> Result<()> {
        let header = self.get_header();
        let queue = &header.pages.miss_queues.queues[queue_index];
        let mut loader = self.create_page_loader(ReadClass::Demand);
        loop {
            let consumer_guard = queue.consumer_lock.acquire_guard(&header.closed)?;
            queue.submissions.wait_until(&header.closed, || queue.key_count.load(SeqCst) > 0)?;
            let guard = queue.lock.acquire_guard(&header.closed)?;
            let keys = queue.keys.iter().take(queue.key_count.swap(0, SeqCst) as usize);
            let keys: Vec<_> = keys.map(|words| decode_key(words.each_ref().map(|word| word.load(Relaxed)))).collect();
            let batch_number = queue.batch_number.fetch_add(1, Relaxed);
            drop((guard, consumer_guard));
            // The backends repeat a failed read, and report its error.
            loader.load_pages(&keys).ok();
            let completion = &queue.completions[batch_number as usize % COMPLETION_COUNT];
            completion.next_batch_number.fetch_max(batch_number + 1, SeqCst);
            completion.notifier.notify_all();
        }
    }
}
