//! Reads a bounded range of a branch's log, at the rate of the object store where the range is archived.

use std::ops::Range;

use branchline_metadata::records::ArchiveRecord;
use branchline_types::{BranchId, Error, Lsn, Result};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio_util::task::AbortOnDropHandle;

use super::LogClient;
use crate::archive::Archive;
use crate::batch::WalBatch;

/// Each returns up to 4 MB, so this gives 2 GB/s at 60 ms for a request.
const MAX_PARALLEL_READS: usize = 32;
/// The log servers answer sooner for a shorter range. Tests have only small archives.
const MIN_ARCHIVED_BYTES: u64 = if cfg!(test) { 1 } else { 32 << 20 };

fn stream_archive(archive: Archive, record: ArchiveRecord, range: Range<Lsn>) -> BoxStream<'static, Result<WalBatch>> {
    let plan_reads = move |lsn| {
        let (archive, record) = (archive.clone(), record.clone());
        async move {
            if lsn >= range.end {
                return Ok::<_, Error>(None);
            }
            let reads = archive.plan_reads(&record, lsn..range.end).await?;
            let end_lsn = reads.last().expect("the range is not empty").end_lsn;
            let start_read = move |read| {
                let archive = archive.clone();
                let task = AbortOnDropHandle::new(tokio::spawn(async move { archive.run_read(read).await }));
                Ok(async { task.await.map_err(Error::internal).flatten() })
            };
            Ok(Some((stream::iter(reads).map(start_read), end_lsn)))
        }
    };
    stream::try_unfold(range.start, plan_reads).try_flatten().try_buffered(MAX_PARALLEL_READS).boxed()
}

impl LogClient {
    /// Yields consecutive batches from the record boundary `range.start`, until one reaches `range.end`, which it awaits.
    pub fn stream_wal(&self, branch: BranchId, range: Range<Lsn>) -> impl Stream<Item = Result<WalBatch>> + use<> {
        let record = self.get_archives().get_record(&branch);
        let archived_batches = record.and_then(|record| {
            let end_lsn = record.end.get_lsn().min(range.end);
            (end_lsn >= range.start + MIN_ARCHIVED_BYTES)
                .then(|| stream_archive(self.open_archive(branch), record.value.clone(), range.start..end_lsn))
        });
        let state = (self.clone(), range.start, archived_batches, None);
        stream::try_unfold(state, move |(client, lsn, mut archived_batches, mut subscription)| async move {
            if lsn >= range.end {
                return Ok(None);
            }
            let batch = if let Some(batches) = &mut archived_batches
                && let Some(Ok(batch)) = batches.next().await
            {
                batch
            } else {
                // A subscription also retries a failed read of the archive, or reports its error.
                archived_batches = None;
                subscription.get_or_insert_with(|| client.subscribe_wal(branch, lsn)).receive_batch().await?
            };
            let end_lsn = batch.get_end_lsn();
            Ok(Some((batch, (client, end_lsn, archived_batches, subscription))))
        })
    }

    /// Reads raw WAL from the record boundary `range.start`. It waits until `range.end` is committed.
    pub async fn read_wal(&self, branch: BranchId, range: Range<Lsn>) -> Result<Vec<u8>> {
        let length = range.end.0.saturating_sub(range.start.0) as usize;
        let (mut batches, mut wal) = (self.stream_wal(branch, range).boxed(), Vec::new());
        while let Some(batch) = batches.try_next().await? {
            wal.extend_from_slice(&batch.bytes);
        }
        wal.truncate(length);
        Ok(wal)
    }
}
