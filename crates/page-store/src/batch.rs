//! A buffer of changes for one call of `Branch::write_batch`.

use std::ops::{Range, RangeInclusive};

use branchline_types::{Error, Key, Lsn, Result};

use crate::ValueKind;
use crate::deletions::RangeDeletion;
use crate::format::history::{Change, ChangeKind};

/// Together with the image threshold, this bounds the size of a block.
pub(crate) const MAX_VALUE_BYTES: usize = 256 << 20;

struct Entry {
    key: Key,
    lsn: Lsn,
    kind: ChangeKind,
    range: Range<usize>,
}

/// The LSNs of puts and key deletions must not decrease, and those at one LSN apply in order. A range deletion takes
/// effect before every put at its LSN.
#[derive(Default)]
pub struct WriteBatch {
    entries: Vec<Entry>,
    bytes: Vec<u8>,
    deletions: Vec<RangeDeletion>,
}

impl WriteBatch {
    pub fn put_value(&mut self, key: Key, lsn: Lsn, kind: ValueKind, bytes: &[u8]) {
        let kind = match kind {
            ValueKind::Image => ChangeKind::Image,
            ValueKind::InitializingDelta => ChangeKind::InitializingDelta,
            ValueKind::Delta => ChangeKind::Delta,
        };
        let start = self.bytes.len();
        self.bytes.extend_from_slice(bytes);
        self.entries.push(Entry { key, lsn, kind, range: start..self.bytes.len() });
    }

    pub fn delete_key(&mut self, key: Key, lsn: Lsn) {
        self.entries.push(Entry { key, lsn, kind: ChangeKind::Deletion, range: 0..0 });
    }

    /// Hides every earlier value in the range, including those of ancestors.
    pub fn delete_range(&mut self, keys: RangeInclusive<Key>, lsn: Lsn) {
        self.deletions.push(RangeDeletion { first: *keys.start(), last: *keys.end(), lsn });
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len() + size_of_val(&*self.entries) + size_of_val(&*self.deletions)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.deletions.is_empty()
    }

    /// Keeps the allocated memory.
    pub fn clear(&mut self) {
        self.entries.clear();
        self.bytes.clear();
        self.deletions.clear();
    }

    pub(crate) fn iterate_changes(&self) -> impl Iterator<Item = (&Key, Change<'_>)> {
        (self.entries.iter()).map(|entry| {
            (&entry.key, Change { lsn: entry.lsn, kind: entry.kind, bytes: &self.bytes[entry.range.clone()] })
        })
    }

    pub(crate) fn get_deletions(&self) -> &[RangeDeletion] {
        &self.deletions
    }

    /// Keeps the order of each key's changes.
    pub(crate) fn sort_by_key(&mut self) {
        self.entries.sort_by_key(|entry| entry.key);
    }

    /// Checks that the batch can take a branch from `last_lsn` to `complete_lsn`.
    pub(crate) fn validate_changes(&self, last_lsn: Lsn, complete_lsn: Lsn) -> Result<()> {
        let mut lsns = self.entries.iter().map(|entry| entry.lsn).chain(self.deletions.iter().map(|range| range.lsn));
        let problem = if complete_lsn < last_lsn {
            "complete_lsn is before last_lsn".to_owned()
        } else if let Some(lsn) = lsns.find(|&lsn| lsn <= last_lsn || lsn > complete_lsn) {
            format!("the change at LSN {lsn} is outside (last_lsn, complete_lsn]")
        } else if !self.entries.is_sorted_by_key(|entry| entry.lsn) {
            "the changes are not in LSN order".to_owned()
        } else if let Some(entry) = self.entries.iter().find(|entry| entry.range.len() > MAX_VALUE_BYTES) {
            format!("{:?} has {} bytes, above the limit of {MAX_VALUE_BYTES}", entry.key, entry.range.len())
        } else {
            return Ok(());
        };
        Err(Error::invalid_input(format!("batch with last_lsn={last_lsn}, complete_lsn={complete_lsn}: {problem}")))
    }
}
