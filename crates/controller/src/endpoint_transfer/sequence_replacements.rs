//! Refuses a move if the source has switched to another sequence, so that the target's earlier one would repeat its values.

use std::collections::{BTreeSet, HashMap, HashSet};

use branchline_rpc::calls::endpoint_state::{DatabaseSequences, Sequence};
use branchline_types::{Error, Result};

use super::sequence_positions::{
    MAX_LOGGED_STEP_COUNT, SequenceKey, SourcePositions, get_progress, iterate_source_sequences,
};

const MAX_NAMED_CANDIDATES: usize = 20;

/// The target's sequences, each with the hash of a user that its counterpart has at the source's head.
type KeptUses = HashSet<(SequenceKey, i64)>;

/// Yields the hash of each function and table that uses `sequence`, and whether a default names it directly.
fn iterate_users(sequence: &Sequence) -> impl Iterator<Item = (i64, bool)> {
    let defaults = sequence.default_table_hashes.iter().map(|hash| (*hash, true));
    defaults.chain(sequence.function_hashes.iter().map(|hash| (*hash, false)))
}

/// Returns how far the used `sequence` had certainly come at the fork, after which its new server has skipped values.
fn get_least_progress(sequence: &Sequence) -> i128 {
    let [start, last] =
        [sequence.start_value, sequence.last_value].map(|value| get_progress(sequence, (value, true)).0);
    start.max(last - MAX_LOGGED_STEP_COUNT * i128::from(sequence.increment).abs())
}

/// Returns the last value that `sequence` can have issued on its way from `first_value` to a position. One without `is_called`
/// counts too, because `RESTART WITH` and `setval(..., false)` often follow the issued values.
fn get_issued_value(sequence: &Sequence, first_value: i64, (last_value, is_called): (i64, bool)) -> Option<i64> {
    if is_called {
        return Some(last_value);
    }
    let is_reached =
        |value: &i64| get_progress(sequence, (*value, true)) >= get_progress(sequence, (first_value, true));
    last_value.checked_sub(sequence.increment).filter(is_reached)
}

impl SourcePositions<'_> {
    pub fn check_replacements(&self, head: &[DatabaseSequences]) -> Result<()> {
        self.check_unknown_replacements(head)?;
        let source_sequences = iterate_source_sequences(head).map(|(_, sequence)| sequence);
        let target_sequences = self.target.iterate_sequences().map(|(_, sequence)| sequence);
        if source_sequences.chain(target_sequences).all(|sequence| sequence.function_hashes.is_empty()) {
            return Ok(());
        }
        let kept_uses = (self.iterate_matches(head))
            .flat_map(|(key, _, sequence)| iterate_users(sequence).map(move |(hash, _)| (key, hash)))
            .collect();
        self.check_function_replacements(head, &kept_uses)?;
        self.check_continued_ranges(&kept_uses)
    }

    /// Refuses a used sequence of the source's `head` without a counterpart, if a function or a trigger can have taken it in
    /// place of a sequence of the target that is behind it. No catalog tells which sequence such code uses.
    fn check_unknown_replacements(&self, head: &[DatabaseSequences]) -> Result<()> {
        let matches: Vec<_> = self.iterate_matches(head).collect();
        let kept_keys: HashSet<_> = matches.iter().map(|(key, ..)| *key).collect();
        let defaults = matches.iter().filter(|(.., sequence)| !sequence.default_column_hashes.is_empty());
        let kept_default_keys: HashSet<_> = defaults.map(|(key, ..)| *key).collect();
        for (database, sequence) in iterate_source_sequences(head) {
            let Some(last_value) = self.find_last_issued_value(database, sequence, &BTreeSet::new()) else { continue };
            if !self.list_current_counterparts(database, sequence).is_empty() {
                continue;
            }
            let databases = self.list_database_counterparts(database.oid, Some(&database.name));
            let can_be_replaced = |(key, other): &(SequenceKey, &Sequence)| {
                // Some applications have each table's sequence outside any default, so one that is kept there is no evidence.
                let is_replaceable = match other.default_column_hashes.is_empty() {
                    true => !kept_keys.contains(key),
                    false => sequence.default_column_hashes.is_empty() && !kept_default_keys.contains(key),
                };
                // The source has never had one that the target created after their fork.
                is_replaceable
                    && self.is_shared_oid(key.1)
                    && databases.contains(&key.0)
                    && self.would_repeat(*key, sequence, last_value)
            };
            let candidates = self.target.iterate_sequences().filter(can_be_replaced).take(MAX_NAMED_CANDIDATES);
            let names = Vec::from_iter(candidates.map(|(_, other)| other.name.to_string()));
            if !names.is_empty() {
                return Err(Error::refused(format!(
                    "sequence {} in database {} has reached {last_value}, and the new branch lacks it; if it has \
                     replaced {}, advance that with setval on the new branch, and otherwise create it there",
                    sequence.name,
                    database.name,
                    names.join(" or ")
                )));
            }
        }
        Ok(())
    }

    /// A restart can have hidden the issued values from the head, so the lost positions of `sequence` count too.
    fn find_last_issued_value(
        &self,
        database: &DatabaseSequences,
        sequence: &Sequence,
        counterparts: &BTreeSet<SequenceKey>,
    ) -> Option<i64> {
        let rewinds = self.unmatched_rewinds.get(&(database.oid, sequence.oid)).into_iter().flatten();
        (counterparts.iter().filter_map(|key| self.positions.get(key).copied()))
            .chain(rewinds.map(|rewind| (rewind.last_value, rewind.is_called)))
            .chain([(sequence.last_value, sequence.is_called)])
            .filter_map(|mark| get_issued_value(sequence, sequence.start_value, mark))
            .max_by_key(|value| get_progress(sequence, (*value, true)))
    }

    /// Tells whether the target's sequence `key`, after its advance, can still issue a value of `sequence` up to `last_value`.
    fn would_repeat(&self, key: SequenceKey, sequence: &Sequence, last_value: i64) -> bool {
        let (other, position) = (self.target.get_sequence(key), (last_value, true));
        other.increment.signum() == sequence.increment.signum()
            && self.target.is_behind(key, position)
            && self.positions.get(&key).is_none_or(|mark| get_progress(other, *mark) < get_progress(other, position))
    }

    /// Refuses a used sequence of the source's `head` that a function or a table has gained, if the same one has lost a
    /// sequence that is behind it on the target. A switch between two defaults needs no refusal, because their columns match.
    fn check_function_replacements(&self, head: &[DatabaseSequences], kept_uses: &KeptUses) -> Result<()> {
        let mut lost_sequences = HashMap::<_, Vec<_>>::new();
        for (key, sequence) in self.target.iterate_sequences() {
            for (hash, is_default) in iterate_users(sequence).filter(|(hash, _)| !kept_uses.contains(&(key, *hash))) {
                lost_sequences.entry((key.0, hash)).or_default().push((key, is_default));
            }
        }
        for (database, sequence) in iterate_source_sequences(head) {
            let counterparts = self.list_current_counterparts(database, sequence);
            let Some(last_value) = self.find_last_issued_value(database, sequence, &counterparts) else { continue };
            let earlier_users = counterparts.iter().flat_map(|key| iterate_users(self.target.get_sequence(*key)));
            let earlier_users: HashSet<_> = earlier_users.map(|(hash, _)| hash).collect();
            let databases = self.list_database_counterparts(database.oid, Some(&database.name));
            let new_users = iterate_users(sequence).filter(|(hash, _)| !earlier_users.contains(hash));
            let mut replaced_keys = new_users.flat_map(|(hash, is_default)| {
                let lost_sequences = &lost_sequences;
                let uses = databases.iter().filter_map(move |oid| lost_sequences.get(&(*oid, hash))).flatten();
                uses.filter(move |(_, was_default)| !(is_default && *was_default)).map(|(key, _)| *key)
            });
            if let Some(key) = replaced_keys.find(|key| self.would_repeat(*key, sequence, last_value)) {
                return Err(Error::refused(format!(
                    "sequence {} in database {} has reached {last_value}, and a function or a table uses it where \
                     the new branch uses {}; advance that with setval on the new branch",
                    sequence.name,
                    database.name,
                    self.target.get_sequence(key).name
                )));
            }
        }
        Ok(())
    }

    /// Refuses a sequence that only the source has begun to use, if it starts ahead of one that a function or a trigger has
    /// stopped naming. The head need not show its user, which can be another function, a computed name or a dropped object.
    fn check_continued_ranges(&self, kept_uses: &KeptUses) -> Result<()> {
        let candidates = Vec::from_iter(self.target.iterate_sequences().filter(|(key, other)| {
            let has_lost_user = other.function_hashes.iter().any(|hash| !kept_uses.contains(&(*key, *hash)));
            other.is_called && self.is_shared_oid(key.1) && has_lost_user
        }));
        for (key, sequence) in self.target.iterate_sequences() {
            let Some(&mark) = self.positions.get(&key) else { continue };
            let Some(last_value) = get_issued_value(sequence, sequence.last_value, mark) else { continue };
            if sequence.is_called || sequence.is_locked || !sequence.default_column_hashes.is_empty() {
                continue;
            }
            let is_continued = |(other_key, other): &&(SequenceKey, &Sequence)| {
                other_key.0 == key.0
                    && get_least_progress(other) < get_progress(other, (sequence.last_value, false)).0
                    && self.would_repeat(*other_key, sequence, last_value)
            };
            let replaced = candidates.iter().filter(is_continued).take(MAX_NAMED_CANDIDATES);
            let names = Vec::from_iter(replaced.map(|(_, other)| other.name.to_string()));
            if !names.is_empty() {
                return Err(Error::refused(format!(
                    "sequence {name} in database {} has issued its first values, up to {last_value}, after the fork; if it has \
                     replaced {}, advance that with setval on the new branch; in either case, advance {name} there",
                    self.target.get_database_name(key.0),
                    names.join(" or "),
                    name = sequence.name
                )));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::sequence_positions::TargetSequences;
    use super::*;

    fn build_database(sequences: Vec<Sequence>) -> DatabaseSequences {
        DatabaseSequences { oid: 5, name: "sales".into(), sequences, ..Default::default() }
    }

    #[test]
    fn sequence_without_counterpart_is_refused_only_if_it_can_replace_one_that_is_behind() {
        let build_sequence = |name_hash: i64, last_value, has_default: bool| Sequence {
            oid: name_hash as u32,
            name_hash,
            default_column_hashes: Vec::from_iter(has_default.then_some(-name_hash)),
            last_value,
            is_called: true,
            increment: 1,
            ..Default::default()
        };
        for (old_has_default, is_old_kept, new_has_default, new_value, is_refused) in [
            (false, false, false, 200, true),
            (false, true, false, 200, false),
            (false, false, true, 200, true),
            (true, false, false, 200, true),
            (false, false, false, 100, false),
            (false, true, true, 200, false),
            (true, true, false, 200, false),
            (true, false, true, 200, false),
        ] {
            let old = build_sequence(1, 100, old_has_default);
            let target = TargetSequences::new(vec![build_database(vec![old.clone()])]);
            let sequences =
                [build_sequence(2, new_value, new_has_default)].into_iter().chain(is_old_kept.then_some(old));
            let head = build_database(sequences.collect());
            let mut positions = SourcePositions::new(&target);
            positions.first_unshared_oid = Some(2);
            let result = positions.check_unknown_replacements(&[head]);
            assert_eq!(result.is_err(), is_refused, "{old_has_default} {is_old_kept} {new_has_default} {new_value}");
        }
    }

    #[test]
    fn first_use_is_refused_only_if_it_continues_a_sequence_that_has_lost_a_function() {
        let build_sequence = |oid: u32, last_value, is_called, has_default: bool| Sequence {
            oid,
            name_hash: oid.into(),
            default_column_hashes: Vec::from_iter(has_default.then_some(-i64::from(oid))),
            last_value,
            is_called,
            increment: 1,
            ..Default::default()
        };
        for (is_function_kept, old_mark, new_has_default, new_position, is_refused) in [
            (false, 132, false, (101, false), true),
            (true, 132, false, (101, false), false),
            (false, 200, false, (101, false), false),
            (false, 132, true, (101, false), false),
            (false, 132, false, (1, false), false),
            (false, 132, false, (101, true), false),
        ] {
            let old = Sequence { function_hashes: vec![7], ..build_sequence(1, 132, true, false) };
            let new = build_sequence(2, new_position.0, new_position.1, new_has_default);
            let target = TargetSequences::new(vec![build_database(vec![old.clone(), new])]);
            let mut positions = SourcePositions::new(&target);
            positions.first_unshared_oid = Some(10);
            positions.positions.extend([((5, 1), (old_mark, true)), ((5, 2), (200, true))]);
            let old = Sequence { function_hashes: Vec::from_iter(is_function_kept.then_some(7)), ..old };
            let head = build_database(vec![old, build_sequence(2, 200, true, new_has_default)]);
            let description = format!("{is_function_kept} {old_mark} {new_has_default} {new_position:?}");
            assert_eq!(positions.check_replacements(&[head]).is_err(), is_refused, "{description}");
        }
    }
}
