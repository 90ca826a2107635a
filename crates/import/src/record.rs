//! A running import, and the updates of its record.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use branchline_cluster_client::ClusterClient;
use branchline_metadata::records::{CopyCheckpoint, CopyProgress, FollowState, ImportRecord, ImportState};
use branchline_metadata::{TableCache, Transaction, Versioned};
use branchline_types::{BranchId, Error, Lsn, Result, Secret};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

pub const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

pub struct Import {
    pub cluster: Arc<ClusterClient>,
    pub records: TableCache<ImportRecord>,
    pub name: String,
    pub branch: BranchId,
    pub source_uri: Secret,
    pub checkpoint_interval: Duration,
    /// The copy sets this field and the next. Only the follower writes the record's state, and includes them.
    pub copy_progress: Mutex<CopyProgress>,
    pub consistent_lsn: OnceLock<Lsn>,
    /// Runs `wait_for_possible_restart` since the source's last shutdown checkpoint.
    pub shutdown_monitor: Mutex<Option<AbortOnDropHandle<()>>>,
}

impl Import {
    pub fn may_source_have_restarted(&self) -> bool {
        self.shutdown_monitor.lock().as_ref().is_none_or(|monitor| monitor.is_finished())
    }

    pub fn is_cutover_reached(&self, state: &FollowState) -> bool {
        let cutover_lsn = self.records.get_record(&self.name).and_then(|record| Some(record.cutover.as_ref()?.lsn));
        cutover_lsn.is_some_and(|lsn| state.imported_lsn >= lsn) && state.is_consistent_at(state.imported_lsn)
    }

    /// Fails if the import was canceled or has moved to another agent, also if another one has taken its name.
    pub async fn load_record(&self) -> Result<Versioned<ImportRecord>> {
        let record = self.cluster.context.metadata.get_record::<ImportRecord>(&self.name).await?;
        record
            .filter(|record| record.branch == self.branch && record.node == self.cluster.context.name)
            .ok_or_else(|| Error::fenced("the import was canceled or moved"))
    }

    pub async fn update_record(&self, change: impl Fn(&mut ImportRecord)) -> Result<()> {
        loop {
            let current = self.load_record().await?;
            let mut record = current.value.clone();
            change(&mut record);
            let transaction = Transaction::new().require_unchanged(&current).put_record(&record);
            if current.value == record || self.cluster.context.metadata.commit_transaction(transaction).await?.is_some()
            {
                return Ok(());
            }
        }
    }

    pub async fn update_state(&self, state: ImportState) -> Result<()> {
        self.update_record(|record| record.state = state.clone()).await
    }

    /// Fails once the source may have changed a page during the copy without logging its image. Redo would apply such a
    /// change to a page that can have it already.
    pub async fn update_checkpoint(&self, change: impl Fn(&mut CopyCheckpoint)) -> Result<()> {
        self.update_record(|record| change(&mut record.copy)).await?;
        let checkpoint = self.load_record().await?.copy;
        if checkpoint.has_lost_backup_mode && checkpoint.lacks_full_page_writes {
            return Err(Error::refused(
                "the copy was interrupted, and cannot continue because the source has had full_page_writes=off",
            ));
        }
        if checkpoint.has_run_without_checkpoint {
            return Err(Error::refused(
                "the source restarted twice during the copy with no checkpoint in between, so its WAL cannot rule out \
                 full_page_writes=off; repeat the import",
            ));
        }
        Ok(())
    }

    /// Adds the progress of the copy to `state`, and reports it.
    pub async fn report_follow_state(&self, state: &mut FollowState) {
        if state.consistent_lsn.is_none() {
            state.consistent_lsn = self.consistent_lsn.get().copied();
            state.copy_progress = self.copy_progress.lock().clone();
        }
        self.report_progress(ImportState::Following(state.clone())).await;
    }

    /// The import continues while etcd is down.
    pub async fn report_progress(&self, state: ImportState) {
        if let Err(error) = self.update_state(state).await {
            tracing::warn!(%error, "cannot report the import's progress");
        }
    }
}
