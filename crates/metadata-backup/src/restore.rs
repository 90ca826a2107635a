//! Fills an empty etcd: as a new cluster, or from the backup.

use std::time::Duration;

use branchline_metadata::records::ClusterRecord;
use branchline_metadata::store::{Condition, Operation};
use branchline_metadata::{KEY_ROOT, Metadata, Transaction, format_key};
use branchline_types::{Error, Result, Timestamp};
use object_store::ObjectStore;
use serde::Serialize;

use crate::format::{Backup, list_backups};

/// etcd allows 128 operations and 1.5 MB in a transaction.
const KEYS_PER_TRANSACTION: usize = 64;
const RETRY_DELAY: Duration = Duration::from_millis(250);

async fn try_claim_metadata(metadata: &Metadata, objects: &dyn ObjectStore) -> Result<()> {
    if metadata.get_record::<ClusterRecord>(&()).await?.is_none() && list_backups(objects).await?.is_empty() {
        let transaction = Transaction::new().require_absent::<ClusterRecord>(&());
        metadata.commit_transaction(transaction.put_record(&ClusterRecord { restore_count: 0 })).await?;
    }
    metadata.get_record::<ClusterRecord>(&()).await?.map(drop).ok_or_else(|| {
        Error::refused(
            "etcd is empty, but the object store belongs to an existing cluster: check the etcd endpoints or, if etcd \
             was lost, run `branchline metadata restore`",
        )
    })
}

/// Creates a new cluster's record. It refuses an etcd that has lost its contents.
pub async fn claim_metadata(metadata: &Metadata, objects: &dyn ObjectStore) -> Result<()> {
    loop {
        match try_claim_metadata(metadata, objects).await {
            Err(error) if error.is_retryable() => tracing::warn!(%error, "waiting for etcd and the object store"),
            result => return result,
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

#[derive(Debug, Serialize)]
pub struct RestoredMetadata {
    pub record_count: usize,
    /// When a node wrote the backup, which is after the last change that it saw.
    pub backup_time: Timestamp,
}

/// Copies the latest backup into an etcd that has lost the cluster's metadata. An interrupted restore can be repeated.
///
/// It never falls back to an older backup, which would silently drop commits.
pub async fn restore_metadata(metadata: &Metadata, objects: &dyn ObjectStore) -> Result<RestoredMetadata> {
    let latest =
        list_backups(objects).await?.pop().ok_or_else(|| Error::refused("the object store has no metadata backup"))?;
    let Backup { restore_count, created_at, base, mut entries, .. } =
        Backup::read_object(objects, &latest.location).await?;
    if let Some(base) = base {
        for (key, value) in Backup::read_object(objects, &base.into()).await?.entries {
            entries.entry(key).or_insert(value);
        }
    }
    let cluster_key = format_key::<ClusterRecord>(&());
    entries.remove(&cluster_key);
    let build_put = |(key, value): (String, Option<String>)| Some(Operation::Put { key, value: value?.into_bytes() });
    let puts: Vec<_> = entries.into_iter().filter_map(build_put).collect();

    // Nodes may have registered in the empty etcd. The cluster's record comes last, and marks the restore as complete.
    let deletion = [Operation::DeletePrefix { prefix: KEY_ROOT.into() }];
    let value = serde_json::to_vec(&ClusterRecord { restore_count: restore_count + 1 }).map_err(Error::internal)?;
    let completion = [Operation::Put { key: cluster_key.clone(), value }];
    for operations in [&deletion[..]].into_iter().chain(puts.chunks(KEYS_PER_TRANSACTION)).chain([&completion[..]]) {
        let is_empty = vec![Condition::HasRevision { key: cluster_key.clone(), revision: 0 }];
        if metadata.get_store().commit_transaction(is_empty, operations.to_vec()).await?.is_none() {
            return Err(Error::refused("etcd already holds a cluster's metadata; restore only into an empty etcd"));
        }
    }
    Ok(RestoredMetadata { record_count: puts.len() + 1, backup_time: created_at })
}
