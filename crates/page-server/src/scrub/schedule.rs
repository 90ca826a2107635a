//! Scrubs one slice of a shard's objects at a time, and all of them once in each period.
//!
//! The wall clock selects the slice. So no progress is stored, the next owner continues where this one ends, and the rate
//! is proportional to the shard's size.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::{ArchiveRecord, LogRecord};
use branchline_types::{BranchId, ErrorKind, Lsn, Result, Timestamp};
use tokio::time::sleep;

use super::STEP_BYTES;
use crate::maintenance::visit_branches;
use crate::shard::AttachedShard;

/// A slice of the default period takes 79 minutes.
const SLICE_COUNT: u64 = 256;
/// Slices take turns in units of this much WAL.
const ARCHIVE_STRIPE_BYTES: u64 = 256 << 20;
/// For all shards of a node together.
const MAX_BYTES_PER_SECOND: f64 = 64e6;

fn get_object_ids(slice_number: u64) -> RangeInclusive<u128> {
    let last_offset = u128::MAX / u128::from(SLICE_COUNT);
    let first_id = u128::from(slice_number % SLICE_COUNT) * (last_offset + 1);
    first_id..=first_id + last_offset
}

/// Yields the start of each of the slice's stripes that overlap `start_lsn..end_lsn`.
fn iterate_stripes(slice_number: u64, start_lsn: Lsn, end_lsn: Lsn) -> impl Iterator<Item = Lsn> {
    let stripes = start_lsn.0 / ARCHIVE_STRIPE_BYTES..end_lsn.0.div_ceil(ARCHIVE_STRIPE_BYTES);
    stripes
        .filter(move |stripe| stripe % SLICE_COUNT == slice_number % SLICE_COUNT)
        .map(|stripe| Lsn(stripe * ARCHIVE_STRIPE_BYTES))
}

pub async fn run_scrub(shard: Arc<AttachedShard>) {
    let slice_duration = shard.node.scrub_period / SLICE_COUNT as u32;
    // Databases differ in their phase, so that the first stripes of all small archives are not in one slice.
    let phase = shard.registry.database.0 % SLICE_COUNT;
    let get_current_slice = || Timestamp::now().0 as u64 / slice_duration.as_micros() as u64 + phase;
    // The previous owner can have left this one unfinished.
    let mut next_slice = get_current_slice().saturating_sub(1);
    loop {
        sleep(slice_duration).await;
        let current_slice = get_current_slice();
        for slice_number in next_slice.max(current_slice.saturating_sub(SLICE_COUNT))..current_slice {
            let (layers, archives) =
                (scrub_layers(&shard, slice_number).await, scrub_archives(&shard, slice_number).await);
            if let Err(error) = layers.and(archives) {
                tracing::warn!(database = %shard.registry.database, shard = %shard.get_record().id, %error, "a slice of the scrub failed");
            }
        }
        next_slice = current_slice;
    }
}

async fn pace_step(shard: &AttachedShard, byte_count: u64) {
    shard.node.metrics.scrubbed_bytes.inc_by(byte_count);
    sleep(Duration::from_secs_f64(byte_count as f64 / MAX_BYTES_PER_SECOND)).await;
}

async fn scrub_layers(shard: &Arc<AttachedShard>, slice_number: u64) -> Result<()> {
    visit_branches(&shard.node, shard.list_stored_branches().await?, |id| async move {
        let (first_id, last_id) = get_object_ids(slice_number).into_inner();
        let mut cursor = Some(first_id);
        while let Some(next_id) = cursor {
            let _guard = shard.node.scrub_lock.lock().await;
            let step = shard.open_branch(id).await?.store.scrub_layers(next_id..=last_id, STEP_BYTES).await?;
            if !step.damages.is_empty() {
                shard.request_verification(id, true);
            }
            cursor = step.next_id;
            pace_step(shard, step.byte_count).await;
        }
        let branch = shard.open_branch(id).await?;
        let copies = branch.store.scrub_copies(first_id..=last_id).await.inspect_err(|error| {
            shard.node.metrics.failed_repairs.inc_by((error.kind == ErrorKind::Corruption).into());
        })?;
        for copy in copies {
            branch.store.restore_copy(&copy).await?;
        }
        Ok(())
    })
    .await
}

async fn scrub_archives(shard: &AttachedShard, slice_number: u64) -> Result<()> {
    if !shard.filter.is_first_shard() {
        return Ok(());
    }
    let metadata = &shard.node.context.metadata;
    let branches = shard.node.branches.list_records(&shard.registry.database).iter().map(|branch| branch.id).collect();
    visit_branches(&shard.node, branches, |id| async move {
        let Some(archive) = metadata.get_record::<ArchiveRecord>(&id).await? else { return Ok(()) };
        let start_lsn = metadata.get_required::<LogRecord>(&id).await?.start.lsn.max(archive.deleted_below);
        for stripe_lsn in iterate_stripes(slice_number, start_lsn, archive.end.get_lsn()) {
            scrub_stripe(shard, id, stripe_lsn).await?;
        }
        Ok(())
    })
    .await
}

async fn scrub_stripe(shard: &AttachedShard, branch: BranchId, stripe_lsn: Lsn) -> Result<()> {
    let context = &shard.node.context;
    let mut cursor = Some(stripe_lsn);
    while let Some(lsn) = cursor.filter(|lsn| *lsn < stripe_lsn + ARCHIVE_STRIPE_BYTES) {
        let _guard = shard.node.scrub_lock.lock().await;
        let report = branchline_log::scrub_archive(&context.metadata, &context.objects, branch, lsn, true).await?;
        for damage in &report.damages {
            shard.node.metrics.failed_repairs.inc_by((!damage.is_repaired).into());
            tracing::error!(%branch, error = damage.message, is_repaired = damage.is_repaired, "archived WAL is damaged");
        }
        cursor = report.cursor;
        pace_step(shard, report.byte_count).await;
    }
    Ok(())
}

#[test]
fn slices_of_one_period_cover_every_object_and_stripe_once() {
    let slices = 1000..1000 + SLICE_COUNT;
    let mut ids: Vec<_> = slices.clone().map(|number| get_object_ids(number).into_inner()).collect();
    ids.sort();
    assert_eq!((ids[0].0, ids[ids.len() - 1].1), (0, u128::MAX));
    assert!(ids.array_windows().all(|[left, right]| left.1 + 1 == right.0));
    let (start_lsn, end_lsn) = (Lsn(7 * ARCHIVE_STRIPE_BYTES + 5), Lsn(900 * ARCHIVE_STRIPE_BYTES + 1));
    let mut stripes: Vec<_> = slices.flat_map(|number| iterate_stripes(number, start_lsn, end_lsn)).collect();
    stripes.sort();
    assert_eq!(stripes, Vec::from_iter((7..=900).map(|stripe| Lsn(stripe * ARCHIVE_STRIPE_BYTES))));
}
