//! Moves the created endpoints that point to the branch that `writes` leaves.
//!
//! The invariant: their previous branch refuses them before the new one accepts a write, so none of them misses a commit.

use branchline_metadata::records::{EndpointRecord, EventKind, EventRecord};
use branchline_metadata::{Record, Transaction, Versioned};
use branchline_types::{BranchId, Result};
use futures::future::try_join_all;

use crate::controller::Controller;
use crate::names::format_branch;
use crate::route_fence::fence_previous_branches;

pub const READS_ENDPOINT: &str = "reads";

/// Tells whether the endpoint comes from `endpoint create`.
pub fn is_created(endpoint: &EndpointRecord) -> bool {
    endpoint.is_read_only && endpoint.name != READS_ENDPOINT
}

async fn list_created_endpoints(controller: &Controller, branch: BranchId) -> Result<Vec<Versioned<EndpointRecord>>> {
    let mut endpoints = controller.metadata.list_records::<EndpointRecord>(&branch.get_database()).await?;
    endpoints.retain(|endpoint| is_created(endpoint) && endpoint.branch == branch);
    Ok(endpoints)
}

fn add_moves(
    controller: &Controller,
    mut transaction: Transaction,
    followers: &[Versioned<EndpointRecord>],
    target: BranchId,
    must_fence: bool,
) -> Transaction {
    let Some(first) = followers.first() else { return transaction };
    for current in followers {
        let mut endpoint = current.value.clone();
        endpoint.set_branch(target);
        endpoint.last_move_version = endpoint.version;
        endpoint.unfenced_branches.retain(|branch| must_fence || *branch != current.branch);
        transaction = transaction.require_unchanged(current).put_record(&endpoint);
    }
    let names: Vec<_> = followers.iter().map(|endpoint| endpoint.name.as_str()).collect();
    let description = format!("{} from {}", names.join(", "), format_branch(controller, first.branch));
    transaction.put_record(&EventRecord::new(
        &controller.branches,
        target,
        EventKind::Move,
        description,
        "writes moved",
    ))
}

/// For a `source` that can run no server, and so needs no fence.
pub async fn add_unfenced_moves(
    controller: &Controller,
    transaction: Transaction,
    source: BranchId,
    target: BranchId,
) -> Result<Transaction> {
    Ok(add_moves(controller, transaction, &list_created_endpoints(controller, source).await?, target, false))
}

/// `writes` has a pending transfer from `source` that can no longer be reverted. Returns the endpoints that have moved.
pub async fn move_followers(
    controller: &Controller,
    writes: &EndpointRecord,
    source: BranchId,
) -> Result<Vec<Versioned<EndpointRecord>>> {
    let key = writes.get_key();
    loop {
        let (current, followers) = tokio::try_join!(
            controller.metadata.get_required::<EndpointRecord>(&key),
            list_created_endpoints(controller, source)
        )?;
        if followers.is_empty() || current.version != writes.version || current.get_pending_transfer().is_none() {
            return list_created_endpoints(controller, writes.branch).await;
        }
        let transaction = Transaction::new().require_unchanged(&current);
        controller
            .metadata
            .commit_transaction(add_moves(controller, transaction, &followers, writes.branch, true))
            .await?;
    }
}

pub async fn fence_followers(controller: &Controller, followers: &[Versioned<EndpointRecord>]) -> Result<()> {
    try_join_all(followers.iter().map(|follower| fence_previous_branches(controller, follower))).await.map(drop)
}
