//! The epochs of each branch's log.

use branchline_types::{BranchId, ComputeId, EpochNumber, LogPosition, NodeName, Timestamp};
use serde::{Deserialize, Serialize};

use crate::define_record;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub number: EpochNumber,
    pub writer: ComputeId,
    pub log_servers: [NodeName; 3],
    pub start: LogPosition,
    /// `None` while the epoch is open. Only the last epoch can be open.
    pub end: Option<LogPosition>,
}

/// Created by a controller together with the branch, and afterwards written only by the log crate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRecord {
    pub branch: BranchId,
    /// The fork point, or a root branch's first state. The branch's own WAL begins here.
    pub start: LogPosition,
    pub wal_segment_bytes: u32,
    pub epochs: Vec<Epoch>,
    /// Every commit of a future epoch has a later commit time.
    pub time_floor: Timestamp,
}
define_record!(LogRecord, "logs", BranchId, |log| log.branch);

impl LogRecord {
    pub fn new(branch: BranchId, start: LogPosition, wal_segment_bytes: u32, time_floor: Timestamp) -> Self {
        Self { branch, start, wal_segment_bytes, epochs: Vec::new(), time_floor }
    }
}
