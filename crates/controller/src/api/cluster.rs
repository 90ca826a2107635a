//! Nodes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// `GET /v1/nodes` returns an array of these.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub version: String,
    pub address: String,
    pub failure_domain: String,
    /// For a compute agent: `any`, `production` or `test`.
    pub pool: Option<String>,
    pub reachable: bool,
    pub draining: bool,
    /// What keeps a reachable node from doing its job, such as `cannot reach etcd`.
    #[serde(default)]
    pub faults: Vec<String>,
    /// Computes, shards or log replicas, according to the role.
    pub assignment_count: usize,
}

/// `POST /v1/nodes/{node}/drain` returns it once the node has no work.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DrainedNode {
    #[serde(flatten)]
    pub node: Node,
    /// The swaps that moved a compute agent's servers, by `DATABASE/BRANCH`.
    #[serde(default)]
    pub swaps: BTreeMap<String, super::SwapSummary>,
}

/// The result of `GET /v1/nodes/{node}/drain`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DrainProgress {
    /// The work that is still on a draining node, as text for users. It is empty if the node is not draining.
    pub waiting_for: Vec<String>,
}
