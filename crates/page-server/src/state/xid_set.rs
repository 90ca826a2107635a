//! A set of 64-bit XIDs whose size does not depend on the length of its runs.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Ascending, non-empty and non-adjacent ranges.
#[derive(Default, Serialize, Deserialize)]
pub struct XidSet(Vec<Range<u64>>);

impl XidSet {
    /// `xids` is above every member.
    pub fn append_range(&mut self, xids: Range<u64>) {
        match self.0.last_mut() {
            Some(last) if last.end == xids.start => last.end = xids.end,
            _ if xids.is_empty() => {}
            _ => self.0.push(xids),
        }
    }

    pub fn remove_range(&mut self, xids: Range<u64>) {
        let start = self.0.partition_point(|range| range.end <= xids.start);
        let end = self.0.partition_point(|range| range.start < xids.end);
        if start < end {
            let remainders = [self.0[start].start..xids.start, xids.end..self.0[end - 1].end];
            self.0.splice(start..end, remainders.into_iter().filter(|range| !range.is_empty()));
        }
    }

    pub fn contains_xid(&self, xid: u64) -> bool {
        self.0.get(self.0.partition_point(|range| range.end <= xid)).is_some_and(|range| range.start <= xid)
    }

    pub fn get_ranges(&self) -> &[Range<u64>] {
        &self.0
    }

    pub fn get_oldest(&self) -> Option<u64> {
        self.0.first().map(|range| range.start)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn set_equals_a_set_of_single_xids(steps in prop::collection::vec((0..5u64, 0..80u64, 1..6u64), 0..40)) {
            let (mut set, mut expected, mut next_xid) = (XidSet::default(), BTreeSet::new(), 0);
            for (assigned_count, first_removed, removed_count) in steps {
                set.append_range(next_xid..next_xid + assigned_count);
                expected.extend(next_xid..next_xid + assigned_count);
                next_xid += assigned_count;
                let removed = first_removed..first_removed + removed_count;
                expected.retain(|xid| !removed.contains(xid));
                set.remove_range(removed);
                prop_assert!(set.get_ranges().iter().cloned().flatten().eq(expected.iter().copied()));
                prop_assert!((0..next_xid).all(|xid| set.contains_xid(xid) == expected.contains(&xid)));
            }
        }
    }
}
