//! Ranges of keys, which delimit runs, merge jobs and repairs.

use branchline_types::{Key, KeyKind};
use serde::{Deserialize, Serialize};

const FIELD_MAXIMA: [u32; 6] = [u8::MAX as u32, u32::MAX, u32::MAX, u32::MAX, u8::MAX as u32, u32::MAX];

const fn join_fields([kind, tablespace, database, relation, fork, block]: [u32; 6]) -> Key {
    Key { kind: KeyKind(kind as u8), tablespace, database, relation, fork: fork as u8, block }
}

/// Returns the next key for a `step` of 1, and the previous key for -1. That key must exist.
fn find_adjacent_key(key: Key, step: i64) -> Key {
    let mut fields = [key.kind.0.into(), key.tablespace, key.database, key.relation, key.fork.into(), key.block];
    for (field, maximum) in fields.iter_mut().zip(FIELD_MAXIMA).rev() {
        let sum = i64::from(*field) + step;
        *field = sum.rem_euclid(i64::from(maximum) + 1) as u32;
        if i64::from(*field) == sum {
            return join_fields(fields);
        }
    }
    panic!("{key:?} has no adjacent key for step={step}")
}

/// Both bounds are inclusive, and `first <= last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyRange {
    pub first: Key,
    pub last: Key,
}

impl KeyRange {
    pub const ALL: Self = Self { first: join_fields([0; 6]), last: join_fields(FIELD_MAXIMA) };

    pub fn contains_key(&self, key: &Key) -> bool {
        self.first <= *key && *key <= self.last
    }

    pub(crate) fn contains_range(&self, other: Self) -> bool {
        self.first <= other.first && other.last <= self.last
    }

    pub(crate) fn intersect_range(&self, other: Self) -> Option<Self> {
        let (first, last) = (self.first.max(other.first), self.last.min(other.last));
        (first <= last).then_some(Self { first, last })
    }

    pub(crate) fn overlaps_range(&self, other: Self) -> bool {
        self.intersect_range(other).is_some()
    }

    /// Returns the parts before and after `other`.
    pub(crate) fn subtract_range(self, other: Self) -> impl Iterator<Item = Self> {
        let before = (self.first < other.first)
            .then(|| Self { last: self.last.min(find_adjacent_key(other.first, -1)), ..self });
        let after =
            (other.last < self.last).then(|| Self { first: self.first.max(find_adjacent_key(other.last, 1)), ..self });
        before.into_iter().chain(after)
    }

    /// Starts a new part at each of the ascending `first_keys` that is inside the range.
    pub(crate) fn split_range(mut self, first_keys: impl IntoIterator<Item = Key>) -> Vec<Self> {
        let mut parts = Vec::new();
        for key in first_keys {
            if self.first < key && key <= self.last {
                parts.push(Self { last: find_adjacent_key(key, -1), ..self });
                self.first = key;
            }
        }
        parts.push(self);
        parts
    }

    /// Returns the same keys as ascending, disjoint ranges.
    pub(crate) fn unite_ranges(mut ranges: Vec<Self>) -> Vec<Self> {
        ranges.sort_unstable();
        ranges.dedup_by(|next, previous| {
            let is_overlapping = next.first <= previous.last;
            if is_overlapping {
                previous.last = previous.last.max(next.last);
            }
            is_overlapping
        });
        ranges
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;

    use super::*;

    #[test]
    fn parts_hold_each_expected_key_once_across_field_boundaries() {
        let mut random = SmallRng::seed_from_u64(0);
        let mut generate_key =
            || join_fields(FIELD_MAXIMA.map(|maximum| *[0, 1, maximum].choose(&mut random).unwrap()));
        let keys: Vec<_> = (0..3000).map(|_| generate_key()).collect();
        for &[a, b, c, d] in keys[..200].array_windows() {
            let [range, other] = [(a, b), (c, d)].map(|(a, b)| KeyRange { first: a.min(b), last: a.max(b) });
            let difference = Vec::from_iter(range.subtract_range(other));
            let parts = range.split_range([other.first, other.last]);
            let union = KeyRange::unite_ranges(vec![range, other]);
            for key in &keys {
                let count_ranges = |ranges: &[KeyRange]| ranges.iter().filter(|part| part.contains_key(key)).count();
                let (is_in_range, is_in_other) = (range.contains_key(key), other.contains_key(key));
                assert_eq!(count_ranges(&difference), usize::from(is_in_range && !is_in_other));
                assert_eq!(count_ranges(&parts), usize::from(is_in_range));
                assert_eq!(count_ranges(&union), usize::from(is_in_range || is_in_other));
            }
        }
    }
}
