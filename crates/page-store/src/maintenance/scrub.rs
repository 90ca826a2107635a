//! Reads a branch's stored objects in bounded steps.
//!
//! Steps go by object ID, which is random and never changes. So a pass reads every layer that exists throughout it, whichever
//! runs merges put it in, and its position is one number.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use branchline_types::{Error, ErrorKind, Result};
use futures::TryFutureExt;
use futures::future::join;

use super::damage::Scope;
use super::restoration::find_damaged_index_copies;
use super::{Damage, DamagedCopy};
use crate::format::manifest::{Snapshot, StoredManifest};
use crate::format::object_name::ObjectName;
use crate::format::section::StoredRecord;
use crate::key_range::KeyRange;
use crate::run::Run;
use crate::storage::Storage;
use crate::{Branch, ManifestPointer, ReadClass};

pub struct ScrubStep {
    /// The first ID that the step has left for the next one.
    pub next_id: Option<u128>,
    pub byte_count: u64,
    /// Oldest first, because a rebuild reads the earlier runs. Those of one run have disjoint keys.
    pub damages: Vec<Damage>,
}

impl Branch {
    /// Reads about `max_bytes` of the layers with `ids`, and their directories. `find_damage` then returns the damage too.
    pub async fn scrub_layers(&self, ids: RangeInclusive<u128>, max_bytes: u64) -> Result<ScrubStep> {
        let branch = &self.state;
        let runs = branch.view.load().get_uploaded_runs().to_vec();
        branch.load_intact_directories(&runs).await?;
        let mut uses_by_id = BTreeMap::<_, Vec<_>>::new();
        for run in runs {
            let layers = run.list_cached_layers(KeyRange::ALL);
            let directory = layers.is_empty().then_some((run.descriptor.directory.id, KeyRange::ALL, 0));
            let objects =
                layers.into_iter().map(|(layer, keys)| (layer.name.id, keys, layer.byte_count)).chain(directory);
            for (id, keys, byte_count) in objects.filter(|(id, ..)| ids.contains(id)) {
                uses_by_id.entry(id).or_default().push((run.clone(), keys, byte_count));
            }
        }
        let mut step = ScrubStep { next_id: None, byte_count: 0, damages: Vec::new() };
        for (id, uses) in uses_by_id {
            if step.byte_count > max_bytes {
                step.next_id = Some(id);
                break;
            }
            for (run, keys, byte_count) in uses {
                step.byte_count += u64::from(byte_count);
                if let Some(damage) = branch.find_run_damage(&run, keys, Scope::AllObjects).await? {
                    damage.unite_into(&mut step.damages);
                }
            }
        }
        step.damages.sort_by_key(Damage::get_start_lsn);
        Ok(step)
    }

    /// Reads the index copies with `ids` and, if those include 0, both copies of the published manifest and of its
    /// snapshot. Returns `Corruption` if the next owner could read neither copy.
    pub async fn scrub_copies(&self, ids: RangeInclusive<u128>) -> Result<Vec<DamagedCopy>> {
        let mut damaged_copies = if ids.contains(&0) { self.scrub_manifest().await? } else { Vec::new() };
        let runs = self.state.view.load().get_uploaded_runs().to_vec();
        for run in runs {
            if ids.contains(&run.descriptor.directory.id) {
                self.ensure_directory_copy(&run).await?;
            }
            damaged_copies.extend(find_damaged_index_copies(&self.state, &run, &ids).await?);
        }
        Ok(damaged_copies)
    }

    /// An earlier release's run lacks the second copy, so that is stored without a report of damage.
    async fn ensure_directory_copy(&self, run: &Run) -> Result<()> {
        let (storage, name) = (self.state.get_storage(), run.descriptor.directory);
        let Some(directory) = run.get_cached_directory() else { return Ok(()) };
        match run.read_directory_copy(storage).await {
            Err(error) if error.kind == ErrorKind::Corruption => {
                let path = name.get_copy_path(run.branch).expect("the name is a directory's");
                storage.write_path(path, Storage::encode_record(name, directory)?).await
            }
            result => result.map(drop),
        }
    }

    async fn scrub_manifest(&self) -> Result<Vec<DamagedCopy>> {
        let get_pointer = || self.state.ledger.lock().get_pointer().cloned();
        while let Some(pointer) = get_pointer() {
            let result = self.read_manifest_copies(&pointer).await;
            if result.as_ref().is_ok_and(Vec::is_empty) {
                break;
            }
            // A successor, or this owner's next publication, deletes the manifest.
            self.state.shard.list_manifests(self.state.id).await?;
            if get_pointer() == Some(pointer) {
                return result;
            }
        }
        Ok(Vec::new())
    }

    async fn read_manifest_copies(&self, pointer: &ManifestPointer) -> Result<Vec<DamagedCopy>> {
        let (manifest, damaged_copy) = self.read_both_copies::<StoredManifest>(pointer.parse_object_name()?).await?;
        let mut damaged_copies = Vec::from_iter(damaged_copy);
        if let Some(name) = manifest.snapshot {
            damaged_copies.extend(self.read_both_copies::<Snapshot>(name).await?.1);
        }
        Ok(damaged_copies)
    }

    async fn read_both_copies<T: StoredRecord>(&self, name: ObjectName) -> Result<(T, Option<DamagedCopy>)> {
        let read_copy = |name: ObjectName| async move {
            let path = name.get_path(self.state.id);
            let contents = self.state.get_storage().read_object(&path, None, ReadClass::Background).await?;
            Ok::<_, Error>((Storage::decode_record_object::<T>(self.state.id, name, &contents)?, contents))
        };
        let [first, second] = name.list_copies().map(|name| read_copy(name).map_err(move |error| (name, error)));
        match join(first, second).await {
            (Ok((record, _)), Ok(_)) => Ok((record, None)),
            (Err((_, error)), _) | (_, Err((_, error))) if error.kind != ErrorKind::Corruption => Err(error),
            (Ok((record, contents)), Err((name, error))) | (Err((name, error)), Ok((record, contents))) => {
                Ok((record, Some(DamagedCopy { name, contents, error })))
            }
            (Err((_, error)), Err((_, copy_error))) => Err(copy_error.add_context(error)),
        }
    }
}
