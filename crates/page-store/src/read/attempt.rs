//! One synchronous walk over a key's sources, from the newest to the first that holds a base.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use branchline_types::{BranchId, Error, Key, Lsn, Result};

use super::ancestor_summary::{MIN_SUMMARIZED_DEPTH, start_summary};
use super::{Access, CachedValue, Fetches, ReadClass};
use crate::deletions::DeletionSet;
use crate::format::history::HistorySegment;
use crate::run::Run;
use crate::state::BranchState;
use crate::view::View;
use crate::{CachedRead, Version};

/// Reading one more block or replaying this many deltas costs about as much as caching a page.
const MIN_CACHED_CHANGE_COUNT: usize = 16;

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
    reader: &'a Arc<BranchState>,
    key: &'a Key,
    fetches: &'a mut Fetches,
    value: &'a mut Vec<u8>,
    progress: Progress,
    /// Determined by the newest visible change.
    outcome: Option<CachedRead>,
    /// Deltas that wait for their base, as ranges of `delta_bytes`, newest source first.
    pending_deltas: Vec<(Lsn, Range<usize>)>,
    delta_bytes: Vec<u8>,
    /// Changes before this LSN are already in a cached value, or in the runs that follow a memory layer.
    min_lsn: Lsn,
    /// The reading branch's `View::cache_id`, and its entry in the value cache.
    own_cache_id: Option<u64>,
    own_cached_value: Option<Arc<CachedValue>>,
    visited_block_count: usize,
    change_count: usize,
}

impl<'a> Attempt<'a> {
    pub fn new(reader: &'a Arc<BranchState>, key: &'a Key, fetches: &'a mut Fetches, value: &'a mut Vec<u8>) -> Self {
        value.clear();
        Self {
            reader,
            key,
            fetches,
            value,
            progress: Progress::Complete,
            outcome: None,
            pending_deltas: Vec::new(),
            delta_bytes: Vec::new(),
            min_lsn: Lsn::ZERO,
            own_cache_id: None,
            own_cached_value: None,
            visited_block_count: 0,
            change_count: 0,
        }
    }

    pub fn read_value(mut self, lsn: Lsn, access: Access) -> Result<CachedRead> {
        let shard = &self.reader.shard;
        if !shard.materializer.is_key_owned(self.key) {
            return Err(Error::fenced(format!("shard {} does not own {:?}", shard.id, self.key)));
        }
        if self.visit_branch(self.reader, lsn, access)?.is_continue() {
            self.visit_ancestors(lsn)?;
        }
        if self.progress != Progress::Complete {
            return Ok(CachedRead::NotCached);
        }
        for (previous_lsn, range) in self.pending_deltas.iter().rev() {
            let deltas = HistorySegment { previous_lsn: *previous_lsn, bytes: &self.delta_bytes[range.clone()] };
            deltas.apply_changes(&*shard.materializer, self.key, self.value)?;
        }
        if let Some(CachedRead::Found(version)) = self.outcome
            && access == Access::Client
            && self.fetches.class == ReadClass::Demand
            && let Some(cache_id) = self.own_cache_id
        {
            self.update_value_cache(cache_id, version, lsn);
        }
        Ok(self.outcome.unwrap_or(CachedRead::Absent))
    }

    fn update_value_cache(&self, cache_id: u64, version: Version, lsn: Lsn) {
        let is_costly = self.visited_block_count > 1 || self.change_count >= MIN_CACHED_CHANGE_COUNT;
        match &self.own_cached_value {
            Some(cached) if cached.version == version => cached.extend_validity(lsn),
            Some(cached) if cached.version.lsn > version.lsn => {}
            _ if is_costly => {
                let cached = Arc::new(CachedValue::new(version, lsn, self.value));
                self.reader.get_storage().values.insert((cache_id, *self.key), cached);
            }
            _ => {}
        }
    }

    fn visit_ancestors(&mut self, lsn: Lsn) -> Result<()> {
        let reader = self.reader;
        if let Some(summary) = reader.summary_slot.summary.get().filter(|_| lsn >= reader.start_lsn) {
            for (ancestor, fork_lsn) in summary.select_ancestors(self.key) {
                if self.visit_branch(ancestor, *fork_lsn, Access::Client)?.is_break() {
                    break;
                }
            }
            return Ok(());
        }
        for (distance, child) in (1..).zip(reader.iterate_lineage()) {
            if distance == MIN_SUMMARIZED_DEPTH && child.parent.is_some() {
                start_summary(reader);
            }
            let Some(parent) = &child.parent else { break };
            if self.visit_branch(parent, lsn.min(child.start_lsn), Access::Client)?.is_break() {
                break;
            }
        }
        Ok(())
    }

    fn visit_branch(&mut self, branch: &Arc<BranchState>, lsn: Lsn, access: Access) -> Step {
        if lsn < branch.start_lsn {
            return stop_if(false);
        }
        if branch.rebuild_scope.as_ref().is_some_and(|scope| lsn > scope.start_lsn && !scope.contains_key(self.key)) {
            return Err(Error::refused(format!("the rebuild of branch {} does not store {:?}", branch.id, self.key)));
        }
        let view = branch.view.load();
        if access == Access::Client && lsn > branch.start_lsn {
            check_lsn(branch.id, &view, lsn)?;
        }
        let cached = branch.get_storage().values.get(&(view.cache_id, *self.key));
        if Arc::ptr_eq(branch, self.reader) {
            (self.own_cache_id, self.own_cached_value) = (Some(view.cache_id), cached.clone());
        }
        let Some(cached) = cached.filter(|cached| cached.version.lsn <= lsn) else {
            return self.visit_view(branch, &view, lsn);
        };
        let valid_lsn = cached.get_valid_lsn();
        if valid_lsn < lsn {
            // After an LSN that is not retained, cleanup may have dropped a deletion together with what it hid.
            if valid_lsn > branch.start_lsn && !view.retention.is_retained(valid_lsn) {
                return self.visit_view(branch, &view, lsn);
            }
            self.min_lsn = valid_lsn + 1;
            if self.visit_view(branch, &view, lsn)?.is_break() {
                return stop_if(true);
            }
        }
        self.outcome.get_or_insert(CachedRead::Found(cached.version));
        self.value.extend_from_slice(&cached.bytes);
        stop_if(true)
    }

    fn visit_view(&mut self, branch: &BranchState, view: &View, lsn: Lsn) -> Step {
        let min_lsn = self.min_lsn;
        self.min_lsn = min_lsn.max(view.adopted_lsn + 1);
        for layer in view.iterate_memory_layers().rev().filter(|layer| layer.start_lsn < lsn) {
            let deletion_lsn = self.find_deletion(&layer.lock_deletions(), lsn);
            let step =
                layer.visit_history(self.key, lsn, |history| self.visit_history(branch.id, history, deletion_lsn, lsn));
            if step?.is_break() {
                return stop_if(true);
            }
        }
        self.min_lsn = min_lsn;
        let runs = view.runs.iterate_key_runs(self.key).take_while(|run| run.descriptor.end_lsn >= min_lsn);
        for run in runs.filter(|run| run.descriptor.start_lsn < lsn) {
            let lsn = branch.rebuild_scope.as_ref().map_or(Ok(lsn), |scope| scope.limit_lsn(run, lsn))?;
            if self.visit_run(run, lsn)?.is_break() {
                return stop_if(true);
            }
        }
        stop_if(false)
    }

    fn find_deletion(&self, deletions: &DeletionSet, lsn: Lsn) -> Option<Lsn> {
        deletions.find_last_deletion(self.key, lsn).filter(|&deletion_lsn| deletion_lsn >= self.min_lsn)
    }

    fn visit_run(&mut self, run: &Arc<Run>, lsn: Lsn) -> Step {
        let storage = self.reader.get_storage();
        let Some(directory) = run.get_cached_directory() else {
            self.fetches.request_directory(run);
            self.record_miss(run, Progress::MissingIndex);
            return stop_if(false);
        };
        let deletion_lsn = self.find_deletion(&directory.deletions, lsn);
        let Some(partition) = directory.find_partition(self.key, lsn) else { return stop_if(deletion_lsn.is_some()) };
        let Some(index) = self.fetches.find_index(storage, run, directory, partition) else {
            self.record_miss(run, Progress::MissingIndex);
            return stop_if(deletion_lsn.is_some());
        };
        let Some(location) = index.locate_key(self.key, lsn) else { return stop_if(deletion_lsn.is_some()) };
        if self.progress != Progress::MissingIndex {
            let extent = run.get_extent(directory, partition, location.block_range);
            match self.fetches.find_block(storage, extent) {
                Some(block) => {
                    self.visited_block_count += 1;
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
        history: Option<HistorySegment>,
        deletion_lsn: Option<Lsn>,
        lsn: Lsn,
    ) -> Step {
        let Some(chain) = history.and_then(|history| history.select_chain(deletion_lsn.unwrap_or(self.min_lsn), lsn))
        else {
            return stop_if(deletion_lsn.is_some());
        };
        let is_oldest = chain.starts_with_base || deletion_lsn.is_some();
        if self.progress == Progress::Complete {
            self.change_count += chain.change_count;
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

pub(super) fn check_lsn(branch: BranchId, view: &View, lsn: Lsn) -> Result<()> {
    let last_lsn = view.get_last_lsn();
    let horizon = view.retention.horizon;
    if lsn > last_lsn {
        Err(Error::unavailable(format!("branch {branch} is ingested up to LSN {last_lsn}, before {lsn}")))
    } else if !view.retention.is_retained(lsn) {
        Err(Error::refused(format!("LSN {lsn} of branch {branch} is below the horizon {horizon} and is not pinned")))
    } else {
        Ok(())
    }
}
