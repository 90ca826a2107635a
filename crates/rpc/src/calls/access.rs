//! Calls for the enforcement of access rules.

use branchline_types::{BranchId, DatabaseId, Secret};
use serde::{Deserialize, Serialize};

use crate::define_call;

/// To a compute agent. Returns `role` and each role that it is a direct or indirect member of.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListRoleMemberships {
    pub branch: BranchId,
    pub role: String,
}
define_call!(ListRoleMemberships => Vec<String>);

/// To a compute agent. Returns the verifier of the password that `role` has for `branch` alone, if it has a valid one. It has
/// the salt of the role's stored verifier.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetBranchVerifier {
    pub branch: BranchId,
    pub role: String,
}
define_call!(GetBranchVerifier => Option<Secret>);

/// To a gateway. Returns once it has cached `revision` of the database's record, or a later one.
#[derive(Debug, Serialize, Deserialize)]
pub struct WaitForAccessRules {
    pub database: DatabaseId,
    pub revision: i64,
}
define_call!(WaitForAccessRules => ());
