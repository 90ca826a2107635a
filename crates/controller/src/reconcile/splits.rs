//! Checks the size of each database that is being written, and splits its shards as it grows.

use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_types::DatabaseId;

use super::StepRunner;
use crate::controller::Controller;
use crate::endpoints::WRITES_ENDPOINT;
use crate::splits::split_large_shard;

const CHECK_INTERVAL: Duration = Duration::from_secs(15);
const MAX_CONCURRENT_CHECKS: usize = 4;

pub struct SplitReconciler {
    controller: Arc<Controller>,
    checks: StepRunner<DatabaseId>,
    last_check_at: Instant,
}

impl SplitReconciler {
    pub fn new(controller: Arc<Controller>) -> Self {
        let checks = StepRunner::new(&controller, "checking shard sizes", MAX_CONCURRENT_CHECKS);
        Self { controller, checks, last_check_at: Instant::now() }
    }

    pub fn start_steps(&mut self) {
        if self.last_check_at.elapsed() < CHECK_INTERVAL {
            return;
        }
        self.last_check_at = Instant::now();
        for endpoint in self.controller.endpoints.list_records(&()) {
            let branch = endpoint.branch;
            if endpoint.name == WRITES_ENDPOINT && self.controller.computes.get_record(&branch).is_some() {
                self.checks.start_step(branch.get_database(), |controller| async move {
                    split_large_shard(&controller, branch).await
                });
            }
        }
    }
}
