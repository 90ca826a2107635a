//! Runs a controller's [`Conditional`](branchline_rpc::calls::conditional::Conditional) calls.

use branchline_rpc::calls::conditional::RecordRevision;
use branchline_types::{BranchId, Error, Result};

use crate::agent::Agent;
use crate::server::Server;

/// Runs `change` on the branch's server if etcd still has `revisions`. It must leave no statement running.
pub async fn run_conditional_change<T>(
    agent: &Agent,
    branch: BranchId,
    revisions: &[RecordRevision],
    change: impl AsyncFnOnce(&Server) -> Result<T>,
) -> Result<T> {
    let server = &agent.get_primary(branch).await?.server;
    let _lock = server.conditional_call_lock.lock().await;
    // etcd answers a transaction without operations from a member's local state, which can be stale.
    let store = agent.cluster.records.metadata.get_store();
    let checks = revisions.iter().map(|RecordRevision { key, revision }| async move {
        match store.get_entry(key).await?.map_or(0, |entry| entry.revision) {
            current if current == *revision => Ok(()),
            current => Err(Error::fenced(format!("{key} has changed from revision {revision} to {current}"))),
        }
    });
    futures::future::try_join_all(checks).await?;
    change(server).await
}
