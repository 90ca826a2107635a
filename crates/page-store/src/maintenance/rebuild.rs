//! Replaces the keys of a run's damaged layers by ingesting its LSN range again, into a private branch on top of the
//! earlier runs.
//!
//! The serving branch changes in one step, which exchanges those keys' runs for equivalent ones. A rebuild that fails
//! changes nothing, and leaves only orphans.

use std::sync::Arc;

use branchline_types::{Error, Key, Lsn, Result};

use super::compaction::{MergePlan, ReservedMerge};
use super::ledger::ObsoleteObjects;
use super::replacement::Replacement;
use crate::key_range::KeyRange;
use crate::run::Run;
use crate::{Branch, Damage};

/// What the private branch of a rebuild stores. A read that needs anything else is refused.
pub(crate) struct RebuildScope {
    /// The runs that start before this LSN are borrowed from the serving branch.
    pub start_lsn: Lsn,
    key_ranges: Vec<KeyRange>,
    is_input_key: fn(&Key) -> bool,
}

impl RebuildScope {
    pub fn contains_key(&self, key: &Key) -> bool {
        let range = self.key_ranges.get(self.key_ranges.partition_point(|range| range.last < *key));
        range.is_some_and(|range| range.contains_key(key)) || (self.is_input_key)(key)
    }

    /// `is_input_key` must have one result for all of `keys`.
    pub fn contains_range(&self, keys: KeyRange) -> bool {
        self.key_ranges.iter().any(|range| range.contains_range(keys)) || (self.is_input_key)(&keys.first)
    }

    /// Returns the LSN at which to read `run`. A borrowed run of undamaged keys can continue after `start_lsn`.
    pub fn limit_lsn(&self, run: &Run, lsn: Lsn) -> Result<Lsn> {
        let (run, start_lsn) = (&run.descriptor, self.start_lsn);
        if start_lsn <= run.start_lsn || run.end_lsn <= start_lsn {
            Ok(lsn)
        } else if run.cleaned_lsn <= start_lsn {
            Ok(lsn.min(start_lsn))
        } else {
            Err(Error::refused(format!(
                "the rebuild needs LSN {start_lsn}, but cleanup has reached {}",
                run.cleaned_lsn
            )))
        }
    }
}

pub struct Rebuild {
    serving_branch: Branch,
    private_branch: Branch,
    damaged_run: Arc<Run>,
    key_ranges: Vec<KeyRange>,
}

impl Branch {
    /// Returns `None` if a merge has replaced the damaged keys since `find_damage`. A branch has one rebuild at a time.
    pub fn begin_rebuild(&self, damage: &Damage) -> Option<Rebuild> {
        self.begin_rebuild_with_inputs(damage, |_| false)
    }

    /// The private branch discards the changes of undamaged keys, unless `is_input_key` says that ingest reads them.
    pub fn begin_rebuild_with_inputs(&self, damage: &Damage, is_input_key: fn(&Key) -> bool) -> Option<Rebuild> {
        let (start_lsn, key_ranges) = (damage.get_start_lsn(), damage.get_key_ranges().to_vec());
        let earlier_runs = self.state.update_view(|view, ledger| {
            key_ranges.iter().try_for_each(|&keys| view.runs.find_remainder(&damage.run, keys).map(drop))?;
            assert!(!std::mem::replace(&mut ledger.is_rebuilding, true), "branch {} has two rebuilds", self.state.id);
            Some(view.runs.iter().filter(|run| run.descriptor.start_lsn < start_lsn).cloned().collect())
        })?;
        let scope = RebuildScope { start_lsn, key_ranges: key_ranges.clone(), is_input_key };
        Some(Rebuild {
            serving_branch: self.clone(),
            private_branch: Branch { state: self.state.start_rebuild(earlier_runs, scope) },
            damaged_run: damage.run.clone(),
            key_ranges,
        })
    }
}

impl Rebuild {
    /// The caller ingests it up to exactly `Damage::get_end_lsn`.
    pub fn get_branch(&self) -> &Branch {
        &self.private_branch
    }

    /// Merges the damaged keys, and returns all runs that were written. Each is inside or outside of each key range.
    async fn build_runs(&self) -> Result<Vec<Arc<Run>>> {
        let branch = &self.private_branch.state;
        branch.flush_memory_layers().await?;
        if branch.view.load().levels.is_empty() {
            return Ok(Vec::new());
        }
        let reserve_merge = || {
            ReservedMerge::reserve_levels(branch, |view, ledger| {
                let plan = MergePlan { level_indexes: 0..view.levels.len(), tier: 1, ranges: self.key_ranges.clone() };
                view.levels.iter().all(|level| ledger.is_free(level)).then_some(plan)
            })
        };
        if let Some(error) = branch.wait_for_value(&branch.state_changed, reserve_merge).await?.execute_merge().await? {
            return Err(error);
        }
        let view = branch.view.load();
        Ok(view.runs.get_level_runs(&view.levels[0]).to_vec())
    }

    /// Replaces the damaged keys, and publishes that. Returns false if a merge has replaced them meanwhile.
    pub async fn finish_rebuild(self) -> Result<bool> {
        let branch = &self.serving_branch.state;
        let (last_lsn, end_lsn) = (self.private_branch.get_last_lsn(), self.damaged_run.descriptor.end_lsn);
        if last_lsn != end_lsn {
            return Err(Error::invalid_input(format!("the rebuild ends at LSN {last_lsn}, expected {end_lsn}")));
        }
        let mut runs = self.build_runs().await?;
        let build_replacement = |&keys: &KeyRange| {
            let outputs = runs.extract_if(.., |run| keys.contains_range(run.descriptor.keys)).collect();
            Replacement { keys, inputs: vec![self.damaged_run.clone()], outputs }
        };
        let replacements: Vec<_> = self.key_ranges.iter().map(build_replacement).collect();
        let is_replaced = branch.update_view(|view, ledger| {
            let is_replaced = Replacement::apply_replacements(&replacements, view, ledger);
            if is_replaced {
                let objects = runs.iter().flat_map(|run| run.list_cached_objects()).collect();
                let manifest_number = view.manifest_number;
                ledger.obsolete_objects.push_back(ObsoleteObjects { manifest_number, runs: Vec::new(), objects });
            }
            is_replaced
        });
        branch.wait_for_publication().await.map(|()| is_replaced)
    }
}

impl Drop for Rebuild {
    fn drop(&mut self) {
        self.private_branch.state.cancellation.cancel();
        self.serving_branch.state.update_view(|_, ledger| ledger.is_rebuilding = false);
    }
}
