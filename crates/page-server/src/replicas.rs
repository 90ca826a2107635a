//! Read-only copies of the shards of which this node is the secondary (journal/shard-replicas.md).
//!
//! A replica ingests the log on top of the owner's published layers, so it answers reads the moment that the owner stops.
//! It writes no object and no record, and therefore needs no fence. It ends with the generation that it copies, because a
//! forced recovery of the log discards ingested WAL by starting a new one. The exception is the generation that makes
//! this node the owner: the replica answers until that has caught up.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::{Shard, ShardMapRecord};
use branchline_types::{BranchId, DatabaseId, ErrorKind, Result};
use parking_lot::RwLock;
use tokio::time::timeout;

use crate::Node;
use crate::shard::{AttachedShard, OpenBranch, ShardRole};

/// A manifest is normally adopted once its layers are in the disk cache. This bounds the wait for a long download.
const MAX_ADOPTION_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Replicas(RwLock<HashMap<DatabaseId, Vec<Arc<AttachedShard>>>>);

impl Replicas {
    pub fn list_shards(&self, database: DatabaseId) -> Vec<Arc<AttachedShard>> {
        let replicas = self.0.read();
        replicas.get(&database).into_iter().flatten().filter(|shard| !shard.lifetime.is_cancelled()).cloned().collect()
    }

    /// Returns the replica of `shard`, which it attaches if necessary, or `None` if that generation has ended.
    pub fn open_replica(&self, node: &Arc<Node>, database: DatabaseId, shard: &Shard) -> Option<Arc<AttachedShard>> {
        // The lock orders this check of the map with the `retain_database_shards` that follows its next change.
        let mut replicas = self.0.write();
        let map = node.shard_maps.get_record(&database).filter(|map| map.shards.contains(shard))?;
        let shards = replicas.entry(database).or_default();
        shards.iter().find(|replica| replica.get_record() == shard).cloned().or_else(|| {
            shards.push(AttachedShard::attach_shard(node.clone(), &map, shard, ShardRole::Replica));
            shards.last().cloned()
        })
    }

    pub fn retain_shards(&self, is_kept: impl Fn(&AttachedShard) -> bool) {
        self.0.write().retain(|_, shards| {
            detach_unless(shards, &is_kept);
            !shards.is_empty()
        });
    }

    pub fn retain_database_shards(&self, database: DatabaseId, is_kept: impl Fn(&AttachedShard) -> bool) {
        self.0.write().entry(database).and_modify(|shards| detach_unless(shards, is_kept));
    }
}

fn detach_unless(shards: &mut Vec<Arc<AttachedShard>>, is_kept: impl Fn(&AttachedShard) -> bool) {
    let ended_shards = shards.extract_if(.., |shard| shard.lifetime.is_cancelled() || !is_kept(shard));
    ended_shards.for_each(|shard| shard.detach_shard());
}

impl AttachedShard {
    /// True if the generation after this replica's is the one in `map`, and belongs to this node.
    pub fn is_promoted_in(&self, map: &ShardMapRecord) -> bool {
        let mut successor = self.get_record().clone();
        successor.assign_to(self.node.context.name.clone());
        map.shards.contains(&successor)
    }

    /// Makes a replica ingest the branch and its ancestors from now on.
    pub async fn follow_lineage(self: &Arc<Self>, id: BranchId) -> Result<Arc<OpenBranch>> {
        let branch = self.open_branch(id).await?;
        for id in branch.ancestry.iter().map(|fork| fork.branch).chain([id]).collect::<Vec<_>>() {
            self.open_branch(id).await?;
            self.node.log.get_logs().get_record(&id).inspect(|log| self.ensure_ingest(log));
        }
        Ok(branch)
    }

    /// Runs until the replica must be attached again, and then cancels it.
    pub async fn adopt_manifests(self: Arc<Self>) {
        let _lifetime_guard = self.lifetime.drop_guard_ref();
        let mut adopted_version = None;
        loop {
            let is_notified = timeout(MAX_ADOPTION_INTERVAL, self.manifest_change.notified()).await.is_ok();
            let version = self.node.manifest_versions.get_version(self.registry.database, self.get_record().id);
            if std::mem::replace(&mut adopted_version, version) == version && version.is_some() && !is_notified {
                continue;
            }
            for branch in self.list_open_branches() {
                let Err(error) = branch.store.adopt_manifest().await else { continue };
                tracing::debug!(branch = %branch.id, shard = %self.get_record().id, %error, "a manifest was not adopted");
                adopted_version = None;
                if error.kind == ErrorKind::Fenced {
                    return;
                }
            }
        }
    }
}
