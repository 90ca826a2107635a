//! The public handle of a branch. The modules `ingest`, `read`, `bulk_load` and `maintenance` add its operations.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use branchline_types::{BranchId, Lsn, Result};

use crate::state::BranchState;

/// One branch in one shard. Clones share its state.
///
/// A branch stops when it or an ancestor is closed or fenced. It then accepts no changes and waits for nothing, but
/// reads of what it has already reached stay correct.
#[derive(Clone)]
pub struct Branch {
    pub(crate) state: Arc<BranchState>,
}

/// Covers the branch's own changes, without its ancestors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BranchStatistics {
    /// Size of the layers, including those shared with the other half of a split.
    pub stored_bytes: u64,
    pub memory_bytes: u64,
    pub run_count: usize,
    /// A read passes one run of each level that is merged.
    pub level_count: usize,
    /// The runs that a merge is reading or waiting to read.
    pub merging_run_count: usize,
    pub horizon: Lsn,
}

impl Branch {
    pub fn get_id(&self) -> BranchId {
        self.state.id
    }

    /// Returns the LSN from which ingest continues. Before any change it is the fork point, or zero for a root.
    pub fn get_last_lsn(&self) -> Lsn {
        self.state.view.load().get_last_lsn()
    }

    /// Returns the fork point, or zero for a root.
    pub fn get_start_lsn(&self) -> Lsn {
        self.state.start_lsn
    }

    /// Returns the LSN from which ingest would continue after a crash.
    pub fn get_durable_lsn(&self) -> Lsn {
        self.state.ledger.lock().get_pointer().map_or(self.state.start_lsn, |pointer| pointer.durable_lsn)
    }

    /// Returns true if this branch and its ancestors hold every change that a read at `lsn` needs.
    pub fn has_reached_lsn(&self, lsn: Lsn) -> bool {
        self.find_lagging_branch(lsn).is_none()
    }

    pub async fn wait_for_lsn(&self, lsn: Lsn) -> Result<()> {
        while let Some((state, lsn)) = self.find_lagging_branch(lsn) {
            let has_reached = || (state.view.load().get_last_lsn() >= lsn).then_some(());
            self.state.wait_for_value(&state.lsn_advanced, has_reached).await?;
        }
        Ok(())
    }

    /// Returns a branch of the lineage, and the LSN that it has yet to reach.
    fn find_lagging_branch(&self, lsn: Lsn) -> Option<(&BranchState, Lsn)> {
        let are_ancestors_complete = |state: &BranchState| state.are_ancestors_complete.load(Ordering::Acquire);
        let mut required_lsn = lsn;
        for state in self.state.iterate_lineage() {
            if state.view.load().get_last_lsn() < required_lsn {
                return Some((state, required_lsn));
            }
            if are_ancestors_complete(state) {
                break;
            }
            required_lsn = required_lsn.min(state.start_lsn);
        }
        if lsn >= self.state.start_lsn && !are_ancestors_complete(&self.state) {
            self.state.are_ancestors_complete.store(true, Ordering::Release);
        }
        None
    }

    pub fn get_horizon(&self) -> Lsn {
        self.state.view.load().retention.horizon
    }

    pub fn get_statistics(&self) -> BranchStatistics {
        let view = self.state.view.load();
        BranchStatistics {
            stored_bytes: view.get_stored_bytes(),
            memory_bytes: view.get_memory_bytes() as u64,
            run_count: view.runs.len(),
            merging_run_count: view.iterate_merging_levels().map(|level| view.runs.get_level_runs(level).len()).sum(),
            level_count: view.levels.len(),
            horizon: view.retention.horizon,
        }
    }
}
