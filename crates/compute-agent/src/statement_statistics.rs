//! Copies the file of `pg_stat_statements` from a primary to its replacement.
//!
//! It bypasses the log, because other branches must not inherit query texts.

use std::os::unix::fs::FileExt;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use branchline_compute_shared::WRITE_STATEMENT_STATISTICS_SQL;
use branchline_rpc::calls::agent::ReadStatementStatistics;
use branchline_types::{BranchId, Error, Result};
use tokio::time::timeout;

use crate::admin::AdminSessions;
use crate::cluster_client::ClusterClient;
use crate::directory::ServerDirectory;

const FILE_PATH: &str = "pg_stat/pg_stat_statements.stat";
const CHUNK_BYTES: usize = 1 << 20;
const COPY_TIMEOUT: Duration = Duration::from_secs(10);

/// Serves `ReadStatementStatistics`.
pub async fn read_chunk(admin: &AdminSessions, directory: &ServerDirectory, offset: u64) -> Result<String> {
    if offset == 0 {
        directory.remove_file_if_present(FILE_PATH)?;
        admin.execute_statements(WRITE_STATEMENT_STATISTICS_SQL).await?;
        if !directory.has_file(FILE_PATH)? {
            return Ok(String::new());
        }
    }
    let mut chunk = vec![0; CHUNK_BYTES];
    let byte_count = directory.open_file(FILE_PATH)?.read_at(&mut chunk, offset)?;
    if byte_count == 0 {
        directory.remove_file_if_present(FILE_PATH)?;
    }
    Ok(BASE64_STANDARD.encode(&chunk[..byte_count]))
}

/// Call it before PostgreSQL starts in `directory`. After a failure, the statistics start empty.
pub async fn copy_from_primary(cluster: &ClusterClient, branch: BranchId, directory: &ServerDirectory) {
    let copy_file = async {
        let mut contents = Vec::new();
        loop {
            let chunk = cluster
                .call_primary(branch, &ReadStatementStatistics { branch, offset: contents.len() as u64 })
                .await?;
            if chunk.is_empty() {
                return if contents.is_empty() { Ok(()) } else { directory.replace_file(FILE_PATH, &contents) };
            }
            BASE64_STANDARD.decode_vec(chunk, &mut contents).map_err(Error::internal)?;
        }
    };
    if let Err(error) = timeout(COPY_TIMEOUT, copy_file).await.map_err(Error::unavailable).flatten() {
        tracing::warn!(%error, "the replacement does not get the statistics of pg_stat_statements");
    }
}
