//! Finds the transactions of a `diff` or a `revert` in the history, and runs its job.

use std::collections::BTreeSet;
use std::ops::Range;

use branchline_jobs::{JobKind, JobTask};
use branchline_metadata::records::{BranchRecord, DatabaseRecord, LogRecord};
use branchline_revert::{DiffTask, LaterDrops, RevertReport, RevertTask, TransactionSet};
use branchline_rpc::calls::history::GetNextXid;
use branchline_types::{BranchId, Error, ErrorKind, Lsn, Result, TableChange};
use futures::{StreamExt, TryStreamExt, stream};

use crate::api::{
    Diff, DiffTransactions, HistoryChange, HistoryEntry, HistoryQuery, Reversal, RevertTransactions, Target,
    WRITES_BRANCH,
};
use crate::controller::Controller;
use crate::request::RequestId;
use crate::sources::Production;
use crate::{first_shard, history, jobs, later_drops, reassigned_names, targets};

const MAX_XID_COUNT: usize = 10_000;
const MAX_JOB_COUNT: usize = 16;
const MAX_CONCURRENT_SEARCHES: usize = 16;
const MAX_CONCURRENT_PROBES: usize = 4;
const MIN_START_DISTANCE_BYTES: u64 = 64 << 10;

pub fn validate_selection(xids: &[u64], run: Option<u64>) -> Result<()> {
    if xids.is_empty() == run.is_none() || xids.len() > MAX_XID_COUNT {
        return Err(Error::invalid_input(format!("pass either run, or between 1 and {MAX_XID_COUNT} xids")));
    }
    Ok(())
}

pub fn validate_job_count(job_count: Option<usize>) -> Result<()> {
    if let Some(count) = job_count.filter(|count| !(1..=MAX_JOB_COUNT).contains(count)) {
        return Err(Error::invalid_input(format!("job_count={count} is not between 1 and {MAX_JOB_COUNT}")));
    }
    Ok(())
}

pub fn validate_reversal(options: &RevertTransactions) -> Result<()> {
    if !(options.merge || options.add_columns.is_empty() && options.keep_columns.is_empty()) {
        return Err(Error::invalid_input("add_columns and keep_columns require merge"));
    }
    validate_job_count(options.job_count)?;
    validate_selection(&options.xids, options.run)
}

/// The transactions that a request names.
struct Selection {
    /// The branch that the name meant when the request began.
    branch: BranchRecord,
    /// A branch whose history has the commits. It differs only for those that `writes` has left behind.
    source: BranchRecord,
    /// Oldest first, and not empty.
    entries: Vec<HistoryEntry>,
}

async fn select_transactions(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    name: &str,
    xids: &[u64],
    run: Option<u64>,
) -> Result<Selection> {
    let branch = jobs::load_branch(controller, request, database, name).await?;
    let production = &Production::load_without_waiting(controller, database).await?;
    let named_branch = &branch;
    let search_commit = |xid: u64| async move {
        let mut source = named_branch.clone();
        if name == WRITES_BRANCH {
            let origin = production.find_branch_with_commit(xid).await?.value;
            if origin.id != source.id && targets::find_commit(controller, database, &source, xid).await?.is_none() {
                source = origin;
            }
        } else if name == source.name {
            Box::pin(reassigned_names::check_xid(controller, database, &source, xid)).await?;
        }
        let query = HistoryQuery { xid: run.is_none().then_some(xid), run, ..HistoryQuery::default() };
        let entries = Box::pin(history::search_history(controller, database, &source, query)).await?.transactions;
        if entries.is_empty() {
            return Err(Error::refused(format!(
                "transaction {xid} has no commit in the retained history of {}",
                source.name
            )));
        }
        Ok((source, entries))
    };
    let xids: BTreeSet<_> = xids.iter().copied().chain(run).collect();
    let results: Vec<_> = stream::iter(xids).map(search_commit).buffered(MAX_CONCURRENT_SEARCHES).try_collect().await?;
    let source = results[0].0.clone();
    if let Some((other, _)) = results.iter().find(|(other, _)| other.id != source.id) {
        return Err(Error::refused(format!(
            "the XIDs belong to both {} and {}; name a branch",
            source.name, other.name
        )));
    }
    let mut entries: Vec<_> = results.into_iter().flat_map(|(_, entries)| entries).collect();
    entries.sort_by_key(|entry| entry.lsn);
    Ok(Selection { branch, source, entries })
}

/// Returns a drop or a truncation. The WAL has no record of each row that those remove. A `DROP TABLE IF EXISTS` without a table
/// has dropped nothing.
fn find_table_loss(selection: &Selection) -> Option<(&HistoryEntry, &HistoryChange)> {
    let is_loss = |action: &str| TableChange::is_destructive(action) && !TableChange::has_exact_count(action);
    selection.entries.iter().find_map(|entry| {
        Some((entry, entry.changes.iter().find(|change| change.table.is_some() && is_loss(&change.action))?))
    })
}

/// Returns a record boundary before `end_lsn` at which `xid` was not assigned yet.
async fn find_start_lsn(
    controller: &Controller,
    database: &DatabaseRecord,
    source: &BranchRecord,
    xid: u64,
    end_lsn: Lsn,
) -> Result<Lsn> {
    let probe_distance = |doubling_count| async move {
        let target = Target::Lsn(Lsn(end_lsn.0.saturating_sub(MIN_START_DISTANCE_BYTES << doubling_count)));
        let (ancestry, is_oldest) = match targets::resolve_target(controller, database, source, target).await {
            Err(error) if error.kind == ErrorKind::Refused => {
                (targets::resolve_oldest_state(controller, database, source).await?, true)
            }
            result => (result?, false),
        };
        let call = GetNextXid { branch: ancestry[0].branch, lsn: ancestry[0].position.lsn };
        Ok::<_, Error>((call.lsn, first_shard::call_first_shard(controller, database.id, &call).await?, is_oldest))
    };
    let doubling_counts = 0..=MIN_START_DISTANCE_BYTES.leading_zeros();
    let mut probes = stream::iter(doubling_counts).map(probe_distance).buffered(MAX_CONCURRENT_PROBES);
    while let Some((lsn, next_xid, is_oldest)) = probes.try_next().await? {
        if next_xid <= xid {
            return Ok(lsn);
        }
        if is_oldest {
            break;
        }
    }
    Err(Error::refused(format!("transaction {xid} began before the retained history; use `branchline restore`")))
}

/// Tells whether a release before 0.2.0 wrote any of `range`. `logs` has each log of the history with its last LSN.
async fn lacks_unlogged_history(controller: &Controller, logs: &[(BranchId, Lsn)], range: Range<Lsn>) -> Result<bool> {
    for (branch, log_end_lsn) in &logs[logs.partition_point(|(_, log_end_lsn)| *log_end_lsn <= range.start)..] {
        let log = controller.metadata.get_required::<LogRecord>(branch).await?;
        let history_start = log.unlogged_history_start.unwrap_or(Lsn::MAX);
        if range.start.max(log.start.lsn) < range.end.min(*log_end_lsn).min(history_start) {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn locate_transactions(
    controller: &Controller,
    database: &DatabaseRecord,
    selection: &Selection,
) -> Result<TransactionSet> {
    let Selection { source, entries, .. } = selection;
    let oldest = entries.iter().min_by_key(|entry| entry.xid).expect("a selection has an entry");
    let forks = source.ancestry.iter().rev().map(|fork| (fork.branch, fork.position.lsn));
    let tables = entries.iter().flat_map(|entry| &entry.changes).filter_map(|change| change.table.clone());
    let listed_tables = Vec::from_iter(BTreeSet::from_iter(tables));
    let logs = Vec::from_iter(forks.chain([(source.id, Lsn::MAX)]));
    let start_lsn = Box::pin(find_start_lsn(controller, database, source, oldest.xid, entries[0].lsn)).await?;
    let end_lsn = entries[entries.len() - 1].lsn;
    Ok(TransactionSet {
        xids: entries.iter().map(|entry| entry.xid).collect(),
        start_lsn,
        end_lsn,
        wal_segment_bytes: database.wal_segment_bytes,
        listed_tables,
        are_reversals: entries.iter().all(|entry| entry.changes.iter().any(|change| change.action == "REVERT")),
        sequence_rewinds: (entries.iter().flat_map(|entry| &entry.changes))
            .filter_map(|change| change.table.clone().zip(change.previous_value))
            .collect(),
        lacks_unlogged_history: lacks_unlogged_history(controller, &logs, start_lsn..end_lsn).await?,
        logs,
    })
}

pub fn build_task(kind: JobKind, parameters: impl serde::Serialize) -> JobTask {
    JobTask { kind, parameters: serde_json::to_value(parameters).expect("a task serializes as JSON") }
}

pub async fn diff_transactions(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    name: &str,
    options: &DiffTransactions,
) -> Result<Diff> {
    let selection = select_transactions(controller, request, database, name, &options.xids, options.run).await?;
    if let Some((entry, change)) = find_table_loss(&selection) {
        return Err(Error::refused(format!(
            "transaction {0} ran {1} on {2}, which logs no rows; `branchline table restore --before-xid {0}` brings them back",
            entry.xid,
            change.action,
            change.table.as_deref().unwrap_or("a table"),
        )));
    }
    let transactions = locate_transactions(controller, database, &selection).await?;
    let task = build_task(
        JobKind::Diff,
        DiffTask { transactions, table: options.table.clone(), max_row_count: options.limit },
    );
    let (report, output) =
        jobs::run_job(controller, request, database, selection.source.id, selection.branch.id, task).await?;
    Ok(Diff { report, output })
}

/// Only the operator can tell a further part of the mistake from a regular job, so such a run is named and not reverted.
fn describe_related_run(entry: &HistoryEntry) -> String {
    let describe_change = |change: &HistoryChange| {
        Some(format!("{} of {} rows in {}", change.action, change.row_count?, change.table.as_ref()?))
    };
    format!(
        "The repair can be incomplete: in the run's period, its client made {} further transactions ({}), which this command \
         leaves. `history --run {2}` lists them, and `revert --run {2}` reverts them.",
        entry.run.as_ref().map_or(1, |run| run.transaction_count),
        Vec::from_iter(entry.changes.iter().filter_map(describe_change)).join(", "),
        entry.xid
    )
}

/// Returns nothing unless the selection is one drop.
async fn find_later_drops(
    controller: &Controller,
    database: &DatabaseRecord,
    selection: &Selection,
) -> Result<LaterDrops> {
    let Selection { branch, entries, .. } = selection;
    if entries.len() > 1 || later_drops::iterate_dropped_tables(&entries[0]).next().is_none() {
        return Ok(LaterDrops::default());
    }
    let target = targets::resolve_target(controller, database, branch, Target::Lsn(entries[0].lsn)).await?;
    let drops = later_drops::list_drops(controller, database, branch, &target[0]).await?;
    later_drops::describe_drops(controller, branch, &drops, &target, Some(entries[0].xid), true).await
}

pub async fn revert_transactions(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    name: &str,
    options: &RevertTransactions,
) -> Result<Reversal> {
    let selection = select_transactions(controller, request, database, name, &options.xids, options.run).await?;
    let Selection { branch, source, .. } = &selection;
    if source.id != branch.id {
        return Err(Error::refused(format!(
            "the transactions committed on {}, and {}, which has writes now, does not contain them",
            source.name, branch.name
        )));
    }
    let transactions = locate_transactions(controller, database, &selection).await?;
    let head_lsn = controller.log.get_head_without_restart(branch.id).await?.lsn;
    let kind = if find_table_loss(&selection).is_some() { JobKind::RevertTables } else { JobKind::Revert };
    let later_drops = Box::pin(find_later_drops(controller, database, &selection)).await?;
    let truncations = selection.entries[0].changes.iter().filter(|change| change.action == "TRUNCATE");
    let truncated_tables = truncations.filter_map(|change| change.table.clone()).collect();
    let task = RevertTask {
        transactions,
        head_lsn,
        options: options.clone(),
        later_drops: later_drops.build_parameter(),
        truncated_tables,
    };
    let task = build_task(kind, task);
    let mut related_runs = Vec::new();
    if let Some(xid) = options.run {
        related_runs = Box::pin(history::list_related_runs(controller, database, source, xid)).await?;
    }
    let (mut report, output): (RevertReport, _) =
        jobs::run_repair_job(controller, request, database, branch.id, branch.id, task, &later_drops).await?;
    report.warnings.extend(related_runs.iter().map(describe_related_run));
    Ok(Reversal { report, branch: branch.name.clone(), output })
}
