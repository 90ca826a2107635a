//! The shards that this node serves, kept equal to the shard maps in etcd.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::ShardMapRecord;
use branchline_metadata::{Change, Revision, Versioned, retry_while_unavailable};
use branchline_node::{NameClaim, NodeContext};
use branchline_types::{BranchId, DatabaseId, Error, ErrorKind, Generation, Lsn, Result};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::watch;

use crate::Node;
use crate::ingest::task::ingest_stopped_branches;
use crate::shard::{AttachedShard, ShardRole};

const MAX_CONCURRENT_MAP_UPDATES: usize = 32;
const WATCH_TIMEOUT: Duration = Duration::from_secs(5);
/// A replica that is current needs one round trip to a log server. After this time, the owner may be faster.
const REPLICA_WAIT_TIMEOUT: Duration = Duration::from_millis(200);

/// Fences this node's previous process, which may still have an upload or a deletion in progress. The name must be
/// claimed first, so that the previous process cannot attach the new generations.
///
/// Returns the maps that this release cannot change, whose shards still have the previous process's generations.
pub async fn take_new_generations(context: &NodeContext) -> Result<Vec<ShardMapRecord>> {
    let mut maps = context.metadata.list_known_records::<ShardMapRecord>(&()).await?;
    maps.retain(|map| map.shards.iter().any(|shard| shard.node == context.name));
    let update_map = |map: Versioned<ShardMapRecord>| async move {
        Result::<_>::Ok((!advance_generations(context, map.database).await?).then_some(map.value))
    };
    let updates = futures::stream::iter(maps).map(update_map).buffer_unordered(MAX_CONCURRENT_MAP_UPDATES);
    Ok(updates.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}

/// Returns false if this release cannot change the shard map of `database`.
async fn advance_generations(context: &NodeContext, database: DatabaseId) -> Result<bool> {
    let reassign_shards = |map: &mut ShardMapRecord| {
        let own_shards = map.shards.iter_mut().filter(|shard| shard.node == context.name);
        own_shards.for_each(|shard| shard.assign_to(context.name.clone()));
        Ok(())
    };
    match context.metadata.update_record(&database, reassign_shards).await {
        Err(error) if error.kind == ErrorKind::Refused => {
            tracing::error!(%database, %error, "the shards of a database stay unattached");
            Ok(false)
        }
        Err(error) if error.kind != ErrorKind::NotFound => Err(error),
        _ => Ok(true),
    }
}

struct AttachedDatabase {
    /// Of the shard map.
    revision: Revision,
    min_generation: Generation,
    shards: Arc<[Arc<AttachedShard>]>,
}

pub struct Attachments {
    pub node: Arc<Node>,
    /// Only `follow_metadata` writes it.
    databases: watch::Sender<HashMap<DatabaseId, AttachedDatabase>>,
}

impl Attachments {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, databases: watch::Sender::default() }
    }

    /// The result may be older than a map that a client has seen.
    pub fn get_shards(&self, database: DatabaseId) -> Arc<[Arc<AttachedShard>]> {
        self.databases.borrow().get(&database).map(|attached| attached.shards.clone()).unwrap_or_default()
    }

    /// Fails if this node's shards and replicas are older than the client's shard map. They could then still hold WAL that
    /// a forced recovery has discarded.
    pub fn check_generation(&self, database: DatabaseId, generation: Generation) -> Result<()> {
        match self.databases.borrow().get(&database) {
            Some(attached) if attached.min_generation < generation => Err(Error::unavailable(format!(
                "{} has not yet seen generation {generation} of database {database}",
                self.node.context.name
            ))),
            _ => Ok(()),
        }
    }

    /// The result reflects every change of the shard map before the call.
    pub async fn load_shards(&self, database: DatabaseId) -> Result<Arc<[Arc<AttachedShard>]>> {
        let map = self.node.context.metadata.get_required::<ShardMapRecord>(&database).await?;
        let mut databases = self.databases.subscribe();
        let is_current = |databases: &HashMap<_, AttachedDatabase>| {
            databases.get(&database).is_some_and(|attached| attached.revision >= map.revision)
        };
        if tokio::time::timeout(WATCH_TIMEOUT, databases.wait_for(is_current)).await.is_err() {
            return Err(Error::unavailable(format!(
                "the shard map of database {database} did not arrive within {WATCH_TIMEOUT:?}"
            )));
        }
        Ok(self.get_shards(database))
    }

    /// Returns `Fenced` if this node holds no shard that `is_selected` accepts. Only then does it query etcd.
    pub async fn find_shard(
        &self,
        database: DatabaseId,
        is_selected: impl Fn(&AttachedShard) -> bool,
    ) -> Result<Arc<AttachedShard>> {
        let select_shard = |shards: Arc<[Arc<AttachedShard>]>| shards.iter().find(|shard| is_selected(shard)).cloned();
        if let Some(shard) = select_shard(self.get_shards(database)) {
            return Ok(shard);
        }
        select_shard(self.load_shards(database).await?).ok_or_else(|| {
            Error::fenced(format!(
                "{} does not hold the requested shard of database {database}",
                self.node.context.name
            ))
        })
    }

    /// Like `find_shard`, but it prefers a replica in which `branch` promptly reaches `lsn`.
    pub async fn find_readable_shard(
        &self,
        branch: BranchId,
        lsn: Lsn,
        is_selected: impl Fn(&AttachedShard) -> bool,
    ) -> Result<Arc<AttachedShard>> {
        let database = branch.get_database();
        if let Some(replica) = self.node.replicas.list_shards(database).into_iter().find(|shard| is_selected(shard)) {
            let wait_for_lsn = async { replica.wait_for_lsn(&*replica.follow_lineage(branch).await?, lsn).await };
            if tokio::time::timeout(REPLICA_WAIT_TIMEOUT, replica.run_while_attached(wait_for_lsn)).await == Ok(Ok(()))
            {
                return Ok(replica);
            }
        }
        self.find_shard(database, is_selected).await
    }

    fn list_shards_and_replicas(&self, database: DatabaseId) -> Vec<Arc<AttachedShard>> {
        [&self.get_shards(database)[..], &self.node.replicas.list_shards(database)].concat()
    }

    fn apply_map(&self, map: &Versioned<ShardMapRecord>) {
        let is_current =
            |replica: &AttachedShard| map.shards.contains(replica.get_record()) || replica.is_promoted_in(map);
        self.node.replicas.retain_database_shards(map.database, is_current);
        let old_shards = self.get_shards(map.database);
        let own_shards = map.shards.iter().filter(|shard| shard.node == self.node.context.name);
        let shards: Arc<[_]> = own_shards
            .map(|shard| match old_shards.iter().find(|old| old.get_record() == shard) {
                Some(old) => old.clone(),
                None => AttachedShard::attach_shard(self.node.clone(), map, shard, ShardRole::Owner),
            })
            .collect();
        let is_new = |shard: &&Arc<AttachedShard>| old_shards.iter().all(|old| !Arc::ptr_eq(old, shard));
        tokio::spawn(ingest_stopped_branches(shards.iter().filter(is_new).cloned().collect()));
        let attached = AttachedDatabase { revision: map.revision, min_generation: map.get_min_generation(), shards };
        self.databases.send_modify(|databases| drop(databases.insert(map.database, attached)));
        old_shards.iter().filter(|old| !map.shards.contains(old.get_record())).for_each(|old| old.detach_shard());
    }

    fn detach_database(&self, database: DatabaseId) {
        self.node.replicas.retain_database_shards(database, |_| false);
        self.get_shards(database).iter().for_each(|shard| shard.detach_shard());
        self.databases.send_modify(|databases| drop(databases.remove(&database)));
    }

    fn has_new_own_shard(&self, map: &ShardMapRecord) -> bool {
        let old_shards = self.get_shards(map.database);
        let mut own_shards = map.shards.iter().filter(|shard| shard.node == self.node.context.name);
        own_shards.any(|shard| old_shards.iter().all(|old| old.get_record() != shard))
    }

    /// Returns only if another process has taken this node's name. Dropping the future detaches every shard.
    /// `unfenced_maps` is the result of `take_new_generations`. Their generations are never attached.
    pub async fn follow_metadata(&self, claim: &NameClaim, unfenced_maps: Vec<ShardMapRecord>) -> Result<()> {
        let context = &self.node.context;
        let has_unfenced_shard = |map: &ShardMapRecord| {
            let old_maps = unfenced_maps.iter().filter(|old| old.database == map.database);
            old_maps.flat_map(|old| &old.shards).any(|old| old.node == context.name && map.shards.contains(old))
        };
        let _guard = DetachOnDrop(self);
        let mut maps = self.node.shard_maps.subscribe_changes();
        let mut logs = self.node.log.get_logs().subscribe_changes();
        let mut branches = self.node.branches.subscribe_changes();
        // A successor takes new generations of all shards that were assigned up to this revision.
        let mut confirmed_revision = 0;
        loop {
            tokio::select! {
                Some(change) = maps.recv() => match change {
                    Change::Put(map) if has_unfenced_shard(&map) => {
                        retry_while_unavailable(|| advance_generations(context, map.database)).await?;
                    }
                    Change::Put(map) => {
                        if map.revision > confirmed_revision && self.has_new_own_shard(&map) {
                            let cached_maps = self.node.shard_maps.list_records(&());
                            confirmed_revision = cached_maps.iter().map(|map| map.revision).fold(map.revision, Revision::max);
                            claim.confirm_claim().await?;
                        }
                        self.apply_map(&map);
                    }
                    Change::Delete(map) => self.detach_database(map.database),
                },
                Some(change) = logs.recv() => if let Change::Put(log) = change {
                    let shards = self.list_shards_and_replicas(log.branch.get_database());
                    shards.iter().for_each(|shard| shard.ensure_ingest(&log));
                },
                Some(change) = branches.recv() => if let Change::Delete(branch) = change {
                    let shards = self.list_shards_and_replicas(branch.id.get_database());
                    shards.iter().for_each(|shard| shard.discard_branch(branch.id));
                },
                else => unreachable!("the node owns the metadata caches"),
            }
        }
    }
}

struct DetachOnDrop<'a>(&'a Attachments);

impl Drop for DetachOnDrop<'_> {
    fn drop(&mut self) {
        self.0.node.replicas.retain_shards(|_| false);
        let databases = self.0.databases.send_replace(HashMap::new());
        databases.values().flat_map(|attached| attached.shards.iter()).for_each(|shard| shard.detach_shard());
    }
}
