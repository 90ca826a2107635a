//! Finds the cluster of a journal whose data directory has no cluster ID, because an earlier release wrote it.

use std::collections::HashSet;
use std::path::Path;

use branchline_metadata::Metadata;
use branchline_metadata::records::LogRecord;
use branchline_types::Result;

use super::JOURNAL_DIRECTORY;
use super::journal::load_disk_identity;
use super::segment::Segment;
use crate::run_blocking;

/// Returns true if `data_directory` holds WAL, and `metadata` knows neither its disk nor any of its databases.
pub async fn has_foreign_journal(data_directory: &Path, metadata: &Metadata) -> Result<bool> {
    let directory = data_directory.join(JOURNAL_DIRECTORY);
    if !directory.is_dir() {
        return Ok(false);
    }
    let logs = metadata.list_records::<LogRecord>(&()).await?;
    run_blocking(move || {
        let disk_identity = load_disk_identity(&directory)?;
        let mut replicas = logs.iter().flat_map(|log| &log.epochs).flat_map(|epoch| &epoch.replicas);
        if replicas.any(|replica| replica.identity.disk == disk_identity) {
            return Ok(false);
        }
        let mut databases = HashSet::new();
        for entry in std::fs::read_dir(&directory)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "segment") {
                Segment::replay_file(path, |epoch, _| _ = databases.insert(epoch.branch.get_database()))?;
            }
        }
        Ok(!databases.is_empty() && !logs.iter().any(|log| databases.contains(&log.branch.get_database())))
    })
    .await
}
