//! Keeps a node from using a copy of the bucket. A copy has valid markers, and no other node finds what is stored in it.
//!
//! etcd records the location that a controller has used. Another location can be a second path to that bucket, a copy to
//! which the whole cluster has moved, or a mistake. The metadata backups tell them apart.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use branchline_log::format_archive_path;
use branchline_metadata::records::{
    ArchiveRecord, BackupConfirmationRecord, BucketLocationRecord, ClusterRecord, ManifestRecord, ShardMapRecord,
};
use branchline_metadata::{Metadata, Revision, Transaction};
use branchline_metadata_backup::find_latest_sequence;
use branchline_node::has_object;
use branchline_types::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;
use tokio::time::timeout;

use super::bucket_token::require_token;

/// No node may be running that could answer.
const BACKUP_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_CHECKS: usize = 32;
const REFUSAL_HINT: &str =
    "correct the [object_store] section or, to move the cluster, stop all nodes and copy all objects";

#[derive(Clone)]
pub struct LocationCheck {
    pub metadata: Metadata,
    pub location: BucketLocationRecord,
    /// Only controllers move the cluster to another bucket.
    pub is_controller: bool,
}

impl LocationCheck {
    /// Returns the recorded location if it differs from this node's.
    pub async fn find_other_location(&self) -> Result<Option<BucketLocationRecord>> {
        let recorded = self.metadata.get_record::<BucketLocationRecord>(&()).await?;
        Ok(recorded.map(|recorded| recorded.value).filter(|recorded| *recorded != self.location))
    }

    /// Succeeds if the node may use `objects`, whose markers are valid. It writes to etcd, which must be verified first.
    pub async fn verify_location(&self, objects: &dyn ObjectStore, cluster: &ClusterRecord) -> Result<()> {
        let other_location = self.find_other_location().await?;
        if let Some(recorded) = &other_location
            && let Some(refusal) = self.find_refusal(recorded, objects, cluster).await?
        {
            return Err(refusal);
        }
        match other_location {
            _ if !self.is_controller => Ok(()),
            Some(_) => self.replace_location(objects, cluster).await,
            None => self.metadata.put_record(&self.location).await,
        }
    }

    /// Fails if a node has used the recorded location since `objects` was copied from there.
    async fn replace_location(&self, objects: &dyn ObjectStore, cluster: &ClusterRecord) -> Result<()> {
        loop {
            let token = async {
                let token = require_token(&self.metadata, objects).await?;
                // Otherwise nothing was uploaded since an earlier release's restore, whose operator can have accepted lost objects.
                if token.as_ref().is_some_and(|token| token.restore_count == cluster.restore_count) {
                    require_recorded_objects(&self.metadata, objects, 0).await?;
                }
                Ok::<_, Error>(token)
            };
            let token = token
                .await
                .map_err(|error| Error::unavailable(format!("{} is not used: {}", self.location, error.message)))?;
            let transaction = Transaction::new().require_current(&(), token.as_ref()).put_record(&self.location);
            if self.metadata.commit_transaction(transaction).await?.is_some() {
                return Ok(());
            }
        }
    }

    /// Returns whether a node has confirmed a new backup, which no earlier copy of the bucket has.
    async fn request_backup(&self) -> bool {
        timeout(BACKUP_TIMEOUT, self.metadata.wait_for_backup()).await == Ok(Ok(()))
    }

    /// Returns the reason if `objects` is not known to be the bucket at `recorded`. An error is a failed request.
    pub async fn find_refusal(
        &self,
        recorded: &BucketLocationRecord,
        objects: &dyn ObjectStore,
        cluster: &ClusterRecord,
    ) -> Result<Option<Error>> {
        let has_new_backup = self.request_backup().await;
        let is_eligible = has_new_backup || self.is_controller || recorded.bucket == self.location.bucket;
        if is_eligible && has_confirmed_backup(&self.metadata, objects, cluster, Revision::MAX).await? {
            return Ok(None);
        }
        Ok(Some(Error::unavailable(format!(
            "{} is not used, because the cluster's metadata backups go to {recorded}; {REFUSAL_HINT}",
            self.location
        ))))
    }
}

/// Tells whether `objects` has the last confirmed backup, or one of `sufficient_revision`.
pub async fn has_confirmed_backup(
    metadata: &Metadata,
    objects: &dyn ObjectStore,
    cluster: &ClusterRecord,
    sufficient_revision: Revision,
) -> Result<bool> {
    let Some(confirmation) = metadata.get_record::<BackupConfirmationRecord>(&()).await? else { return Ok(true) };
    let min_revision = confirmation.included_revision.min(sufficient_revision);
    let latest = find_latest_sequence(objects, cluster.id.expect("the cluster has an ID")).await?;
    Ok(latest.is_some_and(|latest| (latest.restore_count, latest.revision) >= (cluster.restore_count, min_revision)))
}

/// The record of a shard that was split can name a deleted manifest, so only those that a shard would open count.
async fn list_recorded_objects(metadata: &Metadata, min_revision: Revision) -> Result<HashSet<String>> {
    let mut archives = metadata.list_known_records::<ArchiveRecord>(&()).await?;
    archives.retain(|archive| archive.revision >= min_revision);
    let manifests = metadata.list_known_records::<ManifestRecord>(&()).await?;
    let maps = metadata.list_known_records::<ShardMapRecord>(&()).await?;
    let shards: HashMap<_, _> = maps.iter().map(|map| (map.database, &map.shards)).collect();
    let mut paths: HashSet<_> =
        archives.iter().map(|archive| format_archive_path(archive.branch, &archive.root).to_string()).collect();
    for records in manifests.chunk_by(|left, right| left.branch == right.branch) {
        let shards = shards.get(&records[0].branch.get_database()).into_iter().copied().flatten();
        let opened: HashSet<_> = shards.filter_map(|shard| Some(shard.find_manifest(records)?.shard)).collect();
        let manifests =
            records.iter().filter(|record| opened.contains(&record.shard) && record.revision >= min_revision);
        paths.extend(manifests.map(|record| record.object.clone()));
    }
    Ok(paths)
}

/// A manifest is stored twice, and a shard opens either.
async fn has_any_copy(objects: &dyn ObjectStore, path: &str) -> Result<bool> {
    Ok(has_object(objects, path).await?
        || (path.ends_with(".manifest") && has_object(objects, &format!("{path}-copy")).await?))
}

/// Requires the last object of each WAL archive, and each manifest, if etcd recorded it at `min_revision` or later.
pub async fn require_recorded_objects(
    metadata: &Metadata,
    objects: &dyn ObjectStore,
    min_revision: Revision,
) -> Result<()> {
    let checks = stream::iter(list_recorded_objects(metadata, min_revision).await?).map(|path| async move {
        Ok::<_, Error>(Vec::from_iter((!has_any_copy(objects, &path).await?).then_some(path)))
    });
    let missing_paths = checks.buffer_unordered(MAX_CONCURRENT_CHECKS).try_concat().await?;
    if missing_paths.is_empty() {
        return Ok(());
    }
    // A running node can have replaced an object meanwhile.
    let recorded_paths = list_recorded_objects(metadata, min_revision).await?;
    missing_paths.iter().find(|path| recorded_paths.contains(*path)).map_or(Ok(()), |path| {
        Err(Error::refused(format!(
            "this node reaches a copy of the bucket that lacks {path}, which the cluster has stored; {REFUSAL_HINT}. \
             If the original has lost that object too, upload an empty one"
        )))
    })
}
