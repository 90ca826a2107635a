//! Splits shards while a database runs. Both halves continue from the same layers, so no data moves.

use std::cmp::Reverse;
use std::time::Duration;

use branchline_metadata::Transaction;
use branchline_metadata::records::{NodeRole, Shard, ShardMapRecord};
use branchline_rpc::calls::page_server::EstimateLogicalSize;
use branchline_types::{BranchId, DatabaseId, Error, Result};

use crate::controller::Controller;
use crate::limits::MAX_SHARD_COUNT;
use crate::placement::Candidates;
use crate::shard_handover::prepare_handover;

const CALL_TIMEOUT: Duration = Duration::from_secs(20);

fn count_hashes(shard: &Shard) -> u64 {
    u64::from(shard.range.last - shard.range.first) + 1
}

fn find_widest_shard(map: &ShardMapRecord) -> usize {
    (0..map.shards.len()).min_by_key(|&index| Reverse(count_hashes(&map.shards[index]))).expect("a map has shards")
}

/// Adds the splits that give the database `shard_count` shards to `transaction`.
pub async fn add_splits(
    controller: &Controller,
    transaction: Transaction,
    database: DatabaseId,
    shard_count: u32,
) -> Result<Transaction> {
    let current = controller.metadata.get_required::<ShardMapRecord>(&database).await?;
    let current_count = current.shards.len() as u32;
    if !(current_count..=MAX_SHARD_COUNT).contains(&shard_count) {
        return Err(Error::refused(format!(
            "shard_count={shard_count} is not from {current_count} to {MAX_SHARD_COUNT}: shards split, but never merge"
        )));
    }
    let mut map = current.value.clone();
    let mut candidates = Candidates::load(controller, NodeRole::PageServer);
    for _ in current_count..shard_count {
        let index = find_widest_shard(&map);
        map.split_shard(index, candidates.choose_page_server(&map.shards)?);
    }
    assert_eq!(map.shards.iter().map(count_hashes).sum::<u64>(), 1 << u32::BITS, "{:?} is no partition", map.shards);
    prepare_handover(controller, &current, &map).await?;
    Ok(transaction.require_unchanged(&current).put_record(&map))
}

/// Splits one shard if its part of `branch` exceeds the limit. One at a time keeps most caches warm.
///
/// Returns the estimated logical size of `branch`, unless the database has no shards.
pub async fn split_large_shard(controller: &Controller, branch: BranchId) -> Result<Option<u64>> {
    let Some(map) = controller.shard_maps.get_record(&branch.get_database()) else { return Ok(None) };
    let shard = &map.shards[find_widest_shard(&map)];
    let shard_count = map.shards.len() as u32;
    let logical_bytes = controller.call_node(&shard.node, &EstimateLogicalSize { branch }, CALL_TIMEOUT).await?;
    // Stripes are spread evenly over the 2^32 hashes.
    let shard_megabytes = (u128::from(logical_bytes >> 20) * u128::from(count_hashes(shard))) >> u32::BITS;
    if shard_megabytes > controller.config.max_shard_mb.into() && shard_count < MAX_SHARD_COUNT {
        tracing::info!(database = %map.database, shard = %shard.id, shard_megabytes, "splitting a shard");
        let transaction = add_splits(controller, Transaction::new(), map.database, shard_count + 1).await?;
        controller.metadata.commit_transaction(transaction).await?;
    }
    Ok(Some(logical_bytes))
}
