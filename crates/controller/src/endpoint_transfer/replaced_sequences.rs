//! Advances the sequences that the source has dropped or restarted, as a mistaken `DROP TABLE` does.
//!
//! The source's head no longer shows how far such a sequence got. Only DDL removes a sequence's file, so a binary search
//! over the source's notable commits finds the last state that has it. A `setval` keeps the file, and the history
//! holds the position before it.

use std::collections::{BTreeMap, HashSet};

use branchline_log::MAX_CLOCK_SKEW;
use branchline_rpc::calls::endpoint_state::{AdvanceSequences, DatabaseSequences, ReadWriteState, Sequence};
use branchline_rpc::calls::history::ListSequenceRewinds;
use branchline_types::{BranchId, Lsn, Result, SequenceRewind};

use super::reader::{BranchReader, call_server};
use crate::api::{HistoryEntry, HistoryQuery, Target};
use crate::preconditions::Preconditions;
use crate::{history, names};

/// The commands that can remove a sequence's file start with one of these.
const REPLACING_COMMANDS: [&str; 4] = ["DROP", "TRUNCATE", "ALTER SEQUENCE", "ALTER TABLE"];

/// Returns pairs of database OID and file number.
fn list_files(databases: &[DatabaseSequences]) -> HashSet<(u32, u32)> {
    let mut files = HashSet::new();
    for database in databases {
        files.extend(database.sequences.iter().map(|sequence| (database.oid, sequence.file_number)));
    }
    files
}

/// Returns an LSN just before each of `commits` that may have removed a file.
fn list_candidate_lsns(commits: &[HistoryEntry]) -> Vec<Lsn> {
    let may_replace_file = |entry: &&HistoryEntry| {
        let is_replacing = |action: &str| REPLACING_COMMANDS.iter().any(|command| action.starts_with(command));
        entry.incomplete || entry.changes.iter().any(|change| is_replacing(&change.action))
    };
    commits.iter().filter(may_replace_file).map(|entry| Lsn(entry.lsn.0 - 1)).collect()
}

/// Returns the positions from which `setval` moved the source's sequences backwards since the branches diverged.
async fn list_rewound_positions(source: &BranchReader<'_>, target: BranchId) -> Result<Vec<DatabaseSequences>> {
    let request = ListSequenceRewinds { branch: source.branch, after_lsn: source.find_shared_end(target).await?.1 };
    let mut databases = BTreeMap::<_, Vec<_>>::new();
    for rewind in history::call_first_shard(source.controller, source.database.id, &request).await? {
        let SequenceRewind { sequence_oid: oid, name_hash, last_value, is_called, .. } = rewind;
        let sequence = Sequence { oid, name_hash, last_value, is_called, ..Default::default() };
        databases.entry((rewind.database_oid, rewind.database_name)).or_default().push(sequence);
    }
    Ok(databases.into_iter().map(|((oid, name), sequences)| DatabaseSequences { oid, name, sequences }).collect())
}

/// Returns the source's notable commits since the branches diverged, newest first.
async fn list_diverged_commits(source: &BranchReader<'_>, target: BranchId) -> Result<Vec<HistoryEntry>> {
    let controller = source.controller;
    let (source_record, target_record) = tokio::try_join!(
        names::get_live_branch(controller, source.branch),
        names::get_live_branch(controller, target)
    )?;
    let (shared_log, shared_lsn) = history::find_shared_end(&source_record, Lsn::MAX, &target_record)?;
    let mut forks = source_record.ancestry.iter().chain(&target_record.ancestry);
    let fork = forks.find(|fork| (fork.branch, fork.position.lsn) == (shared_log, shared_lsn));
    let since = fork.map(|fork| fork.position.commit_time - MAX_CLOCK_SKEW);
    let mut commits = Vec::new();
    let mut query = HistoryQuery { since, limit: Some(history::MAX_LIMIT), ..Default::default() };
    loop {
        let page = history::search_history(controller, source.database, &source_record, query.clone()).await?;
        commits.extend(page.transactions.iter().filter(|entry| entry.lsn > shared_lsn).cloned());
        let has_reached_shared = page.transactions.last().is_some_and(|entry| entry.lsn <= shared_lsn);
        if has_reached_shared || page.continue_until.is_none() || page.continue_until == query.until {
            return Ok(commits);
        }
        query.until = page.continue_until;
    }
}

pub async fn advance_replaced_sequences(
    source: &BranchReader<'_>,
    head_sequences: &[DatabaseSequences],
    target: BranchId,
    preconditions: &Preconditions,
) -> Result<()> {
    let request = ReadWriteState { branch: target };
    let (target_state, commits, rewound_sequences) = tokio::try_join!(
        call_server(source.controller, target, &request),
        list_diverged_commits(source, target),
        list_rewound_positions(source, target)
    )?;
    if !rewound_sequences.is_empty() {
        let request = preconditions.wrap_call(AdvanceSequences { branch: target, sequences: rewound_sequences });
        call_server(source.controller, target, &request).await?;
    }
    let missing_files = &list_files(&target_state.sequences) - &list_files(head_sequences);
    if missing_files.is_empty() {
        return Ok(());
    }
    let lsns = list_candidate_lsns(&commits);
    let mut searches = vec![(&lsns[..], missing_files)];
    while let Some((lsns, files)) = searches.pop() {
        let (newer_lsns, [lsn, older_lsns @ ..]) = lsns.split_at(lsns.len() / 2) else { continue };
        let mut sequences = source.read_target(Target::Lsn(*lsn), |branch| ReadWriteState { branch }).await?.sequences;
        for database in &mut sequences {
            database.sequences.retain(|sequence| files.contains(&(database.oid, sequence.file_number)));
        }
        let present_files = list_files(&sequences);
        if present_files.len() < files.len() {
            searches.push((older_lsns, &files - &present_files));
        }
        if !present_files.is_empty() {
            let request = preconditions.wrap_call(AdvanceSequences { branch: target, sequences });
            call_server(source.controller, target, &request).await?;
            searches.push((newer_lsns, present_files));
        }
    }
    Ok(())
}
