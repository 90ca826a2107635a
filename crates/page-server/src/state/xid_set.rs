//! A set of 64-bit XIDs whose size does not depend on the length of its runs.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Maps the start of each non-empty, non-adjacent range to its exclusive end. One transaction can leave millions of
/// ranges, so each operation takes logarithmic time for each range that it changes.
#[derive(Default, Serialize, Deserialize)]
pub struct XidSet(BTreeMap<u64, u64>);

impl XidSet {
    /// `xids` is above every member.
    pub fn append_range(&mut self, xids: Range<u64>) {
        match self.0.values_mut().next_back() {
            Some(end) if *end == xids.start => *end = xids.end,
            _ if xids.is_empty() => {}
            _ => _ = self.0.insert(xids.start, xids.end),
        }
    }

    pub fn remove_range(&mut self, xids: Range<u64>) {
        while let Some((&start, &end)) = self.0.range(..xids.end).next_back().filter(|(_, end)| **end > xids.start) {
            if start < xids.start {
                self.0.insert(start, xids.start);
            } else {
                self.0.remove(&start);
            }
            if end > xids.end {
                self.0.insert(xids.end, end);
            }
        }
    }

    pub fn contains_xid(&self, xid: u64) -> bool {
        self.0.range(..=xid).next_back().is_some_and(|(_, &end)| xid < end)
    }

    pub fn iterate_ranges(&self) -> impl ExactSizeIterator<Item = Range<u64>> {
        self.0.iter().map(|(&start, &end)| start..end)
    }

    pub fn get_oldest(&self) -> Option<u64> {
        self.0.keys().next().copied()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    #[test]
    fn stored_form_is_a_list_of_ranges() {
        let ranges = vec![3..5, 900..1u64 << 40];
        let set: XidSet = postcard::from_bytes(&postcard::to_stdvec(&ranges).unwrap()).unwrap();
        assert!(set.iterate_ranges().eq(ranges));
    }

    proptest! {
        #[test]
        fn set_equals_a_set_of_single_xids(steps in prop::collection::vec((0..5u64, 0..80u64, 1..6u64), 0..40)) {
            let mut set = XidSet::default();
            let mut expected = BTreeSet::new();
            let mut next_xid = 0;
            for (assigned_count, first_removed, removed_count) in steps {
                set.append_range(next_xid..next_xid + assigned_count);
                expected.extend(next_xid..next_xid + assigned_count);
                next_xid += assigned_count;
                let removed = first_removed..first_removed + removed_count;
                expected.retain(|xid| !removed.contains(xid));
                set.remove_range(removed);
                prop_assert!(set.iterate_ranges().flatten().eq(expected.iter().copied()));
                prop_assert!((0..next_xid).all(|xid| set.contains_xid(xid) == expected.contains(&xid)));
            }
        }
    }
}
