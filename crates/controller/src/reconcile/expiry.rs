//! Deletes what has outlived its deadline: branches, deleted and abandoned databases, objects and request records.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_metadata::records::{
    BranchRecord, ComputeStatusRecord, DatabaseRecord, EndpointRecord, SlotPinRecord, WritesPeriodRecord,
};
use branchline_metadata::{Record, RecordKey, Transaction, Versioned};
use branchline_types::{BranchId, DatabaseId, Error, Lsn, Result, ResultExt, Timestamp};
use futures::{StreamExt, TryStreamExt};

use super::StepRunner;
use super::cleanup::get_oldest_kept_time;
use crate::controller::Controller;
use crate::endpoints::WRITES_ENDPOINT;
use crate::records::{CreationRecord, PurgeRecord, RequestRecord};
use crate::{branches, database_deletion, databases, events, operations, swap, writes_history};

/// A retry of an API request must arrive within this time.
const REQUEST_LIFETIME: Duration = Duration::from_secs(86_400);
const RECORD_SCAN_INTERVAL: Duration = Duration::from_secs(10);
const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(10);
/// The last sweep of a purged prefix is the first one after this time.
const PURGE_LIFETIME: Duration = Duration::from_secs(86_400);
const MAX_CONCURRENT_STEPS: usize = 8;

pub struct ExpiryReconciler {
    controller: Arc<Controller>,
    branch_expiries: StepRunner<DatabaseId>,
    sweeps: StepRunner<String>,
    record_scans: StepRunner<()>,
    swap_expiries: StepRunner<()>,
    operation_expiries: StepRunner<()>,
    last_record_scan_at: Instant,
}

impl ExpiryReconciler {
    pub fn new(controller: Arc<Controller>) -> Self {
        Self {
            branch_expiries: StepRunner::new(&controller, "expiring branches", MAX_CONCURRENT_STEPS),
            sweeps: StepRunner::new(&controller, "deleting purged objects", MAX_CONCURRENT_STEPS),
            record_scans: StepRunner::new(&controller, "expiring records", 1),
            swap_expiries: StepRunner::new(&controller, "cleaning up after swaps", 1),
            operation_expiries: StepRunner::new(&controller, "deleting finished operations", 1),
            last_record_scan_at: Instant::now(),
            controller,
        }
    }

    pub fn start_steps(&mut self) {
        self.swap_expiries.start_step((), |controller| async move { swap::clean_up_swaps(&controller).await });
        self.operation_expiries
            .start_step((), |controller| async move { operations::delete_finished_operations(&controller).await });
        let Ok(now) = self.controller.get_cleanup_time() else { return };
        for database in self.controller.databases.list_records(&()) {
            if let Some(expiry) = database_deletion::build_expiry(&self.controller, &database, now) {
                self.branch_expiries.start_step(database.id, |controller| async move {
                    controller.metadata.commit_transaction(expiry.require_unchanged(&database)).await.map(drop)
                });
                continue;
            }
            let branches = self.controller.branches.list_records(&database.id);
            let endpoints = self.controller.endpoints.list_records(&database.id);
            let is_routed = |branch: &BranchRecord| endpoints.iter().any(|endpoint| endpoint.branch == branch.id);
            let has_expired = branches.iter().any(|branch| is_expired(branch, now) && !is_routed(branch));
            let branches = branches.iter().map(|branch| &branch.value);
            let period_records = self.controller.writes_periods.list_records(&database.id);
            let periods: Vec<_> = period_records.iter().map(|period| &period.value).collect();
            let writes = endpoints.iter().find(|endpoint| endpoint.name == WRITES_ENDPOINT);
            let oldest_time = get_oldest_kept_time(&database, now);
            let has_expired_period = writes.is_some_and(|writes| {
                !writes_history::list_expired_periods(&periods, writes, branches.clone(), oldest_time).is_empty()
            });
            if has_expired || has_expired_period || !list_purgeable(&database, branches, &periods, now).is_empty() {
                self.branch_expiries.start_step(database.id, |controller| async move {
                    expire_branches(&controller, database.id, now).await
                });
            }
        }
        for purge in self.controller.purges.list_records(&()).into_iter().filter(|purge| purge.next_sweep_at <= now) {
            self.sweeps.start_step(purge.object_prefix.clone(), |controller| async move {
                sweep_prefix(&controller, &purge, now).await
            });
        }
        if self.last_record_scan_at.elapsed() > RECORD_SCAN_INTERVAL {
            self.last_record_scan_at = Instant::now();
            let partition = rand::random_range(0..RequestRecord::PARTITION_COUNT);
            self.record_scans.start_step((), |controller| async move {
                events::delete_excess_events(&controller).await?;
                expire_records(&controller, partition, now).await
            });
        }
    }
}

fn is_expired(branch: &BranchRecord, now: Timestamp) -> bool {
    branch.deleted_at.is_none() && !branch.is_protected && branch.expires_at.is_some_and(|expires_at| expires_at <= now)
}

/// `branches` is one snapshot of all of the database's branches. A deleted branch without descendants in it gains one
/// only as a new branch's source, which rewrites its record.
fn list_purgeable<'a>(
    database: &DatabaseRecord,
    branches: impl Iterator<Item = &'a BranchRecord> + Clone,
    periods: &[&WritesPeriodRecord],
    now: Timestamp,
) -> HashSet<BranchId> {
    let retained_branches = writes_history::list_retained_branches(periods, get_oldest_kept_time(database, now));
    let is_past_retention =
        |branch: &&BranchRecord| !retained_branches.contains(&branch.id) || branch.has_lost_history();
    let is_past_undelete =
        |branch: &&BranchRecord| branches::get_undelete_deadline(database, branch).is_some_and(|end| end < now);
    let mut purgeable: HashSet<_> =
        branches.clone().filter(is_past_undelete).filter(is_past_retention).map(|branch| branch.id).collect();
    // A parent that never had a server is no ancestor, but a reset finds its successor through its record.
    let live_branches = branches.clone().filter(|branch| branch.deleted_at.is_none());
    let parents: HashSet<_> = live_branches.clone().filter_map(|branch| branch.parent).collect();
    let successors: HashSet<_> = live_branches.filter_map(|branch| branch.original_id).collect();
    for branch in branches.clone().filter(|branch| parents.contains(&branch.id) && !branch.has_lost_history()) {
        if successors.contains(&branch.get_original_id()) {
            purgeable.remove(&branch.id);
        }
    }
    // The nearest ancestor's own record protects the older ones.
    for fork in branches.filter_map(|branch| branch.ancestry.first()) {
        purgeable.remove(&fork.branch);
    }
    purgeable
}

/// Keeps the slot names of a purged `branch` that `writes` has left, for a return of `writes` to an earlier branch.
async fn release_slot_pin(controller: &Controller, transaction: Transaction, branch: BranchId) -> Result<Transaction> {
    let endpoints = controller.metadata.list_records::<EndpointRecord>(&branch.get_database()).await?;
    if !endpoints.iter().any(|endpoint| endpoint.read_only_branches.contains(&branch)) {
        return Ok(transaction.delete_record::<SlotPinRecord>(&branch));
    }
    let pin = controller.metadata.get_record::<SlotPinRecord>(&branch).await?;
    let logical_slots = pin.map_or(Some(Vec::new()), |pin| pin.value.logical_slots);
    Ok(transaction.put_record(&SlotPinRecord { branch, lsn: Lsn::MAX, logical_slots }))
}

/// Deletes the branches whose TTL has expired, and purges the deleted ones and the periods that nothing needs.
pub async fn expire_branches(controller: &Controller, database: DatabaseId, now: Timestamp) -> Result<()> {
    let metadata = &controller.metadata;
    loop {
        let Some(database) = metadata.get_record::<DatabaseRecord>(&database).await? else { return Ok(()) };
        let branches = metadata.list_records::<BranchRecord>(&database.id).await?;
        // A branch's last period precedes its deletion, so the periods are read second.
        let period_records = metadata.list_records::<WritesPeriodRecord>(&database.id).await?;
        let periods: Vec<_> = period_records.iter().map(|period| &period.value).collect();
        let purgeable = list_purgeable(&database, branches.iter().map(|branch| &branch.value), &periods, now);
        for branch in &branches {
            if purgeable.contains(&branch.id) {
                let purge = PurgeRecord::new(database.id, branch.id.get_object_prefix(), now);
                let transaction =
                    Transaction::new().require_unchanged(&database).require_unchanged(branch).put_record(&purge);
                let transaction = release_slot_pin(controller, transaction, branch.id).await?;
                metadata.commit_transaction(branches::delete_branch_records(transaction, &branch.id)).await?;
            } else if is_expired(branch, now) {
                match branches::build_deletion(controller, &database, branch).await {
                    // A slow clock would shorten the undelete window.
                    Ok(_) if controller.clock.require_agreement().is_err() => {}
                    Ok(transaction) => drop(metadata.commit_transaction(transaction).await?),
                    Err(error) if error.is_retryable() => return Err(error),
                    Err(error) => tracing::debug!(%error, "an expired branch stays"),
                }
            }
        }
        // Purging a branch can release its parent.
        if purgeable.is_empty() {
            return expire_periods(controller, &database, &branches, &periods, now).await;
        }
    }
}

async fn expire_periods(
    controller: &Controller,
    database: &Versioned<DatabaseRecord>,
    branches: &[Versioned<BranchRecord>],
    periods: &[&WritesPeriodRecord],
    now: Timestamp,
) -> Result<()> {
    let key = (database.id, WRITES_ENDPOINT.to_owned());
    let Some(writes) = controller.metadata.get_record::<EndpointRecord>(&key).await? else { return Ok(()) };
    let branches = branches.iter().map(|branch| &branch.value);
    for number in writes_history::list_expired_periods(periods, &writes, branches, get_oldest_kept_time(database, now))
    {
        let deletion = Transaction::new().delete_record::<WritesPeriodRecord>(&(database.id, number));
        controller.metadata.commit_transaction(deletion.require_unchanged(database)).await?;
    }
    Ok(())
}

async fn sweep_prefix(controller: &Controller, purge: &PurgeRecord, now: Timestamp) -> Result<()> {
    // A backup that lacks `purge` still refers to the objects.
    controller.metadata.wait_for_backup().await?;
    let objects = &controller.context.objects;
    let paths = objects.list(Some(&purge.object_prefix.as_str().into())).map_ok(|object| object.location).boxed();
    objects
        .delete_stream(paths)
        .try_for_each(|_| async { Ok(()) })
        .await
        .map_err(Error::unavailable)
        .add_context(|| "object store")?;
    let age = now.get_duration_since(purge.created_at);
    let transaction = if age > PURGE_LIFETIME {
        Transaction::new().delete_record::<PurgeRecord>(&purge.get_key())
    } else {
        Transaction::new()
            .put_record(&PurgeRecord { next_sweep_at: now + (4 * age).max(MIN_SWEEP_INTERVAL), ..purge.clone() })
    };
    controller.metadata.commit_transaction(transaction).await.map(drop)
}

/// Deletes the objects of every purged branch under `prefix` now.
pub async fn sweep_purged(controller: &Controller, prefix: &impl RecordKey, now: Timestamp) -> Result<()> {
    let purges = controller.metadata.list_known_records::<PurgeRecord>(prefix).await?;
    let sweep = |purge: Versioned<PurgeRecord>| async move { sweep_prefix(controller, &purge, now).await };
    futures::stream::iter(purges).map(Ok).try_for_each_concurrent(MAX_CONCURRENT_STEPS, sweep).await
}

async fn expire_records(controller: &Controller, request_partition: u64, now: Timestamp) -> Result<()> {
    let metadata = &controller.metadata;
    for creation in
        metadata.list_known_records::<CreationRecord>(&()).await?.iter().filter(|creation| creation.deadline < now)
    {
        metadata
            .commit_transaction(databases::build_deletion(creation.database, now).require_unchanged(creation))
            .await?;
    }
    let mut requests = metadata.list_known_records::<RequestRecord>(&request_partition).await?;
    // A job can run for longer than that.
    let operations = controller.operations.list_records(&());
    let is_in_use = |key: &str| operations.iter().any(|operation| key.starts_with(&operation.request_id));
    requests.retain(|request| request.created_at + REQUEST_LIFETIME < now && !is_in_use(&request.key));
    for batch in requests.chunks(Transaction::MAX_OPERATION_COUNT) {
        let add_deletion = |transaction: Transaction, request: &Versioned<RequestRecord>| {
            transaction.delete_record::<RequestRecord>(&request.get_key())
        };
        metadata.commit_transaction(batch.iter().fold(Transaction::new(), add_deletion)).await?;
    }
    // A removed agent cannot delete its own records.
    for status in controller.compute_statuses.list_records(&()) {
        if controller.nodes.require_complete(&status.node).is_ok()
            && controller.nodes.get_record(&status.node).is_none()
        {
            metadata
                .commit_transaction(Transaction::new().delete_record::<ComputeStatusRecord>(&status.get_key()))
                .await?;
        }
    }
    Ok(())
}
