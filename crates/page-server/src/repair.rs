//! Repairing damaged layers while the shard keeps ingesting and serving.
//!
//! The page store reports each damaged object that a read or a background job finds. The repair uploads an intact
//! copy, or else rebuilds the object's keys from the log. Until then, only the reads that need the object fail. A
//! `RepairRecord` keeps the WAL and the horizon meanwhile, and makes the next owner continue.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::placement::list_page_servers;
use branchline_metadata::records::{ArchiveRecord, LogRecord, RepairRecord};
use branchline_page_store::{Branch, Damage, DamagedObjects};
use branchline_postgres_format::SegmentSize;
use branchline_rpc::define_call;
use branchline_types::{BranchId, Error, ErrorKind, Key, Lsn, Result, ResultExt};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::attachment::Attachments;
use crate::ingest::Ingester;
use crate::keys::is_page_key;
use crate::shard::{AttachedShard, OpenBranch, ShardRole};

/// A branch's repair task ends after this time without a report. The next one reads all layers again.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
const SECONDARY_TIMEOUT: Duration = Duration::from_secs(10);

/// Uploads another server's damaged layers from this server's disk cache. The reply is true if it had all of them.
#[derive(Debug, Serialize, Deserialize)]
pub struct RestoreCachedLayers(DamagedObjects);
define_call!(RestoreCachedLayers => bool);

pub async fn restore_cached_layers(attachments: Arc<Attachments>, call: RestoreCachedLayers) -> Result<bool> {
    attachments.node.store.restore_cached_layers(call.0).await
}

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
                let repairs = self.clone().run_repairs(branch, entry.insert(Arc::default()).clone());
                tokio::spawn(self.lifetime.clone().run_until_cancelled_owned(repairs));
            }
        }
    }

    /// Reads every layer of the branch, because one damaged object is seldom the only one.
    async fn verify_layers(self: Arc<Self>, branch: BranchId) {
        while let Err(error) = async { self.open_branch(branch).await?.store.verify_layers().await }.await {
            tracing::warn!(%branch, shard = %self.get_record().id, %error, "the verification of all layers failed");
            if !error.is_retryable() {
                return;
            }
            sleep(MAX_RETRY_DELAY).await;
        }
    }

    /// Repairs what is reported. That never waits for the verification of all layers, which can take hours.
    async fn run_repairs(self: Arc<Self>, branch: BranchId, damage_report: Arc<Notify>) {
        let mut verification = AbortOnDropHandle::new(tokio::spawn(self.clone().verify_layers(branch)));
        let mut delay = RETRY_DELAY;
        loop {
            let (start_time, is_verifying) = (Instant::now(), !verification.is_finished());
            match self.repair_with_retained_wal(branch, is_verifying).await {
                Ok(()) => sleep(RETRY_DELAY).await,
                Err(_) if self.node.is_branch_purged(branch).await => break,
                Err(error) => {
                    self.node.metrics.failed_repairs.inc();
                    tracing::error!(%branch, shard = %self.get_record().id, %error, "damaged layers were not rebuilt");
                    // A long rebuild that keeps failing takes at most half of the time.
                    sleep(start_time.elapsed().clamp(delay, IDLE_TIMEOUT)).await;
                    delay = MAX_RETRY_DELAY.min(delay * 2);
                    if error.is_retryable() {
                        continue;
                    }
                }
            }
            tokio::select! {
                biased;
                _ = &mut verification, if is_verifying => {}
                result = timeout(IDLE_TIMEOUT, damage_report.notified()) => if result.is_err() && !is_verifying {
                    break;
                },
            }
        }
        self.verified_branches.lock().remove(&branch);
    }

    /// The `RepairRecord` stays after a retryable error, and while `is_verifying`.
    async fn repair_with_retained_wal(&self, branch: BranchId, is_verifying: bool) -> Result<()> {
        self.registry.record_repair(branch, true).await?;
        let result = self.repair_branch(branch).await;
        if !is_verifying && !result.as_ref().is_err_and(Error::is_retryable) {
            self.registry.record_repair(branch, false).await?;
        }
        result
    }

    /// A run that cannot be rebuilt does not prevent the repair of the others.
    async fn repair_branch(&self, id: BranchId) -> Result<()> {
        let OpenBranch { store: branch, repair_lock, .. } = &*self.open_branch(id).await?;
        let _guard = repair_lock.lock().await;
        let mut result = Ok(());
        for damage in branch.find_damage().await? {
            // An unreadable input can return, so it must not end the `RepairRecord`, which keeps the other inputs.
            let outcome = self.repair_run(branch, &damage).await.map_err(Error::make_unreadable_retryable);
            match outcome.add_context(|| &damage.error) {
                Ok(()) => {
                    self.node.metrics.repaired_runs.inc();
                    let (shard, error) = (self.get_record().id, damage.error);
                    tracing::warn!(branch = %id, %shard, %error, "repaired a damaged run");
                }
                Err(error) if error.is_retryable() => return Err(error),
                Err(error) => result = result.and(Err(error)),
            }
        }
        result
    }

    /// Returns `None` if the shard has no secondary that answers, which must not prevent a rebuild.
    async fn restore_from_secondary(&self, damage: &Damage) -> Option<bool> {
        let (node, nodes) = (&self.node, self.node.log.get_nodes());
        let (map, page_servers) = (node.shard_maps.get_record(&self.registry.database)?, list_page_servers(nodes));
        let mut secondaries = map.list_secondaries(&node.context.name, &page_servers).into_iter();
        let (_, name) = secondaries.find(|(index, _)| map.shards[*index].id == self.get_record().id)?;
        let (secondary, call) = (nodes.get_record(name)?, RestoreCachedLayers(damage.describe_objects()));
        let result = node.context.rpc.send_call(&secondary.control_address, &call, SECONDARY_TIMEOUT).await;
        result.inspect_err(|error| tracing::info!(secondary = %name, %error, "no layer was restored")).ok()
    }

    pub async fn repair_run(&self, branch: &Branch, damage: &Damage) -> Result<()> {
        if branch.restore_from_copies(damage).await? || self.restore_from_secondary(damage).await == Some(true) {
            return Ok(());
        }
        let (id, start_lsn) = (branch.get_id(), damage.get_start_lsn());
        let metadata = &self.node.context.metadata;
        let log = metadata.get_required::<LogRecord>(&id).await?;
        let archive = metadata.get_record::<ArchiveRecord>(&id).await?;
        let first_wal_lsn = archive.map_or(log.start.lsn, |archive| archive.deleted_below.max(log.start.lsn));
        if start_lsn < first_wal_lsn {
            return Err(Error::corruption(format!(
                "cannot rebuild the run from LSN {start_lsn}, because the WAL starts at {first_wal_lsn}"
            )));
        }
        let segment_size = SegmentSize::new(log.wal_segment_bytes)?;
        match self.rebuild_keys(branch, damage, segment_size, |key| !is_page_key(key)).await {
            // Ingest reads pages only for rare records, such as the copy of a database.
            Err(error) if error.kind == ErrorKind::Refused => {
                self.rebuild_keys(branch, damage, segment_size, |_| true).await
            }
            result => result,
        }
    }

    async fn rebuild_keys(
        &self,
        branch: &Branch,
        damage: &Damage,
        segment_size: SegmentSize,
        is_input_key: fn(&Key) -> bool,
    ) -> Result<()> {
        if let Some(rebuild) = branch.begin_rebuild_with_inputs(damage, is_input_key) {
            self.ingest_range(rebuild.get_branch(), damage.get_end_lsn(), segment_size).await?;
            if rebuild.finish_rebuild().await? {
                return Ok(());
            }
        }
        Err(Error::unavailable("a merge has replaced the damaged run, and may have kept the layer"))
    }

    /// Ingests the private branch of a rebuild up to the record boundary `end_lsn`.
    async fn ingest_range(&self, branch: &Branch, end_lsn: Lsn, segment_size: SegmentSize) -> Result<()> {
        let start_lsn = branch.get_last_lsn();
        let mut subscription = self.node.log.subscribe_records(branch.get_id(), start_lsn, self.filter);
        branch.wait_for_lsn(start_lsn).await?;
        let mut ingester = Ingester::load_state(branch.clone(), self.filter).await?;
        while ingester.get_last_lsn() < end_lsn {
            let batch = subscription.receive_batch().await?;
            branch.wait_for_capacity().await?;
            let records: Vec<_> = batch.iterate_records().take_while(|record| record.end_lsn <= end_lsn).collect();
            ingester = ingester.ingest_records(&records, batch.end_lsn.min(end_lsn), segment_size).await?;
        }
        Ok(())
    }
}
