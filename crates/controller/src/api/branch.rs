//! Branches, restores and swaps.

use std::path::PathBuf;

use branchline_types::{Lsn, Timestamp};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// A point in a branch's history.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    /// Includes every commit that was acknowledged before the request.
    #[default]
    Head,
    /// The time at which the request takes effect, after any move of `writes` that it waits for.
    Now,
    /// Includes exactly the transactions whose commit time is at or before this time.
    #[schema(value_type = String)]
    Time(Timestamp),
    /// Includes exactly the WAL records that end at or before this LSN.
    #[schema(value_type = String)]
    Lsn(Lsn),
    /// Includes everything before the commit record of this 64-bit transaction ID.
    BeforeXid(u64),
}

impl std::fmt::Display for Target {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Head => write!(formatter, "at its latest commit"),
            Self::Now => write!(formatter, "at the current time"),
            Self::Time(time) => write!(formatter, "at {time}"),
            Self::Lsn(lsn) => write!(formatter, "at LSN {lsn}"),
            Self::BeforeXid(xid) => write!(formatter, "before the commit of XID {xid}"),
        }
    }
}

/// `POST /v1/databases/{database}/branches` returns a [`Branch`]. It starts no server.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateBranch {
    pub name: String,
    /// Defaults to [`WRITES_BRANCH`](super::WRITES_BRANCH).
    pub parent: Option<String>,
    #[serde(default)]
    pub target: Target,
    pub ttl_seconds: Option<u64>,
    /// Defaults to the database's, and to at most 256 MB for a server that a connection starts.
    pub cache_bytes: Option<u64>,
    /// Lets its server open outbound connections while no endpoint points to it. It requires an admin token.
    #[serde(default)]
    pub allow_outbound: bool,
    /// Deletes an existing test branch of that name in the same transaction. Its owner's URIs stay valid.
    #[serde(default)]
    pub replace: bool,
}

/// `PATCH /v1/databases/{database}/branches/{branch}` returns the [`Branch`] once its server has applied the change.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UpdateBranch {
    pub scheduled_jobs_paused: Option<bool>,
    /// The branch expires this long after the request.
    pub ttl_seconds: Option<u64>,
    /// The branch no longer expires.
    #[serde(default)]
    pub remove_ttl: bool,
}

/// The query of `POST /v1/databases/{database}/branches/{branch}/undelete`.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct UndeleteQuery {
    /// Defaults to the branch's previous name.
    pub new_name: Option<String>,
}

/// `POST /v1/databases/{database}/branches/{branch}/restore` returns the new [`Branch`] once it serves the endpoints.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestoreBranch {
    pub target: Target,
    /// Defaults to `restore-` and the current time.
    pub name: Option<String>,
    #[serde(default)]
    pub endpoints: Vec<String>,
    /// How long the endpoints' move waits for the new server to load its hot set. Defaults to 0.
    pub max_warming_wait_millis: Option<u64>,
    /// As in `SetEndpoint`.
    #[serde(default)]
    pub restore_logins: bool,
    /// As in `SetEndpoint`.
    #[serde(default)]
    pub force: bool,
}

/// `POST /v1/databases/{database}/branches/{branch}/swap` returns the [`Branch`] once its new server accepts writes.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SwapCompute {
    pub node: Option<String>,
    #[schema(value_type = Option<String>)]
    pub postgres_directory: Option<PathBuf>,
    pub timeout_millis: Option<u64>,
    #[serde(default)]
    pub force: bool,
    /// Allows another version of a collation in use. Its indexes can give wrong results until they are rebuilt.
    #[serde(default)]
    pub accept_collation_change: bool,
}

/// `GET /v1/databases/{database}/branches` (an array, oldest first) and `GET …/branches/{branch}`. It is also the result
/// of `POST …/branches/{branch}/undelete`, `…/protect` and `…/unprotect`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Branch {
    pub name: String,
    pub database: String,
    pub parent: Option<String>,
    #[schema(value_type = Option<String>)]
    pub parent_lsn: Option<Lsn>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub parent_time: Option<Timestamp>,
    #[schema(value_type = String, format = DateTime)]
    pub created_at: Timestamp,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires_at: Option<Timestamp>,
    pub protected: bool,
    #[serde(default)]
    pub allow_outbound: bool,
    /// The background workers of extensions, and their local connections, write nothing.
    #[serde(default)]
    pub scheduled_jobs_paused: bool,
    /// The token with the scope `branches` that created it.
    pub owner: Option<String>,
    /// The endpoints that point to this branch.
    pub endpoints: Vec<String>,
    /// Null unless a server is running.
    pub compute: Option<Compute>,
    /// Null for a stopped branch. Unlike `compute`, it is present while the server starts or restarts.
    #[serde(default)]
    pub assignment: Option<Assignment>,
    /// The libraries and collation versions that the branch uses, and that the host of one of its servers lacks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub host_mismatches: Vec<String>,
    /// The branch cannot start until log servers return, or it is recovered. Only `GET` requests check it.
    #[serde(default)]
    pub needs_recovery: bool,
    /// Only in the response to a recovery, if that may have lost commits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovered_end: Option<RecoveredEnd>,
    /// What a swap that is in progress is waiting for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub swap_progress: Option<String>,
    /// Only in the response to a swap of a running server.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub swap: Option<SwapSummary>,
    /// Only in the response to a restore that moved a read-write endpoint.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub left_behind: Option<super::DivergedCommits>,
    /// Only in the response to a restore, if the page servers answered in time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored_state: Option<RestoredState>,
    /// Only in the response to a recovery of the branch of `writes`. Each is `DATABASE.NAME`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub disabled_subscriptions: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RestoredState {
    /// The start of the second in which the last included transaction committed. Null if none has since the database's
    /// creation.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub last_commit_second: Option<Timestamp>,
    /// The branch keeps a PostgreSQL database whose files its WAL has removed. Stock recovery of this branch has that
    /// database only from a later base backup.
    pub needs_base_backup: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Compute {
    pub node: String,
    /// Process ID of the postmaster.
    pub pid: u32,
    /// Bypasses the gateway. Only an admin token gets it with credentials.
    pub direct_uri: String,
    #[schema(value_type = String, format = DateTime)]
    pub started_at: Timestamp,
    pub postgres_version: String,
    /// The names of the settings that prevented the server's start or every login, and which it runs without.
    pub ignored_settings: Vec<String>,
    /// The unlogged tables, indexes and sequences that the start at `started_at` has emptied, as after a crash.
    #[serde(default)]
    pub emptied_unlogged_relation_count: usize,
    /// Why the server's writes are being slowed, or null.
    pub backpressure: Option<String>,
}

/// What the branch's server starts with, also after a crash or a failover.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Assignment {
    /// Null for the compute agent's own installation.
    #[schema(value_type = Option<String>)]
    pub postgres_directory: Option<PathBuf>,
}

/// `PUT /v1/postgres` sets the installation of every server that starts from now on. Running servers need a swap.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Installation {
    #[schema(value_type = String)]
    pub postgres_directory: PathBuf,
    /// As in `SwapCompute`.
    #[serde(default)]
    pub accept_collation_change: bool,
    /// Limits the change to the branches of these databases. New databases then keep their installation.
    #[serde(default)]
    pub databases: Option<Vec<String>>,
    /// Only checks the libraries and collations of every branch.
    #[serde(default)]
    pub dry_run: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct SwapSummary {
    /// Why the new server started as after a crash, which ends open transactions and empties unlogged tables.
    pub restart_reason: Option<String>,
    /// How long the gateways held new transactions for the switch.
    pub pause_micros: u64,
    /// The longest time for which one request waited until a server could run it, also before and after the pause.
    #[serde(default)]
    pub longest_wait_micros: u64,
    /// Earlier attempts that resumed the connections without switching.
    pub abandoned_pause_count: usize,
    pub connection_count: usize,
    /// The connections that the swap ended, each with the reason.
    pub ended_connections: Vec<String>,
    /// How many of `ended_connections` are replication connections, whose consumers reconnect and lose nothing.
    #[serde(default)]
    pub ended_replication_count: usize,
    /// What ends with every old server: connections that bypass the gateways, and jobs that were about to start.
    #[serde(default)]
    pub ended_processes: Vec<String>,
    /// The connections that stay open, and whose transactions a forced swap rolled back.
    #[serde(default)]
    pub rolled_back_transactions: Vec<String>,
}

/// `POST /v1/databases/{database}/branches/{branch}/recover` returns the [`Branch`]. It ends the branch's log at the
/// longest replica that remains, for when too many log disks are lost for a safe takeover.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RecoverBranch {
    /// Must be true: acknowledged commits that were only on the lost disks are lost.
    pub accept_data_loss: bool,
}

/// Where a recovery has ended a branch's data.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct RecoveredEnd {
    #[schema(value_type = String)]
    pub lsn: Lsn,
    /// The branch has every commit before this time, and has lost any later one.
    #[schema(value_type = String, format = DateTime)]
    pub time: Timestamp,
}
