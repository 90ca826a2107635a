//! Keeps a new log server from storing WAL until the metadata backup has its record.
//!
//! After the loss of etcd, only the log servers in the backup are searched for commits that the backup missed.

use branchline_metadata::records::{EnrollmentRecord, NodeRecord};
use branchline_metadata::{Transaction, wait_before_retry};
use branchline_metadata_backup::{UploadTrigger, back_up_metadata};
use branchline_node::NodeContext;
use branchline_types::Result;

async fn try_enroll_log_server(context: &NodeContext) -> Result<()> {
    let NodeContext { metadata, name, .. } = context;
    // It changes nothing if the node is registered.
    let registration = Transaction::new()
        .require_absent::<NodeRecord>(name)
        .put_record(&NodeRecord { is_reachable: false, ..context.build_node_record() })
        .put_record(&EnrollmentRecord { node: name.clone() });
    metadata.commit_transaction(registration).await?;
    if metadata.get_record::<EnrollmentRecord>(name).await?.is_none() {
        return Ok(());
    }
    // A new cluster's controllers may start later.
    tokio::select! {
        result = metadata.wait_for_backup() => result?,
        never = back_up_metadata(metadata, &context.objects, UploadTrigger::EachChange) => match never {},
    }
    metadata.commit_transaction(Transaction::new().delete_record::<EnrollmentRecord>(name)).await.map(drop)
}

pub async fn enroll_log_server(context: &NodeContext) -> Result<()> {
    loop {
        match try_enroll_log_server(context).await {
            Err(error) if error.is_retryable() => {
                tracing::warn!(%error, "waiting until the metadata backup has this node")
            }
            result => return result,
        }
        wait_before_retry().await;
    }
}
