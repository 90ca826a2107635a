//! Reports since when a server has had no client, and confirms that before its stop.

use std::time::Duration;

use branchline_metadata::records::{BranchRecord, ComputeRecord, ReaderPinRecord};
use branchline_metadata::{Metadata, Transaction, wait_before_retry};
use branchline_rpc::calls::agent::StopIdleCompute;
use branchline_types::{Result, Timestamp};
use tokio::time::timeout;

use crate::poll_timer::wait_for_next_poll;
use crate::processes::list_child_pids;
use crate::server::Server;
use crate::status::StatusPublisher;

const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Each probe forks a backend, and a host can have hundreds of idle servers. They are probed once in this many polls.
pub const IDLE_POLLS_PER_PROBE: u32 = 12;
const CLIENT_QUERY_TIMEOUT: Duration = Duration::from_secs(5);

/// It never returns.
pub async fn report_idleness(server: &Server, status: &StatusPublisher) {
    let mut idle_since = None;
    let mut child_pids = Vec::new();
    let mut unchanged_poll_count = 0;
    loop {
        wait_for_next_poll(POLL_INTERVAL, server.postmaster.get_pid()).await;
        let previous_pids = std::mem::replace(&mut child_pids, list_child_pids(server.postmaster.get_pid()));
        let is_unchanged = idle_since.is_some() && !child_pids.is_empty() && child_pids == previous_pids;
        unchanged_poll_count = if is_unchanged { unchanged_poll_count + 1 } else { 0 };
        // A new client needs a new process. The first query can miss one that is still logging in.
        let needs_query = unchanged_poll_count <= 1 || unchanged_poll_count % IDLE_POLLS_PER_PROBE == 0;
        // A stopped branch archives nothing.
        let is_idle = !server.admin.take_new_client_flag()
            && !server.wal_service.get_archive_queue().has_backlog()
            && (!needs_query || server.admin.has_clients().await == Ok(false));
        idle_since = is_idle.then(|| idle_since.unwrap_or_else(Timestamp::now));
        status.set_idle_child_pids((is_idle && is_unchanged).then(|| child_pids.clone()));
        status.set_idle_since(idle_since);
    }
}

/// The reported idle time is seconds old, so the agent checks again while the server refuses logins. Gateways repeat a
/// refused login, on this server or on the next one.
pub async fn stop_idle_server(metadata: &Metadata, server: &Server, call: &StopIdleCompute) -> Result<()> {
    let is_idle = async || {
        timeout(CLIENT_QUERY_TIMEOUT, server.admin.has_clients()).await == Ok(Ok(false))
            && !server.admin.has_new_client()
            && !server.wal_service.get_archive_queue().has_backlog()
    };
    let _lock = server.conditional_call_lock.lock().await;
    // A server in use refuses no login.
    if server.shared.get_routing()?.refuses_clients() || !is_idle().await {
        return Ok(());
    }
    let Some(deletion) = build_idle_stop(metadata, call).await? else { return Ok(()) };
    server.shared.set_refuses_clients(true)?;
    if is_idle().await && commit_idle_stop(metadata, call, deletion).await {
        return Ok(());
    }
    server.shared.set_refuses_clients(false)
}

/// Returns `None` if the branch or its assignment has changed since the controller's decision, or if a replaced server
/// still has readers, which end with the assignment.
pub async fn build_idle_stop(metadata: &Metadata, call: &StopIdleCompute) -> Result<Option<Transaction>> {
    let database = call.branch.get_database();
    let (branch, compute, pins) = tokio::try_join!(
        metadata.get_record::<BranchRecord>(&call.branch),
        metadata.get_record::<ComputeRecord>(&call.branch),
        metadata.list_records::<ReaderPinRecord>(&database)
    )?;
    let branch = branch.filter(|branch| branch.revision == call.branch_revision);
    let compute =
        compute.filter(|compute| compute.get_primary().id == call.compute && compute.get_replacement().is_none());
    let compute = compute.filter(|compute| {
        pins.iter().all(|pin| pin.branch != call.branch || compute.iterate_specs().any(|spec| spec.id == pin.holder))
    });
    Ok(branch.zip(compute).map(|(branch, compute)| {
        let transaction = Transaction::new().require_unchanged(&branch).require_unchanged(&compute);
        transaction.delete_record::<ComputeRecord>(&call.branch)
    }))
}

/// Returns whether the assignment has ended. A deletion that timed out can still arrive, so it waits for etcd's answer.
async fn commit_idle_stop(metadata: &Metadata, call: &StopIdleCompute, deletion: Transaction) -> bool {
    loop {
        let attempt = async {
            if metadata.commit_transaction(deletion.clone()).await?.is_some() {
                return Ok(true);
            }
            let record = metadata.get_record::<ComputeRecord>(&call.branch).await?;
            Result::<_>::Ok(record.is_none_or(|record| record.get_primary().id != call.compute))
        };
        match attempt.await {
            Ok(has_ended) => return has_ended,
            Err(error) => tracing::debug!(branch = %call.branch, %error, "retrying an idle stop"),
        }
        wait_before_retry().await;
    }
}
