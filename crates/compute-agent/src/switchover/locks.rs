//! Reads the old server's locks.

use std::time::Duration;

use branchline_rpc::calls::gateway::ReaderLock;
use branchline_rpc::calls::swap_timeouts::CALL_TIMEOUT;
use branchline_types::{Error, Result};
use tokio::time::timeout;
use tokio_postgres::types::Type;

const WAIT_QUERY: &str = "SELECT count(*) FILTER (WHERE wait_event_type = 'Lock'), count(*),
        date_part('epoch', now() - min(xact_start) FILTER (WHERE wait_event_type IS DISTINCT FROM 'Lock'))
    FROM pg_catalog.pg_stat_get_activity(NULL) WHERE wait_event_type = 'Lock' OR backend_xid IS NOT NULL";
const LOCK_QUERY: &str = "SELECT DISTINCT pid, database, relation FROM pg_catalog.pg_lock_status()
    WHERE pid = ANY ($1) AND locktype = 'relation' AND mode = 'AccessShareLock' AND granted";

#[derive(Clone, Copy, Default)]
pub struct LockWaits {
    pub waiter_count: usize,
    /// The write transactions that wait for no lock.
    pub running_count: usize,
    pub oldest_running_age: Duration,
}

pub async fn sample_lock_waits(session: &tokio_postgres::Client) -> Result<LockWaits> {
    let rows = timeout(CALL_TIMEOUT, session.query_typed(WAIT_QUERY, &[])).await;
    let row = &rows.map_err(Error::unavailable)?.map_err(Error::unavailable)?[0];
    let age_seconds = row.get::<_, Option<f64>>(2).unwrap_or_default();
    let [waiter_count, total_count] = [0, 1].map(|index| row.get::<_, i64>(index) as usize);
    Ok(LockWaits {
        waiter_count,
        running_count: total_count - waiter_count,
        oldest_running_age: Duration::try_from_secs_f64(age_seconds).unwrap_or_default(),
    })
}

/// Returns the table locks of the statements that finish on a replaced server.
pub async fn list_reader_locks(session: &tokio_postgres::Client, reader_pids: &[i32]) -> Result<Vec<ReaderLock>> {
    let rows = timeout(CALL_TIMEOUT, session.query_typed(LOCK_QUERY, &[(&reader_pids, Type::INT4_ARRAY)])).await;
    let rows = rows.map_err(Error::unavailable)?.map_err(Error::unavailable)?;
    Ok(rows.iter().map(|row| ReaderLock { pid: row.get(0), database: row.get(1), relation: row.get(2) }).collect())
}
