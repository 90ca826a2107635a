//! API tokens and the audit log.

use branchline_types::{Secret, Timestamp};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// From `read` on, each scope includes the previous ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum TokenScope {
    /// Only run `serve local-gateway`, which accepts no other scope
    Gateway,
    /// Inspect databases, branches, endpoints and nodes, without any credentials
    Read,
    /// Also create branches, and connect to and delete those that this token created
    Branches,
    /// Also restore branches and move endpoints
    Restore,
    /// Everything
    Admin,
}

impl std::fmt::Display for TokenScope {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&format!("{self:?}").to_lowercase())
    }
}

/// `POST /v1/tokens` returns a [`NewToken`].
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateToken {
    pub name: String,
    pub scope: TokenScope,
    /// Names of the databases that the token reaches. Empty means all.
    #[serde(default)]
    pub databases: Vec<String>,
    /// The token's default and only source, apart from its own branches. `databases` must list the template's alone.
    pub template: Option<String>,
    /// The token and its branch logins stop working after this time. By default they never do.
    pub lifetime_seconds: Option<u64>,
    /// The most branches that the token can own at a time.
    pub max_branch_count: Option<u32>,
    /// The longest and the default TTL of the branches that the token creates.
    pub max_branch_ttl_seconds: Option<u64>,
    /// Above this storage, the token cannot add a branch, and its branches refuse writes.
    pub max_storage_bytes: Option<u64>,
}

/// `GET /v1/tokens` returns an array of these.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Token {
    pub name: String,
    pub scope: TokenScope,
    pub databases: Vec<String>,
    pub template: Option<String>,
    #[schema(value_type = String, format = DateTime)]
    pub created_at: Timestamp,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires_at: Option<Timestamp>,
    pub max_branch_count: Option<u32>,
    pub max_branch_ttl_seconds: Option<u64>,
    pub max_storage_bytes: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct NewToken {
    pub name: String,
    /// The bearer token. No other response has it.
    #[schema(value_type = String)]
    pub token: Secret,
}

/// The query of `GET /v1/audit`, which returns an array of [`AuditEntry`], oldest first.
#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AuditQuery {
    #[param(value_type = String, format = DateTime)]
    pub since: Timestamp,
    /// The most entries to return, up to 10,000.
    pub limit: usize,
}

/// One request that could change state or reveal a password.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AuditEntry {
    #[schema(value_type = String, format = DateTime)]
    pub time: Timestamp,
    /// The token's name, or null for the cluster's own token.
    pub token: Option<String>,
    pub controller: String,
    pub method: String,
    pub path: String,
    /// The fields of the request's body that cannot hold a secret.
    #[schema(value_type = Object)]
    pub parameters: serde_json::Map<String, serde_json::Value>,
    /// The HTTP status, or null if the request is running or its controller failed.
    pub status: Option<u16>,
    /// Why the stored entry cannot be read. Only `time` is then known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}
