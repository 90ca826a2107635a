//! Deletes one branch after another, and crashes the cluster one step later in each deletion.

use std::time::Duration;

use branchline_controller::api::CreateBranch;
use branchline_metadata::records::NodeRole;
use branchline_types::{BranchId, Result, Timestamp};
use reqwest::Method;
use tokio::time::{sleep, timeout};

use super::Clients;
use super::final_checks::wait_until;
use crate::cluster::list_hosts;
use crate::trace::require;

/// It exceeds the undelete window, after which the purge follows.
const STEP_TIMEOUT: Duration = Duration::from_secs(15);

impl Clients {
    async fn create_stored_branch(&self, name: &str) -> Result<BranchId> {
        let options = CreateBranch { name: name.into(), ..CreateBranch::default() };
        self.send_database_request(Method::POST, "/branches", &options).await?;
        let branch = self.cluster.oracle.lock().list_branches_named(name)[0].id;
        self.start_compute(branch).await;
        sleep(Duration::from_secs(1)).await;
        wait_until("gc", async || self.collect_garbage().await.is_ok()).await;
        Ok(branch)
    }

    /// Returns false if the deletion has fewer than `step_count` steps. A step is a write of a controller.
    async fn crash_after_steps(&self, branch: BranchId, step_count: usize) -> bool {
        let mut writes = self.cluster.network.writes.subscribe();
        let number = format!("{:016x}", branch.get_number());
        for _ in 0..step_count {
            let wait_for_step = async {
                let is_step =
                    |(host, target): (&str, String)| host.starts_with("controller") && target.contains(&number);
                while !writes.recv().await.is_ok_and(is_step) {}
            };
            // The objects are swept again and again, so the steps would never end.
            if !self.has_objects(branch).await || timeout(STEP_TIMEOUT, wait_for_step).await.is_err() {
                return false;
            }
        }
        for host in [NodeRole::Controller, NodeRole::PageServer].into_iter().flat_map(list_hosts) {
            self.cluster.kill_node(host);
            std::fs::remove_dir_all(host).expect("the node has a directory");
            self.cluster.start_node(host);
        }
        true
    }

    /// Returns the number of crashes.
    pub async fn interrupt_deletions(&self) -> Result<usize> {
        let mut crash_count = 0;
        loop {
            let name = format!("deleted-{crash_count}");
            let branch = self.create_stored_branch(&name).await?;
            self.cluster.oracle.lock().permit_deletion(&name, Timestamp::now());
            let path = format!("/branches/{name}");
            let (has_crashed, _) = tokio::join!(
                self.crash_after_steps(branch, crash_count + 1),
                self.send_database_request(Method::DELETE, &path, &()),
            );
            wait_until("the deletion of the objects", async || !self.has_objects(branch).await).await;
            require!(self.cluster.oracle.lock().purged_branches.contains(&branch), "branch {name} was not purged");
            if !has_crashed {
                return Ok(crash_count);
            }
            crash_count += 1;
        }
    }
}
