//! Databases and their endpoints. Controllers write these records.

use std::collections::BTreeMap;

use branchline_types::{BranchId, DatabaseId, Secret, Timestamp};
use serde::{Deserialize, Serialize};

use crate::define_record;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseRecord {
    pub id: DatabaseId,
    pub name: String,
    pub created_at: Timestamp,
    /// False until the root branch holds a complete PostgreSQL cluster. Users cannot see such a database.
    pub is_ready: bool,
    pub retention_seconds: u64,
    /// No earlier time is restorable: the first state's time, or the start of retention when it was last lengthened.
    pub history_start: Timestamp,
    /// Bound on the sum of a compute's shared buffers and local page cache.
    pub cache_bytes: u64,
    /// PostgreSQL settings of every compute.
    pub settings: BTreeMap<String, String>,
    /// Which logins gateways accept, in the format of `pg_hba.conf`. `None` accepts all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub access_rules: Option<String>,
    pub wal_segment_bytes: u32,
    /// The bootstrap superuser.
    pub superuser: String,
    pub superuser_password: Secret,
}
define_record!(DatabaseRecord, "databases", DatabaseId, |database| database.id);

/// Reserves a database's name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DatabaseNameRecord {
    pub name: String,
    pub id: DatabaseId,
}
define_record!(DatabaseNameRecord, "database-names", String, |record| record.name.clone());

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndpointRecord {
    pub name: String,
    pub branch: BranchId,
    pub is_read_only: bool,
    /// Increases with every change of `branch`.
    pub version: u64,
    /// Previous targets whose servers may still accept an older version.
    pub unfenced_branches: Vec<BranchId>,
    /// Previous targets of a read-write endpoint. They refuse every client's writes until the endpoint returns.
    pub read_only_branches: Vec<BranchId>,
    /// Until this time, transactions that were open on `unfenced_branches` can still commit there.
    pub commit_deadline: Option<Timestamp>,
}
define_record!(EndpointRecord, "endpoints", (DatabaseId, String), |endpoint| (
    endpoint.branch.get_database(),
    endpoint.name.clone()
));
