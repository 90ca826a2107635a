//! Range deletions, with look-up by key in logarithmic time.

use std::collections::BTreeMap;

use branchline_types::{Key, Lsn};
use serde::{Deserialize, Serialize};

use crate::key_range::KeyRange;

/// Hides the changes before `lsn` of the keys in `first..=last`. Changes at `lsn` itself stay visible.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RangeDeletion {
    pub first: Key,
    pub last: Key,
    pub lsn: Lsn,
}

impl RangeDeletion {
    pub fn get_keys(&self) -> KeyRange {
        KeyRange { first: self.first, last: self.last }
    }
}

/// The position between two keys: before the key, or after it if the flag is set.
type Boundary = (Key, bool);

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<RangeDeletion>", into = "Vec<RangeDeletion>")]
pub(crate) struct DeletionSet {
    deletions: Vec<RangeDeletion>,
    /// The sorted LSNs of the deletions that cover the keys from each boundary to the next.
    fragments: BTreeMap<Boundary, Vec<Lsn>>,
}

impl DeletionSet {
    pub fn insert_deletion(&mut self, deletion: RangeDeletion) {
        if deletion.first > deletion.last {
            return;
        }
        let start = (deletion.first, false);
        let end = (deletion.last, true);
        for boundary in [start, end] {
            self.fragments.insert(boundary, self.get_fragment(boundary).to_vec());
        }
        for (_, lsns) in self.fragments.range_mut(start..end) {
            lsns.insert(lsns.partition_point(|&lsn| lsn <= deletion.lsn), deletion.lsn);
        }
        self.deletions.push(deletion);
    }

    fn get_fragment(&self, boundary: Boundary) -> &[Lsn] {
        self.fragments.range(..=boundary).next_back().map_or(&[], |(_, lsns)| lsns)
    }

    /// Returns the LSNs at which `key` is deleted, in ascending order.
    pub fn get_deletion_lsns(&self, key: &Key) -> &[Lsn] {
        self.get_fragment((*key, false))
    }

    pub fn find_last_deletion(&self, key: &Key, max_lsn: Lsn) -> Option<Lsn> {
        let lsns = self.get_deletion_lsns(key);
        lsns[..lsns.partition_point(|&lsn| lsn <= max_lsn)].last().copied()
    }

    pub fn has_deletion_between(&self, first: Key, last: Key) -> bool {
        let mut later_fragments =
            self.fragments.range((first, false)..).take_while(|(start, _)| **start < (last, true));
        !self.get_deletion_lsns(&first).is_empty() || later_fragments.any(|(_, lsns)| !lsns.is_empty())
    }

    pub fn get_deletions(&self) -> &[RangeDeletion] {
        &self.deletions
    }
}

impl FromIterator<RangeDeletion> for DeletionSet {
    fn from_iter<I: IntoIterator<Item = RangeDeletion>>(deletions: I) -> Self {
        let mut set = Self::default();
        deletions.into_iter().for_each(|deletion| set.insert_deletion(deletion));
        set
    }
}

impl From<Vec<RangeDeletion>> for DeletionSet {
    fn from(deletions: Vec<RangeDeletion>) -> Self {
        deletions.into_iter().collect()
    }
}

impl From<DeletionSet> for Vec<RangeDeletion> {
    fn from(set: DeletionSet) -> Self {
        set.deletions
    }
}
