//! What subscribers receive.
//!
//! A record batch is a sequence of entries: start LSN (`u64`), end LSN (`u64`), length (`u32`), header-only flag
//! (`u8`), then that many bytes. Integers are little-endian.

use branchline_postgres_format::{Record, SegmentSize, WalDecoder, compute_crc32c};
use branchline_types::{Error, Lsn, Result};
use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

use crate::payload::{Encoding, Payload};

/// Raw WAL, page headers included, from one record boundary to another.
#[derive(Clone, Debug)]
pub struct WalBatch {
    pub start_lsn: Lsn,
    pub bytes: Bytes,
}

impl WalBatch {
    pub fn get_end_lsn(&self) -> Lsn {
        self.start_lsn + self.bytes.len() as u64
    }
}

#[derive(Clone, Copy, Debug)]
pub struct ShardRecord<'a> {
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    /// The whole record without page headers, or only its header if `is_header_only`.
    pub bytes: &'a [u8],
    pub is_header_only: bool,
}

impl ShardRecord<'_> {
    pub(crate) fn encode_entry(&self, entries: &mut Vec<u8>) {
        entries.put_u64_le(self.start_lsn.0);
        entries.put_u64_le(self.end_lsn.0);
        entries.put_u32_le(self.bytes.len() as u32);
        entries.put_u8(self.is_header_only.into());
        entries.extend_from_slice(self.bytes);
    }
}

/// The records of a range of the log that pass a filter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordBatch {
    /// This batch and its predecessors hold every matching record that ends at or before this record boundary.
    pub end_lsn: Lsn,
    entries: Payload,
    /// Covers `entries` in transit: subscribers do not check the records' own checksums again.
    checksum: u32,
}

impl RecordBatch {
    pub(crate) fn new(end_lsn: Lsn, entries: Vec<u8>, encoding: Encoding) -> Self {
        Self { end_lsn, checksum: compute_crc32c(&entries), entries: Payload::encode_bytes(entries.into(), encoding) }
    }

    /// Checks and reassembles every record of `wal`.
    pub(crate) fn decode_wal(wal: &WalBatch, segment_size: SegmentSize) -> Result<Self> {
        let mut decoder = WalDecoder::new(wal.start_lsn, segment_size);
        let mut input = &wal.bytes[..];
        let mut entries = Vec::with_capacity(wal.bytes.len() * 3 / 2);
        while let Some(Record { start_lsn, end_lsn, bytes, .. }) = decoder.decode_record(&mut input)? {
            ShardRecord { start_lsn, end_lsn, bytes, is_header_only: false }.encode_entry(&mut entries);
        }
        let decoded_lsn = decoder.get_position().lsn;
        let end_lsn = wal.get_end_lsn();
        if decoded_lsn != end_lsn {
            return Err(Error::corruption(format!("the last record ends at {decoded_lsn}, expected {end_lsn}")));
        }
        Ok(Self::new(end_lsn, entries, Encoding::Raw))
    }

    /// Joins adjacent batches. Returns `None` if there are none.
    pub(crate) fn concatenate_batches(batches: &[Self]) -> Option<Self> {
        let [_, .., last] = batches else { return batches.first().cloned() };
        let parts: Vec<_> = batches.iter().map(|batch| &batch.entries[..]).collect();
        Some(Self::new(last.end_lsn, parts.concat(), Encoding::Raw))
    }

    pub(crate) fn verify_checksum(&self) -> Result<()> {
        if compute_crc32c(&self.entries) != self.checksum {
            return Err(Error::corruption(format!(
                "the record batch that ends at {} fails its checksum",
                self.end_lsn
            )));
        }
        Ok(())
    }

    pub fn get_byte_count(&self) -> usize {
        self.entries.len()
    }

    pub fn iterate_records(&self) -> impl Iterator<Item = ShardRecord<'_>> {
        let mut rest = &self.entries[..];
        std::iter::from_fn(move || {
            (!rest.is_empty()).then(|| {
                let start_lsn = Lsn(rest.get_u64_le());
                let end_lsn = Lsn(rest.get_u64_le());
                let length = rest.get_u32_le() as usize;
                let is_header_only = rest.get_u8() != 0;
                let bytes;
                (bytes, rest) = rest.split_at(length);
                ShardRecord { start_lsn, end_lsn, bytes, is_header_only }
            })
        })
    }
}
