//! Handlers of the control calls.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use axum::Router;
use branchline_metadata::records::{LogRecord, ShardMapRecord};
use branchline_page_protocol::{DirectoryListing, ShardRoute, ShardRoutes, fetch_start_state};
use branchline_page_store::CleanupEffort;
use branchline_rpc::RpcRouter;
use branchline_rpc::calls::page_server::{
    CleanUpDatabase, EstimateLogicalSize, FlushDatabase, GetAddedBytes, GetIngestStatus, GetLogicalSize, GetReplicaLsn,
    IngestStatus, ListHotChunks, PreloadShard,
};
use branchline_types::{BranchId, DatabaseId, Error, ErrorKind, Lsn, PAGE_SIZE, Result, ShardId};
use futures::future::{join_all, try_join_all};

use crate::attachment::Attachments;
use crate::maintenance::visit_branches;
use crate::manifest_versions::ListManifestVersions;
use crate::preload::{list_hot_chunks, preload_hot_chunks, preload_shard};
use crate::state::document::VersionedDocument;
use crate::state::relations::Relations;

pub fn build_routes(attachments: Arc<Attachments>) -> Router {
    let cluster_secret = attachments.node.context.cluster_secret.clone();
    RpcRouter::new(attachments)
        .add_handler(crate::history::count_commits)
        .add_handler(crate::history::describe_fork)
        .add_handler(crate::history::find_prepared_xid)
        .add_handler(crate::history::get_next_xid)
        .add_handler(crate::history::list_sequence_rewinds)
        .add_handler(crate::history::has_unfinished_prepared)
        .add_handler(crate::history::list_related_runs)
        .add_handler(crate::history::list_run_commits)
        .add_handler(crate::history::search_history)
        .add_handler(crate::history::widen_xids)
        .add_handler(crate::scrub::scrub_archive)
        .add_handler(crate::scrub::scrub_layers)
        .add_handler(|attachments, GetLogicalSize { branch }| get_logical_size(attachments, branch))
        .add_handler(get_added_bytes)
        .add_handler(|attachments, EstimateLogicalSize { branch }| estimate_logical_size(attachments, branch))
        .add_handler(|attachments, GetIngestStatus { branch }| get_ingest_status(attachments, branch))
        .add_handler(|attachments, GetReplicaLsn { branch }| get_replica_lsn(attachments, branch))
        .add_handler(|attachments: Arc<Attachments>, call: ListHotChunks| {
            list_hot_chunks(attachments.node.clone(), call)
        })
        .add_handler(|attachments, PreloadShard { database, shard }| {
            preload_foreign_shard(attachments, database, shard)
        })
        .add_handler(|attachments, FlushDatabase { database }| flush_database(attachments, database))
        .add_handler(|attachments, CleanUpDatabase { database }| clean_up_database(attachments, database))
        .add_handler(list_manifest_versions)
        .add_handler(crate::repair::restore_cached_layers)
        .into_routes(&cluster_secret)
}

async fn get_logical_size(attachments: Arc<Attachments>, branch: BranchId) -> Result<u64> {
    let head = attachments.node.log.get_decided_head(branch).await?;
    let lsn = head
        .ok_or_else(|| Error::refused(format!("the server of branch {branch} is waiting for the log servers")))?
        .lsn;
    Ok(sum_fork_bytes(&fetch_directories(&attachments, (branch, lsn)).await?))
}

async fn get_added_bytes(attachments: Arc<Attachments>, GetAddedBytes { start, end }: GetAddedBytes) -> Result<u64> {
    let (initial, mut last) =
        tokio::try_join!(fetch_directories(&attachments, start), fetch_directories(&attachments, end))?;
    let mut initial_counts = BTreeMap::new();
    for DirectoryListing { directory, forks } in initial {
        initial_counts.extend(forks.iter().map(|size| ((directory, size.relation, size.fork), size.block_count)));
    }
    for DirectoryListing { directory, forks } in &mut last {
        for size in forks {
            let initial_count = initial_counts.get(&(*directory, size.relation, size.fork)).copied().unwrap_or(0);
            size.block_count = size.block_count.saturating_sub(initial_count);
        }
    }
    Ok(sum_fork_bytes(&last))
}

async fn fetch_directories(attachments: &Attachments, (branch, lsn): (BranchId, Lsn)) -> Result<Vec<DirectoryListing>> {
    let node = &attachments.node;
    let map = node.context.metadata.get_required::<ShardMapRecord>(&branch.get_database()).await?;
    let routes = map.shards.iter().map(|shard| match node.log.get_nodes().get_record(&shard.node) {
        Some(owner) => Ok(ShardRoute { range: shard.range, address: owner.data_address.clone() }),
        None => Err(Error::unavailable(format!("page server {} is not registered", shard.node))),
    });
    let routes = ShardRoutes { stripe_size: map.stripe_size, shards: routes.collect::<Result<_>>()? };
    let credential = node.context.issue_node_credential();
    let state = tokio::task::spawn_blocking(move || fetch_start_state(&routes, &credential, branch, lsn));
    match state.await.map_err(Error::internal)? {
        Ok(state) => Ok(state.directories),
        // A shard has moved. The caller holds no stale state, so it only has to retry.
        Err(error) if error.kind == ErrorKind::Fenced => Err(Error::unavailable(error)),
        Err(error) => Err(error),
    }
}

async fn estimate_logical_size(attachments: Arc<Attachments>, branch: BranchId) -> Result<u64> {
    let shard = attachments.find_shard(branch.get_database(), |_| true).await?;
    let store = &shard.open_branch(branch).await?.store;
    Ok(sum_fork_bytes(&VersionedDocument::<Relations>::load_document(store, store.get_last_lsn()).await?.list_forks()))
}

fn sum_fork_bytes(directories: &[DirectoryListing]) -> u64 {
    let forks = directories.iter().flat_map(|listing| &listing.forks);
    forks.map(|fork| u64::from(fork.block_count) * PAGE_SIZE as u64).sum()
}

/// Writers poll this, so it makes no request to etcd for an open branch.
async fn get_ingest_status(attachments: Arc<Attachments>, id: BranchId) -> Result<Vec<IngestStatus>> {
    try_join_all(attachments.get_shards(id.get_database()).iter().map(|shard| async move {
        let branch = shard.open_branch(id).await?;
        Ok(IngestStatus {
            shard: shard.get_record().id,
            ingested_lsn: branch.store.get_last_lsn(),
            durable_lsn: branch.store.get_durable_lsn(),
            is_waiting_for_flush: branch.is_waiting_for_flush.load(Ordering::Relaxed),
            is_object_store_unreachable: shard.node.context.health.is_object_store_unreachable(),
            error: shard.ingest.get_failure(id),
        })
    }))
    .await
}

async fn get_replica_lsn(attachments: Arc<Attachments>, id: BranchId) -> Result<Lsn> {
    let replicas = attachments.node.replicas.list_shards(id.get_database());
    let branches = replicas.iter().filter_map(|replica| replica.get_open_branch(id));
    Ok(branches.map(|branch| branch.store.get_last_lsn()).max().unwrap_or_default())
}

async fn preload_foreign_shard(attachments: Arc<Attachments>, database: DatabaseId, id: ShardId) -> Result<()> {
    let map = attachments.node.context.metadata.get_required::<ShardMapRecord>(&database).await?.value;
    let shard = map.shards.into_iter().find(|shard| shard.id == id);
    let shard = shard.ok_or_else(|| Error::not_found(format!("database {database} has no shard {id}")))?;
    preload_hot_chunks(&attachments.node, &[(database, shard.clone())]).await;
    preload_shard(&attachments.node, database, shard).await;
    Ok(())
}

async fn flush_database(attachments: Arc<Attachments>, database: DatabaseId) -> Result<()> {
    let node = &attachments.node;
    let shards = &attachments.load_shards(database).await?;
    let logs = node.context.metadata.list_records::<LogRecord>(&database).await?;
    let written_logs =
        logs.iter().filter(|log| log.get_open_epoch().is_some() || log.get_closed_end().lsn > log.start.lsn);
    visit_branches(node, written_logs.map(|log| log.branch).collect(), |branch| async move {
        // The log keeps the WAL that is not flushed.
        let Some(head) = node.log.get_decided_head(branch).await? else { return Ok(()) };
        try_join_all(shards.iter().map(|shard| shard.run_while_attached(shard.flush_branch(branch, head.lsn))))
            .await
            .map(drop)
    })
    .await
}

async fn clean_up_database(attachments: Arc<Attachments>, database: DatabaseId) -> Result<()> {
    flush_database(attachments.clone(), database).await?;
    let shards = attachments.get_shards(database);
    // Damage in one shard must not stop the others, and only its owner can report the damage that fails their scans.
    let cleanups =
        join_all(shards.iter().map(|shard| shard.run_while_attached(shard.clean_history(CleanupEffort::Full)))).await;
    let scans = join_all(shards.iter().map(|shard| shard.run_while_attached(shard.remove_orphans()))).await;
    cleanups.into_iter().chain(scans).collect()
}

async fn list_manifest_versions(attachments: Arc<Attachments>, call: ListManifestVersions) -> Result<Vec<Option<u64>>> {
    let get_version = |(database, id)| {
        let shards = attachments.get_shards(database);
        let shard = shards.iter().find(|shard| shard.get_record().id == id)?;
        Some(shard.registry.manifest_version.load(Ordering::Relaxed))
    };
    Ok(call.shards.into_iter().map(get_version).collect())
}
