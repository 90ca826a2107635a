//! Moves endpoints between branches.
//!
//! A gateway that is cut off from etcd keeps its old routes, so a change is complete only when the previous branch's
//! server rejects the old route version, or is fenced. Until then the record lists that branch as unfenced.
//!
//! A branch that the read-write endpoint has left refuses the writes of all clients, so that none goes unnoticed to a
//! branch that production no longer uses.
//!
//! A leader can be paused at any step, and resume after its successor. So each effect is conditional on the records
//! that it was based on, and a transfer ends in three steps: its outcome is recorded, which refuses further changes of
//! the target; the changes in progress end, and the metadata backup gets the outcome; and only then gateways release their clients.

use std::time::Duration;

pub use branchline_gateway::WRITES_ENDPOINT;
use branchline_metadata::records::{
    BranchRecord, ComputeRecord, DatabaseRecord, EndpointRecord, EventKind, EventRecord, LogRecord, NodeRole,
    PendingTransfer, Transfer,
};
use branchline_metadata::{Record, Transaction, Versioned};
use branchline_rpc::Call;
use branchline_rpc::calls::agent::AllowWrites;
use branchline_rpc::calls::gateway::{PrepareRoute, ServerAddress, SyncRoute};
use branchline_types::{BranchId, Error, ErrorKind, Result, ResultExt};
use futures::future::join_all;
use serde::de::IgnoredAny;

use crate::api::{DivergedCommits, Endpoint, SetEndpoint, WRITES_BRANCH};
use crate::controller::{Controller, retry_until_timeout};
use crate::endpoint_transfer::{self, LoginPolicy};
use crate::following_endpoints::{add_unfenced_moves, fence_followers, move_followers};
use crate::names::find_endpoint;
use crate::preconditions::{Preconditions, retry_while_fenced};
use crate::records::ReplacedLoginsRecord;
use crate::request::RequestId;
use crate::route_fence::{AGENT_TIMEOUT, MAX_COMMIT_TIMEOUT, fence_previous_branches, wait_for_transfer_steps};
use crate::{computes, dependency_checks, history, names, scheduled_jobs, writes_history};

const GATEWAY_TIMEOUT: Duration = Duration::from_secs(1);
/// Reads stay on the previous branch for at most this long while gateways open backends on the next one.
const PREPARATION_TIMEOUT: Duration = Duration::from_millis(300);
/// How long open transactions can commit on the branch that a read-write endpoint has left.
const DEFAULT_COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
const COUNT_TIMEOUT: Duration = Duration::from_secs(10);
const SET_CAUSE: &str = "the command `endpoint set`";
const TRANSFER_STEP: &str = "completion";

/// Completes the endpoint's pending transfer first, which an operation that failed can leave behind. Only an operation
/// that changes routes may call it.
pub async fn find_settled_endpoint(
    controller: &Controller,
    database: &DatabaseRecord,
    name: &str,
) -> Result<Versioned<EndpointRecord>> {
    loop {
        let current = find_endpoint(controller, database, name).await?;
        if current.get_pending_transfer().is_none() {
            return Ok(current);
        }
        complete_route_change(controller, &current).await?;
    }
}

/// Gives a read-only endpoint's next branch its logins, after completing a pending move of `writes`.
pub async fn prepare_logins(
    controller: &Controller,
    database: &DatabaseRecord,
    target: BranchId,
    policy: LoginPolicy,
    preconditions: &Preconditions,
) -> Result<()> {
    let load_settled_writes = || find_settled_endpoint(controller, database, WRITES_ENDPOINT);
    endpoint_transfer::prepare_logins(controller, database, target, policy, preconditions, load_settled_writes).await
}

/// Identifies the transfer of one route version, whose outcome outlasts the next change of the endpoint's record.
fn get_transfer_id(endpoint: &EndpointRecord) -> RequestId {
    RequestId::new(format!("transfer-{}-{}-{}", endpoint.branch, endpoint.name, endpoint.version))
}

/// The operation of `endpoint set`.
pub async fn set_endpoint(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    name: &str,
    options: &SetEndpoint,
) -> Result<Endpoint> {
    let login_policy = LoginPolicy::from_flags(options.restore_logins, options.force);
    let left_behind = move_endpoint(controller, request, database, name, options, None, login_policy).await?;
    let endpoint = find_endpoint(controller, database, name).await?;
    Ok(Endpoint { left_behind, ..crate::views::build_endpoint(controller, &endpoint).await? })
}

/// Tells whether an attempt of `request` has changed the route of the endpoint `name`.
pub async fn has_changed_route(controller: &Controller, request: &RequestId, name: &str) -> Result<bool> {
    Ok(request.load_outcome::<IgnoredAny>(controller, &format_route_step(name)).await?.is_some())
}

fn format_route_step(name: &str) -> String {
    format!("route-{name}")
}

/// Starts the branch's server, and then routes the endpoint to it. `login_policy` applies before the route changes.
/// With `target`, it routes to that branch or fails, whatever the name in `options` has come to mean.
pub async fn move_endpoint(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    name: &str,
    options: &SetEndpoint,
    target: Option<BranchId>,
    login_policy: LoginPolicy,
) -> Result<Option<DivergedCommits>> {
    if let Some(diverged) = leave_lost_branch(controller, request, database, name, options).await? {
        controller.metadata.wait_for_backup().await?;
        return Ok(Some(diverged));
    }
    let swaps = controller.timeline_swaps.subscribe();
    let build_transaction = || {
        retry_while_fenced(|| build_route_change(controller, request, database, name, options, target, login_policy))
    };
    let (previous_branch, endpoint) =
        request.commit_once(controller, &format_route_step(name), build_transaction).await?;
    let report_route = |error: Error| error.report_change(format!("changed the route of {name}"));
    if let Err(error) = complete_route_change(controller, &find_endpoint(controller, database, name).await?).await {
        if options.force
            && let Ok(Some(diverged)) = describe_lost_source(controller, previous_branch, &endpoint).await
        {
            tracing::warn!(%error, endpoint = name, "a branch that forks from lost WAL stays unfenced");
            return Ok(Some(diverged));
        }
        return Err(report_route(error));
    }
    if endpoint.is_read_only || previous_branch == endpoint.branch {
        return Ok(None);
    }
    let report = match get_transfer_id(&endpoint).load_outcome(controller, TRANSFER_STEP).await?.flatten() {
        Some(Transfer::Reverted(error)) => return Err(error),
        Some(Transfer::Completed(report)) => report,
        Some(Transfer::Pending(_)) | None => Default::default(),
    };
    let diverged =
        describe_diverged_commits(controller, previous_branch, endpoint.branch).await.map_err(report_route)?;
    let timeline_swap = endpoint_transfer::wait_for_archive_timeline(controller, endpoint.branch, swaps).await;
    Ok(Some(DivergedCommits { timeline_swap, ..diverged.add_report(report) }))
}

/// Makes a forced move from a branch that forks from lost WAL to the ancestor that lost it. Returns `None` for any
/// other move.
///
/// Neither branch can run a server, so nothing is carried over or fenced. The ancestor's recovery requires the deletion
/// of the branch, and so must follow this move.
async fn leave_lost_branch(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    name: &str,
    options: &SetEndpoint,
) -> Result<Option<DivergedCommits>> {
    if !options.force {
        return Ok(None);
    }
    let metadata = &controller.metadata;
    let build_transaction = || async {
        let current = find_endpoint(controller, database, name).await?;
        let target = names::find_branch_without_waiting(controller, database, &options.branch).await?;
        let source = metadata.get_required::<BranchRecord>(&current.branch).await?;
        let source_log = metadata.get_required::<LogRecord>(&source.id).await?;
        let Some(fork) = source.ancestry.iter().find(|fork| fork.branch == target.id) else {
            return Ok((Transaction::new(), None));
        };
        if controller.log.find_missing_ancestor_wal(&[*fork]).await?.is_none() {
            return Ok((Transaction::new(), None));
        }
        crate::tokens::check_unowned(database, &target)?;
        if controller.log.has_writer_with_lease(&source_log).await {
            return Err(Error::unavailable(format!("branch {} forks from lost WAL, but has not stopped", source.name)));
        }
        let mut endpoint = EndpointRecord { transfer: None, commit_deadline: None, ..current.value.clone() };
        (endpoint.branch, endpoint.version) = (target.id, current.version + 1);
        endpoint.last_move_version = endpoint.version;
        endpoint.unfenced_branches.retain(|branch| *branch != target.id);
        let mut transaction = Transaction::new();
        if !endpoint.is_read_only {
            let period = writes_history::load_source_period(controller, &current).await?;
            transaction = writes_history::build_period_end(controller, period);
            endpoint.read_only_branches.retain(|branch| *branch != target.id);
            endpoint.read_only_branches.push(source.id);
            endpoint.must_disable_subscriptions = true;
        }
        // If the WAL returns, only servers that have read the new route may run.
        let mut transaction = transaction
            .require_unchanged(&current)
            .require_unchanged(&target)
            .require_unchanged(&source_log)
            .put_record(&endpoint)
            .put_record(&build_move_event(controller, source.id, &endpoint, SET_CAUSE))
            .put_record(&BranchRecord { expires_at: None, ..target.value.clone() })
            .delete_record::<ComputeRecord>(&source.id)
            .delete_record::<ComputeRecord>(&target.id);
        if !endpoint.is_read_only {
            transaction = scheduled_jobs::add_pause(controller, transaction, source.id).await?;
            transaction = add_unfenced_moves(controller, transaction, source.id, target.id).await?;
        }
        let mut warning = format!(
            "branch {} forks from WAL that {} has lost, so its logins and sequences were not carried over",
            source.name, target.name
        );
        if endpoint.must_disable_subscriptions {
            warning += &format!("; every subscription of {} is disabled when its server starts", target.name);
        }
        let branch = source.value.name;
        let diverged = DivergedCommits { warning: Some(warning), branch, ..Default::default() };
        Ok((transaction, Some(diverged)))
    };
    request.commit_once(controller, &format!("leave-{name}"), build_transaction).await
}

/// Returns a result if the move to `endpoint` lacks only the fence of `source`, which forks from lost WAL and has no server.
///
/// That fence needs the lost log. The record keeps it pending, until the log returns or the recovery purges `source`.
async fn describe_lost_source(
    controller: &Controller,
    source: BranchId,
    endpoint: &EndpointRecord,
) -> Result<Option<DivergedCommits>> {
    let metadata = &controller.metadata;
    let current = metadata.get_required::<EndpointRecord>(&endpoint.get_key()).await?;
    let branch = metadata.get_required::<BranchRecord>(&source).await?.value;
    let is_lost = current.version == endpoint.version
        && current.get_pending_transfer().is_none()
        && current.unfenced_branches == [source]
        && controller.log.find_missing_ancestor_wal(&branch.ancestry).await?.is_some_and(|missing| missing.is_proven)
        && !controller.log.has_writer_with_lease(&*metadata.get_required::<LogRecord>(&source).await?).await;
    if !is_lost {
        return Ok(None);
    }
    let report = match get_transfer_id(endpoint).load_outcome(controller, TRANSFER_STEP).await?.flatten() {
        Some(Transfer::Completed(report)) => report,
        _ => Default::default(),
    };
    let mut diverged = DivergedCommits { branch: branch.name, ..Default::default() }.add_report(report);
    let warning = format!("branch {} forks from lost WAL, so it is fenced only once you delete it", diverged.branch);
    diverged.warning = Some(Vec::from_iter(diverged.warning.into_iter().chain([warning])).join("; "));
    Ok(Some(diverged))
}

/// Prepares the new branch. The outcome is the endpoint's previous branch and its new record.
async fn build_route_change(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    name: &str,
    options: &SetEndpoint,
    target: Option<BranchId>,
    login_policy: LoginPolicy,
) -> Result<(Transaction, (BranchId, EndpointRecord))> {
    if options.branch == WRITES_BRANCH {
        find_settled_endpoint(controller, database, WRITES_ENDPOINT).await?;
    }
    let current = find_settled_endpoint(controller, database, name).await?;
    let preconditions = request.get_preconditions().require_unchanged(&current);
    let branch = match target {
        Some(id) => names::get_live_branch(controller, id).await?,
        None => names::find_branch(controller, database, &options.branch).await?,
    };
    crate::tokens::check_routable(database, &branch)?;
    let server = computes::ensure_production_server(controller, branch.id).await?;
    // A restore has made this check while its server warmed.
    if current.branch != branch.id && login_policy != LoginPolicy::Prepared && !options.force {
        dependency_checks::check_collations(controller, branch.id).await?;
    }
    // Only the write fence stops the jobs of a server that has not heard from etcd since the endpoint left it.
    if current.read_only_branches.contains(&branch.id) {
        scheduled_jobs::update_server(controller, branch.id).await?;
    }
    // A read-write endpoint's transfer replaces the logins, after everything that can refuse it.
    if current.is_read_only {
        prepare_logins(controller, database, branch.id, login_policy, &preconditions).await?;
    }
    let mut endpoint = current.value.clone();
    if !endpoint.is_read_only && endpoint.branch != branch.id {
        let mut transfer = PendingTransfer {
            source: endpoint.branch,
            copies_logins: !options.restore_logins,
            is_forced: options.force,
            previous_read_only_branches: endpoint.read_only_branches.clone(),
            searched_lsn: None,
            warning: None,
        };
        let (preparation_result, backup_result) = tokio::join!(
            endpoint_transfer::prepare_transfer(
                controller,
                database,
                &endpoint,
                &mut transfer,
                branch.id,
                &preconditions
            ),
            // The transfer ends only after a backup, so it must not begin while backups fail.
            controller.metadata.wait_for_backup()
        );
        preparation_result
            .and(backup_result.add_context(|| format!("{name} cannot move without a metadata backup")))?;
        let timeout = options.timeout_millis.map_or(DEFAULT_COMMIT_TIMEOUT, Duration::from_millis);
        endpoint.transfer = Some(Transfer::Pending(transfer));
        endpoint.read_only_branches.push(endpoint.branch);
        endpoint.read_only_branches.retain(|read_only| *read_only != branch.id);
        endpoint.commit_deadline = Some(controller.clock.get_time() + timeout.min(MAX_COMMIT_TIMEOUT));
    }
    endpoint.set_branch(branch.id);
    // A read-write endpoint's backends must log in after its transfer has replaced the logins.
    if endpoint.is_read_only && current.branch != branch.id {
        endpoint.last_move_version = endpoint.version;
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
    let mut transaction = Transaction::new().require_unchanged(&current).put_record(&endpoint);
    if endpoint.branch != current.branch {
        let cause = if login_policy == LoginPolicy::Prepared { "the command `restore`" } else { SET_CAUSE };
        transaction = transaction.put_record(&build_move_event(controller, current.branch, &endpoint, cause));
    }
    // The rewrite conflicts with a concurrent deletion of the branch.
    Ok((transaction.require_unchanged(&branch).put_record(&branch.value), (current.branch, endpoint)))
}

/// Returns the errors of the reachable gateways.
pub async fn call_gateways(controller: &Controller, call: &impl Call<Response = ()>, timeout: Duration) -> Vec<Error> {
    let nodes = controller.nodes.list_records(&());
    let gateways = nodes.iter().filter(|node| node.role == NodeRole::Gateway && node.is_reachable);
    let results = join_all(gateways.map(|gateway| controller.call_node(&gateway.name, call, timeout))).await;
    results.into_iter().filter_map(Result::err).collect()
}

fn build_move_event(
    controller: &Controller,
    previous: BranchId,
    endpoint: &EndpointRecord,
    cause: &str,
) -> EventRecord {
    let description = format!("{} from {}", endpoint.name, names::format_branch(controller, previous));
    EventRecord::new(&controller.branches, endpoint.branch, EventKind::Move, description, cause)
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
    Ok(DivergedCommits { branch: previous.name, commit_count, disabled_subscriptions, ..Default::default() })
}

pub async fn complete_route_change(controller: &Controller, endpoint: &Versioned<EndpointRecord>) -> Result<()> {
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
    let mut current = endpoint.clone();
    let mut followers = Vec::new();
    if let Some(transfer) = endpoint.get_pending_transfer() {
        let outcome = run_transfer(controller, endpoint, transfer, &fence_result).await?;
        let is_reverted = matches!(outcome, Some(Transfer::Reverted(_)));
        if !is_reverted {
            followers = move_followers(controller, endpoint, transfer.source).await?;
            // Only a forced move gets here without a fence of the source, and it must not wait for one.
            if fence_result.is_ok() {
                fence_followers(controller, &followers).await?;
            }
        }
        let close_period =
            async { if is_reverted { Ok(()) } else { writes_history::close_last_period(controller, endpoint).await } };
        // Otherwise the loss of etcd could return the endpoint to a branch that lacks the commits that follow.
        tokio::try_join!(controller.metadata.wait_for_backup(), close_period)?;
        current = end_transfer(controller, endpoint, outcome).await?;
        if current.version != endpoint.version {
            return Box::pin(complete_route_change(controller, &current)).await;
        }
    }
    fence_result?;
    if !endpoint.is_read_only {
        let request = AllowWrites { branch: endpoint.branch, route_version: endpoint.version };
        let send_request = || computes::call_agent(controller, endpoint.branch, &request, AGENT_TIMEOUT);
        retry_until_timeout(AGENT_TIMEOUT, send_request).await?;
    }
    // A reverted move has no deadline, and its target never ran a subscription.
    if current.commit_deadline.is_some() && !current.unfenced_branches.is_empty() {
        let result = crate::subscriptions::disable_subscriptions(controller, &current).await;
        if result.as_ref().is_err_and(|error| error.kind == ErrorKind::Fenced) {
            let latest = controller.metadata.get_required::<EndpointRecord>(&current.get_key()).await?;
            if latest.revision != current.revision {
                return Box::pin(complete_route_change(controller, &latest)).await;
            }
        }
        result?;
    }
    let clear_unfenced = |current: &mut EndpointRecord| {
        if current.version == endpoint.version {
            current.unfenced_branches.clear();
            current.must_disable_subscriptions &= current.commit_deadline.is_none();
        }
        Ok(())
    };
    controller.metadata.update_record(&(database, endpoint.name.clone()), clear_unfenced).await?;
    for follower in &followers {
        Box::pin(complete_route_change(controller, follower)).await?;
    }
    Ok(())
}

/// Returns the outcome that the first controller to finish has recorded, once nothing more can change the target.
async fn run_transfer(
    controller: &Controller,
    endpoint: &Versioned<EndpointRecord>,
    transfer: &PendingTransfer,
    fence_result: &Result<()>,
) -> Result<Option<Transfer>> {
    let id = get_transfer_id(endpoint);
    let preconditions = id.require_uncommitted(&Preconditions::default().require_unchanged(endpoint), TRANSFER_STEP);
    let build_transaction = || async {
        let outcome =
            endpoint_transfer::complete_transfer(controller, transfer, endpoint, fence_result, &preconditions);
        match tokio::join!(outcome, writes_history::load_source_period(controller, endpoint)) {
            (Ok(outcome @ Some(Transfer::Reverted(_))), _) => Ok((Transaction::new(), outcome)),
            (outcome, period) => Ok((writes_history::build_period_end(controller, period?), outcome?)),
        }
    };
    let outcome = id.commit_once(controller, TRANSFER_STEP, build_transaction).await?;
    if !matches!(outcome, Some(Transfer::Reverted(_))) {
        wait_for_transfer_steps(controller, endpoint).await?;
    }
    Ok(outcome)
}

/// Lets gateways serve the endpoint again, on its new branch or back on the source. Returns its current record.
async fn end_transfer(
    controller: &Controller,
    endpoint: &EndpointRecord,
    outcome: Option<Transfer>,
) -> Result<Versioned<EndpointRecord>> {
    let metadata = &controller.metadata;
    loop {
        let current = metadata.get_required::<EndpointRecord>(&endpoint.get_key()).await?;
        let Some(transfer) = current.get_pending_transfer().filter(|_| current.version == endpoint.version) else {
            return Ok(current);
        };
        let mut ended = EndpointRecord { transfer: outcome.clone(), ..current.value.clone() };
        let mut transaction = Transaction::new().require_unchanged(&current);
        if let Some(Transfer::Reverted(error)) = &outcome {
            ended.set_branch(transfer.source);
            let cause = format!("the previous move was reverted: {error}");
            transaction = transaction.put_record(&build_move_event(controller, current.branch, &ended, &cause));
            ended.read_only_branches.clone_from(&transfer.previous_read_only_branches);
            ended.commit_deadline = None;
        } else {
            // Every node caches the record, and none needs the report.
            ended.transfer = None;
            ended.last_move_version = ended.version;
            // The branch gets production's commits, so it must not expire once the endpoint has left it. Its logins are
            // production's, so `--restore-logins` must not replace them.
            let branch = metadata.get_required::<BranchRecord>(&endpoint.branch).await?;
            transaction = transaction
                .require_unchanged(&branch)
                .put_record(&BranchRecord { expires_at: None, ..branch.value.clone() })
                .delete_record::<ReplacedLoginsRecord>(&endpoint.branch);
            transaction = scheduled_jobs::add_pause(controller, transaction, transfer.source).await?;
        }
        if let Some(revision) = metadata.commit_transaction(transaction.put_record(&ended)).await? {
            return Ok(Versioned { value: ended, revision });
        }
    }
}
