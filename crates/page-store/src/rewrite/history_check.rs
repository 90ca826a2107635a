//! Checks that a rewritten history serves every pin, the horizon and the end of the run, before it can replace its input.
//!
//! At each of those LSNs, a read must end at the same change in both. It must replay the same changes, or else start at
//! an image that stands for the earlier ones. The check sees every key, and compares no bytes.

use branchline_types::{Error, Key, Lsn, Result};

use crate::deletions::DeletionSet;
use crate::format::history::ChangeKind;
use crate::retention::Retention;

/// The changes that a read at one LSN replays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct ChainSummary {
    /// `None` if the chain continues in earlier runs. A deletion is not counted in the other fields.
    base: Option<ChangeKind>,
    first_lsn: Lsn,
    last_lsn: Lsn,
    /// The number of distinct LSNs.
    lsn_count: u64,
}

const ABSENT: ChainSummary =
    ChainSummary { base: Some(ChangeKind::Deletion), first_lsn: Lsn::ZERO, last_lsn: Lsn::ZERO, lsn_count: 0 };

impl ChainSummary {
    fn can_replace_chain(&self, input: &Self) -> bool {
        self == input
            || (self.base == Some(ChangeKind::Image)
                && self.last_lsn == input.last_lsn
                && self.first_lsn.cmp(&input.first_lsn) == input.lsn_count.cmp(&self.lsn_count)
                && self.lsn_count <= input.lsn_count)
    }
}

/// Follows one key's changes in the input or in the output.
pub(super) struct HistoryTrace<'a> {
    retention: &'a Retention,
    deletions: &'a DeletionSet,
    initial_chain: ChainSummary,
    /// The key's range deletions after its last change, latest first.
    deletion_lsns: Vec<Lsn>,
    chain: ChainSummary,
    /// The first checked LSN that sees `chain`. `Lsn::MAX` stands for the end of the run.
    checked_lsn: Lsn,
    /// The chain at each earlier checked LSN at which it differs from the one before.
    chains: Vec<(Lsn, ChainSummary)>,
}

impl<'a> HistoryTrace<'a> {
    /// `is_oldest` means that no earlier run or ancestor exists.
    pub fn new(retention: &'a Retention, deletions: &'a DeletionSet, is_oldest: bool) -> Self {
        let chain = if is_oldest { ABSENT } else { ChainSummary::default() };
        let (deletion_lsns, checked_lsn, chains) = Default::default();
        Self { retention, deletions, initial_chain: chain, deletion_lsns, chain, checked_lsn, chains }
    }

    pub fn start_key(&mut self, key: &Key) {
        self.deletion_lsns = self.deletions.list_deletion_lsns(key);
        (self.chain, self.checked_lsn) = (self.initial_chain, Lsn::ZERO);
        self.chains.clear();
    }

    #[inline]
    pub fn record_change(&mut self, lsn: Lsn, kind: ChangeKind) {
        self.apply_deletions(lsn);
        self.extend_chain(lsn, kind);
    }

    #[inline]
    fn apply_deletions(&mut self, max_lsn: Lsn) {
        while let Some(lsn) = self.deletion_lsns.pop_if(|lsn| *lsn <= max_lsn) {
            self.extend_chain(lsn, ChangeKind::Deletion);
        }
    }

    #[inline]
    fn extend_chain(&mut self, lsn: Lsn, kind: ChangeKind) {
        if lsn > self.checked_lsn {
            self.save_chain();
            let retention = self.retention;
            self.checked_lsn = if lsn > retention.horizon { Lsn::MAX } else { retention.find_next_retained_lsn(lsn) };
        }
        let ChainSummary { base, first_lsn, last_lsn, lsn_count } = self.chain;
        self.chain = match kind {
            ChangeKind::Deletion => ABSENT,
            ChangeKind::Delta => {
                let first_lsn = if lsn_count == 0 { lsn } else { first_lsn };
                ChainSummary { base, first_lsn, last_lsn: lsn, lsn_count: lsn_count + u64::from(lsn > last_lsn) }
            }
            _ => ChainSummary { base: Some(kind), first_lsn: lsn, last_lsn: lsn, lsn_count: 1 },
        };
    }

    fn save_chain(&mut self) {
        if self.chain != self.chains.last().map_or(self.initial_chain, |(_, chain)| *chain) {
            self.chains.push((self.checked_lsn, self.chain));
        }
    }

    /// Call it on the input's trace, after both have all changes of `key`.
    pub fn check_output(&mut self, key: &Key, output: &mut Self) -> Result<()> {
        for trace in [&mut *self, &mut *output] {
            trace.apply_deletions(Lsn::MAX);
            trace.save_chain();
        }
        for index in 0..self.chains.len().max(output.chains.len()) {
            match (self.chains.get(index), output.chains.get(index)) {
                (Some(expected), Some(actual)) if expected.0 == actual.0 && actual.1.can_replace_chain(&expected.1) => {
                }
                (expected, actual) => {
                    return Err(Error::internal(format!("rewriting {key:?} gave {actual:?}, expected {expected:?}")));
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::key_range::KeyRange;

    /// Returns the LSNs of the changes that make up the value. Zero stands for the value in earlier runs.
    fn replay_history(history: &[(Lsn, ChangeKind)], max_lsn: Lsn) -> Vec<Lsn> {
        let mut value = vec![Lsn::ZERO];
        for &(lsn, kind) in history.iter().filter(|(lsn, _)| *lsn <= max_lsn) {
            value.retain(|_| kind == ChangeKind::Delta);
            value.extend((kind != ChangeKind::Deletion).then_some(lsn));
        }
        value
    }

    #[test]
    fn a_dropped_change_is_refused_exactly_if_a_pin_or_the_horizon_needs_it() {
        use ChangeKind::*;
        let (key, deletions) = (KeyRange::ALL.first, DeletionSet::default());
        for seed in 0..5000 {
            let mut random = SmallRng::seed_from_u64(seed);
            let kinds = [Image, InitializingDelta, Delta, Delta, Delta, Deletion];
            let input: Vec<_> = (1..=12).map(|lsn| (Lsn(lsn), *kinds.choose(&mut random).unwrap())).collect();
            let mut output = input.clone();
            output.remove(random.random_range(0..input.len()));
            let pins = [(); 2].map(|()| Lsn(random.random_range(1..10)));
            let mut retention = Retention::default();
            retention.advance_horizon(Lsn(10), &pins);
            let [mut input_trace, mut output_trace] = [&input, &output].map(|history| {
                let mut trace = HistoryTrace::new(&retention, &deletions, false);
                trace.start_key(&key);
                history.iter().for_each(|&(lsn, kind)| trace.record_change(lsn, kind));
                trace
            });
            let mut lsns = pins.into_iter().chain([Lsn(10), Lsn::MAX]);
            let is_equivalent = lsns.all(|lsn| replay_history(&input, lsn) == replay_history(&output, lsn));
            assert_eq!(input_trace.check_output(&key, &mut output_trace).is_ok(), is_equivalent, "seed={seed}");
        }
    }
}
