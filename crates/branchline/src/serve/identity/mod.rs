//! Checks that etcd, the bucket and the data directory belong to one cluster, and that etcd has not gone back in time.
//!
//! Nodes delete what etcd does not refer to, so a service starts only after these checks. `EtcdGuard` and `ClusterBucket`
//! keep them in force while it runs.

mod adoption;
mod assignment;
mod bucket_token;
mod directory;
mod location;
mod period;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::migrations::{check_format, run_required_migrations};
use branchline_metadata::records::{BucketLocationRecord, ClusterRecord, HistoryPosition};
use branchline_metadata::store::etcd_guard::{EtcdGuard, LAST_CHANGE_KEY, ROLLBACK_MESSAGE};
use branchline_metadata::{Metadata, Revision, Transaction, retry_while_unavailable};
use branchline_metadata_backup::{Sequence, find_latest_sequence};
use branchline_objects::{Bucket, ClusterBucket};
use branchline_types::{ClusterId, Error, Result};
pub use bucket_token::{start_upload_check, store_restore_token};
pub use directory::DataDirectory;
use object_store::ObjectStore;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use self::location::LocationCheck;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Commits need no object store, so a node starts without its answer after this time.
const BUCKET_TIMEOUT: Duration = Duration::from_secs(3);
const MARKER_INTERVAL: Duration = Duration::from_secs(5);

pub struct NodeStorage<'a> {
    pub control_address: String,
    pub metadata: &'a Metadata,
    pub directory: DataDirectory,
    pub bucket: &'a Bucket,
    /// False on a gateway, which may have no access to the object store.
    pub uses_bucket: bool,
    pub bucket_location: BucketLocationRecord,
    pub is_controller: bool,
    pub is_log_server: bool,
}

pub struct Membership {
    pub cluster_id: ClusterId,
    pub bucket: ClusterBucket,
    cluster: ClusterRecord,
    /// Present on a log server. The disks of other nodes are caches.
    journal_directory: Option<DataDirectory>,
    /// `None` until etcd has been compared with the latest backup.
    backup_revision: watch::Sender<Option<Revision>>,
    /// For the checks, which run while `bucket` refuses requests.
    unverified_store: Arc<dyn ObjectStore>,
    location_check: LocationCheck,
    is_location_verified: bool,
    /// The recorded location, other than this node's, with which `follow_location` last found the bucket to agree.
    accepted_location: Option<BucketLocationRecord>,
}

fn build_rollback_error(evidence: String) -> Error {
    Error::refused(format!("{evidence}: {ROLLBACK_MESSAGE}"))
}

impl Membership {
    fn is_backup_checked(&self) -> bool {
        self.backup_revision.borrow().is_some()
    }

    /// Verifies the markers, and returns the latest backup if it is one of this etcd since its last restore.
    async fn find_comparable_backup(&self) -> Result<Option<Sequence>> {
        self.bucket.verify_markers().await?;
        let latest = find_latest_sequence(&self.unverified_store, self.cluster_id).await?;
        if latest.is_some_and(|latest| latest.restore_count > self.cluster.restore_count) {
            return Err(build_rollback_error("the object store has the backup of a restored etcd".into()));
        }
        Ok(latest.filter(|latest| latest.restore_count == self.cluster.restore_count))
    }

    /// Verifies the markers, and compares etcd with the latest backup unless that is done.
    async fn check_bucket(&self, guard: &EtcdGuard) -> Result<()> {
        if self.is_backup_checked() {
            return self.bucket.verify_markers().await;
        }
        let backup = self.find_comparable_backup().await?;
        // The guard marks an etcd that has not reached the revision.
        guard.require_backup_revision(backup.map_or(0, |backup| backup.revision));
        self.accept_backup(backup).await
    }

    async fn accept_backup(&self, backup: Option<Sequence>) -> Result<()> {
        let backup = backup.unwrap_or_default();
        period::check_backup(&self.location_check.metadata, backup).await?;
        self.backup_revision.send_replace(Some(backup.revision));
        Ok(())
    }

    /// Call it after `check_bucket` has passed.
    async fn check_location(&mut self) -> Result<()> {
        if self.is_location_verified {
            return self.follow_location().await;
        }
        let result = self.location_check.verify_location(&self.unverified_store, &self.cluster).await;
        // A failed request to etcd does not close a bucket that is in use.
        if result.is_ok() || self.bucket.is_refused() {
            self.bucket.set_refusal(result.clone().err());
        }
        self.is_location_verified = result.is_ok();
        result?;
        self.journal_directory
            .iter()
            .try_for_each(|directory| directory.record_verified_location(&self.location_check.location))
    }

    /// Closes the bucket if a controller that started after this node has moved the cluster to a copy of it.
    async fn follow_location(&mut self) -> Result<()> {
        let recorded = self.location_check.find_other_location().await?;
        if let Some(recorded) = recorded.as_ref().filter(|_| recorded != self.accepted_location)
            && let Some(refusal) =
                self.location_check.find_refusal(recorded, &self.unverified_store, &self.cluster).await?
        {
            self.bucket.set_refusal(Some(refusal.clone()));
            self.is_location_verified = false;
            return Err(refusal);
        }
        self.accepted_location = recorded;
        Ok(())
    }

    /// Returns only if a check that the object store did not answer at the start fails later.
    pub async fn monitor_bucket(mut self, guard: &EtcdGuard) -> Result<Infallible> {
        loop {
            let is_start_checked = self.is_backup_checked();
            sleep(if is_start_checked && self.is_location_verified { MARKER_INTERVAL } else { RETRY_INTERVAL * 4 })
                .await;
            match self.check_bucket(guard).await {
                Ok(()) => {
                    if let Err(error) = self.check_location().await {
                        tracing::warn!(%error, "cannot verify the bucket's location");
                    }
                }
                Err(error) if !is_start_checked && !error.is_retryable() => return Err(error),
                Err(error) => tracing::warn!(%error, "cannot verify the bucket"),
            }
        }
    }
}

impl NodeStorage<'_> {
    /// Nothing else ties a gateway with an empty directory to a cluster. It needs no access to the object store, so only
    /// a valid marker of another cluster refuses it.
    async fn check_new_gateway(&self, cluster_id: ClusterId) -> Result<()> {
        if !self.uses_bucket
            && self.directory.cluster_id.is_none()
            && let Ok(Ok(Some(bucket_id))) = timeout(BUCKET_TIMEOUT, self.bucket.read_cluster_id()).await
            && bucket_id != cluster_id
        {
            return Err(Error::refused(format!(
                "the bucket belongs to cluster {bucket_id}, but etcd holds cluster {cluster_id}; correct the \
                 configuration file"
            )));
        }
        Ok(())
    }

    /// Returns the cluster, and the position of this start in etcd's history.
    async fn check_storage(&self) -> Result<(Membership, HistoryPosition)> {
        check_format(self.metadata).await?;
        let (cluster, cluster_id) = assignment::ensure_cluster_id(self).await?;
        self.check_new_gateway(cluster_id).await?;
        adoption::check_unmarked_journal(self).await?;
        self.directory.check_restored_cluster(&cluster, &self.bucket_location, self.is_log_server)?;
        if cluster.is_rolled_back {
            return Err(Error::refused(ROLLBACK_MESSAGE));
        }
        let bucket = self.bucket.require_cluster(cluster_id);
        let location = self.bucket_location.clone();
        let check = LocationCheck { metadata: self.metadata.clone(), location, is_controller: self.is_controller };
        bucket.set_refusal(
            check.find_other_location().await?.map(|recorded| {
                Error::unavailable(format!("{} is not yet known to be {recorded}", self.bucket_location))
            }),
        );
        let membership = Membership {
            cluster_id,
            bucket,
            cluster: cluster.value,
            journal_directory: self.is_log_server.then(|| self.directory.clone()),
            backup_revision: watch::Sender::new(None),
            unverified_store: self.bucket.get_unverified_store(),
            location_check: check,
            is_location_verified: false,
            accepted_location: None,
        };
        let mut backup = None;
        if self.uses_bucket {
            let search = timeout(BUCKET_TIMEOUT, membership.find_comparable_backup());
            match search.await.map_err(Error::unavailable).flatten() {
                Err(error) if error.is_retryable() => tracing::warn!(%error, "starting without the object store"),
                result => backup = Some(result?),
            }
        }
        let position = self.directory.position.as_ref();
        if position.is_some_and(|position| position.restore_count > cluster.restore_count) {
            return Err(build_rollback_error("this node has used an etcd that was restored later".into()));
        }
        let position = position.filter(|position| position.is_in_history_of(&cluster));
        let backup_revision = backup.flatten().map(|backup| backup.revision);
        let known_revision = position.map(|position| position.revision).max(backup_revision).unwrap_or(0);
        // It is read last, so that it cannot be older in a healthy cluster.
        let revision = self.metadata.get_store().get_entry(LAST_CHANGE_KEY).await?.map_or(0, |entry| entry.revision);
        if revision < known_revision {
            // The write repeats the comparison, so that one wrong read cannot mark a current etcd.
            let mark = Transaction::new()
                .require_unchanged(&cluster)
                .require_last_change(revision)
                .put_record(&ClusterRecord { is_rolled_back: true, ..cluster.value });
            if self.metadata.commit_transaction(mark).await?.is_none() {
                return Err(Error::unavailable("etcd has changed during the check of its revision"));
            }
            return Err(build_rollback_error(format!(
                "etcd is at revision {revision}, but this node or the metadata backup has seen revision {known_revision}"
            )));
        }
        if let Some(backup) = backup {
            membership.accept_backup(backup).await?;
        }
        let known_position =
            position.map(|position| HistoryPosition { period: position.period, revision: position.revision });
        Ok((membership, period::begin_period(self.metadata, &cluster, known_position).await?))
    }

    /// Waits until the checks pass or fail. Afterwards `guard` admits only this cluster's etcd.
    pub async fn join_cluster(self, guard: &EtcdGuard) -> Result<Membership> {
        let (mut membership, position) = retry_while_unavailable(|| self.check_storage()).await?;
        self.directory.write_cluster_id(membership.cluster_id)?;
        guard.require_cluster(membership.cluster, position);
        retry_while_unavailable(|| run_required_migrations(self.metadata)).await?;
        let confirmations = if self.is_log_server { Some(self.metadata.watch_table().await?) } else { None };
        tokio::spawn(self.directory.record_positions(membership.cluster, guard.subscribe_position(), confirmations));
        if membership.is_backup_checked() {
            // `monitor_bucket` repeats it after a failure, and logs the error.
            timeout(BUCKET_TIMEOUT, membership.check_location()).await.ok();
        }
        Ok(membership)
    }
}
