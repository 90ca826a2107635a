//! Finds damaged objects.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use branchline_types::{Error, ErrorKind, Lsn, Result};

use super::NewObjects;
use super::restoration::find_damaged_index_copies;
use crate::Branch;
use crate::format::directory::{Directory, Layer};
use crate::format::object_name::ObjectName;
use crate::key_range::KeyRange;
use crate::rewrite::{Job, JobKind, RunCursor, Source, run_job};
use crate::run::{Run, visit_runs};
use crate::state::BranchState;
use crate::storage::Extent;

/// A run with objects that are missing or fail verification.
pub struct Damage {
    pub(super) run: Arc<Run>,
    pub(super) objects: Vec<ObjectName>,
    key_ranges: Vec<KeyRange>,
    pub error: Error,
}

impl Damage {
    /// Returns ascending, disjoint ranges that include every key of the damaged objects.
    pub fn get_key_ranges(&self) -> &[KeyRange] {
        &self.key_ranges
    }

    /// A rebuild needs the WAL from this LSN to `get_end_lsn`.
    pub fn get_start_lsn(&self) -> Lsn {
        self.run.descriptor.start_lsn
    }

    pub fn get_end_lsn(&self) -> Lsn {
        self.run.descriptor.end_lsn
    }

    /// Adds `self` to `damages`, united with those of its run that share a key with it. A repair removes its keys from
    /// the run, so a second one with any of those keys would fail.
    pub(super) fn unite_into(mut self, damages: &mut Vec<Self>) {
        let own_ranges = self.key_ranges.clone();
        let is_overlapping = |other: &mut Self| {
            Arc::ptr_eq(&other.run, &self.run)
                && other.key_ranges.iter().any(|range| own_ranges.iter().any(|own| own.overlaps_range(*range)))
        };
        for other in Vec::from_iter(damages.extract_if(.., is_overlapping)) {
            self.objects.extend(other.objects);
            self.key_ranges.extend(other.key_ranges);
        }
        self.objects.sort_unstable();
        self.objects.dedup();
        self.key_ranges = KeyRange::unite_ranges(self.key_ranges);
        damages.push(self);
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Scope {
    AllObjects,
    SuspectObjects,
}

impl BranchState {
    fn is_suspect(&self, name: ObjectName) -> bool {
        self.get_storage().suspect_objects.contains_key(&name.id)
    }

    pub(super) fn has_only_suspect_layers(&self, run: &Run) -> bool {
        let Some(directory) = run.get_cached_directory() else { return self.is_suspect(run.descriptor.directory) };
        let mut partitions = directory.find_overlapping_partitions(run.descriptor.keys).peekable();
        partitions.peek().is_some() && partitions.all(|partition| self.is_suspect(directory.get_layer(partition).name))
    }

    /// Damaged directories are reported, and stay unloaded.
    pub(super) async fn load_intact_directories(&self, runs: &[Arc<Run>]) -> Result<()> {
        visit_runs(runs, |run| async move {
            match self.shard.report_corruption(self.id, run.load_directory(self.get_storage()).await).await {
                Err(error) if error.kind != ErrorKind::Corruption => Err(error),
                _ => Ok(()),
            }
        })
        .await
    }

    /// Verifies the objects that `run` uses for `keys`.
    pub(super) async fn find_run_damage(
        self: &Arc<Self>,
        run: &Arc<Run>,
        keys: KeyRange,
        scope: Scope,
    ) -> Result<Option<Damage>> {
        let has_suspect = self.is_suspect(run.descriptor.directory)
            || run.list_cached_layers(keys).iter().any(|(layer, _)| self.is_suspect(layer.name))
            || run.spooled_objects.lock().iter().any(|object| self.is_suspect(object.name));
        if scope == Scope::SuspectObjects && !has_suspect {
            return Ok(None);
        }
        let input = run.clone();
        let errors =
            run_job(JobKind::Foreground, &NewObjects::new(self), move |job| verify_run(job, &input, keys, scope))
                .await?;
        let Some(error) = errors.values().next().cloned() else { return Ok(None) };
        // A successor deletes objects that this owner still names.
        self.shard.list_manifests(self.id).await?;
        // A spooled run is uploaded whole or not at all.
        let key_ranges = if errors.contains_key(&run.descriptor.directory) || !run.is_uploaded() {
            Vec::from_iter(run.descriptor.keys.intersect_range(keys))
        } else {
            let layers = run.list_cached_layers(keys).into_iter().filter(|(layer, _)| errors.contains_key(&layer.name));
            KeyRange::unite_ranges(layers.map(|(_, range)| range).collect())
        };
        Ok(Some(Damage { run: run.clone(), objects: errors.into_keys().collect(), key_ranges, error }))
    }
}

impl Branch {
    /// Reads again the objects on which an operation has failed, and returns those that are still damaged, oldest first.
    pub async fn find_damage(&self) -> Result<Vec<Damage>> {
        let runs: Vec<_> = {
            let view = self.state.view.load();
            // A rebuild starts from uploaded runs, so a later spooled run waits for its turn.
            view.runs.iter().take(view.get_uploaded_runs().len() + 1).cloned().collect()
        };
        let mut damages = Vec::new();
        for run in runs {
            damages.extend(self.state.find_run_damage(&run, KeyRange::ALL, Scope::SuspectObjects).await?);
        }
        Ok(damages)
    }

    /// Reads all of the branch's own layers from the object store, and reports each damage as a read does. It also
    /// restores damaged index copies.
    pub async fn verify_layers(&self) -> Result<()> {
        let branch = &self.state;
        let end_lsn = branch.view.load().get_uploaded_lsn();
        let mut verified_ranges = HashMap::<_, Vec<KeyRange>>::new();
        // Compaction continues meanwhile, so each step takes the oldest unverified run of the current view.
        loop {
            let is_unverified = |run: &&Arc<Run>| {
                let mut ranges = verified_ranges.get(&run.descriptor.directory).into_iter().flatten();
                run.descriptor.start_lsn < end_lsn && !ranges.any(|range| range.contains_range(run.descriptor.keys))
            };
            let Some(run) = branch.view.load().runs.iter().find(is_unverified).cloned() else { return Ok(()) };
            verified_ranges.entry(run.descriptor.directory).or_default().push(run.descriptor.keys);
            if branch.find_run_damage(&run, KeyRange::ALL, Scope::AllObjects).await?.is_some() {
                branch.shard.report_damage(branch.id);
            }
            for copy in find_damaged_index_copies(branch, &run, &(0..=u128::MAX)).await? {
                self.restore_copy(&copy).await?;
            }
        }
    }
}

/// Returns each layer that the run uses for `keys`, with the extents of all of its indexes.
pub(super) fn list_layers(run: &Run, directory: &Directory, keys: KeyRange) -> Vec<(Layer, Vec<Extent>)> {
    let indexes: BTreeSet<_> = run.find_partitions(directory, keys).map(|partition| partition.layer_index).collect();
    let describe_layer = |layer_index: u32| {
        let extents =
            directory.iterate_layer_partitions(layer_index).map(|partition| run.get_index_extent(directory, partition));
        (directory.layers[layer_index as usize], extents.collect())
    };
    indexes.into_iter().map(describe_layer).collect()
}

/// Returns the error of each damaged object.
fn verify_run(job: &Job, run: &Run, keys: KeyRange, scope: Scope) -> Result<BTreeMap<ObjectName, Error>> {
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
        job.block_on(run.load_directory(storage))?;
        job.block_on(run.read_stored_directory(storage)).map(drop)
    })?;
    for (layer, index_extents) in
        run.get_cached_directory().into_iter().flat_map(|directory| list_layers(run, directory, keys))
    {
        verify_object(layer.name, &|| {
            let mut cursor = RunCursor::new(job, index_extents.clone(), KeyRange::ALL, Source::ObjectStore);
            cursor.advance_cursor()?;
            while cursor.get_key().is_some() {
                cursor.advance_cursor()?;
            }
            Ok(())
        })?;
    }
    // A stored index copy is restored from its originals, but the run's upload needs a spooled one.
    for copy in run.iterate_index_copies().filter(|_| !run.is_uploaded()) {
        verify_object(copy.name, &|| Ok(()))?;
    }
    Ok(errors)
}
