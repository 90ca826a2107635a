use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use branchline_postgres_format::{Packed, ResourceManager, SegmentSize, WalEncoder, WalIdentity};
use branchline_types::{ErrorKind, LogPosition, Lsn, PAGE_SIZE, RelationId, Result};

use rustix::event::{PollFd, PollFlags, poll};

use super::RING_BYTES;
use crate::SharedServer;
use crate::testing::{START_LSN, TestServer};

const PAGE_BYTES: u64 = PAGE_SIZE as u64;
const NOOP: u8 = 0x20;
const SWITCH: u8 = 0x40;

/// The final contents of the WAL from `START_LSN`, and the end of each record.
struct Wal {
    bytes: Vec<u8>,
    record_ends: Vec<Lsn>,
}

fn build_wal(records: &[(ResourceManager, u8, Vec<u8>)]) -> Wal {
    let identity = WalIdentity { system_identifier: 7, timeline: 1, segment_size: SegmentSize::DEFAULT };
    let mut encoder = WalEncoder::new(identity, LogPosition { lsn: START_LSN, ..LogPosition::default() });
    let record_ends =
        records.iter().map(|(manager, info, data)| encoder.append_record(*manager, *info, 0, data).lsn).collect();
    Wal { bytes: encoder.take_bytes(), record_ends }
}

fn build_noops(lengths: impl IntoIterator<Item = usize>) -> Vec<(ResourceManager, u8, Vec<u8>)> {
    lengths.into_iter().map(|length| (ResourceManager::XLOG, NOOP, vec![0xA5; length])).collect()
}

fn cover_with_pages(range: Range<Lsn>) -> Range<Lsn> {
    Lsn(range.start.0 / PAGE_BYTES * PAGE_BYTES)..Lsn(range.end.0.next_multiple_of(PAGE_BYTES))
}

/// Commits all WAL as the agent does, and returns it.
fn commit_until_closed(server: &SharedServer) -> Vec<u8> {
    let mut wal = Vec::new();
    while let Ok(batch) = server.take_wal(1 << 20) {
        let Some((lsn, bytes)) = batch else {
            poll(&mut [PollFd::from_borrowed_fd(server.get_wal_event(), PollFlags::IN)], None).ok();
            continue;
        };
        assert_eq!(lsn, START_LSN + wal.len() as u64);
        wal.extend(bytes);
        server.set_committed_lsn(START_LSN + wal.len() as u64);
    }
    wal
}

impl Wal {
    /// Reads WAL buffers that inserters have filled up to `copied_lsn`.
    fn read_buffers(&self, range: Range<Lsn>, copied_lsn: Lsn, output: &mut Vec<u8>) {
        let get_byte = |lsn| if lsn < copied_lsn.0 { self.bytes[(lsn - START_LSN.0) as usize] } else { 0 };
        output.extend((range.start.0..range.end.0).map(get_byte));
    }

    fn write_pages(&self, server: &SharedServer, range: Range<Lsn>, copied_lsn: Lsn) -> Result<Range<Lsn>> {
        let read_source = |range, output: &mut Vec<u8>| self.read_buffers(range, copied_lsn, output);
        server.append_wal(cover_with_pages(range), read_source, |_| Ok(()))
    }

    /// Flushes up to each of `targets` while `torn_bytes` of the next record are copied, and checks the forwarded bytes.
    fn check_forwarding(&self, targets: &[Lsn], torn_bytes: u64) {
        let server = TestServer::start();
        let end_lsn = START_LSN + self.bytes.len() as u64;
        let mut forwarded = Vec::new();
        let mut local_copy = Vec::new();
        std::thread::scope(|scope| {
            scope.spawn(|| forwarded = commit_until_closed(&server));
            let mut written_lsn = START_LSN;
            let result = targets.iter().try_for_each(|&target| {
                let copied_lsn = end_lsn.min(target + torn_bytes);
                let changed = self.write_pages(&server, written_lsn..target, copied_lsn)?;
                local_copy.truncate((changed.start - START_LSN) as usize);
                self.read_buffers(changed, copied_lsn, &mut local_copy);
                written_lsn = target;
                server.wait_for_quorum()?;
                let last_whole_record = self.record_ends.iter().rfind(|lsn| **lsn <= target);
                let is_covered = last_whole_record.is_none_or(|lsn| server.get_committed_lsn() >= *lsn);
                is_covered.then_some(()).ok_or(branchline_types::Error::internal(format!("{target} is not committed")))
            });
            server.close();
            result.unwrap();
        });
        assert!(local_copy.starts_with(&forwarded), "the changed ranges do not cover the WAL");
        assert!(forwarded == self.bytes, "forwarded {} of {} bytes", forwarded.len(), self.bytes.len());
    }
}

#[test]
fn half_copied_records_are_not_forwarded() {
    let wal = build_wal(&build_noops((0..600).map(|index| 40 + index * 37 % 700)));
    for torn_bytes in [0, 2, 8, 24, 48] {
        wal.check_forwarding(&wal.record_ends, torn_bytes);
    }
}

#[test]
fn writes_may_end_at_any_page_boundary() {
    let wal = build_wal(&build_noops([100, 9000, 16_300, 50, 24_500, 32_700, 8100, 100_000, 10]));
    let end_lsn = *wal.record_ends.last().unwrap();
    let page_ends = (START_LSN.0 + PAGE_BYTES..end_lsn.0).step_by(PAGE_SIZE).map(Lsn);
    wal.check_forwarding(&page_ends.chain([end_lsn]).collect::<Vec<_>>(), 0);
}

#[test]
fn record_longer_than_the_ring_is_forwarded() {
    let wal = build_wal(&build_noops([100, RING_BYTES as usize * 2 + 13, 100]));
    wal.check_forwarding(&wal.record_ends, 16);
}

#[test]
fn segment_switch_includes_its_padding() {
    let mut records = build_noops([100, 100]);
    records.insert(1, (ResourceManager::XLOG, SWITCH, Vec::new()));
    let wal = build_wal(&records);
    assert_eq!(wal.record_ends[1], START_LSN + SegmentSize::DEFAULT.get_byte_count());
    wal.check_forwarding(&wal.record_ends, 0);
}

#[test]
fn record_that_changes_after_its_crc_check_is_read_again() {
    let first_wal = build_wal(&build_noops([100]));
    let final_wal = build_wal(&build_noops([200]));
    let server = TestServer::start();
    let read_count = Cell::new(0);
    let read_source = |range, output: &mut Vec<u8>| {
        let wal = if read_count.replace(read_count.get() + 1) == 0 { &first_wal } else { &final_wal };
        wal.read_buffers(range, wal.record_ends[0], output);
    };
    server.append_wal(START_LSN..START_LSN + PAGE_BYTES, read_source, |_| Ok(())).unwrap();
    server.close();
    assert_eq!(commit_until_closed(&server), final_wal.bytes);
}

#[test]
fn only_a_logged_main_fork_marks_its_relation() {
    let build_creation = |number: u32, fork: u32| {
        let mut data = Vec::new();
        [1663, 5, number, fork].iter().for_each(|word: &u32| word.append_to(&mut data));
        (ResourceManager::STORAGE, 0x10, data)
    };
    let wal = build_wal(&[build_creation(7, 3), build_creation(8, 0)]);
    let mut relations = Vec::new();
    let read_source = |range, output: &mut Vec<u8>| wal.read_buffers(range, wal.record_ends[1], output);
    let mark_logged = |relation| {
        relations.push(relation);
        Ok(())
    };
    TestServer::start().append_wal(START_LSN..START_LSN + PAGE_BYTES, read_source, mark_logged).unwrap();
    assert_eq!(relations, [RelationId { tablespace: 1663, database: 5, number: 8 }]);
}

#[test]
fn write_that_leaves_a_gap_is_refused() {
    let wal = build_wal(&build_noops([20_000]));
    let result = wal.write_pages(&TestServer::start(), START_LSN + PAGE_BYTES..wal.record_ends[0], wal.record_ends[0]);
    assert_eq!(result.unwrap_err().kind, ErrorKind::Internal);
}

#[test]
fn no_waiter_misses_its_commit() {
    let server = TestServer::start();
    let requested_lsn = AtomicU64::new(START_LSN.0);
    std::thread::scope(|scope| {
        let commit_repeatedly = || {
            for _ in 0..2000 {
                let lsn = Lsn(requested_lsn.fetch_add(1, SeqCst) + 1);
                server.wait_for_commit(lsn).unwrap();
                assert!(server.get_committed_lsn() >= lsn);
            }
        };
        let waiters: Vec<_> = (0..8).map(|_| scope.spawn(commit_repeatedly)).collect();
        while !waiters.iter().all(|waiter| waiter.is_finished()) {
            let lsn = server.get_committed_lsn();
            if lsn.0 < requested_lsn.load(SeqCst) {
                server.get_header().wal.consumer.batch_count.fetch_add(lsn.0 as u32 % 3, SeqCst);
                server.set_committed_lsn(lsn + 1);
            }
            std::thread::yield_now();
        }
    });
}

#[test]
fn closing_fails_an_unacknowledged_flush_and_the_lease() {
    let wal = build_wal(&build_noops([100]));
    let server = TestServer::start();
    let wait_for_lease = || server.wait_for_lease(Duration::ZERO, || false).map_err(|error| error.kind);
    assert_eq!(wait_for_lease(), Err(ErrorKind::Unavailable));
    server.set_lease_expiry(u64::MAX);
    assert_eq!(wait_for_lease(), Ok(()));
    wal.write_pages(&server, START_LSN..wal.record_ends[0], wal.record_ends[0]).unwrap();
    std::thread::scope(|scope| {
        let flush = scope.spawn(|| server.wait_for_quorum());
        server.close();
        assert_eq!(flush.join().unwrap().unwrap_err().kind, ErrorKind::Fenced);
    });
    server.set_lease_expiry(u64::MAX);
    assert_eq!(wait_for_lease(), Err(ErrorKind::Fenced));
}
