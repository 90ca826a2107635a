//! Loads any number of ascending keys at one LSN, in bounded memory. Like a flush, and unlike `bulk_load`, it writes one run that
//! can go to the spool, so it does not depend on the object store.

use std::sync::Arc;

use branchline_types::{Error, Lsn, Result};
use futures::{Stream, TryStreamExt};
use tokio::sync::mpsc;

use crate::maintenance::NewObjects;
use crate::rewrite::{Job, JobKind, RunPlan, RunWriter, run_job};
use crate::run::Run;
use crate::{Branch, WriteBatch};

/// `None` follows the last batch, so an input that has failed gives no run.
fn write_run(job: &Job, plan: RunPlan, mut batches: mpsc::Receiver<Option<WriteBatch>>) -> Result<Arc<Run>> {
    let (mut writer, mut deletions) = (RunWriter::new(job, plan), Vec::new());
    let mut receive_batch = async || batches.recv().await.ok_or_else(|| Error::unavailable("the load was canceled"));
    while let Some(mut batch) = job.block_on(receive_batch())? {
        batch.validate_changes(plan.start_lsn, plan.end_lsn)?;
        batch.sort_by_key();
        batch.iterate_changes().try_for_each(|(key, change)| writer.push_change(key, change))?;
        deletions.extend_from_slice(batch.get_deletions());
    }
    writer.finish_run(deletions.into_iter().collect())
}

impl Branch {
    /// Adds every change in `(get_last_lsn(), lsn]` atomically. The keys of each batch must follow those of the earlier ones.
    /// `byte_count` is an estimate of their size. Call no `write_batch` meanwhile.
    pub async fn load_sorted_batches(
        &self,
        lsn: Lsn,
        byte_count: u64,
        batches: impl Stream<Item = Result<WriteBatch>>,
    ) -> Result<()> {
        let (branch, start_lsn) = (&self.state, self.get_last_lsn());
        let (objects, plan) = (NewObjects::new(branch), RunPlan::new(start_lsn, lsn, 0, byte_count));
        // A rebuild does not use the spool, whose disk may be what failed.
        let kind = if branch.rebuild_scope.is_some() { JobKind::Foreground } else { JobKind::SortedLoad };
        let (sender, receiver) = mpsc::channel(1);
        // A send fails only after the job, whose error is the result.
        let send_batches = async {
            let mut batches = std::pin::pin!(batches);
            while let Some(batch) = batches.try_next().await? {
                drop(sender.send(Some(batch)).await);
            }
            drop(sender.send(None).await);
            Ok(())
        };
        let (run, ()) =
            tokio::try_join!(run_job(kind, &objects, move |job| write_run(job, plan, receiver)), send_batches)?;
        branch.start_flush();
        branch.wait_for_view(|view| view.frozen_layers.is_empty()).await?;
        branch.append_run(run, plan)
    }
}
