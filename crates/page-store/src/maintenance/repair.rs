//! Finds damaged runs, and takes the branch back to the last state before them.

use std::sync::Arc;

use branchline_types::{Error, ErrorKind, Lsn, Result};

use super::NewObjects;
use crate::Branch;
use crate::rewrite::{Job, RunCursor, Source, run_job};
use crate::run::Run;
use crate::state::BranchState;

impl Branch {
    /// Verifies all of the branch's layers in the object store. If one is damaged or missing, it discards every change
    /// from the start of that layer's run, publishes that state, and returns the LSN from which to ingest again.
    ///
    /// Stop ingest first. `first_wal_lsn` is the earliest LSN from which the branch's WAL can be ingested. If the
    /// damage is before it, the call fails with `Corruption` and discards nothing.
    pub async fn discard_corrupt_layers(&self, first_wal_lsn: Lsn) -> Result<Option<Lsn>> {
        let branch = &self.state;
        let mut verified_runs = Vec::new();
        // Compaction continues meanwhile, so each step takes the oldest unverified run of the current view.
        loop {
            let is_unverified = |run: &&Arc<Run>| !verified_runs.contains(&run.descriptor.directory);
            let Some(run) = branch.view.load().runs.iter().find(is_unverified).cloned() else { return Ok(None) };
            let input = run.clone();
            match run_job(&NewObjects::new(branch), move |job| verify_run(job, &input)).await {
                Ok(()) => verified_runs.push(run.descriptor.directory),
                Err(error) if error.kind == ErrorKind::Corruption => {
                    if let Some(lsn) = discard_from_run(branch, &run, first_wal_lsn, error)? {
                        branch.wait_for_publication().await?;
                        return Ok(Some(lsn));
                    }
                }
                Err(error) => return Err(error),
            }
        }
    }
}

fn verify_run(job: &Job, run: &Run) -> Result<()> {
    let directory = job.block_on(run.read_stored_directory(job.branch.get_storage()))?;
    let index_extents = directory.partitions.iter().map(|partition| run.get_index_extent(&directory, partition));
    let mut cursor = RunCursor::new(job, index_extents.collect(), Source::ObjectStore);
    cursor.advance_cursor()?;
    while cursor.get_key().is_some() {
        cursor.advance_cursor()?;
    }
    Ok(())
}

/// Returns `None` if `run` is no longer in the view. The discarded objects become orphans once this is published.
fn discard_from_run(branch: &BranchState, run: &Arc<Run>, first_wal_lsn: Lsn, damage: Error) -> Result<Option<Lsn>> {
    let lsn = run.descriptor.start_lsn;
    let _writer = branch.writer_lock.lock();
    branch.update_view(|view, _| {
        let Some(run_index) = view.find_run(run) else { return Ok(None) };
        if lsn == Lsn::ZERO || lsn < first_wal_lsn {
            return Err(damage.add_context(format_args!(
                "cannot rebuild branch {} in shard {} from LSN {lsn}, because its WAL starts at {first_wal_lsn}",
                branch.id, branch.shard.id
            )));
        }
        tracing::error!(branch = %branch.id, shard = %branch.shard.id, %damage, "discarding the changes after LSN {lsn}");
        view.runs.truncate(run_index);
        view.frozen_layers.clear();
        view.active_layer = branch.create_memory_layer(lsn);
        Arc::make_mut(&mut view.retention).lower_horizon(lsn);
        view.manifest_number += 1;
        Ok(Some(lsn))
    })
}
