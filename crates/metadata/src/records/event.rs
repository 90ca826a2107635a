//! The history of restarts, swaps, moves and restores.

use std::fmt::Display;

use branchline_types::{BranchId, DatabaseId, Timestamp};
use serde::{Deserialize, Serialize};

use super::{BranchRecord, ComputeRecord, ComputeSpec};
use crate::{TableCache, define_record};

const MAX_CAUSE_BYTES: usize = 300;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// A new server took over as after a crash.
    Restart,
    /// The same, on another host and without a request.
    Failover,
    Swap,
    /// Of an endpoint.
    Move,
    Restore,
    Recovery,
    /// Replicas were added or retired.
    Replica,
    /// Two servers may have run `archive_command` for one file at once.
    Archive,
}

/// The transaction that makes a change also writes its event. A restart on the same host needs no transaction, so its agent
/// writes the event afterwards. The leader deletes old events.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EventRecord {
    pub branch: BranchId,
    pub time: Timestamp,
    /// The event outlives the branch. `None` if its writer did not know the branch yet.
    pub branch_name: Option<String>,
    pub kind: EventKind,
    pub description: String,
    pub cause: String,
}
define_record!(EventRecord, "events", (DatabaseId, String), |event| (
    event.branch.get_database(),
    format!("{}-{:x}", event.time.0, event.branch.get_number())
));

impl EventRecord {
    pub fn new(
        branches: &TableCache<BranchRecord>,
        branch: BranchId,
        kind: EventKind,
        description: String,
        cause: impl Display,
    ) -> Self {
        let mut cause = cause.to_string().replace(char::is_control, " ");
        cause.truncate(cause.floor_char_boundary(MAX_CAUSE_BYTES));
        let branch_name = branches.get_record(&branch).map(|record| record.name.clone());
        Self { branch, time: Timestamp::now(), branch_name, kind, description, cause }
    }
}

impl ComputeSpec {
    pub fn describe_replacement(&self, successor: &Self) -> String {
        format!("from {} to {}", self.node, successor.node)
    }
}

impl ComputeRecord {
    pub fn describe_swap(
        &self,
        branches: &TableCache<BranchRecord>,
        successor: &ComputeSpec,
        cause: &str,
    ) -> EventRecord {
        EventRecord::new(
            branches,
            self.branch,
            EventKind::Swap,
            self.get_primary().describe_replacement(successor),
            cause,
        )
    }
}
