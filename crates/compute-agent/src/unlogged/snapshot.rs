//! Unlogged relations across a clean stop.
//!
//! Their files are uploaded to `unlogged/` under the branch's prefix, and a JSON [`Snapshot`] that lists them becomes
//! the log's last record. It applies to a start of the same branch right after that record, or after starts that were
//! interrupted before their first transaction. Every other start corresponds to a crash or a point-in-time recovery, after
//! which stock PostgreSQL also empties unlogged relations.

use std::io::IoSlice;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_compute_shared::{DiskReserve, LocalFile, compute_page_checksum};
use branchline_metadata::records::LogRecord;
use branchline_node::NodeContext;
use branchline_objects::{ReadPriority, read_object};
use branchline_page_protocol::StartState;
use branchline_postgres_format::{
    ControlFile, Page, Record, RelationPath, ResourceManager, SegmentSize, WalDecoder, compute_crc32c,
};
use branchline_types::{BranchId, Error, ErrorKind, LogPosition, Lsn, PAGE_SIZE, Result, ResultExt, Timestamp};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use object_store::buffered::BufWriter;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;

use super::files::UnloggedFiles;
use crate::blocking::run_blocking;
use crate::cluster_client::ClusterClient;

/// The versioned small file that holds the snapshot. It is never written to a data directory.
pub const SNAPSHOT_PATH: &str = "branchline/unlogged-v1.json";
const TRANSFER_CONCURRENCY: usize = 8;
const CHUNK_PAGE_COUNT: usize = 128;
/// Each request must finish within the object store's request timeout, also on a slow link, and is buffered whole.
const RANGE_BYTES: u64 = 2 << 20;
/// Smaller files share objects, because a request costs more than their bytes, and each table has several.
const MAX_PACKED_FILE_BLOCKS: u32 = 16;
const MAX_PACK_BLOCKS: u32 = (RANGE_BYTES / PAGE_SIZE as u64) as u32;
const RANGE_CONCURRENCY: usize = 2;
const MAX_RANGE_ATTEMPT_COUNT: usize = 5;
const FORMAT_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A snapshot counts as damaged after this many downloads in a row have shown it.
const MAX_DOWNLOAD_COUNT: usize = 3;
/// An object counts as lost once it has been missing or unreadable for this long. A store can be wrong about that for a while.
const MISSING_OBJECT_TIMEOUT: Duration = Duration::from_secs(300);
/// A start logs less than this before its first transaction.
const MAX_INTERRUPTED_START_BYTES: u64 = 64 << 20;

type Objects = Arc<dyn ObjectStore>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct FileDigest {
    block_count: u32,
    /// Chains the checksums of the pages.
    crc: u32,
}

impl FileDigest {
    fn add_pages(mut self, pages: &[Page]) -> Self {
        for page in pages {
            self.block_count += 1;
            self.crc =
                compute_crc32c([self.crc.into(), compute_page_checksum(page)].map(u64::to_le_bytes).as_flattened());
        }
        self
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    branch: BranchId,
    /// The end of the shutdown checkpoint. It makes the objects' names unique.
    shutdown_lsn: Lsn,
    /// The end of the record before the one that holds this snapshot.
    preceding_lsn: Lsn,
    files: Vec<String>,
    /// One for each of `files`. Release 0.1.0 stored none.
    #[serde(default)]
    digests: Vec<FileDigest>,
    /// The first `files` are concatenated in objects, which have these numbers of them. Each further file has its own object.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pack_lengths: Vec<usize>,
    /// See [`ControlFile::unlogged_lsn`]. Release 0.1.0 did not store it.
    #[serde(default = "get_unlogged_lsn_bound")]
    unlogged_lsn: Lsn,
    /// The log's commit time, in the copy that a start logs. The time barrier that precedes its first client raises it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    start_commit_time: Option<Timestamp>,
}

/// A counter needs 22 years to get here, at 100,000 index changes per second.
fn get_unlogged_lsn_bound() -> Lsn {
    Lsn(1 << 46)
}

fn get_prefix(branch: BranchId) -> String {
    format!("{}/unlogged", branch.get_object_prefix())
}

/// The store can be wrong for a while about a missing or unreadable object. Returns `NotFound` only if `read` has given
/// nothing else for `MISSING_OBJECT_TIMEOUT`.
async fn wait_for_object<T, F: Future<Output = Result<T>>>(read: impl Fn() -> F) -> Result<T> {
    let mut first_failure_time = None;
    loop {
        match read().await {
            Err(error)
                if error.kind == ErrorKind::NotFound
                    && first_failure_time.get_or_insert_with(Instant::now).elapsed() <= MISSING_OBJECT_TIMEOUT =>
            {
                tracing::warn!(%error, "the start waits up to {MISSING_OBJECT_TIMEOUT:?} for the unlogged relations");
            }
            result => return result,
        }
        crate::start_progress::report_start_progress();
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

fn convert_lost_object(error: Error) -> Error {
    if error.kind == ErrorKind::Corruption { Error::not_found(error.message) } else { error }
}

/// Repeats a failed request, because its error makes the whole download start again.
async fn read_range(objects: &Objects, path: &Path, range: Range<u64>) -> Result<Bytes> {
    let read_once = || read_object(&**objects, path, Some(range.clone()), ReadPriority::Foreground);
    for _ in 1..MAX_RANGE_ATTEMPT_COUNT {
        match read_once().await {
            Err(error) if error.is_retryable() => tokio::time::sleep(RETRY_DELAY).await,
            result => return result.map_err(convert_lost_object),
        }
    }
    read_once().await.map_err(convert_lost_object)
}

async fn read_size(objects: &Objects, path: &Path) -> Result<u64> {
    match objects.head(path).await {
        Ok(object) => Ok(object.size),
        Err(error) => {
            let first_byte = read_object(&**objects, path, Some(0..1), ReadPriority::Foreground).await;
            Err(first_byte.map_or_else(convert_lost_object, |_| Error::unavailable(error)))
        }
    }
}

/// Returns the size and the chunks of an object. Both give `NotFound` if it stays missing or unreadable.
async fn open_object(objects: &Objects, path: &Path) -> Result<(u64, impl Stream<Item = Result<Bytes>> + Unpin)> {
    let byte_count = wait_for_object(|| read_size(objects, path)).await?;
    let starts = futures::stream::iter((0..byte_count).step_by(RANGE_BYTES as usize));
    let read_chunk =
        move |start| wait_for_object(move || read_range(objects, path, start..byte_count.min(start + RANGE_BYTES)));
    Ok((byte_count, starts.map(read_chunk).buffered(RANGE_CONCURRENCY)))
}

/// `paths` have their block counts. Only a failure of the object store is `Unavailable`.
async fn upload_object(
    mut object: BufWriter,
    files: &UnloggedFiles,
    paths: &[(RelationPath, u32)],
) -> Result<Vec<FileDigest>> {
    let mut digests = Vec::new();
    for &(path, block_count) in paths {
        let mut digest = FileDigest::default();
        for blocks in Vec::from_iter(0..block_count).chunks(CHUNK_PAGE_COUNT) {
            let (files, blocks) = (files.clone(), blocks.to_vec());
            let pages = run_blocking(move || files.read_pages(path, &blocks)).await.map_err(Error::internal)?;
            digest = digest.add_pages(&pages);
            object.write_all(pages.as_flattened()).await.map_err(Error::unavailable)?;
        }
        digests.push(digest);
    }
    object.shutdown().await.map_err(Error::unavailable)?;
    Ok(digests)
}

/// `block_counts` must ascend.
fn plan_packs(block_counts: impl Iterator<Item = u32>) -> Vec<usize> {
    let (mut pack_lengths, mut pack_blocks) = (Vec::new(), 0);
    for block_count in block_counts.take_while(|count| *count <= MAX_PACKED_FILE_BLOCKS) {
        pack_blocks += block_count;
        match pack_lengths.last_mut().filter(|_| pack_blocks <= MAX_PACK_BLOCKS) {
            Some(length) => *length += 1,
            None => {
                pack_lengths.push(1);
                pack_blocks = block_count;
            }
        }
    }
    pack_lengths
}

impl Snapshot {
    /// Returns the indexes of the files in each object.
    fn list_objects(&self) -> Vec<Range<usize>> {
        let lengths = self.pack_lengths.iter().copied().chain(std::iter::repeat(1));
        let ranges = lengths.scan(0, |end, length| Some(std::mem::replace(end, *end + length)..*end));
        ranges.take_while(|indexes| indexes.end <= self.files.len()).collect()
    }

    fn get_object_path(&self, indexes: &Range<usize>) -> Path {
        let (first_file, suffix) = (&self.files[indexes.start], if indexes.len() > 1 { ".pack" } else { "" });
        Path::from(format!("{}/{:016x}/{first_file}{suffix}", get_prefix(self.branch), self.shutdown_lsn.0))
    }

    /// Uploads the unlogged relations of a cleanly stopped server. Returns `None` if it has none.
    ///
    /// `files` are the only copy, so a failed upload is repeated for as long as `is_needed` returns true.
    pub async fn upload_files(
        context: &NodeContext,
        files: &UnloggedFiles,
        (control, shutdown_lsn): (&ControlFile, Lsn),
        is_needed: impl Fn() -> bool,
    ) -> Result<Option<Self>> {
        let listed_files = files.clone();
        let mut paths = run_blocking(move || {
            let add_size = |path| Ok((path, listed_files.count_blocks(path)?.unwrap_or(0)));
            listed_files.list_paths()?.into_iter().map(add_size).collect::<Result<Vec<_>>>()
        })
        .await?;
        if paths.is_empty() {
            return Ok(None);
        }
        paths.sort_by_key(|(_, block_count)| *block_count);
        // Release 0.2.0 reads no packs.
        let can_pack = tokio::time::timeout(FORMAT_TIMEOUT, context.metadata.is_latest_format_in_force()).await;
        let mut snapshot = Self {
            branch: files.shared.get_routing()?.branch,
            shutdown_lsn,
            preceding_lsn: shutdown_lsn,
            files: paths.iter().map(|(path, _)| path.to_string()).collect(),
            digests: Vec::new(),
            pack_lengths: if can_pack == Ok(Ok(true)) {
                plan_packs(paths.iter().map(|path| path.1))
            } else {
                Vec::new()
            },
            unlogged_lsn: control.unlogged_lsn,
            start_commit_time: None,
        };
        let mut digests = Vec::new();
        while digests.len() < paths.len() {
            if !is_needed() {
                return Ok(None);
            }
            let mut remaining_objects = snapshot.list_objects();
            remaining_objects.retain(|indexes| indexes.start >= digests.len());
            let upload = |indexes: Range<usize>| {
                let object = BufWriter::new(context.objects.clone(), snapshot.get_object_path(&indexes));
                upload_object(object, files, &paths[indexes])
            };
            let mut uploads = futures::stream::iter(remaining_objects).map(upload).buffered(TRANSFER_CONCURRENCY);
            while let Some(result) = uploads.next().await {
                match result {
                    Ok(object_digests) => digests.extend(object_digests),
                    Err(error) if error.is_retryable() => {
                        tracing::warn!(%error, "the stop waits until the unlogged relations can be uploaded");
                        tokio::time::sleep(RETRY_DELAY).await;
                        break;
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        snapshot.digests = digests;
        Ok(Some(snapshot))
    }

    /// Encodes the snapshot for a record that directly follows `preceding_lsn`.
    pub fn encode_after(&self, preceding_lsn: Lsn, start_commit_time: Option<Timestamp>) -> Vec<u8> {
        let snapshot = Self { preceding_lsn, start_commit_time, ..self.clone() };
        serde_json::to_vec(&snapshot).expect("a snapshot serializes as JSON")
    }

    /// Removes the snapshot from `state`. If it applies to a start of `branch` at `position`, restores its part of the
    /// control file and returns it.
    pub async fn take_from(
        cluster: &ClusterClient,
        state: &mut StartState,
        branch: BranchId,
        position: LogPosition,
    ) -> Result<Option<Self>> {
        let files = &mut state.cluster.files;
        let Some(index) = files.iter().position(|file| file.path == SNAPSHOT_PATH) else { return Ok(None) };
        let snapshot: Self = serde_json::from_slice(&files.remove(index).contents).map_err(Error::corruption)?;
        if snapshot.branch != branch
            || !snapshot.is_current(cluster, state.cluster.control.segment_size, position).await?
        {
            return Ok(None);
        }
        state.cluster.control.unlogged_lsn = snapshot.unlogged_lsn;
        Ok(Some(snapshot))
    }

    /// It reads WAL only after an interrupted start, so that an ordinary failover needs no archive.
    async fn is_current(
        &self,
        cluster: &ClusterClient,
        segment_size: SegmentSize,
        position: LogPosition,
    ) -> Result<bool> {
        if segment_size.skip_page_header(self.preceding_lsn) == position.last_record_lsn {
            return Ok(true);
        } else if self.start_commit_time.is_none() || position.lsn > self.preceding_lsn + MAX_INTERRUPTED_START_BYTES {
            return Ok(false);
        }
        // A time target on a branch without a server raises the commit time too, and then only the WAL can tell.
        if self.start_commit_time != Some(position.commit_time) {
            let record = cluster.context.metadata.get_required::<LogRecord>(&self.branch).await?;
            if position.commit_time > record.get_min_commit_time() {
                return Ok(false);
            }
        }
        let wal = cluster.log.read_wal(self.branch, self.preceding_lsn..position.lsn).await;
        let wal = match wal.map_err(Error::make_unreadable_retryable) {
            Err(error) if !error.is_retryable() => {
                tracing::warn!(%error, "the WAL of an interrupted start is unreadable, so it counts as a crash");
                return Ok(false);
            }
            wal => wal?,
        };
        let (mut decoder, mut input) = (WalDecoder::new(self.preceding_lsn, segment_size), &wal[..]);
        while let Some(Record { header, .. }) = decoder.decode_record(&mut input)? {
            // Autovacuum needs no XID to advance `relfrozenxid`, which it logs as a heap record.
            if header.xid != 0 || [ResourceManager::XACT, ResourceManager::HEAP].contains(&header.resource_manager) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns `Corruption` only if the snapshot is damaged for good. After any error, `files` are unusable.
    pub async fn download_files(&self, objects: &Objects, files: &UnloggedFiles) -> Result<()> {
        let mut download_count = 0;
        loop {
            let ranges = futures::stream::iter(self.list_objects()).map(Ok);
            let download_object = |indexes| self.download_object(objects, files, indexes);
            match ranges.try_for_each_concurrent(TRANSFER_CONCURRENCY, download_object).await {
                Err(error) if error.kind == ErrorKind::NotFound => return Err(Error::corruption(error.message)),
                Err(error) if error.kind == ErrorKind::Corruption && download_count + 1 < MAX_DOWNLOAD_COUNT => {
                    download_count += 1
                }
                result => return result,
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn download_object(&self, objects: &Objects, files: &UnloggedFiles, indexes: Range<usize>) -> Result<()> {
        let path = self.get_object_path(&indexes);
        let (byte_count, chunks) = open_object(objects, &path).await?;
        if indexes.len() == 1 {
            return self.write_file(files, indexes.start, byte_count, chunks).await.add_context(|| &path);
        }
        let get_size =
            |index| self.digests.get(index).map_or(0, |digest: &FileDigest| digest.block_count as usize * PAGE_SIZE);
        let expected_count: usize = indexes.clone().map(get_size).sum();
        if byte_count != expected_count as u64 {
            return Err(Error::corruption(format!("{path} has {byte_count} bytes, expected {expected_count}")));
        }
        let mut contents = Bytes::from(chunks.try_collect::<Vec<_>>().await?.concat());
        for index in indexes {
            let chunk = contents.split_to(get_size(index).min(contents.len()));
            let (byte_count, chunks) =
                (chunk.len() as u64, futures::stream::iter((!chunk.is_empty()).then_some(Ok(chunk))));
            self.write_file(files, index, byte_count, chunks).await.add_context(|| &path)?;
        }
        Ok(())
    }

    async fn write_file(
        &self,
        files: &UnloggedFiles,
        index: usize,
        byte_count: u64,
        mut chunks: impl Stream<Item = Result<Bytes>> + Unpin,
    ) -> Result<()> {
        let name = &self.files[index];
        let path = RelationPath::parse(name.as_bytes());
        let path = path.ok_or_else(|| Error::corruption(format!("{name:?} is not a relation file")))?;
        let output = Arc::new(files.directory.create_file(name)?);
        let mut digest = FileDigest::default();
        let mut buffer = Vec::new();
        while let Some(chunk) = chunks.try_next().await? {
            crate::start_progress::report_start_progress();
            buffer.extend_from_slice(&chunk);
            let partial_page = buffer.split_off(buffer.len() - buffer.len() % PAGE_SIZE);
            let pages = std::mem::replace(&mut buffer, partial_page);
            let shared = files.shared.clone();
            let output = output.clone();
            digest = run_blocking(move || {
                let offset = u64::from(digest.block_count) * PAGE_SIZE as u64;
                let remaining_bytes = byte_count.saturating_sub(offset);
                if !DiskReserve::Half.has_space(output.as_fd(), remaining_bytes).map_err(std::io::Error::from)? {
                    return Err(Error::unavailable("the host's disk has no space for the saved unlogged relations"));
                }
                let local_file = LocalFile::for_unlogged_relation(path);
                shared.write_local_pages(local_file, output.as_fd(), &[IoSlice::new(&pages)], offset)?;
                Ok(digest.add_pages(pages.as_chunks().0))
            })
            .await?;
        }
        let expected_digest = self.digests.get(index).unwrap_or(&digest);
        if !buffer.is_empty() || digest != *expected_digest {
            let extra_count = buffer.len();
            return Err(Error::corruption(format!(
                "{name} has {digest:?} and {extra_count} further bytes, expected {expected_digest:?}"
            )));
        }
        Ok(())
    }

    /// Deletes this snapshot's objects, and those of any earlier one that a crash left behind.
    pub async fn delete_objects(self, objects: Objects) -> Result<()> {
        let prefix = get_prefix(self.branch);
        let limit = Path::from(format!("{prefix}/{:016x}", self.shutdown_lsn.0 + 1));
        let paths = objects.list(Some(&Path::from(prefix))).map_ok(|object| object.location);
        let paths = paths.try_filter(move |path| std::future::ready(*path < limit)).boxed();
        objects.delete_stream(paths).try_collect::<Vec<_>>().await.map(drop).map_err(Error::unavailable)
    }
}
