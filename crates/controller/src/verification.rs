//! `verify`: has the page servers read all of a database's layers and archived WAL, and describes the damage.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use branchline_metadata::records::{ArchiveRecord, BranchRecord, ShardMapRecord};
use branchline_objects::build_probe_path;
use branchline_rpc::Call;
use branchline_rpc::calls::scrub::{DamageReport, ListTablesInRanges, ScrubArchive, ScrubLayers, ScrubReport};
use branchline_types::{BranchId, DatabaseId, Error, ErrorKind, LogPosition, Result, ShardId};
use futures::future::try_join_all;
use object_store::{ObjectStoreExt, PutPayload};

use crate::api::{Damage, DamageKind, Verification};
use crate::computes::call_started_server;
use crate::controller::{Controller, retry_until_timeout};
use crate::names;

/// A step can rebuild a layer.
const STEP_TIMEOUT: Duration = Duration::from_secs(3600);
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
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
            |cursor| (cursor < archive.end.get_lsn()).then_some(ScrubArchive { branch, cursor, should_repair });
        let (byte_count, reports) = run_pass(controller, map.database, map.shards[0].id, build_step).await?;
        verification.archive_bytes += byte_count;
        verification
            .damages
            .extend(reports.iter().map(|report| describe_damage(controller, branch, DamageKind::Archive, report)));
    }
    let passes = map.shards.iter().map(|shard| {
        run_pass(controller, map.database, shard.id, |cursor| {
            Some(ScrubLayers { branch, shard: shard.id, cursor, should_repair })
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

/// Sends each step to the shard's current owner. Returns the bytes read, and one report for each damaged object.
async fn run_pass<Cursor: Default, C: Call<Response = ScrubReport<Cursor>>>(
    controller: &Controller,
    database: DatabaseId,
    shard: ShardId,
    build_step: impl Fn(Cursor) -> Option<C>,
) -> Result<(u64, Vec<DamageReport>)> {
    let (mut cursor, mut byte_count, mut reports) = (Some(Cursor::default()), 0, BTreeMap::new());
    while let Some(step) = cursor.and_then(&build_step) {
        let call_owner = || async {
            let map = controller.metadata.get_required::<ShardMapRecord>(&database).await?;
            let owner = map.shards.iter().find(|current| current.id == shard);
            let owner = owner.ok_or_else(|| Error::internal(format!("shard {shard} has split; repeat the command")))?;
            let result = tokio::select! {
                result = controller.call_node(&owner.node, &step, STEP_TIMEOUT) => result,
                () = controller.nodes.wait_until(|_| (!controller.is_reachable(&owner.node)).then_some(())) => {
                    Err(Error::unavailable(format!("{} is unreachable", owner.node)))
                }
            };
            result.map_err(|error| if error.kind == ErrorKind::Fenced { Error::unavailable(error) } else { error })
        };
        let step_report = retry_until_timeout(RETRY_TIMEOUT, call_owner).await?;
        (cursor, byte_count) = (step_report.cursor, byte_count + step_report.byte_count);
        for report in step_report.damages {
            match reports.entry((report.start.lsn, report.message.clone())) {
                Entry::Vacant(entry) => _ = entry.insert(report),
                Entry::Occupied(mut entry) => entry.get_mut().key_ranges.extend(report.key_ranges),
            }
        }
    }
    Ok((byte_count, reports.into_values().collect()))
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
