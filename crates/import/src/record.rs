//! A running import, and the updates of its record.

use std::sync::Arc;
use std::time::Duration;

use branchline_cluster_client::ClusterClient;
use branchline_metadata::records::{FollowState, ImportRecord, ImportState};
use branchline_metadata::{TableCache, Transaction, Versioned};
use branchline_types::{BranchId, Error, Result, Secret};

pub const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

pub struct Import {
    pub cluster: Arc<ClusterClient>,
    pub records: TableCache<ImportRecord>,
    pub name: String,
    pub branch: BranchId,
    pub source_uri: Secret,
}

impl Import {
    pub fn is_cutover_reached(&self, state: &FollowState) -> bool {
        let cutover_lsn = self.records.get_record(&self.name).and_then(|record| Some(record.cutover.as_ref()?.lsn));
        cutover_lsn.is_some_and(|lsn| state.imported_lsn >= lsn.max(state.consistent_lsn))
    }

    /// Fails if the import was canceled, also if another one has taken its name.
    pub async fn load_record(&self) -> Result<Versioned<ImportRecord>> {
        let record = self.cluster.context.metadata.get_record::<ImportRecord>(&self.name).await?;
        record.filter(|record| record.branch == self.branch).ok_or_else(|| Error::fenced("the import was canceled"))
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

    /// The import continues while etcd is down.
    pub async fn report_progress(&self, state: ImportState) {
        if let Err(error) = self.update_state(state).await {
            tracing::warn!(%error, "cannot report the import's progress");
        }
    }
}
