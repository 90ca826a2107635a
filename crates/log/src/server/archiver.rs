//! Copies committed WAL from the journal to the archive.
//!
//! Any replica may do this at any time. Objects have unique names, and a compare-and-swap of the `ArchiveRecord`
//! decides whose object counts.

use std::ops::Range;
use std::sync::Arc;

use branchline_metadata::records::{ArchiveRecord, LogRecord};
use branchline_metadata::{Transaction, Versioned};
use branchline_postgres_format::SegmentSize;
use branchline_types::{Lsn, Result};

use super::reads::ReplicaReader;
use super::store::Branch;
use crate::archive::{BLOCK_BYTES, ObjectBuilder, Root};
use crate::protocol::messages::ReplicaAddress;
use crate::{LogClient, run_blocking};

/// Bounds the WAL in one object.
const MAX_OBJECT_BYTES: u64 = 128 << 20;

/// Archives a prefix of `range`, which is readable in the replica, if the archive still ends at `range.start`.
pub async fn archive_wal(
    client: &LogClient,
    branch: Arc<Branch>,
    log: &LogRecord,
    address: ReplicaAddress,
    range: Range<Lsn>,
) -> Result<()> {
    let (metadata, archive) = (client.get_metadata(), client.open_archive(log.branch));
    let get_archived_lsn = |record: &Option<Versioned<ArchiveRecord>>| {
        record.as_ref().map_or(log.start.lsn, |record| record.end.get_lsn())
    };
    let mut previous = metadata.get_record::<ArchiveRecord>(&log.branch).await?;
    if get_archived_lsn(&previous) != range.start {
        return Ok(());
    }
    let epoch = log.find_epoch(range.start).expect("the range is in an epoch");
    let (start, root) = match &previous {
        Some(previous) => (epoch.start.select_later(previous.end), archive.load_root(previous).await?),
        None => (epoch.start, Root::default()),
    };
    let segment_size = SegmentSize::new(log.wal_segment_bytes)?;
    let object = run_blocking(move || {
        let reader = ReplicaReader { branch: &branch, address: &address };
        let end_lsn = reader.find_boundary(range.start, MAX_OBJECT_BYTES, range.end);
        let mut builder = ObjectBuilder::new(root, start, end_lsn, segment_size);
        let mut lsn = range.start;
        while lsn < end_lsn {
            let block = branch.read_wal(&address, lsn..reader.find_boundary(lsn, BLOCK_BYTES, end_lsn))?;
            builder.add_block(&block.bytes)?;
            lsn = block.get_end_lsn();
        }
        builder.finish_object()
    })
    .await?;
    archive.put_object(&object).await?;
    // A deletion of old WAL changes the record too, and does not invalidate the object.
    while get_archived_lsn(&previous) == range.start {
        let deleted_below = previous.as_ref().map_or(Lsn::ZERO, |previous| previous.deleted_below);
        let record = ArchiveRecord { branch: log.branch, end: object.end, root: object.root.clone(), deleted_below };
        let transaction = Transaction::new()
            .require_present::<LogRecord>(&log.branch)
            .require_current(&log.branch, previous.as_ref())
            .put_record(&record);
        if metadata.commit_transaction(transaction).await?.is_some() {
            return Ok(());
        }
        previous = metadata.get_record(&log.branch).await?;
        if previous.is_none() {
            break;
        }
    }
    archive.delete_object(&object.root).await
}
