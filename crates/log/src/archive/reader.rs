//! Searches, reads and deletes archived WAL.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use branchline_metadata::Metadata;
use branchline_metadata::records::{ArchiveExtent, ArchiveRecord, LogCursor};
use branchline_objects::{ReadPriority, read_object};
use branchline_postgres_format::{SegmentSize, Xid};
use branchline_types::{BranchId, Error, ErrorKind, Lsn, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use super::{EARLIER_ROOT_LEVEL, FORMAT_VERSION, IndexEntry, Root};
use crate::batch::WalBatch;
use crate::run_blocking;
use crate::scan::{CommitLocation, Target, WalScanner, find_commits};

const MAX_CACHED_BYTES: usize = 16 << 20;
const MAX_CACHED_FRAMES: usize = 1024;
/// A sequential read returns about this much WAL, from up to `MAX_PARALLEL_READS` requests.
const READ_AHEAD_BYTES: u64 = 32 << 20;
const BLOCKS_PER_READ: usize = 8;
const MAX_PARALLEL_READS: usize = 16;

/// The decompressed frames that searches used most recently, oldest first.
#[derive(Default)]
pub struct FrameCache(Mutex<VecDeque<(ArchiveExtent, Bytes)>>);

impl FrameCache {
    fn remove_frame(&self, extent: &ArchiveExtent) -> Option<Bytes> {
        let mut frames = self.0.lock();
        let index = frames.iter().rposition(|(cached, _)| cached == extent)?;
        frames.remove(index).map(|(_, contents)| contents)
    }

    fn insert_frame(&self, extent: ArchiveExtent, contents: Bytes) {
        let mut frames = self.0.lock();
        frames.push_back((extent, contents));
        let mut byte_count: usize = frames.iter().map(|(_, contents)| contents.len()).sum();
        while byte_count > MAX_CACHED_BYTES || frames.len() > MAX_CACHED_FRAMES {
            byte_count -= frames.pop_front().map_or(0, |(_, contents)| contents.len());
        }
    }
}

/// One request for adjacent blocks, the first of which starts at `block_lsn`.
pub struct BlockRead {
    extent: ArchiveExtent,
    block_lsn: Lsn,
    start_lsn: Lsn,
    pub end_lsn: Lsn,
}

/// One branch's archive.
#[derive(Clone)]
pub struct Archive {
    pub branch: BranchId,
    pub metadata: Metadata,
    pub objects: Arc<dyn ObjectStore>,
    pub cache: Arc<FrameCache>,
}

fn decode_frame<T: DeserializeOwned>(contents: &[u8]) -> Result<T> {
    postcard::from_bytes(contents).map_err(|error| Error::corruption(format!("malformed archive index: {error}")))
}

fn decode_root(contents: &[u8]) -> Result<Root> {
    match contents.split_first() {
        Some((&FORMAT_VERSION, root)) => decode_frame(root),
        header => {
            let version = header.map(|(version, _)| version);
            Err(Error::corruption(format!("archive format version {version:?} is not {FORMAT_VERSION}")))
        }
    }
}

/// `contents` is the frame of an entry with `level`, which is not a block.
pub(super) fn decode_children(level: u8, contents: &[u8]) -> Result<Vec<IndexEntry>> {
    match level {
        EARLIER_ROOT_LEVEL => Ok(decode_root(contents)?.entries),
        _ => decode_frame(contents),
    }
}

fn check_retained(record: &ArchiveRecord, extent: &ArchiveExtent) -> Result<()> {
    if extent.object_end < record.deleted_below {
        let ArchiveRecord { branch, deleted_below, .. } = record;
        return Err(Error::refused(format!("the WAL of branch {branch} before {deleted_below} was deleted")));
    }
    Ok(())
}

/// Reads the root of the branch's archive, and all of its WAL after the record boundary `from`.
pub async fn verify_archive(
    metadata: &Metadata,
    objects: &Arc<dyn ObjectStore>,
    branch: BranchId,
    from: Lsn,
) -> Result<()> {
    let Some(record) = metadata.get_record::<ArchiveRecord>(&branch).await? else { return Ok(()) };
    let archive = Archive { branch, metadata: metadata.clone(), objects: objects.clone(), cache: Arc::default() };
    archive.load_root(&record).await?;
    archive.verify_wal(&record, from).await
}

fn format_archive_prefix(branch: BranchId) -> Path {
    Path::from(format!("{}/wal", branch.get_object_prefix()))
}

pub fn format_archive_path(branch: BranchId, extent: &ArchiveExtent) -> Path {
    Path::from(format!("{}/{:016x}-{:016x}", format_archive_prefix(branch), extent.object_end.0, extent.object_nonce))
}

impl Archive {
    pub(super) fn get_prefix(&self) -> Path {
        format_archive_prefix(self.branch)
    }

    pub(super) fn get_path(&self, extent: &ArchiveExtent) -> Path {
        format_archive_path(self.branch, extent)
    }

    pub async fn put_object(&self, extent: &ArchiveExtent, bytes: Bytes) -> Result<()> {
        self.objects.put(&self.get_path(extent), bytes.into()).await.map(drop).map_err(Error::unavailable)
    }

    pub async fn delete_object(&self, extent: &ArchiveExtent) -> Result<()> {
        self.objects.delete(&self.get_path(extent)).await.map_err(Error::unavailable)
    }

    /// Deletes the objects that end before `lsn`, including those that were never recorded.
    pub async fn delete_objects_below(&self, lsn: Lsn) -> Result<()> {
        let limit = Path::from(format!("{}/{:016x}", self.get_prefix(), lsn.0));
        // S3 lists in key order, so the listing stops at the first object that stays.
        let paths = self.objects.list(Some(&self.get_prefix())).map_ok(|object| object.location);
        let mut paths = paths.try_take_while(move |path| future::ok(*path < limit));
        let Some(first_path) = paths.try_next().await.map_err(Error::unavailable)? else { return Ok(()) };
        self.metadata.wait_for_backup().await?;
        let paths = stream::iter([Ok(first_path)]).chain(paths);
        self.objects.delete_stream(paths.boxed()).try_for_each(|_| future::ok(())).await.map_err(Error::unavailable)
    }

    /// Cleanup can delete an object after a reader has loaded the record that names it. It updates the record first.
    async fn explain_damage(&self, extent: &ArchiveExtent, damage: Error) -> Error {
        let path = self.get_path(extent);
        match self.metadata.get_required::<ArchiveRecord>(&self.branch).await {
            Ok(record) if extent.object_end < record.deleted_below => {
                Error::unavailable(format!("cleanup deleted archive object {path} during the read"))
            }
            Ok(_) => damage,
            Err(error) => error,
        }
    }

    /// Reads and decompresses one frame or several adjacent ones.
    pub(super) async fn read_frames(&self, extent: &ArchiveExtent) -> Result<Bytes> {
        let path = self.get_path(extent);
        let range = extent.byte_range.clone();
        let compressed = match read_object(&*self.objects, &path, Some(range.clone()), ReadPriority::Foreground).await {
            Err(error) if error.kind == ErrorKind::Corruption => return Err(self.explain_damage(extent, error).await),
            result => result?,
        };
        // An object that is truncated between two frames would decode without an error.
        if compressed.len() as u64 != range.end - range.start {
            return Err(Error::corruption(format!(
                "archive object {path} has only {} of the bytes {range:?}",
                compressed.len()
            )));
        }
        let describe_error =
            move |error| Error::corruption(format!("bytes {range:?} of archive object {path}: {error}"));
        run_blocking(move || zstd::decode_all(&compressed[..]).map(Bytes::from).map_err(describe_error)).await
    }

    pub(super) async fn load_frame(&self, extent: &ArchiveExtent) -> Result<Bytes> {
        let contents = match self.cache.remove_frame(extent) {
            Some(contents) => contents,
            None => self.read_frames(extent).await?,
        };
        self.cache.insert_frame(extent.clone(), contents.clone());
        Ok(contents)
    }

    pub async fn load_root(&self, record: &ArchiveRecord) -> Result<Root> {
        decode_root(&self.load_frame(&record.root).await?)
    }

    /// Returns the first block that ends past `target`, followed by its later siblings. The archive must end past it.
    async fn find_blocks(&self, record: &ArchiveRecord, target: Target) -> Result<Vec<IndexEntry>> {
        let mut entries = self.load_root(record).await?.entries;
        loop {
            entries.drain(..entries.partition_point(|entry| !target.is_before(&entry.end)));
            let first =
                entries.first().ok_or_else(|| Error::corruption(format!("the index ends before {target:?}")))?;
            check_retained(record, &first.extent)?;
            if first.level == 0 {
                return Ok(entries);
            }
            entries = decode_children(first.level, &self.load_frame(&first.extent).await?)?;
        }
    }

    /// Returns the block that holds the last byte before `end_lsn`.
    pub(super) async fn find_last_block(&self, record: &ArchiveRecord, end_lsn: Lsn) -> Result<IndexEntry> {
        Ok(self.find_blocks(record, Target::Lsn(Lsn(end_lsn.0 - 1))).await?.swap_remove(0))
    }

    /// Reads all WAL after the record boundary `lsn`.
    pub(super) async fn verify_wal(&self, record: &ArchiveRecord, mut lsn: Lsn) -> Result<()> {
        while lsn < record.end.get_lsn() {
            lsn = self.read_wal(record, lsn).await?.last().expect("a read returns a batch").get_end_lsn();
        }
        Ok(())
    }

    /// Returns the last cursor that is not past `target`. The archive must end past it.
    pub async fn find_cursor(
        &self,
        record: &ArchiveRecord,
        segment_size: SegmentSize,
        target: Target,
    ) -> Result<LogCursor> {
        let block = &self.find_blocks(record, target).await?[0];
        target.find_cursor(block.start, segment_size, &self.load_frame(&block.extent).await?)
    }

    /// Returns consecutive batches from the record boundary `from`, which is before the archive's end.
    pub async fn read_wal(&self, record: &ArchiveRecord, from: Lsn) -> Result<Vec<WalBatch>> {
        let reads = self.plan_reads(record, from..from + READ_AHEAD_BYTES).await?;
        future::try_join_all(reads.into_iter().take(MAX_PARALLEL_READS).map(|read| self.run_read(read))).await
    }

    /// Covers a prefix of `range`, which starts at a record boundary before the archive's end.
    pub async fn plan_reads(&self, record: &ArchiveRecord, range: Range<Lsn>) -> Result<Vec<BlockRead>> {
        let mut blocks = self.find_blocks(record, Target::Lsn(range.start)).await?;
        blocks.retain(|block| block.start.get_lsn() < range.end);
        let are_adjacent = |left: &IndexEntry, right: &IndexEntry| {
            left.extent.object_nonce == right.extent.object_nonce
                && left.extent.byte_range.end == right.extent.byte_range.start
        };
        let plan_read = |run: &[IndexEntry]| {
            let (first, last) = (&run[0], &run[run.len() - 1]);
            let byte_range = first.extent.byte_range.start..last.extent.byte_range.end;
            BlockRead {
                extent: ArchiveExtent { byte_range, ..first.extent },
                block_lsn: first.start.get_lsn(),
                start_lsn: first.start.get_lsn().max(range.start),
                end_lsn: last.end.lsn,
            }
        };
        Ok(blocks.chunk_by(are_adjacent).flat_map(|run| run.chunks(BLOCKS_PER_READ)).map(plan_read).collect())
    }

    pub async fn run_read(&self, BlockRead { extent, block_lsn, start_lsn, end_lsn }: BlockRead) -> Result<WalBatch> {
        let bytes = self.read_frames(&extent).await?;
        if block_lsn + bytes.len() as u64 != end_lsn {
            return Err(Error::corruption(format!("archived blocks at {block_lsn} do not end at {end_lsn}")));
        }
        Ok(WalBatch { start_lsn, bytes: bytes.slice((start_lsn - block_lsn) as usize..) })
    }

    /// Returns the commits of `xid` in the WAL that is not deleted, oldest first. It reads each level in parallel.
    pub async fn find_commits(
        &self,
        record: &ArchiveRecord,
        segment_size: SegmentSize,
        xid: Xid,
    ) -> Result<Vec<CommitLocation>> {
        let mut entries = self.load_root(record).await?.entries;
        let mut locations = Vec::new();
        while !entries.is_empty() {
            entries.retain(|entry| entry.may_commit_xid(xid) && check_retained(record, &entry.extent).is_ok());
            let load_entry =
                |entry: IndexEntry| async move { Ok::<_, Error>((self.load_frame(&entry.extent).await?, entry)) };
            let mut frames =
                stream::iter(std::mem::take(&mut entries)).map(load_entry).buffer_unordered(MAX_PARALLEL_READS);
            while let Some((contents, entry)) = frames.try_next().await? {
                match entry.level {
                    0 => {
                        locations.extend(find_commits(&mut WalScanner::new(entry.start, segment_size), &contents, xid)?)
                    }
                    level => entries.extend(decode_children(level, &contents)?),
                }
            }
        }
        locations.sort_by_key(|location| location.end.lsn);
        Ok(locations)
    }
}
