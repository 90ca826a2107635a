//! Request and response bodies of the HTTP API. Each type's documentation names its route.
//!
//! Requests carry `Authorization: Bearer TOKEN`. A request that changes state and repeats an earlier request's
//! [`IDEMPOTENCY_KEY_HEADER`] continues that request and never acts twice. A failure has the body [`ErrorBody`],
//! and is final for that key unless its status is 503.

mod access;
mod access_rules;
mod branch;
mod cluster;
mod database;
mod endpoint;
mod fleet;
mod history;
mod import;
mod reversal;
mod schema_diff;
mod server_logs;
mod template;
mod usage;
mod verification;

pub use access::*;
pub use access_rules::*;
pub use branch::*;
use branchline_types::Error;
pub use cluster::*;
pub use database::*;
pub use endpoint::*;
pub use fleet::*;
pub use history::*;
pub use import::*;
pub use reversal::*;
pub use schema_diff::*;
use serde::{Deserialize, Serialize};
pub use server_logs::*;
pub use template::*;
pub use usage::*;
use utoipa::ToSchema;
pub use verification::*;

pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
/// `NAME@ID` selects the history of a deleted branch of `writes` whose name another branch has had too.
pub const BRANCH_ID_SEPARATOR: char = '@';
pub const NAME_RULE: &str = "use 1 to 63 ASCII letters, digits, '-', '_' or '.', starting with a letter or digit";
/// The name of a new database's only branch.
pub const MAIN_BRANCH: &str = "main";
/// Wherever a request names an existing branch, this means the branch that the endpoint `writes` points to. With a
/// past time or an XID, it means the branch that had `writes` then.
pub const WRITES_BRANCH: &str = "+writes";

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    #[schema(value_type = ErrorFields)]
    pub error: Error,
}

/// The serialized form of an error.
#[derive(ToSchema)]
pub struct ErrorFields {
    /// `invalid_input`, `not_found`, `refused`, `unauthorized`, `unavailable`, `fenced`, `corruption` or `internal`. Only
    /// `unavailable` is worth a retry.
    pub code: String,
    pub message: String,
}

/// The result of each `DELETE`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Deleted {
    pub name: String,
}
