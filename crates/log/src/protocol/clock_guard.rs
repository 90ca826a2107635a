//! Keeps commits from a wrong clock out of the log.
//!
//! A stamp from the future would raise the commit time of every later commit. A clock that is behind would date
//! commits earlier than they happened, and a restore would include them. Both are judged against the log servers'
//! clocks. A suspect chunk waits, because the servers' last readings may be the ones that are out of date.

use std::collections::VecDeque;
use std::time::Duration;

use branchline_metadata::records::LogCursor;
use branchline_types::{Error, Lsn, Result, Timestamp};

use super::MAX_CLOCK_SKEW;
use crate::clock::{BootTime, WallClock};

/// How long a chunk may stay suspect before the writer fails. It spans several heartbeats.
const SUSPECT_TIMEOUT: Duration = Duration::from_secs(3);

/// A chunk that completes a commit or abort record.
struct StampedChunk {
    start_lsn: Lsn,
    /// The commit time after the chunk, if the chunk raised it.
    new_commit_time: Option<Timestamp>,
    clock: WallClock,
}

pub struct ClockGuard {
    /// Chunks that were not admitted yet, in log order.
    waiting: VecDeque<StampedChunk>,
    sendable_lsn: Lsn,
    suspect_since: Option<BootTime>,
}

/// Returns an error if `clock` is behind `quorum_clock`, or `time` is ahead of it, by more than the bound.
fn check_clock(clock: WallClock, time: Option<Timestamp>, quorum_clock: WallClock, now: BootTime) -> Result<()> {
    let lead = time.map_or(Duration::ZERO, |time| time.get_duration_since(quorum_clock.get_time(now)));
    let (skew, direction) = (clock.get_lag_behind(quorum_clock), "behind").max((lead, "ahead of"));
    if skew > MAX_CLOCK_SKEW {
        return Err(Error::refused(format!(
            "this machine's clock is {skew:.1?} {direction} the log servers' clocks; the limit is {MAX_CLOCK_SKEW:?}"
        )));
    }
    Ok(())
}

impl ClockGuard {
    pub fn new(start_lsn: Lsn) -> Self {
        Self { waiting: VecDeque::new(), sendable_lsn: start_lsn, suspect_since: None }
    }

    /// Chunks from this LSN must not be sent yet.
    pub fn get_sendable_lsn(&self) -> Lsn {
        self.sendable_lsn
    }

    pub fn record_chunk(&mut self, start_lsn: Lsn, before: &LogCursor, after: &LogCursor, clock: WallClock) {
        if after.last_completion != before.last_completion {
            let new_commit_time = Some(after.position.commit_time).filter(|time| *time > before.position.commit_time);
            self.waiting.push_back(StampedChunk { start_lsn, new_commit_time, clock });
        }
    }

    /// Admits chunks up to `end_lsn` or the first suspect one. `is_recent` means that a quorum answered recently.
    pub fn admit_chunks(
        &mut self,
        end_lsn: Lsn,
        quorum_clock: Option<WallClock>,
        is_recent: bool,
        now: BootTime,
    ) -> Result<()> {
        let mut result = Ok(());
        while let (Some(chunk), Some(quorum_clock), Ok(())) = (self.waiting.front(), quorum_clock, &result) {
            result = check_clock(chunk.clock, chunk.new_commit_time, quorum_clock, now);
            if result.is_ok() {
                self.waiting.pop_front();
                self.suspect_since = None;
            }
        }
        self.sendable_lsn = self.waiting.front().map_or(end_lsn, |chunk| chunk.start_lsn);
        self.suspect_since = (result.is_err() && is_recent).then(|| self.suspect_since.unwrap_or(now));
        if self.suspect_since.is_some_and(|since| now >= since + SUSPECT_TIMEOUT) { result } else { Ok(()) }
    }
}
