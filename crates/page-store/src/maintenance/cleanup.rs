//! Decides when the history below the horizon is folded into one run.
//!
//! Every merge drops what is no longer retained, so this only adds the merges that include the oldest run.

use std::sync::Arc;

use branchline_types::{Lsn, Result};

use super::compaction::{MAX_TIER, ReservedMerge};
use crate::Branch;
use crate::retention::Retention;
use crate::run::Run;
use crate::state::BranchState;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CleanupEffort {
    /// Rewrites only if that is estimated to reclaim at least as many bytes as it writes.
    Economical,
    /// Flushes, rewrites every run that has history below the horizon, and waits for the deletions.
    Full,
}

impl Branch {
    /// Discards the LSNs below `horizon`, except for `pins`. Read the horizon before the pins, so that the list has
    /// every pin below it. A call that has nothing to reclaim costs no I/O, once the oldest run's directory is loaded.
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
        let view = branch.view.load_full();
        if let Some(oldest) = view.runs.first().filter(|run| run.descriptor.start_lsn < view.retention.horizon) {
            branch.shard.report_corruption(branch.id, oldest.load_directory(branch.get_storage()).await).await?;
        }
        drop(view);
        if let Some(merge) = branch.wait_for_value(&branch.state_changed, || reserve_fold(branch, effort)).await?? {
            merge.execute_merge().await?;
        }
        if effort == CleanupEffort::Full {
            branch.wait_for_deletions().await?;
        }
        Ok(())
    }
}

/// Returns `None` while a run of the fold is being merged, unless that merge has failed on damaged data, and
/// `Some(Ok(None))` if no fold is due.
fn reserve_fold(branch: &Arc<BranchState>, effort: CleanupEffort) -> Option<Result<Option<ReservedMerge>>> {
    let mut ledger = branch.ledger.lock();
    let view = branch.view.load();
    let horizon = view.retention.horizon;
    let run_count = view.runs.partition_point(|run| match effort {
        CleanupEffort::Economical => run.descriptor.end_lsn <= horizon,
        CleanupEffort::Full => run.descriptor.start_lsn < horizon,
    });
    let inputs = &view.runs[..run_count];
    let Some((oldest, later_runs)) = inputs.split_first() else { return Some(Ok(None)) };
    let later_bytes: u64 = later_runs.iter().map(|run| run.descriptor.byte_count).sum();
    let garbage_bytes =
        estimate_superseded_bytes(oldest, &view.retention) + estimate_deleted_bytes(inputs, &view.retention);
    let is_due = match effort {
        CleanupEffort::Economical => 2 * (garbage_bytes + later_bytes) > oldest.descriptor.byte_count + later_bytes,
        CleanupEffort::Full => {
            run_count > 1 || garbage_bytes > 0 || oldest.descriptor.directory.shard != branch.shard.id
        }
    };
    if !is_due {
        return Some(Ok(None));
    }
    if let Some(error) = inputs.iter().find_map(|run| ledger.merging_runs.get(&run.descriptor.directory)?.clone()) {
        return Some(Err(error));
    }
    let is_free = inputs.iter().all(|run| ledger.is_free(run));
    is_free.then(|| Ok(Some(ReservedMerge::new(branch, &mut ledger, inputs, MAX_TIER))))
}

/// What a cleaned run still holds for its pins is assumed to be spread evenly over them.
fn estimate_superseded_bytes(run: &Run, retention: &Retention) -> u64 {
    let descriptor = &run.descriptor;
    let Some(old_pin_count) = descriptor.cleaned_pin_count else { return descriptor.superseded_bytes };
    let released_count =
        old_pin_count.saturating_sub(retention.count_pins_between(descriptor.start_lsn, descriptor.end_lsn));
    (descriptor.superseded_bytes * released_count as u64).div_ceil(old_pin_count.max(1) as u64)
}

/// Counts the oldest run's partitions that lie within a range deletion, such as those of a dropped table.
fn estimate_deleted_bytes(runs: &[Arc<Run>], retention: &Retention) -> u64 {
    let Some(oldest) = runs[0].get_cached_directory() else { return 0 };
    let directories = runs.iter().filter_map(|run| run.get_cached_directory());
    let mut byte_count = 0;
    for deletion in directories.flat_map(|directory| directory.deletions.get_deletions()) {
        for partition in oldest.find_overlapping_partitions(deletion.first, deletion.last) {
            let is_covered = deletion.first <= partition.first_key && partition.last_key <= deletion.last;
            let is_hidden = partition.first_lsn < deletion.lsn
                && deletion.lsn <= retention.find_next_retained_lsn(partition.first_lsn);
            byte_count += if is_covered && is_hidden { partition.get_byte_count() } else { 0 };
        }
    }
    byte_count.min(runs[0].descriptor.byte_count)
}
