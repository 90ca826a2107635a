//! Loads any number of unsorted images at one LSN, in bounded memory.
//!
//! Each writer sorts a buffer at a time into a temporary run, and the commit merges those. Writers that copy whole files
//! produce mostly disjoint layers, which the merge keeps without rewriting them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use branchline_types::{Error, Key, Lsn, Result};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::maintenance::{MAX_TIER, NewObjects};
use crate::retention::Retention;
use crate::rewrite::{JobKind, RunPlan, RunWriter, merge_runs, run_job};
use crate::run::{Run, sum_run_bytes};
use crate::state::BranchState;
use crate::{Branch, ValueKind, WriteBatch};

/// Each input of a merge has a few megabytes of read-ahead.
const MAX_MERGE_INPUTS: usize = 32;
const MAX_CONCURRENT_MERGES: usize = 4;
/// A writer keeps accepting images while this many of its full buffers are compressed and uploaded.
const MAX_PENDING_RUNS: usize = 3;

struct LoadState {
    objects: Arc<NewObjects>,
    plan: RunPlan,
    runs: Mutex<Vec<Arc<Run>>>,
    /// What finished writers had left in their buffers.
    remainder: Mutex<WriteBatch>,
    unfinished_writer_count: AtomicUsize,
}

/// A load that is invisible until it is committed. Dropping it deletes what it wrote.
pub struct BulkLoad {
    state: Arc<LoadState>,
}

/// One of a load's parallel inputs. It buffers up to twice `Tuning::memory_layer_bytes`.
pub struct BulkWriter {
    state: Arc<LoadState>,
    buffer: WriteBatch,
    pending_runs: JoinSet<Result<()>>,
    /// Set once the storing of a buffer has failed.
    has_lost_images: bool,
}

impl Branch {
    /// Starts a load that holds every change in `(get_last_lsn(), lsn]`. Call no `write_batch` until it ends.
    pub fn begin_bulk_load(&self, lsn: Lsn) -> BulkLoad {
        self.begin_load_at_tier(lsn, if self.get_last_lsn() == Lsn::ZERO { MAX_TIER } else { 0 })
    }

    /// Like `begin_bulk_load`, for the load that completes a root's first state. Compaction merges no later run with that
    /// state, which no WAL can rebuild.
    pub fn begin_base_load(&self, lsn: Lsn) -> BulkLoad {
        self.begin_load_at_tier(lsn, MAX_TIER)
    }

    fn begin_load_at_tier(&self, lsn: Lsn, tier: u8) -> BulkLoad {
        let start_lsn = self.get_last_lsn();
        let plan = RunPlan::new(start_lsn, lsn, tier, 0);
        let objects = NewObjects::new(&self.state);
        let (runs, remainder, unfinished_writer_count) = Default::default();
        BulkLoad { state: Arc::new(LoadState { objects, plan, runs, remainder, unfinished_writer_count }) }
    }
}

impl LoadState {
    fn is_full(&self, buffer: &WriteBatch) -> bool {
        buffer.get_byte_count() >= self.objects.branch.get_tuning().memory_layer_bytes / 2
    }

    async fn write_run(&self, mut buffer: WriteBatch) -> Result<()> {
        buffer.validate_changes(self.plan.start_lsn, self.plan.end_lsn)?;
        let plan = RunPlan { input_bytes: buffer.get_byte_count() as u64, ..self.plan };
        let run = run_job(JobKind::Foreground, &self.objects, move |job| {
            buffer.sort_by_key();
            let mut writer = RunWriter::new(job, plan);
            buffer.iterate_changes().try_for_each(|(key, change)| writer.push_change(key, change))?;
            writer.finish_run(Default::default())
        });
        let run = run.await?;
        self.runs.lock().push(run);
        Ok(())
    }

    async fn merge_all_runs(&self) -> Result<Arc<Run>> {
        let get_first_key = |run: &Arc<Run>| Some(run.get_cached_directory()?.partitions.first()?.first_key);
        let mut runs = std::mem::take(&mut *self.runs.lock());
        runs.sort_by_key(get_first_key);
        while runs.len() > 1 {
            let groups: Vec<_> = runs.chunks(MAX_MERGE_INPUTS).map(<[_]>::to_vec).collect();
            let merge_group = |group: Vec<_>| {
                let plan = RunPlan { input_bytes: sum_run_bytes(&group), ..self.plan };
                run_job(JobKind::Foreground, &self.objects, move |job| {
                    merge_runs(job, &group, plan, &Retention::default())
                })
            };
            runs = stream::iter(groups).map(merge_group).buffered(MAX_CONCURRENT_MERGES).boxed().try_collect().await?;
        }
        Ok(runs.remove(0))
    }
}

impl BulkLoad {
    pub fn create_writer(&self) -> BulkWriter {
        self.state.unfinished_writer_count.fetch_add(1, Ordering::SeqCst);
        BulkWriter {
            state: self.state.clone(),
            buffer: WriteBatch::default(),
            pending_runs: JoinSet::new(),
            has_lost_images: false,
        }
    }

    /// Makes the load visible and durable. It is refused unless every writer's `finish_writing` has succeeded.
    pub async fn commit_load(self) -> Result<()> {
        let state = &self.state;
        let branch = &self.state.objects.branch;
        let RunPlan { start_lsn, end_lsn, .. } = state.plan;
        let writer_count = state.unfinished_writer_count.load(Ordering::SeqCst);
        if writer_count > 0 || end_lsn <= start_lsn {
            return Err(Error::invalid_input(format!(
                "cannot commit a bulk load from LSN {start_lsn} to {end_lsn} with {writer_count} unfinished writers"
            )));
        }
        let remainder = std::mem::take(&mut *state.remainder.lock());
        if !remainder.is_empty() || state.runs.lock().is_empty() {
            state.write_run(remainder).await?;
        }
        let run = state.merge_all_runs().await?;
        branch.flush_memory_layers().await?;
        branch.append_run(run, state.plan)?;
        branch.wait_for_publication().await
    }
}

impl BranchState {
    /// Advances the branch by the run of a load. All earlier changes must be flushed.
    pub(crate) fn append_run(&self, run: Arc<Run>, RunPlan { start_lsn, end_lsn, tier, .. }: RunPlan) -> Result<()> {
        let objects = run.list_cached_objects();
        let _writer = self.writer_lock.lock();
        self.update_view(|view, ledger| {
            if (view.get_flushed_lsn(), view.get_last_lsn()) != (start_lsn, start_lsn) {
                let last_lsn = view.get_last_lsn();
                return Err(Error::refused(format!("LSN went from {start_lsn} to {last_lsn} during a bulk load")));
            }
            ledger.adopt_objects(&objects);
            view.push_run(run, tier);
            view.active_layer = self.create_memory_layer(end_lsn);
            view.manifest_number += u64::from(view.runs.iter().all(|run| run.is_uploaded()));
            Ok(())
        })?;
        self.lsn_advanced.notify_waiters();
        Ok(())
    }
}

impl BulkWriter {
    /// Each key may be put once per load.
    pub async fn put_image(&mut self, key: Key, bytes: &[u8]) -> Result<()> {
        self.buffer.put_value(key, self.state.plan.end_lsn, ValueKind::Image, bytes);
        if self.state.is_full(&self.buffer) {
            self.wait_for_runs(MAX_PENDING_RUNS - 1).await?;
            let state = self.state.clone();
            let buffer = std::mem::take(&mut self.buffer);
            self.pending_runs.spawn(async move { state.write_run(buffer).await });
        }
        Ok(())
    }

    async fn wait_for_runs(&mut self, max_pending_count: usize) -> Result<()> {
        while self.pending_runs.len() > max_pending_count
            && let Some(result) = self.pending_runs.join_next().await
        {
            result.map_err(Error::internal).flatten().inspect_err(|_| self.has_lost_images = true)?;
        }
        Ok(())
    }

    /// Writers with little data share one run.
    pub async fn finish_writing(mut self) -> Result<()> {
        if self.has_lost_images {
            return Err(Error::refused("an earlier put_image of this writer failed"));
        }
        let full_buffer = {
            let mut remainder = self.state.remainder.lock();
            for (key, change) in self.buffer.iterate_changes() {
                remainder.put_value(*key, change.lsn, ValueKind::Image, change.bytes);
            }
            self.state.is_full(&remainder).then(|| std::mem::take(&mut *remainder))
        };
        if let Some(buffer) = full_buffer {
            self.state.write_run(buffer).await?;
        }
        self.wait_for_runs(0).await?;
        self.state.unfinished_writer_count.fetch_sub(1, Ordering::SeqCst);
        Ok(())
    }
}
