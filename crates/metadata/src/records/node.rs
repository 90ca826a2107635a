//! Cluster membership.

use std::collections::BTreeSet;
use std::fmt::{self, Display};

use branchline_types::NodeName;
use serde::{Deserialize, Serialize};

use crate::define_record;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum NodeRole {
    Controller,
    LogServer,
    PageServer,
    ComputeAgent,
    Gateway,
}

impl Display for NodeRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// A fault of a node that answers the controllers' probes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeFault {
    /// The node keeps working if a controller relays its requests.
    EtcdUnreachable,
    ObjectStoreUnreachable,
    /// Controllers add it to a page server's fault of the object store, the disk or the log if another one lacks it.
    ServesNoShards,
    DiskUnresponsive,
    LogUnreachable,
    DiskUnwritable,
    /// A compute agent has had a signal to exit, and starts no server.
    Stopping,
    /// No gateway can connect to a compute agent's host.
    UnreachableFromGateways,
    /// A compute agent's clock differs from the log servers' by more than commits allow.
    WrongClock,
}

impl Display for NodeFault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::EtcdUnreachable => "cannot reach etcd",
            Self::ObjectStoreUnreachable => "cannot reach the object store",
            Self::ServesNoShards => "serves no shards",
            Self::DiskUnresponsive => "disk does not answer",
            Self::LogUnreachable => "cannot reach the log servers",
            Self::DiskUnwritable => "disk is full or fails writes",
            Self::Stopping => "stopping",
            Self::UnreachableFromGateways => "no gateway reaches it",
            Self::WrongClock => "clock is wrong",
        })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostResources {
    pub memory_bytes: u64,
    pub disk_bytes: u64,
}

/// The servers that a compute agent runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pool {
    #[default]
    Any,
    Production,
    Test,
}

impl Pool {
    pub fn accepts_server(self, is_test_branch: bool) -> bool {
        self != if is_test_branch { Self::Production } else { Self::Test }
    }
}

impl Display for Pool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl std::str::FromStr for Pool {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(text))
    }
}

/// Written by the node at each start, and by controllers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub name: NodeName,
    pub role: NodeRole,
    /// The release that the node last started with.
    pub version: String,
    /// That release's version of the protocols between nodes. Release 0.1.0 has version 0.
    #[serde(default)]
    pub protocol_version: u32,
    pub failure_domain: String,
    pub control_address: String,
    pub data_address: String,
    /// The result of the controllers' probes. It guides placement; safety never depends on it.
    pub is_reachable: bool,
    /// A draining node receives no new work, and its work moves elsewhere.
    pub is_draining: bool,
    /// As of the last probe that the node answered.
    #[serde(default)]
    pub faults: BTreeSet<NodeFault>,
    /// The host's memory, and the size of the file system that holds the node's data directory.
    pub resources: Option<HostResources>,
    #[serde(default)]
    pub pool: Pool,
}
define_record!(NodeRecord, "nodes", NodeName, |node| node.name.clone());

/// A new log server writes it with its `NodeRecord`, and deletes it once the metadata backup has that record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EnrollmentRecord {
    pub node: NodeName,
}
define_record!(EnrollmentRecord, "enrollments", NodeName, |enrollment| enrollment.node.clone());

impl NodeRecord {
    pub fn is_eligible_for(&self, role: NodeRole) -> bool {
        let refuses_work =
            [NodeFault::ServesNoShards, NodeFault::Stopping].iter().any(|fault| self.faults.contains(fault));
        self.role == role && self.is_reachable && !self.is_draining && !refuses_work
    }
}
