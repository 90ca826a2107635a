//! Ingests the relation pages of a recording, with real redo.

use std::fs::File;
use std::io::Read;
use std::time::{Duration, Instant};

use branchline_page_store::{Branch, Materializer, ValueKind, WriteBatch};
use branchline_postgres_format::{SegmentSize, WalDecoder};
use branchline_redo::{ChangeKind, RecordSplitter, apply_delta};
use branchline_types::{Key, Lsn, PAGE_SIZE, Result};

/// Catalogs are skipped, because their first pages are older than the recording.
const FIRST_USER_RELATION: u32 = 16_384;
const MAX_BATCH_WAL_BYTES: u64 = 256 << 10;
const SAMPLE_INTERVAL: u64 = 37;

pub struct Redo;

impl Materializer for Redo {
    fn apply_delta(&self, key: &Key, lsn: Lsn, delta: &[u8], value: &mut Vec<u8>) -> Result<()> {
        value.resize(PAGE_SIZE, 0);
        apply_delta(value.first_chunk_mut().expect("the value has PAGE_SIZE bytes"), key, lsn, delta)
    }

    fn is_key_owned(&self, _: &Key) -> bool {
        true
    }
}

pub struct Replay {
    wal: File,
    decoder: WalDecoder,
    pub change_count: u64,
    /// Time spent in `write_batch`.
    pub write_duration: Duration,
    /// Some of the changes, so their keys are as skewed as the workload.
    pub samples: Vec<(Key, Lsn)>,
}

impl Replay {
    pub fn new(wal: File, start_lsn: Lsn) -> Self {
        let decoder = WalDecoder::new(start_lsn, SegmentSize::DEFAULT);
        Self { wal, decoder, change_count: 0, write_duration: Duration::ZERO, samples: Vec::new() }
    }

    pub async fn ingest_until(&mut self, branch: &Branch, end_lsn: Lsn) -> Result<()> {
        let mut splitter = RecordSplitter::default();
        let mut batch = WriteBatch::default();
        let mut buffer = Vec::new();
        while self.decoder.get_input_lsn() < end_lsn {
            buffer.resize((end_lsn - self.decoder.get_input_lsn()).min(MAX_BATCH_WAL_BYTES) as usize, 0);
            self.wal.read_exact(&mut buffer)?;
            let mut input = buffer.as_slice();
            while let Some(record) = self.decoder.decode_record(&mut input)? {
                splitter.split_record(
                    &record,
                    |key| key.relation >= FIRST_USER_RELATION,
                    |change| {
                        let kind = match change.kind {
                            ChangeKind::Image => ValueKind::Image,
                            ChangeKind::InitializingDelta => ValueKind::InitializingDelta,
                            ChangeKind::Delta => ValueKind::Delta,
                        };
                        batch.put_value(change.key, record.end_lsn, kind, change.bytes);
                        self.change_count += 1;
                        self.samples.extend(
                            self.change_count.is_multiple_of(SAMPLE_INTERVAL).then_some((change.key, record.end_lsn)),
                        );
                        Ok(())
                    },
                )?;
            }
            branch.wait_for_capacity().await?;
            let start = Instant::now();
            branch.write_batch(&batch, self.decoder.get_position().lsn)?;
            self.write_duration += start.elapsed();
            batch.clear();
        }
        Ok(())
    }
}
