//! The subtransactions that assignment records have named, for each unfinished top-level transaction.
//!
//! A standby has capacity for 64 unassigned subtransactions per process, so it needs the parents of all others.

use std::collections::BTreeMap;
use std::ops::Range;

use branchline_types::Key;
use serde::{Deserialize, Serialize};

use super::document::Document;
use crate::keys::SUBTRANSACTIONS_KEY;

/// Ranges of 64-bit XIDs by top-level XID. Aborted subtransactions stay, which keeps the ranges few.
#[derive(Default, Serialize, Deserialize)]
pub struct Subtransactions(pub BTreeMap<u64, Vec<Range<u64>>>);

#[derive(Serialize, Deserialize)]
pub enum SubtransactionChange {
    Assign(u64, Vec<Range<u64>>),
    EndTransaction(u64),
}

fn append_ranges(ranges: &mut Vec<Range<u64>>, new_ranges: impl IntoIterator<Item = Range<u64>>) {
    for range in new_ranges {
        match ranges.last_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ => ranges.push(range),
        }
    }
}

impl SubtransactionChange {
    pub fn build_assignment(top_level_xid: u64, xids: impl Iterator<Item = u64>) -> Self {
        let mut ranges = Vec::new();
        append_ranges(&mut ranges, xids.map(|xid| xid..xid + 1));
        Self::Assign(top_level_xid, ranges)
    }
}

impl Document for Subtransactions {
    const KEY: Key = SUBTRANSACTIONS_KEY;
    const INITIAL_VALUE: Option<Self> = Some(Self(BTreeMap::new()));
    type Change = SubtransactionChange;

    fn apply_change(&mut self, change: SubtransactionChange) {
        match change {
            SubtransactionChange::Assign(xid, ranges) => append_ranges(self.0.entry(xid).or_default(), ranges),
            SubtransactionChange::EndTransaction(xid) => _ = self.0.remove(&xid),
        }
    }
}
