//! What must hold once all faults have healed.

use std::time::Duration;

use branchline_metadata::records::NodeRole;
use branchline_types::BranchId;
use futures::StreamExt;
use tokio::time::{sleep, timeout};

use super::{Clients, RETRY_DELAY};
use crate::cluster::list_hosts;
use crate::network::MAX_REQUEST_DELAY;
use crate::trace::require;
use crate::wal;

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn wait_until(description: &str, is_done: impl AsyncFn() -> bool) {
    let wait = async {
        while !is_done().await {
            sleep(RETRY_DELAY).await;
        }
    };
    require!(timeout(RECOVERY_TIMEOUT, wait).await.is_ok(), "after all faults healed, {description} did not succeed");
}

impl Clients {
    async fn check_progress(&self) {
        let oracle = &self.cluster.oracle;
        let branches = oracle.lock().list_live_branches();
        let root = branches.iter().find(|branch| branch.ancestry.is_empty()).expect("main is live").id;
        let lsn = oracle.lock().get_acknowledged_lsn(root);
        wait_until("a commit on main", async || oracle.lock().get_acknowledged_lsn(root) > lsn).await;
        wait_until("gc", async || self.collect_garbage().await.is_ok()).await;
    }

    async fn check_branch_pages(&self, branch: BranchId) {
        let lsns = self.list_retained_lsns(branch);
        for &lsn in lsns.first().into_iter().chain(lsns.last()) {
            for block in 0..wal::BLOCK_COUNT {
                let description = format!("a read of block {block} of branch {branch} at {lsn}");
                wait_until(&description, async || self.check_retained_page(branch, lsn, block).await).await;
            }
        }
    }

    pub(super) async fn has_objects(&self, branch: BranchId) -> bool {
        self.cluster.objects.list(Some(&branch.get_object_prefix().into())).next().await.is_some()
    }

    async fn check_deletions(&self) {
        let purged_branches = self.cluster.oracle.lock().purged_branches.clone();
        let are_objects_deleted = async || {
            self.collect_garbage().await.ok();
            !futures::stream::iter(&purged_branches).any(|&branch| self.has_objects(branch)).await
        };
        wait_until("the deletion of the purged branches' objects", are_objects_deleted).await;
        for branch in self.cluster.oracle.lock().list_live_branches() {
            require!(!self.deleted_names.borrow().contains(&branch.name), "the deleted {} returned", branch.name);
        }
    }

    /// Returns a summary of the run.
    pub async fn check_final_state(&self) -> String {
        sleep(MAX_REQUEST_DELAY).await;
        self.check_progress().await;
        // The reads then depend only on etcd, the object store and the log.
        for host in list_hosts(NodeRole::PageServer) {
            self.cluster.kill_node(host);
            self.cluster.start_node(host);
        }
        let branches = self.cluster.oracle.lock().list_live_branches();
        futures::future::join_all(branches.iter().map(|branch| self.check_branch_pages(branch.id))).await;
        self.check_deletions().await;
        let oracle = self.cluster.oracle.lock();
        format!(
            "commits={} branches={} purges={} cleanups={} reads={}",
            oracle.check_durability(),
            self.creations.borrow().iter().filter(|creation| creation.check_fork(&oracle)).count(),
            oracle.purged_branches.len(),
            self.counts.cleanups.get(),
            self.counts.reads.get()
        )
    }
}
