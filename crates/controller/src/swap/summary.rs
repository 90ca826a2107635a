//! Collects what a finished swap has cost its clients.

use branchline_rpc::calls::agent::GetSwitchReport;
use branchline_rpc::calls::gateway::{ClientImpact, GetClientImpact};
use branchline_rpc::calls::swap_timeouts::{CALL_TIMEOUT, PROMOTION_CALL_TIMEOUT};
use branchline_types::{BranchId, ComputeId, Result};
use futures::future::join_all;

use super::{list_gateways, summarize_restart};
use crate::api::SwapSummary;
use crate::computes;
use crate::controller::{Controller, retry_until_timeout};

/// Adds what the gateways and the new server `id` know to `summary`, which has the outcomes of this controller's attempts.
pub async fn complete_summary(
    controller: &Controller,
    branch: BranchId,
    id: ComputeId,
    mut summary: SwapSummary,
) -> Result<SwapSummary> {
    // Only the new server knows how it began: another controller may have led the switch, or a reply may be lost.
    let request = GetSwitchReport { branch };
    let get_report = || computes::call_agent(controller, branch, &request, CALL_TIMEOUT);
    let Some(report) = retry_until_timeout(PROMOTION_CALL_TIMEOUT, get_report).await?.flatten() else {
        return Ok(summarize_restart("a server failed during the swap"));
    };
    let impact = collect_client_impact(controller, &GetClientImpact { branch, replacement: id }).await;
    summary
        .ended_connections
        .extend(report.blockers.iter().chain(&report.unmovable).chain(&impact.refused).map(ToString::to_string));
    summary.ended_processes.extend(report.direct_connections.iter().map(ToString::to_string));
    Ok(SwapSummary {
        connection_count: report.connection_count,
        longest_wait_micros: impact.longest_wait.as_micros() as u64,
        rolled_back_transactions: impact.rolled_back.iter().map(ToString::to_string).collect(),
        ended_replication_count: report.unmovable.iter().filter(|ended| ended.is_replication).count(),
        ..summary
    })
}

async fn collect_client_impact(controller: &Controller, request: &GetClientImpact) -> ClientImpact {
    let (addresses, _) = list_gateways(controller);
    let timeout = GetClientImpact::TIMEOUT + CALL_TIMEOUT;
    let mut total = ClientImpact::default();
    for result in
        join_all(addresses.iter().map(|address| controller.context.rpc.send_call(address, request, timeout))).await
    {
        match result {
            Ok(impact) => total.add_impact(impact),
            Err(error) => tracing::warn!(branch = %request.branch, %error, "a swap's summary omits a gateway"),
        }
    }
    total
}
