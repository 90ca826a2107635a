//! The libraries and collations that branches use, and those that hosts have. Placement compares them without a call.

use std::path::PathBuf;
use std::sync::Arc;

use branchline_types::dependencies::{HostVersions, Mismatch, Requirement, describe_mismatches, find_worst_mismatch};
use branchline_types::{BranchId, DatabaseId, NodeName, Result};
use serde::{Deserialize, Serialize};

use super::BranchRecord;
use crate::{Metadata, TableCache, Versioned, define_record};

/// Written by the agent of the branch's primary, if the list differs from the one that the branch has or inherits. It can be
/// outdated, so it never proves that a dependency is unused. No server starts with other collation versions than its
/// `server_version`s, which a controller changes when an operator accepts that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequirementsRecord {
    pub branch: BranchId,
    pub requirements: Vec<Requirement>,
}
define_record!(RequirementsRecord, "requirements", BranchId, |record| record.branch);

/// The database's history may have indexes of another collation version than its servers', so restores must check them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CollationChangeRecord {
    pub database: DatabaseId,
}
define_record!(CollationChangeRecord, "collation-changes", DatabaseId, |record| record.database);

/// Written by each compute agent, for the dependencies of all branches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostVersionsRecord {
    pub node: NodeName,
    /// By `postgres_directory`.
    pub installations: Vec<(Option<PathBuf>, HostVersions)>,
}
define_record!(HostVersionsRecord, "host-versions", NodeName, |record| record.node.clone());

#[derive(Clone)]
pub struct DependencyTables {
    pub requirements: TableCache<RequirementsRecord>,
    pub hosts: TableCache<HostVersionsRecord>,
}

impl DependencyTables {
    pub async fn watch_tables(metadata: &Metadata) -> Result<Self> {
        Ok(Self { requirements: metadata.watch_table().await?, hosts: metadata.watch_table().await? })
    }

    /// A branch without a record inherits that of its nearest ancestor.
    pub fn find_requirements(&self, branch: &BranchRecord) -> Option<Arc<Versioned<RequirementsRecord>>> {
        let mut lineage = std::iter::once(branch.id).chain(branch.ancestry.iter().map(|fork| fork.branch));
        lineage.find_map(|id| self.requirements.get_record(&id))
    }

    /// Compares the branch with its installation on `node`. What is not recorded yet counts as a match.
    fn compare_host<T: Default>(
        &self,
        branch: &BranchRecord,
        node: &NodeName,
        compare: fn(&[Requirement], &HostVersions) -> T,
    ) -> T {
        let compare_records = || {
            let host = self.hosts.get_record(node)?;
            let (_, versions) =
                host.installations.iter().find(|(directory, _)| *directory == branch.postgres_directory)?;
            Some(compare(&self.find_requirements(branch)?.requirements, versions))
        };
        compare_records().unwrap_or_default()
    }

    pub fn get_mismatch(&self, branch: &BranchRecord, node: &NodeName) -> Mismatch {
        self.compare_host(branch, node, find_worst_mismatch)
    }

    pub fn describe_mismatches(&self, branch: &BranchRecord, node: &NodeName) -> Vec<String> {
        self.compare_host(branch, node, describe_mismatches)
            .iter()
            .map(|mismatch| format!("{node} {mismatch}"))
            .collect()
    }
}
