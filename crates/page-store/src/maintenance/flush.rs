//! Writes frozen memory layers as runs. They are written in parallel, and enter the view oldest first.

use std::sync::Arc;
use std::time::Duration;

use branchline_types::{Lsn, Result};

use super::{NewObjects, retry_operation, start_task};
use crate::memory_layer::MemoryLayer;
use crate::rewrite::{JobKind, run_job, write_memory_layer};
use crate::state::BranchState;
use crate::view::View;

/// A flush is delayed while more than this many merges of the two lowest tiers are unfinished, because every run adds
/// to the cost of reads.
const MAX_PENDING_MERGES: usize = 4;
/// The floor of that backpressure: even if compaction is stuck, one memory layer is flushed per interval.
const MAX_FLUSH_DELAY: Duration = Duration::from_secs(2);
/// A timed flush that is stuck passes its permit on after this time.
const MAX_TIMED_FLUSH_WAIT: Duration = Duration::from_secs(5);

impl BranchState {
    /// Starts the flush of the active layer, unless its LSN range is empty. The caller holds `writer_lock`.
    pub(crate) fn freeze_active_layer(self: &Arc<Self>) {
        let layer = self.view.load().active_layer.clone();
        if layer.get_end_lsn() == layer.start_lsn {
            return;
        }
        self.update_view(|view, _| {
            view.frozen_layers.push(layer.clone());
            view.active_layer = self.create_memory_layer(layer.get_end_lsn());
        });
        let branch = self.clone();
        start_task(self, async move {
            retry_operation(&branch, "flush", || flush_layer(&branch, &layer)).await?;
            // Freeing a layer takes tens of milliseconds.
            branch.get_storage().runtime.spawn_blocking(move || drop(layer));
            Ok(())
        });
    }

    /// Returns the LSN up to which changes are then flushed or frozen.
    pub(crate) fn start_flush(self: &Arc<Self>) -> Lsn {
        let _writer = self.writer_lock.lock();
        self.freeze_active_layer();
        self.view.load().get_last_lsn()
    }

    /// Returns when the changes that were written before the call are in uploaded runs, which may not be published yet.
    pub(crate) async fn flush_memory_layers(self: &Arc<Self>) -> Result<()> {
        let last_lsn = self.start_flush();
        self.wait_for_view(|view| view.get_uploaded_lsn() >= last_lsn).await
    }
}

pub(super) async fn run_flush_timer(branch: Arc<BranchState>) -> Result<()> {
    loop {
        branch.wait_for_view(|view| view.get_last_lsn() > view.active_layer.start_lsn).await?;
        let start_lsn = branch.view.load().active_layer.start_lsn;
        let replacement = branch.wait_for_view(|view| view.active_layer.start_lsn != start_lsn);
        if let Ok(result) = tokio::time::timeout(branch.get_tuning().memory_layer_age, replacement).await {
            result?;
        } else {
            let _permit = branch.shard.node.timed_flush_permits.acquire().await;
            let publication = async {
                branch.flush_memory_layers().await?;
                branch.wait_for_publication().await
            };
            drop(tokio::time::timeout(MAX_TIMED_FLUSH_WAIT, publication).await);
        }
    }
}

async fn flush_layer(branch: &Arc<BranchState>, layer: &Arc<MemoryLayer>) -> Result<()> {
    let new_objects = NewObjects::new(branch);
    let mut run = None;
    let mut objects = Vec::new();
    if layer.get_byte_count() > 0 {
        let _permit = branch.shard.node.flush_permits.acquire().await;
        let input = layer.clone();
        // A rebuild does not use the spool, whose disk may be what failed.
        let kind = if branch.rebuild_scope.is_some() { JobKind::Foreground } else { JobKind::Flush };
        let output = run_job(kind, &new_objects, move |job| write_memory_layer(job, &input)).await?;
        objects = output.list_cached_objects();
        run = Some(output);
        branch.get_storage().metrics.flushes.inc();
    }
    branch.wait_for_view(|view| Arc::ptr_eq(&view.frozen_layers[0], layer)).await?;
    wait_for_compaction(branch).await;
    branch.update_view(|view, ledger| {
        view.frozen_layers.remove(0);
        if let Some(run) = run {
            view.push_run(run, 0);
        }
        view.manifest_number += u64::from(view.runs.iter().all(|run| run.is_uploaded()));
        ledger.adopt_objects(&objects);
    });
    Ok(())
}

async fn wait_for_compaction(branch: &BranchState) {
    let is_keeping_up =
        |view: &View| view.iterate_merging_levels().filter(|level| level.tier <= 2).count() <= MAX_PENDING_MERGES;
    if !is_keeping_up(&branch.view.load()) {
        branch.get_storage().metrics.compaction_waits.inc();
        drop(tokio::time::timeout(MAX_FLUSH_DELAY, branch.wait_for_view(is_keeping_up)).await);
    }
}
