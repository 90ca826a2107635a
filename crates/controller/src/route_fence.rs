//! Has servers confirm the steps of a route change, and fences those that do not.

use std::time::Duration;

use branchline_metadata::Record;
use branchline_metadata::Transaction;
use branchline_metadata::records::{ComputeRecord, EndpointRecord, LogRecord};
use branchline_rpc::Call;
use branchline_rpc::calls::agent::{CleanStopProgress, FenceRoute, FenceWrites};
use branchline_rpc::calls::conditional::WaitForConditionalCalls;
use branchline_types::{BranchId, Result};
use futures::future::try_join_all;
use tokio::time::Instant;

use crate::controller::{Controller, RETRY_DELAY};
use crate::observer::{assess_unconfirmed_server, check_own_link};
use crate::release::{CleanStop, wait_for_clean_stop};

/// A server that does not confirm a route change within this time is fenced and restarted, once it is lost.
pub const AGENT_TIMEOUT: Duration = Duration::from_secs(3);
/// A timeout also expires while this controller is paused, so one more attempt precedes the restart of a server.
const LAST_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(500);
/// Exceeds the time for which an agent's statement waits for a lock.
const CONDITIONAL_CALL_TIMEOUT: Duration = Duration::from_secs(15);
/// Exceeds the time in which the clean stop of a previous branch, which was deleted meanwhile, ends its sessions or fails.
const CLEAN_STOP_TIMEOUT: Duration = Duration::from_secs(30);
pub const MAX_COMMIT_TIMEOUT: Duration = Duration::from_secs(3600);

/// Returns once no previous target of `endpoint` serves it, unless the endpoint has returned to that target.
pub async fn fence_previous_branches(controller: &Controller, endpoint: &EndpointRecord) -> Result<()> {
    let route_version = endpoint.version;
    let is_unfenced = |branch| move |current: &EndpointRecord| current.unfenced_branches.contains(&branch);
    for &branch in &endpoint.unfenced_branches {
        let build_call = |_| FenceRoute { branch, endpoint: endpoint.name.clone(), min_version: route_version };
        confirm_or_fence(controller, endpoint, branch, build_call, Duration::ZERO, is_unfenced(branch)).await?;
    }
    let now = controller.clock.get_time();
    let wait = endpoint.commit_deadline.unwrap_or(now).get_duration_since(now).min(MAX_COMMIT_TIMEOUT);
    let mut branches = endpoint.unfenced_branches.clone();
    branches.retain(|branch| endpoint.read_only_branches.contains(branch));
    let fences = branches.into_iter().map(|branch| {
        let build_call = move |timeout| FenceWrites { branch, route_version, timeout };
        confirm_or_fence(controller, endpoint, branch, build_call, wait, is_unfenced(branch))
    });
    try_join_all(fences).await.map(drop)
}

/// Returns once no step of the pending transfer is running on its target. The transfer's outcome must be recorded, so
/// that no further step can start.
pub async fn wait_for_transfer_steps(controller: &Controller, endpoint: &EndpointRecord) -> Result<()> {
    let branch = endpoint.branch;
    let is_pending =
        |current: &EndpointRecord| current.version == endpoint.version && current.get_pending_transfer().is_some();
    let build_call = |_| WaitForConditionalCalls { branch };
    confirm_or_fence(controller, endpoint, branch, build_call, CONDITIONAL_CALL_TIMEOUT, is_pending).await
}

/// Has the branch's server confirm a call, or else fences the whole server, but only while `is_needed` holds for the
/// endpoint's current record. The call may take `wait`, and `build_call` gets what is left of it.
async fn confirm_or_fence<C: Call<Response = ()>>(
    controller: &Controller,
    endpoint: &EndpointRecord,
    branch: BranchId,
    build_call: impl Fn(Duration) -> C,
    wait: Duration,
    is_needed: impl Fn(&EndpointRecord) -> bool,
) -> Result<()> {
    let metadata = &controller.metadata;
    let wait_deadline = Instant::now() + wait;
    let mut first_failure_time = None::<Instant>;
    let mut was_lost = false;
    loop {
        // A failure of etcd says nothing about the server, so it ends the step.
        let compute = metadata.get_record::<ComputeRecord>(&branch).await?;
        if let Some(compute) = &compute {
            let start_time = Instant::now();
            let is_last_attempt = first_failure_time.is_some_and(|time| start_time >= time + AGENT_TIMEOUT);
            let remaining_wait = wait_deadline.saturating_duration_since(start_time);
            let timeout = remaining_wait + if is_last_attempt { LAST_ATTEMPT_TIMEOUT } else { AGENT_TIMEOUT };
            let Err(error) =
                controller.call_node(&compute.get_primary().node, &build_call(remaining_wait), timeout).await
            else {
                return Ok(());
            };
            if !is_last_attempt {
                first_failure_time.get_or_insert(start_time);
                tokio::time::sleep(RETRY_DELAY).await;
                continue;
            }
            check_own_link(controller, &compute.get_primary().node).await?;
            let duration = first_failure_time.map_or(Duration::ZERO, |time| time.max(wait_deadline).elapsed());
            let is_lost = assess_unconfirmed_server(controller, compute, duration).await.is_lost();
            // The agent, or this controller's link, can have returned during the checks, so one more attempt follows them.
            if !(std::mem::replace(&mut was_lost, is_lost) && is_lost) {
                tokio::time::sleep(RETRY_DELAY).await;
                continue;
            }
            tracing::warn!(%error, %branch, "a server did not confirm a route change");
        } else if let CleanStop::InProgress =
            wait_for_clean_stop(controller, branch, CleanStopProgress::SavingState, CLEAN_STOP_TIMEOUT).await?
        {
            // The server serves no route, and a fence would lose the unlogged rows that it is saving.
            return Ok(());
        }
        let key = endpoint.get_key();
        let (current, log) =
            tokio::try_join!(metadata.get_required::<EndpointRecord>(&key), metadata.get_record::<LogRecord>(&branch))?;
        // A forced recovery can purge a branch at once. Without a log, no server can serve it.
        let Some(log) = log.filter(|_| is_needed(&current)) else { return Ok(()) };
        // Without its assignment the server cannot open another epoch. Its successor loads the current routes.
        let deletion = Transaction::new()
            .require_unchanged(&current)
            .require_unchanged(&log)
            .require_current(&branch, compute.as_ref())
            .delete_record::<ComputeRecord>(&branch);
        if metadata.commit_transaction(deletion).await?.is_some() {
            return controller.log.fence_writer(&log).await.map(drop);
        }
        // A server that has replaced the silent one gets the whole timeout.
        let get_id = |compute: &ComputeRecord| compute.get_primary().id;
        if metadata.get_record(&branch).await?.as_deref().map(get_id) != compute.as_deref().map(get_id) {
            (first_failure_time, was_lost) = (None, false);
        }
    }
}
