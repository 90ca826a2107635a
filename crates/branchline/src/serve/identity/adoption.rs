//! Checks that a bucket or a journal without a cluster ID belongs to etcd's cluster, before it gets that ID.
//!
//! Releases up to cb91853 stored no IDs. This is not a migration of the metadata, because its evidence is outside etcd.

use branchline_log::has_foreign_journal;
use branchline_metadata::migrations::open_migrated_view;
use branchline_metadata::records::{ClusterRecord, DatabaseRecord, NodeRecord};
use branchline_metadata::store::etcd_guard::ROLLBACK_MESSAGE;
use branchline_metadata::{Metadata, format_key};
use branchline_metadata_backup::{MetadataSnapshot, has_backups};
use branchline_objects::Bucket;
use branchline_types::{Error, Result};
use futures::TryStreamExt;

use super::NodeStorage;

/// Refuses a bucket that another cluster has used, or whose backup is newer than etcd.
pub async fn check_unmarked_bucket(metadata: &Metadata, bucket: &Bucket, cluster: &ClusterRecord) -> Result<()> {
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
    let databases = open_migrated_view(metadata).await?.list_records::<DatabaseRecord>(&()).await?;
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

/// If a journal has no cluster ID, etcd must know the node's address, disk or databases.
pub async fn check_unmarked_journal(storage: &NodeStorage<'_>) -> Result<()> {
    if storage.directory.cluster_id.is_some() {
        return Ok(());
    }
    let metadata = open_migrated_view(storage.metadata).await?;
    let nodes = metadata.list_known_records::<NodeRecord>(&()).await?;
    if nodes.iter().any(|node| node.control_address == storage.control_address)
        || !has_foreign_journal(&storage.directory.path, &metadata).await?
    {
        return Ok(());
    }
    Err(Error::refused(format!(
        "the journal in {} holds only databases that etcd does not know; correct the configuration file, run \
         `branchline metadata restore` if etcd was lost, or empty the directory if those databases were deleted",
        storage.directory.path.display()
    )))
}
