//! Keeps an endpoint from sending two histories under one timeline number, which a stock replica would mix.

#![allow(unsafe_code)]

use branchline_compute_shared::{Backend, CLAIM_REQUEST, Duty, call_wal_service};
use branchline_postgres_format::TimelineHistory;
use branchline_types::{Lsn, Result};

use super::command::StreamStart;
use crate::backend::CurrentProcess;
use crate::errors::{OBJECT_NOT_IN_PREREQUISITE_STATE, raise_error};
use crate::postgres::{is_in_recovery, sys};
use crate::route::{get_endpoint, has_endpoint};
use crate::server::get_server;

/// Call it before `command` runs.
pub fn check_command(command: &str) {
    let timeline = match StreamStart::parse(command) {
        Some(start) => start.timeline,
        None if command.starts_with("BASE_BACKUP") => None,
        None => return,
    };
    // A branch's own URI never moves, but a replica can take its base backup from there and then follow the endpoint.
    if (has_endpoint() || get_server().get_routing().is_ok_and(|routing| routing.has_duty(Duty::ServeEndpoint)))
        && let Err(error) = claim_timeline(timeline)
        && has_endpoint()
    {
        raise_error(sys::ERROR, OBJECT_NOT_IN_PREREQUISITE_STATE, error.message);
    }
}

fn claim_timeline(timeline: Option<u32>) -> Result<()> {
    let mut current_timeline = 0;
    let get_position = if is_in_recovery() { sys::GetXLogReplayRecPtr } else { sys::GetFlushRecPtr };
    // SAFETY: both functions only store the timeline.
    unsafe { get_position(&mut current_timeline) };
    let timeline = timeline.unwrap_or(current_timeline);
    let mut end_lsn = Some(Lsn::MAX).filter(|_| timeline == current_timeline);
    if timeline < current_timeline {
        let contents = std::fs::read(format!("pg_wal/{}", TimelineHistory::format_file_name(current_timeline)))?;
        end_lsn = TimelineHistory::parse_file(&contents)?.find_end(timeline);
    }
    // No WAL is sent for a timeline outside the history.
    let Some(end_lsn) = end_lsn else { return Ok(()) };
    let request = format!("{CLAIM_REQUEST}{timeline} {end_lsn} {}", get_endpoint());
    call_wal_service(get_server(), &request, || CurrentProcess.is_cancelled()).map(drop)
}
