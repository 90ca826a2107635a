//! Writes frozen memory layers as runs, oldest first.

use std::sync::Arc;

use branchline_types::Result;

use super::{NewObjects, retry_operation};
use crate::memory_layer::MemoryLayer;
use crate::rewrite::{run_job, write_memory_layer};
use crate::state::BranchState;

pub(super) async fn run_flushes(branch: Arc<BranchState>) -> Result<()> {
    loop {
        branch.wait_for_view(|view| view.get_last_lsn() > view.get_flushed_lsn()).await?;
        let frozen = branch.wait_for_view(|view| !view.frozen_layers.is_empty());
        match tokio::time::timeout(branch.get_tuning().memory_layer_age, frozen).await {
            Ok(result) => result?,
            Err(_) => branch.freeze_active_layer(),
        }
        let Some(layer) = branch.view.load().frozen_layers.first().cloned() else { continue };
        retry_operation(&branch, "flush", || flush_layer(&branch, &layer)).await?;
        // Freeing a layer takes tens of milliseconds.
        branch.get_storage().runtime.spawn_blocking(move || drop(layer));
    }
}

async fn flush_layer(branch: &Arc<BranchState>, layer: &Arc<MemoryLayer>) -> Result<()> {
    let new_objects = NewObjects::new(branch);
    let (mut run, mut objects) = (None, Vec::new());
    if layer.get_byte_count() > 0 {
        let _permit = branch.shard.node.flush_permits.acquire().await;
        let input = layer.clone();
        let output = run_job(&new_objects, move |job| write_memory_layer(job, &input)).await?;
        objects = output.list_objects(branch.get_storage()).await?;
        run = Some(output);
        branch.get_storage().metrics.flushes.inc();
    }
    branch.update_view(|view, ledger| {
        // A repair may have discarded the layer.
        if view.frozen_layers.first().is_some_and(|first| Arc::ptr_eq(first, layer)) {
            view.frozen_layers.remove(0);
            view.runs.extend(run);
            view.manifest_number += 1;
            ledger.adopt_objects(&objects);
        }
    });
    Ok(())
}
