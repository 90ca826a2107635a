//! Publishing manifests through etcd, which fences a shard's previous owners.

use async_trait::async_trait;
use branchline_metadata::records::{BranchRecord, ManifestRecord, Shard, ShardMapRecord};
use branchline_metadata::{Metadata, Transaction, Versioned};
use branchline_page_store::{ManifestPointer, ManifestRegistry};
use branchline_types::{BranchId, DatabaseId, Error, Result, ShardId};

pub struct EtcdRegistry {
    pub metadata: Metadata,
    pub database: DatabaseId,
    pub shard: Shard,
}

fn select_pointer(shard: &Shard, records: &[Versioned<ManifestRecord>]) -> Option<ManifestPointer> {
    let record = shard.find_manifest(records)?;
    Some(ManifestPointer { object: record.object.clone(), durable_lsn: record.durable_lsn })
}

impl EtcdRegistry {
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
        Ok(select_pointer(&self.shard, &self.metadata.list_records(&branch).await?))
    }

    async fn publish_manifest(
        &self,
        branch: BranchId,
        previous: Option<&ManifestPointer>,
        next: &ManifestPointer,
    ) -> Result<()> {
        let shard = self.shard.id;
        loop {
            let (map, records, _) = tokio::try_join!(
                self.confirm_ownership(),
                self.metadata.list_records::<ManifestRecord>(&branch),
                self.metadata.get_required::<BranchRecord>(&branch),
            )?;
            let current = select_pointer(&self.shard, &records);
            if current.as_ref() == Some(next) {
                return Ok(());
            }
            if current.as_ref() != previous {
                return Err(Error::fenced(format!(
                    "branch {branch} of shard {shard} has manifest {current:?}, expected {previous:?}"
                )));
            }
            let transaction = Transaction::new()
                .require_unchanged(&map)
                .require_present::<BranchRecord>(&branch)
                .require_current(&(branch, shard), records.iter().find(|record| record.shard == shard))
                .put_record(&ManifestRecord {
                    branch,
                    shard,
                    object: next.object.clone(),
                    durable_lsn: next.durable_lsn,
                });
            if self.metadata.commit_transaction(transaction).await?.is_some() {
                return Ok(());
            }
        }
    }

    async fn list_manifests(&self, branch: BranchId) -> Result<Vec<(ShardId, Option<ManifestPointer>)>> {
        loop {
            let map = self.confirm_ownership().await?;
            let records = self.metadata.list_records(&branch).await?;
            if self.confirm_ownership().await?.revision == map.revision {
                return Ok(map.shards.iter().map(|shard| (shard.id, select_pointer(shard, &records))).collect());
            }
        }
    }
}
