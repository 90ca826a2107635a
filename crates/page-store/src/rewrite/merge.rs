//! Merges consecutive runs into one. A layer whose keys appear nowhere else in the input is kept as it is.

use std::sync::Arc;

use branchline_types::{Key, Result};
use futures::future::try_join_all;

use super::run_writer::MIN_LAYER_FRACTION;
use super::{Job, Rewriter, RunCursor, RunPlan, RunWriter, Source};
use crate::deletions::DeletionSet;
use crate::format::directory::{Directory, Partition};
use crate::format::index::Index;
use crate::retention::Retention;
use crate::run::Run;

/// A layer is rewritten if cleanup would reclaim more than this fraction of it.
const MAX_GARBAGE_FRACTION: u32 = 16;

struct Merge<'a> {
    job: &'a Job,
    inputs: Vec<(&'a Run, &'a Directory)>,
    deletions: DeletionSet,
    retention: &'a Retention,
}

/// `runs` are oldest first.
pub(crate) fn merge_runs(job: &Job, runs: &[Arc<Run>], tier: u8, retention: &Retention) -> Result<Arc<Run>> {
    let storage = job.branch.get_storage();
    let directories = job.block_on(try_join_all(runs.iter().map(|run| run.load_directory(storage))))?;
    let deletions = directories.iter().flat_map(|directory| directory.deletions.get_deletions()).copied().collect();
    let merge = Merge { job, inputs: runs.iter().map(|run| &**run).zip(directories).collect(), deletions, retention };

    let start_lsn = runs[0].descriptor.start_lsn;
    let end_lsn = runs[runs.len() - 1].descriptor.end_lsn;
    let input_bytes = runs.iter().map(|run| run.descriptor.byte_count).sum();
    let cleaned_pin_count = (end_lsn <= retention.horizon).then(|| retention.count_pins_between(start_lsn, end_lsn));
    let mut writer = RunWriter::new(job, RunPlan { start_lsn, end_lsn, tier, input_bytes, cleaned_pin_count });
    let mut cursors = merge.open_cursors(&mut writer)?;
    cursors.iter_mut().try_for_each(RunCursor::advance_cursor)?;

    let mut rewriter = Rewriter::new(job, writer, &merge.deletions, retention);
    // Of several cursors at one key, `min_by` returns the first, which has the oldest changes.
    while let Some(cursor) =
        cursors.iter_mut().filter(|cursor| cursor.get_key().is_some()).min_by(|a, b| a.get_key().cmp(&b.get_key()))
    {
        let (key, history) = cursor.get_entry().expect("the cursor has a key");
        if job.branch.shard.materializer.is_key_owned(&key) {
            rewriter.push_history(key, history)?;
        }
        cursor.advance_cursor()?;
    }
    rewriter.finish_run()
}

impl<'a> Merge<'a> {
    /// Gives the reusable layers to `writer`, and returns a cursor over the other layers of each input.
    fn open_cursors(&self, writer: &mut RunWriter) -> Result<Vec<RunCursor<'a>>> {
        let mut layers = Vec::new();
        let mut partitions = Vec::new();
        let mut cursors = Vec::new();
        for (input_index, &(run, directory)) in self.inputs.iter().enumerate() {
            let mut new_layer_indexes = Vec::new();
            for (layer, is_reusable) in directory.layers.iter().zip(self.find_reusable_layers(input_index)?) {
                new_layer_indexes.push(is_reusable.then_some(layers.len() as u32));
                layers.extend(is_reusable.then_some(*layer));
            }
            let mut index_extents = Vec::new();
            for partition in &directory.partitions {
                match new_layer_indexes[partition.layer_index as usize] {
                    Some(layer_index) => partitions.push(Partition { layer_index, ..partition.clone() }),
                    None => index_extents.push(run.get_index_extent(directory, partition)),
                }
            }
            cursors.push(RunCursor::new(self.job, index_extents, Source::Nearest));
        }
        let reused_bytes = layers.iter().map(|layer| u64::from(layer.byte_count)).sum();
        self.job.branch.get_storage().metrics.reused_layer_bytes.inc_by(reused_bytes);
        writer.reuse_layers(layers, partitions);
        Ok(cursors)
    }

    fn find_reusable_layers(&self, input_index: usize) -> Result<Vec<bool>> {
        let (run, directory) = self.inputs[input_index];
        let is_cleaning = run.descriptor.start_lsn < self.retention.horizon;
        let min_layer_bytes = self.job.branch.get_tuning().layer_bytes / MIN_LAYER_FRACTION;
        let mut is_reusable: Vec<_> = (directory.layers.iter())
            .map(|layer| {
                // A layer from before a split also holds the other half's keys.
                layer.name.shard == self.job.branch.shard.id
                    && layer.byte_count as usize >= min_layer_bytes
                    && (!is_cleaning || layer.superseded_bytes <= layer.byte_count / MAX_GARBAGE_FRACTION)
            })
            .collect();
        for [left, right] in directory.partitions.array_windows() {
            if left.last_key == right.first_key && left.layer_index != right.layer_index {
                is_reusable[left.layer_index as usize] = false;
                is_reusable[right.layer_index as usize] = false;
            }
        }
        for &Partition { first_key, last_key, layer_index, .. } in &directory.partitions {
            let is_reusable = &mut is_reusable[layer_index as usize];
            *is_reusable = *is_reusable
                && !(is_cleaning && self.deletions.has_deletion_between(first_key, last_key))
                && !self.has_key_in_other_input(input_index, first_key, last_key)?;
        }
        Ok(is_reusable)
    }

    fn has_key_in_other_input(&self, input_index: usize, first: Key, last: Key) -> Result<bool> {
        let storage = self.job.branch.get_storage();
        for (_, &(run, directory)) in self.inputs.iter().enumerate().filter(|(index, _)| *index != input_index) {
            for partition in directory.find_overlapping_partitions(first, last) {
                if first <= partition.first_key || partition.last_key <= last {
                    return Ok(true);
                }
                let extent = run.get_index_extent(directory, partition);
                if self.job.block_on(storage.load_sections::<Index>(vec![extent]))?[0].has_key_between(&first, &last) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
