//! Prepares a planned change of a shard map, so that the new owners start with warm caches and little to ingest.

use std::collections::BTreeSet;
use std::time::Duration;

use branchline_metadata::records::{Shard, ShardMapRecord};
use branchline_node::ProbeObjectStore;
use branchline_rpc::calls::page_server::{FlushDatabase, PreloadShard};
use branchline_types::{Error, Result};
use futures::future::{join_all, try_join_all};

use crate::controller::Controller;

const STEP_TIMEOUT: Duration = Duration::from_secs(20);
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns each shard that `next` changes, after the shard of `current` whose layers it continues from.
pub fn list_changed_shards<'a>(current: &'a ShardMapRecord, next: &'a ShardMapRecord) -> Vec<(&'a Shard, &'a Shard)> {
    let find_source =
        |shard: &Shard| current.shards.iter().find(|source| source.range.contains_hash(shard.range.first));
    next.shards
        .iter()
        .filter_map(|shard| Some((find_source(shard).filter(|&source| source != shard)?, shard)))
        .collect()
}

/// The old owners discard their state at the change, and the new ones begin with a read of the object store. So the change must
/// wait while one of those cannot use it. Only a node that keeps its own shards may fail to answer, as they are not served anyway.
async fn require_object_store(controller: &Controller, changes: &[(&Shard, &Shard)]) -> Result<()> {
    let new_owners: BTreeSet<_> = changes.iter().map(|(_, shard)| &shard.node).collect();
    let probes = new_owners.into_iter().map(|node| async move {
        let has_move = changes.iter().any(|(source, shard)| shard.node == *node && source.node != *node);
        let cause = match controller.call_node(node, &ProbeObjectStore { timeout: PROBE_TIMEOUT }, STEP_TIMEOUT).await {
            Ok(false) => format!("{node} cannot write to the object store"),
            Err(error) if has_move => error.message,
            _ => return Ok(()),
        };
        Err(Error::refused(format!("the shards stay as they are, because a new owner could not open them: {cause}")))
    });
    try_join_all(probes).await.map(drop)
}

/// The caller must not change the map after an error. A preload or a flush that fails only makes the next reads slower.
pub async fn prepare_handover(controller: &Controller, current: &ShardMapRecord, next: &ShardMapRecord) -> Result<()> {
    let database = current.database;
    let changes = list_changed_shards(current, next);
    require_object_store(controller, &changes).await?;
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
    require_object_store(controller, &changes).await
}
