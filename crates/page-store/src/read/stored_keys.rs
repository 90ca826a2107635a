//! Finds how far the stored keys of each group extend. A group is the keys that differ only in `block`.

use std::collections::BTreeMap;

use branchline_types::{Error, Key, Lsn, Result};

use super::Fetches;
use crate::run::visit_runs;
use crate::{Branch, KeyRange, ReadClass};

/// Bounds the memory of the indexes that are loaded together.
const MAX_CONCURRENT_INDEXES: usize = 64;
/// The second round reports the damage that the first has passed over.
const MAX_FETCH_ROUNDS: usize = 2;

fn get_group(key: &Key) -> Key {
    Key { block: 0, ..*key }
}

impl Branch {
    /// Returns each group's last block among `keys`, by its key of block 0. No key after it has a value at `lsn`. The result
    /// can also cover deleted keys, later ones, and those of other shards.
    pub async fn find_last_blocks(&self, keys: KeyRange, lsn: Lsn) -> Result<BTreeMap<Key, u32>> {
        if self.state.rebuild_scope.as_ref().is_some_and(|scope| !scope.contains_range(keys)) {
            return Err(Error::refused(format!("the rebuild of branch {} does not store {keys:?}", self.state.id)));
        }
        let mut last_blocks = BTreeMap::<Key, u32>::new();
        let mut record_key = |key: Key| {
            if keys.contains_key(&key) {
                let last_block = last_blocks.entry(get_group(&key)).or_default();
                *last_block = key.block.max(*last_block);
            }
        };
        let (storage, mut max_lsn) = (self.state.get_storage(), lsn);
        for branch in self.state.iterate_lineage() {
            let view = branch.view.load_full();
            view.iterate_memory_layers().flat_map(|layer| layer.list_keys()).for_each(&mut record_key);
            let runs = view.runs.iter().filter(|run| run.descriptor.start_lsn < max_lsn);
            let runs: Vec<_> = runs.filter(|run| run.descriptor.keys.overlaps_range(keys)).cloned().collect();
            visit_runs(&runs, |run| run.load_directory(storage)).await?;
            let mut mixed_partitions = Vec::new();
            for run in &runs {
                let directory = run.load_directory(storage).await?;
                for partition in run.find_partitions(directory, keys) {
                    if get_group(&partition.first_key) == get_group(&partition.last_key) {
                        record_key(partition.last_key.min(keys.last));
                    } else {
                        mixed_partitions.push((run, directory, partition));
                    }
                }
            }
            // Like a read, this uses the copy of an index whose layer is lost.
            for partitions in mixed_partitions.chunks(MAX_CONCURRENT_INDEXES) {
                let (mut fetches, mut missing_partitions) = (Fetches::new(ReadClass::Scan), partitions.to_vec());
                for round_index in 0.. {
                    missing_partitions.retain(|&(run, directory, partition)| {
                        let index = fetches.find_index(storage, run, directory, partition);
                        index.iter().flat_map(|index| index.iterate_keys(keys)).for_each(&mut record_key);
                        index.is_none()
                    });
                    if missing_partitions.is_empty() {
                        break;
                    } else if round_index == MAX_FETCH_ROUNDS {
                        return Err(Error::unavailable(format!("a merge has replaced the runs with {keys:?}")));
                    }
                    missing_partitions.iter().for_each(|(run, ..)| fetches.hold_run(run));
                    fetches.fetch_missing(&self.state).await?;
                }
            }
            max_lsn = max_lsn.min(branch.start_lsn);
        }
        Ok(last_blocks)
    }
}
