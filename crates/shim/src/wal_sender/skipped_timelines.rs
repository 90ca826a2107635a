//! Leads a consumer through each timeline number that the server's history has skipped, as a timeline without WAL.
//!
//! `pg_receivewal` fetches only the history files of the timelines that it streams, and stock recovery from its directory
//! stops its search for the latest timeline at the first missing file.

use std::cell::Cell;
use std::ffi::CString;

use branchline_postgres_format::{TimelineGap, TimelineHistory};
use branchline_types::Result;

use super::command::{StreamStart, get_command};
use crate::protocol_messages::{COPY_BOTH_RESPONSE, COPY_DONE, put_message};
use crate::server::get_server;

// Another branch can have WAL on a skipped number, so only a consumer that has asked for the timeline before the gap gets one.
thread_local!(static ANNOUNCED_GAP: Cell<Option<TimelineGap>> = const { Cell::new(None) });

/// Returns the contents that replace the history file `path`, from which `START_REPLICATION` takes the end and the
/// successor of the requested timeline.
pub fn substitute_history(path: &str) -> Result<Option<Vec<u8>>> {
    let current_timeline = path.strip_prefix("pg_wal/").and_then(TimelineHistory::parse_file_name);
    let (Some(current_timeline), Some(StreamStart { lsn, timeline: Some(timeline) })) =
        (current_timeline, current_timeline.and_then(|_| StreamStart::parse(&get_command()?)))
    else {
        return Ok(None);
    };
    let mut history = TimelineHistory::parse_file(&std::fs::read(path)?)?;
    if let Some(gap) = ANNOUNCED_GAP.get().filter(|gap| gap.contains(timeline) && lsn <= gap.lsn) {
        // The timeline ends at the requested LSN, because a single byte would cost the consumer a whole segment file.
        history.insert_entry(timeline, lsn);
        if gap.contains(timeline + 1) {
            history.insert_entry(timeline + 1, lsn);
        }
    } else if let Some(gap) = history.find_gap(timeline, current_timeline) {
        ANNOUNCED_GAP.set(Some(gap));
        history.insert_entry(timeline + 1, gap.lsn);
    }
    if history.find_end(timeline) == Some(lsn) {
        // PostgreSQL omits the copy, without which `pg_receivewal` fails. It ignores the client's part of this one.
        put_message(COPY_BOTH_RESPONSE, &[0; 3]);
        put_message(COPY_DONE, &[]);
    }
    Ok(Some(history.encode_file()))
}

/// A WAL sender reads a timeline's last segment from the successor's file. Returns that of the real successor, if `path`
/// has a skipped number.
pub fn redirect_segment(path: &str) -> Option<CString> {
    let gap = ANNOUNCED_GAP.get()?;
    let segment_size = get_server().get_segment_size();
    let (_, lsn) =
        segment_size.parse_file_name(path.strip_prefix("pg_wal/")?).filter(|(timeline, _)| gap.contains(*timeline))?;
    CString::new(format!("pg_wal/{}", segment_size.format_file_name(gap.next_timeline, lsn))).ok()
}
