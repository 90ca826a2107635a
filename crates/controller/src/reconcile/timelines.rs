//! Swaps each server that cannot archive, because another branch has archived on a higher timeline.

use std::sync::Arc;

use branchline_metadata::records::ComputeState;
use branchline_types::BranchId;

use super::StepRunner;
use crate::controller::Controller;
use crate::endpoint_transfer::run_timeline_swap;

const MAX_CONCURRENT_SWAPS: usize = 8;

pub struct TimelineReconciler(StepRunner<BranchId>);

impl TimelineReconciler {
    pub fn new(controller: &Arc<Controller>) -> Self {
        Self(StepRunner::new(controller, "swapping a server to a new timeline", MAX_CONCURRENT_SWAPS))
    }

    pub fn start_steps(&self) {
        let controller = &self.0.controller;
        let endpoints = controller.endpoints.list_records(&());
        for branch in endpoints.iter().map(|endpoint| endpoint.branch).filter(|branch| needs_swap(controller, *branch))
        {
            self.0.start_step(branch, |controller| async move {
                // The step may have been queued for a long time.
                if needs_swap(&controller, branch) {
                    run_timeline_swap(&controller, branch).await?;
                }
                Ok(())
            });
        }
    }
}

/// A restart and a swap in progress each begin a timeline too.
fn needs_swap(controller: &Controller, branch: BranchId) -> bool {
    let compute = controller.computes.get_record(&branch).filter(|compute| compute.get_replacement().is_none());
    let status =
        compute.and_then(|compute| controller.compute_statuses.get_record(&(branch, compute.get_primary().id)));
    status.is_some_and(|status| status.needs_new_timeline && matches!(status.state, ComputeState::Running { .. }))
}
