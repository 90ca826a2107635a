//! Caches the layers of the shards that this node gets if their owners are lost (journal/secondary-locations.md).
//!
//! The disk cache is keyed by immutable object, so filling it needs no ownership. Running branches also get a replica.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::Revision;
use branchline_metadata::placement::{PageServer, list_page_servers};
use branchline_metadata::records::{Shard, ShardMapRecord};
use branchline_page_store::{LayerMirror, ManifestRegistry};
use branchline_types::{BranchId, DatabaseId, ShardId};
use futures::{StreamExt, stream};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::Node;
use crate::preload::{count_own_shards, list_lineages, preload_hot_chunks};
use crate::registry::EtcdRegistry;
use crate::shard::AttachedShard;

const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
const HOT_CHUNK_INTERVAL: Duration = Duration::from_secs(30);
/// A start reads as much as the owner's, and in the same queue. After a restart, the node's own shards must get most of the store.
const MAX_CONCURRENT_REPLICA_STARTS: usize = 16;
/// A slower start no longer delays the others.
const REPLICA_START_TIMEOUT: Duration = Duration::from_secs(5);

/// Each with the owner's manifest version from before its last complete refresh.
type Mirrors = HashMap<(BranchId, ShardId), (LayerMirror, Option<u64>)>;

/// This node's secondary shards. Finding them hashes every pair of a shard and a page server, so they are cached.
#[derive(Default)]
struct SecondaryShards {
    page_servers: Vec<PageServer>,
    /// By the database and the revision of its shard map.
    shards: BTreeMap<(DatabaseId, Revision), Vec<Shard>>,
}

impl SecondaryShards {
    fn refresh_shards(mut self, node: &Node) -> Self {
        let page_servers = list_page_servers(node.log.get_nodes());
        if page_servers != self.page_servers {
            self.shards.clear();
        }
        let find_shards = |map: &ShardMapRecord| {
            let owners: HashSet<_> = map.shards.iter().map(|shard| &shard.node).collect();
            let secondaries = owners.into_iter().flat_map(|owner| map.list_secondaries(owner, &page_servers));
            let own_secondaries = secondaries.filter(|(_, name)| **name == node.context.name);
            own_secondaries.map(|(index, _)| map.shards[index].clone()).collect()
        };
        let shards = node.shard_maps.list_records(&()).into_iter().map(|map| {
            let key = (map.database, map.revision);
            (key, self.shards.remove(&key).unwrap_or_else(|| find_shards(&map)))
        });
        Self { shards: shards.collect(), page_servers }
    }

    fn list_shards(&self) -> Vec<(DatabaseId, Shard)> {
        let entries = self.shards.iter();
        entries.flat_map(|((database, _), shards)| shards.iter().map(|shard| (*database, shard.clone()))).collect()
    }
}

/// Returns the branches that endpoints point to and that have a writer.
fn list_running_branches(node: &Node, database: DatabaseId) -> HashSet<BranchId> {
    let has_writer = |branch: &BranchId| node.has_writer(*branch);
    node.endpoints.list_records(&database).iter().map(|endpoint| endpoint.branch).filter(has_writer).collect()
}

fn remove_obsolete_replicas(node: &Node, shards: &[(DatabaseId, Shard)]) {
    let shard_ids: HashSet<_> = shards.iter().map(|(database, shard)| (*database, shard.id)).collect();
    node.replicas.retain_shards(|replica: &AttachedShard| {
        let database = replica.registry.database;
        shard_ids.contains(&(database, replica.get_record().id))
            || node.shard_maps.get_record(&database).is_some_and(|map| replica.is_promoted_in(&map))
    });
}

/// The next refresh repeats a failed attempt.
async fn start_replica(node: &Arc<Node>, database: DatabaseId, shard: Shard) {
    for branch in list_running_branches(node, database) {
        let Some(replica) = node.replicas.open_replica(node, database, &shard) else { continue };
        if replica.ingest.has_task(branch) {
            continue;
        }
        let start_ingest = async {
            if let Ok(branch) = replica.follow_lineage(branch).await {
                branch.ingest_start.wait().await;
            }
        };
        timeout(REPLICA_START_TIMEOUT, replica.lifetime.run_until_cancelled(start_ingest)).await.ok();
    }
}

/// Covers the branches that endpoints point to, and their ancestors, within each shard's share of the cache.
async fn refresh_mirrors(node: &Node, shards: Vec<(DatabaseId, Shard)>, mut previous: Mirrors) -> Mirrors {
    let share_bytes = node.store.get_disk_cache_bytes() / (count_own_shards(node) + shards.len()).max(1) as u64;
    let mut mirrors = Mirrors::new();
    let mut total_bytes = 0;
    for (database, shard) in shards {
        let endpoints = node.endpoints.list_records(&database);
        let registry = EtcdRegistry::new(node, database, shard);
        let shard = registry.shard.id;
        let version = node.manifest_versions.get_version(database, shard);
        let mut remaining_bytes = share_bytes;
        for branch in list_lineages(node, endpoints.iter().map(|endpoint| endpoint.branch).collect()) {
            let (mut mirror, mirrored_version) = previous.remove(&(branch, shard)).unwrap_or_default();
            let previous_pointer = mirror.get_pointer().cloned();
            let mirror_branch = async {
                let is_current = version.is_some() && version == mirrored_version;
                match if is_current { previous_pointer.clone() } else { registry.load_manifest(branch).await? } {
                    Some(pointer) => node.store.mirror_layers(&mut mirror, branch, pointer, remaining_bytes).await,
                    None => Ok(0),
                }
            };
            let result = mirror_branch.await;
            let mirrored_version = version.filter(|_| result.is_ok());
            match result {
                Ok(byte_count) => remaining_bytes = remaining_bytes.saturating_sub(byte_count),
                Err(error) => tracing::debug!(%branch, %shard, %error, "a secondary's layers were not refreshed"),
            }
            if mirror.get_pointer() != previous_pointer.as_ref() {
                let replica =
                    node.replicas.list_shards(database).into_iter().find(|replica| replica.get_record().id == shard);
                replica.inspect(|replica| replica.manifest_change.notify_one());
            }
            mirrors.insert((branch, shard), (mirror, mirrored_version));
        }
        total_bytes += share_bytes - remaining_bytes;
    }
    node.metrics.secondary_bytes.set(total_bytes as i64);
    mirrors
}

pub async fn follow_secondary_shards(node: Arc<Node>) -> Infallible {
    let (sender, mut receiver) = watch::channel(Vec::new());
    let (replica_sender, mut replica_receiver) = watch::channel(Vec::new());
    let list_shards = async {
        let mut secondaries = SecondaryShards::default();
        loop {
            tokio::time::sleep(REFRESH_INTERVAL).await;
            let task_node = node.clone();
            let refresh = tokio::task::spawn_blocking(move || secondaries.refresh_shards(&task_node));
            secondaries = refresh.await.unwrap_or_default();
            let shards = secondaries.list_shards();
            remove_obsolete_replicas(&node, &shards);
            replica_sender.send_replace(shards.clone());
            node.manifest_versions.fetch_versions(&node.context.rpc, node.log.get_nodes(), &shards).await;
            sender.send_replace(shards);
        }
    };
    let start_replicas = async {
        loop {
            replica_receiver.changed().await.expect("this function owns the sender");
            let shards = replica_receiver.borrow_and_update().clone();
            let start = |(database, shard)| start_replica(&node, database, shard);
            stream::iter(shards).for_each_concurrent(MAX_CONCURRENT_REPLICA_STARTS, start).await;
        }
    };
    // A download can take hours, and the replicas must not wait for it.
    let mirror_shards = async {
        let mut mirrors = Mirrors::new();
        loop {
            receiver.changed().await.expect("this function owns the sender");
            let shards = receiver.borrow_and_update().clone();
            mirrors = refresh_mirrors(&node, shards, mirrors).await;
        }
    };
    let mirror_hot_chunks = async {
        loop {
            tokio::time::sleep(HOT_CHUNK_INTERVAL).await;
            let shards = sender.borrow().clone();
            preload_hot_chunks(&node, &shards).await;
        }
    };
    tokio::select! {
        never = mirror_hot_chunks => never,
        never = list_shards => never,
        never = start_replicas => never,
        never = mirror_shards => never,
    }
}
