//! Lists production's notable transactions: for each time, those of the branch that had `writes` then.

use std::cmp::Reverse;
use std::collections::HashMap;

use branchline_metadata::records::{BranchRecord, DatabaseRecord};
use branchline_types::{Result, ResultExt};
use futures::{StreamExt, TryStreamExt, stream};

use crate::api::{CommitRateChart, History, HistoryEntry, HistoryQuery};
use crate::controller::Controller;
use crate::sources::{MAX_CONCURRENT_BRANCHES, Production};
use crate::{history, names, targets};

pub async fn search_history(
    controller: &Controller,
    database: &DatabaseRecord,
    query: HistoryQuery,
) -> Result<History> {
    let (max_count, times) = history::validate_query(database, &query, controller.clock.get_time())?;
    let production = &Production::load_without_waiting(controller, database).await?;
    if let Some(xid) = query.xid.or(query.run) {
        let mut branch = production.find_branch_with_commit(xid).await?;
        // A run can continue on a later branch. Like `revert`, it prefers the current one.
        if query.run.is_some() && branch.id != production.history.get_current_branch() {
            let current = names::get_live_branch(controller, production.history.get_current_branch()).await?;
            if targets::find_commit(controller, database, &current, xid).await?.is_some() {
                branch = current;
            }
        }
        return history::search_history(controller, database, &branch, query).await;
    }
    if let Some(until) = query.until {
        production.find_branch_at(until).await?;
    }
    let branches = production.load_branches(&production.history.list_branches(&times)).await?;
    let (mut searches, mut incomplete_until) = (Vec::new(), None);
    for (id, part) in production.history.split_times(&times) {
        let query = HistoryQuery { since: Some(*part.start()), until: Some(*part.end()), ..query.clone() };
        match branches.iter().find(|branch| branch.id == id) {
            Some(branch) => searches.push(async move {
                let search = Box::pin(history::search_history(controller, database, branch, query));
                let page = production.read_candidate(branch, search).await?;
                page.map(|page| (&branch.value, page)).add_context(|| format!("{}/{}", database.name, branch.name))
            }),
            None => incomplete_until = incomplete_until.max(query.until),
        }
    }
    if searches.is_empty() {
        let current = names::get_live_branch(controller, production.history.get_current_branch()).await?;
        return history::search_history(controller, database, &current, query).await;
    }
    let pages: Vec<_> = stream::iter(searches).buffered(MAX_CONCURRENT_BRANCHES).try_collect().await?;
    let merged = merge_pages(&pages, max_count);
    Ok(History { incomplete_until: merged.incomplete_until.max(incomplete_until), ..merged })
}

/// `pages` is newest first, and not empty.
fn merge_pages(pages: &[(&BranchRecord, History)], max_count: usize) -> History {
    let continue_until = pages.iter().filter_map(|(_, page)| page.continue_until).max();
    // A run that spans a fork is on two pages. Each branch can have continued it, and then has an entry under its own name.
    let mut run_ends = HashMap::new();
    let mut transactions = Vec::new();
    for (branch, page) in pages.iter().rev() {
        for entry in page.transactions.iter().filter(|entry| Some(entry.commit_time) >= continue_until) {
            let run_end = entry.run.as_ref().map(|run| run.last_commit_time);
            match run_ends.insert((branch.find_log(entry.lsn), entry.lsn), run_end) {
                None => transactions.push(entry.clone()),
                Some(older_end) if run_end > older_end => {
                    transactions.push(HistoryEntry { branch: branch.name.clone(), ..entry.clone() })
                }
                Some(_) => {}
            }
        }
    }
    transactions.sort_by_key(|entry| Reverse((entry.commit_time, entry.lsn)));
    let continue_until = transactions.get(max_count).map(|entry| entry.commit_time).or(continue_until);
    transactions.truncate(max_count);
    History {
        transactions,
        continue_until,
        incomplete_until: pages.iter().filter_map(|(_, page)| page.incomplete_until).max(),
        commit_rate: merge_charts(&pages.iter().map(|(_, page)| &page.commit_rate).collect::<Vec<_>>()),
    }
}

/// Adds each column to the one that contains its start, so the result can shift commits by one column.
fn merge_charts(charts: &[&CommitRateChart]) -> CommitRateChart {
    const MAX_COLUMN_COUNT: u64 = 60;
    let start_time = charts.iter().map(|chart| chart.start_time).min().unwrap_or_default();
    let get_offset_seconds = |chart: &CommitRateChart, index: usize| {
        chart.start_time.get_duration_since(start_time).as_secs() + index as u64 * chart.interval_seconds
    };
    let end_offsets = charts.iter().map(|chart| get_offset_seconds(chart, chart.commit_counts.len()));
    let total_seconds = end_offsets.max().unwrap_or(0);
    let interval_seconds =
        charts.iter().map(|chart| chart.interval_seconds).fold(total_seconds.div_ceil(MAX_COLUMN_COUNT), u64::max);
    let mut commit_counts = vec![0; total_seconds.div_ceil(interval_seconds) as usize];
    for chart in charts {
        for (index, count) in chart.commit_counts.iter().enumerate() {
            commit_counts[(get_offset_seconds(chart, index) / interval_seconds) as usize] += count;
        }
    }
    CommitRateChart { start_time, interval_seconds, commit_counts }
}
