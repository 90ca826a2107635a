//! Reads the retained WAL of an archive in bounded steps, and restores damaged objects from the bucket's earlier versions.

use std::sync::Arc;

use branchline_metadata::Metadata;
use branchline_metadata::records::{ArchiveExtent, ArchiveRecord, LogCursor};
use branchline_objects::read_object_version;
use branchline_rpc::calls::scrub::{DamageReport, ScrubReport};
use branchline_types::{BranchId, Error, ErrorKind, LogPosition, Lsn, Result};
use futures::future::try_join_all;
use object_store::{ObjectStore, ObjectStoreExt};

use super::reader::decode_children;
use super::{Archive, EARLIER_ROOT_LEVEL, IndexEntry, Root};

const MAX_OBJECTS_PER_STEP: usize = 16;

/// Verifies up to one index node's WAL from `from`, and the nodes above it. The report's cursor is the next `from`.
pub async fn scrub_archive(
    metadata: &Metadata,
    objects: &Arc<dyn ObjectStore>,
    branch: BranchId,
    from: Lsn,
    should_repair: bool,
) -> Result<ScrubReport<Lsn>> {
    let mut report = ScrubReport::default();
    let record = metadata.get_record::<ArchiveRecord>(&branch).await?;
    let Some(record) = record.filter(|record| from < record.end.get_lsn()) else { return Ok(report) };
    let archive = Archive { branch, metadata: metadata.clone(), objects: objects.clone(), cache: Arc::default() };
    let from = from.max(record.deleted_below);
    let start = LogPosition { lsn: from, ..LogPosition::default() };
    let mut node = (EARLIER_ROOT_LEVEL, record.root.clone(), start, record.end.position);
    let blocks = loop {
        let (level, extent, start, end) = node;
        report.damages.extend(archive.scrub_extent(&extent, start, end, should_repair).await?);
        if report.damages.iter().any(|damage| !damage.is_repaired) {
            return Ok(ScrubReport { cursor: Some(end.lsn), ..report });
        }
        let mut entries = decode_children(level, &archive.load_frame(&extent).await?)?;
        entries.retain(|entry| entry.end.lsn > from);
        match entries.first() {
            Some(entry) if entry.level > 0 => {
                node = (entry.level, entry.extent.clone(), entry.start.position, entry.end)
            }
            _ => break entries,
        }
    };
    let mut checks = Vec::new();
    for run in
        blocks.chunk_by(|left, right| left.extent.object_nonce == right.extent.object_nonce).take(MAX_OBJECTS_PER_STEP)
    {
        let (first, last, archive) = (&run[0], &run[run.len() - 1], &archive);
        let byte_range = first.extent.byte_range.start..last.extent.byte_range.end;
        report.byte_count += byte_range.end - byte_range.start;
        report.cursor = Some(last.end.lsn);
        let extent = ArchiveExtent { byte_range, ..first.extent };
        checks.push(async move { archive.scrub_extent(&extent, first.start.position, last.end, should_repair).await });
    }
    report.damages.extend(try_join_all(checks).await?.into_iter().flatten());
    Ok(report)
}

impl Archive {
    /// Returns the root to which the next object adds its blocks. If the stored one is damaged, the result refers to it,
    /// so only reads of the earlier WAL fail, and only until the object is restored.
    pub async fn load_root_for_append(&self, record: &ArchiveRecord, log_start: LogPosition) -> Result<Root> {
        let error = match self.load_root(record).await {
            Ok(root) => return Ok(root),
            Err(error) => error,
        };
        match self.verify_extent(&record.root).await {
            Err(error) if error.kind == ErrorKind::Corruption => {
                tracing::error!(branch = %self.branch, %error, "the index of the archived WAL is damaged");
                let entry = IndexEntry {
                    level: EARLIER_ROOT_LEVEL,
                    start: LogCursor { position: log_start, ..LogCursor::default() },
                    end: record.end.position,
                    xids: Some(0..=u64::MAX),
                    extent: record.root.clone(),
                };
                Ok(Root { entries: vec![entry], reference_xid: None })
            }
            _ => Err(error),
        }
    }

    async fn verify_extent(&self, extent: &ArchiveExtent) -> Result<()> {
        let Err(error) = self.read_frames(extent).await else { return Ok(()) };
        // A range beyond the object's end fails like a request that is worth a retry.
        let path = self.get_path(extent);
        match self.objects.head(&path).await {
            Ok(object) if object.size < extent.byte_range.end => {
                Err(Error::corruption(format!("archive object {path} has only {} bytes", object.size)))
            }
            _ => Err(error),
        }
    }

    /// `extent` holds or indexes the WAL from `start` to `end`.
    async fn scrub_extent(
        &self,
        extent: &ArchiveExtent,
        start: LogPosition,
        end: LogPosition,
        should_repair: bool,
    ) -> Result<Option<DamageReport>> {
        let message = match self.verify_extent(extent).await {
            Err(error) if error.kind == ErrorKind::Corruption => error.message,
            result => return result.map(|()| None),
        };
        let mut damage = DamageReport { start, end, message, ..DamageReport::default() };
        if should_repair {
            damage.record_repair(self.restore_earlier_version(extent).await);
        }
        Ok(Some(damage))
    }

    /// A name has only one content, so any version whose frames are intact is right.
    async fn restore_earlier_version(&self, extent: &ArchiveExtent) -> Result<()> {
        let mut version_index = 0;
        while let Some(bytes) = read_object_version(&*self.objects, &self.get_path(extent), version_index).await? {
            let frames = bytes.clone();
            let decode_frames = move || Ok(zstd::stream::copy_decode(&frames[..], std::io::sink())?);
            if bytes.len() as u64 >= extent.byte_range.end && crate::run_blocking(decode_frames).await.is_ok() {
                return self.put_object(extent, bytes).await;
            }
            version_index += 1;
        }
        Err(Error::corruption("the bucket has no intact version"))
    }
}
