//! Records that only controllers read.

use branchline_metadata::define_record;
use branchline_types::{BranchId, DatabaseId, Lsn, Secret, Timestamp};
use serde::{Deserialize, Serialize};

/// Proves that one step of an API request took effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestRecord {
    pub key: String,
    pub created_at: Timestamp,
    pub outcome: serde_json::Value,
}
define_record!(RequestRecord, "requests", (u64, String), |request| Self::build_key(&request.key));

impl RequestRecord {
    /// A day of requests is too large for one read, so each scan for expired records reads one partition.
    pub const PARTITION_COUNT: u64 = 256;

    pub fn build_key(key: &str) -> (u64, String) {
        (u64::from(blake3::hash(key.as_bytes()).as_bytes()[0]) % Self::PARTITION_COUNT, key.to_owned())
    }
}

/// Exists while a database is not ready. After `deadline`, its creator counts as dead and the database is deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreationRecord {
    pub database: DatabaseId,
    pub deadline: Timestamp,
}
define_record!(CreationRecord, "creations", DatabaseId, |creation| creation.database);

/// Rewritten with each advance of one of the database's horizons, so that a change of retention can conflict with all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HorizonAdvanceRecord {
    pub database: DatabaseId,
}
define_record!(HorizonAdvanceRecord, "horizon-advances", DatabaseId, |advance| advance.database);

/// The origin of the logins of a read-only endpoint's branch. Without a record, the branch follows production's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplacedLoginsRecord {
    pub branch: BranchId,
    /// The branch had its own logins at this LSN. `None` if it still has them.
    pub lsn: Option<Lsn>,
    /// The hash of production's logins at the last copy, or another text while a copy is unfinished. `None` after
    /// `--restore-logins`, which ends the copies.
    pub source_digest: Option<String>,
}
define_record!(ReplacedLoginsRecord, "replaced-logins", BranchId, |record| record.branch);

/// Authorizes the deletion of all objects under a prefix. A missing branch record alone never does, so an empty or
/// restored etcd cannot destroy data.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PurgeRecord {
    pub database: DatabaseId,
    pub object_prefix: String,
    pub created_at: Timestamp,
    /// A paused node can finish an upload late, so the prefix is swept repeatedly, at increasing intervals.
    pub next_sweep_at: Timestamp,
}
define_record!(PurgeRecord, "purges", (DatabaseId, String), |purge| (purge.database, purge.object_prefix.clone()));

impl PurgeRecord {
    pub fn new(database: DatabaseId, object_prefix: String, now: Timestamp) -> Self {
        Self { database, object_prefix, created_at: now, next_sweep_at: now }
    }
}

/// The size of one branch's own objects. It is stored if the branch counts towards a token's limit, or its database has
/// too many objects for a request to list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BranchSizeRecord {
    pub branch: BranchId,
    pub byte_count: u64,
}
define_record!(BranchSizeRecord, "branch-sizes", BranchId, |size| size.branch);
/// It exists only once a masking has completed. Templates and branches share their names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TemplateRecord {
    pub name: String,
    /// The current version: a branch with `Masking::Frozen`.
    pub branch: BranchId,
    pub definition: TemplateDefinition,
    pub masking_lsn: Lsn,
    /// When the current version was forked from the source.
    pub source_time: Timestamp,
    pub refreshed_at: Timestamp,
    /// The time and the message of the latest refresh, if it failed.
    pub last_failure: Option<(Timestamp, String)>,
}
define_record!(TemplateRecord, "templates", (DatabaseId, String), |template| (
    template.branch.get_database(),
    template.name.clone()
));

/// What a refresh needs. `TemplateSettings` describes the fields.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TemplateDefinition {
    pub source: String,
    pub rules: String,
    /// The key of `hash` is derived from this value and `cluster_secret`, so etcd alone does not reveal it.
    pub key_seed: Secret,
    pub refresh_interval_seconds: Option<u64>,
    pub job_count: usize,
    #[serde(default)]
    pub keeps_deleted_rows: bool,
}
