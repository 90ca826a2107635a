//! The recent PostgreSQL log lines that a compute agent keeps.

use branchline_types::{BranchId, Timestamp};
use serde::{Deserialize, Serialize};

/// Returns the branch's lines whose time is greater than `after`, oldest first.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadServerLog {
    pub branch: BranchId,
    pub after: Timestamp,
}
crate::define_call!(ReadServerLog => Vec<ServerLogLine>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerLogLine {
    /// It increases strictly among the lines of one branch on one agent, so it serves as a cursor.
    pub time: Timestamp,
    pub text: String,
}
