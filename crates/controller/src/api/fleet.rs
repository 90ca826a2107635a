//! Servers and events of all databases.

use std::path::PathBuf;

pub use branchline_metadata::records::EventKind;
use branchline_types::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The query string of `GET /v1/servers`, which returns an array of [`Server`].
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ServerQuery {
    pub database: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ServerRole {
    Primary,
    Replacement,
    Standby,
    Replica,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Server {
    pub database: String,
    pub branch: String,
    pub role: ServerRole,
    pub node: String,
    /// Null while the server does not run.
    pub pid: Option<u32>,
    /// Null while the server does not run.
    pub postgres_version: Option<String>,
    /// Null for the compute agent's own installation.
    #[schema(value_type = Option<String>)]
    pub postgres_directory: Option<PathBuf>,
    /// Since when a primary or a replica has accepted clients.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub started_at: Option<Timestamp>,
}

/// The query string of `GET /v1/events`, which returns an array of [`Event`], oldest first.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EventQuery {
    pub database: Option<String>,
    #[param(value_type = Option<String>, format = DateTime)]
    pub since: Option<Timestamp>,
    /// The greatest `sequence_number` of the earlier responses, to get only the events that were recorded since.
    pub after: Option<i64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Event {
    pub sequence_number: i64,
    #[schema(value_type = String, format = DateTime)]
    pub time: Timestamp,
    pub database: String,
    pub branch: String,
    /// `restart`, `failover`, `swap`, `move`, `restore`, `recovery` or `replica`.
    #[schema(value_type = String)]
    pub kind: EventKind,
    pub description: String,
    pub cause: String,
}

/// `GET /v1/recoveries` returns an array of these, with each branch after its ancestors.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NeededRecovery {
    pub database: String,
    /// It is `NAME@ID` for a deleted branch.
    pub branch: String,
}

/// `POST /v1/databases/{database}/branches/{branch}/swap-preview` takes the body of a swap, and changes nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct SwapPreview {
    pub database: String,
    pub branch: String,
    /// Why the swap would be refused.
    pub refusal: Option<String>,
    /// The old server does not respond, so the new one would start as after a crash.
    pub would_restart: bool,
    /// The jobs and the oldest long transactions, which the swap would wait for, or end if it is forced.
    pub blockers: Vec<String>,
    /// As in `SwapSummary`.
    pub ended_connections: Vec<String>,
    /// As in `SwapSummary`.
    pub ended_processes: Vec<String>,
}
