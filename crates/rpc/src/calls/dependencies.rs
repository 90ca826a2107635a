//! Calls to compute agents about the libraries and collations that a server needs.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use branchline_types::BranchId;
use branchline_types::dependencies::{Dependency, HostVersions, Requirement};
use serde::{Deserialize, Serialize};

use crate::define_call;

pub const DEPENDENCY_CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// Reads the catalogs of the branch's primary.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListRequirements {
    pub branch: BranchId,
}
define_call!(ListRequirements => Vec<Requirement>);

/// Returns what a server would have if it started on the agent's host now.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProbeDependencies {
    /// `None` for the agent's default installation.
    pub directory: Option<PathBuf>,
    pub dependencies: BTreeSet<Dependency>,
}
define_call!(ProbeDependencies => HostVersions);

/// Returns all that an installation provides on the agent's host, as presumed requirements.
#[derive(Debug, Serialize, Deserialize)]
pub struct PresumeRequirements {
    /// `None` for the agent's default installation.
    pub directory: Option<PathBuf>,
    pub reason: String,
}
define_call!(PresumeRequirements => Vec<Requirement>);
