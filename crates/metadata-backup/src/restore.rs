//! Fills an empty etcd: as a new cluster, or from the backup.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use branchline_metadata::migrations::{build_migrated_copy, get_latest_format};
use branchline_metadata::records::{
    ArchivingRecord, BranchRecord, ClusterRecord, LogRecord, NodeRecord, NodeRole, UNDO_WINDOW,
};
use branchline_metadata::store::{Condition, Operation};
use branchline_metadata::{KEY_ROOT, Metadata, Record, Transaction, decode_whole_record, format_key};
use branchline_types::{ClusterId, Error, Result, Timestamp};
use object_store::{ObjectMeta, ObjectStore};
use serde::Serialize;

use crate::format::{
    Backup, Sequence, StoredValue, has_backups, have_equal_sequences, list_backups, parse_cluster_id, parse_sequence,
};
use crate::restored_records::{add_archiving_records, delete_temporary_branches};

/// etcd allows 128 operations and 1.5 MB in a transaction.
const KEYS_PER_TRANSACTION: usize = 64;
const BYTES_PER_TRANSACTION: usize = 1 << 20;
const RETRY_DELAY: Duration = Duration::from_millis(250);
pub const EMPTY_ETCD_MESSAGE: &str = "etcd is empty, but the bucket or the data directory belongs to an existing cluster: \
    check the etcd endpoints or, if etcd was lost, run `branchline metadata restore`";
const NOT_EMPTY_MESSAGE: &str = "etcd already holds a cluster's metadata; restore only into an empty etcd";

async fn try_claim_metadata(metadata: &Metadata, objects: &dyn ObjectStore) -> Result<()> {
    if metadata.get_record::<ClusterRecord>(&()).await?.is_none() && !has_backups(objects).await? {
        let transaction = Transaction::new().require_absent::<ClusterRecord>(&()).put_record(&get_latest_format());
        metadata.commit_transaction(transaction.put_record(&ClusterRecord::default())).await?;
    }
    metadata.get_record::<ClusterRecord>(&()).await?.map(drop).ok_or_else(|| Error::refused(EMPTY_ETCD_MESSAGE))
}

/// Creates a new cluster's record without an ID, for services that run without `serve`. It refuses an etcd that has lost its contents.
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

/// The state of etcd that the latest backup holds.
pub struct MetadataSnapshot {
    backup: Backup,
    pub sequence: Sequence,
    /// The record of the restored cluster. Its `id` is the backup's.
    pub cluster: ClusterRecord,
    /// The errors of the records that a restore must modify but cannot decode, by key. They are restored unchanged.
    pub unknown_records: BTreeMap<String, Error>,
    /// Written together with `cluster`, after all other records.
    final_operations: Vec<Operation>,
}

impl MetadataSnapshot {
    /// It never falls back to an older state, which can refer to deleted data.
    ///
    /// It ignores the backups of clusters other than `cluster_id`. Without that ID, the bucket may hold only one cluster's.
    pub async fn load_latest(objects: &dyn ObjectStore, cluster_id: Option<ClusterId>) -> Result<Self> {
        let mut backups = list_backups(objects).await?;
        let mut ids: BTreeSet<_> = backups.iter().filter_map(parse_cluster_id).collect();
        ids.retain(|id| cluster_id.is_none_or(|cluster_id| *id == cluster_id));
        if ids.len() > 1 {
            return Err(Error::refused(format!("the object store has backups of several clusters: {ids:?}")));
        }
        // Backups without an ID count only until the first with one.
        backups.retain(|backup| parse_cluster_id(backup).as_ref() == ids.first());
        let mut result = Err(Error::refused("the object store has no metadata backup"));
        // Several nodes, or several attempts of one, can have uploaded the latest state.
        for copy in backups.chunk_by(have_equal_sequences).next_back().unwrap_or_default() {
            result = Self::load_with_base(objects, copy).await;
            if result.is_ok() {
                break;
            }
        }
        result
    }

    async fn load_with_base(objects: &dyn ObjectStore, object: &ObjectMeta) -> Result<Self> {
        let mut backup = Backup::read_object(objects, &object.location).await?;
        if let Some(base) = backup.base.take() {
            for (key, value) in Backup::read_object(objects, &base.into()).await?.entries {
                backup.entries.entry(key).or_insert(value);
            }
        }
        migrate_entries(&mut backup).await?;
        backup.entries.remove(&format_key::<ClusterRecord>(&()));
        let mut unknown_records = BTreeMap::new();
        update_records(&mut backup, &mut unknown_records, |log: &mut LogRecord| log.may_lack_epochs = true);
        add_archiving_records(&mut backup);
        update_records(&mut backup, &mut unknown_records, ArchivingRecord::skip_lost_timelines);
        // An operation can have failed after the backup, and must not act once its command has reported that.
        let operation_prefix = format!("{KEY_ROOT}{}/", branchline_metadata::records::OPERATIONS_TABLE);
        delete_temporary_branches(&mut backup, &operation_prefix);
        backup.entries.retain(|key, _| !key.starts_with(&operation_prefix));
        // Controllers register again. Those that never return would prevent the verification of each node's bucket.
        let node_prefix = format_key::<NodeRecord>(&());
        backup.entries.retain(|key, value| {
            let node = value.as_ref().filter(|_| key.starts_with(&node_prefix));
            let node = node.and_then(|value| decode_whole_record::<NodeRecord>(key, value.as_bytes()).ok());
            node.is_none_or(|node| node.role != NodeRole::Controller)
        });
        // The backup can lack the protection or the endpoint that has kept a branch from expiring.
        let min_expiry = Timestamp::now() + UNDO_WINDOW;
        update_records(&mut backup, &mut unknown_records, |branch: &mut BranchRecord| {
            if let Some(expires_at) = branch.expires_at.as_mut().filter(|_| branch.deleted_at.is_none()) {
                *expires_at = min_expiry.max(*expires_at);
            }
        });
        let (restore_count, id) = (backup.restore_count + 1, parse_cluster_id(object));
        let sequence = parse_sequence(object)?;
        let restored_revision = Some(sequence.revision);
        let cluster = ClusterRecord { restore_count, id, restored_revision, ..ClusterRecord::default() };
        Ok(Self { backup, sequence, cluster, unknown_records, final_operations: Vec::new() })
    }

    pub fn add_final_record<R: Record>(&mut self, record: &R) {
        let value = serde_json::to_vec(record).expect("records serialize as JSON");
        self.final_operations.push(Operation::Put { key: format_key::<R>(&record.get_key()), value });
    }

    /// Fills an etcd that has lost the cluster's metadata. An interrupted restore can be repeated.
    pub async fn restore_into(&self, metadata: &Metadata) -> Result<RestoredMetadata> {
        let Backup { created_at, ref entries, .. } = self.backup;
        let mut batches: Vec<Vec<Operation>> = Vec::new();
        let mut batch_bytes = 0;
        for (key, value) in entries.iter().filter_map(|(key, value)| Some((key, value.as_ref()?.as_bytes()))) {
            let put = Operation::Put { key: key.clone(), value: value.to_vec() };
            batch_bytes += key.len() + value.len();
            match batches.last_mut() {
                Some(batch) if batch.len() < KEYS_PER_TRANSACTION && batch_bytes <= BYTES_PER_TRANSACTION => {
                    batch.push(put)
                }
                _ => {
                    batches.push(vec![put]);
                    batch_bytes = key.len() + value.len();
                }
            }
        }

        // Nodes may have registered in the empty etcd. The cluster's record comes last, and marks the restore as complete.
        let cluster_key = format_key::<ClusterRecord>(&());
        let deletion = [Operation::DeletePrefix { prefix: KEY_ROOT.into() }];
        let value = serde_json::to_vec(&self.cluster).map_err(Error::internal)?;
        let completion = [&self.final_operations[..], &[Operation::Put { key: cluster_key.clone(), value }]].concat();
        for operations in [&deletion[..]].into_iter().chain(batches.iter().map(Vec::as_slice)).chain([&completion[..]])
        {
            let is_empty = vec![Condition::HasRevision { key: cluster_key.clone(), revision: 0 }];
            if metadata.get_store().commit_transaction(is_empty, operations.to_vec()).await?.is_none() {
                return Err(Error::refused(NOT_EMPTY_MESSAGE));
            }
        }
        Ok(RestoredMetadata { record_count: batches.iter().map(Vec::len).sum::<usize>() + 1, backup_time: created_at })
    }
}

async fn migrate_entries(backup: &mut Backup) -> Result<()> {
    let entries = std::mem::take(&mut backup.entries).into_iter();
    let copy = build_migrated_copy(entries.filter_map(|(key, value)| Some((key, value?.as_bytes().to_vec())))).await?;
    for entry in copy.get_store().list_entries(KEY_ROOT).await?.0 {
        backup.entries.insert(entry.key, Some(StoredValue::new(entry.value)));
    }
    Ok(())
}

fn update_records<R: Record>(
    backup: &mut Backup,
    errors: &mut BTreeMap<String, Error>,
    update_record: impl Fn(&mut R),
) {
    let prefix = format_key::<R>(&());
    for (key, value) in &mut backup.entries {
        let Some(value) = value.as_mut().filter(|_| key.starts_with(&prefix)) else { continue };
        match decode_whole_record(key, value.as_bytes()) {
            Ok(mut record) => {
                update_record(&mut record);
                *value = StoredValue::new(serde_json::to_vec(&record).expect("records serialize as JSON"));
            }
            Err(error) => drop(errors.insert(key.clone(), error)),
        }
    }
}

pub async fn require_empty_metadata(metadata: &Metadata) -> Result<()> {
    metadata.get_record::<ClusterRecord>(&()).await?.map_or(Ok(()), |_| Err(Error::refused(NOT_EMPTY_MESSAGE)))
}

/// Restores the latest backup, without checking the objects that it refers to.
pub async fn restore_metadata(metadata: &Metadata, objects: &dyn ObjectStore) -> Result<RestoredMetadata> {
    MetadataSnapshot::load_latest(objects, None).await?.restore_into(metadata).await
}
