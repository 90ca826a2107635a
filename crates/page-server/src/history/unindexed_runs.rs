//! Reads from the WAL the batches of a run that an earlier release added up without storing them.

use std::collections::HashMap;
use std::ops::Range;

use branchline_log::LogClient;
use branchline_page_protocol::{decode_batch_summary, decode_transaction_summary};
use branchline_postgres_format::{Event, Record, ResourceManager};
use branchline_rpc::calls::history::{BatchRun, NotableCommit};
use branchline_types::{BranchId, Error, Lsn, Result, ShardFilter};

use super::runs::{MAX_BATCH_INTERVAL, build_run, extend_run, is_continuation, is_same_target};
use super::search::check_run_length;

/// Returns `first_commit` and the batches in `lsns` of `branch` that continue it. `entry` is the run that it starts, if that
/// is listed. `filter` is the first shard's.
pub async fn read_run_commits(
    log: &LogClient,
    (branch, lsns, filter): (BranchId, Range<Lsn>, ShardFilter),
    first_commit: NotableCommit,
    entry: Option<&BatchRun>,
) -> Result<Vec<NotableCommit>> {
    let mut subscription = log.subscribe_records(branch, lsns.start, filter);
    let (mut lsn, mut commit_time) = (lsns.start, first_commit.commit_time);
    let mut total = build_run(first_commit.clone(), false);
    let mut commits = vec![first_commit];
    let mut summaries = HashMap::new();
    'scan: while lsn < lsns.end {
        let batch = subscription.receive_batch().await?;
        for record in batch.iterate_records().filter(|record| !record.is_header_only && record.end_lsn <= lsns.end) {
            let record = Record::parse(record.bytes, record.start_lsn, record.end_lsn)?;
            match record.decode_event()? {
                Event::None if record.header.resource_manager == ResourceManager::XLOG => {
                    let data = record.main_data;
                    let summary = decode_batch_summary(data).or_else(|| decode_transaction_summary(data));
                    summaries.extend(summary.map(|summary| (record.header.xid, summary)));
                }
                Event::Completion(completion) => {
                    commit_time = commit_time.max(completion.time);
                    if commit_time
                        > entry.map_or(total.last_commit_time + MAX_BATCH_INTERVAL, |run| run.last_commit_time)
                    {
                        break 'scan;
                    }
                    let Some(summary) = summaries.remove(&completion.xid) else { continue };
                    let commit = NotableCommit { commit_time, xid: completion.xid, lsn: record.end_lsn, summary };
                    if completion.is_commit && is_continuation(&total, &commit) {
                        extend_run(&mut total, build_run(commit.clone(), false));
                        commits.push(commit);
                        check_run_length(commits.len())?;
                    }
                }
                _ => {}
            }
        }
        lsn = batch.end_lsn;
    }
    let Some(entry) = entry else { return Ok(commits) };
    if commits.len() as u64 != entry.transaction_count {
        return Err(Error::refused(format!(
            "an earlier release recorded this run, and the WAL has {} candidates for its {} transactions",
            commits.len(),
            entry.transaction_count
        )));
    }
    subtract_later_commits(&mut commits);
    Ok(commits)
}

/// The first commit of a run's entry has the row counts of all `commits`.
fn subtract_later_commits(commits: &mut [NotableCommit]) {
    let [first, others @ ..] = commits else { return };
    for total in &mut first.summary.changes {
        let changes = others.iter().flat_map(|commit| &commit.summary.changes);
        let later_count =
            changes.filter(|change| is_same_target(change, total)).filter_map(|change| change.row_count).sum();
        total.row_count = total.row_count.map(|count| count.saturating_sub(later_count));
    }
    first.summary.changes.retain(|change| change.row_count != Some(0));
}
