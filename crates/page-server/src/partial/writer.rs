//! Adds records and base images to a partial store.
//!
//! The page store accepts changes only after its last LSN. So the images of the record boundary L are stored at L + 1,
//! those of the next seeding at L + 2, and so on. No record ends at those LSNs, and so they all have the state of L.

use std::sync::Arc;
use std::time::Duration;

use branchline_log::RecordBatch;
use branchline_page_store::{Branch, BulkLoad, BulkWriter};
use branchline_postgres_format::{Page, RECORD_HEADER_SIZE, SegmentSize};
use branchline_types::{Key, Lsn, PAGE_SIZE, Result};

use super::coverage::{Base, Coverage};
use crate::blocking::run_computation;
use crate::ingest::Ingester;

/// After an error, discard the store.
pub struct PartialWriter {
    ingester: Ingester,
    branch: Branch,
    coverage: Arc<Coverage>,
    segment_size: SegmentSize,
}

impl PartialWriter {
    pub(super) fn new(ingester: Ingester, branch: Branch, coverage: Arc<Coverage>, segment_size: SegmentSize) -> Self {
        Self { ingester, branch, coverage, segment_size }
    }

    /// Returns a record boundary.
    pub fn get_last_lsn(&self) -> Lsn {
        self.ingester.get_last_lsn()
    }

    /// `batch` is from a subscription with `ShardFilter::ALL`.
    pub async fn ingest_batch(mut self, batch: RecordBatch) -> Result<Self> {
        if batch.end_lsn > self.get_last_lsn() {
            self.branch.wait_for_capacity().await?;
            let records: Vec<_> = batch.iterate_records().collect();
            self.ingester = self.ingester.ingest_records(&records, batch.end_lsn, self.segment_size).await?;
        }
        Ok(self)
    }

    /// Returns those of `hot_keys` that need seeding, in descending order.
    pub fn replace_hot_set(&mut self, hot_keys: &[Key]) -> Vec<Key> {
        run_computation(usize::MAX, || self.coverage.replace_hot_set(hot_keys))
    }

    /// Removes pages that left the hot set over `retention` ago, or that exceed `max_page_count`.
    pub fn remove_cold_pages(&mut self, retention: Duration, max_page_count: usize) {
        run_computation(usize::MAX, || self.coverage.remove_cold_pages(retention, max_page_count));
    }

    /// Returns `None` if earlier seedings have used every LSN before the end of the shortest next record.
    pub fn begin_seeding(&mut self) -> Option<Seeding<'_>> {
        let stored_lsn = self.branch.get_last_lsn() + 1;
        (stored_lsn < self.get_last_lsn() + RECORD_HEADER_SIZE as u64).then(|| {
            let load = self.branch.begin_bulk_load(stored_lsn);
            Seeding { images: load.create_writer(), load, stored_lsn, is_empty: true, writer: self }
        })
    }
}

/// Base images at the writer's last LSN. If it is not committed, discard the store.
#[must_use]
pub struct Seeding<'a> {
    writer: &'a mut PartialWriter,
    load: BulkLoad,
    images: BulkWriter,
    stored_lsn: Lsn,
    is_empty: bool,
}

impl Seeding<'_> {
    /// Returns the LSN at which to read the images.
    pub fn get_lsn(&self) -> Lsn {
        self.writer.get_last_lsn()
    }

    /// `image` has the LSN of the page's last change, and is `None` for a page that does not exist.
    pub async fn add_page(&mut self, key: Key, image: Option<(Lsn, &Page)>) -> Result<()> {
        if self.writer.coverage.get_base(&key).is_some() {
            return Ok(());
        }
        // Zeros hide what the store still holds from an earlier coverage of the page.
        let (first_lsn, page) = image.unwrap_or((self.get_lsn(), &[0; PAGE_SIZE]));
        assert!(first_lsn <= self.get_lsn(), "{key:?} was read at {} but changed at {first_lsn}", self.get_lsn());
        // Until the commit, reads at `stored_lsn` are misses. The load's merges would drop a page that is not covered.
        self.writer.coverage.add_hot_page(key, Base { stored_lsn: self.stored_lsn, first_lsn });
        self.is_empty = false;
        self.images.put_image(key, page).await
    }

    pub async fn commit_pages(self) -> Result<()> {
        if self.is_empty {
            return Ok(());
        }
        self.images.finish_writing().await?;
        self.load.commit_load().await
    }
}
