//! Exact scans of WAL. An index narrows a search to a short range, and these functions finish it.

use branchline_metadata::records::LogCursor;
use branchline_postgres_format::{Event, Record, SegmentSize, WalDecoder, Xid};
use branchline_types::{LogPosition, Lsn, Result, Timestamp};
use serde::{Deserialize, Serialize};

/// Validates a WAL stream and tracks its cursor.
pub struct WalScanner {
    decoder: WalDecoder,
    cursor: LogCursor,
}

impl WalScanner {
    pub fn new(start: LogCursor, segment_size: SegmentSize) -> Self {
        Self { decoder: WalDecoder::resume_at(start.position, segment_size), cursor: start }
    }

    /// Returns the cursor after the last whole record.
    pub fn get_cursor(&self) -> LogCursor {
        self.cursor
    }

    /// Calls `visit` with each record that `bytes` completes, and with the cursors before and after it.
    pub fn scan_bytes(
        &mut self,
        mut bytes: &[u8],
        mut visit: impl FnMut(&Record, &LogCursor, &LogCursor) -> Result<()>,
    ) -> Result<()> {
        while let Some(record) = self.decoder.decode_record(&mut bytes)? {
            let before = self.cursor;
            let stamp = record.get_completion_time();
            let commit_time = before.position.commit_time.max(stamp.unwrap_or(before.position.commit_time));
            self.cursor.position = LogPosition { lsn: record.end_lsn, last_record_lsn: record.start_lsn, commit_time };
            if stamp.is_some() {
                self.cursor.last_completion = self.cursor.position;
            }
            visit(&record, &before, &self.cursor)?;
        }
        Ok(())
    }
}

/// What a search looks for. Once a position is past the target, every later position is too.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Target {
    Time(Timestamp),
    Lsn(Lsn),
}

impl Target {
    pub fn is_before(self, position: &LogPosition) -> bool {
        match self {
            Self::Time(time) => time < position.commit_time,
            Self::Lsn(lsn) => lsn < position.lsn,
        }
    }

    /// Returns the last cursor in `wal` that is not past the target, or else `start`, where `wal` begins.
    pub fn find_cursor(self, start: LogCursor, segment_size: SegmentSize, wal: &[u8]) -> Result<LogCursor> {
        let mut found = start;
        WalScanner::new(start, segment_size).scan_bytes(wal, |_, _, after| {
            if !self.is_before(&after.position) {
                found = *after;
            }
            Ok(())
        })?;
        Ok(found)
    }
}

/// Where a transaction committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitLocation {
    /// End of the previous commit or abort record, or the start of the branch's own log.
    pub before: LogPosition,
    /// End of the commit record. Its `commit_time` is the transaction's commit time.
    pub end: LogPosition,
}

/// Calls `visit` with the transaction and the subtransactions that `record` commits, if any.
pub fn visit_committed_xids(record: &Record, visit: impl FnMut(Xid)) -> Result<()> {
    if record.get_completion_time().is_some()
        && let Event::Completion(completion) = record.decode_event()?
        && completion.is_commit
    {
        std::iter::once(completion.xid).chain(completion.subtransactions).for_each(visit);
    }
    Ok(())
}

/// Scans `wal`, which continues the input of `scanner`, for commits of `xid`.
pub fn find_commits(scanner: &mut WalScanner, wal: &[u8], xid: Xid) -> Result<Vec<CommitLocation>> {
    let mut locations = Vec::new();
    scanner.scan_bytes(wal, |record, before, after| {
        let location = CommitLocation { before: before.last_completion, end: after.position };
        visit_committed_xids(record, |committed| locations.extend((committed == xid).then_some(location)))
    })?;
    Ok(locations)
}
