//! Storage by database, branch and token.

use branchline_types::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum UsageGrouping {
    #[default]
    Database,
    Branch,
    Token,
}

/// The query of `GET /v1/usage`, which returns an array of [`Usage`], largest first.
#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct UsageQuery {
    /// Defaults to all databases that the token reaches.
    pub database: Option<String>,
    #[param(inline)]
    pub by: Option<UsageGrouping>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    /// A database, a token, or `DATABASE/NAME` of a branch or a template.
    pub name: String,
    /// The token that owns a branch.
    pub owner: Option<String>,
    /// Excludes templates and deleted branches.
    pub branch_count: usize,
    /// Size of the objects in the object store. What a branch shares with its parent counts for the parent.
    pub storage_bytes: u64,
    /// The part of `storage_bytes` in deleted and replaced branches that no other branch needs.
    pub deleted_bytes: u64,
    /// A token's limit on `storage_bytes` less `deleted_bytes`, in all databases together.
    pub max_storage_bytes: Option<u64>,
    /// Null if `storage_bytes` is only a lower bound.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub measured_at: Option<Timestamp>,
}
