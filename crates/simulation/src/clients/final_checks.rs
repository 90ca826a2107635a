//! What must hold once all faults have healed.

use std::time::Duration;

use branchline_metadata::records::{ArchiveRecord, NodeRole};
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
    fn get_root_branch(&self) -> BranchId {
        let branches = self.cluster.oracle.lock().list_live_branches();
        branches.iter().find(|branch| branch.ancestry.is_empty()).expect("main is live").id
    }

    async fn check_progress(&self) {
        let (oracle, root) = (&self.cluster.oracle, self.get_root_branch());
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

    /// Waits until main's WAL before its current segment has expired and is deleted. Returns its number of segments.
    async fn check_wal_deletion(&self) -> u64 {
        let (root, segment_bytes) = (self.get_root_branch(), u64::from(wal::SEGMENT_BYTES));
        let segment_number = self.cluster.oracle.lock().get_acknowledged_lsn(root).0 / segment_bytes;
        let (prefix, limit) = (format!("{}/wal", root.get_object_prefix()), segment_number * segment_bytes);
        let is_wal_deleted = async || {
            self.collect_garbage().await.ok();
            let archive = self.cluster.metadata.get_record::<ArchiveRecord>(&root).await.ok().flatten();
            let first_object = self.cluster.objects.list(Some(&prefix.as_str().into())).next().await;
            let first_path = first_object.and_then(Result::ok).map(|object| object.location.to_string());
            archive.is_some_and(|archive| archive.deleted_below.0 >= limit)
                && first_path >= Some(format!("{prefix}/{limit:016x}"))
        };
        wait_until("the deletion of main's expired WAL", is_wal_deleted).await;
        segment_number - wal::FIRST_LSN.0 / segment_bytes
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
        let deleted_segment_count = self.check_wal_deletion().await;
        let oracle = self.cluster.oracle.lock();
        format!(
            "commits={} branches={} purges={} cleanups={} reads={} deleted_segments={deleted_segment_count}",
            oracle.check_durability(),
            self.creations.borrow().iter().filter(|creation| creation.check_fork(&oracle)).count(),
            oracle.purged_branches.len(),
            self.counts.cleanups.get(),
            self.counts.reads.get()
        )
    }
}
