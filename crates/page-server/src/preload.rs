//! Loads a shard's hot chunks and recent layers into the disk cache, before a planned move and after every attachment.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::Shard;
use branchline_page_store::{ChunkList, ManifestRegistry};
use branchline_rpc::calls::page_server::ListHotChunks;
use branchline_types::{BranchId, DatabaseId, Error, ErrorKind, Result};

use crate::Node;
use crate::registry::EtcdRegistry;
use crate::shard::AttachedShard;

/// A branch that is still behind after this long has a larger problem than the preload's traffic.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);
const CATCH_UP_RETRY_DELAY: Duration = Duration::from_secs(1);
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns once `shard` can answer reads of the branch, or after an error that a retry would not fix. Ingest reports that.
async fn wait_for_catch_up(shard: &AttachedShard, id: BranchId) {
    let catch_up = || async {
        let branch = shard.open_branch(id).await?;
        let Some(head) = shard.node.log.get_decided_head(id).await? else { return Ok(()) };
        shard.wait_for_lsn(&branch, head.lsn).await
    };
    while catch_up().await.is_err_and(|error| error.is_retryable() || error.is_unreadable_object()) {
        tokio::time::sleep(CATCH_UP_RETRY_DELAY).await;
    }
}

/// Reads wait for ingest, so the WAL gets the link first. The shard then takes over from its replica, if it has one. That has no
/// timeout, because only the replica can answer while the object store is down.
pub async fn preload_attached_shard(shard: Arc<AttachedShard>) {
    let (shard, node, database) = (&shard, &shard.node, shard.registry.database);
    let is_predecessor = |replica: &AttachedShard| replica.get_record().id == shard.get_record().id;
    let replica = node.replicas.list_shards(database).into_iter().find(|replica| is_predecessor(replica));
    let logs = node.log.get_logs().list_records(&database);
    let mut ids: HashSet<_> = logs.iter().filter(|log| log.get_open_epoch().is_some()).map(|log| log.branch).collect();
    ids.extend(replica.iter().flat_map(|replica| replica.list_open_branches()).map(|branch| branch.id));
    let catch_ups = futures::future::join_all(ids.into_iter().map(|id| wait_for_catch_up(shard, id)));
    match replica.map(|replica| replica.lifetime.clone()) {
        Some(lifetime) => drop(lifetime.run_until_cancelled(catch_ups).await),
        None => drop(tokio::time::timeout(CATCH_UP_TIMEOUT, catch_ups).await),
    }
    node.replicas.retain_database_shards(database, |replica| !is_predecessor(replica));
    for branch in preload_shard(node, database, shard.get_record().clone()).await {
        shard.request_verification(branch, true);
    }
}

/// Returns `branches` and their ancestors, each once.
pub fn list_lineages(node: &Node, branches: Vec<BranchId>) -> Vec<BranchId> {
    let mut branches: Vec<_> = branches.iter().filter_map(|branch| node.branches.get_record(branch)).collect();
    // Production is on the oldest branch, or descends from it.
    branches.sort_by_key(|branch| branch.created_at);
    let mut ids = Vec::new();
    for branch in branches {
        ids.push(branch.id);
        ids.extend(branch.ancestry.iter().map(|fork| fork.branch));
    }
    let mut seen_ids = HashSet::new();
    ids.retain(|&id| seen_ids.insert(id));
    ids
}

pub fn count_own_shards(node: &Node) -> usize {
    let maps = node.shard_maps.list_records(&());
    maps.iter().flat_map(|map| &map.shards).filter(|shard| shard.node == node.context.name).count()
}

pub async fn list_hot_chunks(node: Arc<Node>, ListHotChunks { shards, max_bytes }: ListHotChunks) -> Result<ChunkList> {
    let list_chunks = move || node.store.list_hot_chunks(&shards.into_iter().collect(), max_bytes);
    tokio::task::spawn_blocking(list_chunks).await.map_err(Error::unavailable)
}

/// Caches what the owners of `shards` read most, in up to half of each shard's share. Each owner gets one request.
pub async fn preload_hot_chunks(node: &Node, shards: &[(DatabaseId, Shard)]) {
    let share_bytes = node.store.get_disk_cache_bytes() / (count_own_shards(node) + shards.len()).max(1) as u64;
    let mut calls = BTreeMap::new();
    for (database, shard) in shards.iter().filter(|_| share_bytes > 0) {
        let call = calls.entry(&shard.node).or_insert(ListHotChunks { shards: Vec::new(), max_bytes: 0 });
        call.shards.extend(shard.split_from.iter().chain([&shard.id]).map(|&id| (*database, id)));
        call.max_bytes += share_bytes / 2;
    }
    for (name, call) in calls {
        let Some(owner) = node.log.get_nodes().get_record(name) else { continue };
        match node.context.rpc.send_call(&owner.control_address, &call, LISTING_TIMEOUT).await {
            Ok(chunks) => node.store.preload_chunks(chunks).await,
            Err(error) => tracing::debug!(owner = %name, %error, "a page server did not list its hot chunks"),
        }
    }
}

/// Covers the branches that have a writer, and their ancestors, within this shard's share of the cache. Returns
/// those whose published manifest names a damaged object.
pub async fn preload_shard(node: &Node, database: DatabaseId, shard: Shard) -> Vec<BranchId> {
    let logs = node.log.get_logs().list_records(&database);
    let running_logs = logs.iter().filter(|log| log.get_open_epoch().is_some());
    let ids = list_lineages(node, running_logs.map(|log| log.branch).collect());
    let mut remaining_bytes = node.store.get_disk_cache_bytes() / (count_own_shards(node) as u64 + 1);
    let registry = EtcdRegistry::new(node, database, shard);
    let mut damaged_branches = Vec::new();
    for branch in ids {
        let preload_branch = async {
            let Some(pointer) = registry.load_manifest(branch).await? else { return Ok(0) };
            let result = node.store.preload_layers(branch, &pointer, remaining_bytes).await;
            // The owner deletes the objects of a manifest that it has replaced.
            if result.as_ref().is_err_and(|error| error.kind == ErrorKind::Corruption)
                && registry.load_manifest(branch).await? == Some(pointer)
            {
                damaged_branches.push(branch);
            }
            result
        };
        match preload_branch.await {
            Ok(byte_count) => remaining_bytes -= byte_count,
            Err(error) => tracing::info!(%branch, shard = %registry.shard.id, %error, "layers will load on demand"),
        }
    }
    damaged_branches
}
