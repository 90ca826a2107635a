//! Finds damaged objects, and stores them again from this node's caches.

use std::collections::BTreeMap;
use std::sync::Arc;

use branchline_types::{Error, ErrorKind, Lsn, Result};
use bytes::Bytes;

use super::NewObjects;
use crate::Branch;
use crate::format::block::Block;
use crate::format::directory::{Directory, Layer};
use crate::format::index::Index;
use crate::format::object_name::ObjectName;
use crate::rewrite::{Job, JobKind, RunCursor, Source, run_job};
use crate::run::Run;
use crate::storage::{Extent, Storage};

/// A run with objects that are missing or fail verification.
pub struct Damage {
    pub(super) run: Arc<Run>,
    objects: Vec<ObjectName>,
    pub error: Error,
}

impl Damage {
    /// A rebuild needs the WAL from this LSN to `get_end_lsn`.
    pub fn get_start_lsn(&self) -> Lsn {
        self.run.descriptor.start_lsn
    }

    pub fn get_end_lsn(&self) -> Lsn {
        self.run.descriptor.end_lsn
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Scope {
    AllObjects,
    SuspectObjects,
}

impl Branch {
    async fn find_run_damage(&self, run: Arc<Run>, scope: Scope) -> Result<Option<Damage>> {
        let (branch, input) = (&self.state, run.clone());
        let errors =
            run_job(JobKind::Foreground, &NewObjects::new(branch), move |job| verify_run(job, &input, scope)).await?;
        let Some(error) = errors.values().next().cloned() else { return Ok(None) };
        // A successor deletes objects that this owner still names.
        branch.shard.list_manifests(branch.id).await?;
        Ok(Some(Damage { run, objects: errors.into_keys().collect(), error }))
    }

    /// Reads again the objects on which an operation has failed, and returns those that are still damaged, oldest first.
    pub async fn find_damage(&self) -> Result<Vec<Damage>> {
        let suspects = &self.state.get_storage().suspect_objects;
        let has_suspect = |run: &&Arc<Run>| {
            let mut layers = run.get_cached_directory().into_iter().flat_map(|directory| &directory.layers);
            suspects.contains_key(&run.descriptor.directory.id)
                || layers.any(|layer| suspects.contains_key(&layer.name.id))
        };
        let runs: Vec<_> = {
            let view = self.state.view.load();
            // A rebuild starts from uploaded runs, so a later spooled run waits for its turn.
            view.runs.iter().take(view.get_uploaded_runs().len() + 1).filter(has_suspect).cloned().collect()
        };
        let mut damages = Vec::new();
        for run in runs {
            damages.extend(self.find_run_damage(run, Scope::SuspectObjects).await?);
        }
        Ok(damages)
    }

    /// Reads all of the branch's own layers from the object store, and reports each damage as a read does.
    pub async fn verify_layers(&self) -> Result<()> {
        let branch = &self.state;
        let mut verified_lsn = Lsn::ZERO;
        let end_lsn = branch.view.load().get_uploaded_lsn();
        // Compaction continues meanwhile, so each step takes the oldest unverified run of the current view.
        while verified_lsn < end_lsn {
            let is_unverified = |run: &&Arc<Run>| run.descriptor.end_lsn > verified_lsn;
            let Some(run) = branch.view.load().runs.iter().find(is_unverified).cloned() else { break };
            verified_lsn = run.descriptor.end_lsn;
            if self.find_run_damage(run, Scope::AllObjects).await?.is_some() {
                branch.shard.report_damage(branch.id);
            }
        }
        Ok(())
    }

    /// Uploads the damaged objects of which this node has intact copies. Returns true if that was all of them.
    pub async fn restore_from_cache(&self, damage: &Damage) -> Result<bool> {
        if !damage.run.is_uploaded() {
            return Ok(false);
        }
        let (run, names) = (damage.run.clone(), damage.objects.clone());
        run_job(JobKind::Foreground, &NewObjects::new(&self.state), move |job| {
            let storage = job.branch.get_storage();
            let mut is_complete = true;
            for name in names {
                // A name still has only one content, so every cache and every other shard's manifest stays valid.
                match read_cached_object(storage, &run, name) {
                    Some(bytes) => job.block_on(storage.write_object(run.branch, name, bytes))?,
                    None => is_complete = false,
                }
            }
            if is_complete {
                // The merges that have failed will succeed at their next attempt.
                job.branch.update_view(|_, ledger| ledger.merging_runs.values_mut().for_each(|error| *error = None));
            }
            Ok(is_complete)
        })
        .await
    }
}

/// Returns each layer of the run with the extents of its indexes.
fn list_layers(run: &Run, directory: &Directory) -> Vec<(Layer, Vec<Extent>)> {
    let mut layers: Vec<_> = directory.layers.iter().map(|&layer| (layer, Vec::new())).collect();
    for partition in &directory.partitions {
        layers[partition.layer_index as usize].1.push(run.get_index_extent(directory, partition));
    }
    layers
}

/// Returns the error of each damaged object.
fn verify_run(job: &Job, run: &Run, scope: Scope) -> Result<BTreeMap<ObjectName, Error>> {
    let storage = job.branch.get_storage();
    let mut errors = BTreeMap::new();
    let mut verify_object = |name: ObjectName, verify_stored_copy: &dyn Fn() -> Result<()>| {
        if scope == Scope::SuspectObjects && !storage.suspect_objects.contains_key(&name.id) {
            return Ok(());
        }
        let spooled = run.spooled_objects.lock().iter().find(|object| object.name == name).cloned();
        match spooled.map_or_else(verify_stored_copy, |object| job.block_on(object.read_contents()).map(drop)) {
            Ok(()) => drop(storage.suspect_objects.remove(&name.id)),
            Err(error) if error.kind == ErrorKind::Corruption => {
                storage.record_damage(name, &error);
                errors.insert(name, error);
            }
            Err(error) => return Err(error),
        }
        Ok(())
    };
    verify_object(run.descriptor.directory, &|| {
        job.block_on(run.read_stored_directory(storage))?;
        job.block_on(run.load_directory(storage)).map(drop)
    })?;
    for (layer, index_extents) in
        run.get_cached_directory().into_iter().flat_map(|directory| list_layers(run, directory))
    {
        verify_object(layer.name, &|| {
            let mut cursor = RunCursor::new(job, index_extents.clone(), Source::ObjectStore);
            cursor.advance_cursor()?;
            while cursor.get_key().is_some() {
                cursor.advance_cursor()?;
            }
            Ok(())
        })?;
    }
    Ok(errors)
}

/// Returns the directory from memory, or a layer from the disk cache if all of its sections are intact.
fn read_cached_object(storage: &Storage, run: &Run, name: ObjectName) -> Option<Bytes> {
    let directory = run.get_cached_directory()?;
    if name == run.descriptor.directory {
        return Storage::encode_record(name, directory).ok();
    }
    let (layer, index_extents) = list_layers(run, directory).into_iter().find(|(layer, _)| layer.name == name)?;
    let bytes = storage.read_disk_extent(&Extent { branch: run.branch, object: name, range: 0..layer.byte_count })?;
    let get_section = |extent: &Extent| bytes.get(extent.range.start as usize..extent.range.end as usize);
    for index_extent in index_extents {
        let index: Index = storage.decode_extent(&index_extent, get_section(&index_extent)?).ok()?;
        for block_index in 0..index.get_block_count() {
            let extent = Extent { range: index.get_block_range(block_index), ..index_extent };
            storage.decode_extent::<Block>(&extent, get_section(&extent)?).ok()?;
        }
    }
    Some(bytes.into())
}
