//! Tells the gateways which tables the statements that finish on a replaced server have locked.

use branchline_rpc::calls::gateway::ReaderLock;
use branchline_rpc::calls::swap_timeouts::CALL_TIMEOUT;
use branchline_types::{Error, Result};
use tokio::time::timeout;
use tokio_postgres::types::Type;

const LOCK_QUERY: &str = "SELECT DISTINCT pid, database, relation FROM pg_catalog.pg_lock_status()
    WHERE pid = ANY ($1) AND locktype = 'relation' AND mode = 'AccessShareLock'";

pub async fn list_reader_locks(session: &tokio_postgres::Client, reader_pids: &[i32]) -> Result<Vec<ReaderLock>> {
    let rows = timeout(CALL_TIMEOUT, session.query_typed(LOCK_QUERY, &[(&reader_pids, Type::INT4_ARRAY)])).await;
    let rows = rows.map_err(Error::unavailable)?.map_err(Error::unavailable)?;
    Ok(rows.iter().map(|row| ReaderLock { pid: row.get(0), database: row.get(1), relation: row.get(2) }).collect())
}
