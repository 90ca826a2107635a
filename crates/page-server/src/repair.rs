//! Rebuilding damaged layers from the last good state and the log.
//!
//! A `Corruption` error starts a verification of the branch's lineage, during which ingest and reads continue. If a
//! layer is damaged, the branch is rewound to before it and ingested again. Until then, the reads that need the layer
//! fail; afterwards they wait for ingest.
//!
//! A rewind also discards the intact layers after the damaged one, so it has three preconditions: all the WAL that
//! replaces them was read, the damage persisted meanwhile, and the rewound manifest is published in a transaction that
//! conflicts with the deletion of that WAL (`pins::require_wal_from`).

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::{ArchiveRecord, LogRecord};
use branchline_types::{BranchId, Error, ErrorKind, Lsn, Result, ResultExt};

use crate::shard::{AttachedShard, ShardRole};

/// A verification that repairs nothing is not repeated sooner, because it reads every layer. The error then has another
/// cause, such as a record that redo rejects, or the WAL for a rebuild is gone.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(600);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const CONFIRMATION_DELAY: Duration = Duration::from_secs(1);

impl AttachedShard {
    /// Call it with every error that an operation on `branch` returns. It never waits.
    pub fn inspect_error(self: &Arc<Self>, branch: BranchId, error: &Error) {
        let Some(branch) = self.get_open_branch(branch).filter(|_| error.kind == ErrorKind::Corruption) else { return };
        if self.role == ShardRole::Replica {
            return self.manifest_change.notify_one();
        }
        for id in branch.ancestry.iter().map(|fork| fork.branch).chain([branch.id]) {
            if self.verified_branches.lock().insert(id) {
                tokio::spawn(self.lifetime.clone().run_until_cancelled_owned(self.clone().run_verification(id)));
            }
        }
    }

    async fn run_verification(self: Arc<Self>, branch: BranchId) {
        let delay = match self.repair_branch(branch).await {
            Ok(true) => Duration::ZERO,
            Ok(false) => VERIFICATION_INTERVAL,
            Err(_) if self.node.is_branch_purged(branch).await => Duration::ZERO,
            Err(error) => {
                self.node.metrics.failed_repairs.inc();
                tracing::error!(%branch, shard = %self.get_record().id, %error, "damaged layers were not rebuilt");
                if error.is_retryable() { RETRY_DELAY } else { VERIFICATION_INTERVAL }
            }
        };
        tokio::time::sleep(delay).await;
        self.verified_branches.lock().remove(&branch);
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
