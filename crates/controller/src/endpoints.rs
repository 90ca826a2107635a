//! Moves endpoints between branches.
//!
//! A gateway that is cut off from etcd keeps its old routes, so a change is complete only when the previous branch's
//! server rejects the old route version, or is fenced. Until then the record lists that branch as unfenced.
//!
//! A branch that the read-write endpoint has left refuses the writes of all clients, so that none goes unnoticed to a
//! branch that production no longer uses.

use std::time::Duration;

pub use branchline_gateway::WRITES_ENDPOINT;
use branchline_metadata::records::{
    BranchRecord, ComputeRecord, DatabaseRecord, EndpointRecord, NodeRole, PendingTransfer, Transfer,
};
use branchline_metadata::{Record, Transaction, Versioned};
use branchline_rpc::Call;
use branchline_rpc::calls::agent::{AllowWrites, FenceRoute, FenceWrites};
use branchline_rpc::calls::gateway::{PrepareRoute, ServerAddress, SyncRoute};
use branchline_types::{BranchId, Error, Result};
use futures::future::{join_all, try_join_all};

use crate::api::{DivergedCommits, SetEndpoint};
use crate::controller::{Controller, retry_until_timeout};
use crate::endpoint_transfer::{self, LoginPolicy};
use crate::records::ReplacedLoginsRecord;
use crate::request::RequestId;
use crate::{computes, history, names};

const GATEWAY_TIMEOUT: Duration = Duration::from_secs(1);
/// Reads stay on the previous branch for at most this long while gateways open backends on the next one.
const PREPARATION_TIMEOUT: Duration = Duration::from_millis(300);
/// A server that does not confirm a route change within this time is fenced and restarted.
const AGENT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long open transactions can commit on the branch that a read-write endpoint has left.
const DEFAULT_COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_COMMIT_TIMEOUT: Duration = Duration::from_secs(3600);
const COUNT_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn find_endpoint(
    controller: &Controller,
    database: &DatabaseRecord,
    name: &str,
) -> Result<Versioned<EndpointRecord>> {
    names::validate_name("endpoint", name)?;
    controller.metadata.get_record(&(database.id, name.to_owned())).await?.ok_or_else(|| {
        Error::not_found(format!(
            "database {0} has no endpoint {name}; see `branchline endpoint list {0}`",
            database.name
        ))
    })
}

/// Starts the branch's server, and then routes the endpoint to it. `login_policy` applies before the route changes.
pub async fn set_endpoint(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    name: &str,
    options: &SetEndpoint,
    login_policy: LoginPolicy,
) -> Result<Option<DivergedCommits>> {
    let build_transaction = || build_route_change(controller, database, name, options, login_policy);
    let (previous_branch, endpoint) =
        request.commit_once(controller, &format!("route-{name}"), build_transaction).await?;
    complete_route_change(controller, &find_endpoint(controller, database, name).await?.value).await?;
    if endpoint.is_read_only || previous_branch == endpoint.branch {
        return Ok(None);
    }
    let current = find_endpoint(controller, database, name).await?.value;
    let warning = match current.transfer {
        Some(Transfer::Reverted(error)) if current.version == endpoint.version + 1 => return Err(error),
        Some(Transfer::Forced { warning }) if current.version == endpoint.version => Some(warning),
        _ => None,
    };
    Ok(Some(DivergedCommits {
        warning,
        ..describe_diverged_commits(controller, previous_branch, endpoint.branch).await?
    }))
}

/// Prepares the new branch. The outcome is the endpoint's previous branch and its new record.
async fn build_route_change(
    controller: &Controller,
    database: &DatabaseRecord,
    name: &str,
    options: &SetEndpoint,
    login_policy: LoginPolicy,
) -> Result<(Transaction, (BranchId, EndpointRecord))> {
    let (current, branch) = tokio::join!(
        find_endpoint(controller, database, name),
        names::find_branch(controller, database, &options.branch)
    );
    let mut current = current?;
    while current.get_pending_transfer().is_some() {
        complete_route_change(controller, &current).await?;
        current = find_endpoint(controller, database, name).await?;
    }
    let branch = branch?;
    crate::tokens::check_unowned(database, &branch)?;
    let server = computes::ensure_production_server(controller, branch.id).await?;
    // A read-write endpoint's transfer copies the current logins.
    if current.is_read_only || login_policy != LoginPolicy::Current {
        endpoint_transfer::prepare_logins(controller, database, branch.id, login_policy).await?;
    }
    let mut endpoint = current.value.clone();
    if !endpoint.is_read_only && endpoint.branch != branch.id {
        let transfer = PendingTransfer {
            source: endpoint.branch,
            copies_logins: !options.restore_logins,
            is_forced: options.force,
            previous_read_only_branches: endpoint.read_only_branches.clone(),
        };
        endpoint_transfer::prepare_transfer(controller, database, &transfer, branch.id).await?;
        let timeout = options.timeout_millis.map_or(DEFAULT_COMMIT_TIMEOUT, Duration::from_millis);
        endpoint.transfer = Some(Transfer::Pending(transfer));
        endpoint.read_only_branches.push(endpoint.branch);
        endpoint.read_only_branches.retain(|read_only| *read_only != branch.id);
        endpoint.commit_deadline = Some(controller.clock.get_time() + timeout.min(MAX_COMMIT_TIMEOUT));
    }
    set_branch(&mut endpoint, branch.id);
    // A read-write endpoint's backends must log in after its transfer has replaced the logins.
    if endpoint.is_read_only && current.branch != branch.id {
        let preparation = PrepareRoute {
            endpoint: endpoint.name.clone(),
            current_branch: current.branch,
            next_branch: branch.id,
            next_version: endpoint.version,
            server: ServerAddress { compute: server.id, address: server.address, pid: server.pid },
            // Only a restore prepares the logins, and its readers get wrong answers until they move.
            is_urgent: login_policy == LoginPolicy::Prepared,
        };
        for error in call_gateways(controller, &preparation, PREPARATION_TIMEOUT).await {
            tracing::info!(%error, endpoint = name, "moving an endpoint before all of its backends are ready");
        }
    }
    // Servers fence the old branch by the version alone.
    assert_eq!(endpoint.version > current.version, endpoint.branch != current.branch, "version={}", endpoint.version);
    let transaction = Transaction::new().require_unchanged(&current).put_record(&endpoint);
    // A branch with production's commits must not expire once the endpoint has left it.
    let expires_at = branch.expires_at.filter(|_| endpoint.is_read_only);
    let routed_branch = BranchRecord { expires_at, ..branch.value.clone() };
    Ok((transaction.require_unchanged(&branch).put_record(&routed_branch), (current.branch, endpoint)))
}

/// Returns the errors of the reachable gateways.
async fn call_gateways(controller: &Controller, call: &impl Call<Response = ()>, timeout: Duration) -> Vec<Error> {
    let nodes = controller.nodes.list_records(&());
    let gateways = nodes.iter().filter(|node| node.role == NodeRole::Gateway && node.is_reachable);
    let results = join_all(gateways.map(|gateway| controller.call_node(&gateway.name, call, timeout))).await;
    results.into_iter().filter_map(Result::err).collect()
}

fn set_branch(endpoint: &mut EndpointRecord, branch: BranchId) {
    if endpoint.branch != branch {
        endpoint.unfenced_branches.push(endpoint.branch);
        endpoint.unfenced_branches.retain(|unfenced| *unfenced != branch);
        endpoint.branch = branch;
        endpoint.version += 1;
    }
}

async fn describe_diverged_commits(
    controller: &Controller,
    previous: BranchId,
    current: BranchId,
) -> Result<DivergedCommits> {
    let previous = controller.metadata.get_required::<BranchRecord>(&previous).await?.value;
    let current = controller.metadata.get_required::<BranchRecord>(&current).await?.value;
    // The move is complete, so it succeeds even without the count.
    let result =
        tokio::time::timeout(COUNT_TIMEOUT, history::count_missing_commits(controller, &previous, &current)).await;
    let result = result.map_err(Error::unavailable).flatten();
    let commit_count = result.inspect_err(|error| tracing::warn!(%error, "cannot count the commits left behind")).ok();
    let disabled_subscriptions = crate::subscriptions::list_disabled_names(controller, current.id).await?;
    Ok(DivergedCommits { warning: None, branch: previous.name, commit_count, disabled_subscriptions })
}

pub async fn complete_route_change(controller: &Controller, endpoint: &EndpointRecord) -> Result<()> {
    if endpoint.unfenced_branches.is_empty() {
        return Ok(());
    }
    // Gateways go first, so that their clients move without meeting the fence.
    let database = endpoint.branch.get_database();
    let sync = SyncRoute { database, endpoint: endpoint.name.clone(), min_version: endpoint.version };
    for error in call_gateways(controller, &sync, GATEWAY_TIMEOUT).await {
        tracing::warn!(%error, endpoint = endpoint.name, "a gateway did not confirm a route change");
    }
    let fence_result = fence_previous_branches(controller, endpoint).await;
    if let Some(transfer) = endpoint.get_pending_transfer() {
        let outcome =
            endpoint_transfer::complete_transfer(controller, transfer, endpoint.branch, &fence_result).await?;
        let current = end_transfer(controller, endpoint, outcome).await?;
        if current.version != endpoint.version {
            return Box::pin(complete_route_change(controller, &current)).await;
        }
    }
    fence_result?;
    if !endpoint.is_read_only {
        let request = AllowWrites { branch: endpoint.branch, route_version: endpoint.version };
        let send_request = || computes::call_agent(controller, endpoint.branch, &request, AGENT_TIMEOUT);
        retry_until_timeout(AGENT_TIMEOUT, send_request).await?;
        // The branch's logins are production's from now on, so `--restore-logins` must not replace them.
        let deletion = Transaction::new().delete_record::<ReplacedLoginsRecord>(&endpoint.branch);
        controller.metadata.commit_transaction(deletion).await?;
    }
    // A reverted move has no deadline, and its target never ran a subscription.
    if endpoint.commit_deadline.is_some() {
        crate::subscriptions::disable_outdated_subscriptions(controller, endpoint).await?;
    }
    let clear_unfenced = |current: &mut EndpointRecord| {
        if current.version == endpoint.version {
            current.unfenced_branches.clear();
        }
        Ok(())
    };
    controller.metadata.update_record(&(database, endpoint.name.clone()), clear_unfenced).await.map(drop)
}

/// Lets gateways serve the endpoint again, on its new branch or back on the source. The first caller's `outcome` wins.
async fn end_transfer(
    controller: &Controller,
    endpoint: &EndpointRecord,
    outcome: Option<Transfer>,
) -> Result<EndpointRecord> {
    let record_outcome = |current: &mut EndpointRecord| {
        if let Some(transfer) = current.get_pending_transfer().filter(|_| current.version == endpoint.version).cloned()
        {
            if let Some(Transfer::Reverted(_)) = outcome {
                set_branch(current, transfer.source);
                current.read_only_branches = transfer.previous_read_only_branches;
                current.commit_deadline = None;
            }
            current.transfer = outcome.clone();
        }
        Ok(())
    };
    Ok(controller.metadata.update_record(&endpoint.get_key(), record_outcome).await?.value)
}

async fn fence_previous_branches(controller: &Controller, endpoint: &EndpointRecord) -> Result<()> {
    let route_version = endpoint.version;
    for &branch in &endpoint.unfenced_branches {
        let fence = FenceRoute { branch, endpoint: endpoint.name.clone(), min_version: route_version };
        fence_server(controller, branch, &fence, AGENT_TIMEOUT).await?;
    }
    let now = controller.clock.get_time();
    let timeout = endpoint.commit_deadline.unwrap_or(now).get_duration_since(now).min(MAX_COMMIT_TIMEOUT);
    let mut branches = endpoint.unfenced_branches.clone();
    branches.retain(|branch| endpoint.read_only_branches.contains(branch));
    let fences = branches.into_iter().map(|branch| async move {
        fence_server(controller, branch, &FenceWrites { branch, route_version, timeout }, timeout + AGENT_TIMEOUT).await
    });
    try_join_all(fences).await.map(drop)
}

/// Has the branch's server confirm `fence`, or else fences the whole server.
async fn fence_server(
    controller: &Controller,
    branch: BranchId,
    fence: &impl Call<Response = ()>,
    timeout: Duration,
) -> Result<()> {
    match retry_until_timeout(AGENT_TIMEOUT, || computes::call_agent(controller, branch, fence, timeout)).await {
        Ok(Some(())) => return Ok(()),
        Ok(None) => {}
        Err(error) => {
            tracing::warn!(%error, %branch, "fencing a server that did not confirm a route change");
            // Without its assignment the server cannot open another epoch. Its successor loads the current routes.
            controller.metadata.commit_transaction(Transaction::new().delete_record::<ComputeRecord>(&branch)).await?;
        }
    }
    controller.log.fence_branch(branch).await.map(drop)
}
