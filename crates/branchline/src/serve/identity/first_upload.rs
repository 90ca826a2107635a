//! Checks the bucket again before etcd can refer to the first layer or WAL that a process has stored.
//!
//! A starting node trusts the recorded location. But a controller may be about to move the cluster to a copy, and this
//! host may reach a copy at the recorded address.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use branchline_metadata::Transaction;
use branchline_metadata::records::{BucketLocationRecord, ClusterRecord, FirstUploadRecord};
use branchline_objects::UploadCheck;
use branchline_types::{Error, Result};
use object_store::ObjectStore;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::location::{BACKUP_TIMEOUT, LocationCheck};

const CHECK_TIMEOUT: Duration = BACKUP_TIMEOUT.saturating_mul(2);
const DATABASES_PREFIX: &str = "databases/";

#[derive(Clone)]
enum CheckState {
    Pending,
    /// Every upload repeats the check. The failed write probes report the node's fault.
    Refused(Error),
    /// etcd has this process's `FirstUploadRecord`. The state is final.
    Recorded,
}

pub struct FirstUploadCheck {
    location_check: LocationCheck,
    cluster: ClusterRecord,
    unverified_store: Arc<dyn ObjectStore>,
    state: Mutex<CheckState>,
}

impl FirstUploadCheck {
    pub fn new(location_check: LocationCheck, cluster: ClusterRecord, unverified_store: Arc<dyn ObjectStore>) -> Self {
        Self { location_check, cluster, unverified_store, state: Mutex::new(CheckState::Pending) }
    }

    async fn find_refusal(&self, recorded: Option<&BucketLocationRecord>) -> Result<Option<Error>> {
        let Self { location_check, cluster, unverified_store, state } = self;
        if let Some(recorded) = recorded.filter(|recorded| **recorded != location_check.location) {
            return location_check.find_refusal(recorded, unverified_store, cluster).await;
        }
        // Only a new backup is evidence, because the earlier ones can have been lost.
        let has_evidence = location_check.request_backup().await || matches!(*state.lock(), CheckState::Refused(_));
        if !has_evidence || location_check.has_confirmed_backup(unverified_store, cluster).await? {
            return Ok(None);
        }
        Ok(Some(Error::unavailable(format!(
            "{} lacks the latest metadata backup, so this host or a controller's reaches a copy at that address",
            location_check.location
        ))))
    }

    async fn run_check(&self, path: &Path) -> Result<CheckState> {
        let metadata = &self.location_check.metadata;
        loop {
            let recorded = metadata.get_record::<BucketLocationRecord>(&()).await?;
            if let Some(refusal) = self.find_refusal(recorded.as_deref()).await? {
                return Ok(CheckState::Refused(refusal));
            }
            if !is_database_object(path) {
                return Ok(CheckState::Pending);
            }
            // A move has the converse condition, so either it sees this record or this check sees the move.
            let upload = FirstUploadRecord { path: path.to_string(), restore_count: self.cluster.restore_count };
            let transaction = Transaction::new().require_current(&(), recorded.as_ref()).put_record(&upload);
            if metadata.commit_transaction(transaction).await?.is_some() {
                return Ok(CheckState::Recorded);
            }
        }
    }
}

fn is_database_object(path: &Path) -> bool {
    path.as_ref().starts_with(DATABASES_PREFIX)
}

#[async_trait]
impl UploadCheck for FirstUploadCheck {
    async fn check_upload(&self, path: &Path) -> Result<()> {
        match *self.state.lock() {
            CheckState::Recorded => return Ok(()),
            CheckState::Pending if !is_database_object(path) => return Ok(()),
            CheckState::Pending | CheckState::Refused(_) => {}
        }
        let result = timeout(CHECK_TIMEOUT, self.run_check(path)).await.map_err(Error::unavailable).flatten();
        let mut state = self.state.lock();
        match result {
            _ if matches!(*state, CheckState::Recorded) => {}
            Ok(next_state) => *state = next_state,
            // Uploads must not depend on etcd, so the previous state applies, and the next upload repeats the check.
            Err(error) => tracing::warn!(%error, %path, "cannot verify the bucket after an upload"),
        }
        match &*state {
            CheckState::Refused(refusal) => Err(refusal.clone()),
            CheckState::Pending | CheckState::Recorded => Ok(()),
        }
    }
}
