//! Has the gateways prepare a backend on the replacement for each connection.
//!
//! No pause begins before [`SpareBackends::check_readiness`] has succeeded. At a switch, only a connection that has arrived
//! since that check can lack its backend, and its preparation is then running.

use std::convert::Infallible;

use branchline_rpc::calls::agent::{AttemptSwitch, MeasureCpuUtilization};
use branchline_rpc::calls::gateway::*;
use branchline_rpc::calls::swap_timeouts::{CALL_TIMEOUT, MAX_ATTEMPT_OVERHEAD, PREPARE_CALL_TIMEOUT};
use branchline_types::{BranchId, Error, Result};
use tokio::time::sleep;

use super::gateways::Gateways;

pub struct SpareBackends<'a> {
    pub gateways: &'a Gateways<'a>,
    pub branch: BranchId,
    pub call: &'a AttemptSwitch,
}

impl SpareBackends<'_> {
    /// After `Unavailable` the gateways continue, and a later call finds their progress.
    pub async fn prepare_on(&self, server: &ServerAddress) -> Result<()> {
        let expires_after = self.call.remaining_time.saturating_add(MAX_ATTEMPT_OVERHEAD);
        let preparation = PrepareSwap { branch: self.branch, replacement: server.clone(), expires_after };
        tokio::select! {
            report = self.gateways.collect_reports(&preparation, PREPARE_CALL_TIMEOUT) => self.check_report(&report?),
            never = self.pace_preparations() => match never {},
        }
    }

    /// Covers the connections that have arrived since `prepare_on`.
    pub async fn check_readiness(&self) -> Result<()> {
        let request = WaitForBackends { branch: self.branch, timeout: CALL_TIMEOUT };
        self.check_report(&self.gateways.collect_reports(&request, CALL_TIMEOUT * 3 / 2).await?)
    }

    async fn pace_preparations(&self) -> Infallible {
        loop {
            let address = &self.call.replacement_address;
            let measurement = self.gateways.rpc.send_call(address, &MeasureCpuUtilization, CALL_TIMEOUT);
            let (cpu_utilization, ()) = tokio::join!(measurement, sleep(MeasureCpuUtilization::DURATION));
            let request = PacePreparations { branch: self.branch, cpu_utilization: cpu_utilization.unwrap_or(1.0) };
            self.gateways.send_notification(&request, CALL_TIMEOUT).await;
        }
    }

    fn check_report(&self, report: &SwapReport) -> Result<()> {
        // A preparation that has started and does not end can be waiting for a transaction that a forced drain rolls back.
        let awaited_count = if self.call.is_forced { report.queued_count } else { report.unprepared_count };
        if awaited_count == 0 {
            return Ok(());
        }
        let example = report.unprepared.first().map(|first| format!(", such as {first}")).unwrap_or_default();
        let count = report.unprepared_count;
        Err(Error::unavailable(format!("{count} connections have no backend on the replacement yet{example}")))
    }
}
