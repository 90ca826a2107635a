//! The parts of a branch's first state that differ from the source's files.

use branchline_metadata::records::{CopyProgress, FollowState};
use branchline_postgres_format::{ControlFile, SegmentSize, TimelineHistory, WalDecoder};
use branchline_types::{LogPosition, Lsn, PAGE_SIZE, Result};
use bytes::Bytes;

use crate::connection::{SourceConnection, build_protocol_error};

pub fn build_follow_state(system_identifier: u64, timeline: u32, start_lsn: Lsn) -> FollowState {
    FollowState {
        system_identifier,
        timeline,
        consistent_lsn: None,
        copy_progress: CopyProgress::default(),
        imported_lsn: start_lsn,
        source_lsn: start_lsn,
        is_source_shut_down: false,
        connection_error: None,
    }
}

/// Returns the position of the record boundary `start_lsn`, from the `xl_prev` of the record that follows it.
pub async fn find_start_position(
    connection: &mut SourceConnection,
    timeline: u32,
    segment_size: SegmentSize,
    start_lsn: Lsn,
) -> Result<LogPosition> {
    let mut decoder = WalDecoder::new(start_lsn, segment_size);
    loop {
        let lsn = decoder.get_input_lsn();
        let path = format!("pg_wal/{}", segment_size.format_file_name(timeline, lsn));
        let bytes = connection.read_file_range(&path, lsn - segment_size.get_segment_start(lsn), PAGE_SIZE).await?;
        let bytes = bytes.filter(|bytes| !bytes.is_empty()).ok_or_else(|| build_protocol_error("WAL"))?;
        if let Some(record) = decoder.decode_record(&mut &bytes[..])? {
            return Ok(LogPosition {
                lsn: start_lsn,
                last_record_lsn: record.header.previous_lsn,
                ..LogPosition::default()
            });
        }
    }
}

/// Without this file, no later timeline would lead back to the source's own backups.
pub async fn read_timeline_history(connection: &mut SourceConnection, timeline: u32) -> Result<Option<Bytes>> {
    connection.read_file(&format!("pg_wal/{}", TimelineHistory::format_file_name(timeline))).await
}

/// Redo does not maintain page checksums, because storage has its own.
pub fn disable_checksums(control_file: &[u8]) -> Result<Vec<u8>> {
    let mut control = ControlFile::parse(control_file)?;
    control.data_checksum_version = 0;
    Ok(control.encode())
}
