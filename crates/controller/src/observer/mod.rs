//! Collects the evidence for `decide_liveness` from the caches, the log servers, the gateways and the agents.

mod host_paths;
mod server_paths;
mod storage_comparison;

use std::collections::HashSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use branchline_metadata::records::{
    ComputeRecord, ComputeState, ComputeStatusRecord, LeaderRecord, LogRecord, NodeFault, NodeRecord, NodeRole,
};
use branchline_rpc::calls::ProbeNode;
use branchline_rpc::calls::gateway::HostPath;
use branchline_types::{BranchId, Error, Lsn, NodeName, Result};
use futures::future::OptionFuture;
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};

use self::host_paths::is_ignoring_gateways;
pub use self::host_paths::start_path_probe;
pub use self::server_paths::{is_server_unreachable, select_reachable_hosts, update_blocked_addresses};
pub use self::storage_comparison::{compare_hosts, find_storage_fault};
use crate::controller::Controller;
use crate::liveness::{
    HostSummary, Lease, Liveness, LossCause, NodeEvidence, ServerEvidence, Symptom, decide_liveness,
};
use crate::recent_faults::is_host_unusable;

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// The part of a suspect's failing probe within which another node's probe must succeed, to rule out a slow target.
const OVERLAP: Range<Duration> = Duration::from_millis(150)..Duration::from_millis(350);
const OVERLAPPING_PROBE_COUNT: u32 = 2;
/// Covers the election of another leader, whose probes then need the failure timeout.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(3);

/// Call it before restarting a server whose agent `node` has failed a call. It returns `Unavailable`, on which clients try
/// the next controller, if the node is `Unobservable`.
pub async fn check_own_link(controller: &Controller, node: &NodeName) -> Result<()> {
    let is_leader = async || {
        let leader = controller.metadata.get_record::<LeaderRecord>(&()).await?;
        Result::<_>::Ok(leader.is_some_and(|leader| leader.controller == controller.context.name))
    };
    let wait_for_failure = controller.nodes.wait_until(|_| (!controller.is_reachable(node)).then_some(()));
    let failure_timeout = Duration::from_millis(controller.config.failure_timeout_millis);
    let answers_only_leader = controller.is_reachable(node)
        && !is_leader().await?
        && controller.call_node(node, &ProbeNode, PROBE_TIMEOUT).await.is_err()
        && timeout(ELECTION_TIMEOUT + failure_timeout, wait_for_failure).await.is_err();
    let evidence =
        if answers_only_leader { NodeEvidence::AnswersOnlyLeader } else { controller.get_node_evidence(node) };
    match decide_liveness(evidence, None) {
        Liveness::Unobservable => Err(Error::unavailable(format!(
            "{} cannot reach {node}, but the leading controller can",
            controller.context.name
        ))),
        _ => Ok(()),
    }
}

/// The leader calls it before each pass over the servers.
pub fn observe_cluster(controller: &Controller) {
    let computes = controller.computes.list_records(&());
    let (mut used_hosts, mut reporting_hosts) = (HashSet::new(), HashSet::new());
    for compute in &computes {
        let primary = compute.get_primary();
        used_hosts.insert(&primary.node);
        let status = controller.compute_statuses.get_record(&(compute.branch, primary.id));
        if status.is_some_and(|status| status.storage_fault.is_some() || status.state == ComputeState::WithoutLease) {
            reporting_hosts.insert(&primary.node);
        }
    }
    let nodes = controller.nodes.list_records(&());
    let hosts = nodes.iter().filter(|node| node.role == NodeRole::ComputeAgent).map(|node| HostSummary {
        name: node.name.clone(),
        is_reachable: node.is_reachable,
        has_servers: used_hosts.contains(&node.name),
        reports_fault: reporting_hosts.contains(&node.name),
    });
    controller.observations.hosts.lock().record_hosts(hosts, Instant::now());
    controller.observations.history.lock().remove_unobserved_servers(Instant::now());
}

fn find_symptom(controller: &Controller, compute: &ComputeRecord) -> Option<Symptom> {
    let primary = compute.get_primary();
    let Some(node) = controller.nodes.get_record(&primary.node).filter(|node| node.is_reachable) else {
        return Some(Symptom::SilentHost);
    };
    let is_stopping = node.faults.contains(&NodeFault::Stopping);
    let host_symptom = is_host_unusable(&node).then_some(Symptom::UnusableHost);
    // The status stays until the server has saved its unlogged relations.
    let Some(status) = controller.compute_statuses.get_record(&(compute.branch, primary.id)) else {
        return is_stopping.then_some(Symptom::StoppedAgent).or(host_symptom);
    };
    let is_stalled = status.is_stalled && !is_stopping && compute.get_replacement().is_none();
    match status.state {
        _ if status.storage_fault.is_some() => Some(Symptom::StorageFault),
        // No host would get a lease. The symptom's duration begins once the log has space again.
        ComputeState::WithoutLease | ComputeState::Failed { .. } if is_log_full(controller) => None,
        ComputeState::WithoutLease => Some(Symptom::NoLease),
        ComputeState::Failed { .. } => Some(Symptom::FailedStart),
        _ if is_stalled && controller.recent_faults.has_lasting_fault(&primary.node) => Some(Symptom::StalledStart),
        _ => host_symptom.or(is_server_unreachable(controller, &status).then_some(Symptom::BlockedPort)),
    }
}

/// Tells whether full journals or disks leave no quorum of log servers that accepts appends.
fn is_log_full(controller: &Controller) -> bool {
    let servers = list_reachable_nodes(controller, NodeRole::LogServer);
    let writable_count = servers.iter().filter(|node| !node.faults.contains(&NodeFault::DiskUnwritable)).count();
    writable_count < servers.len().min(branchline_log::QUORUM_SIZE)
}

/// Records the symptom of the primary of `compute`, and returns the evidence that needs no I/O.
pub fn observe_server(controller: &Controller, compute: &ComputeRecord) -> ServerEvidence {
    let (observations, symptom) = (&controller.observations, find_symptom(controller, compute));
    ServerEvidence {
        symptom,
        symptom_duration: observations.history.lock().record_symptom(compute.get_primary().id, symptom, Instant::now()),
        is_fault_widespread: observations.hosts.lock().is_fault_widespread(),
        ..ServerEvidence::default()
    }
}

/// Returns what is left of the branch's lease, and its committed position.
pub async fn fetch_lease(controller: &Controller, branch: BranchId) -> Result<(Duration, Lsn)> {
    let log = controller.metadata.get_required::<LogRecord>(&branch).await?;
    controller.log.survey_writer(&log).await
}

async fn try_fetch_lease(controller: &Controller, branch: BranchId) -> Option<(Duration, Lsn)> {
    timeout(PROBE_TIMEOUT, fetch_lease(controller, branch)).await.ok()?.ok()
}

async fn starts_beside_live_server(controller: &Controller, compute: &ComputeRecord) -> bool {
    let primary = compute.get_primary();
    let status = controller.compute_statuses.get_record(&(compute.branch, primary.id));
    if status.is_some_and(|status| status.state != ComputeState::Starting) {
        return false;
    }
    let is_neighbor = |status: &ComputeStatusRecord| {
        status.node == primary.node && matches!(status.state, ComputeState::Running { .. })
    };
    let mut neighbors = controller.compute_statuses.list_records(&());
    neighbors.retain(|status| is_neighbor(status));
    let Some(branch) = neighbors.choose(&mut rand::rng()).map(|status| status.branch) else { return false };
    try_fetch_lease(controller, branch).await.is_some_and(|(remaining, _)| !remaining.is_zero())
}

fn list_reachable_nodes(controller: &Controller, role: NodeRole) -> Vec<NodeRecord> {
    let nodes = controller.nodes.list_records(&()).into_iter();
    nodes.filter(|node| node.role == role && node.is_reachable).map(|node| node.value.clone()).collect()
}

pub struct Assessment {
    pub liveness: Liveness,
    /// The hosts that reach the server's storage, if they were compared.
    pub healthy_hosts: Option<Vec<NodeName>>,
}

/// Decides for the primary of `compute`. After a loss whose cause fails `is_actionable`, it looks for a stronger one.
pub async fn assess_server(
    controller: &Controller,
    compute: &ComputeRecord,
    is_actionable: impl Fn(LossCause) -> bool,
) -> Result<Assessment> {
    complete_assessment(controller, compute, observe_server(controller, compute), is_actionable).await
}

/// Like `assess_server`, for a server that has not confirmed a route change for `duration`.
pub async fn assess_unconfirmed_server(
    controller: &Controller,
    compute: &ComputeRecord,
    duration: Duration,
) -> Liveness {
    let evidence = ServerEvidence { unconfirmed_duration: Some(duration), ..observe_server(controller, compute) };
    match complete_assessment(controller, compute, evidence, |_| true).await {
        Ok(assessment) => assessment.liveness,
        Err(_) => decide_liveness(controller.get_node_evidence(&compute.get_primary().node), Some(&evidence)),
    }
}

/// Adds to `evidence` only until that proves a loss.
async fn complete_assessment(
    controller: &Controller,
    compute: &ComputeRecord,
    mut evidence: ServerEvidence,
    is_actionable: impl Fn(LossCause) -> bool,
) -> Result<Assessment> {
    let primary = compute.get_primary();
    // The host can return while the evidence is collected.
    let decide =
        |evidence: &ServerEvidence| decide_liveness(controller.get_node_evidence(&primary.node), Some(evidence));
    let is_silent = evidence.symptom == Some(Symptom::SilentHost);
    let mut healthy_hosts = None;
    if evidence.symptom == Some(Symptom::StorageFault) {
        // Hosts recover from a shared fault at different moments, so its duration does not count against this one.
        let restart_symptom =
            |_: &Error| controller.observations.history.lock().restart_symptom(primary.id, Instant::now());
        let comparison = compare_hosts(controller, compute, true).await.inspect_err(restart_symptom)?;
        (evidence.own_storage_fault, healthy_hosts) = (comparison.own_fault, Some(comparison.healthy_hosts));
    }
    let needs_lease = is_silent || evidence.own_storage_fault.is_some() || evidence.unconfirmed_duration.is_some();
    if decide(&evidence) != Liveness::Suspect || !needs_lease {
        return Ok(Assessment { liveness: decide(&evidence), healthy_hosts });
    }
    let mut path_probe = is_silent.then(|| Box::pin(start_path_probe(controller, &primary.node)));
    let mut lease_delay = Some(Box::pin(sleep(Duration::ZERO)));
    evidence.starts_beside_live_server = is_silent && starts_beside_live_server(controller, compute).await;
    let needs_evidence = |liveness| match liveness {
        Liveness::Lost(cause) => !is_actionable(cause),
        other => other == Liveness::Suspect,
    };
    while needs_evidence(decide(&evidence)) {
        // The first lease precedes the path, because a renewed one can outweigh it.
        let has_lease_result = evidence.lease.is_some() || lease_delay.is_none();
        tokio::select! {
            Some(()) = OptionFuture::from(lease_delay.as_mut()) => {
                let survey = try_fetch_lease(controller, compute.branch).await;
                evidence.lease = survey.map(|(remaining, _)| Lease::from_remaining_duration(remaining));
                lease_delay = None;
                if let Some((remaining, lsn)) = survey {
                    evidence.idle_duration = controller.observations.history.lock().record_commit(primary.id, lsn, Instant::now());
                    // A successor must wait for the expiry anyway, so this wait costs a failover no time.
                    lease_delay = (evidence.lease == Some(Lease::Lapsing)).then(|| Box::pin(sleep(remaining)));
                }
            }
            Some(path) = OptionFuture::from(path_probe.as_mut()), if has_lease_result => {
                (evidence.host_path, path_probe) = (path, None);
            }
            else => break,
        }
        evidence.is_fault_widespread = controller.observations.hosts.lock().is_fault_widespread();
    }
    if (evidence.host_path, evidence.lease) == (Some(HostPath::AcceptsConnections), Some(Lease::Renewed))
        && decide(&evidence) != decide(&ServerEvidence { ignores_gateways: true, ..evidence })
    {
        evidence.ignores_gateways = is_ignoring_gateways(controller, &primary.node).await;
    }
    // The status of a silent host can be stale, so its storage is probed whether or not that reports a fault.
    if evidence.host_path == Some(HostPath::Answers)
        && decide(&evidence) == Liveness::Suspect
        && let Ok(comparison) = compare_hosts(controller, compute, true).await
    {
        (evidence.own_storage_fault, healthy_hosts) = (comparison.own_fault, Some(comparison.healthy_hosts));
    }
    Ok(Assessment { liveness: decide(&evidence), healthy_hosts })
}
