//! Created endpoints, and replicas.

use branchline_types::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// `POST /v1/databases/{database}/endpoints` returns the read-only endpoint once its replicas serve.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateEndpoint {
    pub name: String,
    #[serde(default)]
    pub replica_count: usize,
    /// Of each replica. Defaults to that of the branch's primary.
    pub cache_bytes: Option<u64>,
    /// Defaults to the branch that `writes` points to.
    pub branch: Option<String>,
}

/// `PATCH /v1/databases/{database}/endpoints/{endpoint}` returns the endpoint once its replicas serve.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UpdateEndpoint {
    pub replica_count: Option<usize>,
    pub cache_bytes: Option<u64>,
}

/// `POST /v1/databases/{database}/endpoints/{endpoint}/replace-replicas` replaces them one at a time, and returns the endpoint.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReplaceReplicas {
    /// Replicas that have started since stay.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub started_before: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    Starting,
    Serving,
    Retiring,
    Failed,
}

/// The measurements are null if the replica did not answer.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Replica {
    pub node: String,
    pub state: ReplicaState,
    /// Committed WAL that it has not replayed.
    pub lag_bytes: Option<u64>,
    /// How long a probe has just waited for its read index and for replay, up to 500,000.
    pub wait_micros: Option<u64>,
    pub connection_count: Option<usize>,
}
