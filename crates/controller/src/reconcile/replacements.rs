//! Starts a lost server on another compute agent, within the limits on moves.

use std::time::{Duration, Instant};

use branchline_metadata::records::{ComputeRecord, ComputeSpec, EventKind, EventRecord, LogRecord};
use branchline_metadata::{Transaction, Versioned};
use branchline_types::{ComputeId, Error, ErrorKind, Result};
use parking_lot::Mutex;

use crate::computes::reload_replicas;
use crate::controller::Controller;
use crate::liveness::{Lease, Liveness, LossCause, MoveLimits};
use crate::observer::{assess_server, compare_hosts, fetch_lease, select_reachable_hosts};
use crate::placement::{self, Priority};
use crate::recent_faults::is_host_unusable;
use crate::standbys::list_successors;
use crate::swap::build_abandonment;

/// Bounds the probes for a server that stays.
const MIN_ASSESSMENT_INTERVAL: Duration = Duration::from_millis(200);

/// Abandons a swap whose replacement's host is unreachable, if no server renews the lease. The old server has then handed
/// over its log, and restarts when it sees the new record.
pub async fn abandon_lost_successor(controller: &Controller, current: &Versioned<ComputeRecord>) -> Result<()> {
    if Lease::from_remaining_duration(fetch_lease(controller, current.branch).await?.0) != Lease::Renewed {
        tracing::warn!(branch = %current.branch, "abandoning a swap whose new host is lost");
        controller.metadata.commit_transaction(build_abandonment(current)).await?;
    }
    Ok(())
}

fn describe_cause(cause: LossCause) -> &'static str {
    match cause {
        LossCause::Disconnected => "its host was unreachable",
        LossCause::StoppedAgent => "its compute agent was stopped",
        LossCause::CutOffStorage => "its host was cut off from storage",
        LossCause::ExpiredLease => "its lease expired",
        LossCause::HungNode => "its compute agent answered nobody",
        LossCause::SilentStorage => "storage did not answer its host",
        LossCause::StalledStart => "its start made no progress",
        LossCause::FailedStart => "it failed to start",
        LossCause::UnconfirmedRoute => "it did not confirm a route change",
        LossCause::UnusableHost => "no gateway reached its host, or that host's clock was wrong",
        LossCause::BlockedPort => "no gateway could connect to its port",
    }
}

fn lacks_test_capacity(controller: &Controller, current: &ComputeRecord) -> bool {
    let priority = Priority::from_record(controller, current);
    priority != Priority::Production
        && current.get_replacement().is_none()
        && placement::choose_compute_agent(controller, priority, None)
            .is_err_and(|error| error.kind == ErrorKind::Refused)
}

/// The test branch then starts at its next connection, or refuses that like any other one that finds no capacity.
async fn stop_lost_server(controller: &Controller, current: &Versioned<ComputeRecord>) -> Result<()> {
    tracing::warn!(branch = %current.branch, "stopping a lost test branch's server, for which no host has capacity");
    // The fence comes first, because only the assignment makes this step repeat.
    let log = controller.metadata.get_required::<LogRecord>(&current.branch).await?;
    // With an unchanged assignment, no later server has opened that epoch.
    let latest = controller.metadata.get_record::<ComputeRecord>(&current.branch).await?;
    if log.get_open_epoch().is_some() && latest.is_some_and(|latest| latest.revision == current.revision) {
        controller.log.fence_writer(&log).await?;
    }
    let log = controller.metadata.get_required::<LogRecord>(&current.branch).await?;
    if log.get_open_epoch().is_none() {
        let conditions = Transaction::new().require_unchanged(current).require_unchanged(&log);
        controller.metadata.commit_transaction(conditions.delete_record::<ComputeRecord>(&current.branch)).await?;
    }
    Ok(())
}

/// Does nothing unless the primary of `current` is lost. The new server fences the old one when it starts.
pub async fn replace_lost_server(
    controller: &Controller,
    limits: &Mutex<MoveLimits>,
    current: &Versioned<ComputeRecord>,
) -> Result<()> {
    let (branch, old) = (current.branch, current.get_primary());
    let is_test_branch = !controller.has_endpoint(branch);
    let may_move = |limits: &MoveLimits, cause| limits.allows_move(branch, is_test_branch, cause, Instant::now());
    let interval = tokio::time::sleep(MIN_ASSESSMENT_INTERVAL);
    let assessment = assess_server(controller, current, |cause| may_move(&limits.lock(), cause)).await?;
    let cause = match assessment.liveness {
        Liveness::Lost(cause) if may_move(&limits.lock(), cause) => cause,
        _ => {
            interval.await;
            return Ok(());
        }
    };
    if !controller.is_reachable(&old.node) && lacks_test_capacity(controller, current) {
        return stop_lost_server(controller, current).await;
    }
    // A server that fails on a running agent would fail on any other host that lacks its storage.
    let mut hosts = match assessment.healthy_hosts {
        None if cause != LossCause::StoppedAgent && controller.is_reachable(&old.node) => {
            Some(compare_hosts(controller, current, false).await?.healthy_hosts)
        }
        hosts => hosts,
    };
    if let Some(hosts) = hosts.as_mut().filter(|_| cause == LossCause::StalledStart) {
        hosts.retain(|node| !placement::has_host_fault(controller, node));
        if hosts.is_empty() {
            return Err(Error::unavailable("the stalled start stays; every other host has a fault too"));
        }
    }
    if let Some(hosts) = hosts.as_mut().filter(|_| cause == LossCause::UnusableHost) {
        hosts.retain(|name| controller.nodes.get_record(name).is_some_and(|node| !is_host_unusable(&node)));
        if hosts.is_empty() {
            return Err(Error::unavailable("the server stays; clients cannot use any other host either"));
        }
    }
    if cause == LossCause::BlockedPort {
        hosts = Some(select_reachable_hosts(controller, current, hosts.unwrap_or_default()).await?);
        controller.recent_faults.record_failure(&old.node);
    }
    let hosts = hosts.as_deref();
    // The same loss makes replicas move, and a conflict with that would cost this branch a backoff.
    let current = &reload_replicas(controller, current).await?;
    let primary = {
        let mut limits = limits.lock();
        if !may_move(&limits, cause) {
            return Ok(());
        }
        let mut successors = list_successors(controller, current).into_iter();
        let primary = match successors.find(|spec| hosts.is_none_or(|hosts| hosts.contains(&spec.node))) {
            Some(successor) => successor.clone(),
            None => {
                let priority = Priority::from_record(controller, current);
                let node = placement::reserve_compute_agent(controller, branch, priority, Some(&old.node), hosts)?;
                let is_test_branch = priority != Priority::Production;
                ComputeSpec { id: ComputeId(rand::random()), node, is_test_branch, ..old.clone() }
            }
        };
        limits.record_move(branch, cause, Instant::now(), &mut rand::rng());
        primary
    };
    tracing::warn!(%branch, old_node = %old.node, node = %primary.node, ?cause, "replacing a server");
    let description = old.describe_replacement(&primary);
    let event = EventRecord::new(&controller.branches, branch, EventKind::Failover, description, describe_cause(cause));
    let record = current.with_primary(primary);
    controller
        .metadata
        .commit_transaction(Transaction::new().require_unchanged(current).put_record(&record).put_record(&event))
        .await?;
    Ok(())
}
