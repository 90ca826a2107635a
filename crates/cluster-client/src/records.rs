//! The cluster's metadata. The cached tables stay readable while etcd is unreachable.

use std::sync::Arc;

use branchline_metadata::records::{
    BranchNameRecord, BranchRecord, ComputeRecord, DatabaseNameRecord, DatabaseRecord, DependencyTables,
    EndpointRecord, NodeRecord, StreamedTimelinesRecord, TokenGrantRecord,
};
use branchline_metadata::{BackupProgress, Metadata, TableCache};
use branchline_types::{BranchId, Result};

#[derive(Clone)]
pub struct Records {
    /// For transactions, and for reads that must be current.
    pub metadata: Metadata,
    pub databases: TableCache<DatabaseRecord>,
    pub branches: TableCache<BranchRecord>,
    pub endpoints: TableCache<EndpointRecord>,
    pub assignments: TableCache<ComputeRecord>,
    pub nodes: TableCache<NodeRecord>,
    pub dependencies: DependencyTables,
    pub token_grants: TableCache<TokenGrantRecord>,
    pub streamed_timelines: TableCache<StreamedTimelinesRecord>,
    database_names: TableCache<DatabaseNameRecord>,
    branch_names: TableCache<BranchNameRecord>,
    backup_progress: Arc<BackupProgress>,
}

impl Records {
    pub async fn watch_tables(metadata: &Metadata, nodes: TableCache<NodeRecord>) -> Result<Self> {
        Ok(Self {
            metadata: metadata.clone(),
            databases: metadata.watch_table().await?,
            branches: metadata.watch_table().await?,
            endpoints: metadata.watch_table().await?,
            assignments: metadata.watch_table().await?,
            nodes,
            dependencies: DependencyTables::watch_tables(metadata).await?,
            token_grants: metadata.watch_table().await?,
            streamed_timelines: metadata.watch_table().await?,
            database_names: metadata.watch_table().await?,
            branch_names: metadata.watch_table().await?,
            backup_progress: Arc::new(BackupProgress::start(metadata).await?),
        })
    }

    /// Returns the cache size of the branch's next production server.
    pub fn get_cache_bytes(&self, branch: BranchId) -> Option<u64> {
        let database = self.databases.get_record(&branch.get_database())?;
        Some(self.branches.get_record(&branch)?.cache_bytes.unwrap_or(database.cache_bytes))
    }

    /// Tells whether the metadata backup is known to have the names of the branch and of its database.
    pub fn is_in_backup(&self, branch: BranchId) -> bool {
        let database = branch.get_database();
        let find_revision = || {
            let database_name = self.database_names.get_record(&self.databases.get_record(&database)?.name)?;
            let branch_name =
                self.branch_names.get_record(&(database, self.branches.get_record(&branch)?.name.clone()))?;
            (database_name.id == database && branch_name.id == branch)
                .then(|| database_name.revision.max(branch_name.revision))
        };
        find_revision().is_some_and(|revision| self.backup_progress.includes_revision(revision))
    }

    pub fn may_have_owner(&self, branch: BranchId) -> bool {
        self.branches.get_record(&branch).is_none_or(|record| record.owner.is_some())
    }

    /// Tells whether a token may own the branch or one of its ancestors.
    pub fn may_have_token_login(&self, branch: BranchId) -> bool {
        let record = self.branches.get_record(&branch);
        self.may_have_owner(branch)
            || record.is_some_and(|record| record.ancestry.iter().any(|fork| self.may_have_owner(fork.branch)))
    }
}
