//! Caches the layers of the shards that this node gets if their owners are lost (journal/secondary-locations.md).
//!
//! The disk cache is keyed by immutable object, so filling it needs no ownership. Running branches also get a replica.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::{NodeRole, Shard};
use branchline_page_store::{LayerMirror, ManifestRegistry};
use branchline_types::{BranchId, DatabaseId, ShardId};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::Node;
use crate::preload::{count_own_shards, list_lineages};
use crate::registry::EtcdRegistry;
use crate::shard::AttachedShard;

const REFRESH_INTERVAL: Duration = Duration::from_secs(5);

type Mirrors = HashMap<(BranchId, ShardId), LayerMirror>;

fn list_secondary_shards(node: &Node) -> Vec<(DatabaseId, Shard)> {
    let nodes = node.log.get_nodes().list_records(&());
    let eligible_nodes = nodes.iter().filter(|node| node.is_eligible_for(NodeRole::PageServer));
    let names: Vec<_> = eligible_nodes.map(|node| node.name.clone()).collect();
    let mut shards = Vec::new();
    for map in node.shard_maps.list_records(&()) {
        let owners: HashSet<_> = map.shards.iter().map(|shard| &shard.node).collect();
        let secondaries = owners.into_iter().flat_map(|owner| map.list_secondaries(owner, &names));
        let own_secondaries = secondaries.filter(|(_, name)| **name == node.context.name);
        shards.extend(own_secondaries.map(|(index, _)| (map.database, map.shards[index].clone())));
    }
    shards
}

/// Returns the branches that endpoints point to and that have a writer.
fn list_running_branches(node: &Node, database: DatabaseId) -> HashSet<BranchId> {
    let has_writer =
        |branch: &BranchId| node.log.get_logs().get_record(branch).is_some_and(|log| log.get_open_epoch().is_some());
    node.endpoints.list_records(&database).iter().map(|endpoint| endpoint.branch).filter(has_writer).collect()
}

fn refresh_replicas(node: &Arc<Node>, shards: &[(DatabaseId, Shard)]) {
    let shard_ids: HashSet<_> = shards.iter().map(|(database, shard)| (*database, shard.id)).collect();
    node.replicas.retain_shards(|replica: &AttachedShard| {
        let database = replica.registry.database;
        shard_ids.contains(&(database, replica.get_record().id))
            || node.shard_maps.get_record(&database).is_some_and(|map| replica.is_promoted_in(&map))
    });
    for (database, shard) in shards {
        for branch in list_running_branches(node, *database) {
            let Some(replica) = node.replicas.open_replica(node, *database, shard) else { continue };
            // The next refresh repeats a failed attempt.
            tokio::spawn(async move { timeout(REFRESH_INTERVAL, replica.follow_lineage(branch)).await.is_ok() });
        }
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
        let mut remaining_bytes = share_bytes;
        for branch in list_lineages(node, endpoints.iter().map(|endpoint| endpoint.branch).collect()) {
            let mut mirror = previous.remove(&(branch, shard)).unwrap_or_default();
            let previous_pointer = mirror.get_pointer().cloned();
            let mirror_branch = async {
                match registry.load_manifest(branch).await? {
                    Some(pointer) => node.store.mirror_layers(&mut mirror, branch, pointer, remaining_bytes).await,
                    None => Ok(0),
                }
            };
            match mirror_branch.await {
                Ok(byte_count) => remaining_bytes = remaining_bytes.saturating_sub(byte_count),
                Err(error) => tracing::debug!(%branch, %shard, %error, "a secondary's layers were not refreshed"),
            }
            if mirror.get_pointer() != previous_pointer.as_ref() {
                let replica =
                    node.replicas.list_shards(database).into_iter().find(|replica| replica.get_record().id == shard);
                replica.inspect(|replica| replica.manifest_change.notify_one());
            }
            mirrors.insert((branch, shard), mirror);
        }
        total_bytes += share_bytes - remaining_bytes;
    }
    node.metrics.secondary_bytes.set(total_bytes as i64);
    mirrors
}

pub async fn follow_secondary_shards(node: Arc<Node>) -> Infallible {
    let (sender, mut receiver) = watch::channel(Vec::new());
    let list_shards = async {
        loop {
            tokio::time::sleep(REFRESH_INTERVAL).await;
            // It hashes every pair of a shard and a page server.
            let task_node = node.clone();
            if let Ok(shards) = tokio::task::spawn_blocking(move || list_secondary_shards(&task_node)).await {
                refresh_replicas(&node, &shards);
                sender.send_replace(shards);
            }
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
    tokio::select! {
        never = list_shards => never,
        never = mirror_shards => never,
    }
}
