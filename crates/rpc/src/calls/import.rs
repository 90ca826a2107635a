//! Calls that compute agents serve for imports. Controllers never connect to a source themselves.

use branchline_types::dependencies::Requirement;
use branchline_types::{BranchId, Lsn, Secret};
use serde::{Deserialize, Serialize};

use crate::define_call;

/// Returns `Refused` for a server that cannot be imported.
#[derive(Debug, Serialize, Deserialize)]
pub struct InspectSource {
    pub uri: Secret,
}
define_call!(InspectSource => SourceDescription);

#[derive(Debug, Serialize, Deserialize)]
pub struct SourceDescription {
    /// The role of the URI.
    pub superuser: String,
    /// `None` if that role has no password.
    pub password: Option<Secret>,
    pub wal_segment_bytes: u32,
}

/// Returns the rules for TCP connections in the source's `pg_hba.conf`, each with its origin in a comment.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadAccessRules {
    pub uri: Secret,
}
define_call!(ReadAccessRules => String);

#[derive(Debug, Serialize, Deserialize)]
pub struct ListDependencies {
    pub uri: Secret,
    /// Also lists the collations in use, with the source's versions.
    #[serde(default)]
    pub includes_collations: bool,
}
define_call!(ListDependencies => Vec<Requirement>);

/// Returns an LSN that covers every commit that the source has acknowledged. If the source is unreachable, it succeeds
/// only if the source shut down cleanly or `is_forced` is set.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindCutoverLsn {
    pub name: String,
    pub is_forced: bool,
}
define_call!(FindCutoverLsn => Lsn);

/// Applies the import's `repairs` on its server, which has no clients yet.
#[derive(Debug, Serialize, Deserialize)]
pub struct RepairImport {
    pub name: String,
    /// An object that a prepared transaction keeps from being repaired is no error.
    pub skips_locked_objects: bool,
}
define_call!(RepairImport => ());

/// Compares `password` with the role's on the branch's server, in a transaction that commits.
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckRolePassword {
    pub branch: BranchId,
    pub role: String,
    pub password: Secret,
}
define_call!(CheckRolePassword => PasswordState);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PasswordState {
    Current,
    Changed,
    Unset,
    RoleIsAbsent,
}

/// Commits a transaction that sets the role's password on the branch's server.
#[derive(Debug, Serialize, Deserialize)]
pub struct SetRolePassword {
    pub branch: BranchId,
    pub role: String,
    pub password: Secret,
    #[serde(default)]
    pub creates_role: bool,
}
define_call!(SetRolePassword => ());
