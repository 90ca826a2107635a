//! Adds up batches, so that a mistake that is split into many small transactions is listed as one entry.
//!
//! Runs are identified by names and not by sessions, so they continue across connections, swaps and crashes. A batch
//! is stored, and rewrites its run's value. See journal/history.md.

use std::time::Duration;

use branchline_rpc::calls::history::{BatchRun, NotableCommit, NotableShare};
use branchline_types::{TableChange, TransactionSummary};

use super::members::RunMembership;
use super::*;

/// A longer pause between two batches starts a new run.
pub const MAX_BATCH_INTERVAL: Duration = Duration::from_secs(60);
/// A new run closes the least recently extended one if this many are open.
const OPEN_RUN_CAPACITY: usize = 1024;
/// Each search reads all closed runs.
const CLOSED_RUN_CAPACITY: u64 = 4096;
/// From this many transactions on, a run's entry replaces the entries of those that are notable by themselves.
const LONG_RUN_LENGTH: u64 = 10;
/// A transaction with this many times the rows of a long run's largest one does not continue that run.
const OUTLIER_FACTOR: u64 = 4;
const MAX_RUN_CHANGES: usize = 100;
const CLOSED_COUNT_KEY: Key = build_key(0, 3);
const DISCARD_TIME_KEY: Key = build_key(9, 1);

fn get_open_key(index: usize) -> Key {
    build_key(0, 4 + index as u32)
}

fn get_closed_key(sequence_number: u64) -> Key {
    build_key(5, (sequence_number % CLOSED_RUN_CAPACITY) as u32)
}

pub fn is_same_target(left: &TableChange, right: &TableChange) -> bool {
    left.action == right.action && left.table == right.table
}

/// Tells whether the client of `run` has committed `commit` soon enough to continue it.
fn is_in_succession(run: &BatchRun, commit: &NotableCommit) -> bool {
    commit.commit_time <= run.last_commit_time + MAX_BATCH_INTERVAL
        && is_same_client(&run.first_commit.summary, &commit.summary)
}

fn is_same_client(left: &TransactionSummary, right: &TransactionSummary) -> bool {
    (&left.database, &left.role, &left.application_name) == (&right.database, &right.role, &right.application_name)
}

/// Tells whether one script can have made both, in any way: a much larger batch starts another run, and so does one whose
/// updates count as deletions, because they move rows between partitions.
pub fn is_related(left: &BatchRun, right: &BatchRun) -> bool {
    is_in_succession(left, &right.first_commit)
        && is_in_succession(right, &left.first_commit)
        && iterate_counted_changes(left)
            .any(|change| iterate_counted_changes(right).any(|other| other.table == change.table))
}

/// A parent has no count if only its children were named. Such a change is listed, but links no batches.
fn iterate_counted_changes(run: &BatchRun) -> impl Iterator<Item = &TableChange> {
    run.first_commit.summary.changes.iter().filter(|change| change.row_count.is_some())
}

fn has_target(run: &BatchRun, change: &TableChange) -> bool {
    iterate_counted_changes(run).any(|existing| is_same_target(existing, change))
}

/// Cascades and triggers change other tables in some batches only, so one of the batch's large changes in the run suffices.
pub fn is_continuation(run: &BatchRun, commit: &NotableCommit) -> bool {
    let changes = commit.summary.changes.iter().filter(|change| is_row_change(change));
    let max_row_count = changes.clone().filter_map(|change| change.row_count).max();
    let min_row_count = max_row_count.min(Some(TransactionSummary::BATCH_ROW_COUNT));
    is_in_succession(run, commit)
        && changes.filter(|change| change.row_count >= min_row_count).any(|change| has_target(run, change))
}

pub fn build_run(first_commit: NotableCommit, is_notable_alone: bool) -> BatchRun {
    BatchRun {
        last_commit_time: first_commit.commit_time,
        max_row_count: count_rows(&first_commit),
        first_commit,
        transaction_count: 1,
        notable_commits: if is_notable_alone { NotableShare::All } else { NotableShare::None },
    }
}

/// `addition` began after `run`.
pub fn extend_run(run: &mut BatchRun, addition: BatchRun) {
    run.last_commit_time = run.last_commit_time.max(addition.last_commit_time);
    run.transaction_count += addition.transaction_count;
    run.max_row_count = run.max_row_count.max(addition.max_row_count);
    if run.notable_commits != addition.notable_commits {
        run.notable_commits = NotableShare::Part;
    }
    let (total, commit) = (&mut run.first_commit.summary, addition.first_commit);
    total.is_incomplete |= commit.summary.is_incomplete;
    for change in commit.summary.changes {
        if let Some(existing) = total.changes.iter_mut().find(|existing| is_same_target(existing, &change)) {
            existing.row_count = existing.row_count.into_iter().chain(change.row_count).reduce(u64::saturating_add);
        } else if total.changes.len() < MAX_RUN_CHANGES {
            total.changes.push(change);
        } else {
            total.is_incomplete = true;
        }
    }
}

/// Returns the rest of `run` after its first `batches`, which begins with `next_commit`.
pub fn remove_batches(mut run: BatchRun, batches: &[NotableCommit], next_commit: NotableCommit) -> BatchRun {
    let mut summary = run.first_commit.summary;
    for change in batches.iter().flat_map(|batch| &batch.summary.changes) {
        if let Some(total) = summary.changes.iter_mut().find(|total| is_same_target(total, change)) {
            total.row_count = total.row_count.map(|count| count.saturating_sub(change.row_count.unwrap_or(0)));
        }
    }
    summary.changes.retain(|change| change.row_count != Some(0));
    run.transaction_count -= batches.len() as u64;
    BatchRun { first_commit: NotableCommit { summary, ..next_commit }, ..run }
}

/// A parent's sum counts its children's rows again, but a summary can lack some of those children.
fn count_rows(commit: &NotableCommit) -> u64 {
    let list_counts = |is_inherited| {
        let changes = commit.summary.changes.iter();
        let changes =
            changes.filter(move |change| TableChange::INHERITED_ACTIONS.contains(&&*change.action) == is_inherited);
        changes.filter_map(|change| change.row_count)
    };
    list_counts(true).fold(list_counts(false).fold(0, u64::saturating_add), u64::max)
}

pub fn is_row_change(change: &TableChange) -> bool {
    TableChange::has_exact_count(&change.action)
}

fn has_ddl(commit: &NotableCommit) -> bool {
    !commit.summary.changes.iter().all(is_row_change)
}

/// Beside a transaction that is listed, the smaller ones are listed too. Otherwise a restore before it would keep them.
fn is_notable(run: &BatchRun) -> bool {
    let is_large = count_rows(&run.first_commit) >= TransactionSummary::NOTABLE_ROW_COUNT;
    match run.notable_commits {
        NotableShare::None => is_large,
        NotableShare::Part => true,
        NotableShare::All => is_large && run.transaction_count >= LONG_RUN_LENGTH,
    }
}

/// Tells whether no entry shows the run's transactions.
fn is_unlisted(run: &BatchRun) -> bool {
    run.notable_commits == NotableShare::None && !is_notable(run)
}

/// A mistake must not disappear into the run of a regular job that has the same role and application name.
fn is_outlier(run: &BatchRun, commit: &NotableCommit) -> bool {
    run.transaction_count >= LONG_RUN_LENGTH
        && is_notable(run)
        && count_rows(commit) / OUTLIER_FACTOR >= run.max_row_count
}

/// Tells whether `commit` changes at least `BATCH_ROW_COUNT` rows of a table and action that `run` lacks.
fn has_new_target(run: &BatchRun, commit: &NotableCommit) -> bool {
    let mut changes = commit.summary.changes.iter();
    changes.any(|change| change.row_count >= Some(TransactionSummary::BATCH_ROW_COUNT) && !has_target(run, change))
}

/// Tells whether the entry of `run` stands for `commit`. Without `commit_run`, which ingest has stored, that is a guess.
pub fn is_part_of_run(run: &BatchRun, commit: &NotableCommit, commit_run: Option<Lsn>) -> bool {
    let resembles_member = || {
        commit.lsn > run.first_commit.lsn
            && commit.commit_time <= run.last_commit_time
            && count_rows(commit) <= run.max_row_count
            && !has_ddl(commit)
            && !has_new_target(run, commit)
            && is_continuation(run, commit)
    };
    commit.lsn == run.first_commit.lsn
        || (run.transaction_count >= LONG_RUN_LENGTH
            && commit_run.map_or_else(resembles_member, |lsn| lsn == run.first_commit.lsn))
}

pub struct RunTable {
    /// Element `index` is stored at `get_open_key(index)`. None is ever removed, so those keys have no gaps.
    open_runs: Vec<BatchRun>,
    closed_count: u64,
    batch_count: u64,
}

impl RunTable {
    /// Returns the keys that `load` reads.
    pub fn iterate_state_keys() -> impl Iterator<Item = Key> {
        (0..OPEN_RUN_CAPACITY).map(get_open_key).chain([CLOSED_COUNT_KEY, BATCH_COUNT_KEY])
    }

    pub async fn load(branch: &Branch, lsn: Lsn) -> Result<Self> {
        let keys: Vec<_> = (0..OPEN_RUN_CAPACITY).map(get_open_key).collect();
        let (open_runs, closed_count, batch_count) = tokio::try_join!(
            read_values::<BatchRun>(branch, &keys, lsn),
            read_or_default(branch, CLOSED_COUNT_KEY, lsn),
            read_or_default(branch, BATCH_COUNT_KEY, lsn)
        )?;
        Ok(Self { open_runs: open_runs.into_iter().flatten().collect(), closed_count, batch_count })
    }

    /// Returns the LSN that starts the commit's run. A run that has a notable commit never joins another.
    pub fn add_commit(&mut self, commit: NotableCommit, is_notable_alone: bool, writes: &mut WriteBatch) -> Lsn {
        let lsn = commit.lsn;
        let is_batch = commit.summary.changes.iter().any(is_row_change);
        if is_batch {
            put_value(writes, get_batch_key(self.batch_count), lsn, &commit);
        }
        let mut membership = RunMembership { run: lsn, joined_runs: Vec::new(), is_notable_alone };
        let changed_indexes = match has_ddl(&commit) {
            true => self.mark_runs_before_ddl(&commit),
            false => {
                let indexes = self.add_batch(build_run(commit, is_notable_alone), writes);
                membership.joined_runs = indexes.iter().map(|&index| self.open_runs[index].first_commit.lsn).collect();
                membership.run = membership.joined_runs.remove(0);
                indexes
            }
        };
        if is_batch {
            put_value(writes, get_membership_key(self.batch_count), lsn, &membership);
            self.batch_count += 1;
            put_value(writes, BATCH_COUNT_KEY, lsn, &self.batch_count);
        }
        for index in changed_indexes {
            put_value(writes, get_open_key(index), lsn, &self.open_runs[index]);
        }
        membership.run
    }

    /// Makes the runs notable whose table `commit` goes on to empty or change in bulk. Returns their indexes.
    fn mark_runs_before_ddl(&mut self, commit: &NotableCommit) -> Vec<usize> {
        let shares_table = |run: &BatchRun| {
            let changes = commit.summary.changes.iter();
            let mut losses = changes.filter(|change| TableChange::is_destructive(&change.action));
            losses.any(|loss| run.first_commit.summary.changes.iter().any(|change| change.table == loss.table))
        };
        let indexes = self.find_runs(|run| is_unlisted(run) && is_in_succession(run, commit) && shares_table(run));
        indexes.iter().for_each(|&index| self.open_runs[index].notable_commits = NotableShare::Part);
        indexes
    }

    /// Returns the indexes of the matching runs, the oldest run first.
    fn find_runs(&self, is_match: impl Fn(&BatchRun) -> bool) -> Vec<usize> {
        let mut indexes: Vec<_> = (0..self.open_runs.len()).filter(|&index| is_match(&self.open_runs[index])).collect();
        indexes.sort_by_key(|&index| self.open_runs[index].first_commit.lsn);
        indexes
    }

    /// Extends the oldest run that `batch` continues, and returns its index, followed by those of the runs that joined it.
    fn add_batch(&mut self, batch: BatchRun, writes: &mut WriteBatch) -> Vec<usize> {
        let commit = &batch.first_commit;
        // A notable commit keeps its own entry if it only shares some tables with a listed run, as through a cascade.
        let is_notable_alone = batch.notable_commits == NotableShare::All;
        let is_separate = |run: &BatchRun| is_notable_alone && !is_unlisted(run) && has_new_target(run, commit);
        let mut indexes =
            self.find_runs(|run| is_continuation(run, commit) && !is_outlier(run, commit) && !is_separate(run));
        let Some(&oldest_index) = indexes.first() else { return vec![self.open_run(batch, writes)] };
        // A batch that changes the tables of several runs joins them, so that their rows count towards one total.
        let oldest_run = &self.open_runs[oldest_index];
        let is_disjoint = |run: &BatchRun| !iterate_counted_changes(run).all(|change| has_target(oldest_run, change));
        indexes.retain(|&index| {
            index == oldest_index || (is_unlisted(&self.open_runs[index]) && is_disjoint(&self.open_runs[index]))
        });
        for &index in &indexes[1..] {
            let addition = self.open_runs[index].clone();
            extend_run(&mut self.open_runs[oldest_index], addition);
            // Nothing continues such a run, and it is the first to be replaced.
            self.open_runs[index].first_commit.summary.changes.clear();
            self.open_runs[index].last_commit_time = Timestamp::default();
        }
        extend_run(&mut self.open_runs[oldest_index], batch);
        indexes
    }

    /// Returns the index of `run` in `open_runs`.
    fn open_run(&mut self, run: BatchRun, writes: &mut WriteBatch) -> usize {
        let (lsn, time) = (run.first_commit.lsn, run.last_commit_time);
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
        } else if is_unlisted(&closed_run) && time <= closed_run.last_commit_time + MAX_BATCH_INTERVAL {
            put_value(writes, DISCARD_TIME_KEY, lsn, &Some(closed_run.last_commit_time));
        }
        index
    }
}

/// Returns the notable runs and the open ones that are related to an entry, in no order, and the time up to which others can have been discarded.
pub async fn read_notable_runs(branch: &Branch, lsn: Lsn) -> Result<(Vec<BatchRun>, Option<Timestamp>)> {
    let (RunTable { open_runs, closed_count, .. }, discard_time) = tokio::try_join!(
        RunTable::load(branch, lsn),
        read_or_default::<Option<Timestamp>>(branch, DISCARD_TIME_KEY, lsn)
    )?;
    let keys: Vec<_> = (0..closed_count.min(CLOSED_RUN_CAPACITY)).map(get_closed_key).collect();
    let closed_runs: Vec<BatchRun> = read_values(branch, &keys, lsn).await?.into_iter().flatten().collect();
    // Runs are closed in the order of their last commits.
    let overwrite_time =
        closed_runs.iter().map(|run| run.last_commit_time).min().filter(|_| closed_count > CLOSED_RUN_CAPACITY);
    let listed_runs = Vec::from_iter(open_runs.iter().filter(|run| !is_unlisted(run)).chain(&closed_runs));
    // The reversal of all entries of a client's table must leave none of its batches in that period.
    let is_selected =
        |run: &&BatchRun| is_notable(run) || is_unlisted(run) && listed_runs.iter().any(|other| is_related(run, other));
    let runs = Vec::from_iter(open_runs.iter().filter(is_selected).cloned());
    Ok(([runs, closed_runs].concat(), discard_time.max(overwrite_time)))
}
