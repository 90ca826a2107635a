//! Rebuilding damaged layers from the last good state and the log.
//!
//! The page store reports each damaged object that a read or a background job finds. That starts a verification of its
//! branch, and any other `Corruption` error one of the lineage. Ingest and reads continue meanwhile, and a `RepairRecord`
//! keeps the WAL. If a layer is damaged, the branch is rewound to before it and ingested again. Until then, the reads
//! that need the layer fail; afterwards they wait for ingest.
//!
//! A rewind also discards the intact layers after the damaged one, so it has three preconditions: all the WAL that
//! replaces them was read, the damage persisted meanwhile, and the rewound manifest is published in a transaction that
//! conflicts with the deletion of that WAL (`pins::require_wal_from`).

use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::{ArchiveRecord, LogRecord, RepairRecord};
use branchline_types::{BranchId, Error, ErrorKind, Lsn, Result, ResultExt};
use tokio::sync::Notify;

use crate::shard::{AttachedShard, ShardRole};

/// A verification that repairs nothing is not repeated sooner, because it reads every layer. The error then has another
/// cause, such as a record that redo rejects, or the WAL for a rebuild is gone. A new report of a damaged object in an
/// intact branch waits only for a delay that grows to this.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(600);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
const CONFIRMATION_DELAY: Duration = Duration::from_secs(1);

impl AttachedShard {
    /// Call it with every error that an operation on `branch` returns. It never waits.
    pub fn inspect_error(self: &Arc<Self>, branch: BranchId, error: &Error) {
        let Some(branch) = self.get_open_branch(branch).filter(|_| error.kind == ErrorKind::Corruption) else { return };
        if self.role == ShardRole::Replica {
            return self.manifest_change.notify_one();
        }
        for id in branch.ancestry.iter().map(|fork| fork.branch).chain([branch.id]) {
            self.request_verification(id, false);
        }
    }

    /// Continues the repairs of earlier owners, and then serves the page store's reports.
    pub async fn receive_damage_reports(self: Arc<Self>) {
        let repairs = loop {
            match self.node.context.metadata.list_records::<RepairRecord>(&self.registry.database).await {
                Ok(repairs) => break repairs,
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
        };
        for repair in repairs.iter().filter(|repair| repair.is_pending_in(self.get_record())) {
            self.request_verification(repair.branch, true);
        }
        loop {
            self.request_verification(self.store.receive_damage_report().await, true);
        }
    }

    /// Without `has_damaged_object`, a recent verification of the branch suffices.
    pub fn request_verification(self: &Arc<Self>, branch: BranchId, has_damaged_object: bool) {
        match self.verified_branches.lock().entry(branch) {
            Entry::Occupied(entry) if has_damaged_object => entry.get().notify_one(),
            Entry::Occupied(_) => {}
            Entry::Vacant(entry) => {
                let verifications = self.clone().run_verifications(branch, entry.insert(Arc::default()).clone());
                tokio::spawn(self.lifetime.clone().run_until_cancelled_owned(verifications));
            }
        }
    }

    async fn run_verifications(self: Arc<Self>, branch: BranchId, damage_report: Arc<Notify>) {
        let mut delay = RETRY_DELAY;
        loop {
            match self.repair_with_retained_wal(branch).await {
                Ok(true) => break,
                Ok(false) => {
                    tokio::time::sleep(delay).await;
                    if tokio::time::timeout(VERIFICATION_INTERVAL - delay, damage_report.notified()).await.is_err() {
                        break;
                    }
                }
                Err(_) if self.node.is_branch_purged(branch).await => break,
                Err(error) => {
                    self.node.metrics.failed_repairs.inc();
                    tracing::error!(%branch, shard = %self.get_record().id, %error, "damaged layers were not rebuilt");
                    if !error.is_retryable() {
                        tokio::time::sleep(VERIFICATION_INTERVAL).await;
                        break;
                    }
                    tokio::time::sleep(delay.min(MAX_RETRY_DELAY)).await;
                }
            }
            delay = VERIFICATION_INTERVAL.min(delay * 2);
        }
        self.verified_branches.lock().remove(&branch);
    }

    /// The `RepairRecord` stays after a retryable error.
    async fn repair_with_retained_wal(self: &Arc<Self>, branch: BranchId) -> Result<bool> {
        self.registry.record_repair(branch, true).await?;
        let result = self.repair_branch(branch).await;
        if !result.as_ref().is_err_and(Error::is_retryable) {
            while let Err(error) = self.registry.record_repair(branch, false).await {
                if !error.is_retryable() {
                    return Err(error);
                }
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
        result
    }

    /// Succeeds if the log can deliver all of `range`.
    async fn verify_wal(&self, branch: BranchId, range: Range<Lsn>) -> Result<()> {
        let mut subscription = self.node.log.subscribe_wal(branch, range.start);
        let mut lsn = range.start;
        while lsn < range.end {
            lsn = subscription.receive_batch().await?.get_end_lsn();
        }
        Ok(())
    }

    /// Returns true if the branch was rewound.
    async fn repair_branch(self: &Arc<Self>, id: BranchId) -> Result<bool> {
        let branch = self.open_branch(id).await?;
        let metadata = &self.node.context.metadata;
        while let Some(damage) = branch.store.find_damage().await? {
            let log = metadata.get_required::<LogRecord>(&id).await?;
            let archive = metadata.get_record::<ArchiveRecord>(&id).await?;
            let first_wal_lsn = archive.map_or(log.start.lsn, |archive| archive.deleted_below.max(log.start.lsn));
            if damage.get_start_lsn() >= first_wal_lsn {
                let wal_range = damage.get_start_lsn()..branch.store.get_last_lsn();
                self.verify_wal(id, wal_range).await.add_context(|| &damage.error)?;
            }
            tokio::time::sleep(CONFIRMATION_DELAY).await;
            let Some(damage) = branch.store.confirm_damage(damage).await? else { continue };
            // The lock is requested before the holder is stopped, so that no other task can take it in between.
            let (writer_guard, ()) =
                tokio::join!(biased; branch.writer_lock.lock(), async { self.ingest.stop_task(id) });
            let rewound_lsn = branch.store.discard_damage(damage, first_wal_lsn).await;
            drop(writer_guard);
            // A task that started meanwhile may have seen the old last LSN, and found nothing to do.
            self.ingest.stop_task(id);
            self.ensure_ingest(&log);
            if rewound_lsn?.is_some() {
                self.node.metrics.rewound_branches.inc();
                return Ok(true);
            }
        }
        Ok(false)
    }
}
