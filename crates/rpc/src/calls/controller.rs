//! Calls that controllers serve.

use branchline_types::BranchId;
use serde::{Deserialize, Serialize};

use crate::define_call;

/// Assigns a compute to the branch if it has none, and returns its PostgreSQL address once it accepts connections.
#[derive(Debug, Serialize, Deserialize)]
pub struct EnsureCompute {
    pub branch: BranchId,
}
define_call!(EnsureCompute => String);
