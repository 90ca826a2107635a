//! Branches, and the limits of cleanup.

use std::path::PathBuf;

use branchline_types::{
    BranchId, ComputeId, DatabaseId, ForkPoint, LogPosition, Lsn, ScheduledJobs, Secret, Timestamp,
};
use serde::{Deserialize, Serialize};

use super::{DatabaseRecord, TokenLogins};
use crate::define_record;

const TEST_BRANCH_CACHE_BYTES: u64 = 256 << 20;

/// Written by controllers. It outlives the branch's deletion for as long as a descendant exists, or the retention
/// includes a time at which it had `writes`. Once it is absent, nodes discard their local state of the branch, and
/// controllers delete its objects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchRecord {
    pub id: BranchId,
    pub name: String,
    /// The branch that the user named as the source. Storage follows `ancestry` instead.
    pub parent: Option<BranchId>,
    /// The time that the user named as the target, or else the commit time at the fork point.
    pub parent_time: Option<Timestamp>,
    /// The logs that precede this branch's own, nearest first, with strictly decreasing LSNs. It is immutable and empty
    /// for a root branch. Each entry pins the page versions that are visible at it.
    pub ancestry: Vec<ForkPoint>,
    pub created_at: Timestamp,
    pub expires_at: Option<Timestamp>,
    pub is_protected: bool,
    /// Its server may open outbound connections although no endpoint points to it. Children do not inherit it.
    #[serde(default)]
    pub allows_outbound: bool,
    /// Children do not inherit it, and the transaction that ends a move of `writes` away from the branch disables it.
    #[serde(default)]
    pub scheduled_jobs: ScheduledJobs,
    /// Name of the API token that created the branch, unless that token may do everything.
    pub owner: Option<String>,
    /// Random text that extends the superuser's password on a branch with an `owner`, who can read its verifier.
    #[serde(default)]
    pub password_suffix: Option<Secret>,
    /// The logins that `owner` has requested. A reset keeps them, and the branch's first server sets them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_logins: Option<TokenLogins>,
    /// If this branch has replaced one of the same name, the ID of the first branch in that series.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub original_id: Option<BranchId>,
    /// The PostgreSQL installation that a swap chose for this branch or its source, or `None` for each agent's default.
    pub postgres_directory: Option<PathBuf>,
    /// The cache size of this branch's servers, if the user chose one.
    pub cache_bytes: Option<u64>,
    pub deleted_at: Option<Timestamp>,
    /// Set for a template's own branches and for all of their descendants. It is immutable.
    #[serde(default)]
    pub masking: Option<Masking>,
}
define_record!(BranchRecord, "branches", BranchId, |branch| branch.id);

/// Starts the name of a template's own branches. No valid name has it, so no request or connection can name them.
pub const INTERNAL_NAME_PREFIX: char = '+';

/// A branch's relation to a template.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Masking {
    /// The copy that a job is masking. It has raw data, and admits no client.
    Running { job: String },
    /// One version of a template. It never has a server or WAL.
    Frozen(MaskedOrigin),
    /// A branch whose parent is the template.
    Child(MaskedOrigin),
    /// A branch whose parent is a `Child` or another `Descendant`.
    Descendant(MaskedOrigin),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaskedOrigin {
    pub template: String,
    /// The end of the masking. Earlier WAL and page versions hold raw data, so no read or fork may go below it.
    pub position: LogPosition,
    /// The relation files that the masking gave to the catalogs, which a server's start prefetches.
    #[serde(default)]
    pub catalog_file_numbers: std::ops::Range<u32>,
}

/// Returns the cache size of a branch without `cache_bytes`.
pub fn get_default_cache_bytes(database: &DatabaseRecord, is_test_branch: bool) -> u64 {
    if is_test_branch { database.cache_bytes.min(TEST_BRANCH_CACHE_BYTES) } else { database.cache_bytes }
}

impl BranchRecord {
    /// The `deleted_at` of a deleted branch that forks from WAL which a forced recovery has discarded.
    pub const LOST_HISTORY_TIME: Timestamp = Timestamp(0);

    /// The name of the temporary copies that `branch diff` reads. It is no valid name, and has no `BranchNameRecord`.
    pub const SCHEMA_COPY_NAME: &str = "(branch diff)";

    pub fn is_schema_copy(&self) -> bool {
        self.name == Self::SCHEMA_COPY_NAME
    }

    /// Tells whether the branch exists only for a running `branch diff` or masking.
    pub fn is_temporary_copy(&self) -> bool {
        self.is_schema_copy() || matches!(self.masking, Some(Masking::Running { .. }))
    }

    /// Returns the ID that a reset does not change.
    pub fn get_original_id(&self) -> BranchId {
        self.original_id.unwrap_or(self.id)
    }

    pub fn has_lost_history(&self) -> bool {
        self.deleted_at == Some(Self::LOST_HISTORY_TIME)
    }

    pub fn get_masked_origin(&self) -> Option<&MaskedOrigin> {
        match self.masking.as_ref()? {
            Masking::Running { .. } => None,
            Masking::Frozen(origin) | Masking::Child(origin) | Masking::Descendant(origin) => Some(origin),
        }
    }

    /// Returns `masking` for a new branch of this one.
    pub fn derive_child_masking(&self) -> Option<Masking> {
        let origin = self.get_masked_origin()?.clone();
        Some(if self.is_internal() { Masking::Child(origin) } else { Masking::Descendant(origin) })
    }

    /// Returns the least LSN at which the branch may be read or forked.
    pub fn get_min_lsn(&self) -> Lsn {
        self.get_masked_origin().map_or(Lsn::ZERO, |origin| origin.position.lsn)
    }

    pub fn is_template_version(&self) -> bool {
        matches!(self.masking, Some(Masking::Frozen(_)))
    }

    /// An internal branch belongs to a template, and has no `BranchNameRecord`.
    pub fn is_internal(&self) -> bool {
        matches!(self.masking, Some(Masking::Running { .. } | Masking::Frozen(_)))
    }

    /// Returns the template's name for an internal branch.
    pub fn get_display_name(&self) -> &str {
        self.name.trim_start_matches(INTERNAL_NAME_PREFIX)
    }

    /// Returns `None` if the record that ends at `lsn` is in the branch's own log.
    pub fn find_fork_after(&self, lsn: Lsn) -> Option<&ForkPoint> {
        self.ancestry.iter().rfind(|fork| lsn <= fork.position.lsn)
    }

    /// Returns the branch or the ancestor whose own log has the record that ends at `lsn`.
    pub fn find_log(&self, lsn: Lsn) -> BranchId {
        self.find_fork_after(lsn).map_or(self.id, |fork| fork.branch)
    }

    pub fn get_superuser_password(&self, database: &DatabaseRecord) -> Secret {
        let suffix = self.password_suffix.as_ref().map_or("", |suffix| suffix.expose_value());
        Secret::new(format!("{}{suffix}", database.superuser_password.expose_value()))
    }

    /// Returns the superuser's second password, which opens only this branch and its resets, and does not reveal the first.
    pub fn derive_branch_password(&self, database: &DatabaseRecord) -> Secret {
        let password = self.get_superuser_password(database);
        let key = blake3::derive_key("branchline branch password v1", password.expose_value().as_bytes());
        Secret::new(
            &blake3::keyed_hash(&key, format!("{} {}", self.get_original_id(), self.name).as_bytes()).to_hex()[..32],
        )
    }
}

/// Reserves the name of a branch that is not deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BranchNameRecord {
    pub name: String,
    pub id: BranchId,
    /// Selects the hint of a failed login. Earlier releases did not set it.
    #[serde(default)]
    pub has_owner: bool,
}
define_record!(BranchNameRecord, "branch-names", (DatabaseId, String), |record| (
    record.id.get_database(),
    record.name.clone()
));

/// Below `lsn`, cleanup keeps only the versions that are visible at `lsn` or at a pin. Controllers advance it, and an
/// absent record allows no cleanup. See [`crate::pins`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HorizonRecord {
    pub branch: BranchId,
    pub lsn: Lsn,
    /// Every time from this one resolves to at least `lsn`.
    pub time: Timestamp,
}
define_record!(HorizonRecord, "horizons", BranchId, |horizon| horizon.branch);

/// Holds the horizon at or below `lsn` for a reader that follows the log, such as a warming standby. Its holder
/// advances and deletes it. Cleanup uses the lesser of the horizon and these records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderPinRecord {
    pub branch: BranchId,
    pub holder: ComputeId,
    pub lsn: Lsn,
}
define_record!(ReaderPinRecord, "reader-pins", (BranchId, ComputeId), |pin| (pin.branch, pin.holder));
