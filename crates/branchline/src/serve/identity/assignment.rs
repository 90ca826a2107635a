//! Gives an ID to a cluster that has none. The first node to start does it.
//!
//! etcd gets the ID first, together with a `PendingBucketRecord`, and then the bucket. So a marker always proves that
//! its cluster's etcd has had the ID, and any node with the same `[object_store]` section can resume the assignment.

use branchline_metadata::records::{ClusterRecord, PendingBucketRecord};
use branchline_metadata::store::etcd_guard::ROLLBACK_MESSAGE;
use branchline_metadata::{Transaction, Versioned};
use branchline_metadata_backup::{EMPTY_ETCD_MESSAGE, has_backups};
use branchline_types::{ClusterId, Error, Result};

use super::NodeStorage;
use super::adoption::{check_unmarked_bucket, check_unmarked_journal};

async fn check_assignment(storage: &NodeStorage<'_>, cluster: Option<&ClusterRecord>) -> Result<()> {
    let bucket = storage.bucket;
    let has_id = bucket.read_cluster_id().await?.is_some() || storage.directory.cluster_id.is_some();
    match cluster {
        Some(_) if has_id => Err(Error::refused(format!(
            "the bucket or the data directory has a cluster ID, but etcd has none, so it is another cluster's or \
             {ROLLBACK_MESSAGE}"
        ))),
        Some(cluster) => check_unmarked_bucket(storage.metadata, bucket, cluster).await,
        None if has_backups(&bucket.get_unverified_store()).await? || has_id => Err(Error::refused(EMPTY_ETCD_MESSAGE)),
        None => Ok(()),
    }?;
    check_unmarked_journal(storage).await
}

async fn start_assignment(storage: &NodeStorage<'_>, cluster: Option<Versioned<ClusterRecord>>) -> Result<()> {
    let metadata = storage.metadata;
    if !storage.uses_bucket {
        return Err(match storage.directory.cluster_id {
            Some(_) => Error::refused(EMPTY_ETCD_MESSAGE),
            None => Error::unavailable("no other node has started yet"),
        });
    }
    if let Err(error) = check_assignment(storage, cluster.as_deref()).await {
        // The cause can be another node's concurrent assignment.
        let latest = metadata.get_record::<ClusterRecord>(&()).await?;
        return if latest.as_deref() == cluster.as_deref() { Err(error) } else { Ok(()) };
    }
    let id = Some(ClusterId(rand::random()));
    let transaction = Transaction::new()
        .require_current(&(), cluster.as_ref())
        .put_record(&ClusterRecord { id, ..cluster.as_deref().copied().unwrap_or_default() })
        .put_record(&PendingBucketRecord { location: storage.bucket_location.to_string() });
    metadata.commit_transaction(transaction).await.map(drop)
}

/// Returns the cluster's record and ID, once etcd and the bucket have that ID.
pub async fn ensure_cluster_id(storage: &NodeStorage<'_>) -> Result<(Versioned<ClusterRecord>, ClusterId)> {
    let metadata = storage.metadata;
    loop {
        let cluster = metadata.get_record::<ClusterRecord>(&()).await?;
        let Some((cluster, id)) = cluster.as_ref().and_then(|cluster| Some((cluster.clone(), cluster.id?))) else {
            start_assignment(storage, cluster).await?;
            continue;
        };
        if let Some(directory_id) = storage.directory.cluster_id.filter(|directory_id| *directory_id != id) {
            return Err(Error::refused(format!(
                "the data directory {} belongs to cluster {directory_id}, but etcd holds cluster {id}; correct the \
                 configuration file, or give the node an empty directory",
                storage.directory.path.display()
            )));
        }
        let Some(pending) = metadata.get_record::<PendingBucketRecord>(&()).await? else { return Ok((cluster, id)) };
        if !storage.uses_bucket || pending.location != storage.bucket_location.to_string() {
            return Err(Error::unavailable(format!("no node has stored the cluster ID in {} yet", pending.location)));
        }
        if let Some(bucket_id) = storage.bucket.read_cluster_id().await?.filter(|bucket_id| *bucket_id != id) {
            return Err(Error::refused(format!("the bucket belongs to cluster {bucket_id}, and not to cluster {id}")));
        }
        storage.bucket.write_markers(id).await?;
        let completion = Transaction::new().require_unchanged(&pending).delete_record::<PendingBucketRecord>(&());
        metadata.commit_transaction(completion).await?;
    }
}
