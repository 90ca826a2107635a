//! Finds the last positions of the sequences of dropped databases, which `DROP DATABASE` cannot log.

use std::collections::{BTreeMap, HashSet};

use branchline_metadata::records::BranchRecord;
use branchline_rpc::calls::endpoint_state::ReadWriteState;
use branchline_types::{Error, Lsn, Result, Timestamp};

use super::reader::BranchReader;
use super::sequence_positions::SourcePositions;
use crate::api::{HistoryEntry, HistoryQuery, Target};
use crate::history;

/// Returns the source's notable commits after `after_lsn`, newest first.
pub async fn list_commits(
    source: &BranchReader<'_>,
    record: &BranchRecord,
    after_lsn: Lsn,
    since: Option<Timestamp>,
) -> Result<Vec<HistoryEntry>> {
    let mut commits: Vec<HistoryEntry> = Vec::new();
    let mut query = HistoryQuery { since, limit: Some(history::MAX_LIMIT), ..Default::default() };
    loop {
        let page = history::search_history(source.controller, source.database, record, query.clone()).await?;
        let has_reached_start = page.transactions.last().is_some_and(|entry| entry.lsn <= after_lsn);
        // A page repeats the commits at the time of its end.
        let end_lsn = commits.last().map_or(Lsn::MAX, |entry| entry.lsn);
        commits.extend(page.transactions.into_iter().filter(|entry| after_lsn < entry.lsn && entry.lsn < end_lsn));
        if has_reached_start || page.continue_until.is_none() {
            return Ok(commits);
        }
        if page.continue_until == query.until {
            return Err(Error::internal(format!("over {} notable commits have the same time", history::MAX_LIMIT)));
        }
        query.until = page.continue_until;
    }
}

/// Adds the last state of each database in `drops`, which has the XID, OID and name of each attempt to drop one.
/// `has_all_commits` tells whether `commits` reach back to the fork, or to an earlier search.
pub async fn add_dropped_databases(
    source: &BranchReader<'_>,
    drops: &[(u32, u32, String)],
    commits: &[HistoryEntry],
    has_all_commits: bool,
    positions: &mut SourcePositions<'_>,
) -> Result<()> {
    let mut result = Ok(());
    for (oid, name) in BTreeMap::from_iter(drops.iter().map(|(_, oid, name)| (*oid, name))) {
        let build_error = |reason| Err(Error::internal(format!("the dropped database {name} {reason}")));
        let xids: HashSet<_> = drops.iter().filter(|attempt| attempt.1 == oid).map(|attempt| attempt.0).collect();
        let Some(commit) = commits.iter().find(|commit| xids.contains(&(commit.xid as u32))) else {
            if !has_all_commits {
                result = build_error("is older than the retained history");
            }
            continue;
        };
        let build_call = |branch| ReadWriteState { branch, is_temporary: true };
        let mut state = source.read_target(Target::Lsn(Lsn(commit.lsn.0 - 1)), build_call).await?.sequences;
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
