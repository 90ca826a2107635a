//! Decides when the history below the horizon is folded into one level.
//!
//! Every merge drops what is no longer retained, so this only adds the merges that include the oldest level.

use std::collections::BTreeSet;
use std::sync::Arc;

use branchline_types::{Lsn, Result};

use super::compaction::{MAX_TIER, MergePlan, ReservedMerge};
use crate::Branch;
use crate::format::manifest::Level;
use crate::key_range::KeyRange;
use crate::retention::Retention;
use crate::run::{Run, sum_run_bytes};
use crate::state::BranchState;
use crate::view::View;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CleanupEffort {
    /// Rewrites only if that is estimated to reclaim at least as many bytes as it writes.
    Economical,
    /// Flushes, rewrites every run that has history below the horizon, and waits for the deletions.
    Full,
}

impl Branch {
    /// Discards the LSNs below `horizon`, except for `pins`. Read the horizon before the pins, so that the list has
    /// every pin below it. A call that has nothing to reclaim costs no I/O, once the oldest directories are loaded.
    ///
    /// A fold continues in the background if the call is cancelled. It reports damage after it has cleaned all other keys.
    pub async fn clean_history(&self, horizon: Lsn, pins: &[Lsn], effort: CleanupEffort) -> Result<()> {
        let branch = &self.state;
        branch.check_running()?;
        if effort == CleanupEffort::Full {
            branch.flush_memory_layers().await?;
        }
        // The new retention is published with the first merge that depends on it.
        branch.update_view(|view, _| {
            let horizon = horizon.min(view.get_uploaded_lsn());
            Arc::make_mut(&mut view.retention).advance_horizon(horizon, pins);
        });
        let oldest_runs = {
            let view = branch.view.load();
            let oldest = view.levels.first().filter(|level| level.start_lsn < view.retention.horizon);
            oldest.map_or(Vec::new(), |level| view.runs.get_level_runs(level).to_vec())
        };
        branch.load_intact_directories(&oldest_runs).await?;
        drop(oldest_runs);
        let damage = match branch.wait_for_value(&branch.state_changed, || reserve_fold(branch, effort)).await? {
            Some(merge) => merge.execute_merge().await?,
            None => None,
        };
        if effort == CleanupEffort::Full {
            branch.wait_for_deletions().await?;
        }
        damage.map_or(Ok(()), Err)
    }
}

/// Returns `None` while a level of the fold is being merged, and `Some(None)` if no fold is due.
fn reserve_fold(branch: &Arc<BranchState>, effort: CleanupEffort) -> Option<Option<ReservedMerge>> {
    let mut is_free = false;
    let merge = ReservedMerge::reserve_levels(branch, |view, ledger| {
        let horizon = view.retention.horizon;
        let level_count = view.levels.partition_point(|level| match effort {
            CleanupEffort::Economical => level.end_lsn <= horizon,
            CleanupEffort::Full => level.start_lsn < horizon,
        });
        let levels = &view.levels[..level_count];
        is_free = levels.iter().all(|level| ledger.is_free(level));
        let plan = MergePlan { level_indexes: 0..level_count, tier: MAX_TIER, ranges: vec![KeyRange::ALL] };
        (is_free && is_fold_due(branch, view, levels, effort)).then_some(plan)
    });
    is_free.then_some(merge)
}

fn is_fold_due(branch: &BranchState, view: &View, levels: &[Level], effort: CleanupEffort) -> bool {
    let Some(oldest_level) = levels.first() else { return false };
    let select_runs = |levels: &[Level]| -> Vec<_> {
        let runs = levels.iter().flat_map(|level| view.runs.get_level_runs(level));
        // The garbage of a damaged run cannot be reclaimed, and would keep a fold due.
        runs.filter(|run| effort == CleanupEffort::Full || !branch.has_only_suspect_layers(run)).cloned().collect()
    };
    let (oldest_runs, runs) = (select_runs(&levels[..1]), select_runs(levels));
    let superseded_bytes: u64 = oldest_runs.iter().map(|run| estimate_superseded_bytes(run, &view.retention)).sum();
    let garbage_bytes = superseded_bytes + estimate_deleted_bytes(&oldest_runs, &runs, &view.retention);
    let total_bytes = sum_run_bytes(&runs);
    let is_folded = |run: &Arc<Run>| {
        let run = &run.descriptor;
        (run.start_lsn, run.end_lsn, run.directory.shard)
            == (oldest_level.start_lsn, oldest_level.end_lsn, branch.shard.id)
    };
    match effort {
        CleanupEffort::Economical => 2 * (garbage_bytes + total_bytes - sum_run_bytes(&oldest_runs)) > total_bytes,
        CleanupEffort::Full => garbage_bytes > 0 || !runs.iter().all(is_folded),
    }
}

/// What a cleaned run still holds for its pins is assumed to be spread evenly over them.
fn estimate_superseded_bytes(run: &Run, retention: &Retention) -> u64 {
    let descriptor = &run.descriptor;
    let Some(old_pin_count) = descriptor.cleaned_pin_count else { return descriptor.superseded_bytes };
    let released_count =
        old_pin_count.saturating_sub(retention.count_pins_between(descriptor.start_lsn, descriptor.end_lsn));
    (descriptor.superseded_bytes * released_count as u64).div_ceil(old_pin_count.max(1) as u64)
}

/// Counts the partitions of `oldest_runs` that lie within a range deletion of `runs`, such as those of a dropped table.
fn estimate_deleted_bytes(oldest_runs: &[Arc<Run>], runs: &[Arc<Run>], retention: &Retention) -> u64 {
    let directories = runs.iter().filter_map(|run| run.get_cached_directory());
    let deletions: BTreeSet<_> = directories.flat_map(|directory| directory.deletions.get_deletions()).collect();
    let deletions = Vec::from_iter(deletions);
    // The deletions ascend by first key, and these are the running maxima of their last keys.
    let last_keys = deletions.iter().scan(KeyRange::ALL.first, |last_key, deletion| {
        *last_key = deletion.last.max(*last_key);
        Some(*last_key)
    });
    let last_keys = Vec::from_iter(last_keys);
    let mut byte_count = 0;
    for (run, directory) in oldest_runs.iter().filter_map(|run| Some((run, run.get_cached_directory()?))) {
        let keys = run.descriptor.keys;
        let deletions = &deletions[last_keys.partition_point(|last_key| *last_key < keys.first)..];
        for deletion in deletions.iter().take_while(|deletion| deletion.first <= keys.last) {
            for partition in run.find_partitions(directory, deletion.get_keys()) {
                let is_covered = deletion.get_keys().contains_range(partition.get_keys());
                let is_hidden = partition.first_lsn < deletion.lsn
                    && deletion.lsn <= retention.find_next_retained_lsn(partition.first_lsn);
                byte_count += if is_covered && is_hidden { partition.get_byte_count() } else { 0 };
            }
        }
    }
    byte_count.min(sum_run_bytes(oldest_runs))
}
