//! Calls with which a controller disables logical replication subscriptions. Compute agents serve them.

use branchline_types::BranchId;
use serde::{Deserialize, Serialize};

use crate::define_call;

/// Returns each as `DATABASE.NAME`, with SQL quoting.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListDisabledSubscriptions {
    pub branch: BranchId,
}
define_call!(ListDisabledSubscriptions => Vec<String>);

/// Does nothing once the branch runs subscriptions, so a delayed call cannot undo a user's `ENABLE`.
#[derive(Debug, Serialize, Deserialize)]
pub struct DisableSubscriptions {
    pub branch: BranchId,
}
define_call!(DisableSubscriptions => ());
