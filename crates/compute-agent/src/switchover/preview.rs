//! The dry run of a switch. Gateways classify their connections only during a hold, so it uses one that admits everything.

use std::time::Duration;

use branchline_rpc::RpcClient;
use branchline_rpc::calls::agent::PreviewSwitch;
use branchline_rpc::calls::gateway::{HoldConnections, HoldLimits, ResumeConnections, SwapReport};
use branchline_rpc::calls::swap_timeouts::{CALL_TIMEOUT, HOLD_LIFETIME, PREPARE_CALL_TIMEOUT};
use branchline_types::{BranchId, Error, Result};
use tokio::time::timeout;

use super::gateways::Gateways;
use super::processes::{Processes, list_catalog_lockers};
use super::readiness::check_unlogged_count;
use crate::compute::Compute;
use crate::server::Server;

/// Shorter transactions are ordinary traffic. A reader of this age is also known to need no wait.
const MIN_BLOCKER_AGE: Duration = Duration::from_millis(1100);
/// Lets the sessions see the hold, so that an idle branch needs no second one.
const FIRST_HOLD_DURATION: Duration = Duration::from_millis(50);

async fn observe_connections(gateways: &Gateways<'_>, branch: BranchId) -> Result<SwapReport> {
    let collect_reports = async |timeout| {
        let limits = HoldLimits { min_held_duration: Duration::MAX, ..Default::default() };
        let hold = HoldConnections { branch, limits, timeout, expires_after: timeout + HOLD_LIFETIME };
        gateways.collect_reports(&hold, timeout + CALL_TIMEOUT).await
    };
    let mut report = collect_reports(FIRST_HOLD_DURATION).await?;
    if report.blocker_count > 0 {
        report = collect_reports(MIN_BLOCKER_AGE).await?;
    }
    if report.oldest_age < MIN_BLOCKER_AGE {
        report.blockers.clear();
    }
    Ok(report)
}

async fn add_processes(server: &Server, report: &mut SwapReport) -> Result<()> {
    let session = timeout(PREPARE_CALL_TIMEOUT, server.admin.open_session()).await.map_err(Error::unavailable)??;
    let processes = Processes { session: &session, shared: &server.shared };
    report.direct_connections = processes.list_direct_connections(CALL_TIMEOUT).await?;
    report.blockers.extend(processes.list_jobs("it is running an extension's job").await?);
    Ok(())
}

pub async fn preview_switch(rpc: &RpcClient, compute: &Compute, call: &PreviewSwitch) -> Result<SwapReport> {
    // Its hold would replace that of a swap.
    let guard = timeout(HOLD_LIFETIME, compute.switch_lock.lock()).await;
    let guard = guard.map_err(|_| Error::refused("another swap of this branch is in progress"))?;
    let (server, branch) = (&compute.get_primary()?.server, compute.branch);
    check_unlogged_count(server, call.is_forced).await?;
    let gateways = Gateways { rpc, addresses: &call.gateway_addresses };
    let report = observe_connections(&gateways, branch).await;
    gateways.send_notification(&ResumeConnections { branch, server: None, terminated: None }, CALL_TIMEOUT).await;
    drop(guard);
    let mut report = report?;
    match list_catalog_lockers(server, false).await {
        lockers if lockers.is_empty() => add_processes(server, &mut report).await?,
        lockers => report.blockers.extend(lockers),
    }
    Ok(report)
}
