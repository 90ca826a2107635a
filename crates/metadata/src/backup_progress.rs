//! Tells whether the metadata backup has a record, without a request to etcd.
//!
//! The loss of etcd would lose the commits of a branch that the backup lacks. So clients can write to a branch only once
//! the backup has its name record, which uploaders confirm unrequested.

use std::time::Duration;

use branchline_types::{Error, Result};
use tokio::time::timeout;

use crate::records::{BackupConfirmationRecord, ClusterRecord};
use crate::{Metadata, Revision, TableCache, retry_while_unavailable};

pub struct BackupProgress {
    /// Earlier records come from a backup, or from a release that confirmed none.
    initial_revision: Revision,
    confirmations: TableCache<BackupConfirmationRecord>,
}

impl BackupProgress {
    pub async fn start(metadata: &Metadata) -> Result<Self> {
        // Only a store without a cluster, as in tests, has no backup to wait for.
        let cluster = retry_while_unavailable(|| metadata.get_record::<ClusterRecord>(&())).await?;
        let initial_revision = cluster.map_or(Revision::MAX, |cluster| cluster.revision);
        Ok(Self { initial_revision, confirmations: metadata.watch_table().await? })
    }

    pub fn includes_revision(&self, revision: Revision) -> bool {
        let confirmation = self.confirmations.get_record(&());
        revision <= self.initial_revision.max(confirmation.map_or(0, |confirmation| confirmation.included_revision))
    }

    /// `revision` is that of a `BranchNameRecord` or a `DatabaseNameRecord`.
    pub async fn wait_for_revision(&self, revision: Revision, max_wait: Duration) -> Result<()> {
        let confirmation = self.confirmations.wait_until(|_| self.includes_revision(revision).then_some(()));
        timeout(max_wait, confirmation).await.map_err(|_| {
            Error::unavailable(format!(
                "the metadata backup in the object store still lacks it after {max_wait:?}, so its commits could be lost"
            ))
        })
    }
}
