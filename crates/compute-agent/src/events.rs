//! Records the events that change no assignment.

use std::time::Duration;

use branchline_metadata::records::{BranchRecord, EventKind, EventRecord};
use branchline_metadata::{Metadata, Transaction};
use branchline_types::{BranchId, ComputeId, Error};

use crate::cluster_client::ClusterClient;

const RETRY_DELAY: Duration = Duration::from_secs(2);

/// Returns the cause of a restart if `compute` has run under an earlier process of this agent.
pub fn describe_earlier_run(cluster: &ClusterClient, branch: BranchId, compute: ComputeId) -> Option<String> {
    let writer = cluster.log.get_logs().get_record(&branch)?.epochs.last()?.writer;
    (writer == compute).then(|| "its compute agent restarted".to_owned())
}

pub fn record_restart(cluster: &ClusterClient, branch: BranchId, cause: String) {
    let description = format!("on {}", cluster.context.name);
    let event = EventRecord::new(&cluster.records.branches, branch, EventKind::Restart, description, cause);
    record_event(cluster.records.metadata.clone(), event);
}

/// It returns at once, so that etcd delays no server.
pub fn record_event(metadata: Metadata, event: EventRecord) {
    let transaction = Transaction::new().require_present::<BranchRecord>(&event.branch).put_record(&event);
    tokio::spawn(async move {
        let commit_event = async || {
            if event.kind != EventKind::Archive || metadata.is_latest_format_in_force().await? {
                metadata.commit_transaction(transaction.clone()).await?;
            }
            Ok::<_, Error>(())
        };
        while commit_event().await.is_err_and(|error| error.is_retryable()) {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    });
}
