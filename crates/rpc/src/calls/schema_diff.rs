//! The call of `branch diff`.

use branchline_types::BranchId;
use serde::{Deserialize, Serialize};

use crate::define_call;

/// Compares the catalogs of two servers of one agent. Neither may have clients.
#[derive(Debug, Serialize, Deserialize)]
pub struct CompareSchemas {
    pub base: BranchId,
    pub branch: BranchId,
    /// `None` selects every PostgreSQL database, and the roles.
    pub database: Option<String>,
}
define_call!(CompareSchemas => Vec<ObjectDifference>);

#[derive(Debug, Serialize, Deserialize)]
pub struct ObjectDifference {
    /// `None` for a role or a database.
    pub database: Option<String>,
    pub kind: String,
    pub name: String,
    pub before: Option<String>,
    pub after: Option<String>,
}
