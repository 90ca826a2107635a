//! Tiered compaction: `fan_in` consecutive runs of one tier become one run of the next.
//!
//! A change is therefore rewritten at most `MAX_TIER` times, whatever the size of the database.

use std::collections::HashSet;
use std::sync::Arc;

use branchline_types::{ErrorKind, Result};

use super::ledger::ObsoleteObjects;
use super::{NewObjects, ObjectLedger, retry_operation, start_task};
use crate::rewrite::{JobKind, merge_runs, run_job};
use crate::run::Run;
use crate::state::BranchState;
use crate::view::View;

/// Only cleanup merges runs of this tier. With the default tuning, one holds about 4,000 flushes.
pub(crate) const MAX_TIER: u8 = 4;
const MAX_SHORT_MERGE_TIER: u8 = 2;

pub(super) async fn run_compactions(branch: Arc<BranchState>) -> Result<()> {
    loop {
        branch.check_running()?;
        let merge = branch.wait_for_value(&branch.state_changed, || reserve_compaction(&branch)).await?;
        start_task(&branch, merge.retry_merge());
    }
}

fn reserve_compaction(branch: &Arc<BranchState>) -> Option<ReservedMerge> {
    let mut ledger = branch.ledger.lock();
    let view = branch.view.load();
    // A rebuild only borrows the runs before its own.
    let runs = view.get_uploaded_runs();
    let runs = &runs[runs.partition_point(|run| Some(run.descriptor.start_lsn) < branch.rebuild_start_lsn)..];
    let inputs = runs.windows(branch.get_tuning().fan_in).find(|runs| {
        let tier = runs[0].descriptor.tier;
        tier < MAX_TIER && runs.iter().all(|run| run.descriptor.tier == tier && ledger.is_free(run))
    })?;
    Some(ReservedMerge::new(branch, &mut ledger, inputs, inputs[0].descriptor.tier + 1))
}

/// Keeps other merges away from its inputs until it is dropped.
pub(super) struct ReservedMerge {
    branch: Arc<BranchState>,
    inputs: Vec<Arc<Run>>,
    output_tier: u8,
}

impl ReservedMerge {
    /// `inputs` are consecutive runs of the current view, none of which is being merged.
    pub fn new(branch: &Arc<BranchState>, ledger: &mut ObjectLedger, inputs: &[Arc<Run>], output_tier: u8) -> Self {
        ledger.merging_runs.extend(inputs.iter().map(|run| (run.descriptor.directory, None)));
        Self { branch: branch.clone(), inputs: inputs.to_vec(), output_tier }
    }

    /// Returns the index of the first input in `view`, or `None` if a repair has replaced an input.
    fn find_inputs(&self, view: &View) -> Option<usize> {
        view.find_run(&self.inputs[0]).filter(|_| self.inputs.iter().all(|run| view.find_run(run).is_some()))
    }

    /// Ends as soon as a repair has replaced a damaged input, so that the other inputs are free again.
    async fn retry_merge(self) -> Result<()> {
        let branch = &self.branch;
        let is_discarded = || {
            let has_failed =
                matches!(branch.ledger.lock().merging_runs.get(&self.inputs[0].descriptor.directory), Some(Some(_)));
            (has_failed && self.find_inputs(&branch.view.load()).is_none()).then_some(())
        };
        tokio::select! {
            result = retry_operation(branch, "compaction", || self.execute_merge()) => result,
            result = branch.wait_for_value(&branch.state_changed, is_discarded) => result,
        }
    }

    /// Does nothing if a repair has replaced an input.
    pub async fn execute_merge(&self) -> Result<()> {
        let branch = &self.branch;
        let result = branch.shard.report_corruption(branch.id, self.replace_inputs().await).await;
        if let Err(error) = &result
            && error.kind == ErrorKind::Corruption
        {
            let entries = self.inputs.iter().map(|run| (run.descriptor.directory, Some(error.clone())));
            branch.ledger.lock().merging_runs.extend(entries);
            branch.state_changed.notify_waiters();
        }
        result
    }

    async fn replace_inputs(&self) -> Result<()> {
        let branch = &self.branch;
        let node = &self.branch.shard.node;
        let is_short = self.output_tier <= MAX_SHORT_MERGE_TIER;
        let _permit = if is_short { &node.short_merge_permits } else { &node.long_merge_permits }.acquire().await;
        if self.find_inputs(&branch.view.load()).is_none() {
            return Ok(());
        }

        let new_objects = NewObjects::new(branch);
        let inputs = self.inputs.clone();
        let tier = self.output_tier;
        let retention = branch.view.load().retention.clone();
        let output =
            run_job(JobKind::Merge, &new_objects, move |job| merge_runs(job, &inputs, tier, &retention)).await?;
        let output_objects = output.list_objects(&node.storage).await?;
        let kept_names: HashSet<_> = output_objects.iter().map(|object| object.name).collect();
        let mut objects = Vec::new();
        for input in &self.inputs {
            objects.extend(input.list_objects(&node.storage).await?);
        }
        objects.retain(|object| !kept_names.contains(&object.name));

        branch.update_view(|view, ledger| {
            let Some(first_index) = self.find_inputs(view) else { return };
            view.runs.splice(first_index..first_index + self.inputs.len(), [output]);
            view.manifest_number += 1;
            ledger.adopt_objects(&output_objects);
            let runs = self.inputs.iter().map(Arc::downgrade).collect();
            ledger.obsolete_objects.push_back(ObsoleteObjects { manifest_number: view.manifest_number, runs, objects });
            node.storage.metrics.merges.inc();
        });
        Ok(())
    }
}

impl Drop for ReservedMerge {
    fn drop(&mut self) {
        let mut ledger = self.branch.ledger.lock();
        for run in self.inputs.drain(..) {
            ledger.merging_runs.remove(&run.descriptor.directory);
        }
        drop(ledger);
        self.branch.state_changed.notify_waiters();
    }
}
