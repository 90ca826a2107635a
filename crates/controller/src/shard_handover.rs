//! Prepares a planned change of a shard map, so that the new owners start with warm caches and little to ingest.

use std::collections::BTreeSet;
use std::time::Duration;

use branchline_metadata::records::{Shard, ShardMapRecord};
use branchline_rpc::calls::page_server::{FlushDatabase, PreloadShard};
use futures::future::join_all;

use crate::controller::Controller;

const STEP_TIMEOUT: Duration = Duration::from_secs(20);

/// Returns each shard that `next` changes, after the shard of `current` whose layers it continues from.
pub fn list_changed_shards<'a>(current: &'a ShardMapRecord, next: &'a ShardMapRecord) -> Vec<(&'a Shard, &'a Shard)> {
    let find_source =
        |shard: &Shard| current.shards.iter().find(|source| source.range.contains_hash(shard.range.first));
    next.shards
        .iter()
        .filter_map(|shard| Some((find_source(shard).filter(|&source| source != shard)?, shard)))
        .collect()
}

/// A step that fails only makes the reads after the change slower.
pub async fn prepare_handover(controller: &Controller, current: &ShardMapRecord, next: &ShardMapRecord) {
    let database = current.database;
    let changes = list_changed_shards(current, next);
    let moves = changes.iter().filter(|(source, shard)| source.node != shard.node);
    let preloads: BTreeSet<_> = moves.map(|(source, shard)| (&shard.node, source.id)).collect();
    let preload_layers = || {
        join_all(preloads.iter().map(|&(node, shard)| async move {
            controller.call_node(node, &PreloadShard { database, shard }, STEP_TIMEOUT).await
        }))
    };
    let (old_owners, flush): (BTreeSet<_>, _) =
        (changes.iter().map(|(source, _)| &source.node).collect(), FlushDatabase { database });
    // The flush comes late, because what follows it is ingested again. The second preload copies only its layers.
    preload_layers().await;
    join_all(old_owners.iter().map(|node| controller.call_node(node, &flush, STEP_TIMEOUT))).await;
    preload_layers().await;
}
