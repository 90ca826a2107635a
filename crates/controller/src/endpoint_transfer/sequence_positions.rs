//! Matches the sequences of other branches with those of a move's target, and decides where each continues.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use branchline_metadata::records::UnmatchedSequence;
use branchline_rpc::calls::endpoint_state::{DatabaseSequences, Sequence, SequenceAdvance};
use branchline_rpc::calls::history::FormerNames;
use branchline_types::{CatalogText, Error, SequenceRewind};

/// The OID counter wraps around, so only this many OIDs after a fork's counter count as newer than the fork.
pub const MAX_UNSHARED_OID_COUNT: u32 = 1 << 30;
/// A new server starts a sequence at most this many steps after its last value.
pub const MAX_LOGGED_STEP_COUNT: i128 = 32;

/// The OIDs of a database and of a sequence on the target.
pub type SequenceKey = (u32, u32);
/// `last_value` and `is_called`.
pub type Position = (i64, bool);

#[derive(Default)]
pub struct TargetSequences {
    sequences: BTreeMap<SequenceKey, Sequence>,
    database_names: HashMap<u32, CatalogText>,
    databases_by_name: HashMap<CatalogText, u32>,
    /// The log replaces the bytes of a name that are not UTF-8.
    databases_by_logged_name: HashMap<String, Vec<u32>>,
    /// By database and name hash.
    sequences_by_name: HashMap<(u32, i64), u32>,
    /// By database and column hash.
    sequences_by_column: HashMap<(u32, i64), Vec<SequenceKey>>,
    /// Names a database whose sequences were not read.
    pub lock_error: Option<Error>,
}

impl TargetSequences {
    pub fn new(databases: Vec<DatabaseSequences>) -> Self {
        let mut target = Self::default();
        for database in databases {
            if let Some(transaction) = database.locking_transaction {
                target.lock_error = Some(Error::internal(format!(
                    "the new branch's {transaction} has locked database {}; commit it or roll it \
                    back there first",
                    database.name
                )));
            }
            for sequence in database.sequences {
                target.sequences_by_name.insert((database.oid, sequence.name_hash), sequence.oid);
                let key = (database.oid, sequence.oid);
                for &hash in &sequence.column_hashes {
                    target.sequences_by_column.entry((database.oid, hash)).or_default().push(key);
                }
                target.sequences.insert(key, sequence);
            }
            target.databases_by_name.insert(database.name.clone(), database.oid);
            target.databases_by_logged_name.entry(database.name.to_string()).or_default().push(database.oid);
            target.database_names.insert(database.oid, database.name);
        }
        target
    }

    pub fn iterate_sequences(&self) -> impl Iterator<Item = (SequenceKey, &Sequence)> {
        self.sequences.iter().map(|(key, sequence)| (*key, sequence))
    }

    pub fn get_sequence(&self, key: SequenceKey) -> &Sequence {
        &self.sequences[&key]
    }

    fn has_sequences_in(&self, database: u32) -> bool {
        self.sequences.range((database, 0)..=(database, u32::MAX)).next().is_some()
    }

    pub fn get_position(&self, key: SequenceKey) -> Option<Position> {
        self.sequences.get(&key).map(|sequence| (sequence.last_value, sequence.is_called))
    }

    pub fn is_behind(&self, key: SequenceKey, position: Position) -> bool {
        let sequence = self.get_sequence(key);
        get_progress(sequence, (sequence.last_value, sequence.is_called)) < get_progress(sequence, position)
    }

    pub fn get_database_name(&self, oid: u32) -> &CatalogText {
        &self.database_names[&oid]
    }

    pub fn describe_sequence(&self, (database, oid): SequenceKey) -> String {
        format!("the sequence with OID {oid} in database {}", self.get_database_name(database))
    }

    /// Returns the advance to `position`, if any. `follows_cycle` tells whether the source's position counts for a `CYCLE`
    /// sequence however far behind it is.
    pub fn build_advance(&self, key: SequenceKey, position: Position, follows_cycle: bool) -> Option<SequenceAdvance> {
        let sequence = self.sequences.get(&key).filter(|sequence| !sequence.is_locked)?;
        let is_ascending = sequence.increment > 0;
        let current = (sequence.last_value, sequence.is_called);
        let limit = (if is_ascending { sequence.max_value } else { sequence.min_value }, true);
        let (last_value, is_called) = std::cmp::min_by_key(position, limit, |value| get_progress(sequence, *value));
        let advance = SequenceAdvance { oid: sequence.oid, last_value, is_called, is_ascending, cycles_from: None };
        if get_progress(sequence, (last_value, is_called)) > get_progress(sequence, current) {
            return Some(advance);
        }
        // The target may have issued values itself. As for XIDs, the shorter way around the cycle tells which is ahead.
        let distance = i128::from(sequence.last_value.abs_diff(last_value));
        let has_cycled = sequence.is_cyclic
            && (sequence.min_value..=sequence.max_value).contains(&last_value)
            && distance > MAX_LOGGED_STEP_COUNT * i128::from(sequence.increment).abs()
            && (follows_cycle || 2 * distance > sequence.max_value.abs_diff(sequence.min_value).into());
        has_cycled.then_some(SequenceAdvance { cycles_from: Some(sequence.last_value), ..advance })
    }
}

pub fn get_progress(sequence: &Sequence, (last_value, is_called): Position) -> (i128, bool) {
    (i128::from(sequence.increment.signum()) * i128::from(last_value), is_called)
}

pub fn iterate_source_sequences(
    databases: &[DatabaseSequences],
) -> impl Iterator<Item = (&DatabaseSequences, &Sequence)> {
    databases.iter().flat_map(|database| database.sequences.iter().map(move |sequence| (database, sequence)))
}

fn iterate_hashes(sequence: &Sequence) -> impl Iterator<Item = i64> {
    sequence.column_hashes.iter().copied().chain([sequence.name_hash])
}

/// The furthest position that one source has had for each of the target's sequences.
pub struct SourcePositions<'a> {
    pub target: &'a TargetSequences,
    /// The OID counter at the fork. Without it, only names match.
    pub first_unshared_oid: Option<u32>,
    pub former_names: FormerNames,
    pub positions: HashMap<SequenceKey, Position>,
    /// The lost positions that have no counterpart, by the OIDs of their database and sequence on the source.
    pub unmatched_rewinds: BTreeMap<(u32, u32), Vec<SequenceRewind>>,
}

impl<'a> SourcePositions<'a> {
    pub fn new(target: &'a TargetSequences) -> Self {
        Self {
            target,
            first_unshared_oid: None,
            former_names: FormerNames::default(),
            positions: HashMap::new(),
            unmatched_rewinds: BTreeMap::new(),
        }
    }

    /// Both branches allocate the same OIDs after their fork, for unrelated objects.
    pub fn is_shared_oid(&self, oid: u32) -> bool {
        self.first_unshared_oid.is_some_and(|first_oid| oid.wrapping_sub(first_oid) >= MAX_UNSHARED_OID_COUNT)
    }

    pub fn is_shared_sequence(&self, (database, oid): (u32, u32)) -> bool {
        self.is_shared_oid(database) && self.is_shared_oid(oid)
    }

    /// Returns the target's databases that have sequences and correspond to one of the source: by its shared OID, its `name`
    /// or a former name.
    pub fn list_database_counterparts(&self, oid: u32, name: Option<&CatalogText>) -> BTreeSet<u32> {
        let former_names = self.former_names.databases.range((oid, String::new())..).take_while(|entry| entry.0 == oid);
        let namesakes = former_names.filter_map(|(_, name)| self.target.databases_by_logged_name.get(name)).flatten();
        namesakes
            .chain(name.and_then(|name| self.target.databases_by_name.get(name)))
            .copied()
            .chain(Some(oid).filter(|oid| self.is_shared_oid(*oid)))
            .filter(|oid| self.target.has_sequences_in(*oid))
            .collect()
    }

    /// A sequence of the source corresponds to the one with its shared OID, to those with any name that it has had since
    /// the fork, and to those of any column that it has had. `hashes` are further names and columns.
    ///
    /// If the sequence itself belongs to that column on the target, then it corresponds to the column's other sequences only
    /// if it has replaced them: the target's default uses only those, and either the source's default uses this one
    /// (`default_hashes`), or its `position` is ahead of the target's.
    fn list_counterparts(
        &self,
        (database, database_name): (u32, Option<&CatalogText>),
        oid: u32,
        hashes: impl IntoIterator<Item = i64>,
        default_hashes: &[i64],
        position: Position,
    ) -> BTreeSet<SequenceKey> {
        let former_names = self.former_names.sequences.range((database, oid, i64::MIN)..=(database, oid, i64::MAX));
        let databases = self.list_database_counterparts(database, database_name);
        let hashes = former_names.map(|entry| entry.2).chain(hashes);
        let names: Vec<_> = hashes.flat_map(|hash| databases.iter().map(move |database| (*database, hash))).collect();
        let is_shared = self.is_shared_sequence((database, oid));
        let keys: BTreeSet<_> = (names.iter())
            .filter_map(|name| Some((name.0, *self.target.sequences_by_name.get(name)?)))
            .chain(Some((database, oid)).filter(|key| is_shared && self.target.sequences.contains_key(key)))
            .collect();
        let mut counterparts = keys.clone();
        for column @ (_, hash) in &names {
            let Some(column_keys) = self.target.sequences_by_column.get(column) else { continue };
            let is_default = |key: &SequenceKey| self.target.get_sequence(*key).default_column_hashes.contains(hash);
            let is_replacement = |key: &SequenceKey| {
                !is_default(key) && (default_hashes.contains(hash) || self.target.is_behind(*key, position))
            };
            let own_keys: Vec<_> = column_keys.iter().filter(|key| keys.contains(key)).collect();
            if own_keys.is_empty() {
                counterparts.extend(column_keys);
            } else if own_keys.into_iter().all(is_replacement) {
                counterparts.extend(column_keys.iter().copied().filter(is_default));
            }
        }
        counterparts
    }

    pub fn list_current_counterparts(
        &self,
        database: &DatabaseSequences,
        sequence: &Sequence,
    ) -> BTreeSet<SequenceKey> {
        let (database, position) = ((database.oid, Some(&database.name)), (sequence.last_value, sequence.is_called));
        self.list_counterparts(
            database,
            sequence.oid,
            iterate_hashes(sequence),
            &sequence.default_column_hashes,
            position,
        )
    }

    /// Yields each of the source's `databases`' sequences with each of its counterparts.
    pub fn iterate_matches<'b>(
        &self,
        databases: &'b [DatabaseSequences],
    ) -> impl Iterator<Item = (SequenceKey, u32, &'b Sequence)> {
        iterate_source_sequences(databases).flat_map(|(database, sequence)| {
            let keys = self.list_current_counterparts(database, sequence);
            keys.into_iter().map(move |key| (key, database.oid, sequence))
        })
    }

    /// Adds the positions that the source has lost. The flag marks those that a new file has kept.
    pub fn add_rewinds(&mut self, head: &[DatabaseSequences], rewinds: Vec<(SequenceRewind, bool)>) {
        let sequences: HashMap<_, _> = iterate_source_sequences(head)
            .map(|(database, sequence)| ((database.oid, sequence.oid), sequence))
            .collect();
        for (rewind, is_position_kept) in rewinds {
            let source_key @ (database, oid) = (rewind.database_oid, rewind.sequence_oid);
            let current_hashes = sequences.get(&source_key).copied().into_iter().flat_map(iterate_hashes);
            let database_name = head.iter().find(|other| other.oid == database).map(|other| &other.name);
            let (hashes, position) = (current_hashes.chain([rewind.name_hash]), (rewind.last_value, rewind.is_called));
            let keys = self.list_counterparts((database, database_name), oid, hashes, &[], position);
            for &key in &keys {
                // A `CYCLE` sequence can have gone on from a kept position to a lower one.
                if !(is_position_kept && self.target.get_sequence(key).is_cyclic) {
                    self.add_position(key, position);
                }
            }
            // `setval(..., false)` can follow the issued values.
            let was_set = sequences.get(&source_key).is_some_and(|sequence| sequence.start_value != rewind.last_value);
            if keys.is_empty() && (rewind.is_called || was_set) {
                self.unmatched_rewinds.entry(source_key).or_default().push(rewind);
            }
        }
    }

    /// Returns the target's databases with a column whose default uses a sequence there, but none at the source's `head`.
    fn list_databases_with_removed_default(&self, head: &[DatabaseSequences]) -> HashSet<u32> {
        let mut source_columns = HashSet::new();
        for database in head {
            for oid in self.list_database_counterparts(database.oid, Some(&database.name)) {
                let hashes = database.sequences.iter().flat_map(|sequence| &sequence.default_column_hashes);
                source_columns.extend(hashes.map(|hash| (oid, *hash)));
            }
        }
        let sequences = self.target.iterate_sequences().filter(|((database, _), sequence)| {
            sequence.default_column_hashes.iter().any(|hash| !source_columns.contains(&(*database, *hash)))
        });
        sequences.map(|((database, _), _)| database).collect()
    }

    /// Returns the source's used sequences that have no counterpart: those of its `head`, and then the dropped ones.
    ///
    /// A function or a trigger can fill a column whose default has lost its sequence. Each sequence of that database
    /// that no default uses can then have an unknown counterpart, so it is returned too.
    pub fn list_unmatched_sequences(&self, head: &[DatabaseSequences]) -> Vec<UnmatchedSequence> {
        let mut rewinds = self.unmatched_rewinds.clone();
        let mut unmatched = Vec::new();
        let changed_databases = self.list_databases_with_removed_default(head);
        for (database, sequence @ &Sequence { oid, .. }) in iterate_source_sequences(head) {
            let is_used = sequence.is_called || sequence.last_value != sequence.start_value;
            let lost_values =
                rewinds.remove(&(database.oid, oid)).into_iter().flatten().map(|rewind| rewind.last_value);
            let values = lost_values.chain(is_used.then_some(sequence.last_value));
            if let Some(last_value) = values.max_by_key(|value| get_progress(sequence, (*value, true)))
                && (self.list_current_counterparts(database, sequence).iter())
                    .all(|key| sequence.default_column_hashes.is_empty() && changed_databases.contains(&key.0))
            {
                let (database, name) = (database.name.to_string(), Some(sequence.name.to_string()));
                unmatched.push(UnmatchedSequence { database, name, oid, last_value });
            }
        }
        // The log lacks a dropped sequence's direction. By default, a sequence moves away from zero.
        let find_furthest =
            |rewinds: Vec<SequenceRewind>| rewinds.into_iter().max_by_key(|rewind| rewind.last_value.unsigned_abs());
        for SequenceRewind { database_name, sequence_oid, last_value, .. } in
            rewinds.into_values().filter_map(find_furthest)
        {
            unmatched.push(UnmatchedSequence { database: database_name, name: None, oid: sequence_oid, last_value });
        }
        unmatched
    }

    pub fn add_position(&mut self, key: SequenceKey, position: Position) {
        let furthest = self.positions.entry(key).or_insert(position);
        *furthest =
            std::cmp::max_by_key(*furthest, position, |value| get_progress(&self.target.sequences[&key], *value));
    }

    /// Adds the positions of a branch that `writes` left earlier. For a `CYCLE` sequence, the latest branch counts.
    pub fn add_earlier_source(&mut self, earlier: SourcePositions) {
        for (key, position) in earlier.positions {
            if !self.target.sequences[&key].is_cyclic || !self.positions.contains_key(&key) {
                self.add_position(key, position);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_target(sequence: Sequence) -> TargetSequences {
        let database =
            DatabaseSequences { oid: 5, name: "sales".into(), sequences: vec![sequence], ..Default::default() };
        TargetSequences::new(vec![database])
    }

    #[test]
    fn sequence_moves_only_forward_and_stops_at_its_limit() {
        for (increment, position, expected) in [
            (1, (10, false), None),
            (1, (10, true), Some((10, true))),
            (1, (9, true), None),
            (1, (-90, true), None),
            (1, (50, false), Some((50, false))),
            (1, (101, false), Some((100, true))),
            (-1, (11, true), None),
            (-1, (i64::MIN, true), Some((-100, true))),
        ] {
            let sequence =
                Sequence { oid: 1, last_value: 10, increment, min_value: -100, max_value: 100, ..Default::default() };
            let advance = build_target(sequence).build_advance((5, 1), position, true);
            assert_eq!(advance.map(|advance| (advance.last_value, advance.is_called)), expected, "{position:?}");
        }
    }

    #[test]
    fn cyclic_sequence_follows_a_source_that_has_cycled() {
        let sequence =
            Sequence { oid: 1, last_value: 900, increment: 1, max_value: 999, is_cyclic: true, ..Default::default() };
        for (value, follows_cycle, has_cycled) in
            [(20, false, true), (800, false, false), (800, true, true), (868, true, false), (-1, true, false)]
        {
            let advance = build_target(sequence.clone()).build_advance((5, 1), (value, true), follows_cycle);
            assert_eq!(advance.map(|advance| advance.cycles_from), has_cycled.then_some(Some(900)), "value={value}");
        }
    }

    #[test]
    fn column_matches_unless_it_still_uses_the_sequence() {
        let build_sequence = |oid, column_hash| Sequence {
            oid,
            name_hash: oid.into(),
            column_hashes: vec![column_hash],
            ..Default::default()
        };
        let sequences = vec![build_sequence(1, 10), build_sequence(2, 10), build_sequence(3, 30)];
        let target = TargetSequences::new(vec![DatabaseSequences { oid: 5, sequences, ..Default::default() }]);
        for (hashes, expected_oids) in
            [([1, 10], vec![1]), ([4, 10], vec![1, 2]), ([1, 30], vec![1, 3]), ([4, 40], vec![])]
        {
            let keys =
                SourcePositions::new(&target).list_counterparts((5, Some(&"".into())), 9, hashes, &[], (1, true));
            assert_eq!(Vec::from_iter(keys.iter().map(|key| key.1)), expected_oids, "hashes={hashes:?}");
        }
    }

    #[test]
    fn logged_database_name_matches_a_name_that_is_not_utf8() {
        let name = CatalogText(b"caf\xe9".to_vec());
        let (sequences, logged_name) = (vec![Sequence::default()], name.to_string());
        let target = TargetSequences::new(vec![DatabaseSequences { oid: 5, name, sequences, ..Default::default() }]);
        let mut source = SourcePositions::new(&target);
        source.former_names.databases.insert((30_000, logged_name));
        assert_eq!(source.list_database_counterparts(30_000, None), [5].into());
        assert_eq!(source.list_database_counterparts(29_999, None), [].into());
    }

    #[test]
    fn oid_matches_only_if_it_is_older_than_the_fork() {
        let target = build_target(Sequence { oid: 20_000, name_hash: 1, ..Default::default() });
        for (first_unshared_oid, database, name_hash, is_match) in [
            (20_001, (5, "renamed"), 2, true),
            (20_000, (5, "sales"), 2, false),
            (20_000, (5, "renamed"), 1, true),
            (20_001, (30_000, "sales"), 2, false),
            (20_001, (30_000, "sales"), 1, true),
            (u32::MAX, (5, "sales"), 2, false),
        ] {
            let source =
                SourcePositions { first_unshared_oid: Some(first_unshared_oid), ..SourcePositions::new(&target) };
            let keys =
                source.list_counterparts((database.0, Some(&database.1.into())), 20_000, [name_hash], &[], (1, true));
            assert_eq!(!keys.is_empty(), is_match, "{first_unshared_oid} {database:?} {name_hash}");
        }
    }
}
