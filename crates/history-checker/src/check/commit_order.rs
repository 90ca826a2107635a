//! The order of the commits on each counter of `main`, taken from the final read.
//!
//! Each transaction increments two counters, so the counters' values name a set of transactions: a prefix of each
//! counter's order. Prefix and suffix aggregates make the check of one observation independent of the history's length.

use std::collections::HashMap;

use super::{Guarantee, Report};
use crate::history::{
    COUNTERS_PER_GROUP, Commit, Counter, Event, Interval, Micros, Snapshot, TransactionId, format_time,
};

/// Describes one value of one counter.
#[derive(Clone, Copy)]
struct Version {
    transaction: TransactionId,
    entry_checksum: i64,
    /// The values of the group's counters that the transactions up to this one wrote.
    required_values: [usize; COUNTERS_PER_GROUP],
    /// The latest sending of a COMMIT among the transactions up to this one.
    latest_send: (Micros, TransactionId),
    /// The earliest acknowledgement among the transactions after this one.
    next_acknowledgement: (Micros, TransactionId),
}

const INITIAL_VERSION: Version = Version {
    transaction: 0,
    entry_checksum: 0,
    required_values: [0; COUNTERS_PER_GROUP],
    latest_send: (Micros::MIN, 0),
    next_acknowledgement: (Micros::MAX, 0),
};

pub(super) struct CommitOrder {
    /// Indexed by counter, then by value.
    versions: Vec<Vec<Version>>,
}

impl CommitOrder {
    /// Also checks the final read against the commits. Returns `None` if the history has no final read.
    pub fn build_from_history(events: &[Event], report: &mut Report) -> Option<Self> {
        let mut commits = Vec::new();
        let mut final_entries = None;
        for event in events {
            match event {
                Event::Commit(commit) => commits.push(commit),
                Event::FinalEntries(entries) => final_entries = Some(entries),
                _ => {}
            }
        }
        check_unique_values(&commits, report);
        let commits_by_id = commits.iter().map(|commit| (commit.id, *commit)).collect();
        let entries_by_counter = final_entries?.iter().enumerate();
        let versions = entries_by_counter.map(|(index, ids)| build_versions(index, ids, &commits_by_id, report));
        let order = Self { versions: versions.collect() };
        for commit in commits {
            order.check_final_presence(commit, report);
        }
        Some(order)
    }

    fn get_version(&self, counter_index: usize, value: usize) -> Option<&Version> {
        self.versions.get(counter_index)?.get(value)
    }

    pub fn get_transaction(&self, counter_index: usize, value: usize) -> Option<TransactionId> {
        self.get_version(counter_index, value).map(|version| version.transaction)
    }

    pub fn list_final_values(&self) -> impl Iterator<Item = usize> {
        self.versions.iter().map(|versions| versions.len() - 1)
    }

    fn check_final_presence(&self, commit: &Commit, report: &mut Report) {
        let is_present = commit.updates.map(|(index, value)| self.get_transaction(index, value) == Some(commit.id));
        let id = commit.id;
        let time = format_time(commit.interval.end);
        if is_present[0] != is_present[1] {
            report.add_violation(Guarantee::Atomicity, format!("main has half of transaction {id}, ended at {time}"));
        } else if commit.is_acknowledged && !is_present[0] {
            report.add_violation(Guarantee::Durability, format!("main lacks transaction {id}, acknowledged at {time}"));
        }
    }

    /// Requires that `counters` show only whole transactions that `main` still has at the end. The other checks
    /// assume that this one passed.
    pub fn check_consistency(&self, counters: &[Counter]) -> Result<(), (Guarantee, String)> {
        let expected_count = self.versions.len();
        if counters.len() != expected_count {
            return Err((Guarantee::Atomicity, format!("it has {} counters, not {expected_count}", counters.len())));
        }
        for (index, counter) in counters.iter().enumerate() {
            let version = self.get_version(index, counter.value);
            let Some(version) = version.filter(|version| version.transaction == counter.last_transaction) else {
                return Err((Guarantee::Durability, format!("counter {index} is {counter:?}, which main later lacks")));
            };
            let mut requirements = (index - index % COUNTERS_PER_GROUP..).zip(version.required_values);
            if let Some((other, _)) = requirements.find(|&(other, value)| counters[other].value < value) {
                let message = format!("a transaction is visible in counter {index} but not in counter {other}");
                return Err((Guarantee::Atomicity, message));
            }
        }
        Ok(())
    }

    /// Requires every transaction acknowledged before `bounds.start`, and none whose COMMIT was sent after `bounds.end`.
    pub fn check_time_bounds(&self, counters: &[Counter], bounds: Interval) -> Result<(), String> {
        for version in counters.iter().enumerate().filter_map(|(index, counter)| self.get_version(index, counter.value))
        {
            let (time, id) = version.next_acknowledgement;
            if time < bounds.start {
                return Err(format!("it lacks transaction {id}, acknowledged {} µs earlier", bounds.start - time));
            }
            let (time, id) = version.latest_send;
            if time > bounds.end {
                return Err(format!("it has transaction {id}, whose COMMIT was sent {} µs later", time - bounds.end));
            }
        }
        Ok(())
    }

    /// Requires that all tables of `snapshot` show the same whole transactions.
    pub fn check_snapshot(&self, snapshot: &Snapshot) -> Result<(), (Guarantee, String)> {
        self.check_consistency(&snapshot.counters)?;
        let digest_result = self.check_entry_digests(&snapshot.counters, &snapshot.entry_digests);
        digest_result.map_err(|problem| (Guarantee::Atomicity, problem))?;
        if snapshot.wrong_slot_count != 0 {
            return Err((Guarantee::Atomicity, format!("{} slots contradict its counters", snapshot.wrong_slot_count)));
        }
        Ok(())
    }

    /// Requires that a snapshot's entries are those of the transactions that its counters show.
    fn check_entry_digests(&self, counters: &[Counter], digests: &[(usize, i64)]) -> Result<(), String> {
        for (index, counter) in counters.iter().enumerate() {
            let expected =
                self.get_version(index, counter.value).map(|version| (counter.value, version.entry_checksum));
            let actual = digests.get(index).copied();
            if actual != expected {
                return Err(format!("counter {index} has the entry digest {actual:?}, expected {expected:?}"));
            }
        }
        Ok(())
    }
}

/// Row locks let one server give out each value of a counter once, so a duplicate shows a second line of writes.
fn check_unique_values(commits: &[&Commit], report: &mut Report) {
    let mut owners = HashMap::new();
    for commit in commits.iter().filter(|commit| commit.is_acknowledged) {
        for (index, value) in commit.updates {
            if let Some(other_id) = owners.insert((index, value), commit.id) {
                let id = commit.id;
                let time = format_time(commit.interval.end);
                let message = format!("transactions {other_id} and {id} (at {time}) set counter {index} to {value}");
                report.add_violation(Guarantee::OneWriter, message);
            }
        }
    }
}

fn build_versions(
    counter_index: usize,
    transactions: &[TransactionId],
    commits: &HashMap<TransactionId, &Commit>,
    report: &mut Report,
) -> Vec<Version> {
    let mut versions = vec![INITIAL_VERSION];
    for (value, &id) in (1..).zip(transactions) {
        let mut version = Version { transaction: id, ..versions[value - 1] };
        version.entry_checksum ^= id * value as i64;
        match commits.get(&id).filter(|commit| commit.updates.contains(&(counter_index, value))) {
            Some(commit) => {
                version.latest_send = version.latest_send.max((commit.interval.start, id));
                for (index, value) in commit.updates {
                    let required_value = &mut version.required_values[index % COUNTERS_PER_GROUP];
                    *required_value = value.max(*required_value);
                }
            }
            None => report.add_violation(
                Guarantee::Atomicity,
                format!(
                    "main has value {value} of counter {counter_index} from transaction {id}, which no COMMIT covers"
                ),
            ),
        }
        versions.push(version);
    }
    for value in (1..versions.len()).rev() {
        let Version { transaction, next_acknowledgement, .. } = versions[value];
        let commit = commits.get(&transaction).filter(|commit| commit.is_acknowledged);
        let time = commit.map_or(Micros::MAX, |commit| commit.interval.end);
        versions[value - 1].next_acknowledgement = next_acknowledgement.min((time, transaction));
    }
    versions
}
