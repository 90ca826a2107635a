//! Imports of running PostgreSQL servers.

use std::collections::BTreeMap;

use branchline_types::Secret;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::CreateDatabase;

/// `POST /v1/imports` returns an [`Import`] once it has begun. It returns an import of the same name and source that is
/// in progress, unless an option differs, and replaces one that failed. One whose agent is unreachable continues on
/// another agent.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StartImport {
    pub database: CreateDatabase,
    /// A libpq URI of a superuser on a PostgreSQL 18 primary.
    #[schema(value_type = String)]
    pub source_uri: Secret,
    /// Replaces the source's `pg_hba.conf`, and has its format.
    pub access_rules: Option<String>,
    /// The limit on the connections that read the source's files, from 1 to 64. The default is 4.
    pub job_count: Option<u32>,
    /// As in `SwapCompute`, for hosts whose collation versions differ from the source's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub accept_collation_change: bool,
}

/// `POST /v1/imports/{name}/cutover` returns the [`Database`](super::Database) once it accepts connections. It has
/// every commit that the source acknowledged before the request.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CutOver {
    /// Proceeds with the WAL received so far if the source is unreachable, or if an earlier cutover stopped following it.
    #[serde(default)]
    pub force: bool,
    /// More PostgreSQL settings, such as one without which the server cannot start.
    #[serde(default)]
    pub settings: BTreeMap<String, String>,
}

/// `GET /v1/imports` (an array) and `GET /v1/imports/{name}`. `DELETE` cancels the import and deletes its data.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Import {
    pub name: String,
    pub node: String,
    #[serde(flatten)]
    #[schema(value_type = ImportStageFields)]
    pub state: ImportStage,
    /// These tables and indexes are imported empty, as in any base backup.
    pub unlogged_relation_count: u64,
}

/// The fields of all stages. Client generators cannot combine a union of the stages with an import's other fields.
#[derive(ToSchema)]
pub struct ImportStageFields {
    /// `copying`, `catching_up`, `following`, `cutting_over` or `failed`.
    pub state: String,
    /// Only for `copying`.
    pub copied_bytes: Option<u64>,
    /// Only for `copying`.
    pub total_bytes: Option<u64>,
    /// Only for `catching_up` and `following`.
    pub lag_bytes: Option<u64>,
    pub connection_error: Option<String>,
    /// Only for `failed`.
    pub message: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum ImportStage {
    Copying {
        copied_bytes: u64,
        total_bytes: u64,
        connection_error: Option<String>,
    },
    /// Applying the WAL that the source wrote during the copy.
    CatchingUp {
        lag_bytes: u64,
        connection_error: Option<String>,
    },
    /// Ready for the cutover.
    Following {
        lag_bytes: u64,
        connection_error: Option<String>,
    },
    /// A cutover stopped following the source but did not finish.
    CuttingOver,
    Failed {
        message: String,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ImportedDatabase {
    #[serde(flatten)]
    pub database: super::Database,
    #[serde(default)]
    pub warnings: Vec<String>,
}
