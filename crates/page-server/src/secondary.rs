//! Caches the layers of the shards that this node gets if their owners are lost (journal/secondary-locations.md).
//!
//! It only fills the disk cache, which is keyed by immutable object. So it needs no ownership, and changes no answer.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::{NodeRole, Shard};
use branchline_page_store::{LayerMirror, ManifestRegistry};
use branchline_types::{BranchId, DatabaseId, ShardId};

use crate::Node;
use crate::preload::{count_own_shards, list_lineages};
use crate::registry::EtcdRegistry;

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
            mirrors.insert((branch, shard), mirror);
        }
        total_bytes += share_bytes - remaining_bytes;
    }
    node.metrics.secondary_bytes.set(total_bytes as i64);
    mirrors
}

pub async fn follow_secondary_shards(node: Arc<Node>) -> Infallible {
    let mut mirrors = Mirrors::new();
    loop {
        tokio::time::sleep(REFRESH_INTERVAL).await;
        // It hashes every pair of a shard and a page server.
        let task_node = node.clone();
        if let Ok(shards) = tokio::task::spawn_blocking(move || list_secondary_shards(&task_node)).await {
            mirrors = refresh_mirrors(&node, shards, mirrors).await;
        }
    }
}
