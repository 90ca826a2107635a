//! Adds up batches, so that a mistake that is split into many small transactions is listed as one entry.
//!
//! Runs are identified by names and not by sessions, so they continue across connections, swaps and crashes. A batch
//! rewrites one value. See journal/history.md.

use std::time::Duration;

use branchline_rpc::calls::history::{BatchRun, NotableCommit};
use branchline_types::{TableChange, TransactionSummary};

use super::*;

/// A longer pause between two batches starts a new run.
const MAX_BATCH_INTERVAL: Duration = Duration::from_secs(60);
/// A new run closes the least recently extended one if this many are open.
const OPEN_RUN_CAPACITY: usize = 128;
/// Each search reads all closed runs.
const CLOSED_RUN_CAPACITY: u64 = 4096;
/// From this many transactions on, a run's entry replaces the entries of those that are notable by themselves.
const LONG_RUN_LENGTH: u64 = 10;
/// A transaction with this many times the rows of a long run's largest one does not continue that run.
const OUTLIER_FACTOR: u64 = 4;
const MAX_RUN_CHANGES: usize = 100;
const CLOSED_COUNT_KEY: Key = build_key(0, 3);

fn get_open_key(index: usize) -> Key {
    build_key(0, 4 + index as u32)
}

fn get_closed_key(sequence_number: u64) -> Key {
    build_key(5, (sequence_number % CLOSED_RUN_CAPACITY) as u32)
}

fn is_same_target(left: &TableChange, right: &TableChange) -> bool {
    left.action == right.action && left.table == right.table
}

/// Cascades and triggers change other tables in some batches only, so only the batch's largest change must be in the run.
fn is_continuation(run: &BatchRun, commit: &NotableCommit) -> bool {
    let total = &run.first_commit.summary;
    let batch = &commit.summary;
    let largest_change = batch.changes.iter().max_by_key(|change| change.row_count);
    commit.commit_time <= run.last_commit_time + MAX_BATCH_INTERVAL
        && (&total.database, &total.role, &total.application_name)
            == (&batch.database, &batch.role, &batch.application_name)
        && largest_change.is_some_and(|largest| total.changes.iter().any(|change| is_same_target(change, largest)))
}

fn extend_run(run: &mut BatchRun, commit: NotableCommit) {
    run.last_commit_time = commit.commit_time;
    run.transaction_count += 1;
    run.max_row_count = run.max_row_count.max(count_rows(&commit));
    let total = &mut run.first_commit.summary;
    total.is_incomplete |= commit.summary.is_incomplete;
    for change in commit.summary.changes {
        if let Some(existing) = total.changes.iter_mut().find(|existing| is_same_target(existing, &change)) {
            existing.row_count =
                existing.row_count.zip(change.row_count).map(|(left, right)| left.saturating_add(right));
        } else if total.changes.len() < MAX_RUN_CHANGES {
            total.changes.push(change);
        } else {
            total.is_incomplete = true;
        }
    }
}

fn count_rows(commit: &NotableCommit) -> u64 {
    commit.summary.changes.iter().filter_map(|change| change.row_count).fold(0, u64::saturating_add)
}

fn has_ddl(commit: &NotableCommit) -> bool {
    commit.summary.changes.iter().any(|change| !matches!(&*change.action, "UPDATE" | "DELETE"))
}

fn is_notable(run: &BatchRun) -> bool {
    count_rows(&run.first_commit) >= TransactionSummary::NOTABLE_ROW_COUNT
        && (!run.has_notable_commit || run.transaction_count >= LONG_RUN_LENGTH)
}

/// A mistake must not disappear into the run of a regular job that has the same role and application name.
fn is_outlier(run: &BatchRun, commit: &NotableCommit) -> bool {
    run.transaction_count >= LONG_RUN_LENGTH
        && is_notable(run)
        && count_rows(commit) / OUTLIER_FACTOR >= run.max_row_count
}

/// Tells whether the entry of `run` stands for `commit`.
pub fn is_part_of_run(run: &BatchRun, commit: &NotableCommit) -> bool {
    commit.lsn >= run.first_commit.lsn
        && commit.commit_time <= run.last_commit_time
        && count_rows(commit) <= run.max_row_count
        && !has_ddl(commit)
        && is_continuation(run, commit)
}

pub struct RunTable {
    /// Element `index` is stored at `get_open_key(index)`. None is ever removed, so those keys have no gaps.
    open_runs: Vec<BatchRun>,
    closed_count: u64,
}

impl RunTable {
    pub async fn load(branch: &Branch, lsn: Lsn) -> Result<Self> {
        let keys: Vec<_> = (0..OPEN_RUN_CAPACITY).map(get_open_key).collect();
        let (open_runs, closed_count) = tokio::try_join!(
            read_values::<BatchRun>(branch, &keys, lsn),
            read_or_default(branch, CLOSED_COUNT_KEY, lsn)
        )?;
        Ok(Self { open_runs: open_runs.into_iter().flatten().collect(), closed_count })
    }

    pub fn add_commit(&mut self, commit: NotableCommit, is_notable_alone: bool, writes: &mut WriteBatch) {
        if has_ddl(&commit) {
            return;
        }
        let lsn = commit.lsn;
        let index =
            match self.open_runs.iter().position(|run| is_continuation(run, &commit) && !is_outlier(run, &commit)) {
                Some(index) => {
                    extend_run(&mut self.open_runs[index], commit);
                    index
                }
                None => self.open_run(commit, writes),
            };
        self.open_runs[index].has_notable_commit |= is_notable_alone;
        put_value(writes, get_open_key(index), lsn, &self.open_runs[index]);
    }

    /// Returns the new run's index in `open_runs`.
    fn open_run(&mut self, first_commit: NotableCommit, writes: &mut WriteBatch) -> usize {
        let lsn = first_commit.lsn;
        let run = BatchRun {
            last_commit_time: first_commit.commit_time,
            max_row_count: count_rows(&first_commit),
            first_commit,
            transaction_count: 1,
            has_notable_commit: false,
        };
        if self.open_runs.len() < OPEN_RUN_CAPACITY {
            self.open_runs.push(run);
            return self.open_runs.len() - 1;
        }
        let oldest_index = (0..OPEN_RUN_CAPACITY).min_by_key(|&index| self.open_runs[index].last_commit_time);
        let index = oldest_index.expect("the capacity is positive");
        let closed_run = std::mem::replace(&mut self.open_runs[index], run);
        if is_notable(&closed_run) {
            put_value(writes, get_closed_key(self.closed_count), lsn, &closed_run);
            self.closed_count += 1;
            put_value(writes, CLOSED_COUNT_KEY, lsn, &self.closed_count);
        }
        index
    }
}

/// Returns the open and the closed notable runs, in no order.
pub async fn read_notable_runs(branch: &Branch, lsn: Lsn) -> Result<Vec<BatchRun>> {
    let RunTable { open_runs, closed_count } = RunTable::load(branch, lsn).await?;
    let keys: Vec<_> = (0..closed_count.min(CLOSED_RUN_CAPACITY)).map(get_closed_key).collect();
    let closed_runs = read_values::<BatchRun>(branch, &keys, lsn).await?;
    Ok(open_runs.into_iter().filter(is_notable).chain(closed_runs.into_iter().flatten()).collect())
}
