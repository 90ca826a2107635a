//! Finds how far the stored keys of each group extend. A group is the keys that differ only in `block`.

use std::collections::BTreeMap;

use branchline_types::{Error, Key, Lsn, Result};

use crate::format::index::Index;
use crate::run::visit_runs;
use crate::{Branch, KeyRange};

/// Bounds the memory of the indexes that are loaded together.
const MAX_CONCURRENT_INDEXES: usize = 64;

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
            let mut index_extents = Vec::new();
            for run in &runs {
                let directory = run.load_directory(storage).await?;
                for partition in run.find_partitions(directory, keys) {
                    if get_group(&partition.first_key) == get_group(&partition.last_key) {
                        record_key(partition.last_key.min(keys.last));
                    } else {
                        index_extents.push(run.get_index_extent(directory, partition));
                    }
                }
            }
            for extents in index_extents.chunks(MAX_CONCURRENT_INDEXES) {
                for index in storage.load_sections::<Index>(extents.to_vec()).await? {
                    index.iterate_keys(keys).for_each(&mut record_key);
                }
            }
            max_lsn = max_lsn.min(branch.start_lsn);
        }
        Ok(last_blocks)
    }
}
