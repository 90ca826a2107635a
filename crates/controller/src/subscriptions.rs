//! Disables the logical replication subscriptions of the branch to which `writes` moves, or that has lost commits.
//!
//! A publisher's slot never sends a change again once any branch has confirmed it, and no comparison of two branches
//! proves that the new one has every such change. No branch runs subscriptions until the route change is complete, so
//! this step can be repeated after a crash.

use std::time::Duration;

use branchline_metadata::records::EndpointRecord;
use branchline_metadata::{Transaction, Versioned};
use branchline_rpc::calls::subscriptions::{DisableSubscriptions, ListDisabledSubscriptions};
use branchline_types::{BranchId, Result};

use crate::computes::call_started_server;
use crate::controller::Controller;
use crate::preconditions::{Preconditions, retry_while_fenced};

/// Includes the start of a stopped or failed server.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// Call it after the previous targets of the read-write `endpoint` are fenced, and before the record says so.
pub async fn disable_subscriptions(controller: &Controller, endpoint: &Versioned<EndpointRecord>) -> Result<()> {
    assert!(!endpoint.is_read_only, "endpoint {} runs no subscriptions", endpoint.name);
    let preconditions = Preconditions::default().require_unchanged(endpoint);
    let call = preconditions.wrap_call(DisableSubscriptions { branch: endpoint.branch });
    call_started_server(controller, endpoint.branch, &call, CALL_TIMEOUT).await
}

/// Completes a change that has set `must_disable_subscriptions`. It must be repeated if `endpoint` has changed.
pub async fn disable_deferred_subscriptions(
    controller: &Controller,
    endpoint: &Versioned<EndpointRecord>,
) -> Result<()> {
    disable_subscriptions(controller, endpoint).await?;
    let completed = EndpointRecord { must_disable_subscriptions: false, ..endpoint.value.clone() };
    let transaction = Transaction::new().require_unchanged(endpoint).put_record(&completed);
    controller.metadata.commit_transaction(transaction).await.map(drop)
}

/// Completes a forced recovery of `branch`. Returns its disabled subscriptions, or none unless it has `writes`.
pub async fn disable_after_recovery(controller: &Controller, branch: BranchId) -> Result<Vec<String>> {
    let disable_and_list = || async {
        let endpoints = controller.metadata.list_records::<EndpointRecord>(&branch.get_database()).await?;
        let Some(writes) = endpoints.iter().find(|endpoint| !endpoint.is_read_only && endpoint.branch == branch) else {
            return Ok(Vec::new());
        };
        if writes.must_disable_subscriptions && writes.unfenced_branches.is_empty() {
            disable_deferred_subscriptions(controller, writes).await?;
        }
        list_disabled_names(controller, branch).await
    };
    retry_while_fenced(disable_and_list).await
}

pub async fn list_disabled_names(controller: &Controller, branch: BranchId) -> Result<Vec<String>> {
    call_started_server(controller, branch, &ListDisabledSubscriptions { branch }, CALL_TIMEOUT).await
}
