//! The levels and runs of one branch in one shard. Each object is one section in the postcard encoding.
//!
//! A large shard has thousands of runs. They are listed in a snapshot object, and a manifest stores only its difference
//! from that, so that the average publication writes about the square root of the run count.

use std::collections::HashSet;
use std::sync::Arc;

use branchline_types::{Lsn, Result};
use serde::{Deserialize, Serialize};

use super::object_name::ObjectName;
use super::section::{StoredRecord, decode_record};
use crate::key_range::KeyRange;
use crate::retention::Retention;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct RunDescriptor {
    /// Runs with disjoint keys share a directory after a merge or a repair has replaced the keys between them.
    pub directory: ObjectName,
    /// What the directory says about other keys is void, and the layers that have only such keys may be deleted.
    pub keys: KeyRange,
    /// The run holds the changes of `keys` in `(start_lsn, end_lsn]`. Both are record boundaries.
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    /// The horizon of the merge that wrote the run. It is exact from this LSN on.
    pub cleaned_lsn: Lsn,
    pub byte_count: u64,
    /// Sum of `Layer::superseded_bytes`.
    pub superseded_bytes: u64,
    /// The number of pins inside the run, if it was written while entirely below the horizon.
    pub cleaned_pin_count: Option<usize>,
}

/// The unit of compaction: all runs in `(start_lsn, end_lsn]`. No run crosses these LSNs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Level {
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    /// 0 for a flush, and one more than its inputs for a merge.
    pub tier: u8,
    /// The keys whose runs the level's merge has yet to replace, in ascending order.
    pub unmerged_ranges: Vec<KeyRange>,
}

impl Level {
    pub fn for_run(run: &RunDescriptor, tier: u8) -> Self {
        Self { start_lsn: run.start_lsn, end_lsn: run.end_lsn, tier, unmerged_ranges: Vec::new() }
    }

    pub fn is_merging(&self) -> bool {
        !self.unmerged_ranges.is_empty()
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub name: ObjectName,
    pub runs: Vec<RunDescriptor>,
}

impl StoredRecord for Snapshot {}

#[derive(Default)]
pub(crate) struct Manifest {
    /// The runs hold every change up to this record boundary.
    pub durable_lsn: Lsn,
    pub retention: Retention,
    /// Oldest first, with disjoint LSN ranges.
    pub levels: Vec<Level>,
    /// In any order. The runs of one key have disjoint LSN ranges.
    pub runs: Vec<RunDescriptor>,
    pub snapshot: Option<Arc<Snapshot>>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredManifest {
    durable_lsn: Lsn,
    retention: Retention,
    levels: Vec<Level>,
    pub snapshot: Option<ObjectName>,
    /// Ascending indexes into the snapshot's runs.
    removed_indexes: Vec<usize>,
    added_runs: Vec<RunDescriptor>,
}

impl Manifest {
    pub fn subtract_snapshot(&self) -> StoredManifest {
        let old_runs = self.snapshot.as_ref().map_or(&[][..], |snapshot| &snapshot.runs);
        let [old_set, new_set] = [old_runs, &self.runs].map(HashSet::<_>::from_iter);
        StoredManifest {
            durable_lsn: self.durable_lsn,
            retention: self.retention.clone(),
            levels: self.levels.clone(),
            snapshot: self.snapshot.as_ref().map(|snapshot| snapshot.name),
            removed_indexes: (0..old_runs.len()).filter(|&index| !new_set.contains(&old_runs[index])).collect(),
            added_runs: self.runs.iter().filter(|run| !old_set.contains(run)).cloned().collect(),
        }
    }
}

impl StoredManifest {
    pub fn count_changes(&self) -> usize {
        self.removed_indexes.len() + self.added_runs.len()
    }

    /// `snapshot` is the object that `self.snapshot` names.
    pub fn add_snapshot(self, snapshot: Option<Arc<Snapshot>>) -> Manifest {
        let Self { durable_lsn, retention, levels, removed_indexes, added_runs, .. } = self;
        let old_runs = snapshot.iter().flat_map(|snapshot| &snapshot.runs).enumerate();
        let kept_runs = old_runs.filter(|(index, _)| removed_indexes.binary_search(index).is_err());
        let runs = kept_runs.map(|(_, run)| run.clone()).chain(added_runs).collect();
        Manifest { durable_lsn, retention, levels, runs, snapshot }
    }
}

impl StoredRecord for StoredManifest {
    /// Each run had all keys, and was a level of its own.
    fn decode_version_1(contents: &[u8]) -> Result<Self> {
        let (durable_lsn, retention, runs): (Lsn, Retention, Vec<_>) = decode_record(contents)?;
        let (keys, cleaned_lsn) = (KeyRange::ALL, retention.horizon);
        let mut manifest = Self { durable_lsn, retention, ..Self::default() };
        for (directory, start_lsn, end_lsn, tier, byte_count, superseded_bytes, cleaned_pin_count) in runs {
            let run = RunDescriptor {
                directory,
                keys,
                start_lsn,
                end_lsn,
                cleaned_lsn,
                byte_count,
                superseded_bytes,
                cleaned_pin_count,
            };
            manifest.levels.push(Level::for_run(&run, tier));
            manifest.added_runs.push(run);
        }
        Ok(manifest)
    }
}
