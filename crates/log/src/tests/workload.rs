//! Synthetic WAL, and a writer that remembers what it wrote.

use std::sync::Arc;

use branchline_postgres_format::{ResourceManager, SegmentSize, WalEncoder, WalIdentity};
use branchline_types::{Error, LogPosition, Lsn, Timestamp};
use tokio::sync::watch;

use super::cluster::limit_time;
use crate::clock::BootTime;
use crate::{LogWriter, WriterObserver};

pub const SEGMENT_SIZE: SegmentSize = SegmentSize::DEFAULT;
pub const START: LogPosition =
    LogPosition { lsn: Lsn(0x10_0100), last_record_lsn: Lsn(0x10_0080), commit_time: Timestamp(1) };
pub const XLOG_NOOP: u8 = 0x20;

pub fn create_encoder(position: LogPosition) -> WalEncoder {
    WalEncoder::new(WalIdentity { system_identifier: 7, timeline: 1, segment_size: SEGMENT_SIZE }, position)
}

/// Appends a record without effect whose main data is `byte_count` poorly compressible bytes.
pub fn append_filler(encoder: &mut WalEncoder, byte_count: usize) -> LogPosition {
    let seed = encoder.get_position().lsn.0;
    let data: Vec<_> =
        (0..byte_count as u64).map(|index| ((seed + index).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 56) as u8).collect();
    encoder.append_record(ResourceManager::XLOG, XLOG_NOOP, 0, &data)
}

#[derive(Clone, Debug, Default)]
pub struct Observed {
    pub commit: LogPosition,
    pub lease_expiry: BootTime,
    pub failure: Option<Error>,
}

#[derive(Default)]
pub struct Observer(pub watch::Sender<Observed>);

impl WriterObserver for Observer {
    fn report_commit(&self, _: Lsn, position: LogPosition) {
        self.0.send_modify(|observed| observed.commit = position);
    }

    fn report_lease(&self, expiry_nanos: u64) {
        self.0.send_modify(|observed| observed.lease_expiry = BootTime(expiry_nanos));
    }

    fn report_failure(&self, error: Error) {
        self.0.send_modify(|observed| observed.failure = Some(error));
    }
}

pub struct TestWriter {
    pub writer: LogWriter,
    pub encoder: WalEncoder,
    /// Everything that was appended.
    pub wal: Vec<u8>,
    observer: Arc<Observer>,
}

impl TestWriter {
    pub fn new(writer: LogWriter, observer: Arc<Observer>) -> Self {
        Self { encoder: create_encoder(writer.get_start()), writer, wal: Vec::new(), observer }
    }

    pub fn get_observed(&self) -> Observed {
        self.observer.0.borrow().clone()
    }

    pub async fn wait_for(&self, is_done: impl FnMut(&Observed) -> bool) -> Observed {
        limit_time(self.observer.0.subscribe().wait_for(is_done)).await.unwrap().clone()
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.writer.append_wal(self.writer.get_start().lsn + self.wal.len() as u64, bytes).unwrap();
        self.wal.extend(bytes);
    }

    /// Appends the encoder's records, and returns their end.
    pub fn append_encoded(&mut self) -> LogPosition {
        let bytes = self.encoder.take_bytes();
        self.append_bytes(&bytes);
        self.encoder.get_position()
    }

    /// Appends the encoder's records, and waits until they are committed.
    pub async fn commit_encoded(&mut self) -> LogPosition {
        let end = self.append_encoded();
        let observed = self.wait_for(|observed| observed.commit.lsn >= end.lsn || observed.failure.is_some()).await;
        assert_eq!((observed.failure, observed.commit), (None, end));
        end
    }

    pub fn encode_transaction(&mut self, byte_count: usize) {
        append_filler(&mut self.encoder, byte_count);
        self.encoder.append_completion(100, true, Timestamp::now());
    }

    /// Commits transactions one at a time, and returns the end of the last.
    pub async fn commit_transactions(&mut self, transaction_count: usize, byte_count: usize) -> LogPosition {
        for _ in 0..transaction_count {
            self.encode_transaction(byte_count);
            self.commit_encoded().await;
        }
        self.encoder.get_position()
    }
}
