//! Calls that compute agents serve. A call for a branch that the agent does not run returns `Unavailable`.

use std::collections::BTreeMap;

use branchline_types::{BranchId, LogPosition, Secret, Timestamp};
use serde::{Deserialize, Serialize};

use crate::define_call;

/// Runs `initdb` and stores the result in the page servers as the first state of a root branch.
#[derive(Debug, Serialize, Deserialize)]
pub struct InitializeBranch {
    pub branch: BranchId,
}
define_call!(InitializeBranch => LogPosition);

/// Returns `InvalidInput` if PostgreSQL or Branchline would reject one of a database's settings.
#[derive(Debug, Serialize, Deserialize)]
pub struct ValidateSettings {
    pub settings: BTreeMap<String, String>,
}
define_call!(ValidateSettings => ());

/// Returns once the branch's committed log holds a stamp after `time`.
#[derive(Debug, Serialize, Deserialize)]
pub struct WriteTimeBarrier {
    pub branch: BranchId,
    pub time: Timestamp,
}
define_call!(WriteTimeBarrier => ());

/// Returns a role's SCRAM verifier, or `None` if the role does not exist or has none.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetRoleVerifier {
    pub branch: BranchId,
    pub role: String,
}
define_call!(GetRoleVerifier => Option<Secret>);

/// Returns once no backend with an older version of the endpoint's route can start a transaction on `branch`.
#[derive(Debug, Serialize, Deserialize)]
pub struct FenceRoute {
    pub branch: BranchId,
    pub endpoint: String,
    pub min_version: u64,
}
define_call!(FenceRoute => ());
