//! Keeps a replaced server until its connections have left.

use std::path::Path;
use std::time::Duration;

use branchline_metadata::records::{ComputeRecord, ReaderPinRecord};
use branchline_metadata::{Metadata, Transaction, pins};
use branchline_types::Result;
use tokio::time::sleep;
use tokio_postgres::types::Type;

/// Gateways move their clients at once, and then close the old backends gradually.
const MIN_LIFETIME: Duration = Duration::from_millis(3500);
const READER_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Keeps cleanup from passing the LSN that a server reads at. A controller deletes the pin after the server's end.
pub async fn record_reader_pin(metadata: &Metadata, pin: &ReaderPinRecord) -> Result<()> {
    loop {
        let transaction =
            pins::require_retained(metadata, Transaction::new().put_record(pin), pin.branch, pin.lsn).await?;
        if metadata.commit_transaction(transaction).await?.is_some() {
            return Ok(());
        }
        metadata.get_required::<ComputeRecord>(&pin.branch).await?;
    }
}

/// Does what the stop of a replaced server without readers does. A direct connection could otherwise block a reader,
/// and a subscription's worker would keep the publisher's slot. The shim lets no restarted worker log in to a publisher.
pub async fn terminate_other_clients(session: tokio_postgres::Client, reader_pids: Vec<i32>) {
    const QUERY: &str = "SELECT pg_terminate_backend(pid) FROM pg_stat_get_activity(NULL)
        WHERE client_addr IS NOT NULL AND pid <> ALL ($1) OR pid IN (SELECT pid FROM pg_stat_get_subscription(NULL))";
    sleep(MIN_LIFETIME).await;
    // It fails if the readers have finished, and the server has stopped.
    if let Err(error) = session.query_typed(QUERY, &[(&reader_pids, Type::INT4_ARRAY)]).await {
        tracing::debug!(%error, "terminating the connections of a replaced server failed");
    }
}

/// `reader_pids` are the backends whose read-only transactions finish on this server, at the LSN of `pin`.
pub async fn wait_for_connections(metadata: &Metadata, pin: &ReaderPinRecord, reader_pids: &[i32]) {
    if !reader_pids.is_empty()
        && let Err(error) = record_reader_pin(metadata, pin).await
    {
        tracing::warn!(%error, "readers on the replaced server will fail if they outlast the retention");
    }
    sleep(MIN_LIFETIME).await;
    let mut pids = reader_pids.to_vec();
    while !pids.is_empty() {
        sleep(READER_POLL_INTERVAL).await;
        pids.retain(|pid| Path::new(&format!("/proc/{pid}")).exists());
    }
}
