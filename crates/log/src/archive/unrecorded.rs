//! Finds the archive objects that a restored metadata backup does not refer to.

use branchline_metadata::records::{ArchiveExtent, ArchiveRecord, LogCursor, LogRecord, WriterTag};
use branchline_objects::{ReadPriority, read_object};
use branchline_postgres_format::SegmentSize;
use branchline_types::{Error, Lsn, Result};
use futures::TryStreamExt;
use object_store::ObjectMeta;
use object_store::path::Path;

use super::{Archive, Root, SourceEpoch};
use crate::protocol::messages::Chunk;
use crate::scan::Target;

/// Returns the extent of the whole object.
fn parse_extent(object: &ObjectMeta) -> Option<ArchiveExtent> {
    let (end, nonce) = object.location.filename()?.split_once('-')?;
    let (object_end, object_nonce) = (Lsn(u64::from_str_radix(end, 16).ok()?), u64::from_str_radix(nonce, 16).ok()?);
    Some(ArchiveExtent { object_end, object_nonce, byte_range: 0..object.size })
}

fn find_last_frame_offset(bytes: &[u8]) -> Result<u64> {
    let mut offset = 0;
    loop {
        let frame_size = zstd::zstd_safe::find_frame_compressed_size(&bytes[offset..])
            .map_err(|_| Error::corruption(format!("an archive object has no zstd frame at offset={offset}")))?;
        if offset + frame_size == bytes.len() {
            return Ok(offset as u64);
        }
        offset += frame_size;
    }
}

impl Archive {
    /// Returns the objects that end after `lsn`, in the order of their ends. Only committed WAL is ever uploaded.
    pub async fn list_objects_after(&self, lsn: Lsn) -> Result<Vec<ArchiveExtent>> {
        let offset = Path::from(format!("{}/{:016x}", self.get_prefix(), lsn.0 + 1));
        let listing = self.objects.list_with_offset(Some(&self.get_prefix()), &offset);
        let objects: Vec<_> = listing.try_collect().await.map_err(Error::unavailable)?;
        let mut extents: Vec<_> = objects.iter().filter_map(parse_extent).collect();
        extents.sort_by_key(|extent| extent.object_end);
        Ok(extents)
    }

    /// Returns the longest readable archive that agrees with the closed epochs of `log`, and ends after `min_lsn`.
    pub async fn find_continuation(
        &self,
        log: &LogRecord,
        current: Option<&ArchiveRecord>,
        min_lsn: Lsn,
    ) -> Result<Option<ArchiveRecord>> {
        for object in self.list_objects_after(min_lsn).await?.into_iter().rev() {
            let path = self.get_path(&object);
            match self.build_continuation(log, current, object).await.map_err(Error::make_unreadable_retryable) {
                Err(error) if !error.is_retryable() => tracing::warn!(%path, %error, "skipping an archive object"),
                result => return result.map(Some),
            }
        }
        Ok(None)
    }

    /// Tells whether `chunk`, which holds the byte at the end of `record`, has other bytes before it than the archive.
    pub async fn contradicts_chunk(&self, record: &ArchiveRecord, chunk: &Chunk) -> Result<bool> {
        let end_lsn = record.end.get_lsn();
        if chunk.start_lsn >= end_lsn {
            return Ok(false);
        }
        let last_wal = self.load_frame(&self.find_last_block(record, end_lsn).await?.extent).await?;
        let chunk_bytes = &chunk.bytes[..(end_lsn - chunk.start_lsn) as usize];
        Ok(chunk_bytes.iter().rev().zip(last_wal.iter().rev()).any(|(left, right)| left != right))
    }

    /// Returns `None` if an earlier release wrote the object of `root`, or if it is lost, which must not stop the branch.
    pub async fn load_source_epoch(&self, root: &ArchiveExtent) -> Result<Option<SourceEpoch>> {
        match self.load_frame(root).await.map_err(Error::make_unreadable_retryable) {
            Ok(contents) => Ok(postcard::from_bytes::<(u8, Root, SourceEpoch)>(&contents).ok().map(|frame| frame.2)),
            Err(error) if error.is_retryable() => Err(error),
            Err(_) => Ok(None),
        }
    }

    /// Tells whether one of `objects` has another writer's WAL than the closed epochs of `log`. A replaced writer never
    /// continues, so the last object within each epoch decides.
    pub async fn contradicts_writers(&self, log: &LogRecord, objects: &[ArchiveExtent]) -> Result<bool> {
        for epoch in &log.epochs {
            let end_lsn = epoch.end.unwrap_or(epoch.start).get_lsn();
            let last_object = objects.iter().rfind(|object| object.object_end <= end_lsn);
            let Some(object) = last_object.filter(|object| object.object_end > epoch.start.get_lsn()) else { continue };
            let source = match self.find_root_extent(object).await {
                Err(error) if !error.is_retryable() => None,
                root => self.load_source_epoch(&root?).await?,
            };
            if source.is_some_and(|source| source.writer != WriterTag::from_nonce(epoch.nonce)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn find_root_extent(&self, object: &ArchiveExtent) -> Result<ArchiveExtent> {
        let result = read_object(&*self.objects, &self.get_path(object), None, ReadPriority::Foreground).await;
        // A retry repeats the listing, so it does not see an object that has been deleted.
        let bytes = result.map_err(|error| Error::unavailable(error.make_unreadable_retryable()))?;
        let root_offset = find_last_frame_offset(&bytes)?;
        Ok(ArchiveExtent { byte_range: root_offset..object.byte_range.end, ..*object })
    }

    async fn build_continuation(
        &self,
        log: &LogRecord,
        current: Option<&ArchiveRecord>,
        object: ArchiveExtent,
    ) -> Result<ArchiveRecord> {
        let segment_size = SegmentSize::new(log.wal_segment_bytes)?;
        let root = self.find_root_extent(&object).await?;
        let deleted_below = current.map_or(Lsn::ZERO, |current| current.deleted_below);
        let mut record = ArchiveRecord { branch: self.branch, end: LogCursor::default(), root, deleted_below };
        let last_block = self.find_last_block(&record, object.object_end).await?;
        let last_wal = self.load_frame(&last_block.extent).await?;
        record.end = Target::Lsn(object.object_end).find_cursor(last_block.start, segment_size, &last_wal)?;

        // An upload can have overlapped an earlier forced recovery, which discarded its WAL.
        let mut log_end = log.get_closed_cursor();
        if log_end.get_lsn() > object.object_end {
            log_end = current.map(|current| current.end).unwrap_or_default();
            if !log.incarnation.is_first()
                && (log_end.get_lsn()..object.object_end).contains(&log.incarnation.start_lsn)
            {
                return Err(Error::corruption("it may hold WAL that a forced recovery has discarded"));
            }
        }
        if log_end.get_lsn() > log.start.lsn {
            let cursor = self.find_cursor(&record, segment_size, Target::Lsn(log_end.get_lsn())).await?;
            if (cursor.get_lsn(), cursor.last_completion) != (log_end.get_lsn(), log_end.last_completion) {
                return Err(Error::corruption(format!("it has {cursor:?} where the log has {log_end:?}")));
            }
        }
        // An archiver that loses a race deletes its objects, so every block that `current` lacks is read.
        let mut common_lsn = current.map_or(log.start.lsn, |current| current.end.get_lsn());
        while let Some(current) = current.filter(|_| common_lsn > deleted_below.max(log.start.lsn)) {
            let block = self.find_last_block(&record, common_lsn).await?;
            if block.extent == self.find_last_block(current, common_lsn).await?.extent {
                break;
            }
            common_lsn = block.start.get_lsn();
        }
        self.verify_wal(&record, common_lsn).await?;
        Ok(record)
    }
}
