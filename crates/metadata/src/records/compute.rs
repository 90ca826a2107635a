//! Desired and observed state of PostgreSQL servers.

use std::path::PathBuf;

use branchline_types::{BranchId, ComputeId, NodeName, Timestamp};
use serde::{Deserialize, Serialize};

use crate::define_record;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComputeSpec {
    pub id: ComputeId,
    pub node: NodeName,
    /// A stock PostgreSQL installation on `node`, or `None` for the agent's default.
    pub postgres_directory: Option<PathBuf>,
    /// Such a server warms only part of its cache, and slowly.
    pub is_test_branch: bool,
}

/// A hot standby that a swap is preparing. Making `spec` the record's primary commits the swap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    pub spec: ComputeSpec,
    /// After this time any controller removes the replacement, because the swap's own controller has failed.
    pub expires_at: Timestamp,
    /// What the swap is waiting for, as text for users.
    pub progress: String,
}

/// The server that a branch should have. Controllers write it; it is absent for a stopped branch.
///
/// The named agent runs the server and restarts it after a crash. Only that compute may open an epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComputeRecord {
    pub branch: BranchId,
    pub primary: ComputeSpec,
    pub replacement: Option<Replacement>,
    /// A standing standby, on another node than `primary`. A failover makes it the primary.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub standby: Option<ComputeSpec>,
}
define_record!(ComputeRecord, "computes", BranchId, |compute| compute.branch);

impl ComputeRecord {
    pub fn iterate_specs(&self) -> impl Iterator<Item = &ComputeSpec> {
        let replacement = self.replacement.as_ref().map(|replacement| &replacement.spec);
        std::iter::once(&self.primary).chain(replacement).chain(&self.standby)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ComputeState {
    /// The server is starting, restarting or stopping, or is still a standby.
    Starting,
    /// The postmaster with process ID `pid` accepts connections at `address` (`HOST:PORT`).
    Running {
        address: String,
        pid: u32,
        is_warm: bool,
        started_at: Timestamp,
        postgres_version: String,
        /// The names of the settings without which the server had to start.
        #[serde(default)]
        ignored_settings: Vec<String>,
        /// Those of them whose ignored value is the database's own, and not one of `ALTER SYSTEM`.
        #[serde(default)]
        missing_settings: Vec<String>,
    },
    /// The server has lost its lease, and serves nothing until it regains it.
    WithoutLease,
    /// The last start failed. The agent keeps trying.
    Failed { message: String },
}

impl ComputeState {
    pub fn get_failure(&self) -> Option<&str> {
        match self {
            Self::WithoutLease => Some("the server cannot reach a quorum of log servers"),
            Self::Failed { message } => Some(message),
            Self::Starting | Self::Running { .. } => None,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheStatus {
    /// The size of a primary's latest hot set, or of the latest one that a standing standby's host holds.
    pub hot_page_count: u64,
    /// The postmaster of a standing standby, while it is warm and current.
    pub standby_pid: Option<u32>,
}

/// Written by the compute's agent, which deletes it once the server has stopped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComputeStatusRecord {
    pub branch: BranchId,
    pub id: ComputeId,
    pub node: NodeName,
    pub state: ComputeState,
    /// The server of a test branch waits for other starts on its host.
    #[serde(default)]
    pub is_queued: bool,
    /// The time since which a running server has had no client connection. It is updated every few seconds.
    pub idle_since: Option<Timestamp>,
    /// Why the agent limits the WAL rate of a running server, while it does.
    pub backpressure: Option<String>,
    /// Which of the storage nodes that the server needs its host cannot reach, while it cannot.
    pub storage_fault: Option<String>,
    #[serde(default)]
    pub cache: CacheStatus,
}
define_record!(ComputeStatusRecord, "compute-statuses", (BranchId, ComputeId), |status| (status.branch, status.id));

impl ComputeStatusRecord {
    pub fn is_faulty(&self) -> bool {
        self.state.get_failure().is_some() || self.storage_fault.is_some()
    }
}
