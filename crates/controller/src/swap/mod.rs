//! Replaces a branch's server without ending its clients' connections.
//!
//! 1. The `ComputeRecord` gains a replacement, which its agent starts as a hot standby and warms.
//! 2. Once it is warm and has caught up, gateways open a backend on it for each connection.
//! 3. Gateways hold the transactions that would not end before the switch.
//! 4. The old server hands its log to the replacement, which is promoted, and then records itself as the primary.
//! 5. Gateways resume on the new server.
//!
//! The old server's agent performs steps 2 to 5. Until the handover, removing the replacement abandons the swap.
//! Replacements expire, so a controller can fail at any step. A server that is dead or hung is fenced and restarted
//! instead.

mod installation;
mod preview;
mod summary;
mod switchover;

use std::time::Duration;

use branchline_metadata::records::*;
use branchline_metadata::{Transaction, Versioned};
use branchline_rpc::calls::agent::{CheckInstallation, PrimaryState, ProbePrimary, PublishServerState};
use branchline_types::{BranchId, ComputeId, Error, NodeName, Result};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub use self::installation::{get_default_installation, set_default_installation};
pub use self::preview::preview_swap;
pub use self::summary::complete_summary;
use self::switchover::Switchover;
use crate::api::{SwapCompute, SwapSummary};
use crate::controller::{Controller, RETRY_DELAY, retry_until_timeout};
use crate::dependencies;
use crate::dependency_checks::{Destinations, accept_collation_versions};
use crate::placement::{self, Priority};
use crate::request::RequestId;
use crate::reservations::CacheDemand;
use crate::standbys::find_usable_standby;
use crate::{computes, names};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(300);
const DEFAULT_FORCED_DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// It ends before a drain would hold clients on account of long transactions.
const REBALANCING_TIMEOUT: Duration = Duration::from_secs(30);
const REBALANCING_CAUSE: &str = "the hosts' load was uneven";
const INITIAL_PROGRESS: &str = "the replacement is starting";
/// A swap renews its replacement much more often.
const REPLACEMENT_LIFETIME: Duration = Duration::from_secs(30);
const PROBE_TIMEOUT: Duration = ProbePrimary::POSTMASTER_TIMEOUT.saturating_add(Duration::from_secs(1));
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns once the new server accepts writes. There is no summary if the old server was not running.
pub async fn swap_compute(
    controller: &Controller,
    request: &RequestId,
    branch: BranchId,
    options: &SwapCompute,
    cause: &str,
) -> Result<Option<SwapSummary>> {
    wait_for_rebalancing(controller, branch).await;
    run_swap(controller, request, branch, options, cause, false).await
}

/// Swaps a server that nobody has asked to move. So it is `Refused` if that could end a connection.
pub async fn rebalance_server(controller: &Controller, branch: BranchId, node: &NodeName) -> Result<()> {
    let timeout_millis = Some(REBALANCING_TIMEOUT.as_millis() as u64);
    let options = SwapCompute { node: Some(node.to_string()), timeout_millis, ..SwapCompute::default() };
    run_swap(controller, &RequestId::generate(), branch, &options, REBALANCING_CAUSE, true).await.map(drop)
}

/// A rebalancing swap must not refuse a requested one, or abandon a forced one that has joined it.
async fn wait_for_rebalancing(controller: &Controller, branch: BranchId) {
    let completion = controller.computes.wait_until(|computes| {
        let record = computes.get_record(&branch);
        let replacement = record.as_ref().and_then(|record| record.get_replacement());
        replacement.is_none_or(|replacement| replacement.cause != REBALANCING_CAUSE).then_some(())
    });
    tokio::time::timeout(REBALANCING_TIMEOUT + REPLACEMENT_LIFETIME, completion).await.ok();
}

async fn run_swap(
    controller: &Controller,
    request: &RequestId,
    branch: BranchId,
    options: &SwapCompute,
    cause: &str,
    keeps_connections: bool,
) -> Result<Option<SwapSummary>> {
    let timeout = options.timeout_millis.map_or(DEFAULT_TIMEOUT, Duration::from_millis);
    let drain_timeout =
        if options.force && options.timeout_millis.is_none() { DEFAULT_FORCED_DRAIN_TIMEOUT } else { timeout };
    let deadline =
        Instant::now().checked_add(timeout).ok_or_else(|| Error::invalid_input("the timeout is too long"))?;
    let build_transaction = || async {
        match build_assignment(controller, branch, options, cause, deadline).await? {
            (_, (_, SwapPlan::Start | SwapPlan::Restart)) if keeps_connections => Err(build_unresponsive_error()),
            assignment => Ok(assignment),
        }
    };
    let (id, plan) = request.commit_once(controller, "swap", build_transaction).await?;
    let summary = match plan {
        SwapPlan::Start => None,
        SwapPlan::Restart => Some(summarize_restart("the old server did not respond")),
        SwapPlan::Switch => Some(
            Switchover {
                controller,
                branch,
                id,
                is_forced: options.force,
                accepts_collation_change: options.accept_collation_change,
                keeps_connections,
                drain_timeout,
                deadline,
            }
            .run_attempts()
            .await?,
        ),
    };
    if options.accept_collation_change && matches!(plan, SwapPlan::Switch) {
        record_accepted_versions(controller, branch).await?;
    }
    computes::wait_for_compute(controller, branch).await?;
    Ok(summary)
}

/// Lets the successors of a switch's new server start. Until the switch, the old server's versions had to stay in force.
async fn record_accepted_versions(controller: &Controller, branch: BranchId) -> Result<()> {
    let compute = controller.metadata.get_required::<ComputeRecord>(&branch).await?;
    let (spec, branch_record) = (compute.get_primary(), names::get_live_branch(controller, branch).await?);
    let directory = spec.postgres_directory.as_deref();
    if let Some(record) = accept_collation_versions(controller, &branch_record, &spec.node, directory).await? {
        let transaction = Transaction::new().require_present::<BranchRecord>(&branch).put_record(&record);
        controller.metadata.commit_transaction(transaction).await?;
    }
    Ok(())
}

#[derive(Serialize, Deserialize)]
enum SwapPlan {
    /// The branch had no server.
    Start,
    /// The old server is fenced, and the new one starts as after a crash.
    Restart,
    Switch,
}

fn build_unresponsive_error() -> Error {
    Error::refused("the server stays, because it does not respond, and may only be slow")
}

fn summarize_restart(reason: impl ToString) -> SwapSummary {
    SwapSummary { restart_reason: Some(reason.to_string()), ..SwapSummary::default() }
}

/// Returns the addresses of the reachable gateways, and the names of the others.
fn list_gateways(controller: &Controller) -> (Vec<String>, Vec<NodeName>) {
    let nodes = controller.nodes.list_records(&());
    let (reachable, unreachable): (Vec<_>, Vec<_>) =
        nodes.iter().filter(|node| node.role == NodeRole::Gateway).partition(|node| node.is_reachable);
    let addresses = reachable.iter().map(|gateway| gateway.control_address.clone()).collect();
    (addresses, unreachable.iter().map(|gateway| gateway.name.clone()).collect())
}

/// A forced swap continues one in progress that has the requested target. A drain's can otherwise wait without an end.
fn can_join_swap(options: &SwapCompute, replacement: &ComputeSpec) -> bool {
    options.force
        && options.node.as_deref().is_none_or(|node| NodeName::from(node) == replacement.node)
        && (options.postgres_directory.is_none() || options.postgres_directory == replacement.postgres_directory)
}

/// Assigns the new server: as a replacement if the current one responds, and otherwise as the primary.
async fn build_assignment(
    controller: &Controller,
    branch: BranchId,
    options: &SwapCompute,
    cause: &str,
    deadline: Instant,
) -> Result<(Transaction, (ComputeId, SwapPlan))> {
    if let Some(current) = controller.metadata.get_record::<ComputeRecord>(&branch).await?
        && let Some(other) = current.get_replacement()
        && other.expires_at > controller.clock.get_time()
        && can_join_swap(options, &other.spec)
    {
        return Ok((Transaction::new().require_unchanged(&current), (other.spec.id, SwapPlan::Switch)));
    }
    let (mut current, is_serving) = wait_for_swappable_server(controller, branch, options.force, deadline).await?;
    let mut branch_record = names::get_live_branch(controller, branch).await?;
    let standby = current.as_ref().and_then(|current| find_usable_standby(controller, current));
    let old = current.as_ref().map(|current| current.get_primary());
    let spec = choose_spec(controller, &branch_record, old, standby, is_serving, options).await?;
    let mut id = spec.id;
    let (node, directory) = (spec.node.clone(), spec.postgres_directory.clone());
    let (transaction, plan) = match &current {
        Some(checked) if is_serving => {
            prepare_primary(controller, checked).await;
            // The preparation can take seconds, and each move of an endpoint writes both records. `spec` depends on neither change.
            branch_record = names::get_live_branch(controller, branch).await?;
            let latest = computes::reload_replicas(controller, checked).await?;
            let record = set_replacement(controller, current.insert(latest), spec, cause, INITIAL_PROGRESS);
            (Transaction::new().put_record(&record), SwapPlan::Switch)
        }
        Some(current) => {
            let spec = standby.filter(|standby| ComputeSpec { id, ..(*standby).clone() } == spec).unwrap_or(&spec);
            id = spec.id;
            (build_restart(controller, current, spec, cause).await?, SwapPlan::Restart)
        }
        None => (spec.build_promotion(&controller.metadata, branch).await?, SwapPlan::Start),
    };
    let mut transaction = placement::require_undrained(controller, transaction, &node).await?;
    if options.accept_collation_change {
        transaction = transaction.put_record(&CollationChangeRecord { database: branch.get_database() });
        if !is_serving
            && let Some(record) =
                accept_collation_versions(controller, &branch_record, &node, directory.as_deref()).await?
        {
            transaction = transaction.put_record(&record);
        }
    }
    Ok((transaction.require_unchanged(&branch_record).require_current(&branch, current.as_ref()), (id, plan)))
}

/// Returns the branch's record, and whether its primary is serving. If it is not, there is evidence that it has failed.
async fn wait_for_swappable_server(
    controller: &Controller,
    branch: BranchId,
    is_forced: bool,
    deadline: Instant,
) -> Result<(Option<Versioned<ComputeRecord>>, bool)> {
    let start_deadline = deadline.min(Instant::now() + PREPARATION_TIMEOUT);
    loop {
        let Some(current) = controller.metadata.get_record::<ComputeRecord>(&branch).await? else {
            return Ok((None, false));
        };
        if let Some(other) = current.get_replacement()
            && (other.expires_at > controller.clock.get_time() || holds_handover(controller, &other.spec).await?)
        {
            return Err(Error::refused("another swap of this branch is in progress"));
        }
        let state = confirm_primary_state(controller, &current, is_forced).await?;
        let status = controller.compute_statuses.get_record(&(branch, current.get_primary().id));
        let has_failed = status.is_some_and(|status| status.is_faulty());
        let is_overdue = Instant::now() >= start_deadline;
        match state {
            PrimaryState::Serving => return Ok((Some(current), true)),
            PrimaryState::Unresponsive => return Ok((Some(current), false)),
            _ if has_failed || (is_overdue && is_forced) => return Ok((Some(current), false)),
            _ if is_overdue => {
                return Err(Error::refused(
                    "the server is still starting; pass --force to restart it as after a crash",
                ));
            }
            PrimaryState::Starting | PrimaryState::Switching => tokio::time::sleep(RETRY_DELAY).await,
        }
    }
}

/// Returns the transaction that makes `spec` the primary without a handover.
async fn build_restart(
    controller: &Controller,
    current: &ComputeRecord,
    spec: &ComputeSpec,
    cause: &str,
) -> Result<Transaction> {
    let description = current.get_primary().describe_replacement(spec);
    let cause = format!("{cause}; the old server did not respond");
    let event = EventRecord::new(&controller.branches, current.branch, EventKind::Restart, description, cause);
    Ok(spec.build_promotion(&controller.metadata, current.branch).await?.put_record(&event))
}

fn set_replacement(
    controller: &Controller,
    current: &ComputeRecord,
    spec: ComputeSpec,
    cause: &str,
    progress: &str,
) -> ComputeRecord {
    let expires_at = controller.clock.get_time() + REPLACEMENT_LIFETIME;
    current.with_replacement(Some(Replacement { spec, expires_at, progress: progress.into(), cause: cause.into() }))
}

async fn choose_spec(
    controller: &Controller,
    branch: &BranchRecord,
    old: Option<&ComputeSpec>,
    standby: Option<&ComputeSpec>,
    is_serving: bool,
    options: &SwapCompute,
) -> Result<ComputeSpec> {
    let is_test_branch = old.is_none_or(|old| old.is_test_branch) && !controller.has_endpoint(branch.id);
    let demand = CacheDemand::from_branch(controller, branch.id, is_test_branch);
    let standby = standby.filter(|standby| !placement::has_healthier_peer(controller, &standby.node));
    let rank_agents = || {
        placement::rank_agents(controller, Priority::for_move(is_test_branch), demand, old.map(|spec| &spec.node), &[])
    };
    let mut hosts = match (&options.node, standby) {
        (Some(name), _) => vec![check_agent(controller, name, is_test_branch).await?],
        // The replacement loads its cache from that host's disk.
        (None, Some(standby)) => [vec![standby.node.clone()], rank_agents().unwrap_or_default()].concat(),
        (None, None) => rank_agents()?,
    };
    hosts.sort_by_cached_key(|node| dependencies::get_mismatch(controller, branch.id, node));
    let old_directory = old.map_or(&branch.postgres_directory, |old| &old.postgres_directory);
    let postgres_directory = options.postgres_directory.clone().or_else(|| old_directory.clone());
    let accepts_collation_change = options.accept_collation_change;
    let destinations =
        Destinations { hosts: &hosts, postgres_directory: postgres_directory.as_deref(), accepts_collation_change };
    let node = destinations.choose_swap_host(controller, branch, old_directory.as_deref(), is_serving).await?;
    if is_test_branch && options.node.is_none() && old.is_some_and(|old| old.node != node) {
        // Concurrent swaps, such as those of a drain, would together use the reserved capacity.
        let permitted_nodes = Some(std::slice::from_ref(&node));
        placement::reserve_compute_agent(controller, branch.id, Priority::MovingTestBranch, None, permitted_nodes)?;
    }
    if let Some(directory) = postgres_directory.clone() {
        controller.call_node(&node, &CheckInstallation { directory }, PREPARATION_TIMEOUT).await?;
    }
    Ok(ComputeSpec { id: ComputeId(rand::random()), node, postgres_directory, is_test_branch })
}

async fn check_agent(controller: &Controller, name: &str, is_test_branch: bool) -> Result<NodeName> {
    let node = names::find_node(controller, name).await?;
    if !node.is_eligible_for(NodeRole::ComputeAgent) {
        let reason = "is not a reachable, undrained compute agent; see `branchline node list`";
        return Err(Error::refused(format!("node {name} {reason}")));
    }
    if !node.pool.accepts_server(is_test_branch) {
        return Err(Error::refused(format!("node {name} has --pool {}, which excludes this server", node.pool)));
    }
    Ok(node.value.name)
}

/// Returns `None` if the agent does not answer. A failed call is repeated while the controllers' probes still reach it.
async fn probe_primary(controller: &Controller, primary: &ComputeSpec) -> Result<Option<PrimaryState>> {
    let send_probe = || async {
        if !controller.is_reachable(&primary.node) {
            return Ok(None);
        }
        controller.call_node(&primary.node, &ProbePrimary { compute: primary.id }, PROBE_TIMEOUT).await.map(Some)
    };
    // This controller's link can have returned just before the first check, so only a second failure is the server's.
    for _ in 0..2 {
        match retry_until_timeout(PROBE_TIMEOUT, send_probe).await {
            Err(_) => crate::observer::check_own_link(controller, &primary.node).await?,
            state => return state,
        }
    }
    Ok(None)
}

/// An `Unresponsive` server is replaced without a drain, which ends its open transactions. So a server whose agent does
/// not answer must be lost, as for healing, unless the swap `is_forced`.
async fn confirm_primary_state(
    controller: &Controller,
    current: &ComputeRecord,
    is_forced: bool,
) -> Result<PrimaryState> {
    const POLL_INTERVAL: Duration = Duration::from_millis(200);
    let wait_duration = Duration::from_secs(if is_forced { 1 } else { 20 });
    let deadline = Instant::now() + wait_duration;
    loop {
        if let Some(state) = probe_primary(controller, current.get_primary()).await? {
            return Ok(state);
        }
        let is_overdue = Instant::now() >= deadline;
        // A successor's lease says nothing about this server. The caller's transaction then fails, and is built again.
        let latest = controller.metadata.get_record::<ComputeRecord>(&current.branch).await?;
        let is_replaced = latest.is_none_or(|latest| latest.get_primary() != current.get_primary());
        if is_replaced
            || (is_overdue && is_forced)
            || crate::observer::assess_server(controller, current, |_| true).await?.liveness.is_lost()
        {
            return Ok(PrimaryState::Unresponsive);
        }
        if is_overdue {
            return Err(Error::refused(format!(
                "{} has not answered for {wait_duration:?}, but its server may still have clients; pass --force to \
                 restart it as after a crash",
                current.get_primary().node
            )));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Such a replacement serves clients before etcd names it, so removing it would be a crash.
async fn holds_handover(controller: &Controller, replacement: &ComputeSpec) -> Result<bool> {
    Ok(matches!(probe_primary(controller, replacement).await?, Some(PrimaryState::Serving | PrimaryState::Switching)))
}

async fn prepare_primary(controller: &Controller, current: &ComputeRecord) {
    let node = &current.get_primary().node;
    let compute = current.get_primary().id;
    // This state only affects speed, and a server that cannot publish it is a reason to swap.
    if let Err(error) = controller.call_node(node, &PublishServerState { compute }, PROBE_TIMEOUT * 2).await {
        tracing::warn!(branch = %current.branch, %error, "the replacement starts from older statistics");
    }
}

/// Returns the transaction that abandons the swap in `current`. It conflicts with the replacement's promotion.
pub fn build_abandonment(current: &Versioned<ComputeRecord>) -> Transaction {
    let record = current.with_replacement(None);
    Transaction::new().require_unchanged(current).put_record(&record)
}

/// Removes the replacements of swaps whose controllers have failed, and the pins of servers that no longer exist.
pub async fn clean_up_swaps(controller: &Controller) -> Result<()> {
    let metadata = &controller.metadata;
    let now = controller.clock.get_time();
    for compute in controller.computes.list_records(&()) {
        if let Some(replacement) = compute.get_replacement().filter(|replacement| replacement.expires_at < now)
            && holds_handover(controller, &replacement.spec).await == Ok(false)
        {
            metadata.commit_transaction(build_abandonment(&compute)).await?;
        }
    }
    for pin in metadata.list_known_records::<ReaderPinRecord>(&()).await? {
        let compute = metadata.get_record::<ComputeRecord>(&pin.branch).await?;
        // A replaced server has a status while it finishes its readers.
        let status = controller.compute_statuses.get_record(&(pin.branch, pin.holder));
        let node = status.and_then(|status| controller.nodes.get_record(&status.node));
        let is_reading = |compute: &ComputeRecord| {
            let is_assigned = compute.iterate_specs().any(|spec| spec.id == pin.holder);
            compute.get_primary().id != pin.holder
                && (is_assigned || node.is_some_and(|node| !controller.get_liveness(&node.name).is_lost()))
        };
        if !compute.as_deref().is_some_and(is_reading) {
            let key = (pin.branch, pin.holder);
            metadata.commit_transaction(Transaction::new().delete_record::<ReaderPinRecord>(&key)).await?;
        }
    }
    Ok(())
}
