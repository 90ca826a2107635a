//! Gives an ID to a new cluster, or to one of an earlier release. The first node to start does it.
//!
//! etcd gets the ID first, together with a `PendingBucketRecord`, and then the bucket. So a marker always proves that
//! its cluster's etcd has had the ID, and any node with the same `[object_store]` section can resume the assignment.

use branchline_metadata::records::{ClusterRecord, DatabaseRecord, PendingBucketRecord};
use branchline_metadata::store::etcd_guard::ROLLBACK_MESSAGE;
use branchline_metadata::{Metadata, Transaction, Versioned, format_key};
use branchline_metadata_backup::{EMPTY_ETCD_MESSAGE, MetadataSnapshot, has_backups};
use branchline_objects::Bucket;
use branchline_types::{ClusterId, Error, Result};
use futures::TryStreamExt;

use super::NodeStorage;

/// Refuses a bucket of an earlier release that another cluster has used, or whose backup is newer than etcd.
async fn check_unmarked_bucket(metadata: &Metadata, bucket: &Bucket, cluster: &ClusterRecord) -> Result<()> {
    bucket.check_object_placement().await?;
    let objects = bucket.get_unverified_store();
    let copy = Metadata::create_in_memory();
    let mut backup_position = None;
    if has_backups(&objects).await? {
        let snapshot = MetadataSnapshot::load_latest(&objects, None).await?;
        snapshot.restore_into(&copy).await?;
        backup_position = Some((snapshot.sequence.restore_count, snapshot.sequence.revision));
    }
    let saved_databases = copy.list_records::<DatabaseRecord>(&()).await?;
    let databases = metadata.list_records::<DatabaseRecord>(&()).await?;
    let (_, revision) = metadata.get_store().list_entries(&format_key::<ClusterRecord>(&())).await?;

    // Database IDs are random, so they identify a cluster that has no ID.
    let is_own_backup = saved_databases.iter().any(|saved| databases.iter().any(|database| database.id == saved.id));
    let has_no_database = databases.iter().all(|database| !database.is_ready);
    if (is_own_backup || has_no_database) && backup_position > Some((cluster.restore_count, revision)) {
        return Err(Error::refused(format!("the object store has a later metadata backup: {ROLLBACK_MESSAGE}")));
    }
    if has_no_database && (is_own_backup || saved_databases.is_empty()) {
        return Ok(());
    }
    for database in &databases {
        let mut listing = objects.list(Some(&database.id.get_object_prefix().into()));
        if listing.try_next().await.map_err(Error::unavailable)?.is_some() {
            return Ok(());
        }
    }
    Err(Error::refused("etcd and the bucket have no database in common; correct the [etcd] or [object_store] section"))
}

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
    storage.check_earlier_journal().await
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
