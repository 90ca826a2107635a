//! The verification of a database's stored objects.

use branchline_types::{Lsn, Timestamp};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// `POST /v1/databases/{database}/verify` returns a [`Verification`] once it has read every layer and all archived WAL.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VerifyDatabase {
    #[serde(default)]
    pub repair: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Verification {
    pub layer_bytes: u64,
    pub archive_bytes: u64,
    /// Only an earlier version can restore archived WAL, or a layer that is older than it.
    pub bucket_keeps_versions: bool,
    pub damages: Vec<Damage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DamageKind {
    /// Reads of `tables` can fail at any time after `start_time`, on the branch and its descendants.
    Layer,
    /// Restores to a time from `start_time` to `end_time` can fail.
    Archive,
    /// A redundant copy of a manifest or of indexes. No read fails, and both LSNs are 0.
    Copy,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Damage {
    pub kind: DamageKind,
    pub branch: String,
    pub message: String,
    pub repaired: bool,
    #[schema(value_type = String)]
    pub start_lsn: Lsn,
    #[schema(value_type = String)]
    pub end_lsn: Lsn,
    /// Null if the retained WAL does not have it, like `end_time`.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub start_time: Option<Timestamp>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub end_time: Option<Timestamp>,
    /// The branch's current tables in a layer's key range. Null for WAL, and if the branch's catalogs are unreadable.
    pub tables: Option<Vec<String>>,
}
