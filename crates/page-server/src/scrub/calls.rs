//! Serves the steps of `branchline verify`.

use std::sync::Arc;

use branchline_page_store::{Branch, Damage, KeyRange};
use branchline_rpc::calls::scrub::{DamageReport, ScrubArchive, ScrubLayers, ScrubReport};
use branchline_types::{BranchId, ErrorKind, LogPosition, Lsn, Result};

use super::STEP_BYTES;
use crate::attachment::Attachments;
use crate::shard::AttachedShard;

pub async fn scrub_archive(attachments: Arc<Attachments>, call: ScrubArchive) -> Result<ScrubReport<Lsn>> {
    let context = &attachments.node.context;
    branchline_log::scrub_archive(&context.metadata, &context.objects, call.branch, call.cursor, call.should_repair)
        .await
}

pub async fn scrub_layers(attachments: Arc<Attachments>, call: ScrubLayers) -> Result<ScrubReport<u128>> {
    let shard = attachments.find_shard(call.branch.get_database(), |shard| shard.get_record().id == call.shard).await?;
    let mut report = ScrubReport::default();
    match shard.run_while_attached(run_step(&shard, &call, &mut report)).await {
        // Without its manifest, all of the branch's layers in this shard are unknown.
        Err(error) if error.kind == ErrorKind::Corruption => {
            let (start, end) = (LogPosition::default(), LogPosition { lsn: Lsn::MAX, ..LogPosition::default() });
            let key_ranges = vec![KeyRange::ALL.first..=KeyRange::ALL.last];
            report.damages.push(DamageReport { start, end, key_ranges, message: error.message, ..Default::default() });
        }
        result => result?,
    }
    Ok(report)
}

async fn run_step(shard: &AttachedShard, call: &ScrubLayers, step_report: &mut ScrubReport<u128>) -> Result<()> {
    let branch = shard.open_branch(call.branch).await?;
    // No automatic repair may replace a run between the discovery of its damage and this call's repair.
    let _repair_guard = if call.should_repair { Some(branch.repair_lock.lock().await) } else { None };
    let step = branch.store.scrub_layers(call.cursor..=u128::MAX, STEP_BYTES).await?;
    (step_report.cursor, step_report.byte_count) = (step.next_id, step.byte_count);
    for damage in step.damages {
        let mut report = describe_damage(shard, call.branch, &damage).await;
        if call.should_repair {
            report.record_repair(repair_with_inputs(shard, &branch.store, &damage).await);
            shard.node.metrics.repaired_runs.inc_by(report.is_repaired.into());
        }
        step_report.damages.push(report);
    }
    for copy in branch.store.scrub_copies(call.cursor..=step.next_id.map_or(u128::MAX, |id| id - 1)).await? {
        let mut report =
            DamageReport { message: copy.error.message.clone(), is_redundant_copy: true, ..Default::default() };
        if call.should_repair {
            report.record_repair(branch.store.restore_copy(&copy).await);
        }
        step_report.damages.push(report);
    }
    Ok(())
}

/// Steps go by ID, so a rebuild can need an earlier run whose damage the pass has not reached.
async fn repair_with_inputs(shard: &AttachedShard, branch: &Branch, damage: &Damage) -> Result<()> {
    loop {
        let error = match shard.repair_run(branch, damage).await {
            Err(error) if error.kind == ErrorKind::Corruption => error,
            result => return result,
        };
        let inputs = branch.find_damage().await?;
        let Some(input) = inputs.iter().rfind(|input| input.get_start_lsn() < damage.get_start_lsn()) else {
            return Err(error);
        };
        Box::pin(repair_with_inputs(shard, branch, input)).await.map_err(|_| error)?;
    }
}

async fn describe_damage(shard: &AttachedShard, branch: BranchId, damage: &Damage) -> DamageReport {
    // The log has no time for an LSN before the retained WAL, or in damaged WAL.
    let find_position =
        async |lsn| LogPosition { lsn, ..shard.node.log.resolve_lsn(branch, lsn).await.unwrap_or_default() };
    DamageReport {
        start: find_position(damage.get_start_lsn()).await,
        end: find_position(damage.get_end_lsn()).await,
        key_ranges: damage.get_key_ranges().iter().map(|range| range.first..=range.last).collect(),
        message: damage.error.message.clone(),
        ..DamageReport::default()
    }
}
