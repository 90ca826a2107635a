//! Replaces one damaged run by ingesting its LSN range again, into a private branch on top of the earlier runs.
//!
//! The serving branch changes in one step, which exchanges a run for an equivalent one. A rebuild that fails changes
//! nothing, and leaves only orphans.

use std::sync::Arc;

use branchline_types::{Error, Result};

use super::compaction::ReservedMerge;
use super::ledger::ObsoleteObjects;
use crate::format::manifest::RunDescriptor;
use crate::run::Run;
use crate::{Branch, Damage};

pub struct Rebuild {
    serving_branch: Branch,
    private_branch: Branch,
    damaged_run: Arc<Run>,
    earlier_run_count: usize,
}

impl Branch {
    /// Returns `None` if a merge has replaced the run since `find_damage`. A branch has one rebuild at a time.
    pub fn begin_rebuild(&self, damage: &Damage) -> Option<Rebuild> {
        let earlier_runs = self.state.update_view(|view, ledger| {
            let run_index = view.find_run(&damage.run)?;
            let other_run = ledger.rebuilt_run.replace(damage.run.descriptor.directory);
            assert_eq!(other_run, None, "branch {} has two rebuilds", self.state.id);
            Some(view.runs[..run_index].to_vec())
        })?;
        Some(Rebuild {
            serving_branch: self.clone(),
            earlier_run_count: earlier_runs.len(),
            private_branch: Branch { state: self.state.start_rebuild(earlier_runs, damage.get_start_lsn()) },
            damaged_run: damage.run.clone(),
        })
    }
}

impl Rebuild {
    /// The caller ingests it up to exactly `Damage::get_end_lsn`.
    pub fn get_branch(&self) -> &Branch {
        &self.private_branch
    }

    /// Merges all that was ingested into one run of the damaged run's tier. Returns `None` if that was no change.
    async fn build_run(&self) -> Result<Option<Arc<Run>>> {
        let branch = &self.private_branch.state;
        let tier = self.damaged_run.descriptor.tier;
        branch.flush_memory_layers().await?;
        let reserve_merge = || {
            let mut ledger = branch.ledger.lock();
            if let Some(error) = ledger.merging_runs.values().flatten().next() {
                return Some(Err(error.clone()));
            }
            let inputs = &branch.view.load().runs[self.earlier_run_count..];
            let is_idle = ledger.merging_runs.is_empty();
            is_idle.then(|| Ok((inputs.len() > 1).then(|| ReservedMerge::new(branch, &mut ledger, inputs, tier))))
        };
        if let Some(merge) = branch.wait_for_value(&branch.state_changed, reserve_merge).await?? {
            merge.execute_merge().await?;
        }
        Ok(branch.view.load().runs.get(self.earlier_run_count).map(|run| {
            Run::new(branch.id, RunDescriptor { tier, ..run.descriptor }, run.get_cached_directory().cloned())
        }))
    }

    /// Replaces the damaged run, and publishes that. Returns false if a merge has replaced it meanwhile.
    pub async fn finish_rebuild(self) -> Result<bool> {
        let branch = &self.serving_branch.state;
        let (last_lsn, end_lsn) = (self.private_branch.get_last_lsn(), self.damaged_run.descriptor.end_lsn);
        if last_lsn != end_lsn {
            return Err(Error::invalid_input(format!("the rebuild ends at LSN {last_lsn}, expected {end_lsn}")));
        }
        let run = self.build_run().await?;
        // The layers of a lost directory become orphans.
        let objects = match self.damaged_run.get_cached_directory() {
            Some(_) => self.damaged_run.list_objects(branch.get_storage()).await?,
            None => Vec::new(),
        };
        let is_replaced = branch.update_view(|view, ledger| {
            let Some(run_index) = view.find_run(&self.damaged_run) else { return false };
            view.runs.splice(run_index..=run_index, run);
            view.manifest_number += 1;
            let runs = vec![Arc::downgrade(&self.damaged_run)];
            ledger.obsolete_objects.push_back(ObsoleteObjects { manifest_number: view.manifest_number, runs, objects });
            true
        });
        branch.wait_for_publication().await.map(|()| is_replaced)
    }
}

impl Drop for Rebuild {
    fn drop(&mut self) {
        self.private_branch.state.cancellation.cancel();
        self.serving_branch.state.update_view(|_, ledger| ledger.rebuilt_run = None);
    }
}
