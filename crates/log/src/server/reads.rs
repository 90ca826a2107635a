//! Requests of readers and recoverers.

use std::ops::Range;
use std::time::Instant;

use branchline_metadata::records::LogCursor;
use branchline_postgres_format::Xid;
use branchline_types::{Error, Lsn, Result};
use branchline_wire::blocking::FrameWriter;
use bytes::Bytes;

use super::connection::check_chunk;
use super::journal::Origin;
use super::store::{Branch, Store};
use crate::batch::RecordBatch;
use crate::clock::BootTime;
use crate::payload::{Encoding, Payload};
use crate::protocol::messages::{Chunk, ReplicaAddress, ReplicaStatus};
use crate::request::{Fetch, Fetched, POLL_TIMEOUT, ReplicaRequest, Scan};
use crate::scan::{CommitLocation, Target, WalScanner, find_commits};

/// A reply covers about this much WAL.
pub const TARGET_REPLY_BYTES: u64 = 2 << 20;
/// A record that would make a reply longer than this is sent in parts.
const MAX_REPLY_BYTES: u64 = 8 << 20;

/// Queues the reply to `request`.
pub fn serve_replica_request(
    store: &Store,
    address: &ReplicaAddress,
    request: ReplicaRequest,
    encoding: Encoding,
    writer: &mut FrameWriter,
) {
    let branch = store.open_branch(address.epoch.branch);
    let reader = ReplicaReader { branch: &branch, address };
    match request {
        ReplicaRequest::GetStatus { should_seal } => {
            if should_seal {
                branch.replicas.lock().seal_epochs(address.epoch.number);
            }
            writer.queue_message(&reader.get_status());
        }
        ReplicaRequest::ReadChunks { from } => {
            writer.queue_message(&branch.read_chunks(address, limit_range(from, Lsn::MAX)))
        }
        ReplicaRequest::WriteChunks(chunks) => {
            writer.queue_message(&write_chunks(store, &reader, &chunks).and_then(|()| reader.get_status()));
        }
        ReplicaRequest::WaitForWal { lsn } => writer.queue_message(&Ok::<_, Error>(reader.wait_for_wal(lsn) > lsn)),
        ReplicaRequest::Fetch(fetch) => writer.queue_message(&reader.fetch_wal(fetch, encoding)),
        ReplicaRequest::FindCursor(scan, target) => writer.queue_message(&reader.find_cursor(scan, target)),
        ReplicaRequest::FindCommits(scan, xid) => writer.queue_message(&reader.find_commits(scan, xid)),
    }
}

fn write_chunks(store: &Store, reader: &ReplicaReader, chunks: &[Chunk]) -> Result<()> {
    chunks.iter().try_for_each(check_chunk)?;
    let chunks: Vec<_> = chunks.iter().map(|chunk| (reader.address.epoch, chunk)).collect();
    store.store_chunks(reader.branch, &chunks, Origin::Recoverer)
}

fn limit_range(from: Lsn, end: Lsn) -> Range<Lsn> {
    from..end.min(Lsn(from.0.saturating_add(TARGET_REPLY_BYTES)))
}

pub struct ReplicaReader<'a> {
    pub branch: &'a Branch,
    pub address: &'a ReplicaAddress,
}

impl ReplicaReader<'_> {
    fn get_status(&self) -> Result<ReplicaStatus> {
        Ok(self.branch.replicas.lock().get_status(self.address, BootTime::now()))
    }

    /// Returns the readable LSN of an open epoch, once it is after `lsn` or the wait times out.
    fn wait_for_wal(&self, lsn: Lsn) -> Lsn {
        let deadline = Instant::now() + POLL_TIMEOUT;
        let mut replicas = self.branch.replicas.lock();
        loop {
            let readable_lsn = replicas.open_replica(self.address.epoch, self.address.base_lsn).get_readable_lsn(None);
            if readable_lsn > lsn || self.branch.changed.wait_until(&mut replicas, deadline).timed_out() {
                return readable_lsn;
            }
        }
    }

    /// Returns the first indexed record boundary at least `byte_count` after `from`, or `limit` if that is less.
    pub fn find_boundary(&self, from: Lsn, byte_count: u64, limit: Lsn) -> Lsn {
        let replica = self.branch.lock_replica(self.address);
        let (_, boundary) = replica.bracket_cursors(|cursor| cursor.get_lsn() >= from + byte_count);
        boundary.map_or(limit, |cursor| cursor.get_lsn().min(limit))
    }

    fn fetch_wal(&self, Fetch { from, end, segment_size, filter }: Fetch, encoding: Encoding) -> Result<Fetched> {
        let readable_lsn = match end {
            Some(_) => self.branch.lock_replica(self.address).get_readable_lsn(end),
            None => self.wait_for_wal(from),
        };
        if readable_lsn <= from {
            return match end {
                Some(_) => Err(Error::not_found(format!("the replica ends at {readable_lsn}, before from={from}"))),
                None => Ok(Fetched::Wal { bytes: Bytes::new().into(), ends_at_boundary: false }),
            };
        }
        let boundary = self.find_boundary(from, TARGET_REPLY_BYTES, readable_lsn);
        let ends_at_boundary = boundary - from <= MAX_REPLY_BYTES;
        let Some(filter) = filter.filter(|_| ends_at_boundary) else {
            let range = if ends_at_boundary { from..boundary } else { limit_range(from, boundary) };
            let bytes = Payload::encode_bytes(self.branch.read_wal(self.address, range)?.bytes, encoding);
            return Ok(Fetched::Wal { bytes, ends_at_boundary });
        };
        let mut lsn = from;
        let mut entries = Vec::new();
        while lsn < boundary {
            let decode = || RecordBatch::decode_wal(&self.branch.read_wal(self.address, lsn..boundary)?, segment_size);
            let batch = self.branch.decoded.lock().load_batch(lsn, decode)?;
            batch.filter_records(lsn, &filter, &mut entries)?;
            lsn = batch.end_lsn;
        }
        Ok(Fetched::Records(RecordBatch::new(lsn, entries, encoding)))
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

    fn find_cursor(&self, scan: Scan, target: Target) -> Result<Option<LogCursor>> {
        let end = self.get_scan_end(&scan)?;
        let is_past = |cursor: &LogCursor| cursor.get_lsn() > end || target.is_before(&cursor.position);
        let (before, after) = self.branch.lock_replica(self.address).bracket_cursors(is_past);
        let start = scan.start.select_later(before.unwrap_or_default());
        let end = after.map_or(end, |cursor| cursor.get_lsn().min(end)).max(start.get_lsn());
        let wal = self.branch.read_wal(self.address, start.get_lsn()..end)?;
        let found = target.find_cursor(start, scan.segment_size, &wal.bytes)?;
        Ok((found.get_lsn() < end).then_some(found))
    }

    fn find_commits(&self, scan: Scan, xid: Xid) -> Result<Vec<CommitLocation>> {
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
