//! Calls that gateways serve.

use branchline_types::DatabaseId;
use serde::{Deserialize, Serialize};

use crate::define_call;

/// Returns once the gateway starts every new transaction of the endpoint with at least this route version.
#[derive(Debug, Serialize, Deserialize)]
pub struct SyncRoute {
    pub database: DatabaseId,
    pub endpoint: String,
    pub min_version: u64,
}
define_call!(SyncRoute => ());
