//! Keeps values in mapped temporary files, so that memory does not depend on the size of the rows.

use std::cell::RefCell;

use branchline_types::{Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::collections::{FileAllocator, LargeVec};

const MIN_SEGMENT_BYTES: usize = 1 << 20;
const MAX_SEGMENT_BYTES: usize = 256 << 20;

/// The default stands for an absent value.
#[derive(Clone, Copy, Debug, Default)]
pub struct SpoolEntry {
    segment_index: u32,
    offset: u32,
    pub byte_count: usize,
}

#[derive(Default)]
pub struct Spool {
    /// None grows past its first capacity, so no value is copied.
    segments: RefCell<Vec<LargeVec<u8>>>,
    buffer: RefCell<Vec<u8>>,
}

impl Spool {
    pub fn append_value(&self, value: &impl Serialize) -> Result<SpoolEntry> {
        let mut bytes = postcard::to_extend(value, self.buffer.take()).map_err(Error::internal)?;
        let (mut segments, byte_count) = (self.segments.borrow_mut(), bytes.len());
        if segments.last().is_none_or(|segment| segment.capacity() - segment.len() < byte_count.max(1)) {
            let capacity = segments.last().map_or(MIN_SEGMENT_BYTES, |segment| 2 * segment.capacity());
            segments.push(LargeVec::with_capacity_in(capacity.min(MAX_SEGMENT_BYTES).max(byte_count), FileAllocator));
        }
        let segment_index = segments.len() - 1;
        let segment = &mut segments[segment_index];
        let offset = segment.len();
        segment.resize(offset + byte_count, 0);
        segment[offset..].copy_from_slice(&bytes);
        bytes.clear();
        self.buffer.replace(bytes);
        Ok(SpoolEntry { segment_index: segment_index as u32, offset: offset as u32, byte_count })
    }

    /// `decode` receives the value in the format of `postcard`.
    pub fn decode_entry<T>(&self, entry: SpoolEntry, decode: impl FnOnce(&[u8]) -> postcard::Result<T>) -> Result<T> {
        let segment = &self.segments.borrow()[entry.segment_index as usize];
        decode(&segment[entry.offset as usize..][..entry.byte_count]).map_err(Error::corruption)
    }

    pub fn read_value<T: DeserializeOwned>(&self, entry: SpoolEntry) -> Result<T> {
        self.decode_entry(entry, |bytes| postcard::from_bytes(bytes))
    }
}
