//! Brings a branch to the state in which no write transaction is open on its server, and gateways start none.
//!
//! `policy` decides, and this file makes its calls. journal/swap-drain.md compares the designs.

mod generations;
mod jobs;
mod policy;
mod queues;
#[cfg(test)]
mod tests;

use std::time::Duration;

use branchline_compute_shared::JobGate;
use branchline_rpc::calls::gateway::{HoldConnections, SwapReport};
use branchline_types::{BranchId, Result};
use tokio::time::Instant;

pub use self::jobs::JobHold;
use self::policy::{Action, DrainPolicy};
use super::gateways::Gateways;
use super::readiness::Readiness;

pub struct DrainOptions {
    pub branch: BranchId,
    pub timeout: Duration,
    /// Transactions that do not end are rolled back.
    pub is_forced: bool,
    /// How long a hold continues without another call. It must cover a readiness check, and the switch.
    pub hold_lifetime: Duration,
}

pub struct DrainOutcome<'a> {
    pub has_timed_out: bool,
    /// After a forced drain, its `blockers` are the connections whose transactions could not be rolled back.
    pub report: SwapReport,
    pub readiness: Readiness<'a>,
    pub job_hold: JobHold<'a>,
    pub pause_start_time: Instant,
}

/// The hold continues after every result. `check_readiness` runs repeatedly, and last shortly before the pause. Its
/// error, or a gateway's, ends the drain.
pub async fn drain_transactions<'a, F: Future<Output = Result<Readiness<'a>>>>(
    gateways: &Gateways<'_>,
    job_gate: &'a JobGate,
    options: DrainOptions,
    check_readiness: impl Fn() -> F,
) -> Result<DrainOutcome<'a>> {
    let branch = options.branch;
    let mut readiness = check_readiness().await?;
    let start_time = Instant::now();
    let mut pause_start_time = start_time;
    let mut report = SwapReport::default();
    let mut job_hold = JobHold::new(job_gate);
    let (mut policy, mut action) = DrainPolicy::start(options.timeout, options.is_forced, readiness.lock_waits);
    loop {
        action = match action {
            Action::Hold { limits, timeout } => {
                let now = Instant::now();
                pause_start_time = if limits.switch_delay.is_zero() && !report.is_admitting {
                    pause_start_time.min(now)
                } else {
                    now + limits.switch_delay
                };
                let call_timeout = timeout + policy.get_reply_margin();
                let expires_after = call_timeout + options.hold_lifetime;
                let request = HoldConnections { branch, limits, timeout, expires_after };
                report = gateways.collect_reports(&request, call_timeout).await?;
                job_hold.add_to_report(&limits, &mut report);
                tracing::trace!(%branch, ?limits, report.blocker_count, report.completed_count, ?report.oldest_age, ?report.remaining_time, "held connections");
                policy.handle_report(&report, start_time.elapsed())
            }
            Action::CheckReadiness => {
                readiness = check_readiness().await?;
                policy.handle_readiness(readiness.lock_waits, start_time.elapsed())
            }
            Action::Switch => {
                let abandoned_pause_count = policy.get_abandoned_pause_count();
                tracing::info!(%branch, duration = ?start_time.elapsed(), abandoned_pause_count, "drained a server");
                return Ok(DrainOutcome { has_timed_out: false, report, readiness, job_hold, pause_start_time });
            }
            Action::GiveUp => {
                return Ok(DrainOutcome { has_timed_out: true, report, readiness, job_hold, pause_start_time });
            }
        };
    }
}
