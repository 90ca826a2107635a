//! Encodes one archive object.

use std::ops::RangeInclusive;

use branchline_metadata::records::{ArchiveExtent, LogCursor};
use branchline_postgres_format::{SegmentSize, widen_xid};
use branchline_types::{Error, Lsn, Result};
use bytes::Bytes;

use super::{FORMAT_VERSION, INDEX_FANOUT, IndexEntry, Root, SourceEpoch};
use crate::scan::{WalScanner, visit_committed_xids};

const COMPRESSION_LEVEL: i32 = 1;
/// Leaves space for transactions that are older than the first one to commit.
const FIRST_REFERENCE_XID: u64 = 1 << 33;

pub struct ArchiveObject {
    pub bytes: Bytes,
    pub root: Root,
    pub root_extent: ArchiveExtent,
    pub end: LogCursor,
}

pub struct ObjectBuilder {
    root: Root,
    scanner: WalScanner,
    end_lsn: Lsn,
    nonce: u64,
    bytes: Vec<u8>,
}

/// WAL from one record boundary to another, with its zstd frame.
pub struct Block {
    wal: Bytes,
    frame: Vec<u8>,
}

impl Block {
    pub fn compress_wal(wal: Bytes) -> Result<Self> {
        Ok(Self { frame: compress_frame(&wal)?, wal })
    }
}

fn compress_frame(contents: &[u8]) -> Result<Vec<u8>> {
    let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
    compressor.include_checksum(true)?;
    Ok(compressor.compress(contents)?)
}

fn merge_ranges(left: Option<RangeInclusive<u64>>, right: RangeInclusive<u64>) -> Option<RangeInclusive<u64>> {
    Some(left.map_or(right.clone(), |left| *left.start().min(right.start())..=*left.end().max(right.end())))
}

impl ObjectBuilder {
    /// `root` indexes the archive up to `start`. The blocks that follow must end at `end_lsn`.
    pub fn new(root: Root, start: LogCursor, end_lsn: Lsn, segment_size: SegmentSize) -> Self {
        let scanner = WalScanner::new(start, segment_size);
        Self { root, scanner, end_lsn, nonce: rand::random(), bytes: Vec::new() }
    }

    fn append_frame(&mut self, frame: &[u8]) -> ArchiveExtent {
        let start = self.bytes.len() as u64;
        self.bytes.extend_from_slice(frame);
        ArchiveExtent { object_end: self.end_lsn, object_nonce: self.nonce, byte_range: start..self.bytes.len() as u64 }
    }

    fn write_frame(&mut self, contents: &[u8]) -> Result<ArchiveExtent> {
        Ok(self.append_frame(&compress_frame(contents)?))
    }

    /// Checks every record, so that the archive never replaces a good replica with bad bytes.
    pub fn add_block(&mut self, Block { wal, frame }: Block) -> Result<()> {
        let start = self.scanner.get_cursor();
        let mut xids = None;
        let reference_xid = &mut self.root.reference_xid;
        self.scanner.scan_bytes(&wal, |record, _, _| {
            visit_committed_xids(record, |xid| {
                let wide_xid = widen_xid(xid, reference_xid.unwrap_or(FIRST_REFERENCE_XID));
                *reference_xid = Some(wide_xid);
                xids = merge_ranges(xids.take(), wide_xid..=wide_xid);
            })
        })?;
        let end = self.scanner.get_cursor().position;
        if end.lsn != start.get_lsn() + wal.len() as u64 {
            return Err(Error::corruption(format!(
                "the block at {} does not end with a whole record",
                start.get_lsn()
            )));
        }
        let extent = self.append_frame(&frame);
        self.root.entries.push(IndexEntry { level: 0, start, end, xids, extent });
        self.write_full_nodes()
    }

    fn write_full_nodes(&mut self) -> Result<()> {
        while let Some([first, .., last]) = self.root.entries.last_chunk::<INDEX_FANOUT>()
            && first.level == last.level
        {
            let level = first.level + 1;
            let start = first.start;
            let end = last.end;
            let children = self.root.entries.split_off(self.root.entries.len() - INDEX_FANOUT);
            let extent = self.write_frame(&postcard::to_stdvec(&children).map_err(Error::internal)?)?;
            let xids = children.into_iter().filter_map(|child| child.xids).fold(None, merge_ranges);
            self.root.entries.push(IndexEntry { level, start, end, xids, extent });
        }
        Ok(())
    }

    pub fn finish_object(mut self, source: SourceEpoch) -> Result<ArchiveObject> {
        let end = self.scanner.get_cursor();
        assert_eq!(end.get_lsn(), self.end_lsn, "the blocks do not end at end_lsn");
        let root_extent =
            self.write_frame(&postcard::to_stdvec(&(FORMAT_VERSION, &self.root, source)).map_err(Error::internal)?)?;
        Ok(ArchiveObject { bytes: self.bytes.into(), root: self.root, root_extent, end })
    }
}
