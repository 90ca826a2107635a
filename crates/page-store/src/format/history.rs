//! The changes of one key in LSN order. Memory layers and blocks use the same encoding.
//!
//! ```text
//! change = varint (length << 2 | kind), varint (LSN - previous change's LSN), bytes
//! ```

use branchline_types::{Key, Lsn, Result};

use super::varint::{read_varint, write_varint};
use crate::Materializer;

/// The fixed cost of applying a delta, in bytes of delta. It bounds the count of tiny deltas between two images.
const DELTA_OVERHEAD_BYTES: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ChangeKind {
    Image = 0,
    InitializingDelta = 1,
    Delta = 2,
    Deletion = 3,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Change<'a> {
    pub lsn: Lsn,
    pub kind: ChangeKind,
    pub bytes: &'a [u8],
}

impl<'a> Change<'a> {
    pub fn for_image(lsn: Lsn, bytes: &'a [u8]) -> Self {
        Self { lsn, kind: ChangeKind::Image, bytes }
    }

    /// A base determines the key's state without any earlier change.
    pub fn is_base(&self) -> bool {
        self.kind != ChangeKind::Delta
    }

    /// The replay cost that may follow this base before the key is due for an image.
    pub fn get_cost_allowance(&self, threshold: usize) -> usize {
        // The deltas that fill a new page are its contents, and an image would only store them a second time.
        let factor = if self.kind == ChangeKind::InitializingDelta { 2 } else { 1 };
        self.bytes.len().max(factor * threshold)
    }

    /// The work that this change adds to each later read, if it is a delta.
    pub fn get_replay_cost(&self) -> usize {
        self.bytes.len() + DELTA_OVERHEAD_BYTES
    }
}

/// Encoded changes. Iteration ends at the first malformed change, which `is_well_formed` rules out.
#[derive(Clone, Copy, Debug)]
pub(crate) struct HistorySegment<'a> {
    /// The LSN to which the first change's LSN is relative.
    pub previous_lsn: Lsn,
    pub bytes: &'a [u8],
}

impl<'a> Iterator for HistorySegment<'a> {
    type Item = Change<'a>;

    #[inline]
    fn next(&mut self) -> Option<Change<'a>> {
        use ChangeKind::*;
        let mut input = self.bytes;
        let header = read_varint(&mut input)?;
        let lsn = Lsn(self.previous_lsn.0.checked_add(read_varint(&mut input)?)?);
        let (bytes, remainder) = input.split_at_checked((header >> 2) as usize)?;
        *self = Self { previous_lsn: lsn, bytes: remainder };
        Some(Change { lsn, kind: [Image, InitializingDelta, Delta, Deletion][header as usize & 3], bytes })
    }
}

/// The part of a history that a read must apply.
pub(crate) struct Chain<'a> {
    pub changes: HistorySegment<'a>,
    pub change_count: usize,
    pub starts_with_base: bool,
    pub last_lsn: Lsn,
    pub ends_with_deletion: bool,
}

impl<'a> HistorySegment<'a> {
    pub fn is_well_formed(mut self) -> bool {
        self.by_ref().count() > 0 && self.bytes.is_empty()
    }

    /// Selects the changes in `min_lsn..=max_lsn` from the last base among them. Returns `None` if there are none.
    pub fn select_chain(mut self, min_lsn: Lsn, max_lsn: Lsn) -> Option<Chain<'a>> {
        let mut start = None;
        let mut last = None;
        let mut position = self;
        let mut change_count = 0;
        while let Some(change) = self.next().filter(|change| change.lsn <= max_lsn) {
            if change.lsn >= min_lsn {
                if change.is_base() || start.is_none() {
                    (start, change_count) = (Some((position, change.is_base())), 0);
                }
                change_count += 1;
                last = Some(change);
            }
            position = self;
        }
        let ((mut changes, starts_with_base), last) = start.zip(last)?;
        changes.bytes = &changes.bytes[..changes.bytes.len() - position.bytes.len()];
        let ends_with_deletion = last.kind == ChangeKind::Deletion;
        Some(Chain { changes, change_count, starts_with_base, last_lsn: last.lsn, ends_with_deletion })
    }

    pub fn apply_changes(self, materializer: &dyn Materializer, key: &Key, value: &mut Vec<u8>) -> Result<()> {
        for change in self {
            if change.is_base() {
                value.clear();
            }
            match change.kind {
                ChangeKind::Image => value.extend_from_slice(change.bytes),
                ChangeKind::Deletion => {}
                ChangeKind::InitializingDelta | ChangeKind::Delta => materializer
                    .apply_delta(key, change.lsn, change.bytes, value)
                    .map_err(|error| error.add_context(format_args!("delta at LSN {} of {key:?}", change.lsn)))?,
            }
        }
        Ok(())
    }
}

/// Encodes a history.
#[derive(Default)]
pub(crate) struct HistoryBuffer {
    first_lsn: Lsn,
    last_lsn: Lsn,
    bytes: Vec<u8>,
}

impl HistoryBuffer {
    #[inline]
    pub fn push_change(&mut self, change: Change<'_>) {
        const MAX_HEADER_BYTES: usize = 15;
        if self.bytes.is_empty() {
            (self.first_lsn, self.last_lsn) = (change.lsn, change.lsn);
        }
        self.bytes.reserve(MAX_HEADER_BYTES + change.bytes.len());
        write_varint(&mut self.bytes, (change.bytes.len() as u64) << 2 | change.kind as u64);
        write_varint(&mut self.bytes, change.lsn - self.last_lsn);
        self.bytes.extend_from_slice(change.bytes);
        self.last_lsn = change.lsn;
    }

    /// The result's `previous_lsn` is the LSN of the first change.
    pub fn get_history(&self) -> HistorySegment<'_> {
        HistorySegment { previous_lsn: self.first_lsn, bytes: &self.bytes }
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.bytes.capacity()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
    }

    pub fn shrink_to_fit(&mut self) {
        self.bytes.shrink_to_fit();
    }
}
