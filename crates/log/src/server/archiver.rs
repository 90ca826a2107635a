//! Copies committed WAL from the journal to the archive.
//!
//! Any replica may do this at any time. Objects have unique names, and a compare-and-swap of the `ArchiveRecord`
//! decides whose object counts.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::{ArchiveExtent, ArchiveRecord, LogCursor, LogRecord, WriterTag};
use branchline_metadata::{Metadata, Transaction, Versioned};
use branchline_postgres_format::SegmentSize;
use branchline_types::{Error, Lsn, Result};
use tokio_util::task::AbortOnDropHandle;

use super::reads::ReplicaReader;
use super::store::Branch;
use crate::archive::{ArchiveObject, BLOCK_BYTES, Block, ObjectBuilder, Root, SourceEpoch};
use crate::protocol::messages::{EpochKey, ReplicaAddress};
use crate::{LogClient, run_blocking};

/// A backlog is archived in objects of this much WAL.
const MAX_OBJECT_BYTES: u64 = 24 << 20;
const RECORD_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_OBJECTS_PER_JOB: usize = 128;
/// A job uploads one object at a time for each `BACKLOG_BYTES_PER_UPLOAD` of its backlog. A short backlog, such as a
/// closed epoch leaves, must not take a link or a disk from the commits.
const BACKLOG_BYTES_PER_UPLOAD: u64 = 96 << 20;
const MAX_CONCURRENT_UPLOADS: u64 = 8;
/// They compress an object's blocks. One of them is the job's own.
pub const THREADS_PER_OBJECT: usize = 4;
const MIN_BLOCKS_PER_THREAD: usize = (MAX_OBJECT_BYTES / BLOCK_BYTES) as usize / THREADS_PER_OBJECT;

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
    let mut ranges = Vec::new();
    while lsn < end_lsn {
        let block_end = reader.find_boundary(lsn, BLOCK_BYTES, end_lsn);
        ranges.push(std::mem::replace(&mut lsn, block_end)..block_end);
    }
    let compress_blocks = |ranges: &[Range<Lsn>]| -> Result<Vec<_>> {
        let read_block = |range: &Range<Lsn>| reader.branch.read_wal(reader.address, range.clone());
        ranges.iter().map(|range| Block::compress_wal(read_block(range)?.bytes)).collect()
    };
    let mut builder = ObjectBuilder::new(root, start, end_lsn, segment_size);
    std::thread::scope(|scope| {
        let mut parts = ranges.chunks(ranges.len().div_ceil(THREADS_PER_OBJECT).max(MIN_BLOCKS_PER_THREAD));
        let first_part = parts.next();
        let threads: Vec<_> = parts.map(|ranges| scope.spawn(move || compress_blocks(ranges))).collect();
        let results = threads.into_iter().map(|thread| thread.join().expect("compression does not panic"));
        for blocks in first_part.map(compress_blocks).into_iter().chain(results) {
            blocks?.into_iter().try_for_each(|block| builder.add_block(block))?;
        }
        let EpochKey { number, nonce, .. } = reader.address.epoch;
        builder.finish_object(SourceEpoch { number, writer: WriterTag::from_nonce(nonce) })
    })
}

/// An object on its way to the object store.
struct Upload {
    start_lsn: Lsn,
    end: LogCursor,
    root_extent: ArchiveExtent,
    task: AbortOnDropHandle<Result<()>>,
}

fn get_archived_lsn(log: &LogRecord, record: &Option<Versioned<ArchiveRecord>>) -> Lsn {
    record.as_ref().map_or(log.start.lsn, |record| record.end.get_lsn())
}

/// Makes one attempt to record `upload`, and returns `None` after a conflict. Otherwise it returns whether the archive
/// may refer to the object, which an earlier attempt of unknown outcome can have caused if `has_sent_request`.
async fn try_record_upload(
    metadata: &Metadata,
    log: &LogRecord,
    upload: &Upload,
    has_sent_request: &mut bool,
) -> Result<Option<bool>> {
    let (current_log, previous) = tokio::try_join!(
        metadata.get_record::<LogRecord>(&log.branch),
        metadata.get_record::<ArchiveRecord>(&log.branch)
    )?;
    let is_recorded = previous
        .as_ref()
        .is_some_and(|previous| previous.root == upload.root_extent || previous.end.get_lsn() > upload.end.get_lsn());
    if *has_sent_request && is_recorded {
        return Ok(Some(true));
    }
    let Some(current_log) = current_log.filter(|current| current.incarnation == log.incarnation) else {
        return Ok(Some(false));
    };
    if get_archived_lsn(log, &previous) != upload.start_lsn {
        return Ok(Some(false));
    }
    let deleted_below = previous.as_ref().map_or(Lsn::ZERO, |previous| previous.deleted_below);
    let record = ArchiveRecord { branch: log.branch, end: upload.end, root: upload.root_extent.clone(), deleted_below };
    let transaction = Transaction::new()
        .require_unchanged(&current_log)
        .require_current(&log.branch, previous.as_ref())
        .put_record(&record);
    *has_sent_request = true;
    Ok(metadata.commit_transaction(transaction).await?.map(|_| true))
}

/// Makes an uploaded object the archive's last. Returns false if the archive does not end at the object's start, or
/// if a purge or a forced recovery has discarded the WAL of `log`.
///
/// It waits for etcd, because each new job would store the same WAL again.
async fn record_upload(metadata: &Metadata, log: &LogRecord, upload: &Upload) -> Result<bool> {
    let mut has_sent_request = false;
    loop {
        match try_record_upload(metadata, log, upload, &mut has_sent_request).await {
            Ok(Some(is_recorded)) => return Ok(is_recorded),
            // A deletion of old WAL or a new epoch does not invalidate the object.
            Ok(None) => {}
            Err(error) if error.is_retryable() => {
                tracing::warn!(branch = %log.branch, %error, "cannot record archived WAL");
                tokio::time::sleep(RECORD_RETRY_DELAY).await;
            }
            Err(error) => return Err(error),
        }
    }
}

/// Archives a prefix of `range`, which is readable in the replica, if the archive still ends at `range.start`.
///
/// Each object is recorded as soon as it is stored, so that the other replicas see progress and do not step in.
pub async fn archive_wal(
    client: &LogClient,
    branch: Arc<Branch>,
    log: &LogRecord,
    address: ReplicaAddress,
    range: Range<Lsn>,
) -> Result<()> {
    let metadata = client.get_metadata();
    let archive = client.open_archive(log.branch);
    let previous = metadata.get_record::<ArchiveRecord>(&log.branch).await?;
    if get_archived_lsn(log, &previous) != range.start {
        return Ok(());
    }
    let epoch = log.find_epoch(range.start).expect("the range is in an epoch");
    let (mut end, mut root) = match &previous {
        Some(previous) => {
            (epoch.start.select_later(previous.end), archive.load_root_for_append(previous, log.start).await?)
        }
        None => (epoch.start, Root::default()),
    };
    let segment_size = SegmentSize::new(log.wal_segment_bytes)?;
    let max_upload_count = (range.end - range.start).div_ceil(BACKLOG_BYTES_PER_UPLOAD).min(MAX_CONCURRENT_UPLOADS);
    let mut uploads = VecDeque::<Upload>::new();
    let mut object_count = 0;
    let mut has_lost_race = false;
    loop {
        let has_more_wal = !has_lost_race && end.get_lsn() < range.end && object_count < MAX_OBJECTS_PER_JOB;
        let may_build = has_more_wal && uploads.len() < max_upload_count as usize;
        if let Some(mut upload) = uploads.pop_front_if(|upload| !may_build || upload.task.is_finished()) {
            (&mut upload.task).await.map_err(Error::internal)??;
            // A later object's index refers to the earlier objects of this job, so it is lost with them.
            has_lost_race = has_lost_race || !record_upload(metadata, log, &upload).await?;
            if has_lost_race {
                archive.delete_object(&upload.root_extent).await?;
            }
        } else if may_build {
            let branch = branch.clone();
            let archive = archive.clone();
            let start_lsn = end.get_lsn();
            let build = move || {
                build_object(&ReplicaReader { branch: &branch, address: &address }, root, end, range.end, segment_size)
            };
            let object = run_blocking(build).await?;
            let root_extent = object.root_extent.clone();
            (root, end, object_count) = (object.root, object.end, object_count + 1);
            let task = tokio::spawn(async move { archive.put_object(&object.root_extent, object.bytes).await });
            uploads.push_back(Upload { start_lsn, end, root_extent, task: AbortOnDropHandle::new(task) });
        } else {
            return Ok(());
        }
    }
}
