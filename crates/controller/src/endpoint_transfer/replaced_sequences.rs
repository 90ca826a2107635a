//! Finds the last position of each sequence file that a source has removed without logging that position: by
//! `DROP DATABASE`, or under an earlier release.
//!
//! Only DDL removes a file, and a removed file never returns. So a binary search over the source's notable commits finds
//! the last state that has it.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use branchline_rpc::calls::endpoint_state::{DatabaseSequences, ReadWriteState};
use branchline_types::{Error, Lsn, Result, TableChange};

use super::reader::BranchReader;
use super::sequence_positions::{SequenceKey, SourcePositions};
use crate::api::{HistoryChange, HistoryEntry, Target};

/// Each starts a server.
const MAX_SUCCESSOR_STATES: usize = 32;

/// The source's files for each of the target's sequences in one state, as database OID and file number.
type Files = BTreeMap<SequenceKey, BTreeSet<(u32, u32)>>;

/// One state of the source.
struct State {
    files: Files,
    databases: HashSet<u32>,
}

impl State {
    fn new(positions: &SourcePositions, databases: &[DatabaseSequences]) -> Self {
        let mut files = Files::new();
        for (key, database, sequence) in positions.iterate_matches(databases) {
            files.entry(key).or_default().insert((database, sequence.file_number));
        }
        Self { files, databases: databases.iter().map(|database| database.oid).collect() }
    }
}

pub struct FileSearch<'a> {
    pub source: &'a BranchReader<'a>,
    /// Newest first.
    pub commits: &'a [HistoryEntry],
    /// Whether `commits` reach back to the fork, or to an earlier search.
    pub has_all_commits: bool,
    /// The files whose last positions the log has. It then has those of their successors too, until a `DROP DATABASE`.
    pub logged_files: HashSet<(u32, u32)>,
    /// Those of the target's files that the source's head lacks and the fork had.
    pub shared_files: HashSet<(u32, u32)>,
    /// The XID, OID and name of each logged attempt to drop a database that the target has.
    pub drops: &'a [(u32, u32, String)],
    /// The XIDs of all logged attempts.
    pub logged_drop_xids: HashSet<u32>,
}

fn has_ddl(commit: &HistoryEntry) -> bool {
    let is_ddl = |action: &str| !TableChange::has_exact_count(action) && action != TableChange::SETVAL_ACTION;
    commit.incomplete || commit.changes.iter().any(|change| is_ddl(&change.action))
}

/// Tells whether `commit` drops, restarts or renames an object with the name of one that `removal` has dropped before.
fn may_end_successor(commit: &HistoryEntry, removal: &HistoryEntry) -> bool {
    let is_match = |drop: &HistoryChange, change: &HistoryChange| match drop.table {
        Some(_) => change.table == drop.table && commit.database == removal.database,
        None => drop.action == "DROP DATABASE" && change.action == drop.action,
    };
    let is_ending =
        |change: &&HistoryChange| ["DROP", "TRUNCATE", "ALTER"].iter().any(|verb| change.action.starts_with(verb));
    let mut drops = removal.changes.iter().filter(|change| change.action.starts_with("DROP"));
    commit.lsn > removal.lsn
        && drops.any(|drop| commit.changes.iter().filter(is_ending).any(|change| is_match(drop, change)))
}

impl FileSearch<'_> {
    /// Keeps the sequences of `older` that have lost a file by `newer`, with no logged position.
    fn select_removed_files(&self, mut older: Files, newer: &State) -> Files {
        older.retain(|key, files| {
            let is_kept = |file| newer.files.get(key).is_some_and(|files| files.contains(file));
            let is_logged = |file: &(u32, u32)| self.logged_files.contains(file) && newer.databases.contains(&file.0);
            files.iter().any(|file| !is_kept(file) && !is_logged(file))
        });
        older
    }

    async fn read_state_before(&self, commit: &HistoryEntry) -> Result<Vec<DatabaseSequences>> {
        let build_call = |branch| ReadWriteState { branch, is_temporary: true };
        Ok(self.source.read_target(Target::Lsn(Lsn(commit.lsn.0 - 1)), build_call).await?.sequences)
    }

    /// Adds the last state of each database in `drops`.
    pub async fn add_dropped_databases(&self, positions: &mut SourcePositions<'_>) -> Result<()> {
        let drops = self.drops;
        let mut result = Ok(());
        for (oid, name) in BTreeMap::from_iter(drops.iter().map(|(_, oid, name)| (*oid, name))) {
            let build_error = |reason| Err(Error::internal(format!("the dropped database {name} {reason}")));
            let xids: HashSet<_> = drops.iter().filter(|attempt| attempt.1 == oid).map(|attempt| attempt.0).collect();
            let Some(commit) = self.commits.iter().find(|commit| xids.contains(&(commit.xid as u32))) else {
                if !self.has_all_commits {
                    result = build_error("is older than the retained history");
                }
                continue;
            };
            let mut state = self.read_state_before(commit).await?;
            state.retain(|database| database.oid == oid);
            if state.iter().any(|database| database.is_invalid) {
                result = build_error("was invalid after an earlier, unfinished DROP DATABASE");
            }
            for (key, _, sequence) in positions.iterate_matches(&state).collect::<Vec<_>>() {
                positions.add_position(key, (sequence.last_value, sequence.is_called));
                if sequence.is_unlogged {
                    result = build_error("had an unlogged sequence, whose position is not in the log");
                }
            }
        }
        result
    }

    /// An earlier release, which made `removals`, did not log the end of an object that reused a dropped one's name either.
    async fn add_successors(&self, positions: &mut SourcePositions<'_>, removals: &[&HistoryEntry]) -> Result<()> {
        let is_unlogged = |commit: &HistoryEntry| !self.logged_drop_xids.contains(&(commit.xid as u32));
        let commits: Vec<_> = (self.commits.iter().filter(|commit| is_unlogged(commit)))
            .filter(|commit| removals.iter().any(|removal| is_unlogged(removal) && may_end_successor(commit, removal)))
            .collect();
        for commit in commits.iter().take(MAX_SUCCESSOR_STATES) {
            let state = self.read_state_before(commit).await?;
            for (key, _, sequence) in positions.iterate_matches(&state).collect::<Vec<_>>() {
                positions.add_position(key, (sequence.last_value, sequence.is_called));
            }
        }
        if commits.len() > MAX_SUCCESSOR_STATES {
            return Err(Error::internal(format!(
                "{} transactions have replaced objects that an earlier release dropped, and only the latest \
                {MAX_SUCCESSOR_STATES} were read",
                commits.len()
            )));
        }
        Ok(())
    }

    /// Adds all positions that it finds, also if it returns an error about another.
    pub async fn add_positions(&self, positions: &mut SourcePositions<'_>, head: &[DatabaseSequences]) -> Result<()> {
        let target = positions.target;
        let is_shared =
            |(database, oid): SequenceKey| positions.is_shared_oid(database) && positions.is_shared_oid(oid);
        // The OID counter is logged ahead, so the later sequences of a target that is the parent have shared OIDs too.
        let is_from_fork = |key: SequenceKey, file| file != key.1 || self.shared_files.contains(&(key.0, file));
        let shared_sequences = target
            .iterate_sequences()
            .filter(|(key, sequence)| is_shared(*key) && is_from_fork(*key, sequence.file_number));
        let fork_files =
            shared_sequences.map(|(key, sequence)| (key, [(key.0, sequence.file_number)].into())).collect();
        let commits: Vec<_> = self.commits.iter().filter(|commit| has_ddl(commit)).collect();
        let mut removals = Vec::new();
        let mut result = Ok(());
        let mut report_sequence = |key, reason| {
            result = Err(Error::internal(format!("the last position of {} {reason}", target.describe_sequence(key))));
        };
        // Each search has the states between two others, whose files it knows. The older one is that before
        // `first_commit`, or else the fork's.
        let mut searches = vec![(&commits[..], fork_files, State::new(positions, head), None)];
        while let Some((commits, older_files, newer_state, first_commit)) = searches.pop() {
            let removed_files = self.select_removed_files(older_files, &newer_state);
            if removed_files.is_empty() {
                continue;
            }
            let (newer_commits, [commit, older_commits @ ..]) = commits.split_at(commits.len() / 2) else {
                removals.extend(first_commit);
                let has_shared_file = |files: &BTreeSet<_>| files.iter().any(|file| self.shared_files.contains(file));
                if first_commit.is_none()
                    && !self.has_all_commits
                    && let Some((key, _)) = removed_files.iter().find(|(_, files)| has_shared_file(files))
                {
                    report_sequence(*key, "is older than the retained history");
                }
                continue;
            };
            let state = self.read_state_before(commit).await?;
            let matches = positions.iterate_matches(&state).filter(|(key, ..)| removed_files.contains_key(key));
            for (key, _, sequence) in matches.collect::<Vec<_>>() {
                positions.add_position(key, (sequence.last_value, sequence.is_called));
            }
            let mut middle_state = State::new(positions, &state);
            middle_state.files.retain(|key, _| removed_files.contains_key(key));
            let lost_files = self.select_removed_files(middle_state.files.clone(), &newer_state);
            if let Some((key, ..)) = positions
                .iterate_matches(&state)
                .find(|(key, _, sequence)| sequence.is_unlogged && lost_files.contains_key(key))
            {
                report_sequence(key, "is not in the log, because the sequence was unlogged");
            }
            searches.push((newer_commits, lost_files, newer_state, Some(*commit)));
            searches.push((older_commits, removed_files, middle_state, first_commit));
        }
        self.add_successors(positions, &removals).await.and(result)
    }
}
