//! Sends a swap's calls to all gateways at once.

use std::time::Duration;

use branchline_metadata::records::NodeRole;
use branchline_rpc::Call;
use branchline_rpc::calls::gateway::SwapReport;
use branchline_types::Result;
use futures::future::join_all;

use crate::controller::Controller;

/// Gateways that the probes found unreachable are skipped. If one is alive after all, the log still fences its clients.
async fn call_gateways<C: Call>(controller: &Controller, request: &C, timeout: Duration) -> Vec<Result<C::Response>> {
    let nodes = controller.nodes.list_records(&());
    let gateways = nodes.iter().filter(|node| node.role == NodeRole::Gateway && node.is_reachable);
    join_all(gateways.map(|gateway| controller.call_node(&gateway.name, request, timeout))).await
}

/// Returns the sum of the gateways' reports.
pub async fn collect_reports<C>(controller: &Controller, request: &C, timeout: Duration) -> Result<SwapReport>
where
    C: Call<Response = SwapReport>,
{
    call_gateways(controller, request, timeout).await.into_iter().try_fold(
        SwapReport::default(),
        |mut total, report| {
            let report = report?;
            total.connection_count += report.connection_count;
            total.listener_count += report.listener_count;
            total.blockers.extend(report.blockers);
            total.unmovable.extend(report.unmovable);
            Ok(total)
        },
    )
}

/// For calls that a gateway can do without, because its holds expire and it follows the metadata.
pub async fn notify_gateways<C: Call>(controller: &Controller, request: &C, timeout: Duration) {
    for error in call_gateways(controller, request, timeout).await.into_iter().filter_map(Result::err) {
        tracing::warn!(%error, "a gateway missed a step of a swap");
    }
}
