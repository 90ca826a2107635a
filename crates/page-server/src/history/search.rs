//! Searches the index. Each round of reads is parallel, and a search takes a few rounds whatever the history's length.

use std::collections::{BTreeMap, HashSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use branchline_page_store::Branch;
use branchline_rpc::calls::history::{
    BatchRun, CommitRate, CountCommits, HistoryPage, ListRelatedRuns, ListRunCommits, NotableCommit, NotableShare,
    SearchHistory,
};
use branchline_types::{BranchId, Error, Lsn, Result, Timestamp};

use super::members::{MemberCollector, RunMembership};
use super::*;
use crate::attachment::Attachments;

const PROBES_PER_ROUND: u64 = 128;
const FIRST_SCAN_LENGTH: u64 = 64;
const MAX_SCAN_LENGTH: u64 = 16_384;
/// A search for a table that matches rarely stops after this many commits.
const MAX_SCANNED_COMMITS: u64 = 100_000;
const MAX_RUN_COMMITS: usize = 10_000;
const RUN_SCAN_LENGTH: usize = 1024;
const MAX_CHART_INTERVALS: i64 = 60;
const MAX_READ_INTERVALS: i64 = 3600;

pub async fn search_history(attachments: Arc<Attachments>, request: SearchHistory) -> Result<HistoryPage> {
    let lsn = attachments.node.log.get_head_without_restart(request.branch).await?.lsn;
    Index::open(&attachments, request.branch, lsn).await?.build_page(&request).await
}

pub async fn count_commits(attachments: Arc<Attachments>, CountCommits { branch, lsn }: CountCommits) -> Result<u64> {
    Ok(Index::open(&attachments, branch, lsn).await?.counters.commit_count)
}

pub async fn list_run_commits(attachments: Arc<Attachments>, request: ListRunCommits) -> Result<Vec<NotableCommit>> {
    let lsn = attachments.node.log.get_head_without_restart(request.branch).await?.lsn;
    let index = Index::open(&attachments, request.branch, lsn).await?;
    let (runs, _) = runs::read_notable_runs(&index.branch, lsn).await?;
    let commits = index.find_run_commits(&request, &runs).await?;
    if !commits.is_empty() {
        return Ok(commits);
    }
    let ListRunCommits { branch, xid, commit_times, fork } = request;
    let entry =
        runs.iter().find(|run| run.first_commit.xid == xid && commit_times.contains(&run.first_commit.commit_time));
    let oldest_time = Timestamp::default();
    let search = SearchHistory { branch, commit_times, oldest_time, table: None, xid: Some(xid), max_count: 1 };
    let first_commit = match entry {
        Some(run) => Some(run.first_commit.clone()),
        None => index.find_commits(&search, &[]).await?.0.pop(),
    };
    let Some(first_commit) = first_commit.filter(|commit| commit.summary.changes.iter().any(runs::is_row_change))
    else {
        return Ok(Vec::new());
    };
    let (log, end_lsn) = fork.unwrap_or((branch, lsn));
    let filter = attachments.find_shard(branch.get_database(), |shard| shard.filter.is_first_shard()).await?.filter;
    let source = (log, first_commit.lsn..end_lsn, filter);
    unindexed_runs::read_run_commits(&attachments.node.log, source, first_commit, entry).await
}

pub async fn list_related_runs(attachments: Arc<Attachments>, request: ListRelatedRuns) -> Result<Vec<BatchRun>> {
    let lsn = attachments.node.log.get_head_without_restart(request.run.branch).await?.lsn;
    let index = Index::open(&attachments, request.run.branch, lsn).await?;
    let (runs, _) = runs::read_notable_runs(&index.branch, lsn).await?;
    let members = index.find_run_commits(&request.run, &runs).await?;
    index.find_related_runs(members).await
}

pub fn check_run_length(transaction_count: usize) -> Result<()> {
    match transaction_count > MAX_RUN_COMMITS {
        true => Err(Error::refused(format!("the run has over {MAX_RUN_COMMITS} transactions"))),
        false => Ok(()),
    }
}

/// A table of commits in log order.
#[derive(Clone, Copy)]
struct CommitRing {
    get_key: fn(u64) -> Key,
    count: u64,
}

fn is_match(request: &SearchHistory, commit: &NotableCommit) -> bool {
    request.xid.is_none_or(|xid| xid == commit.xid)
        && request.table.as_ref().is_none_or(|table| commit.summary.may_change_table(table))
}

struct Index {
    branch: Branch,
    lsn: Lsn,
    counters: Counters,
}

impl Index {
    async fn open(attachments: &Attachments, id: BranchId, lsn: Lsn) -> Result<Self> {
        let branch = open_branch_at(attachments, id, lsn).await?;
        let counters = read_or_default(&branch, COUNTERS_KEY, lsn).await?;
        Ok(Self { branch, lsn, counters })
    }

    async fn build_page(&self, request: &SearchHistory) -> Result<HistoryPage> {
        let ((mut runs, incomplete_until), rate) =
            tokio::try_join!(self.find_runs(request), self.read_commit_rate(&request.commit_times))?;
        let (commits, continue_until) = self.find_commits(request, &runs).await?;
        runs.retain(|run| continue_until.is_none_or(|time| run.first_commit.commit_time > time));
        runs.truncate(request.max_count + 1);
        if let (Some(table), None) = (&request.table, request.xid) {
            let trim_run = |run| self.trim_run(run, table, *request.commit_times.end());
            runs = futures::future::try_join_all(runs.into_iter().map(trim_run)).await?.into_iter().flatten().collect();
        }
        Ok(HistoryPage { commits, runs, continue_until, incomplete_until, rate })
    }

    /// Also returns `HistoryPage::incomplete_until`.
    async fn find_runs(&self, request: &SearchHistory) -> Result<(Vec<BatchRun>, Option<Timestamp>)> {
        let (mut runs, discard_time) = runs::read_notable_runs(&self.branch, self.lsn).await?;
        runs.retain(|run| {
            run.first_commit.commit_time <= *request.commit_times.end()
                && run.last_commit_time >= *request.commit_times.start()
                && is_match(request, &run.first_commit)
        });
        runs.sort_by_key(|run| std::cmp::Reverse(run.first_commit.lsn));
        // No restore precedes such a run, so it must not stand for its transactions. Its small ones have no entry.
        let expired_runs = runs.extract_if(.., |run| run.first_commit.commit_time <= request.oldest_time);
        let expired_runs = expired_runs.filter(|run| run.notable_commits != NotableShare::All);
        let incomplete_until = expired_runs.map(|run| run.last_commit_time).max().max(discard_time);
        Ok((runs, incomplete_until.filter(|time| time >= request.commit_times.start())))
    }

    /// Removes the batches before the first one that changed `table`. They can be those of a regular job of the same client.
    /// Returns `None` if that batch follows `end_time`.
    async fn trim_run(&self, run: BatchRun, table: &str, end_time: Timestamp) -> Result<Option<BatchRun>> {
        if run.first_commit.summary.changes.windows(2).all(|pair| pair[0].table == pair[1].table) {
            return Ok(Some(run));
        }
        let count = read_or_default(&self.branch, BATCH_COUNT_KEY, self.lsn).await?;
        let ring = CommitRing { get_key: get_batch_key, count };
        let first_number = self.find_range_until(ring, Timestamp(run.first_commit.commit_time.0 - 1)).await?.end;
        let (mut numbers, mut scan_length) =
            (first_number..count.min(first_number + MAX_SCANNED_COMMITS), FIRST_SCAN_LENGTH);
        let mut earlier_batches = Vec::<NotableCommit>::new();
        while !numbers.is_empty() {
            for (commit, membership) in self.read_batches(ring, numbers.clone().take(scan_length as usize)).await? {
                let Some(membership) = membership.filter(|membership| membership.run == run.first_commit.lsn) else {
                    continue;
                };
                // The run's first batch is no longer stored, or a run with earlier batches has joined it.
                if earlier_batches.is_empty() && commit.lsn != run.first_commit.lsn
                    || !membership.joined_runs.is_empty()
                {
                    return Ok(Some(run));
                } else if commit.summary.may_change_table(table) {
                    return Ok(
                        (commit.commit_time <= end_time).then(|| runs::remove_batches(run, &earlier_batches, commit))
                    );
                }
                earlier_batches.push(commit);
            }
            numbers.start += scan_length;
            scan_length = RUN_SCAN_LENGTH as u64;
        }
        Ok(Some(run))
    }

    async fn find_run_commits(&self, request: &ListRunCommits, runs: &[BatchRun]) -> Result<Vec<NotableCommit>> {
        let count = read_or_default(&self.branch, BATCH_COUNT_KEY, self.lsn).await?;
        let ring = CommitRing { get_key: get_batch_key, count };
        let first_number = self.find_range_until(ring, Timestamp(request.commit_times.start().0 - 1)).await?.end;
        let mut collector: Option<MemberCollector> = None;
        'scan: for start in (first_number..count).step_by(RUN_SCAN_LENGTH) {
            let numbers = (start..count).take(RUN_SCAN_LENGTH);
            for (number, (commit, membership)) in numbers.clone().zip(self.read_batches(ring, numbers).await?) {
                let end_time = collector.as_ref().map_or(*request.commit_times.end(), MemberCollector::get_end_time);
                match &mut collector {
                    _ if commit.commit_time > end_time => break 'scan,
                    Some(collector) => {
                        collector.add_batch(number, commit, membership);
                        check_run_length(collector.get_members().len())?;
                    }
                    None if commit.xid == request.xid => {
                        let has_run_entry = runs.iter().any(|run| run.first_commit.lsn == commit.lsn);
                        collector = Some(MemberCollector::new(number, commit, membership, has_run_entry));
                    }
                    None => {}
                }
            }
        }
        let mut numbers = collector.map_or_else(Vec::new, |collector| collector.get_members().to_vec());
        numbers.sort_unstable();
        self.read_commits(ring, numbers.into_iter()).await
    }

    /// Reads the batches themselves, because a run without an entry is discarded when it closes. `members` is in log order.
    async fn find_related_runs(&self, members: Vec<NotableCommit>) -> Result<Vec<BatchRun>> {
        let member_lsns: HashSet<_> = members.iter().map(|commit| commit.lsn).collect();
        let mut batches = members.into_iter().map(|commit| runs::build_run(commit, false));
        let Some(mut total) = batches.next() else { return Ok(Vec::new()) };
        batches.for_each(|batch| runs::extend_run(&mut total, batch));
        let count = read_or_default(&self.branch, BATCH_COUNT_KEY, self.lsn).await?;
        let ring = CommitRing { get_key: get_batch_key, count };
        let (earlier_numbers, numbers) = tokio::try_join!(
            self.find_range_until(ring, total.first_commit.commit_time - runs::MAX_BATCH_INTERVAL),
            self.find_range_until(ring, total.last_commit_time + runs::MAX_BATCH_INTERVAL)
        )?;
        let mut related_runs = BTreeMap::<Lsn, BatchRun>::new();
        for start in (earlier_numbers.end..numbers.end).step_by(RUN_SCAN_LENGTH) {
            for (commit, membership) in self.read_batches(ring, (start..numbers.end).take(RUN_SCAN_LENGTH)).await? {
                let (run, batch) =
                    (membership.map_or(commit.lsn, |membership| membership.run), runs::build_run(commit, false));
                if batch.first_commit.lsn == total.first_commit.lsn {
                    // The request has left out the earlier batches of its own run.
                    related_runs.remove(&run);
                } else if !member_lsns.contains(&batch.first_commit.lsn) && runs::is_related(&total, &batch) {
                    match related_runs.get_mut(&run) {
                        Some(related_run) => runs::extend_run(related_run, batch),
                        None => _ = related_runs.insert(run, batch),
                    }
                }
            }
        }
        Ok(related_runs.into_values().collect())
    }

    async fn read_batches(
        &self,
        ring: CommitRing,
        numbers: impl Iterator<Item = u64> + Clone,
    ) -> Result<Vec<(NotableCommit, Option<RunMembership>)>> {
        let keys: Vec<_> = numbers.clone().map(get_membership_key).collect();
        let (commits, memberships) =
            tokio::try_join!(self.read_commits(ring, numbers), read_values(&self.branch, &keys, self.lsn))?;
        Ok(commits.into_iter().zip(memberships).collect())
    }

    async fn read_commits(
        &self,
        ring: CommitRing,
        sequence_numbers: impl Iterator<Item = u64>,
    ) -> Result<Vec<NotableCommit>> {
        let keys: Vec<_> = sequence_numbers.map(ring.get_key).collect();
        let commits = read_values(&self.branch, &keys, self.lsn).await?.into_iter().collect::<Option<_>>();
        commits.ok_or_else(|| Error::corruption(format!("the history lacks a commit near {:?}", keys.first())))
    }

    /// Returns the sequence numbers of the stored commits up to `time`.
    async fn find_range_until(&self, ring: CommitRing, time: Timestamp) -> Result<Range<u64>> {
        let first_number = ring.count.saturating_sub(COMMIT_CAPACITY);
        let count = ring.count;
        // Every commit before `unknown` is at or before `time`, and every one after it is later.
        let mut unknown = if time >= self.counters.commit_time { count..count } else { first_number..count };
        while !unknown.is_empty() {
            let step = (unknown.end - unknown.start).div_ceil(PROBES_PER_ROUND);
            let numbers: Vec<u64> = unknown.clone().step_by(step as usize).collect();
            let index = self
                .read_commits(ring, numbers.iter().copied())
                .await?
                .partition_point(|commit| commit.commit_time <= time);
            let start = index.checked_sub(1).map_or(unknown.start, |previous| numbers[previous] + 1);
            unknown = start..numbers.get(index).copied().unwrap_or(unknown.end);
        }
        Ok(first_number..unknown.start)
    }

    /// Omits the commits that `runs` stand for.
    async fn find_commits(
        &self,
        request: &SearchHistory,
        runs: &[BatchRun],
    ) -> Result<(Vec<NotableCommit>, Option<Timestamp>)> {
        let is_listed = |commit: &NotableCommit, commit_run| {
            is_match(request, commit) && !runs.iter().any(|run| runs::is_part_of_run(run, commit, commit_run))
        };
        let ring = CommitRing { get_key: get_commit_key, count: self.counters.notable_count };
        let mut remaining = self.find_range_until(ring, *request.commit_times.end()).await?.rev();
        let mut matches = Vec::new();
        let mut scan_length = FIRST_SCAN_LENGTH;
        let mut scanned_count = 0;
        loop {
            let numbers: Vec<_> = remaining.by_ref().take(scan_length as usize).collect();
            let run_keys: Vec<_> = numbers.iter().copied().map(get_commit_run_key).collect();
            let (commits, commit_runs) = tokio::try_join!(
                self.read_commits(ring, numbers.iter().copied()),
                read_values::<Lsn>(&self.branch, &run_keys, self.lsn)
            )?;
            if commits.is_empty() {
                return Ok((matches, None));
            }
            for (commit, commit_run) in commits.into_iter().zip(commit_runs) {
                scanned_count += 1;
                if commit.commit_time < *request.commit_times.start() {
                    return Ok((matches, None));
                } else if scanned_count > MAX_SCANNED_COMMITS
                    || (matches.len() == request.max_count && is_listed(&commit, commit_run))
                {
                    return Ok((matches, Some(commit.commit_time)));
                } else if is_listed(&commit, commit_run) {
                    matches.push(commit);
                }
            }
            scan_length = MAX_SCAN_LENGTH.min(scan_length * 16);
        }
    }

    /// Sums the shortest stored intervals that cover `times` into at most `MAX_CHART_INTERVALS`.
    async fn read_commit_rate(&self, times: &RangeInclusive<Timestamp>) -> Result<CommitRate> {
        let get_numbers =
            |level| get_interval_number(level, *times.start())..get_interval_number(level, *times.end()) + 1;
        let is_usable = |&level: &usize| {
            let numbers = get_numbers(level);
            numbers.end - numbers.start <= MAX_READ_INTERVALS
                && numbers.start > self.counters.intervals[level].number - INTERVAL_CAPACITY
        };
        let level = (0..INTERVAL_SECONDS.len()).find(is_usable).unwrap_or(INTERVAL_SECONDS.len() - 1);
        let numbers = get_numbers(level);
        let numbers = numbers.start.max(numbers.end - INTERVAL_CAPACITY)..numbers.end;
        let keys: Vec<_> = numbers.clone().map(|number| get_interval_key(level, number)).collect();
        let stored_intervals = read_values::<Interval>(&self.branch, &keys, self.lsn).await?;
        let get_count = |(number, stored): (i64, Option<Interval>)| {
            let mut candidates = [Some(self.counters.intervals[level]), stored].into_iter().flatten();
            candidates.find(|interval| interval.number == number).map_or(0, |interval| interval.commit_count)
        };
        let counts: Vec<u64> = numbers.clone().zip(stored_intervals).map(get_count).collect();
        let group_length = counts.len().div_ceil(MAX_CHART_INTERVALS as usize).max(1);
        Ok(CommitRate {
            start_time: Timestamp(numbers.start * INTERVAL_SECONDS[level] * MICROS_PER_SECOND),
            interval_seconds: group_length as u64 * INTERVAL_SECONDS[level] as u64,
            commit_counts: counts.chunks(group_length).map(|group| group.iter().sum()).collect(),
        })
    }
}
