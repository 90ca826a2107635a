//! The file that tells a later process what each slot of the disk cache holds.
//!
//! ```text
//! label = u128 object | u32 chunk index | u32 length | u32 CRC-32C of the chunk | u32 CRC-32C of those fields
//! ```
//!
//! All are little-endian. Another format needs another file name.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;

use bytes::{Buf, BufMut};
use crc_fast::crc32_iscsi;

use super::disk_cache::ChunkKey;

const FIELD_BYTES: usize = 28;
const LABEL_BYTES: usize = FIELD_BYTES + 4;

#[derive(PartialEq, Eq)]
pub(super) struct SlotLabel {
    pub chunk: ChunkKey,
    pub byte_count: u32,
    checksum: u32,
}

impl SlotLabel {
    pub fn new(chunk: ChunkKey, contents: &[u8]) -> Self {
        Self { chunk, byte_count: contents.len() as u32, checksum: crc32_iscsi(contents) }
    }

    fn encode_label(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(LABEL_BYTES);
        bytes.put_u128_le(self.chunk.0);
        [self.chunk.1, self.byte_count, self.checksum].into_iter().for_each(|field| bytes.put_u32_le(field));
        bytes.put_u32_le(crc32_iscsi(&bytes));
        bytes
    }

    fn decode_label(mut bytes: &[u8]) -> Option<Self> {
        let expected_checksum = crc32_iscsi(&bytes[..FIELD_BYTES]);
        let chunk = (bytes.get_u128_le(), bytes.get_u32_le());
        let label = Self { chunk, byte_count: bytes.get_u32_le(), checksum: bytes.get_u32_le() };
        (bytes.get_u32_le() == expected_checksum).then_some(label)
    }
}

/// A label is `None` if its slot is free, or if it is corrupt.
pub(super) struct LabelFile(pub File);

impl LabelFile {
    /// Reads from the file's cursor up to its end or the first error.
    pub fn iterate_labels(&self) -> impl Iterator<Item = Option<SlotLabel>> {
        let (mut reader, mut bytes) = (BufReader::new(&self.0), [0; LABEL_BYTES]);
        std::iter::from_fn(move || reader.read_exact(&mut bytes).ok().map(|()| SlotLabel::decode_label(&bytes)))
    }

    pub fn read_label(&self, slot_index: usize) -> Option<SlotLabel> {
        let mut bytes = [0; LABEL_BYTES];
        self.0.read_exact_at(&mut bytes, (slot_index * LABEL_BYTES) as u64).ok()?;
        SlotLabel::decode_label(&bytes)
    }

    pub fn write_label(&self, slot_index: usize, label: Option<SlotLabel>) -> io::Result<()> {
        let bytes = label.map_or_else(|| vec![0; LABEL_BYTES], |label| label.encode_label());
        self.0.write_all_at(&bytes, (slot_index * LABEL_BYTES) as u64)
    }
}
