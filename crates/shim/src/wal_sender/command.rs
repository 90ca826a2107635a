//! The replication command that a WAL sender is running. Its keywords are case-sensitive.

#![allow(unsafe_code)]

use branchline_types::Lsn;

use crate::postgres::{borrow_text, read_global, sys};

pub fn get_command() -> Option<String> {
    let command = read_global!(debug_query_string);
    // SAFETY: PostgreSQL keeps the text during the command.
    (read_global!(MyBackendType) == sys::B_WAL_SENDER && !command.is_null())
        .then(|| String::from_utf8_lossy(unsafe { borrow_text(command) }.trim_ascii_start()).into_owned())
}

/// The arguments of a physical `START_REPLICATION`.
pub struct StreamStart {
    pub lsn: Lsn,
    /// `None` stands for the server's current one.
    pub timeline: Option<u32>,
}

impl StreamStart {
    /// PostgreSQL has accepted the syntax of `command`.
    pub fn parse(command: &str) -> Option<Self> {
        let arguments = command.strip_prefix("START_REPLICATION")?.trim_end().trim_end_matches(';');
        let (lsn, timeline) = match arguments.split_ascii_whitespace().collect::<Vec<_>>()[..] {
            [.., "LOGICAL", _] => return None,
            [.., lsn, "TIMELINE", timeline] => (lsn, Some(timeline.parse().ok()?)),
            [.., lsn] => (lsn, None),
            [] => return None,
        };
        Some(Self { lsn: lsn.parse().ok()?, timeline })
    }
}
