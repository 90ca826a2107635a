//! The runs of one branch, with look-up by key.

use std::collections::HashMap;
use std::ops::{Deref, Range};
use std::sync::Arc;

use branchline_types::{BranchId, Key};

use crate::format::manifest::{Level, RunDescriptor};
use crate::key_range::KeyRange;
use crate::run::Run;

/// Sorted by LSN range and then by key range, so the runs of any one key are oldest first.
#[derive(Default)]
pub(crate) struct RunSet {
    runs: Vec<Arc<Run>>,
    /// The last key of each run, so that a search follows no pointer.
    last_keys: Vec<Key>,
    /// The indexes of each sequence of runs with equal LSN ranges. Their keys are disjoint.
    groups: Vec<Range<usize>>,
}

impl RunSet {
    /// It keeps the unchanged runs of `previous`, and the directories that those have loaded.
    pub fn open_runs(branch: BranchId, descriptors: Vec<RunDescriptor>, previous: &[Arc<Run>]) -> Self {
        let unchanged_runs: HashMap<_, _> = previous.iter().map(|run| (&run.descriptor, run)).collect();
        let mut directories: HashMap<_, _> =
            previous.iter().map(|run| (run.descriptor.directory, run.clone())).collect();
        let open_run = |descriptor: RunDescriptor| {
            let run = match (unchanged_runs.get(&descriptor), directories.get(&descriptor.directory)) {
                (Some(&run), _) => run.clone(),
                (None, Some(run)) => run.share_directory(descriptor),
                (None, None) => Run::new(branch, descriptor, None),
            };
            directories.insert(run.descriptor.directory, run.clone());
            run
        };
        descriptors.into_iter().map(open_run).collect()
    }

    /// Newest first.
    #[inline]
    pub fn iterate_key_runs(&self, key: &Key) -> impl Iterator<Item = &Arc<Run>> {
        self.groups.iter().rev().filter_map(move |group| {
            let index = self.last_keys[group.clone()].partition_point(|last_key| last_key < key);
            let run = self.runs[group.clone()].get(index)?;
            (run.descriptor.keys.first <= *key).then_some(run)
        })
    }

    /// Returns the run that now holds what `run` held for `keys`, unless some of those keys were replaced.
    pub fn find_remainder(&self, run: &Run, keys: KeyRange) -> Option<&Arc<Run>> {
        let keys = run.descriptor.keys.intersect_range(keys)?;
        let mut remainders = self.runs.iter().filter(|other| other.descriptor.directory == run.descriptor.directory);
        remainders.find(|remainder| remainder.descriptor.keys.contains_range(keys))
    }

    pub fn get_level_runs(&self, level: &Level) -> &[Arc<Run>] {
        let count_earlier_runs = |lsn| self.runs.partition_point(|run| run.descriptor.start_lsn < lsn);
        &self.runs[count_earlier_runs(level.start_lsn)..count_earlier_runs(level.end_lsn)]
    }
}

impl Deref for RunSet {
    type Target = [Arc<Run>];

    fn deref(&self) -> &Self::Target {
        &self.runs
    }
}

impl FromIterator<Arc<Run>> for RunSet {
    fn from_iter<I: IntoIterator<Item = Arc<Run>>>(runs: I) -> Self {
        let mut runs = Vec::from_iter(runs);
        let get_lsns = |run: &Run| (run.descriptor.start_lsn, run.descriptor.end_lsn);
        runs.sort_by_key(|run| (get_lsns(run), run.descriptor.keys));
        let mut groups: Vec<Range<usize>> = Vec::new();
        for group in runs.chunk_by(|left, right| get_lsns(left) == get_lsns(right)) {
            let start = groups.last().map_or(0, |previous| previous.end);
            groups.push(start..start + group.len());
        }
        Self { last_keys: runs.iter().map(|run| run.descriptor.keys.last).collect(), runs, groups }
    }
}
