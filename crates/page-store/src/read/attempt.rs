//! One synchronous walk over a key's sources, from the newest to the first that holds a base.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use branchline_types::{BranchId, Error, Key, Lsn, Result};

use super::{Access, Fetches};
use crate::format::history::History;
use crate::run::Run;
use crate::state::BranchState;
use crate::view::View;
use crate::{CachedRead, Version};

/// `Break` ends the walk, because older sources cannot affect the value.
type Step = Result<ControlFlow<()>>;

fn stop_if(condition: bool) -> Step {
    Ok(if condition { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
}

#[derive(PartialEq, Eq)]
enum Progress {
    Complete,
    /// The walk goes on, to collect the other missing blocks.
    MissingBlock,
    /// The walk goes on, to collect the other missing directories and indexes. Until those are loaded, it is unknown
    /// which older blocks are needed.
    MissingIndex,
}

pub(super) struct Attempt<'a> {
    reader: &'a BranchState,
    key: &'a Key,
    fetches: &'a mut Fetches,
    value: &'a mut Vec<u8>,
    progress: Progress,
    /// Determined by the newest visible change.
    outcome: Option<CachedRead>,
    /// Deltas that wait for their base, as ranges of `delta_bytes`, newest source first.
    pending_deltas: Vec<(Lsn, Range<usize>)>,
    delta_bytes: Vec<u8>,
}

impl<'a> Attempt<'a> {
    pub fn new(reader: &'a BranchState, key: &'a Key, fetches: &'a mut Fetches, value: &'a mut Vec<u8>) -> Self {
        value.clear();
        let (pending_deltas, delta_bytes) = Default::default();
        Self { reader, key, fetches, value, progress: Progress::Complete, outcome: None, pending_deltas, delta_bytes }
    }

    pub fn read_value(mut self, mut lsn: Lsn, mut access: Access) -> Result<CachedRead> {
        let shard = &self.reader.shard;
        if !shard.materializer.is_key_owned(self.key) {
            return Err(Error::fenced(format!("shard {} does not own {:?}", shard.id, self.key)));
        }
        for state in self.reader.iterate_lineage() {
            if lsn > state.start_lsn {
                let view = state.view.load();
                if access == Access::Client {
                    check_lsn(state.id, &view, lsn)?;
                }
                if self.visit_view(state.id, &view, lsn)?.is_break() {
                    break;
                }
            }
            (lsn, access) = (lsn.min(state.start_lsn), Access::Client);
        }
        if self.progress != Progress::Complete {
            return Ok(CachedRead::NotCached);
        }
        for (previous_lsn, range) in self.pending_deltas.into_iter().rev() {
            let deltas = History { previous_lsn, bytes: &self.delta_bytes[range] };
            deltas.apply_changes(&*self.reader.shard.materializer, self.key, self.value)?;
        }
        Ok(self.outcome.unwrap_or(CachedRead::Absent))
    }

    fn visit_view(&mut self, branch: BranchId, view: &View, lsn: Lsn) -> Step {
        for layer in view.iterate_memory_layers().rev().filter(|layer| layer.start_lsn < lsn) {
            let deletion_lsn = layer.lock_deletions().find_last_deletion(self.key, lsn);
            let step =
                layer.visit_history(self.key, lsn, |history| self.visit_history(branch, history, deletion_lsn, lsn));
            if step?.is_break() {
                return stop_if(true);
            }
        }
        for run in view.runs.iter().rev().filter(|run| run.descriptor.start_lsn < lsn) {
            if self.visit_run(run, lsn)?.is_break() {
                return stop_if(true);
            }
        }
        stop_if(false)
    }

    fn visit_run(&mut self, run: &Arc<Run>, lsn: Lsn) -> Step {
        let storage = self.reader.get_storage();
        let Some(directory) = run.get_cached_directory() else {
            self.record_miss(run, Progress::MissingIndex);
            return stop_if(false);
        };
        let deletion_lsn = directory.deletions.find_last_deletion(self.key, lsn);
        let Some(partition) = directory.find_partition(self.key, lsn) else { return stop_if(deletion_lsn.is_some()) };
        let Some(index) = self.fetches.indexes.find_section(storage, run.get_index_extent(directory, partition)) else {
            self.record_miss(run, Progress::MissingIndex);
            return stop_if(deletion_lsn.is_some());
        };
        let Some(location) = index.locate_key(self.key, lsn) else { return stop_if(deletion_lsn.is_some()) };
        if self.progress != Progress::MissingIndex {
            let extent = run.get_extent(directory, partition, location.block_range);
            match self.fetches.blocks.find_section(storage, extent) {
                Some(block) => {
                    return self.visit_history(run.branch, block.get_history(location.entry_index), deletion_lsn, lsn);
                }
                None => self.record_miss(run, Progress::MissingBlock),
            }
        }
        let has_visible_base = location.has_visible_base || (location.has_base && run.descriptor.end_lsn <= lsn);
        stop_if(has_visible_base || deletion_lsn.is_some())
    }

    fn record_miss(&mut self, run: &Arc<Run>, progress: Progress) {
        self.progress = progress;
        self.fetches.hold_run(run);
    }

    /// `deletion_lsn` is the last range deletion of the key in the same source.
    fn visit_history(
        &mut self,
        branch: BranchId,
        history: Option<History>,
        deletion_lsn: Option<Lsn>,
        lsn: Lsn,
    ) -> Step {
        let Some(chain) = history.and_then(|history| history.select_chain(deletion_lsn.unwrap_or(Lsn::ZERO), lsn))
        else {
            return stop_if(deletion_lsn.is_some());
        };
        let is_oldest = chain.starts_with_base || deletion_lsn.is_some();
        if self.progress == Progress::Complete {
            let found = CachedRead::Found(Version { branch, lsn: chain.last_lsn });
            self.outcome.get_or_insert(if chain.ends_with_deletion { CachedRead::Absent } else { found });
            if is_oldest {
                chain.changes.apply_changes(&*self.reader.shard.materializer, self.key, self.value)?;
            } else {
                let start = self.delta_bytes.len();
                self.delta_bytes.extend_from_slice(chain.changes.bytes);
                self.pending_deltas.push((chain.changes.previous_lsn, start..self.delta_bytes.len()));
            }
        }
        stop_if(is_oldest)
    }
}

fn check_lsn(branch: BranchId, view: &View, lsn: Lsn) -> Result<()> {
    let (last_lsn, horizon) = (view.get_last_lsn(), view.retention.horizon);
    if lsn > last_lsn {
        Err(Error::unavailable(format!("branch {branch} is ingested up to LSN {last_lsn}, before {lsn}")))
    } else if !view.retention.is_retained(lsn) {
        Err(Error::refused(format!("LSN {lsn} of branch {branch} is below the horizon {horizon} and is not pinned")))
    } else {
        Ok(())
    }
}
