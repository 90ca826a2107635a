//! Publishing manifests through etcd, which fences a shard's previous owners.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use branchline_log::LogClient;
use branchline_metadata::records::{BranchRecord, ManifestRecord, RepairRecord, Shard, ShardMapRecord};
use branchline_metadata::{Metadata, Transaction, Versioned, pins};
use branchline_page_store::{ManifestPointer, ManifestRegistry};
use branchline_types::{BranchId, DatabaseId, Error, Result, ShardId};
use futures::future::try_join_all;
use parking_lot::Mutex;

use crate::Node;

/// Loading and publishing a manifest transfer the same bytes at any number of shards.
pub struct EtcdRegistry {
    metadata: Metadata,
    log: LogClient,
    pub database: DatabaseId,
    pub shard: Shard,
    /// A shard map that names this generation. Publication requires that it is still the current one.
    confirmed_map: Mutex<Option<Arc<Versioned<ShardMapRecord>>>>,
    /// See `ListManifestVersions`. It starts at random, so that two attachments of a shard share no value.
    pub manifest_version: AtomicU64,
}

pub fn build_pointer(record: &ManifestRecord) -> ManifestPointer {
    ManifestPointer { object: record.object.clone(), durable_lsn: record.durable_lsn }
}

impl EtcdRegistry {
    pub fn new(node: &Node, database: DatabaseId, shard: Shard) -> Self {
        Self {
            metadata: node.context.metadata.clone(),
            log: node.log.clone(),
            database,
            shard,
            confirmed_map: Mutex::default(),
            manifest_version: AtomicU64::new(rand::random()),
        }
    }

    /// Returns the record that this shard continues from: its own, or else that of a retired shard, which no longer
    /// changes.
    async fn load_record(&self, branch: BranchId) -> Result<Option<Versioned<ManifestRecord>>> {
        let keys: Vec<_> = [self.shard.id].iter().chain(&self.shard.split_from).map(|&id| (branch, id)).collect();
        let records = try_join_all(keys.iter().map(|key| self.metadata.get_record::<ManifestRecord>(key))).await?;
        Ok(records.into_iter().flatten().next())
    }

    /// Adds the writes that end this shard's part in the repairs of `branch`.
    async fn finish_repairs(
        &self,
        mut transaction: Transaction,
        map: &ShardMapRecord,
        branch: BranchId,
    ) -> Result<Transaction> {
        let repairs = self.metadata.list_records::<RepairRecord>(&branch).await?;
        for mut repair in repairs.into_iter().filter(|repair| repair.is_pending_in(&self.shard)) {
            transaction = transaction.require_unchanged(&repair);
            repair.value.finished_shards.push(self.shard.id);
            transaction = match map.shards.iter().any(|shard| repair.is_pending_in(shard)) {
                true => transaction.put_record(&repair.value),
                false => transaction.delete_record::<RepairRecord>(&(branch, repair.shard)),
            };
        }
        Ok(transaction)
    }

    /// Records the start or the end of a repair in this shard.
    pub async fn record_repair(&self, branch: BranchId, is_pending: bool) -> Result<()> {
        let shard = self.shard.id;
        loop {
            let map = self.confirm_ownership().await?;
            self.metadata.get_required::<BranchRecord>(&branch).await?;
            let transaction = Transaction::new().require_unchanged(&map).require_present::<BranchRecord>(&branch);
            let transaction = match is_pending {
                true => {
                    pins::pin_wal_for_repair(&self.metadata, transaction, &RepairRecord::new(branch, shard)).await?
                }
                false => self.finish_repairs(transaction, &map, branch).await?,
            };
            if self.metadata.commit_transaction(transaction).await?.is_some() {
                return Ok(());
            }
        }
    }

    /// Returns the current shard map, or `Fenced` if it has no such generation of this shard.
    async fn confirm_ownership(&self) -> Result<Versioned<ShardMapRecord>> {
        let Shard { id, generation, .. } = self.shard;
        let map = self.metadata.get_record::<ShardMapRecord>(&self.database).await?;
        map.filter(|map| map.shards.contains(&self.shard)).ok_or_else(|| {
            Error::fenced(format!("generation {generation} of shard {id} of database {} was superseded", self.database))
        })
    }
}

#[async_trait]
impl ManifestRegistry for EtcdRegistry {
    async fn load_manifest(&self, branch: BranchId) -> Result<Option<ManifestPointer>> {
        Ok(self.load_record(branch).await?.map(|record| build_pointer(&record)))
    }

    async fn publish_manifest(
        &self,
        branch: BranchId,
        previous: Option<&ManifestPointer>,
        next: &ManifestPointer,
    ) -> Result<()> {
        // The WAL before the published manifest may be deleted already.
        assert!(
            previous.is_none_or(|previous| previous.durable_lsn <= next.durable_lsn),
            "{next:?} precedes {previous:?}"
        );
        // If the log servers' disks are lost, the log ends with the archive, and no manifest may hold later changes.
        self.log.archive_wal_up_to(branch, next.durable_lsn).await?;
        let shard = self.shard.id;
        loop {
            let load_map = async {
                let confirmed_map = self.confirmed_map.lock().clone();
                match confirmed_map {
                    Some(map) => Ok(map),
                    None => self.confirm_ownership().await.map(Arc::new),
                }
            };
            let (map, record, _) = tokio::try_join!(
                load_map,
                self.load_record(branch),
                self.metadata.get_required::<BranchRecord>(&branch),
            )?;
            let current = record.as_ref().map(|record| build_pointer(record));
            if current.as_ref() == Some(next) {
                break;
            }
            if current.as_ref() != previous {
                return Err(Error::fenced(format!(
                    "branch {branch} of shard {shard} has manifest {current:?}, expected {previous:?}"
                )));
            }
            let transaction = Transaction::new()
                .require_unchanged(&map)
                .require_present::<BranchRecord>(&branch)
                .require_current(&(branch, shard), record.as_ref().filter(|record| record.shard == shard))
                .put_record(&ManifestRecord {
                    branch,
                    shard,
                    object: next.object.clone(),
                    durable_lsn: next.durable_lsn,
                });
            let is_committed = self.metadata.commit_transaction(transaction).await?.is_some();
            *self.confirmed_map.lock() = is_committed.then_some(map);
            if is_committed {
                break;
            }
        }
        self.manifest_version.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    async fn wait_for_backup(&self) -> Result<()> {
        self.metadata.wait_for_backup().await
    }

    async fn list_manifests(&self, branch: BranchId) -> Result<Vec<(ShardId, Option<ManifestPointer>)>> {
        loop {
            let map = self.confirm_ownership().await?;
            let records = self.metadata.list_records(&branch).await?;
            if self.confirm_ownership().await?.revision == map.revision {
                return Ok(map
                    .shards
                    .iter()
                    .map(|shard| (shard.id, shard.find_manifest(&records).map(build_pointer)))
                    .collect());
            }
        }
    }
}
