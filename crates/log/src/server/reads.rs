//! Requests of readers and recoverers. They block on the disk, and never wait for WAL.

use std::ops::Range;

use branchline_metadata::records::LogCursor;
use branchline_postgres_format::{SegmentSize, Xid};
use branchline_types::{Error, Lsn, Result};

use super::connection::check_chunk;
use super::journal::Origin;
use super::store::{Branch, Store};
use crate::batch::RecordBatch;
use crate::clock::BootTime;
use crate::payload::{Encoding, Payload};
use crate::protocol::messages::{Chunk, ReplicaAddress, ReplicaStatus};
use crate::request::{Fetch, Fetched, Scan};
use crate::routing::{RecordRouter, RoutedRecords};
use crate::scan::{CommitLocation, Target, WalScanner, find_commits};

/// A reply covers about this much WAL.
pub const TARGET_REPLY_BYTES: u64 = 2 << 20;
/// A record that would make a reply longer than this is sent in parts.
const MAX_REPLY_BYTES: u64 = 8 << 20;
/// Records that many shards need are copied for each. Beyond this size, the client gets the WAL and routes it.
const MAX_ROUTED_BYTES: usize = 12 << 20;

fn limit_range(from: Lsn, end: Lsn) -> Range<Lsn> {
    from..end.min(Lsn(from.0.saturating_add(TARGET_REPLY_BYTES)))
}

pub struct ReplicaReader<'a> {
    pub branch: &'a Branch,
    pub address: &'a ReplicaAddress,
}

impl ReplicaReader<'_> {
    pub fn get_status(&self) -> ReplicaStatus {
        self.branch.replicas.lock().get_status(self.address, BootTime::now())
    }

    pub fn read_chunks(&self, from: Lsn) -> Result<Vec<Chunk>> {
        self.branch.read_chunks(self.address, limit_range(from, Lsn::MAX))
    }

    pub fn write_chunks(&self, store: &Store, chunks: &[Chunk]) -> Result<ReplicaStatus> {
        chunks.iter().try_for_each(check_chunk)?;
        let chunks: Vec<_> = chunks.iter().map(|chunk| (self.address.epoch, chunk)).collect();
        store.store_chunks(&chunks, Origin::Recoverer)?;
        self.branch.wake_readers();
        Ok(self.get_status())
    }

    /// Returns the first indexed record boundary at least `byte_count` after `from`, or `limit` if that is less.
    pub fn find_boundary(&self, from: Lsn, byte_count: u64, limit: Lsn) -> Lsn {
        let replica = self.branch.lock_replica(self.address);
        let (_, boundary) = replica.bracket_cursors(|cursor| cursor.get_lsn() >= from + byte_count);
        boundary.map_or(limit, |cursor| cursor.get_lsn().min(limit))
    }

    pub fn fetch_wal(&self, fetch: &Fetch, encoding: Encoding) -> Result<Fetched> {
        let from = fetch.from;
        let readable_lsn = self.branch.lock_replica(self.address).get_readable_lsn(fetch.end);
        if readable_lsn <= from {
            return Err(Error::not_found(format!("the replica ends at {readable_lsn}, before from={from}")));
        }
        let boundary = self.find_boundary(from, TARGET_REPLY_BYTES, readable_lsn);
        let ends_at_boundary = boundary - from <= MAX_REPLY_BYTES;
        if ends_at_boundary
            && !fetch.shards.is_empty()
            && let Some(records) = self.route_records(fetch, boundary, encoding)?
        {
            return Ok(Fetched::Records(records));
        }
        let range = if ends_at_boundary { from..boundary } else { limit_range(from, boundary) };
        let bytes = Payload::encode_bytes(self.branch.read_wal(self.address, range)?.bytes, encoding);
        Ok(Fetched::Wal { bytes, ends_at_boundary })
    }

    fn load_batch(&self, range: Range<Lsn>, segment_size: SegmentSize) -> Result<RecordBatch> {
        let decode_wal = || RecordBatch::decode_wal(&self.branch.read_wal(self.address, range.clone())?, segment_size);
        self.branch.decoded.load_batch(range.clone(), decode_wal)
    }

    /// Returns the range that the successor of `fetch` will decode, if the replica already has all of it.
    pub fn find_next_range(&self, fetch: &Fetch) -> Option<Range<Lsn>> {
        let readable_lsn = self.branch.lock_replica(self.address).get_readable_lsn(fetch.end);
        if fetch.shards.is_empty() || readable_lsn.0.saturating_sub(fetch.from.0) <= 2 * TARGET_REPLY_BYTES {
            return None;
        }
        let start = self.find_boundary(fetch.from, TARGET_REPLY_BYTES, readable_lsn);
        let end = self.find_boundary(start, TARGET_REPLY_BYTES, readable_lsn);
        (end < readable_lsn && end - start <= MAX_REPLY_BYTES).then_some(start..end)
    }

    pub fn decode_ahead(&self, range: Range<Lsn>, segment_size: SegmentSize) {
        // The fetch of `range` reports a failure.
        drop(self.load_batch(range, segment_size));
    }

    /// Returns `None` if the batches would reach `MAX_ROUTED_BYTES`.
    fn route_records(&self, fetch: &Fetch, boundary: Lsn, encoding: Encoding) -> Result<Option<RoutedRecords>> {
        let mut router = RecordRouter::new(&fetch.shards, MAX_ROUTED_BYTES);
        let mut lsn = fetch.from;
        while lsn < boundary {
            let batch = self.load_batch(lsn..boundary, fetch.segment_size)?;
            router.route_records(&batch, lsn)?;
            lsn = batch.end_lsn;
        }
        Ok((!router.is_full()).then(|| router.build_batches(encoding)))
    }

    fn get_scan_end(&self, scan: &Scan) -> Result<Lsn> {
        let end = self.branch.lock_replica(self.address).get_readable_lsn(scan.end).max(scan.start.get_lsn());
        match scan.end {
            Some(expected) if end < expected => {
                Err(Error::not_found(format!("the replica ends at {end}, before {expected}")))
            }
            _ => Ok(end),
        }
    }

    pub fn find_cursor(&self, scan: Scan, target: Target) -> Result<Option<LogCursor>> {
        let end = self.get_scan_end(&scan)?;
        let is_past = |cursor: &LogCursor| cursor.get_lsn() > end || target.is_before(&cursor.position);
        let (before, after) = self.branch.lock_replica(self.address).bracket_cursors(is_past);
        let start = scan.start.select_later(before.unwrap_or_default());
        let end = after.map_or(end, |cursor| cursor.get_lsn().min(end)).max(start.get_lsn());
        let wal = self.branch.read_wal(self.address, start.get_lsn()..end)?;
        let found = target.find_cursor(start, scan.segment_size, &wal.bytes)?;
        Ok((found.get_lsn() < end).then_some(found))
    }

    pub fn find_commits(&self, scan: Scan, xid: Xid) -> Result<Vec<CommitLocation>> {
        let end = self.get_scan_end(&scan)?;
        let mut scanner = WalScanner::new(scan.start, scan.segment_size);
        let mut lsn = scan.start.get_lsn();
        let mut locations = Vec::new();
        while lsn < end {
            let wal = self.branch.read_wal(self.address, limit_range(lsn, end))?;
            locations.extend(find_commits(&mut scanner, &wal.bytes, xid)?);
            lsn = wal.get_end_lsn();
        }
        Ok(locations)
    }
}
