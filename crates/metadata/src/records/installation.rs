//! The PostgreSQL installation that servers start with.

use std::path::PathBuf;

use branchline_types::{BranchId, Result};
use serde::{Deserialize, Serialize};

use super::{BranchRecord, ComputeRecord, ComputeSpec};
use crate::{Metadata, Transaction, define_record};

/// The installation of new databases. Without this record, they use each compute agent's own. Controllers write it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InstallationRecord {
    pub postgres_directory: PathBuf,
}
define_record!(InstallationRecord, "installation", (), |_installation| ());

impl ComputeSpec {
    /// Returns the transaction that makes this server the branch's primary, and its installation that of later starts.
    /// The caller adds the condition that the `ComputeRecord` is unchanged since before this call.
    pub async fn build_promotion(&self, metadata: &Metadata, branch: BranchId) -> Result<Transaction> {
        let (current, mut record) = tokio::try_join!(
            metadata.get_record::<ComputeRecord>(&branch),
            metadata.get_required::<BranchRecord>(&branch)
        )?;
        let servers = current
            .map_or_else(|| ComputeRecord::new(branch, self.clone()), |current| current.with_primary(self.clone()));
        let standby = servers.get_standby().filter(|standby| standby.postgres_directory == self.postgres_directory);
        let transaction = Transaction::new().put_record(&servers.with_standby(standby.cloned()));
        if record.postgres_directory == self.postgres_directory {
            return Ok(transaction);
        }
        record.value.postgres_directory.clone_from(&self.postgres_directory);
        Ok(transaction.require_unchanged(&record).put_record(&record.value))
    }
}
