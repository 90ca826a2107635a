//! Desired and observed state of PostgreSQL servers.

use std::path::PathBuf;

use branchline_types::{BranchId, ComputeId, NodeName, Timestamp};
use serde::{Deserialize, Deserializer, Serialize};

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
    /// For the swap's `EventRecord`.
    #[serde(default)]
    pub cause: String,
}

/// A hot standby that serves the clients of one read-only endpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    pub spec: ComputeSpec,
    pub endpoint: String,
    /// `None` means the size of the primary's cache.
    pub cache_bytes: Option<u64>,
    /// Gateways move their connections to other servers. The replica serves until they have left, or until this time.
    pub retirement_deadline: Option<Timestamp>,
}

/// A server of a branch, by its role.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "role", rename_all = "snake_case")]
pub enum AssignedServer {
    /// Only this server may open an epoch.
    Primary {
        spec: ComputeSpec,
    },
    Replacement(Replacement),
    /// A standing standby, on another node than the primary. A failover makes it the primary.
    Standby {
        spec: ComputeSpec,
    },
    Replica(Replica),
}

impl AssignedServer {
    pub fn get_spec(&self) -> &ComputeSpec {
        let (Self::Primary { spec }
        | Self::Replacement(Replacement { spec, .. })
        | Self::Standby { spec }
        | Self::Replica(Replica { spec, .. })) = self;
        spec
    }

    fn is_primary(&self) -> bool {
        matches!(self, Self::Primary { .. })
    }
}

/// The servers that a branch should have. Controllers write it; it is absent for a stopped branch.
///
/// Each named agent runs its server, and restarts it after a crash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComputeRecord {
    pub branch: BranchId,
    /// The first server is the only primary.
    #[serde(deserialize_with = "deserialize_servers")]
    servers: Vec<AssignedServer>,
}
define_record!(ComputeRecord, "computes", BranchId, |compute| compute.branch);

fn deserialize_servers<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<AssignedServer>, D::Error> {
    let servers = Vec::deserialize(deserializer)?;
    match servers.iter().rposition(AssignedServer::is_primary) {
        Some(0) => Ok(servers),
        _ => Err(serde::de::Error::custom("`servers` must begin with its only primary")),
    }
}

impl ComputeRecord {
    pub fn new(branch: BranchId, primary: ComputeSpec) -> Self {
        Self { branch, servers: vec![AssignedServer::Primary { spec: primary }] }
    }

    pub fn get_servers(&self) -> &[AssignedServer] {
        &self.servers
    }

    pub fn iterate_specs(&self) -> impl Iterator<Item = &ComputeSpec> {
        self.servers.iter().map(AssignedServer::get_spec)
    }

    pub fn get_primary(&self) -> &ComputeSpec {
        self.servers[0].get_spec()
    }

    pub fn get_replacement(&self) -> Option<&Replacement> {
        self.servers.iter().find_map(|server| match server {
            AssignedServer::Replacement(replacement) => Some(replacement),
            _ => None,
        })
    }

    pub fn get_standby(&self) -> Option<&ComputeSpec> {
        self.servers.iter().find_map(|server| match server {
            AssignedServer::Standby { spec } => Some(spec),
            _ => None,
        })
    }

    pub fn iterate_replicas(&self) -> impl Iterator<Item = &Replica> {
        self.servers.iter().filter_map(|server| match server {
            AssignedServer::Replica(replica) => Some(replica),
            _ => None,
        })
    }

    /// Omits the replicas that are retiring.
    pub fn list_active_replicas(&self, endpoint: &str) -> Vec<&Replica> {
        let is_active = |replica: &&Replica| replica.endpoint == endpoint && replica.retirement_deadline.is_none();
        self.iterate_replicas().filter(is_active).collect()
    }

    /// Returns a copy with another primary. It lacks the replacement, and any standby on the node of `primary`.
    #[must_use]
    pub fn with_primary(&self, primary: ComputeSpec) -> Self {
        let mut record = self.clone();
        record.servers.retain(|server| match server {
            AssignedServer::Primary { .. } | AssignedServer::Replacement(_) => false,
            AssignedServer::Standby { spec } => spec.node != primary.node,
            AssignedServer::Replica(replica) => replica.spec.id != primary.id,
        });
        record.servers.insert(0, AssignedServer::Primary { spec: primary });
        record
    }

    #[must_use]
    pub fn with_replacement(&self, replacement: Option<Replacement>) -> Self {
        let mut record = self.clone();
        record.servers.retain(|server| !matches!(server, AssignedServer::Replacement(_)));
        record.servers.extend(replacement.map(AssignedServer::Replacement));
        record
    }

    #[must_use]
    pub fn with_standby(&self, standby: Option<ComputeSpec>) -> Self {
        let mut record = self.clone();
        record.servers.retain(|server| !matches!(server, AssignedServer::Standby { .. }));
        record.servers.extend(standby.map(|spec| AssignedServer::Standby { spec }));
        record
    }

    #[must_use]
    pub fn with_replicas(&self, replicas: impl IntoIterator<Item = Replica>) -> Self {
        let mut record = self.clone();
        record.servers.retain(|server| !matches!(server, AssignedServer::Replica(_)));
        record.servers.extend(replicas.into_iter().map(AssignedServer::Replica));
        record
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ComputeState {
    /// The server is starting, restarting or stopping.
    Starting,
    /// The postmaster with process ID `pid` replays the log, and accepts no client.
    Standby {
        pid: u32,
        /// A standing standby is warm and current, so that a failover to it is faster than a restart.
        is_ready: bool,
        #[serde(default)]
        postgres_version: String,
    },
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
        /// The unlogged relations whose rows this server's start did not keep.
        #[serde(default)]
        emptied_unlogged_relation_count: usize,
    },
    /// The postmaster with process ID `pid` replays the log, and accepts its endpoint's connections at `address`.
    Replica { address: String, pid: u32, started_at: Timestamp, postgres_version: String },
    /// The server has lost its lease, and serves nothing until it regains it.
    WithoutLease,
    /// The last start failed. The agent keeps trying.
    Failed { message: String },
}

impl ComputeState {
    pub fn get_ready_standby_pid(&self) -> Option<u32> {
        if let Self::Standby { pid, is_ready: true, .. } = *self { Some(pid) } else { None }
    }

    pub fn get_failure(&self) -> Option<&str> {
        match self {
            Self::WithoutLease => Some("the server cannot reach a quorum of log servers"),
            Self::Failed { message } => Some(message),
            Self::Starting | Self::Standby { .. } | Self::Running { .. } | Self::Replica { .. } => None,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheStatus {
    /// The size of a primary's latest hot set, or of the latest one that a standing standby's host holds.
    pub hot_page_count: u64,
}

/// Written by the compute's agent, which deletes it once the server has stopped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComputeStatusRecord {
    pub branch: BranchId,
    pub id: ComputeId,
    pub node: NodeName,
    pub state: ComputeState,
    /// The server waits for other starts on its host.
    #[serde(default)]
    pub is_queued: bool,
    /// The server's start has stopped making progress.
    #[serde(default)]
    pub is_stalled: bool,
    /// The time since which a running server has had no client connection. It is updated every few seconds.
    pub idle_since: Option<Timestamp>,
    /// The server has `writes` and an archiver, but archives nothing until a swap gives it the highest timeline.
    #[serde(default)]
    pub needs_new_timeline: bool,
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
