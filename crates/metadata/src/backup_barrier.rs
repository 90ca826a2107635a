//! Orders deletions after the metadata backup.
//!
//! A lost etcd is rebuilt from its latest backup, which lags. So data that etcd no longer refers to may be deleted only
//! once that backup no longer does either. See journal/deletion-barrier.md.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use branchline_types::{Error, Result};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::records::{BackupConfirmationRecord, BackupRequestRecord, ClusterRecord};
use crate::{Metadata, Transaction};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(20);

/// Lets the concurrent callers of one process share a request.
#[derive(Default)]
pub(crate) struct BackupBarrier {
    started_request_count: AtomicU64,
    /// The number of the last confirmed request, counted from 1. It is locked while a request is in progress.
    confirmed_number: Mutex<u64>,
}

impl Metadata {
    /// Returns once the latest backup includes every transaction that was committed before the call.
    pub async fn wait_for_backup(&self) -> Result<()> {
        let barrier = &self.backup_barrier;
        // A request that is already in progress may precede the caller's transaction.
        let earlier_request_count = barrier.started_request_count.load(Ordering::SeqCst);
        let mut confirmed_number = barrier.confirmed_number.lock().await;
        if *confirmed_number <= earlier_request_count {
            let number = barrier.started_request_count.fetch_add(1, Ordering::SeqCst) + 1;
            self.request_backup().await?;
            *confirmed_number = number;
        }
        Ok(())
    }

    async fn request_backup(&self) -> Result<()> {
        let request = Transaction::new().require_present::<ClusterRecord>(&()).put_record(&BackupRequestRecord {});
        let revision = self.commit_transaction(request).await?;
        let revision = revision.ok_or_else(|| Error::unavailable("etcd holds no cluster, so it has no backup"))?;
        let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
        while Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
            let confirmation = self.get_record::<BackupConfirmationRecord>(&()).await?;
            if confirmation.is_some_and(|confirmation| confirmation.included_revision >= revision) {
                return Ok(());
            }
        }
        Err(Error::unavailable(format!(
            "no metadata backup of revision {revision} reached the object store within {CONFIRMATION_TIMEOUT:?}"
        )))
    }
}
