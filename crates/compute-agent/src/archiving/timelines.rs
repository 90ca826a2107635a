//! Gives each branch timelines of its own, so that no two branches have a segment name in common.
//!
//! That holds without `archive_mode` too, because a stock replica tells two histories apart only by their timelines.

use std::sync::Arc;

use branchline_metadata::records::{ArchivingCursorRecord, ArchivingRecord, BranchRecord};
use branchline_metadata::{Metadata, Transaction};
use branchline_page_protocol::{ClusterState, SmallFile};
use branchline_postgres_format::{ControlFile, TimelineHistory};
use branchline_types::{BranchId, DatabaseId, Lsn, Result};

use crate::blocking::run_blocking;
use crate::directory::ServerDirectory;

/// The path is relative to the data directory.
pub fn format_history_path(timeline: u32) -> String {
    format!("pg_wal/{}", TimelineHistory::format_file_name(timeline))
}

/// Returns the next value of `stored`, whose `last_timeline` is unused and above `previous_timeline`.
async fn advance_last_timeline(
    metadata: &Metadata,
    database: DatabaseId,
    stored: Option<&ArchivingRecord>,
    previous_timeline: u32,
    has_archiver: bool,
) -> Result<ArchivingRecord> {
    let mut archiving = stored.cloned().unwrap_or_else(|| ArchivingRecord::new(database, previous_timeline));
    // A restore of the latest backup must skip an archive's number, also if that backup was restored before.
    if (archiving.last_timeline.is_multiple_of(ArchivingRecord::TIMELINES_PER_BACKUP)
        || archiving.is_lost_timeline(archiving.last_timeline))
        && (has_archiver || !metadata.list_records::<ArchivingCursorRecord>(&database).await?.is_empty())
    {
        metadata.wait_for_backup().await?;
    }
    archiving.last_timeline = archiving.last_timeline.max(previous_timeline);
    if has_archiver {
        archiving.begin_archive();
    }
    archiving.last_timeline += 1;
    Ok(archiving)
}

/// Returns an unused timeline above `previous_timeline`, for a server without `archive_mode`.
pub async fn allocate_unarchived_timeline(
    metadata: &Metadata,
    branch: BranchId,
    previous_timeline: u32,
) -> Result<u32> {
    let database = branch.get_database();
    loop {
        let stored = metadata.get_record::<ArchivingRecord>(&database).await?;
        let archiving = advance_last_timeline(metadata, database, stored.as_deref(), previous_timeline, false).await?;
        let transaction =
            Transaction::new().require_current(&database, stored.as_ref()).require_present::<BranchRecord>(&branch);
        if metadata.commit_transaction(transaction.put_record(&archiving)).await?.is_some() {
            return Ok(archiving.last_timeline);
        }
        metadata.get_required::<BranchRecord>(&branch).await?;
    }
}

/// Returns the timeline on which a server with `archive_mode` that starts from `control` at `lsn` must write. With
/// `needs_new_timeline`, it is one that no server has used.
pub async fn allocate_timeline(
    metadata: &Metadata,
    branch: BranchId,
    control: &ControlFile,
    lsn: Lsn,
    needs_new_timeline: bool,
) -> Result<u32> {
    let database = branch.get_database();
    let current_timeline = control.checkpoint.timeline;
    loop {
        let (stored_archiving, stored_cursor, branch_record) = tokio::try_join!(
            metadata.get_record::<ArchivingRecord>(&database),
            metadata.get_record::<ArchivingCursorRecord>(&branch),
            metadata.get_required::<BranchRecord>(&branch)
        )?;
        let transaction = Transaction::new()
            .require_current(&database, stored_archiving.as_ref())
            .require_current(&branch, stored_cursor.as_ref())
            .require_present::<BranchRecord>(&branch);
        // A branch on a lost timeline may have had a cursor, which began at its fork.
        let may_have_archived =
            stored_archiving.as_ref().is_some_and(|record| record.is_lost_timeline(current_timeline));
        let fork = branch_record.ancestry.first().filter(|_| may_have_archived);
        let next_lsn = control.segment_size.get_segment_start(fork.map_or(lsn, |fork| fork.position.lsn));
        let new_cursor = ArchivingCursorRecord { branch, timelines: Vec::new(), next_lsn };
        let mut cursor = stored_cursor.map_or(new_cursor, |cursor| cursor.value);
        let is_outdated = stored_archiving.as_ref().is_some_and(|record| record.is_outdated_timeline(current_timeline));
        if !needs_new_timeline && !is_outdated && cursor.timelines.contains(&current_timeline) {
            return Ok(current_timeline);
        }
        // Even a root branch can share its timeline, with the source of its import.
        let archiving =
            advance_last_timeline(metadata, database, stored_archiving.as_deref(), current_timeline, true).await?;
        cursor.timelines.push(archiving.last_timeline);
        if metadata.commit_transaction(transaction.put_record(&archiving).put_record(&cursor)).await?.is_some() {
            return Ok(archiving.last_timeline);
        }
    }
}

/// Returns the setting, and adds the file to `state`, that make a standby's promotion begin `timeline`.
///
/// PostgreSQL chooses the successor of its recovery target, so the target is an alias of the current timeline. The
/// file serves only for the start, after which `WalService::write_timeline_history` replaces it.
pub fn configure_promotion(state: &mut ClusterState, timeline: u32) -> (&'static str, String) {
    let current_timeline = state.control.checkpoint.timeline;
    let target_timeline = timeline - 1;
    if target_timeline > current_timeline {
        state.files.push(SmallFile {
            path: format_history_path(target_timeline),
            contents: TimelineHistory::default().derive_history(current_timeline, target_timeline).encode_file(),
        });
    }
    ("recovery_target_timeline", target_timeline.to_string())
}

/// Makes the promotion of a read replica begin an unused timeline. Call it when replay has reached the end of the log.
///
/// A replica's recovery target is the last of its consecutive history files, so each skipped number becomes an alias.
pub async fn reserve_replica_timeline(
    metadata: &Metadata,
    branch: BranchId,
    directory: &Arc<ServerDirectory>,
) -> Result<()> {
    let names = directory.list_file_names("pg_wal")?;
    let current_timeline = names.iter().filter_map(|name| TimelineHistory::parse_file_name(name)).max().unwrap_or(1);
    let contents = directory.read_file_if_present(&format_history_path(current_timeline))?;
    let history = TimelineHistory::parse_file(&contents.unwrap_or_default())?;
    let timeline = allocate_unarchived_timeline(metadata, branch, current_timeline).await?;
    let directory = directory.clone();
    run_blocking(move || {
        (current_timeline + 1..timeline).rev().try_for_each(|alias| {
            let contents = history.derive_history(current_timeline, alias).encode_file();
            directory.replace_file(&format_history_path(alias), &contents)
        })
    })
    .await
}
