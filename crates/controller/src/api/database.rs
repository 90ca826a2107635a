//! Databases and endpoints.

use std::collections::BTreeMap;

use branchline_metadata::records::{self, TransferReport};
use branchline_types::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// `POST /v1/databases` returns a [`Database`] once `main` accepts connections.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateDatabase {
    pub name: String,
    pub retention_seconds: Option<u64>,
    /// Defaults to the number of page servers, up to 8.
    pub shard_count: Option<u32>,
    /// Consecutive 8 kB blocks per shard.
    pub stripe_blocks: Option<u32>,
    pub cache_bytes: Option<u64>,
    /// Warm standbys of the branch that takes the writes: 0, the default, or 1.
    pub standby_count: Option<u32>,
    #[serde(default)]
    pub settings: BTreeMap<String, String>,
}

/// `PATCH /v1/databases/{database}` returns a [`Database`]. Running servers reload the settings. The cache size, and a
/// setting that needs a restart, take effect at the next start or swap.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UpdateDatabase {
    /// After a shortening, cleanup keeps the previous window for 24 hours, so that changing it back loses nothing.
    pub retention_seconds: Option<u64>,
    /// Lets cleanup discard the history outside the retention at once.
    #[serde(default)]
    pub discard_history: bool,
    pub cache_bytes: Option<u64>,
    pub standby_count: Option<u32>,
    /// Splits shards until there are this many. Shards never merge.
    pub shard_count: Option<u32>,
    /// A null value removes the setting.
    #[serde(default)]
    pub settings: BTreeMap<String, Option<String>>,
}

/// `POST /v1/databases/{database}/undelete` returns the most recently deleted [`Database`] of that name.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UndeleteDatabase {
    /// Defaults to its previous name.
    pub name: Option<String>,
}

/// `GET /v1/databases` returns an array of these.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DatabaseSummary {
    pub name: String,
    #[schema(value_type = String, format = DateTime)]
    pub created_at: Timestamp,
    pub retention_seconds: u64,
    #[schema(value_type = String, format = DateTime)]
    pub oldest_restorable_time: Timestamp,
    pub shard_count: u32,
    pub branch_count: usize,
    pub cache_bytes: u64,
    pub standby_count: u32,
    pub settings: BTreeMap<String, String>,
}

/// `GET /v1/databases/{database}`, and the result of `POST /v1/databases/{database}/gc` and `…/rotate-password`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Database {
    #[serde(flatten)]
    pub summary: DatabaseSummary,
    /// Size of the relations on the branch that the `writes` endpoint points to.
    pub logical_bytes: u64,
    /// Size of all of the database's objects in the object store.
    pub storage_bytes: u64,
    /// A database with 2,000 objects or more is measured periodically, and by `gc`. Until its first measurement this is
    /// null, and `storage_bytes` is a lower bound. The same can hold for any database while the object store is down.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub storage_measured_at: Option<Timestamp>,
    #[serde(flatten)]
    pub readiness: RestoreReadiness,
}

/// How soon a restore of the branch that takes the writes would reach full speed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RestoreReadiness {
    /// Size of the pages that the branch's server uses most.
    pub hot_set_bytes: u64,
    /// An estimate for a recent target, from the hot pages that no standby's host holds.
    pub expected_seconds_to_full_speed: u64,
    /// It has fewer than `standby_count` entries while no other compute agent is available.
    pub standbys: Vec<Standby>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Standby {
    pub node: String,
    /// Its server is warm and current, so a failover needs no warming.
    pub ready: bool,
    /// Its postmaster, while it is ready.
    pub pid: Option<u32>,
    /// Size of the hot pages whose recent versions are on its host's disk.
    pub local_bytes: u64,
}

/// `GET /v1/databases/{database}/endpoints` returns an array of these.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Endpoint {
    pub name: String,
    pub branch: String,
    /// The target of a move that holds the endpoint's transactions, and can still be refused.
    #[serde(default)]
    pub pending_branch: Option<String>,
    pub read_only: bool,
    /// Since when the endpoint's branch has lacked the commits of `writes`. Null if both point to the same branch.
    #[serde(default)]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub behind_since: Option<Timestamp>,
    /// As in the branch.
    pub scheduled_jobs_paused: bool,
    /// The next move of `writes` also moves this endpoint.
    #[serde(default)]
    pub follows_writes: bool,
    /// The requested number.
    #[serde(default)]
    pub replica_count: usize,
    /// Of each replica. Null means that of the branch's primary.
    #[serde(default)]
    pub cache_bytes: Option<u64>,
    #[serde(default)]
    pub replicas: Vec<super::Replica>,
    /// Only in the response to a move of a read-write endpoint.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub left_behind: Option<DivergedCommits>,
}

/// What stays on the branch that a read-write endpoint has left. The endpoint's connections cannot add to it.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[schema(as = LeftBehind)]
pub struct DivergedCommits {
    /// What the move has not carried over, mostly because it was forced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
    pub branch: String,
    /// Commits that the endpoint's new branch lacks. Null if the page servers did not answer in time.
    pub commit_count: Option<u64>,
    /// The subscriptions that are disabled on the new branch, as `DATABASE.NAME`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub disabled_subscriptions: Vec<String>,
    /// The first 1,000 sequences that the branch has used, and that may lack a counterpart on the new branch.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unmatched_sequences: Vec<UnmatchedSequence>,
    /// The number of all such sequences, if there are any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unmatched_sequence_count: Option<usize>,
    /// The swap that gave the new branch's server the archive's highest timeline, if it needed one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeline_swap: Option<super::SwapSummary>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UnmatchedSequence {
    /// The PostgreSQL database.
    pub database: String,
    /// `SCHEMA.NAME`, with SQL quoting. Null if the sequence was dropped.
    pub name: Option<String>,
    pub oid: u32,
    /// The furthest position that it has had since the fork.
    pub last_value: i64,
}

impl DivergedCommits {
    pub(crate) fn add_report(self, report: TransferReport) -> Self {
        let convert_sequence = |records::UnmatchedSequence { database, name, oid, last_value }| UnmatchedSequence {
            database,
            name,
            oid,
            last_value,
        };
        Self {
            warning: report.warning,
            unmatched_sequences: report.unmatched_sequences.into_iter().map(convert_sequence).collect(),
            unmatched_sequence_count: Some(report.unmatched_sequence_count).filter(|count| *count > 0),
            ..self
        }
    }
}

/// `PUT /v1/databases/{database}/endpoints/{endpoint}` returns an [`Endpoint`] once none of its connections can start a
/// transaction on the previous branch.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetEndpoint {
    pub branch: String,
    /// For this long, by default 5 s, open transactions can still commit on the previous branch. Later commits fail with
    /// SQLSTATE 40001.
    pub timeout_millis: Option<u64>,
    /// The branch keeps its own roles, instead of getting those of the branch that `writes` points to.
    #[serde(default)]
    pub restore_logins: bool,
    /// Moves a read-write endpoint even if that strands prepared transactions, its branch cannot be read, or the new
    /// server runs without one of the database's settings.
    #[serde(default)]
    pub force: bool,
}

/// `GET /v1/databases/{database}/branches/{branch}/uri` and `GET /v1/databases/{database}/endpoints/{endpoint}/uri`.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Uri {
    pub uri: String,
}

/// The query string of the routes that return a [`Uri`].
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct UriQuery {
    #[param(inline)]
    pub format: Option<UriFormat>,
    /// The PostgreSQL database. Defaults to `postgres`.
    pub database: Option<String>,
    /// The URI of a role other than the caller's default one has no password.
    pub role: Option<String>,
}

/// The driver whose syntax a connection string has.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum UriFormat {
    /// psql, psycopg and other users of libpq
    #[default]
    #[value(aliases = ["psql", "psycopg", "psycopg2"])]
    Libpq,
    /// asyncpg's DSN
    Asyncpg,
    /// DATABASE_URL for dj-database-url
    #[value(alias = "dj-database-url")]
    Django,
    /// The PostgreSQL JDBC driver
    Jdbc,
    /// The npm package pg, which accepts only one gateway
    #[value(aliases = ["node", "pg"])]
    NodePostgres,
    /// The value of an entry in PgBouncer's databases section
    Pgbouncer,
    /// SQLAlchemy with its default driver
    Sqlalchemy,
}
