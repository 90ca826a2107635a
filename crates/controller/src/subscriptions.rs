//! Decides which logical replication subscriptions continue on the branch to which `writes` moves.
//!
//! A publisher's slot never sends a change again once any branch has confirmed it. So a subscription continues only if
//! the new branch has applied all that the endpoint's previous targets did. Otherwise it is disabled. No branch runs
//! subscriptions until the route change is complete, so this step can be repeated after a crash.

use std::time::Duration;

use branchline_metadata::Versioned;
use branchline_metadata::records::EndpointRecord;
use branchline_rpc::calls::subscriptions::{DisableSubscriptions, ListSubscriptions, Subscription};
use branchline_types::{BranchId, Result};

use crate::computes::call_started_server;
use crate::controller::Controller;
use crate::preconditions::Preconditions;

/// Includes the start of a stopped or failed server.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, PartialEq)]
enum Decision {
    Continue,
    Disable,
    /// The previous target did not run the subscription, so an earlier one may have advanced the slot.
    CheckEarlierTarget,
}

fn has_all_tables(subscription: &Subscription, previous: &Subscription) -> bool {
    subscription.tables.as_ref().zip(previous.tables.as_ref()).is_some_and(|(own, previous)| own.is_superset(previous))
}

fn compare_progress(subscription: &Subscription, previous_subscriptions: &[Subscription]) -> Decision {
    // The OID alone could also name a subscription that the other branch created after the fork.
    let is_same = |other: &&Subscription| other.oid == subscription.oid && other.slot_name == subscription.slot_name;
    match previous_subscriptions.iter().find(is_same) {
        None => Decision::Disable,
        Some(previous) if previous.applied_lsn > subscription.applied_lsn => Decision::Disable,
        // The previous target may have confirmed changes that the publisher did not send to it.
        Some(previous) if previous.filter_hash != subscription.filter_hash => Decision::Disable,
        // A table's copy delivers rows without advancing `applied_lsn`.
        Some(previous) if !has_all_tables(subscription, previous) => Decision::Disable,
        Some(_) if subscription.is_copying_table => Decision::Disable,
        Some(previous) if previous.is_enabled => Decision::Continue,
        Some(_) => Decision::CheckEarlierTarget,
    }
}

async fn list_subscriptions(controller: &Controller, branch: BranchId) -> Result<Vec<Subscription>> {
    call_started_server(controller, branch, &ListSubscriptions { branch }, CALL_TIMEOUT).await
}

/// Call it after the previous targets of the read-write `endpoint` are fenced, and before the record says so.
pub async fn disable_outdated_subscriptions(
    controller: &Controller,
    endpoint: &Versioned<EndpointRecord>,
) -> Result<()> {
    assert!(!endpoint.is_read_only, "endpoint {} runs no subscriptions", endpoint.name);
    let mut undecided = list_subscriptions(controller, endpoint.branch).await?;
    undecided.retain(|subscription| subscription.is_enabled);
    let mut oids = Vec::new();
    for branch in endpoint.read_only_branches.iter().rev() {
        if undecided.is_empty() {
            break;
        }
        let previous_subscriptions = list_subscriptions(controller, *branch).await.unwrap_or_else(|error| {
            tracing::warn!(%error, %branch, "disabling subscriptions, because a previous target's progress is unknown");
            Vec::new()
        });
        // Only the oldest unfenced branch has completed this step. The others never ran their subscriptions.
        let was_checked = !endpoint.unfenced_branches.iter().skip(1).any(|unfenced| unfenced == branch);
        for subscription in std::mem::take(&mut undecided) {
            match compare_progress(&subscription, &previous_subscriptions) {
                Decision::Disable => oids.push(subscription.oid),
                Decision::Continue if was_checked => {}
                Decision::Continue | Decision::CheckEarlierTarget => undecided.push(subscription),
            }
        }
    }
    if oids.is_empty() {
        return Ok(());
    }
    let preconditions = Preconditions::default().require_unchanged(endpoint);
    let call = preconditions.wrap_call(DisableSubscriptions { branch: endpoint.branch, oids });
    call_started_server(controller, endpoint.branch, &call, CALL_TIMEOUT).await
}

pub async fn list_disabled_names(controller: &Controller, branch: BranchId) -> Result<Vec<String>> {
    let subscriptions = list_subscriptions(controller, branch).await?.into_iter();
    Ok(subscriptions.filter(|subscription| !subscription.is_enabled).map(|subscription| subscription.name).collect())
}
