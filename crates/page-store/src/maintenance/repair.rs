//! Finds damaged runs, and takes the branch back to the last state before them.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use branchline_types::{Error, ErrorKind, Lsn, Result};

use super::NewObjects;
use crate::Branch;
use crate::rewrite::{Job, JobKind, RunCursor, Source, run_job};
use crate::run::Run;

/// A run with an object that is missing or fails verification.
pub struct Damage {
    run: Arc<Run>,
    pub error: Error,
}

impl Damage {
    /// Returns the LSN from which a rebuild needs the WAL.
    pub fn get_start_lsn(&self) -> Lsn {
        self.run.descriptor.start_lsn
    }
}

impl Branch {
    async fn find_run_damage(&self, run: Arc<Run>) -> Result<Option<Damage>> {
        let branch = &self.state;
        let input = run.clone();
        let result = run_job(JobKind::Foreground, &NewObjects::new(branch), move |job| verify_run(job, &input)).await;
        match branch.shard.confirm_corruption(branch.id, result).await {
            Err(error) if error.kind == ErrorKind::Corruption => Ok(Some(Damage { run, error })),
            result => result.map(|()| None),
        }
    }

    /// Reads the damaged run again, and returns `None` if it is intact now.
    pub async fn confirm_damage(&self, damage: Damage) -> Result<Option<Damage>> {
        self.find_run_damage(damage.run).await
    }

    /// Reads all of the branch's own layers from the object store, and returns the oldest damage. Ingest can continue.
    pub async fn find_damage(&self) -> Result<Option<Damage>> {
        let branch = &self.state;
        let mut verified_lsn = Lsn::ZERO;
        let end_lsn = branch.view.load().get_flushed_lsn();
        // Compaction continues meanwhile, so each step takes the oldest unverified run of the current view.
        while verified_lsn < end_lsn {
            let is_unverified = |run: &&Arc<Run>| run.descriptor.end_lsn > verified_lsn;
            let Some(run) = branch.view.load().runs.iter().find(is_unverified).cloned() else { break };
            verified_lsn = run.descriptor.end_lsn;
            if let Some(damage) = self.find_run_damage(run).await? {
                return Ok(Some(damage));
            }
        }
        Ok(None)
    }

    /// Discards every change from the start of the damaged run, publishes that state, and returns the LSN from which to
    /// ingest again. Returns `None` if a merge has replaced the run since; call `find_damage` again then.
    ///
    /// Stop ingest first. `first_wal_lsn` is the earliest LSN from which the branch's WAL can be ingested. If the run
    /// starts before it, the call fails with `Corruption` and discards nothing.
    pub async fn discard_damage(&self, damage: Damage, first_wal_lsn: Lsn) -> Result<Option<Lsn>> {
        let (branch, Damage { run, error }) = (&self.state, damage);
        let lsn = run.descriptor.start_lsn;
        if lsn == Lsn::ZERO || lsn < first_wal_lsn {
            return Err(error.add_context(format_args!(
                "cannot rebuild branch {} in shard {} from LSN {lsn}, because its WAL starts at {first_wal_lsn}",
                branch.id, branch.shard.id
            )));
        }
        let is_discarded = {
            let _writer = branch.writer_lock.lock();
            // The discarded objects become orphans once this view is published.
            branch.update_view(|view, _| {
                let Some(run_index) = view.find_run(&run) else { return false };
                view.runs.truncate(run_index);
                view.frozen_layers.clear();
                view.active_layer = branch.create_memory_layer(lsn);
                Arc::make_mut(&mut view.retention).lower_horizon(lsn);
                view.manifest_number += 1;
                view.cache_id = branch.shard.node.allocate_cache_id();
                true
            })
        };
        if !is_discarded {
            return Ok(None);
        }
        branch.shard.rewind_count.fetch_add(1, Ordering::AcqRel);
        tracing::error!(branch = %branch.id, shard = %branch.shard.id, %error, "discarded the changes after LSN {lsn}");
        branch.wait_for_publication().await.map(|()| Some(lsn))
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
