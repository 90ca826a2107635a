//! `verify`: has the page servers read all of a database's layers and archived WAL, and describes the damage.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use branchline_metadata::records::{ArchiveRecord, BranchRecord, ShardMapRecord};
use branchline_objects::build_probe_path;
use branchline_rpc::Call;
use branchline_rpc::calls::scrub::{DamageReport, ListTablesInRanges, ScrubArchive, ScrubLayers, ScrubReport};
use branchline_types::{BranchId, DatabaseId, Error, ErrorKind, Generation, LogPosition, Result, ShardId};
use futures::future::try_join_all;
use object_store::{ObjectStoreExt, PutPayload};
use tokio::time::Instant;

use crate::api::{Damage, DamageKind, Verification};
use crate::computes::call_started_server;
use crate::controller::{Controller, RETRY_DELAY, retry_until_timeout};
use crate::names;

/// A step can rebuild a layer.
const STEP_TIMEOUT: Duration = Duration::from_secs(3600);
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
/// It ends a step that crashes each of its page servers.
const MAX_FAILED_GENERATIONS: usize = 16;
const CATALOG_TIMEOUT: Duration = Duration::from_secs(30);

pub async fn verify_database(
    controller: &Controller,
    database: DatabaseId,
    should_repair: bool,
) -> Result<Verification> {
    let bucket_keeps_versions = has_versioned_bucket(controller).await?;
    let mut verification =
        Verification { layer_bytes: 0, archive_bytes: 0, bucket_keeps_versions, damages: Vec::new() };
    for branch in controller.metadata.list_records::<BranchRecord>(&database).await? {
        let result = verify_branch(controller, branch.id, should_repair, &mut verification).await;
        // Cleanup can purge a deleted branch meanwhile.
        if result.is_err() && controller.metadata.get_record::<BranchRecord>(&branch.id).await?.is_some() {
            result?;
        }
    }
    Ok(verification)
}

/// It needs no permission that nodes otherwise lack. A bucket with suspended versioning names its one version `null`.
async fn has_versioned_bucket(controller: &Controller) -> Result<bool> {
    let path = build_probe_path(&controller.context.name);
    let result = controller.context.objects.put(&path, PutPayload::new()).await.map_err(Error::unavailable)?;
    Ok(result.version.is_some_and(|version| version != "null"))
}

async fn verify_branch(
    controller: &Controller,
    branch: BranchId,
    should_repair: bool,
    verification: &mut Verification,
) -> Result<()> {
    let map = controller.metadata.get_required::<ShardMapRecord>(&branch.get_database()).await?;
    // The archive comes first, because the repair of a layer reads it.
    if let Some(archive) = controller.metadata.get_record::<ArchiveRecord>(&branch).await? {
        let build_step =
            |_, cursor| (cursor < archive.end.get_lsn()).then_some(ScrubArchive { branch, cursor, should_repair });
        let (byte_count, reports) = run_pass(controller, map.database, None, build_step).await?;
        verification.archive_bytes += byte_count;
        verification
            .damages
            .extend(reports.iter().map(|report| describe_damage(controller, branch, DamageKind::Archive, report)));
    }
    let passes = map.shards.iter().map(|shard| {
        run_pass(controller, map.database, Some(shard.id), |shard, cursor| {
            Some(ScrubLayers { branch, shard, cursor, should_repair })
        })
    });
    let mut has_catalogs = true;
    for (byte_count, reports) in try_join_all(passes).await? {
        verification.layer_bytes += byte_count;
        for report in reports {
            let kind = if report.is_redundant_copy { DamageKind::Copy } else { DamageKind::Layer };
            let mut damage = describe_damage(controller, branch, kind, &report);
            if has_catalogs && kind == DamageKind::Layer {
                let call = ListTablesInRanges { branch, key_ranges: report.key_ranges };
                let result = call_started_server(controller, branch, &call, CATALOG_TIMEOUT).await;
                damage.tables =
                    result.inspect_err(|error| tracing::warn!(%branch, %error, "cannot name damaged tables")).ok();
                has_catalogs = damage.tables.is_some();
            }
            verification.damages.push(damage);
        }
    }
    Ok(())
}

/// Sends each step to the shard's current owner. After a split, each half continues from the same cursor.
///
/// Without `shard`, any page server can serve the steps. Returns the bytes read, and one report for each damaged object.
async fn run_pass<Cursor: Copy + Default, C: Call<Response = ScrubReport<Cursor>>>(
    controller: &Controller,
    database: DatabaseId,
    shard: Option<ShardId>,
    build_step: impl Fn(ShardId, Cursor) -> Option<C>,
) -> Result<(u64, Vec<DamageReport>)> {
    let (mut positions, mut byte_count, mut reports) = (vec![(shard, Cursor::default())], 0, BTreeMap::new());
    let mut retry_timer = RetryTimer::default();
    while let Some((shard, cursor)) = positions.pop() {
        let load_map = || controller.metadata.get_required::<ShardMapRecord>(&database);
        let map = retry_until_timeout(RETRY_TIMEOUT, load_map).await?;
        let Some(owner) = map.shards.iter().find(|current| shard.is_none_or(|id| current.id == id)) else {
            let parts = map.shards.iter().filter(|current| shard.is_some_and(|id| current.split_from.contains(&id)));
            let parts: Vec<_> = parts.map(|part| (Some(part.id), cursor)).collect();
            if parts.is_empty() {
                return Err(Error::internal(format!("the shard map has neither shard={shard:?} nor its halves")));
            }
            positions.extend(parts);
            continue;
        };
        let Some(step) = build_step(owner.id, cursor) else { continue };
        let result = tokio::select! {
            result = controller.call_node(&owner.node, &step, STEP_TIMEOUT) => result,
            () = controller.nodes.wait_until(|_| (!controller.is_reachable(&owner.node)).then_some(())) => {
                Err(Error::unavailable(format!("{} is unreachable", owner.node)))
            }
        };
        let result =
            result.map_err(|error| if error.kind == ErrorKind::Fenced { Error::unavailable(error) } else { error });
        let step_report = match result {
            Err(error) if error.is_retryable() && retry_timer.record_failure(owner.generation, Instant::now()) => {
                positions.push((shard, cursor));
                tokio::time::sleep(RETRY_DELAY).await;
                continue;
            }
            result => result?,
        };
        retry_timer = RetryTimer::default();
        positions.extend(step_report.cursor.map(|cursor| (shard, cursor)));
        byte_count += step_report.byte_count;
        for report in step_report.damages {
            match reports.entry((report.start.lsn, report.message.clone())) {
                Entry::Vacant(entry) => _ = entry.insert(report),
                Entry::Occupied(mut entry) => entry.get_mut().key_ranges.extend(report.key_ranges),
            }
        }
    }
    Ok((byte_count, reports.into_values().collect()))
}

/// Limits the retries of one step to `RETRY_TIMEOUT` from its first failure in each generation of the shard.
#[derive(Default)]
struct RetryTimer {
    first_failures: BTreeMap<Generation, Instant>,
}

impl RetryTimer {
    /// Returns true if the step may be repeated.
    fn record_failure(&mut self, generation: Generation, time: Instant) -> bool {
        let first_time = *self.first_failures.entry(generation).or_insert(time);
        time - first_time < RETRY_TIMEOUT && self.first_failures.len() <= MAX_FAILED_GENERATIONS
    }
}

fn describe_damage(controller: &Controller, branch: BranchId, kind: DamageKind, report: &DamageReport) -> Damage {
    let get_time =
        |position: LogPosition| Some(position.commit_time).filter(|time| *time != LogPosition::default().commit_time);
    Damage {
        kind,
        branch: names::get_branch_name(controller, branch),
        message: report.message.clone(),
        repaired: report.is_repaired,
        start_lsn: report.start.lsn,
        end_lsn: report.end.lsn,
        start_time: get_time(report.start),
        end_time: get_time(report.end),
        tables: None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retries_count_from_the_first_failure_of_each_generation() {
        let (mut timer, mut time) = (RetryTimer::default(), Instant::now());
        for generation in (1..=MAX_FAILED_GENERATIONS as u64).map(Generation) {
            time += STEP_TIMEOUT;
            let results = [0, 1, 2].map(|step| timer.record_failure(generation, time + RETRY_TIMEOUT * step / 2));
            assert_eq!(results, [true, true, false], "generation={generation}");
        }
        assert!(!timer.record_failure(Generation(0), time));
    }
}
