//! When a writer takes WAL from its source and sends it to each replica, on a clock that the test advances.

use std::collections::VecDeque;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use branchline_metadata::records::{Epoch, EpochReplica, LogCursor, LogServerIdentity};
use branchline_postgres_format::WalEncoder;
use branchline_types::{BranchId, ComputeId, DatabaseId, EpochNumber, Lsn, Timestamp};
use bytes::Bytes;

use super::cluster::format_server_name;
use super::workload::{SEGMENT_SIZE, START, append_filler, create_encoder};
use crate::clock::{BootTime, WallClock};
use crate::protocol::messages::{Acknowledgement, AppendReply};
use crate::protocol::writer::{MAX_CHUNK_BYTES, WriterState};
use crate::writer::Batcher;
use crate::{SourceEvent, WalSource};

struct Writer {
    protocol: WriterState,
    encoder: WalEncoder,
    now: BootTime,
    sent_lsns: [Lsn; 3],
}

impl Writer {
    fn new() -> Self {
        let start = LogCursor { position: START, last_completion: START };
        let now = BootTime(1_000_000_000);
        let identity = LogServerIdentity { disk: 1, process: 1 };
        let replicas = (0..3).map(|index| EpochReplica { node: format_server_name(index), identity }).collect();
        let epoch = Epoch { number: EpochNumber(1), nonce: 1, writer: ComputeId(1), replicas, start, end: None };
        let mut protocol = WriterState::new(BranchId::new(DatabaseId(1), 1), start, SEGMENT_SIZE);
        protocol.propose_epoch(&epoch, now);
        assert!(protocol.submit_proposal());
        protocol.decide_proposal(true, now);
        Self { protocol, encoder: create_encoder(START), now, sent_lsns: [START.lsn; 3] }
    }

    fn advance_time(&mut self, microseconds: u64) {
        self.now = self.now + Duration::from_micros(microseconds);
        self.protocol.emit_messages(self.now, |node, append| {
            let index = (0..3).find(|&index| format_server_name(index) == *node).unwrap();
            append.chunk.inspect(|chunk| self.sent_lsns[index] = chunk.get_end_lsn());
        });
    }

    fn append_record(&mut self, byte_count: usize) -> Lsn {
        let start_lsn = self.encoder.get_position().lsn;
        let end_lsn = append_filler(&mut self.encoder, byte_count).lsn;
        let payload = Bytes::from(self.encoder.take_bytes()).into();
        self.protocol.append_chunk(start_lsn, payload, WallClock::read_local()).unwrap();
        self.advance_time(0);
        end_lsn
    }

    fn acknowledge_chunks(&mut self, indexes: &[usize]) {
        for &index in indexes {
            let acknowledgement = Acknowledgement {
                durable_lsn: self.sent_lsns[index],
                lease_start: self.now,
                server_time: Timestamp::now(),
                is_recorded: true,
            };
            let reply =
                AppendReply { epoch: self.protocol.get_replicas()[index].address.epoch, result: Ok(acknowledgement) };
            self.protocol.handle_reply(&format_server_name(index), reply, self.now);
        }
        self.advance_time(0);
    }

    /// Every link shows that it carries the largest number of bytes in flight.
    fn open_full_windows(&mut self) {
        let end_lsn = (0..160).map(|_| self.append_record(100_000)).last().unwrap();
        for _ in 0..6 {
            self.acknowledge_chunks(&[0, 1, 2]);
            self.advance_time(8_000);
        }
        assert_eq!(self.protocol.get_replicas().iter().map(|replica| replica.acknowledged_lsn).min(), Some(end_lsn));
    }
}

#[test]
fn the_third_replica_gets_batches_until_a_commit_needs_it() {
    let mut writer = Writer::new();
    let first_lsn = writer.append_record(100);
    writer.acknowledge_chunks(&[0, 1, 2]);
    let second_lsn = writer.append_record(100);
    writer.acknowledge_chunks(&[0, 1]);
    assert_eq!(writer.sent_lsns, [second_lsn, second_lsn, first_lsn]);
    writer.advance_time(8_000);
    assert_eq!(writer.sent_lsns[2], second_lsn);

    // The first replica stops answering.
    let third_lsn = writer.append_record(100);
    writer.acknowledge_chunks(&[1, 2]);
    assert_eq!(writer.protocol.get_next_deadline(), Some(writer.now + Duration::from_millis(1)));
    writer.advance_time(1_000);
    writer.acknowledge_chunks(&[2]);
    assert_eq!(writer.protocol.get_commit_state().durable_lsn, third_lsn);
    let fourth_lsn = writer.append_record(100);
    assert_eq!(writer.sent_lsns, [fourth_lsn; 3]);
}

#[test]
fn a_writer_with_suspended_commits_refuses_a_handover() {
    let mut writer = Writer::new();
    writer.append_record(100);
    writer.acknowledge_chunks(&[0, 1, 2]);
    writer.protocol.set_commits_suspended(true, writer.now);
    assert!(writer.protocol.hand_over_epoch().is_none() && !writer.protocol.has_handed_over());
    writer.protocol.set_commits_suspended(false, writer.now);
    assert!(writer.protocol.hand_over_epoch().is_some());
}

#[test]
fn a_lagging_replica_catches_up_gradually_until_a_commit_needs_it() {
    let mut writer = Writer::new();
    writer.open_full_windows();
    for _ in 0..140 {
        writer.append_record(100_000);
        writer.advance_time(2_000);
        writer.acknowledge_chunks(&[1, 2]);
    }
    let window_end = writer.sent_lsns[0];
    writer.acknowledge_chunks(&[0]);
    assert!((1..400_000).contains(&(writer.sent_lsns[0] - window_end)));

    // The second replica stops answering.
    let end_lsn = writer.append_record(100);
    writer.acknowledge_chunks(&[0, 2]);
    writer.advance_time(50_000);
    assert_eq!(writer.sent_lsns[0], end_lsn);
}

#[test]
fn a_commit_gets_the_whole_window_of_a_lagging_replica_whose_link_is_unmeasured() {
    const RECORD_BYTES: usize = 100_000;
    let mut writer = Writer::new();
    for _ in 0..140 {
        writer.append_record(RECORD_BYTES);
        writer.acknowledge_chunks(&[1, 2]);
    }

    // The second replica stops answering. No time passes after the stall, so pacing would send nothing.
    writer.append_record(100);
    writer.acknowledge_chunks(&[2]);
    writer.advance_time(50_000);
    let mut acknowledged_lsn = START.lsn;
    for window_index in 0..4 {
        let expected_bytes = (512 << 10) + (acknowledged_lsn - START.lsn);
        let excess_bytes = (writer.sent_lsns[0] - acknowledged_lsn).checked_sub(expected_bytes);
        let is_within_one_chunk = excess_bytes.is_some_and(|bytes| bytes < RECORD_BYTES as u64 + 1_000);
        assert!(is_within_one_chunk, "window_index={window_index}, excess_bytes={excess_bytes:?}");
        acknowledged_lsn = writer.sent_lsns[0];
        writer.acknowledge_chunks(&[0]);
    }
}

struct ScriptedSource(VecDeque<SourceEvent>, std::io::Stdin);

impl AsFd for ScriptedSource {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.1.as_fd()
    }
}

impl WalSource for ScriptedSource {
    fn poll_wal(&mut self, _: usize) -> SourceEvent {
        self.0.pop_front().unwrap_or(SourceEvent::Closed)
    }
}

#[test]
fn a_batch_leaves_after_a_commit_a_delay_or_a_full_chunk() {
    let build_wal = |byte_count| SourceEvent::Wal(Lsn::ZERO, vec![0; byte_count]);
    let events =
        [build_wal(1), build_wal(2), build_wal(MAX_CHUNK_BYTES), build_wal(3), SourceEvent::Empty, build_wal(4)];
    let mut batcher = Batcher::new(Some(Box::new(ScriptedSource(events.into(), std::io::stdin()))));
    let steps = [
        (true, 0, Some(1)),
        (false, 100, None),
        (true, 200, Some(2)),
        (false, 599, None),
        (false, 600, Some(MAX_CHUNK_BYTES)),
        (false, 600, Some(3)),
        (true, 700, None),
        (true, 9_000, None),
    ];
    for (is_committed, microseconds, expected_length) in steps {
        let batch = batcher.take_batch(is_committed, BootTime(microseconds * 1000));
        assert_eq!(batch.map(|(_, bytes)| bytes.len()), expected_length, "at {microseconds} us");
    }
    assert!(batcher.get_descriptor().is_some() && batcher.get_next_deadline().is_none());
    batcher.handle_readiness();
    assert!(batcher.take_batch(true, BootTime(9_000_000)).is_some());
}
