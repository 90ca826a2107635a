//! Tiered compaction: `fan_in` consecutive levels of one tier become one level of the next.
//!
//! A change is therefore rewritten at most `MAX_TIER` times, whatever the size of the database. A merge first joins the
//! levels, which changes no run. Its jobs then replace the runs one key range at a time. The manifest has the remaining
//! ranges, so the next owner continues with those.

use std::ops::Range;
use std::sync::Arc;

use branchline_types::{Error, Lsn, Result};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::range_job::{execute_job, plan_jobs};
use super::{ObjectLedger, retry_operation, start_task};
use crate::format::manifest::Level;
use crate::key_range::KeyRange;
use crate::state::BranchState;
use crate::view::View;

/// Only cleanup merges levels of this tier. With the default tuning, one holds about 4,000 flushes.
pub(crate) const MAX_TIER: u8 = 4;

pub(super) struct MergePlan {
    pub level_indexes: Range<usize>,
    pub tier: u8,
    pub ranges: Vec<KeyRange>,
}

pub(super) async fn run_compactions(branch: Arc<BranchState>) -> Result<()> {
    loop {
        branch.check_running()?;
        let fan_in = branch.get_tuning().fan_in;
        let reserve_merge = || ReservedMerge::reserve_levels(&branch, |view, ledger| plan_merge(view, ledger, fan_in));
        let merge = branch.wait_for_value(&branch.state_changed, reserve_merge).await?;
        start_task(&branch, async move {
            retry_operation(&merge.branch, "compaction", || merge.execute_merge()).await.map(drop)
        });
    }
}

/// Continues a merge that an earlier owner or a cancelled cleanup has begun, or else begins one.
fn plan_merge(view: &View, ledger: &ObjectLedger, fan_in: usize) -> Option<MergePlan> {
    let levels = view.get_uploaded_levels();
    let is_abandoned = |level: &Level| level.is_merging() && !ledger.reserved_levels.contains(&level.start_lsn);
    if let Some(index) = levels.iter().position(is_abandoned) {
        let Level { tier, unmerged_ranges, .. } = levels[index].clone();
        return Some(MergePlan { level_indexes: index..index + 1, tier, ranges: unmerged_ranges });
    }
    let index = levels.windows(fan_in).position(|levels| {
        levels.iter().all(|level| level.tier < MAX_TIER && level.tier == levels[0].tier && ledger.is_free(level))
    })?;
    Some(MergePlan { level_indexes: index..index + fan_in, tier: levels[index].tier + 1, ranges: vec![KeyRange::ALL] })
}

/// The exclusive right to run the jobs of one level.
pub(super) struct ReservedMerge {
    branch: Arc<BranchState>,
    start_lsn: Lsn,
}

impl ReservedMerge {
    /// Joins the levels that `plan_merge` selects, none of which may be reserved.
    pub fn reserve_levels(
        branch: &Arc<BranchState>,
        mut plan_merge: impl FnMut(&View, &ObjectLedger) -> Option<MergePlan>,
    ) -> Option<Self> {
        {
            // `update_view` would wake the caller again.
            let ledger = branch.ledger.lock();
            plan_merge(&branch.view.load(), &ledger)?;
        }
        branch.update_view(|view, ledger| {
            let MergePlan { level_indexes, tier, ranges } = plan_merge(view, ledger)?;
            let start_lsn = view.levels[level_indexes.start].start_lsn;
            let end_lsn = view.levels[level_indexes.end - 1].end_lsn;
            view.levels.splice(level_indexes, [Level { start_lsn, end_lsn, tier, unmerged_ranges: ranges }]);
            assert!(ledger.reserved_levels.insert(start_lsn), "the level from LSN {start_lsn} has two merges");
            Some(Self { branch: branch.clone(), start_lsn })
        })
    }

    /// Runs the remaining jobs. Returns the error of a damaged object that they have left in place, if there is one.
    pub async fn execute_merge(&self) -> Result<Option<Error>> {
        let (branch, node) = (&self.branch, &self.branch.shard.node);
        let level = branch.view.load().levels.iter().find(|level| level.start_lsn == self.start_lsn).cloned();
        let level = level.expect("no other merge takes a reserved level");
        let mut ranges = plan_jobs(branch, &level).await?.into_iter();
        let mut jobs = FuturesUnordered::new();
        let mut result = Ok(None);
        loop {
            let max_job_count = if branch.has_backlog() { node.max_job_count } else { node.paced_job_count };
            // After a transient failure the next jobs would fail too, but those that are running may still publish.
            if !result.as_ref().is_err_and(Error::is_retryable) {
                let next_ranges = ranges.by_ref().take(max_job_count.saturating_sub(jobs.len()));
                jobs.extend(next_ranges.map(|keys| execute_job(branch, &level, keys)));
            }
            let Some(job_result) = jobs.next().await else { return result };
            branch.check_running()?;
            result = result.and_then(|damage: Option<Error>| Ok(damage.or(job_result?)));
        }
    }
}

impl Drop for ReservedMerge {
    fn drop(&mut self) {
        self.branch.ledger.lock().reserved_levels.remove(&self.start_lsn);
        self.branch.state_changed.notify_waiters();
    }
}
