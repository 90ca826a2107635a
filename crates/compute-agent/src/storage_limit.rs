//! Stops the writes on a token's branch while the token exceeds its storage limit.

use std::time::Duration;

use branchline_types::{BranchId, Result};
use tokio::time::timeout;

use crate::records::Records;
use crate::server::Server;

/// A writer gets an error at its next statement. One that is still in a statement after this time is ended.
const STATEMENT_TIMEOUT: Duration = Duration::from_secs(5);
const END_WRITERS_SQL: &str = "SELECT pg_terminate_backend(pid) FROM pg_stat_get_activity(NULL) \
    WHERE client_addr IS NOT NULL AND backend_xid IS NOT NULL AND state = 'active'";

fn is_limit_exceeded(records: &Records, owner: &str) -> bool {
    let grants = records.token_grants.list_records(&());
    grants.iter().flat_map(|grant| &grant.storage_limit).any(|limit| limit.is_exceeded && limit.token_name == owner)
}

fn find_owner(records: &Records, branch: BranchId) -> Option<String> {
    records.branches.get_record(&branch)?.owner.clone()
}

/// Returns whether the limit is exceeded.
pub fn apply_storage_limit(records: &Records, branch: BranchId, server: &Server) -> Result<bool> {
    let is_exceeded = find_owner(records, branch).is_some_and(|owner| is_limit_exceeded(records, &owner));
    server.shared.set_exceeds_storage_limit(is_exceeded).map(|()| is_exceeded)
}

pub async fn follow_storage_limit(records: &Records, branch: BranchId, server: &Server) {
    let Some(owner) = find_owner(records, branch) else { return };
    while let Ok(is_exceeded) = apply_storage_limit(records, branch, server) {
        let wait_for_change =
            || records.token_grants.wait_until(|_| (is_limit_exceeded(records, &owner) != is_exceeded).then_some(()));
        if !is_exceeded {
            wait_for_change().await;
        } else if timeout(STATEMENT_TIMEOUT, wait_for_change()).await.is_err()
            // It repeats, because a running statement can begin to write at any time.
            && let Err(error) = server.admin.execute_statements(END_WRITERS_SQL).await
        {
            tracing::warn!(%error, "the writers above a token's storage limit were not ended");
        }
    }
}
