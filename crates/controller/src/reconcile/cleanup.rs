//! Advances each branch's horizon to the start of retention, and deletes the archived WAL that nothing needs.
//!
//! Retention is per database, so an ancestor's own horizon also keeps what its descendants' windows need.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_log::MAX_CLOCK_SKEW;
use branchline_metadata::records::*;
use branchline_metadata::{Versioned, pins, wal_pins};
use branchline_types::{DatabaseId, ErrorKind, Lsn, Result, Timestamp};
use futures::{FutureExt, StreamExt};

use super::StepRunner;
use crate::controller::Controller;
use crate::endpoints::WRITES_ENDPOINT;
use crate::records::HorizonAdvanceRecord;
use crate::time_barrier::resolve_closed_time;

/// Background cleanup leaves a branch alone until this much WAL is above its horizon.
const MIN_ADVANCE_BYTES: u64 = 1 << 20;
/// Horizons advance this many times per retention period, and trail it by one such step.
const STEPS_PER_RETENTION: u32 = 50;
const MAX_STEP: Duration = Duration::from_secs(600);
const MAX_CONCURRENT_STEPS: usize = 8;

fn get_step(database: &DatabaseRecord) -> Duration {
    (Duration::from_secs(database.retention_seconds) / STEPS_PER_RETENTION).min(MAX_STEP)
}

/// Cleanup keeps the state at every time from the result onwards.
pub(super) fn get_oldest_kept_time(database: &DatabaseRecord, now: Timestamp) -> Timestamp {
    now - database.get_cleanup_retention(now) - get_step(database) - MAX_CLOCK_SKEW
}

pub struct CleanupReconciler {
    controller: Arc<Controller>,
    steps: StepRunner<DatabaseId>,
    last_step_times: HashMap<DatabaseId, Instant>,
}

impl CleanupReconciler {
    pub fn new(controller: Arc<Controller>) -> Self {
        let steps = StepRunner::new(&controller, "advancing horizons", MAX_CONCURRENT_STEPS);
        Self { controller, steps, last_step_times: HashMap::new() }
    }

    pub fn start_steps(&mut self) {
        let Ok(now) = self.controller.get_cleanup_time() else { return };
        self.last_step_times.retain(|database, _| self.controller.databases.get_record(database).is_some());
        for database in self.controller.databases.list_records(&()).into_iter().filter(|database| database.is_ready) {
            if self.last_step_times.get(&database.id).is_none_or(|time| time.elapsed() > get_step(&database)) {
                self.last_step_times.insert(database.id, Instant::now());
                self.steps.start_step(database.id, |controller| async move {
                    advance_horizons(&controller, &database, now, MIN_ADVANCE_BYTES).await?;
                    delete_archived_wal(&controller, &database).await
                });
            }
        }
    }
}

/// A branch can be purged while cleanup visits it.
fn ignore_purged(result: Result<()>) -> Result<()> {
    result.or_else(|error| if error.kind == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

pub(super) async fn advance_horizons(
    controller: &Controller,
    database: &Versioned<DatabaseRecord>,
    now: Timestamp,
    min_bytes: u64,
) -> Result<()> {
    let time = get_oldest_kept_time(database, now);
    let horizons = controller.metadata.list_records::<HorizonRecord>(&database.id).await?;
    let horizons: HashMap<_, _> = horizons.iter().map(|horizon| (horizon.branch, horizon.value.clone())).collect();
    let logs = controller.metadata.list_records::<LogRecord>(&database.id).await?;
    let advance_horizon = |log: Versioned<LogRecord>| {
        let current = horizons.get(&log.branch);
        let current_lsn = current.map_or(log.start.lsn, |horizon| horizon.lsn);
        async move {
            // After an import or a longer retention, `time` precedes the horizon, and its WAL may be deleted.
            if time < log.start.commit_time || current.is_some_and(|horizon| time <= horizon.time) {
                return Ok(());
            }
            let head = match log.get_open_epoch() {
                // Resolving a time could close the epoch, and so restart a server that is only waiting for the log servers.
                Some(_) if controller.log.get_remaining_lease(&log).await?.is_zero() => None,
                Some(_) => controller.log.get_decided_head(log.branch).await?,
                None => Some(log.get_closed_end()),
            };
            if head.is_none_or(|head| head.lsn < current_lsn + min_bytes) {
                return Ok(());
            }
            let lsn = resolve_closed_time(controller, log.branch, time, false).await?.lsn;
            // A forced recovery can end the log anywhere after the archive's end, and a horizon never moves back.
            controller.log.archive_wal_up_to(log.branch, lsn).await?;
            let horizon = HorizonRecord { branch: log.branch, lsn, time };
            if let Some(transaction) = pins::build_horizon_advance(&controller.metadata, &horizon).await? {
                // The retention may have been lengthened since `time` was computed.
                let advance = HorizonAdvanceRecord { database: database.id };
                controller
                    .metadata
                    .commit_transaction(transaction.require_unchanged(database).put_record(&advance))
                    .await?;
            }
            Ok(())
        }
        .map(ignore_purged)
    };
    // One branch's damaged archive must not hold back the horizons of the others.
    let steps = Vec::from_iter(logs.into_iter().map(advance_horizon));
    let results: Vec<_> = futures::stream::iter(steps).buffer_unordered(MAX_CONCURRENT_STEPS).collect().await;
    results.into_iter().collect()
}

/// WAL stays while a restore target, a reader, or a shard that must ingest it again can need it.
pub(super) async fn delete_archived_wal(controller: &Controller, database: &DatabaseRecord) -> Result<()> {
    let metadata = &controller.metadata;
    let limits = pins::load_cleanup_limits(metadata, database.id).await?;
    let wal_pins = wal_pins::load_wal_pins(metadata, database.id).await?;
    // The commit record that ends at a horizon is the answer for the oldest restorable time, so it stays. So does its
    // whole segment, because a branch's archiver and WAL senders deliver the segment of its fork.
    let get_needed_lsn = |horizon: Lsn| {
        let last_lsn = horizon.0.saturating_sub(1);
        Lsn(last_lsn - last_lsn % u64::from(database.wal_segment_bytes))
    };
    let mut needed_lsns: HashMap<_, _> =
        limits.iter().map(|(branch, limit)| (*branch, get_needed_lsn(limit.horizon))).collect();
    // That segment of the production branch can begin in its ancestors' logs.
    if let Some(writes) = metadata.get_record::<EndpointRecord>(&(database.id, WRITES_ENDPOINT.to_owned())).await? {
        let ancestry = &metadata.get_required::<BranchRecord>(&writes.branch).await?.value.ancestry;
        let fork_lsn = ancestry.first().map_or(Lsn::ZERO, |fork| fork.position.lsn);
        let lsn = get_needed_lsn(limits.get(&writes.branch).map_or(fork_lsn, |limit| limit.horizon.max(fork_lsn)));
        for fork in ancestry.iter().filter(|fork| lsn < fork.position.lsn) {
            needed_lsns.entry(fork.branch).and_modify(|needed_lsn| *needed_lsn = lsn.min(*needed_lsn));
        }
    }
    for branch in limits.keys() {
        let needed_lsn = wal_pins.get(branch).map_or(needed_lsns[branch], |pin| needed_lsns[branch].min(*pin));
        ignore_purged(controller.log.delete_wal_below(*branch, needed_lsn).await)?;
    }
    Ok(())
}
