//! Reads a branch's stored objects in bounded steps.
//!
//! Steps go by object ID, which is random and never changes. So a pass reads every layer that exists throughout it, whichever
//! runs merges put it in, and its position is one number.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use branchline_types::{Error, ErrorKind, Result};

use super::Damage;
use super::damage::Scope;
use crate::Branch;
use crate::key_range::KeyRange;

pub struct ScrubStep {
    /// The first ID that the step has left for the next one.
    pub next_id: Option<u128>,
    pub byte_count: u64,
    /// A damaged directory is listed for each of its layers.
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
                step.damages.extend(branch.find_run_damage(&run, keys, Scope::AllObjects).await?);
            }
        }
        Ok(step)
    }

    /// Returns `Corruption` if the next owner could read no copy of the published manifest.
    pub async fn verify_manifest(&self) -> Result<()> {
        let get_pointer = || self.state.ledger.lock().get_pointer().cloned();
        let Some(pointer) = get_pointer() else { return Ok(()) };
        match self.state.get_storage().read_manifest(self.state.id, &pointer, None).await {
            Err(error) if error.kind == ErrorKind::Corruption => {
                // A successor, or this owner's next publication, deletes the manifest.
                self.state.shard.list_manifests(self.state.id).await?;
                Err(if get_pointer() == Some(pointer) { error } else { Error::unavailable(error) })
            }
            result => result.map(drop),
        }
    }
}
