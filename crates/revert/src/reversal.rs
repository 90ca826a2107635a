//! `revert`: the order of its steps, and its report.

use std::collections::{BTreeMap, BTreeSet};

use branchline_jobs::{JobContext, Snapshot};
use branchline_postgres_format::Oid;
use branchline_types::Result;
use futures::future::try_join_all;
use itertools::Itertools;

use crate::apply::{Outcome, Reverter, Target, Verdict, find_replaced_rows, load_policies};
use crate::chains::{ChainIndex, ChainState};
use crate::mistake::{Mistake, Purpose};
use crate::prefetch::prefetch_blocks;
use crate::session::{Row, Session, SqlResult};
use crate::values::{DEFAULT_READER_COUNT, RowValues};
use crate::{LaterState, RevertReport, RevertTask, RowStatus, TableReversal};

/// With a page for each, they fill half of a temporary branch's cache.
const MAX_PREFETCHED_ROWS: usize = 12_000;
/// Advisory locks. One job of a database holds the first, and each session that can write for a job shares the second.
const JOB_LOCK: i64 = i64::from_be_bytes(*b"BLREVERT");
const WRITER_LOCK: i64 = JOB_LOCK + 1;

/// Returns once no session of an earlier job or attempt can commit, so that the log has all of their markers.
async fn open_exclusive_sessions(mistake: &Mistake<'_>, session_count: usize) -> SqlResult<Vec<Session>> {
    let open_session = |_| mistake.open_live_session();
    let sessions = try_join_all((0..session_count).map(open_session)).await?;
    mistake.context.report_progress("waiting for another reversal".into());
    let statements = format!(
        "SET LOCAL lock_timeout = 0; SELECT pg_advisory_lock({JOB_LOCK}); SELECT pg_advisory_xact_lock({WRITER_LOCK})"
    );
    sessions[0].execute_statements(&statements).await?;
    // The first session comes last, which proves that it held its lock until all others had theirs.
    for session in sessions.iter().rev() {
        session.execute_statements(&format!("SELECT pg_advisory_lock_shared({WRITER_LOCK})")).await?;
    }
    Ok(sessions)
}

async fn open_rehearsal_sessions(
    mistake: &Mistake<'_>,
    snapshot: &Snapshot<'_>,
    session_count: usize,
) -> SqlResult<Vec<Session>> {
    let open_session = |_| Session::open_snapshot(snapshot, mistake.database);
    try_join_all((0..session_count).map(open_session)).await
}

/// A rehearsal writes the live versions, and its unique checks visit the earlier ones. Their pages are known before their values.
async fn prefetch_table_pages(mistake: &Mistake<'_>, session: &Session, rows: &[ChainIndex]) -> SqlResult<()> {
    let chains = rows.iter().rev().take(MAX_PREFETCHED_ROWS).map(|&index| mistake.get_chain(index));
    let locations =
        chains.flat_map(|chain| [chain.live.map(|live| live.0), chain.before.map(|before| before.location)]);
    for (table, blocks) in locations.flatten().map(|location| (location.table, location.tid.0)).into_group_map() {
        prefetch_blocks(session, table, blocks.into_iter()).await?;
    }
    Ok(())
}

/// Writes each conflict and each merged row to the job's output.
pub async fn run_reversal(context: &JobContext, task: RevertTask) -> Result<RevertReport> {
    revert_each_row(context, &task, &[]).await
}

pub async fn revert_each_row(
    context: &JobContext,
    task: &RevertTask,
    truncated_tables: &[Oid],
) -> Result<RevertReport> {
    let options = &task.options;
    let purpose = Purpose::Revert { skipped_tables: &options.skip_tables, truncated_tables };
    let mut rehearsal_snapshot = (!options.apply).then(|| context.open_snapshot(task.head_lsn));
    let mut mistake = Mistake::load(context, &task.transactions, purpose).await?;
    let policies = load_policies(&mistake.session, options).await?;
    let reader_count = options.job_count.unwrap_or(DEFAULT_READER_COUNT);
    let writer_count = options.job_count.filter(|_| options.batched).unwrap_or(1);

    let (mut live_sessions, mut head_lsn) = (Vec::new(), task.head_lsn);
    mistake.add_new_partitions().await?;
    mistake.follow_chains(head_lsn).await?;
    if options.apply {
        live_sessions = open_exclusive_sessions(&mistake, writer_count).await?;
        head_lsn = live_sessions[0].flush_wal().await?;
        mistake.follow_chains(head_lsn).await?;
    }

    let (mut rows, mut own_xids) = (mistake.list_reverted_rows(), list_own_xids(&mistake));
    rows.retain(|&index| match mistake.get_chain(index).state {
        ChainState::Reverted { is_own_job, is_merged } => is_own_job && is_merged,
        _ => true,
    });
    let prepare_rehearsal = async {
        let Some(snapshot) = rehearsal_snapshot.as_ref().filter(|_| !rows.is_empty()) else { return Ok(Vec::new()) };
        let sessions = open_rehearsal_sessions(&mistake, snapshot, writer_count).await?;
        prefetch_table_pages(&mistake, &sessions[0], &rows).await?;
        Ok(sessions)
    };
    let (values, mut sessions) = tokio::try_join!(RowValues::load(&mistake, &rows, reader_count), prepare_rehearsal)?;
    mistake.snapshots.clear();
    rows.retain(|&index| !matches!(mistake.get_chain(index).state, ChainState::Reverted { .. }));
    mistake.sort_for_reversal(&mut rows);

    let is_conflict = |&index: &ChainIndex| match mistake.get_chain(index).state {
        ChainState::Clean => false,
        state => !(options.merge && state == ChainState::WrittenSince),
    };
    let replaced_rows = find_replaced_rows(&mistake, &values, &rows)?;
    let build_reverter = |target| Reverter::new(&mistake, &values, options, &policies, &replaced_rows, target);
    // A rehearsal on a copy finds every conflict and refusal without locking a row of the branch.
    if !rows.is_empty()
        && (!options.apply || options.batched || !options.skip_conflicts && rows.iter().any(is_conflict))
    {
        let snapshot = rehearsal_snapshot.take().unwrap_or_else(|| context.open_snapshot(head_lsn));
        if sessions.is_empty() {
            sessions = open_rehearsal_sessions(&mistake, &snapshot, writer_count).await?;
        }
        let outcome = build_reverter(Target::Rehearsal).revert_rows(&sessions, &rows).await?;
        drop(sessions);
        // Once batches have committed, no refusal can promise that nothing has changed.
        if !options.apply || outcome.has_conflicts() && !options.skip_conflicts && own_xids.is_empty() {
            return write_report(&mistake, &values, &outcome, false);
        }
    }
    if !options.apply {
        return write_report(&mistake, &values, &Outcome::default(), false);
    }
    let reverter = build_reverter(Target::Live);
    let outcome = reverter.revert_rows(&live_sessions, &rows).await;
    own_xids.extend(reverter.take_committed_xids());
    let outcome = outcome
        .map_err(|error| if own_xids.is_empty() { error } else { error.report_change("reverted some batches") })?;
    let is_applied = options.skip_conflicts || !outcome.has_conflicts() || !own_xids.is_empty();
    let xid = own_xids.first().copied().filter(|_| own_xids.len() == 1);
    Ok(RevertReport { xid, ..write_report(&mistake, &values, &outcome, is_applied)? })
}

/// Returns the commits of the job's earlier attempts.
fn list_own_xids(mistake: &Mistake) -> BTreeSet<u64> {
    let tracker = mistake.tracker.borrow();
    let own_chains =
        tracker.chains.iter().filter(|chain| matches!(chain.state, ChainState::Reverted { is_own_job: true, .. }));
    let mut xids = BTreeSet::new();
    xids.extend(own_chains.map(|chain| chain.later_xid));
    xids
}

fn write_report(mistake: &Mistake, values: &RowValues, outcome: &Outcome, applied: bool) -> Result<RevertReport> {
    let mut tables = BTreeMap::new();
    for &index in mistake.list_reverted_rows().iter() {
        let chain = mistake.get_chain(index);
        if !chain.has_net_change() && !outcome.notes.contains_key(&index) {
            continue;
        }
        let table = mistake.get_root_table(&chain);
        let counts = tables.entry(&table.name).or_insert_with(|| TableReversal {
            database: mistake.session.database_name.clone(),
            name: table.name.clone(),
            ..TableReversal::default()
        });
        let (verdict, (reason, live, later_xid)): (_, (String, Option<Row>, u64)) =
            match (outcome.notes.get(&index), chain.state) {
                (Some(note), _) => (note.verdict, values.spool.read_value(note.details)?),
                (None, ChainState::Reverted { is_own_job: true, is_merged: true }) => {
                    (Verdict::Merged, ("merged before the job was interrupted".into(), None, 0))
                }
                (None, ChainState::Reverted { is_own_job: false, .. }) => {
                    counts.already_reverted_rows += 1;
                    continue;
                }
                (None, _) => {
                    counts.clean_rows += 1;
                    continue;
                }
            };
        let (status, count) = match verdict {
            Verdict::Merged => (RowStatus::Merged, &mut counts.merged_rows),
            Verdict::Conflict | Verdict::Violation => (RowStatus::Conflict, &mut counts.conflict_rows),
        };
        *count += 1;
        let mut row = mistake.describe_row(&chain, status, values.read_row(index)?);
        let live = live.map(|row| table.name_values(row));
        row.later_state = Some(LaterState { live, later_xid: (later_xid != 0).then_some(later_xid), reason });
        mistake.context.write_output(&row)?;
    }
    Ok(RevertReport { applied, tables: tables.into_values().collect(), xid: None, warnings: Vec::new() })
}
