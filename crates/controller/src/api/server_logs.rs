//! A branch's PostgreSQL log.

use branchline_types::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The query string of `GET /v1/databases/{database}/branches/{branch}/logs`, which returns a [`ServerLog`].
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ServerLogQuery {
    /// The `cursor` of an earlier response, to get only newer lines.
    pub cursor: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ServerLog {
    /// Oldest first.
    pub lines: Vec<LogLine>,
    pub cursor: String,
    /// Compute agents that did not answer. Any lines that they have are missing.
    pub unreachable_nodes: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LogLine {
    #[schema(value_type = String, format = DateTime)]
    pub time: Timestamp,
    pub node: String,
    pub text: String,
}
