//! Calls whose caller does not depend on the serving crate, one module for each serving role.

pub mod agent;
pub mod controller;
pub mod gateway;
pub mod page_server;

use serde::{Deserialize, Serialize};

/// Served by every node.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetNodeName;
crate::define_call!(GetNodeName => branchline_types::NodeName);
