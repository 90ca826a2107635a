//! Copies committed WAL from the journal to the archive.
//!
//! Any replica may do this at any time. Objects have unique names, and a compare-and-swap of the `ArchiveRecord`
//! decides whose object counts.

use std::ops::Range;
use std::sync::Arc;

use branchline_metadata::records::{ArchiveRecord, LogCursor, LogRecord};
use branchline_metadata::{Transaction, Versioned};
use branchline_postgres_format::SegmentSize;
use branchline_types::{Lsn, Result};
use futures::future::try_join_all;
use tokio::task::JoinSet;

use super::reads::ReplicaReader;
use super::store::Branch;
use crate::archive::{ArchiveObject, BLOCK_BYTES, ObjectBuilder, Root};
use crate::protocol::messages::ReplicaAddress;
use crate::{LogClient, run_blocking};

/// A backlog is archived in objects of this much WAL. Each one's upload overlaps the encoding of the next ones.
const MAX_OBJECT_BYTES: u64 = 48 << 20;
const MAX_OBJECTS_PER_JOB: usize = 8;

/// Encodes the replica's WAL from `start` up to about `MAX_OBJECT_BYTES`, or else `limit`.
fn build_object(
    reader: &ReplicaReader,
    root: Root,
    start: LogCursor,
    limit: Lsn,
    segment_size: SegmentSize,
) -> Result<ArchiveObject> {
    let mut lsn = start.get_lsn();
    let end_lsn = reader.find_boundary(lsn, MAX_OBJECT_BYTES, limit);
    let mut builder = ObjectBuilder::new(root, start, end_lsn, segment_size);
    while lsn < end_lsn {
        let block = reader.branch.read_wal(reader.address, lsn..reader.find_boundary(lsn, BLOCK_BYTES, end_lsn))?;
        builder.add_block(&block.bytes)?;
        lsn = block.get_end_lsn();
    }
    builder.finish_object()
}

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
    let (mut end, mut root) = match &previous {
        Some(previous) => (epoch.start.select_later(previous.end), archive.load_root(previous).await?),
        None => (epoch.start, Root::default()),
    };
    let segment_size = SegmentSize::new(log.wal_segment_bytes)?;
    let (mut uploads, mut root_extents) = (JoinSet::new(), Vec::new());
    while end.get_lsn() < range.end && root_extents.len() < MAX_OBJECTS_PER_JOB {
        let (branch, archive) = (branch.clone(), archive.clone());
        let build = move || {
            build_object(&ReplicaReader { branch: &branch, address: &address }, root, end, range.end, segment_size)
        };
        let object = run_blocking(build).await?;
        (root, end) = (object.root, object.end);
        root_extents.push(object.root_extent.clone());
        uploads.spawn(async move { archive.put_object(&object.root_extent, object.bytes).await });
    }
    uploads.join_all().await.into_iter().collect::<Result<()>>()?;
    // A deletion of old WAL changes the record too, and does not invalidate the objects.
    while get_archived_lsn(&previous) == range.start {
        let deleted_below = previous.as_ref().map_or(Lsn::ZERO, |previous| previous.deleted_below);
        let root = root_extents.last().expect("the range is not empty").clone();
        let record = ArchiveRecord { branch: log.branch, end, root, deleted_below };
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
    try_join_all(root_extents.iter().map(|extent| archive.delete_object(extent))).await.map(drop)
}
