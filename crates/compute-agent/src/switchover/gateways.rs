//! Sends a switch's calls to all gateways at once.

use std::time::Duration;

use branchline_rpc::calls::gateway::SwapReport;
use branchline_rpc::{Call, RpcClient};
use branchline_types::Result;
use futures::future::join_all;

pub struct Gateways<'a> {
    pub rpc: &'a RpcClient,
    pub addresses: &'a [String],
}

impl Gateways<'_> {
    async fn send_calls<C: Call>(&self, request: &C, timeout: Duration) -> Vec<Result<C::Response>> {
        join_all(self.addresses.iter().map(|address| self.rpc.send_call(address, request, timeout))).await
    }

    /// Returns the sum of the gateways' reports.
    pub async fn collect_reports(
        &self,
        request: &impl Call<Response = SwapReport>,
        timeout: Duration,
    ) -> Result<SwapReport> {
        let mut total = SwapReport::default();
        for report in self.send_calls(request, timeout).await {
            total.add_report(report?);
        }
        Ok(total)
    }

    /// For calls that a gateway can do without, because its holds expire and it follows the metadata.
    /// Returns the responses that have arrived.
    pub async fn send_notification<C: Call>(&self, request: &C, timeout: Duration) -> Vec<C::Response> {
        let log_error = |error: &_| tracing::warn!(%error, "a gateway missed a step of a swap");
        let results = self.send_calls(request, timeout).await;
        results.into_iter().filter_map(|result| result.inspect_err(log_error).ok()).collect()
    }
}
