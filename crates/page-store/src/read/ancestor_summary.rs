//! Lets a read on a deep branch skip the ancestors that never changed its key.
//!
//! What a branch inherits is immutable, so the summary is built once, in the background, after the first deep read.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use branchline_types::{Key, Lsn, Result};
use foldhash::{HashMap, HashSet};
use futures::future::try_join_all;

use super::attempt::check_lsn;
use crate::deletions::{DeletionSet, RangeDeletion};
use crate::format::index::Index;
use crate::state::BranchState;
use crate::storage::Storage;
use crate::view::View;

/// A walk over this many ancestors costs about a microsecond.
pub(super) const MIN_SUMMARIZED_DEPTH: usize = 4;
/// Ancestors are summarized smallest first. The first limit bounds the indexes that are read, and the second keeps a
/// summary under about 20 MB.
const MAX_SUMMARIZED_BYTES: u64 = 256 << 20;
const MAX_SUMMARIZED_KEYS: usize = 200_000;
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct AncestorSummary {
    /// Nearest first, each with its fork LSN.
    ancestors: Vec<(Arc<BranchState>, Lsn)>,
    /// The indexes of the ancestors that every read visits, because they are too large to summarize.
    large_ancestors: Vec<u32>,
    /// Per key, the indexes of the summarized ancestors that changed it.
    changed_keys: HashMap<Key, Vec<u32>>,
    /// The summarized ancestors' range deletions, each with the ancestor's index in place of its LSN.
    deletions: DeletionSet,
}

#[derive(Default)]
pub(crate) struct SummarySlot {
    pub(super) summary: OnceLock<AncestorSummary>,
    is_building: AtomicBool,
}

impl AncestorSummary {
    /// Returns the ancestors that can affect `key`, nearest first, each with its fork LSN.
    pub(super) fn select_ancestors(&self, key: &Key) -> impl Iterator<Item = &(Arc<BranchState>, Lsn)> {
        let deleting_ancestors = self.deletions.list_deletion_lsns(key).into_iter().map(|index| index.0 as u32);
        let changing_ancestors = self.changed_keys.get(key).into_iter().flatten();
        let mut indexes: Vec<_> =
            changing_ancestors.chain(&self.large_ancestors).copied().chain(deleting_ancestors).collect();
        indexes.sort_unstable();
        indexes.dedup();
        indexes.into_iter().map(|index| &self.ancestors[index as usize])
    }
}

/// Does nothing if the summary is already being built. A later read repeats a failed attempt.
pub(super) fn start_summary(branch: &Arc<BranchState>) {
    if !branch.summary_slot.is_building.swap(true, Relaxed) {
        let owner = branch.clone();
        branch.spawn_task(async move {
            match build_summary(&owner).await {
                Ok(summary) => drop(owner.summary_slot.summary.set(summary)),
                Err(_) => {
                    tokio::time::sleep(RETRY_DELAY).await;
                    owner.summary_slot.is_building.store(false, Relaxed);
                }
            }
        });
    }
}

async fn build_summary(branch: &BranchState) -> Result<AncestorSummary> {
    let ancestors: Vec<_> =
        branch.iterate_lineage().filter_map(|child| Some((child.parent.clone()?, child.start_lsn))).collect();
    let mut candidates = Vec::new();
    for (index, (ancestor, fork_lsn)) in (0..).zip(&ancestors) {
        let mut view = View::clone(&ancestor.view.load());
        check_lsn(ancestor.id, &view, *fork_lsn)?;
        view.runs = Arc::new(view.runs.iter().filter(|run| run.descriptor.start_lsn < *fork_lsn).cloned().collect());
        candidates.push((view.get_stored_bytes() + view.get_memory_bytes() as u64, index, view));
    }
    candidates.sort_unstable_by_key(|(byte_count, ..)| *byte_count);
    let total_sizes = candidates.iter().scan(0, |total_bytes, (byte_count, ..)| {
        *total_bytes += byte_count;
        Some(*total_bytes)
    });
    let small_count = total_sizes.take_while(|&total_bytes| total_bytes <= MAX_SUMMARIZED_BYTES).count();
    let mut large_ancestors: Vec<_> = candidates.drain(small_count..).map(|(_, index, _)| index).collect();

    let contents = try_join_all(candidates.iter().map(|(_, _, view)| list_changes(branch.get_storage(), view))).await?;
    let mut changed_keys = HashMap::<_, Vec<_>>::default();
    let mut deletions = DeletionSet::default();
    let mut key_count = 0;
    for (&(_, index, _), (keys, ranges)) in candidates.iter().zip(contents) {
        key_count += keys.len() + ranges.len();
        if key_count > MAX_SUMMARIZED_KEYS {
            large_ancestors.push(index);
            continue;
        }
        keys.into_iter().for_each(|key| changed_keys.entry(key).or_default().push(index));
        ranges
            .into_iter()
            .for_each(|range| deletions.insert_deletion(RangeDeletion { lsn: Lsn(index.into()), ..range }));
    }
    Ok(AncestorSummary { ancestors, large_ancestors, changed_keys, deletions })
}

/// Returns the keys and ranges that the view's sources change, at any LSN.
async fn list_changes(storage: &Arc<Storage>, view: &View) -> Result<(HashSet<Key>, Vec<RangeDeletion>)> {
    let mut keys = HashSet::default();
    let mut ranges = Vec::new();
    let mut index_extents = Vec::new();
    for layer in view.iterate_memory_layers() {
        keys.extend(layer.list_keys());
        ranges.extend(layer.lock_deletions().get_deletions());
    }
    let directories = try_join_all(view.runs.iter().map(|run| run.load_directory(storage))).await?;
    for (run, directory) in view.runs.iter().zip(directories) {
        ranges.extend(directory.deletions.get_deletions());
        let partitions = directory.find_overlapping_partitions(run.descriptor.keys);
        index_extents.extend(partitions.map(|partition| run.get_index_extent(directory, partition)));
    }
    for index in storage.load_sections::<Index>(index_extents).await? {
        keys.extend((0..).map_while(|key_index| index.get_key(key_index)));
    }
    Ok((keys, ranges))
}
