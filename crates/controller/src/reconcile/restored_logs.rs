//! Adds the epochs that a restored metadata backup missed, also to branches that nobody uses.
//!
//! It needs every log server, so it must not wait for a branch's next start, when one of them may be down.

use std::sync::Arc;

use branchline_types::BranchId;

use super::StepRunner;
use crate::controller::Controller;

const MAX_CONCURRENT_STEPS: usize = 32;

pub struct RestoredLogReconciler(StepRunner<BranchId>);

impl RestoredLogReconciler {
    pub fn new(controller: &Arc<Controller>) -> Self {
        Self(StepRunner::new(controller, "recovering a restored log", MAX_CONCURRENT_STEPS))
    }

    pub fn start_steps(&self) {
        let logs = self.0.controller.log.get_logs().list_records(&());
        for branch in logs.iter().filter(|log| log.may_lack_epochs).map(|log| log.branch) {
            self.0.start_step(branch, |controller| async move { controller.log.get_head(branch).await.map(drop) });
        }
    }
}
