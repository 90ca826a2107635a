//! Reads a branch's start state while its next epoch opens. Each takes about ten round trips.

use std::sync::Arc;

use branchline_page_protocol::StartState;
use branchline_types::{BranchId, Error, Lsn, Result};
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use crate::cluster_client::ClusterClient;

pub struct StatePrefetch {
    cluster: Arc<ClusterClient>,
    branch: BranchId,
    /// The LSN at which `task` reads. It is unknown while the log has an open epoch, whose end only the takeover finds.
    task_lsn: oneshot::Receiver<Lsn>,
    task: AbortOnDropHandle<Result<StartState>>,
}

impl StatePrefetch {
    pub fn start(cluster: &Arc<ClusterClient>, branch: BranchId) -> Self {
        let (lsn_sender, task_lsn) = oneshot::channel();
        let task_cluster = cluster.clone();
        let task = tokio::spawn(async move {
            let closed_log = task_cluster
                .log
                .get_logs()
                .wait_for_prefix(&branch, |logs| logs.get_record(&branch).filter(|log| log.get_open_epoch().is_none()));
            let lsn = closed_log.await.get_closed_end().lsn;
            lsn_sender.send(lsn).ok();
            task_cluster.fetch_start_state(branch, lsn).await
        });
        Self { cluster: cluster.clone(), branch, task_lsn, task: AbortOnDropHandle::new(task) }
    }

    pub async fn fetch_state(mut self, lsn: Lsn) -> Result<StartState> {
        if self.task_lsn.try_recv() == Ok(lsn) {
            return self.task.await.map_err(Error::internal)?;
        }
        drop(self.task);
        self.cluster.fetch_start_state(self.branch, lsn).await
    }
}
