//! Cluster membership.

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

/// Written by the node at each start, and by controllers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub name: NodeName,
    pub role: NodeRole,
    /// The release that the node last started with.
    pub version: String,
    pub failure_domain: String,
    pub control_address: String,
    pub data_address: String,
    /// The result of the controllers' probes. It guides placement; safety never depends on it.
    pub is_reachable: bool,
    /// A draining node receives no new work, and its work moves elsewhere.
    pub is_draining: bool,
}
define_record!(NodeRecord, "nodes", NodeName, |node| node.name.clone());

impl NodeRecord {
    pub fn is_eligible_for(&self, role: NodeRole) -> bool {
        self.role == role && self.is_reachable && !self.is_draining
    }
}
