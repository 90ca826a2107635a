//! One job of a merge: it replaces a level's runs in one key range by one run.
//!
//! The keys and LSNs of a damaged layer stay in a run of their own, and the job merges everything around them.

use std::collections::BTreeSet;
use std::sync::Arc;

use branchline_types::{Error, ErrorKind, Result};

use super::damage::Scope;
use super::replacement::Replacement;
use super::{Damage, NewObjects};
use crate::format::manifest::Level;
use crate::key_range::KeyRange;
use crate::rewrite::{JobKind, RunPlan, merge_runs, run_job};
use crate::run::{Run, sum_run_bytes};
use crate::state::BranchState;

const MAX_SHORT_MERGE_TIER: u8 = 2;

/// Divides the unmerged ranges at the first keys of layers, so that a job can keep a layer without rewriting it.
pub(super) async fn plan_jobs(branch: &BranchState, level: &Level) -> Result<Vec<KeyRange>> {
    let runs = branch.view.load().runs.get_level_runs(level).to_vec();
    let mut jobs = Vec::new();
    for &range in &level.unmerged_ranges {
        let runs = select_runs(&runs, range);
        branch.load_intact_directories(&runs).await?;
        let layers = runs.iter().flat_map(|run| run.list_cached_layers(range));
        let mut layers: Vec<_> = layers.map(|(layer, keys)| (keys.first, layer.byte_count)).collect();
        layers.sort_unstable();
        let (mut first_keys, mut job_bytes) = (Vec::new(), 0);
        for (first_key, byte_count) in layers {
            if job_bytes >= branch.get_tuning().job_bytes {
                first_keys.push(first_key);
                job_bytes = 0;
            }
            job_bytes += byte_count as usize;
        }
        jobs.extend(range.split_range(first_keys));
    }
    Ok(jobs)
}

fn select_runs(runs: &[Arc<Run>], keys: KeyRange) -> Vec<Arc<Run>> {
    runs.iter().filter(|run| run.descriptor.keys.overlaps_range(keys)).cloned().collect()
}

/// Returns the error of a damaged object that the job has left in place, if there is one.
pub(super) async fn execute_job(branch: &Arc<BranchState>, level: &Level, keys: KeyRange) -> Result<Option<Error>> {
    let node = &branch.shard.node;
    // Permits are granted in order, so a newer merge runs before this merge's next job.
    let is_short = level.tier <= MAX_SHORT_MERGE_TIER;
    let _permit = if is_short { &node.short_merge_permits } else { &node.long_merge_permits }.acquire().await;
    let mut scope = Scope::SuspectObjects;
    loop {
        let inputs = select_runs(branch.view.load().runs.get_level_runs(level), keys);
        let mut damages = Vec::new();
        for run in &inputs {
            damages.extend(branch.find_run_damage(run, keys, scope).await?);
        }
        let result = replace_inputs(branch, level, keys, &inputs, &damages).await;
        if !damages.is_empty() {
            branch.shard.report_damage(branch.id);
        }
        match branch.shard.report_corruption(branch.id, result).await {
            Ok(true) => return Ok(damages.pop().map(|damage| damage.error)),
            Ok(false) => {}
            Err(error) if error.kind == ErrorKind::Corruption && scope != Scope::AllObjects => {
                scope = Scope::AllObjects
            }
            Err(error) => return Err(error),
        }
    }
}

/// Divides `plan` at the bounds of each damage, and returns the undamaged parts with their inputs.
fn exclude_damages(plan: RunPlan, inputs: &[Arc<Run>], damages: &[Damage]) -> Vec<(RunPlan, Vec<Arc<Run>>)> {
    let damaged_ranges = damages.iter().flat_map(Damage::get_key_ranges);
    let bounds = damaged_ranges.flat_map(|&range| plan.keys.subtract_range(range).chain([range]));
    let mut parts = Vec::new();
    for keys in plan.keys.split_range(BTreeSet::from_iter(bounds.map(|range| range.first))) {
        let has_keys = |damage: &&Damage| damage.get_key_ranges().iter().any(|range| range.contains_range(keys));
        let gaps = damages.iter().filter(has_keys).map(|damage| (damage.get_start_lsn(), damage.get_end_lsn()));
        let mut start_lsn = plan.start_lsn;
        for (end_lsn, next_start_lsn) in gaps.chain([(plan.end_lsn, plan.end_lsn)]) {
            let mut runs = select_runs(inputs, keys);
            runs.retain(|run| (start_lsn..end_lsn).contains(&run.descriptor.start_lsn));
            if !runs.is_empty() {
                parts.push((RunPlan { keys, start_lsn, end_lsn, ..plan }, runs));
            }
            start_lsn = next_start_lsn;
        }
    }
    parts
}

/// Returns false, and changes nothing, if a repair has replaced an input meanwhile. `damages` are oldest first.
async fn replace_inputs(
    branch: &Arc<BranchState>,
    level: &Level,
    keys: KeyRange,
    inputs: &[Arc<Run>],
    damages: &[Damage],
) -> Result<bool> {
    let level_bytes = sum_run_bytes(branch.view.load().runs.get_level_runs(level));
    let plan = RunPlan { keys, ..RunPlan::new(level.start_lsn, level.end_lsn, level.tier, level_bytes) };
    let new_objects = NewObjects::new(branch);
    let mut replacements = Vec::new();
    for (plan, inputs) in exclude_damages(plan, inputs, damages) {
        let (runs, retention) = (inputs.clone(), branch.view.load().retention.clone());
        let output = run_job(JobKind::Merge, &new_objects, move |job| merge_runs(job, &runs, plan, &retention)).await?;
        replacements.push(Replacement { keys: plan.keys, inputs, outputs: vec![output] });
    }
    Ok(branch.update_view(|view, ledger| {
        if !Replacement::apply_replacements(&replacements, view, ledger) {
            return false;
        }
        let level = view.levels.iter_mut().find(|other| other.start_lsn == level.start_lsn);
        let ranges = &mut level.expect("no other merge takes a reserved level").unmerged_ranges;
        *ranges = ranges.iter().flat_map(|range| range.subtract_range(keys)).collect();
        let metrics = &branch.get_storage().metrics;
        metrics.merge_jobs.inc();
        metrics.merges.inc_by(ranges.is_empty().into());
        true
    }))
}
