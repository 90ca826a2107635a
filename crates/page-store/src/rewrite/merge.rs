//! Merges one key range of runs into one run. A layer whose keys appear nowhere else in the input is kept as it is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use branchline_types::Result;
use futures::future::try_join_all;

use super::cleaner::select_needed_deletions;
use super::run_writer::MIN_LAYER_FRACTION;
use super::{Job, JobKind, Rewriter, RunCursor, RunPlan, RunWriter, Source};
use crate::block_copies::has_duplicated_keys;
use crate::deletions::DeletionSet;
use crate::format::directory::Directory;
use crate::format::index::Index;
use crate::key_range::KeyRange;
use crate::retention::Retention;
use crate::run::Run;

/// A layer is rewritten if cleanup would reclaim more than this fraction of it.
const MAX_GARBAGE_FRACTION: u32 = 16;

struct Merge<'a> {
    job: &'a Job,
    inputs: Vec<(&'a Run, &'a Directory)>,
    keys: KeyRange,
    deletions: DeletionSet,
    retention: &'a Retention,
}

/// The `runs` of each key are oldest first.
pub(crate) fn merge_runs(job: &Job, runs: &[Arc<Run>], plan: RunPlan, retention: &Retention) -> Result<Arc<Run>> {
    let storage = job.branch.get_storage();
    let RunPlan { keys, start_lsn, end_lsn, .. } = plan;
    let directories = job.block_on(try_join_all(runs.iter().map(|run| run.load_directory(storage))))?;
    // A range deletion is stored whole in each run that it overlaps.
    let deletions = directories.iter().flat_map(|directory| directory.deletions.get_deletions());
    let deletions: BTreeSet<_> =
        deletions.filter(|deletion| deletion.get_keys().overlaps_range(keys)).copied().collect();
    let inputs = runs.iter().map(|run| &**run).zip(directories).collect();
    let merge = Merge { job, inputs, keys, deletions: deletions.into_iter().collect(), retention };
    let output_deletions = select_needed_deletions(&merge.deletions, retention, plan.is_oldest());

    let cleaned_pin_count = (end_lsn <= retention.horizon).then(|| retention.count_pins_between(start_lsn, end_lsn));
    let mut writer = RunWriter::new(job, RunPlan { cleaned_lsn: retention.horizon, cleaned_pin_count, ..plan });
    let mut cursors = merge.open_cursors(&mut writer)?;
    cursors.iter_mut().try_for_each(RunCursor::advance_cursor)?;

    let mut rewriter = Rewriter::new(job, writer, &merge.deletions, &output_deletions, retention);
    // Of several cursors at one key, `min_by` returns the first, which has the oldest changes.
    while let Some((cursor, run)) = (cursors.iter_mut().zip(runs))
        .filter(|(cursor, _)| cursor.get_key().is_some_and(|key| *key <= keys.last))
        .min_by(|(a, _), (b, _)| a.get_key().cmp(&b.get_key()))
    {
        let (key, history) = cursor.get_entry().expect("the cursor has a key");
        if keys.first <= key
            && run.descriptor.keys.contains_key(&key)
            && job.branch.shard.materializer.is_key_owned(&key)
        {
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
        let mut cursors = Vec::new();
        for (input_index, &(run, directory)) in self.inputs.iter().enumerate() {
            let reusable_indexes = self.find_reusable_layers(input_index)?;
            let mut reused_partitions: BTreeMap<_, _> =
                reusable_indexes.into_iter().map(|index| (index, Vec::new())).collect();
            let mut index_extents = Vec::new();
            for partition in run.find_partitions(directory, self.keys) {
                match reused_partitions.get_mut(&partition.layer_index) {
                    Some(partitions) => partitions.push(partition.clone()),
                    None => index_extents.push(run.get_index_extent(directory, partition)),
                }
            }
            layers.extend(reused_partitions.into_iter().map(|(index, list)| (directory.layers[index as usize], list)));
            cursors.push(RunCursor::new(self.job, index_extents, self.keys, Source::Nearest));
        }
        let reused_bytes = layers.iter().map(|(layer, _)| u64::from(layer.byte_count)).sum();
        self.job.branch.get_storage().metrics.reused_layer_bytes.inc_by(reused_bytes);
        writer.reuse_layers(layers).map(|()| cursors)
    }

    /// Returns their indexes in the input's directory.
    fn find_reusable_layers(&self, input_index: usize) -> Result<BTreeSet<u32>> {
        let (run, directory) = self.inputs[input_index];
        let is_cleaning = run.descriptor.start_lsn < self.retention.horizon;
        let min_layer_bytes = match self.job.kind {
            // Each run of a bulk load ends with one short layer, and the load would wait for their reads one by one.
            JobKind::Foreground | JobKind::SortedLoad => 0,
            _ => self.job.branch.get_tuning().layer_bytes / MIN_LAYER_FRACTION,
        };
        let mut indexes: BTreeSet<_> =
            run.find_partitions(directory, self.keys).map(|partition| partition.layer_index).collect();
        indexes.retain(|&index| {
            let layer = directory.layers[index as usize];
            // A layer from before a split also holds the other half's keys.
            layer.name.shard == self.job.branch.shard.id
                && layer.byte_count as usize >= min_layer_bytes
                && (!is_cleaning || layer.superseded_bytes <= layer.byte_count / MAX_GARBAGE_FRACTION)
        });
        for [left, right] in Vec::from_iter(run.find_partitions(directory, self.keys)).array_windows() {
            if left.last_key == right.first_key && left.layer_index != right.layer_index {
                indexes.remove(&left.layer_index);
                indexes.remove(&right.layer_index);
            }
        }
        for partition in indexes.clone().into_iter().flat_map(|index| directory.iterate_layer_partitions(index)) {
            let keys = partition.get_keys();
            if indexes.contains(&partition.layer_index)
                && (!(self.keys.contains_range(keys) && run.descriptor.keys.contains_range(keys))
                    // Only a rewrite puts the copies of its blocks in the new run.
                    || has_duplicated_keys(partition, self.job.branch.shard.materializer.get_duplicated_ranges())
                    || (is_cleaning && self.deletions.has_deletion_between(keys.first, keys.last))
                    || self.has_key_in_other_input(input_index, keys)?)
            {
                indexes.remove(&partition.layer_index);
            }
        }
        Ok(indexes)
    }

    fn has_key_in_other_input(&self, input_index: usize, keys: KeyRange) -> Result<bool> {
        let storage = self.job.branch.get_storage();
        let KeyRange { first, last } = keys;
        for (_, &(run, directory)) in self.inputs.iter().enumerate().filter(|(index, _)| *index != input_index) {
            for partition in run.find_partitions(directory, keys) {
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
