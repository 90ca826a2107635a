//! Calls whose caller does not depend on the serving crate, one module for each serving role.

pub mod access;
pub mod agent;
pub mod archiving;
pub mod conditional;
pub mod controller;
pub mod dependencies;
pub mod endpoint_state;
pub mod gateway;
pub mod history;
pub mod import;
pub mod page_server;
pub mod schema_diff;
pub mod scrub;
pub mod server_logs;
pub mod swap_timeouts;
pub mod unlogged;

use branchline_types::{NodeName, Timestamp};
use serde::{Deserialize, Serialize};

/// Nodes with different versions never run together. Increment it if a release cannot work beside the previous one.
pub const NODE_PROTOCOL_VERSION: u32 = 4;

/// Served by every node.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProbeNode;
crate::define_call!(ProbeNode => ProbeReply);

#[derive(Debug, Serialize, Deserialize)]
pub struct ProbeReply {
    pub name: NodeName,
    /// The node's wall clock.
    pub time: Timestamp,
    #[serde(default)]
    pub links: LinkStatus,
    #[serde(default)]
    pub protocol_version: u32,
}

/// The results of a node's own probes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LinkStatus {
    pub is_etcd_unreachable: bool,
    pub is_object_store_unreachable: bool,
    pub is_disk_unresponsive: bool,
    /// Only page servers probe this link.
    #[serde(default)]
    pub is_log_unreachable: bool,
    #[serde(default)]
    pub is_disk_unwritable: bool,
    #[serde(default)]
    pub is_stopping: bool,
}
pub mod subscriptions;
