//! The unit of compression and of memory caching: the histories of consecutive keys. The keys are in the index.
//!
//! ```text
//! block = entry*
//! entry = varint zigzag (first LSN - previous entry's first LSN), varint length, history
//! ```
//!
//! A key's history continues in the next block only at a base, so a read needs one block of each run.

use std::ops::Range;

use branchline_types::{Error, Lsn, Result};

use super::history::HistorySegment;
use super::varint::{read_varint, write_varint};
use crate::storage::Weighted;

#[derive(Default)]
pub(crate) struct BlockBuilder {
    bytes: Vec<u8>,
    previous_lsn: Lsn,
}

impl BlockBuilder {
    pub fn push_history(&mut self, history: HistorySegment<'_>) {
        let difference = history.previous_lsn.0.wrapping_sub(self.previous_lsn.0) as i64;
        write_varint(&mut self.bytes, (difference << 1 ^ difference >> 63) as u64);
        write_varint(&mut self.bytes, history.bytes.len() as u64);
        self.bytes.extend_from_slice(history.bytes);
        self.previous_lsn = history.previous_lsn;
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.previous_lsn = Lsn::ZERO;
    }
}

pub(crate) struct Block {
    bytes: Vec<u8>,
    entries: Vec<(Lsn, Range<u32>)>,
}

impl Block {
    pub fn decode_block(bytes: Vec<u8>) -> Result<Self> {
        let entries = parse_entries(&bytes).ok_or_else(|| Error::corruption("block has a malformed entry"))?;
        Ok(Self { bytes, entries })
    }

    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_history(&self, entry_index: usize) -> Option<HistorySegment<'_>> {
        let (previous_lsn, range) = self.entries.get(entry_index)?;
        Some(HistorySegment {
            previous_lsn: *previous_lsn,
            bytes: &self.bytes[range.start as usize..range.end as usize],
        })
    }
}

impl Weighted for Block {
    fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.capacity() + size_of_val(&*self.entries)
    }
}

fn parse_entries(bytes: &[u8]) -> Option<Vec<(Lsn, Range<u32>)>> {
    let mut entries = Vec::new();
    let mut input = bytes;
    let mut previous_lsn = Lsn::ZERO;
    while !input.is_empty() {
        let zigzag = read_varint(&mut input)?;
        previous_lsn.0 = previous_lsn.0.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg());
        let length = read_varint(&mut input)? as usize;
        let start = (bytes.len() - input.len()) as u32;
        if !(HistorySegment { previous_lsn, bytes: input.split_off(..length)? }).is_well_formed() {
            return None;
        }
        entries.push((previous_lsn, start..start + length as u32));
    }
    Some(entries)
}
