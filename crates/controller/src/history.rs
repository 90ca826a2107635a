//! Lists a branch's notable transactions. It needs the log and the first shard, but not the branch's server.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use branchline_log::{CommitLocation, MAX_CLOCK_SKEW};
use branchline_metadata::records::{BranchRecord, DatabaseRecord};
use branchline_rpc::calls::history::{
    BatchRun, CommitRate, CountCommits, HistoryPage, ListRelatedRuns, ListRunCommits, LoggedXid, NotableCommit,
    SearchHistory,
};
use branchline_types::{BranchId, Error, Lsn, Result, TableChange, Timestamp};

use crate::api::{CommitRateChart, History, HistoryChange, HistoryEntry, HistoryQuery, HistoryRun};
use crate::controller::Controller;
use crate::first_shard::{call_first_shard, widen_xids};
use crate::reassigned_names::{format_unique_name, has_ambiguous_name, has_had_writes};
use crate::targets;

const DEFAULT_LIMIT: usize = 50;
pub const MAX_LIMIT: usize = 1000;

/// Returns the greatest number of entries, and the restorable commit times that `query` selects.
pub fn validate_query(
    database: &DatabaseRecord,
    query: &HistoryQuery,
    now: Timestamp,
) -> Result<(usize, RangeInclusive<Timestamp>)> {
    let max_count = query.limit.unwrap_or(DEFAULT_LIMIT);
    if !(1..=MAX_LIMIT).contains(&max_count) {
        return Err(Error::invalid_input(format!("limit={max_count} is not between 1 and {MAX_LIMIT}")));
    }
    if let Some((since, until)) = query.since.zip(query.until).filter(|(since, until)| since > until) {
        return Err(Error::invalid_input(format!("since={since} is after until={until}")));
    }
    let oldest_time = targets::get_oldest_restorable_time(database, now);
    let latest_time = now + targets::MAX_FUTURE_WAIT;
    let commit_times = query.since.map_or(oldest_time, |since| since.clamp(oldest_time, latest_time.max(oldest_time)))
        ..=query.until.map_or(latest_time, |until| until.min(latest_time));
    let has_filter = query.since.is_some() || query.until.is_some() || query.table.is_some() || query.xid.is_some();
    if query.run.is_some() && (has_filter || query.limit.is_some()) {
        return Err(Error::invalid_input("run cannot be combined with another parameter"));
    }
    Ok((max_count, commit_times))
}

pub async fn search_history(
    controller: &Controller,
    database: &DatabaseRecord,
    branch: &BranchRecord,
    query: HistoryQuery,
) -> Result<History> {
    let now = controller.clock.get_time();
    let (max_count, commit_times) = validate_query(database, &query, now)?;
    let oldest_time = targets::get_oldest_branch_time(database, branch, now);
    let commit_times = oldest_time.max(*commit_times.start())..=*commit_times.end();
    let logged_xid = query.xid.map(|xid| xid as u32);
    let search =
        SearchHistory { branch: branch.id, commit_times, oldest_time, table: query.table, xid: logged_xid, max_count };
    let read_rate = async || {
        let search = SearchHistory { xid: None, table: None, max_count: 0, ..search.clone() };
        call_first_shard(controller, database.id, &search).await.map(|page| convert_rate(page.rate))
    };
    if let Some(xid) = query.run {
        let transactions = list_run_entries(controller, database, branch, xid).await?;
        return Ok(History {
            transactions,
            continue_until: None,
            incomplete_until: None,
            commit_rate: read_rate().await?,
        });
    }
    let Some(xid) = query.xid else {
        let HistoryPage { commits, runs, continue_until, incomplete_until, rate } =
            call_first_shard(controller, database.id, &search).await?;
        let mut entries = merge_entries(commits, runs);
        // The state before a commit at `oldest_time` is not retained.
        entries.retain(|(commit, _)| commit.commit_time > oldest_time);
        let continue_until = entries.get(max_count).map(|(commit, _)| commit.commit_time).or(continue_until);
        entries.truncate(max_count);
        let transactions = convert_entries(controller, branch, entries).await?;
        return Ok(History { transactions, continue_until, incomplete_until, commit_rate: convert_rate(rate) });
    };

    // The log's index finds any XID, and its commit time then locates the summary.
    let mut transactions = Vec::new();
    if let Some(CommitLocation { end, .. }) = targets::find_commit(controller, database, branch, xid).await?
        && search.commit_times.contains(&end.commit_time)
    {
        let commit_times = end.commit_time - MAX_CLOCK_SKEW..=end.commit_time;
        let summary_search = SearchHistory { commit_times, ..search.clone() };
        let page = call_first_shard(controller, database.id, &summary_search).await?;
        match merge_entries(page.commits, page.runs).pop() {
            Some((commit, run)) => transactions.push(convert_commit(
                get_origin_name(controller, branch, end.lsn),
                NotableCommit { commit_time: end.commit_time, ..commit },
                run,
                xid,
            )),
            None if search.table.is_some() => {}
            None => transactions.push(HistoryEntry {
                branch: get_origin_name(controller, branch, end.lsn),
                commit_time: end.commit_time,
                xid,
                lsn: end.lsn,
                database: None,
                role: None,
                application_name: None,
                changes: Vec::new(),
                incomplete: true,
                run: None,
            }),
        }
    }
    Ok(History { transactions, continue_until: None, incomplete_until: None, commit_rate: read_rate().await? })
}

async fn locate_run(
    controller: &Controller,
    database: &DatabaseRecord,
    branch: &BranchRecord,
    xid: u64,
) -> Result<Option<ListRunCommits>> {
    Ok(targets::find_commit(controller, database, branch, xid).await?.map(|CommitLocation { end, .. }| {
        let commit_times = end.commit_time - MAX_CLOCK_SKEW..=end.commit_time;
        let fork = branch.find_fork_after(end.lsn).map(|fork| (fork.branch, fork.position.lsn));
        ListRunCommits { branch: branch.id, xid: xid as u32, commit_times, fork }
    }))
}

/// Returns the other runs in which the client of the run from `xid` changed its tables in its period, newest first.
pub async fn list_related_runs(
    controller: &Controller,
    database: &DatabaseRecord,
    branch: &BranchRecord,
    xid: u64,
) -> Result<Vec<HistoryEntry>> {
    let Some(run) = locate_run(controller, database, branch, xid).await? else { return Ok(Vec::new()) };
    let runs = call_first_shard(controller, database.id, &ListRelatedRuns { run }).await?;
    convert_entries(controller, branch, merge_entries(Vec::new(), runs)).await
}

/// Returns the transaction `xid` and the batches that continue it, newest first.
async fn list_run_entries(
    controller: &Controller,
    database: &DatabaseRecord,
    branch: &BranchRecord,
    xid: u64,
) -> Result<Vec<HistoryEntry>> {
    let mut commits = Vec::new();
    if let Some(call) = locate_run(controller, database, branch, xid).await? {
        commits = call_first_shard(controller, database.id, &call).await?;
    }
    if commits.is_empty() {
        return Err(Error::not_found(format!("the history of {} has no batch with XID {xid}", branch.name)));
    }
    convert_entries(controller, branch, merge_entries(commits, Vec::new())).await
}

async fn convert_entries(
    controller: &Controller,
    branch: &BranchRecord,
    entries: Vec<(NotableCommit, Option<HistoryRun>)>,
) -> Result<Vec<HistoryEntry>> {
    let xids = widen_xids(controller, entries.iter().map(|(commit, _)| locate_xid(branch, commit)).collect()).await?;
    Ok(std::iter::zip(entries, xids)
        .map(|((commit, run), xid)| convert_commit(get_origin_name(controller, branch, commit.lsn), commit, run, xid))
        .collect())
}

/// Returns the commits and the runs' first commits, newest first.
fn merge_entries(commits: Vec<NotableCommit>, runs: Vec<BatchRun>) -> Vec<(NotableCommit, Option<HistoryRun>)> {
    let split_run = |BatchRun { first_commit, last_commit_time, transaction_count, .. }| {
        (first_commit, Some(HistoryRun { transaction_count, last_commit_time }))
    };
    let mut entries: Vec<_> =
        commits.into_iter().map(|commit| (commit, None)).chain(runs.into_iter().map(split_run)).collect();
    entries.sort_by_key(|(commit, _)| std::cmp::Reverse(commit.lsn));
    entries
}

/// Returns the name of `branch` or of its ancestor, whichever has made the commit that ends at `lsn`. If no name selects
/// that ancestor, it returns that of `branch`, whose history has the commit too.
fn get_origin_name(controller: &Controller, branch: &BranchRecord, lsn: Lsn) -> String {
    let origin = branch.find_fork_after(lsn).and_then(|fork| controller.branches.get_record(&fork.branch));
    let origin = origin.filter(|origin| {
        origin.is_internal() || !has_ambiguous_name(controller, origin) || has_had_writes(controller, origin.id)
    });
    match origin {
        Some(origin) if origin.is_internal() => origin.name.clone(),
        Some(origin) => format_unique_name(controller, &origin),
        None => format_unique_name(controller, branch),
    }
}

fn locate_xid(branch: &BranchRecord, commit: &NotableCommit) -> LoggedXid {
    LoggedXid { branch: branch.find_log(commit.lsn), lsn: commit.lsn, xid: commit.xid }
}

/// Returns the last log that the histories of `branch`, up to `head_lsn`, and of `other` share, and its last shared LSN.
pub fn find_shared_end(branch: &BranchRecord, head_lsn: Lsn, other: &BranchRecord) -> Result<(BranchId, Lsn)> {
    find_shared_log(iterate_logs(branch, head_lsn), other)
}

fn iterate_logs(branch: &BranchRecord, end_lsn: Lsn) -> impl Iterator<Item = (BranchId, Lsn)> {
    std::iter::once((branch.id, end_lsn)).chain(branch.ancestry.iter().map(|fork| (fork.branch, fork.position.lsn)))
}

/// Like [`find_shared_end`], for a history that is given by its logs and their ends, newest first.
pub fn find_shared_log(
    mut logs: impl Iterator<Item = (BranchId, Lsn)>,
    other: &BranchRecord,
) -> Result<(BranchId, Lsn)> {
    let other_logs: HashMap<_, _> = iterate_logs(other, Lsn::MAX).collect();
    let shared_end = logs.find_map(|(log, lsn)| Some((log, lsn.min(*other_logs.get(&log)?))));
    shared_end.ok_or_else(|| Error::internal(format!("{} has no common ancestor with the other branch", other.id)))
}

/// Returns the number of commits that the history of `branch` has and that of `other` lacks.
pub async fn count_missing_commits(
    controller: &Controller,
    branch: &BranchRecord,
    other: &BranchRecord,
) -> Result<u64> {
    let head_lsn = controller.log.get_head(branch.id).await?.lsn;
    let (shared_log, shared_lsn) = find_shared_end(branch, head_lsn, other)?;
    let shared_end = CountCommits { branch: shared_log, lsn: shared_lsn };
    let database = branch.id.get_database();
    let head = CountCommits { branch: branch.id, lsn: head_lsn };
    let (count, shared_count) = tokio::try_join!(
        call_first_shard(controller, database, &head),
        call_first_shard(controller, database, &shared_end)
    )?;
    Ok(count.saturating_sub(shared_count))
}

fn convert_commit(
    branch: String,
    NotableCommit { commit_time, lsn, summary, .. }: NotableCommit,
    run: Option<HistoryRun>,
    xid: u64,
) -> HistoryEntry {
    let convert_change = |TableChange { action, table, row_count }| {
        let previous_value = row_count.filter(|_| action == TableChange::SETVAL_ACTION).map(|bits| bits as i64);
        let (action, detail) = match action.split_once(TableChange::DETAIL_SEPARATOR) {
            Some((action, detail)) => (action.to_owned(), Some(detail.to_owned())),
            None => (action, None),
        };
        HistoryChange {
            action,
            detail,
            table,
            row_count: row_count.filter(|_| previous_value.is_none()),
            previous_value,
        }
    };
    HistoryEntry {
        branch,
        commit_time,
        xid,
        lsn,
        database: Some(summary.database),
        role: Some(summary.role),
        application_name: Some(summary.application_name),
        changes: summary.changes.into_iter().map(convert_change).collect(),
        incomplete: summary.is_incomplete,
        run,
    }
}

fn convert_rate(CommitRate { start_time, interval_seconds, commit_counts }: CommitRate) -> CommitRateChart {
    CommitRateChart { start_time, interval_seconds, commit_counts }
}
