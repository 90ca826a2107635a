//! Removes objects that no manifest names and none ever will: those of crashed or fenced owners, and those that both
//! halves of a split have replaced.
//!
//! It relies on one invariant: a manifest names only objects that its predecessor names, and new objects of its own
//! shard and generation. Objects are listed first, so every candidate existed before the state that it is checked
//! against.

use std::collections::HashSet;
use std::sync::Arc;

use branchline_types::{Error, Result};

use crate::Branch;
use crate::format::object_name::ObjectName;
use crate::run::{Run, visit_runs};
use crate::run_set::RunSet;
use crate::state::BranchState;

impl Branch {
    /// Lists the objects of this shard and of retired shards, so call it rarely. Returns the number of objects that it deleted.
    pub async fn remove_orphans(&self) -> Result<usize> {
        let branch = &self.state;
        let shard = &self.state.shard;
        // The other shards of a large database have millions of objects, which must not be collected in memory.
        let shard_ids = shard.list_manifests(branch.id).await?.into_iter().map(|(id, _)| id);
        let other_shards = shard_ids.filter(|&id| id != shard.id).collect();
        let mut names = branch.get_storage().list_objects(branch.id, &other_shards).await?;
        names.retain(|name| name.shard != shard.id || name.generation <= shard.generation);
        if names.iter().any(|name| name.shard != shard.id) {
            shard.report_corruption(branch.id, verify_stored_directories(branch).await).await?;
        }
        let used_names = shard.report_corruption(branch.id, collect_used_names(branch).await).await?;
        let Some(used_names) = used_names else { return Ok(0) };
        names.retain(|name| !used_names.contains(name));

        let (mut orphans, foreign_names): (Vec<_>, Vec<_>) = names.into_iter().partition(|name| name.shard == shard.id);
        if !orphans.is_empty() {
            // A delayed publication by an earlier instance of this generation could still name them. It fails after
            // this one.
            branch.update_view(|view, _| view.manifest_number += 1);
            branch.wait_for_publication().await?;
        }
        orphans.extend(select_retired_orphans(branch, foreign_names).await?);
        let orphan_count = orphans.len();
        if orphan_count > 0 {
            shard.registry.wait_for_backup().await?;
            branch.get_storage().delete_objects(branch.id, orphans).await?;
        }
        Ok(orphan_count)
    }
}

/// While a retired shard's objects remain, other shards' scans read its directories from the object store. Only
/// an owner can repair them, and its cached copies would hide the damage from it.
async fn verify_stored_directories(branch: &BranchState) -> Result<()> {
    let mut runs = branch.view.load().runs.to_vec();
    runs.retain(|run| run.descriptor.directory.shard != branch.shard.id);
    visit_runs(&runs, |run| run.read_stored_directory(branch.get_storage())).await
}

/// Returns `None` during a rebuild, whose objects are unknown.
async fn collect_used_names(branch: &BranchState) -> Result<Option<HashSet<ObjectName>>> {
    let (mut names, runs) = {
        let ledger = branch.ledger.lock();
        if ledger.is_rebuilding {
            return Ok(None);
        }
        let mut names = ledger.new_objects.clone();
        names.extend(ledger.obsolete_objects.iter().flat_map(|entry| &entry.objects).map(|object| object.name));
        names.extend(ledger.list_published_objects()?);
        (names, branch.view.load().runs.clone())
    };
    names.extend(list_run_names(branch, &runs).await?);
    Ok(Some(names))
}

async fn list_run_names(branch: &BranchState, runs: &[Arc<Run>]) -> Result<Vec<ObjectName>> {
    visit_runs(runs, |run| run.load_directory(branch.get_storage())).await?;
    Ok(runs.iter().flat_map(|run| run.list_cached_objects()).map(|object| object.name).collect())
}

/// Selects the objects that a retired shard wrote and that no current shard's manifest names.
async fn select_retired_orphans(branch: &BranchState, mut names: Vec<ObjectName>) -> Result<Vec<ObjectName>> {
    if names.is_empty() {
        return Ok(names);
    }
    let manifests = branch.shard.list_manifests(branch.id).await?;
    let is_current = |id| manifests.iter().any(|(shard, _)| *shard == id);
    names.retain(|name| !is_current(name.shard));
    for pointer in manifests.iter().filter_map(|(_, pointer)| pointer.as_ref()) {
        if names.is_empty() {
            break;
        }
        let list_manifest_objects = async {
            let mut manifest = branch.get_storage().read_manifest(branch.id, pointer, None).await?;
            let mut names = pointer.list_objects(manifest.snapshot.as_deref())?;
            // A merge keeps no layer of another shard, so a directory names only objects of the shard that wrote it.
            manifest.runs.retain(|run| !is_current(run.directory.shard));
            names.extend(list_run_names(branch, &RunSet::open_runs(branch.id, manifest.runs, &[])).await?);
            Ok::<_, Error>(names)
        };
        // The manifest's owner may have replaced and deleted it meanwhile.
        let used_names = list_manifest_objects.await.map_err(Error::unavailable)?;
        let used_names = HashSet::<_>::from_iter(used_names);
        names.retain(|name| !used_names.contains(name));
    }
    Ok(names)
}
