//! Gives each branch timelines of its own, so that no two branches have a segment name in common.

use branchline_metadata::records::{ArchivingCursorRecord, ArchivingRecord, BranchRecord};
use branchline_metadata::{Metadata, Transaction};
use branchline_page_protocol::{ClusterState, SmallFile};
use branchline_postgres_format::{ControlFile, TimelineHistory};
use branchline_types::{BranchId, Lsn, Result};

/// The path is relative to the data directory.
pub fn format_history_path(timeline: u32) -> String {
    format!("pg_wal/{}", TimelineHistory::format_file_name(timeline))
}

/// Returns the timeline on which a server that starts from `control` at `lsn` must write. With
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
        let new_archiving = ArchivingRecord::new(database, current_timeline);
        let mut archiving = stored_archiving.map_or(new_archiving, |archiving| archiving.value);
        // A restore of the latest backup must skip this number, also if that backup was restored before.
        if archiving.last_timeline.is_multiple_of(ArchivingRecord::TIMELINES_PER_BACKUP)
            || archiving.is_lost_timeline(archiving.last_timeline)
        {
            metadata.wait_for_backup().await?;
        }
        archiving.last_timeline = archiving.last_timeline.max(current_timeline) + 1;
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
