//! Brings changes of production's logins to the read-only endpoints that point to other branches.

use std::sync::Arc;

use branchline_types::{BranchId, ErrorKind};

use super::StepRunner;
use crate::controller::Controller;
use crate::endpoint_transfer::follow_logins;
use crate::endpoints::WRITES_ENDPOINT;

const MAX_CONCURRENT_STEPS: usize = 8;

pub struct LoginReconciler(StepRunner<BranchId>);

impl LoginReconciler {
    pub fn new(controller: &Arc<Controller>) -> Self {
        Self(StepRunner::new(controller, "copying production's logins", MAX_CONCURRENT_STEPS))
    }

    pub fn start_steps(&self) {
        let controller = &self.0.controller;
        for endpoint in controller.endpoints.list_records(&()).into_iter().filter(|endpoint| endpoint.is_read_only) {
            let database = endpoint.branch.get_database();
            // During a transfer, the new target of `writes` may not have production's logins yet.
            if let Some(writes) = controller.endpoints.get_record(&(database, WRITES_ENDPOINT.to_owned()))
                && writes.branch != endpoint.branch
                && writes.unfenced_branches.is_empty()
                && let Some(database) = controller.databases.get_record(&database)
                && database.deleted_at.is_none()
            {
                self.0.start_step(endpoint.branch, |controller| async move {
                    match follow_logins(&controller, &database, &writes, endpoint.branch).await {
                        // The next step starts from the current records.
                        Err(error) if error.kind == ErrorKind::Fenced => Ok(()),
                        result => result,
                    }
                });
            }
        }
    }
}
