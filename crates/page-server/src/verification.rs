//! Checks that the object store holds what each shard needs to start from a given state of the metadata.

use std::sync::Arc;

use branchline_log::verify_archive;
use branchline_metadata::Metadata;
use branchline_metadata::records::{LogRecord, ManifestRecord, ShardMapRecord};
use branchline_page_store::verify_manifests;
use branchline_types::{BranchId, Error, Lsn, Result};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;

use crate::registry::build_pointer;

const MAX_CONCURRENT_BRANCHES: usize = 16;

async fn verify_branch(metadata: &Metadata, objects: &Arc<dyn ObjectStore>, log: &LogRecord) -> Result<()> {
    let map = metadata.get_required::<ShardMapRecord>(&log.branch.get_database()).await?;
    let records = metadata.list_records::<ManifestRecord>(&log.branch).await?;
    let pointers: Vec<_> =
        map.shards.iter().filter_map(|shard| shard.find_manifest(&records)).map(build_pointer).collect();
    verify_manifests(&**objects, log.branch, &pointers).await?;
    let ingest_lsn = match pointers.len() == map.shards.len() {
        true => pointers.iter().map(|pointer| pointer.durable_lsn).fold(Lsn::MAX, Lsn::min),
        false => log.start.lsn,
    };
    verify_archive(metadata, objects, log.branch, ingest_lsn.max(log.start.lsn)).await
}

/// Returns the branches that lack a manifest, a layer, or archived WAL that a shard must ingest. No node may be running.
pub async fn find_damaged_branches(
    metadata: &Metadata,
    objects: &Arc<dyn ObjectStore>,
) -> Result<Vec<(BranchId, Error)>> {
    let checks = stream::iter(metadata.list_known_records::<LogRecord>(&()).await?).map(|log| async move {
        match verify_branch(metadata, objects, &log).await {
            Err(error) if !error.is_retryable() => Ok(Some((log.branch, error))),
            result => result.map(|()| None),
        }
    });
    checks.buffered(MAX_CONCURRENT_BRANCHES).try_filter_map(futures::future::ok).try_collect().await
}
