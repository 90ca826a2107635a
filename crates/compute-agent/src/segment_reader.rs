//! Assembles WAL segments from the logs of a branch and its ancestors.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use branchline_log::{Lineage, LogClient, Subscription, WalBatch};
use branchline_metadata::Metadata;
use branchline_metadata::records::{ArchiveRecord, LogRecord};
use branchline_postgres_format::WalIdentity;
use branchline_types::{BranchId, Error, ErrorKind, Lsn, PAGE_SIZE, Result};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// This many consumers can read sequentially, each with its own prefetching subscription.
const MAX_IDLE_STREAMS: usize = 4;

pub struct Segment {
    /// From the segment's start. Before `first_lsn` it holds only the page headers that PostgreSQL's reader checks.
    pub bytes: Vec<u8>,
    /// Earlier WAL of the segment was deleted, or precedes the database's first state or the masking LSN.
    pub first_lsn: Lsn,
}

struct Stream {
    branch: BranchId,
    subscription: Subscription<WalBatch>,
    last_batch: WalBatch,
}

pub struct SegmentReader {
    log: LogClient,
    metadata: Metadata,
    branch: BranchId,
    identity: WalIdentity,
    lineage: OnceCell<Lineage>,
    idle_streams: Mutex<VecDeque<Stream>>,
}

impl SegmentReader {
    pub fn new(log: LogClient, metadata: Metadata, branch: BranchId, identity: WalIdentity) -> Self {
        Self { log, metadata, branch, identity, lineage: OnceCell::new(), idle_streams: Mutex::default() }
    }

    /// Returns the logs that make up the branch's WAL, oldest first, each with the range that it contributes. The WAL of
    /// a template's descendant starts at the masking LSN.
    pub async fn get_lineage(&self) -> Result<&[(BranchId, Range<Lsn>)]> {
        Ok(self.open_lineage().await?.get_logs())
    }

    async fn open_lineage(&self) -> Result<&Lineage> {
        self.lineage.get_or_try_init(|| self.log.open_lineage(self.branch)).await
    }

    /// Reads `range`, which starts a segment. Returns `None` if the logs no longer hold any of it.
    pub async fn read_segment(&self, range: Range<Lsn>) -> Result<Option<Segment>> {
        let mut segment = Segment { bytes: vec![0; (range.end - range.start) as usize], first_lsn: range.start };
        let build_error = |_| Error::unavailable(format!("the log did not return {range:?} in {READ_TIMEOUT:?}"));
        tokio::time::timeout(READ_TIMEOUT, self.fill_segment(&mut segment, &range)).await.map_err(build_error)??;
        if segment.first_lsn >= range.end {
            return Ok(None);
        }
        let first_offset = (segment.first_lsn - range.start) as usize;
        segment.bytes[..first_offset].fill(0);
        for offset in [0, first_offset - first_offset % PAGE_SIZE].into_iter().filter(|offset| *offset < first_offset) {
            let mut header = Vec::new();
            // The timelines of successive pages must not decrease.
            WalIdentity { timeline: 1, ..self.identity }.append_page_header(
                range.start + offset as u64,
                0,
                &mut header,
            );
            segment.bytes[offset..][..header.len()].copy_from_slice(&header);
        }
        Ok(Some(segment))
    }

    async fn fill_segment(&self, segment: &mut Segment, range: &Range<Lsn>) -> Result<()> {
        let lineage = self.get_lineage().await?;
        segment.first_lsn = segment.first_lsn.max(lineage[0].1.start);
        for (branch, log_range) in lineage {
            let part = log_range.start.max(range.start)..log_range.end.min(range.end);
            if part.is_empty() {
                continue;
            }
            let Some(mut stream) = self.open_stream(*branch, &part).await? else {
                segment.first_lsn = part.end;
                continue;
            };
            if stream.last_batch.start_lsn > part.start {
                segment.first_lsn = stream.last_batch.start_lsn;
            }
            loop {
                let batch = &stream.last_batch;
                let overlap = batch.start_lsn.max(part.start)..batch.get_end_lsn().min(part.end);
                if !overlap.is_empty() {
                    let get_offsets = |base_lsn| (overlap.start - base_lsn) as usize..(overlap.end - base_lsn) as usize;
                    segment.bytes[get_offsets(range.start)].copy_from_slice(&batch.bytes[get_offsets(batch.start_lsn)]);
                }
                let end_lsn = batch.get_end_lsn();
                if end_lsn >= part.end {
                    break;
                }
                stream.last_batch = stream.subscription.receive_batch().await?;
                assert_eq!(stream.last_batch.start_lsn, end_lsn, "a subscription's batches are contiguous");
            }
            let mut idle_streams = self.idle_streams.lock();
            idle_streams.push_front(stream);
            idle_streams.truncate(MAX_IDLE_STREAMS);
        }
        Ok(())
    }

    /// Returns the LSN from which the log of `branch` is certain to hold its WAL.
    pub async fn find_retained_lsn(&self, branch: BranchId) -> Result<Lsn> {
        let archive = self.metadata.get_record::<ArchiveRecord>(&branch).await?;
        Ok(archive.map_or(Lsn::ZERO, |archive| archive.deleted_below))
    }

    /// Returns a stream at or before the first retained byte of `range`, or `None` if no byte is retained.
    async fn open_stream(&self, branch: BranchId, range: &Range<Lsn>) -> Result<Option<Stream>> {
        {
            let mut idle_streams = self.idle_streams.lock();
            let continues_at_range = |Stream { branch: stream_branch, last_batch, .. }: &Stream| {
                *stream_branch == branch && (last_batch.start_lsn..=last_batch.get_end_lsn()).contains(&range.start)
            };
            if let Some(index) = idle_streams.iter().position(continues_at_range) {
                return Ok(idle_streams.remove(index));
            }
        }
        let mut lsn = range.start.max(self.metadata.get_required::<LogRecord>(&branch).await?.start.lsn);
        let lineage = self.open_lineage().await?;
        while lsn < range.end {
            match lineage.resolve_lsn(branch, lsn).await {
                Ok(boundary) => {
                    let subscription = lineage.subscribe_wal(branch, boundary.lsn)?;
                    let last_batch = WalBatch { start_lsn: boundary.lsn, bytes: Default::default() };
                    return Ok(Some(Stream { branch, subscription, last_batch }));
                }
                Err(error) if error.kind == ErrorKind::Refused => {
                    lsn =
                        Some(self.find_retained_lsn(branch).await?).filter(|retained| *retained > lsn).ok_or(error)?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }
}
