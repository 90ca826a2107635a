//! Records which branch had `writes` at each time, and answers that question. See journal/writes-history.md.
//!
//! Every commit through `writes` has a commit time in a period of its branch, whatever the clocks: a period ends no
//! earlier than its branch's log, and the next branch closes that time before it serves a client.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use branchline_metadata::records::{BranchRecord, EndpointRecord, LogRecord, WritesPeriodRecord};
use branchline_metadata::{Record, Transaction};
use branchline_types::{BranchId, Error, Result, Timestamp};
use tokio::time::timeout;

use crate::controller::Controller;
use crate::time_barrier::resolve_closed_time;

/// A forced move does not wait longer for a log that is unavailable. The period's end is then exact up to the clock skew.
const LOG_TIMEOUT: Duration = Duration::from_secs(3);

pub struct WritesHistory {
    /// Oldest first.
    periods: Vec<WritesPeriodRecord>,
    current_branch: BranchId,
}

impl WritesHistory {
    pub async fn load(controller: &Controller, writes: &EndpointRecord) -> Result<Self> {
        let records = controller.metadata.list_records::<WritesPeriodRecord>(&writes.branch.get_database()).await?;
        let mut periods: Vec<_> = records.into_iter().map(|record| record.value).collect();
        periods.sort_by_key(|period| period.number);
        Ok(Self { periods, current_branch: writes.get_settled_branch() })
    }

    pub fn get_current_branch(&self) -> BranchId {
        self.current_branch
    }

    /// Returns each branch that can have had `writes` in a part of `times`, with that part, newest first.
    pub fn split_times(&self, times: &RangeInclusive<Timestamp>) -> Vec<(BranchId, RangeInclusive<Timestamp>)> {
        let current = WritesPeriodRecord::new(self.periods.last(), vec![self.current_branch], *times.end());
        let mut parts = Vec::new();
        for period in self.periods.iter().chain([&current]).rev() {
            let part = Timestamp(period.start_time.0 + 1).max(*times.start())..=period.end_time.min(*times.end());
            if !part.is_empty() {
                parts.extend(period.branches.iter().rev().map(|branch| (*branch, part.clone())));
            }
        }
        parts
    }

    /// Returns the branches of [`Self::split_times`], each once.
    pub fn list_branches(&self, times: &RangeInclusive<Timestamp>) -> Vec<BranchId> {
        let mut listed = HashSet::new();
        self.split_times(times).into_iter().map(|(branch, _)| branch).filter(|branch| listed.insert(*branch)).collect()
    }

    /// Returns the current branch, and then the others that have had `writes` since `time`.
    pub fn list_branches_since(&self, time: Timestamp) -> Vec<BranchId> {
        self.list_branches(&(time..=Timestamp(i64::MAX)))
    }

    /// Returns when `writes` last left `branch`, if any existing fork of a later branch of `writes` can precede that.
    pub fn get_departure_time(&self, branch: BranchId) -> Option<Timestamp> {
        self.periods.iter().rfind(|period| period.departed_branch == Some(branch)).map(|period| period.end_time)
    }

    /// Returns the record that ends the current branch's period.
    fn end_period(&self, end_time: Timestamp) -> WritesPeriodRecord {
        let period = WritesPeriodRecord::new(self.periods.last(), vec![self.current_branch], end_time);
        WritesPeriodRecord { departed_branch: Some(self.current_branch), ..period }
    }
}

/// Returns the period of a move's source, up to the end of its log. Call it after the source is fenced.
pub async fn load_source_period(controller: &Controller, writes: &EndpointRecord) -> Result<WritesPeriodRecord> {
    let source = writes.get_settled_branch();
    let (history, log, head) = tokio::join!(
        WritesHistory::load(controller, writes),
        controller.metadata.get_required::<LogRecord>(&source),
        timeout(LOG_TIMEOUT, controller.log.get_decided_head(source))
    );
    let head_time = if let Ok(Ok(Some(head))) = head { head.commit_time } else { Timestamp::default() };
    Ok(history?.end_period(log?.time_floor.max(head_time)))
}

/// Returns the transaction that records `period`, extended to the present.
pub fn build_period_end(controller: &Controller, mut period: WritesPeriodRecord) -> Transaction {
    period.end_time = period.end_time.max(controller.clock.get_time());
    Transaction::new().require_absent::<WritesPeriodRecord>(&period.get_key()).put_record(&period)
}

/// Ensures that the target of the pending move stamps each later commit after the end of the recorded periods.
pub async fn close_last_period(controller: &Controller, writes: &EndpointRecord) -> Result<()> {
    let Some(period) = WritesHistory::load(controller, writes).await?.periods.pop() else { return Ok(()) };
    let result = timeout(LOG_TIMEOUT, resolve_closed_time(controller, writes.branch, period.end_time, false)).await;
    // An error would hold the endpoint on a failed target, and prevent its return.
    if let Err(error) = result.map_err(Error::unavailable).flatten() {
        tracing::warn!(%error, branch = %writes.branch, "the new branch of writes wrote no time barrier");
    }
    Ok(())
}

/// Returns the branches that must stay, also if deleted, because they have had `writes` since `oldest_time`.
pub fn list_retained_branches(periods: &[&WritesPeriodRecord], oldest_time: Timestamp) -> HashSet<BranchId> {
    let retained_periods = periods.iter().filter(|period| period.end_time >= oldest_time);
    retained_periods.flat_map(|period| period.branches.iter().copied()).collect()
}

/// Returns the numbers of the periods that neither a target nor [`WritesHistory::get_departure_time`] needs.
pub fn list_expired_periods<'a>(
    periods: &[&WritesPeriodRecord],
    writes: &EndpointRecord,
    branches: impl Iterator<Item = &'a BranchRecord> + Clone,
    oldest_time: Timestamp,
) -> Vec<u64> {
    let last_number = periods.iter().map(|period| period.number).max();
    let has_earlier_fork = |period: &WritesPeriodRecord| {
        let targets = writes.read_only_branches.iter().chain([&writes.branch]);
        let later_targets = targets.skip_while(|branch| Some(**branch) != period.departed_branch).skip(1);
        let later_targets: HashSet<_> = later_targets.collect();
        let mut forks = branches.clone().flat_map(|branch| &branch.ancestry);
        forks.any(|fork| fork.position.commit_time < period.end_time && later_targets.contains(&fork.branch))
    };
    let is_last_departure = |period: &WritesPeriodRecord| {
        periods.iter().all(|other| other.number <= period.number || other.departed_branch != period.departed_branch)
    };
    let old_periods =
        periods.iter().filter(|period| period.end_time < oldest_time && Some(period.number) != last_number);
    old_periods
        .filter(|period| !(is_last_departure(period) && has_earlier_fork(period)))
        .map(|period| period.number)
        .collect()
}
