//! Copies the blocks ahead of a cold scan to the disk cache. A client's own readahead covers the round trip to this node,
//! which is far shorter than that to the object store.
//!
//! Each page that a scan reads allows `PAGES_PER_READ_PAGE` more, so a short or sparse scan wastes a bounded share.

use std::collections::VecDeque;
use std::sync::Arc;

use branchline_types::{Key, Lsn, PAGE_SIZE, Result};
use parking_lot::Mutex;

use super::{Access, Attempt, Fetches};
use crate::state::BranchState;

const PAGES_PER_READ_PAGE: usize = 4;
/// 128 MB keep a link of 10 Gbit/s busy for 100 ms. The distance counts the blocks of all shards.
const MAX_DISTANCE_BLOCKS: u64 = 16_384;
/// One scan's readahead takes at most this fraction of the disk cache.
const CACHE_FRACTION: u64 = 8;
/// A client's concurrent requests, and the chunks of a parallel scan, are up to this far apart.
const MAX_GAP_BLOCKS: u32 = 8192;
/// About one object request of the largest size.
const BATCH_PAGES: usize = 256;
const MAX_SCANS: usize = 16;

struct Scan {
    last_key: Key,
    /// The first block that is not yet requested.
    next_block: u32,
    allowed_page_count: usize,
}

/// The scans of one branch that have needed the object store, most recent first.
#[derive(Default)]
pub(crate) struct Scans(Mutex<VecDeque<Scan>>);

impl BranchState {
    /// Records a batch of `page_count` pages that ends at `last_key`. Only a batch that `has_miss` starts a scan.
    pub(super) fn advance_scan(self: &Arc<Self>, last_key: Key, page_count: usize, lsn: Lsn, has_miss: bool) {
        let mut scans = self.scans.0.lock();
        let is_continued = |scan: &Scan| {
            Key { block: last_key.block, ..scan.last_key } == last_key
                && scan.last_key.block.abs_diff(last_key.block) <= MAX_GAP_BLOCKS
        };
        let scan = scans.iter().position(is_continued).and_then(|index| scans.remove(index));
        let Some(mut scan) = scan.or(has_miss.then_some(Scan { last_key, next_block: 0, allowed_page_count: 0 }))
        else {
            return;
        };
        let cache_blocks = self.get_storage().get_disk_cache_bytes() / PAGE_SIZE as u64;
        let distance = MAX_DISTANCE_BLOCKS.min(cache_blocks / CACHE_FRACTION) as u32;
        scan.last_key = scan.last_key.max(last_key);
        scan.next_block = scan.next_block.max(scan.last_key.block.saturating_add(1));
        scan.allowed_page_count = (scan.allowed_page_count + page_count * PAGES_PER_READ_PAGE).min(distance as usize);
        let blocks = scan.next_block..scan.last_key.block.saturating_add(distance);
        if scan.allowed_page_count >= BATCH_PAGES && blocks.len() >= distance as usize / 4 {
            let keys = blocks.inspect(|block| scan.next_block = block + 1).map(|block| Key { block, ..last_key });
            let keys = keys.filter(|key| self.shard.materializer.is_key_owned(key)).take(scan.allowed_page_count);
            let (branch, keys) = (self.clone(), Vec::from_iter(keys));
            scan.allowed_page_count -= keys.len();
            // The scan's own reads report any failure.
            self.spawn_task(async move { drop(branch.request_blocks(&keys, lsn).await) });
        }
        scans.truncate(MAX_SCANS - 1);
        scans.push_front(scan);
    }

    /// Starts the requests for the blocks that reads of `keys` would fetch.
    async fn request_blocks(self: &Arc<Self>, keys: &[Key], lsn: Lsn) -> Result<()> {
        let mut fetches = Fetches::for_readahead();
        loop {
            for batch in keys.chunks(BATCH_PAGES) {
                for key in batch {
                    Attempt::new(self, key, &mut fetches, &mut Vec::new()).read_value(lsn, Access::Client)?;
                }
                self.get_storage().start_readahead(fetches.take_missing_blocks());
                tokio::task::yield_now().await;
            }
            if !fetches.has_missing_index() {
                return Ok(());
            }
            fetches.fetch_missing(self).await?;
        }
    }
}
