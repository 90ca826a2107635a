//! A snapshot of the sources of one branch. Readers use it without locks, and each change replaces it as a whole.

use std::sync::Arc;

use branchline_types::Lsn;

use crate::format::manifest::{Level, Manifest};
use crate::memory_layer::MemoryLayer;
use crate::retention::Retention;
use crate::run::{Run, sum_run_bytes};
use crate::run_set::RunSet;

/// In the order runs, frozen layers, active layer, the sources of one key have ascending and disjoint LSN ranges. The key
/// stays readable at each source's start and end LSN for as long as that source exists, even below the horizon.
#[derive(Clone)]
pub(crate) struct View {
    pub runs: Arc<RunSet>,
    /// Oldest first. They cover all runs but those that a rebuild has borrowed.
    pub levels: Vec<Level>,
    /// Memory layers that wait for their flush.
    pub frozen_layers: Vec<Arc<MemoryLayer>>,
    pub active_layer: Arc<MemoryLayer>,
    /// The `durable_lsn` of a replica's manifest. Its memory layers can start before it, which is the one exception to
    /// disjoint ranges. It is zero for an owner.
    pub adopted_lsn: Lsn,
    /// Its horizon is never above the uploaded LSN, so that it also holds after a restart.
    pub retention: Arc<Retention>,
    /// Increases whenever a new manifest is needed.
    pub manifest_number: u64,
    /// Selects the branch's entries in the value cache. A rebuild has its own, so that no entry is after its last LSN.
    pub cache_id: u64,
}

impl View {
    pub fn get_last_lsn(&self) -> Lsn {
        self.active_layer.get_end_lsn()
    }

    /// The runs hold every change up to this LSN.
    pub fn get_flushed_lsn(&self) -> Lsn {
        self.frozen_layers.first().unwrap_or(&self.active_layer).start_lsn
    }

    /// Oldest first.
    pub fn iterate_memory_layers(&self) -> impl DoubleEndedIterator<Item = &Arc<MemoryLayer>> {
        self.frozen_layers.iter().chain([&self.active_layer])
    }

    pub fn get_stored_bytes(&self) -> u64 {
        sum_run_bytes(&self.runs)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.iterate_memory_layers().map(|layer| layer.get_byte_count()).sum()
    }

    /// `run` has all keys, and is after the other runs.
    pub fn push_run(&mut self, run: Arc<Run>, tier: u8) {
        self.levels.push(Level::for_run(&run.descriptor, tier));
        self.runs = Arc::new(self.runs.iter().cloned().chain([run]).collect());
    }

    pub fn iterate_merging_levels(&self) -> impl Iterator<Item = &Level> {
        self.levels.iter().filter(|level| level.is_merging())
    }

    pub fn find_run(&self, run: &Arc<Run>) -> Option<usize> {
        self.runs.iter().position(|candidate| Arc::ptr_eq(candidate, run))
    }

    /// Returns the runs before the first with a spooled object. Only they may be published or merged.
    pub fn get_uploaded_runs(&self) -> &[Arc<Run>] {
        &self.runs[..self.runs.iter().take_while(|run| run.is_uploaded()).count()]
    }

    /// The first `run_count` runs hold every change up to this LSN.
    fn get_prefix_lsn(&self, run_count: usize) -> Lsn {
        self.runs.get(run_count).map_or(self.get_flushed_lsn(), |run| run.descriptor.start_lsn)
    }

    pub fn get_uploaded_lsn(&self) -> Lsn {
        self.get_prefix_lsn(self.get_uploaded_runs().len())
    }

    pub fn get_uploaded_levels(&self) -> &[Level] {
        let uploaded_lsn = self.get_uploaded_lsn();
        &self.levels[..self.levels.partition_point(|level| level.end_lsn <= uploaded_lsn)]
    }

    pub fn build_manifest(&self) -> Manifest {
        let runs = self.get_uploaded_runs();
        Manifest {
            durable_lsn: self.get_prefix_lsn(runs.len()),
            retention: Retention::clone(&self.retention),
            runs: runs.iter().map(|run| run.descriptor.clone()).collect(),
            levels: self.get_uploaded_levels().to_vec(),
            snapshot: None,
        }
    }
}
