//! The attempts to move a branch's writes from its primary to a replacement.

use std::time::Duration;

use branchline_metadata::records::{ComputeRecord, ComputeSpec, Replacement};
use branchline_metadata::{Transaction, Versioned};
use branchline_rpc::calls::agent::{CheckLocalData, GetStandbyStatus, PromoteStandby, ReleaseWriter, StandbyStatus};
use branchline_rpc::calls::gateway::*;
use branchline_types::{BranchId, ComputeId, Error, Result};
use tokio::time::{Instant, sleep};

use super::gateways::{collect_reports, notify_gateways};
use super::{REPLACEMENT_LIFETIME, build_abandonment, is_responsive, set_replacement};
use crate::api::SwapSummary;
use crate::controller::Controller;

/// How long all connections may be held while open transactions end, in successive attempts. The last value repeats.
/// Longer budgets suit slow networks and loaded hosts, and the longest still leaves over 90% of that second.
const DRAIN_BUDGETS: [Duration; 4] =
    [Duration::from_millis(20), Duration::from_millis(20), Duration::from_millis(40), Duration::from_millis(70)];
/// Connections whose transactions usually take this long are held first, while the others continue.
const LONG_TRANSACTION_THRESHOLD: Duration = Duration::from_millis(100);
const LONG_DRAIN_TIMEOUT: Duration = Duration::from_secs(4);
const FORCED_LONG_DRAIN_TIMEOUT: Duration = Duration::from_millis(500);
/// Separates pauses, so that no second contains two.
const PAUSE_INTERVAL: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// The pause includes the rest of replay, so the replacement must reach the log's head this quickly.
const MAX_CATCH_UP_TIME: Duration = Duration::from_millis(15);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A gateway's reply may follow the end of its drain by this much, before the attempt is given up.
const HOLD_REPLY_MARGIN: Duration = Duration::from_millis(250);
const MAX_NAMED_BLOCKERS: usize = 5;

/// Why an attempt did not switch, and when to try again.
struct Obstacle {
    description: String,
    retry_delay: Duration,
    /// The attempt held connections.
    has_paused: bool,
}

impl Obstacle {
    fn wait_for(description: impl ToString) -> Self {
        Self { description: description.to_string(), retry_delay: POLL_INTERVAL, has_paused: false }
    }
}

pub struct Switchover<'a> {
    pub controller: &'a Controller,
    pub branch: BranchId,
    /// The new server.
    pub id: ComputeId,
    /// Open transactions and unlogged relations do not prevent the switch.
    pub is_forced: bool,
    pub deadline: Instant,
}

impl Switchover<'_> {
    /// Returns once the new server is the primary. After an error, the old one is.
    pub async fn run_attempts(&self) -> Result<Option<SwapSummary>> {
        let result = self.repeat_attempts().await;
        let Err(error) = result else { return result };
        let cancellation = CancelSwap { branch: self.branch };
        let (abandonment, ()) =
            tokio::join!(self.abandon_swap(), notify_gateways(self.controller, &cancellation, CALL_TIMEOUT));
        // The promotion can have committed although its reply was an error.
        if abandonment? { Err(error) } else { Ok(None) }
    }

    async fn repeat_attempts(&self) -> Result<Option<SwapSummary>> {
        let (mut pause_count, mut last_renewal, mut progress) = (0, Instant::now(), String::new());
        loop {
            let record = self.controller.metadata.get_record::<ComputeRecord>(&self.branch).await?;
            if record.as_ref().is_some_and(|record| record.primary.id == self.id) {
                return Ok(None);
            }
            let replacement = record.as_ref().and_then(|record| self.get_replacement(record));
            let (Some(record), Some(replacement)) = (&record, replacement) else {
                return Err(Error::refused(
                    "the swap was abandoned, because the server was stopped or replaced meanwhile",
                ));
            };
            let spec = replacement.spec.clone();
            if !is_responsive(self.controller, &record.primary).await {
                self.replace_record(record, ComputeRecord { branch: self.branch, primary: spec, replacement: None })
                    .await?;
                continue;
            }
            if last_renewal.elapsed() > RENEWAL_INTERVAL {
                self.replace_record(record, set_replacement(self.controller, record, spec, &progress)).await?;
                last_renewal = Instant::now();
                continue;
            }
            let obstacle = match self.attempt_switch(record, &spec, pause_count).await? {
                Ok(summary) => return Ok(Some(summary)),
                Err(obstacle) => obstacle,
            };
            if obstacle.has_paused {
                tracing::info!(branch = %self.branch, obstacle = obstacle.description, "a swap resumed the connections");
                pause_count += 1;
            }
            if Instant::now() + obstacle.retry_delay > self.deadline {
                return Err(Error::refused(format!(
                    "the swap timed out with nothing changed: {}",
                    obstacle.description
                )));
            }
            sleep(obstacle.retry_delay).await;
            progress = obstacle.description;
        }
    }

    fn get_replacement<'r>(&self, record: &'r ComputeRecord) -> Option<&'r Replacement> {
        record.replacement.as_ref().filter(|replacement| replacement.spec.id == self.id)
    }

    /// The caller rereads the record, so a conflict is not an error.
    async fn replace_record(&self, current: &Versioned<ComputeRecord>, new: ComputeRecord) -> Result<()> {
        let transaction = Transaction::new().require_unchanged(current).put_record(&new);
        self.controller.metadata.commit_transaction(transaction).await.map(drop)
    }

    /// Returns false if it is too late, because the new server is the primary.
    async fn abandon_swap(&self) -> Result<bool> {
        loop {
            match self.controller.metadata.get_record::<ComputeRecord>(&self.branch).await? {
                Some(record) if self.get_replacement(&record).is_some() => {
                    self.controller.metadata.commit_transaction(build_abandonment(&record)).await?;
                }
                record => return Ok(record.is_none_or(|record| record.primary.id != self.id)),
            }
        }
    }

    /// Returns the replacement's status if it is warm and current.
    async fn check_standby(&self, new: &ComputeSpec) -> Result<Result<StandbyStatus, Obstacle>> {
        let status =
            match self.controller.call_node(&new.node, &GetStandbyStatus { compute: new.id }, CALL_TIMEOUT).await {
                Err(error) if !self.controller.nodes.get_record(&new.node).is_some_and(|node| node.is_reachable) => {
                    return Err(error);
                }
                Err(error) if error.is_retryable() => return Ok(Err(Obstacle::wait_for(error))),
                status => status?,
            };
        let warming = status.warming;
        Ok(if !warming.is_complete {
            let (loaded, total) = (warming.loaded_page_count, warming.total_page_count);
            Err(Obstacle::wait_for(format!("the replacement has loaded {loaded} of {total} hot pages")))
        } else if status.is_allocating_memory {
            Err(Obstacle::wait_for("the replacement is allocating its shared buffers"))
        } else if status.catch_up_time.is_none_or(|time| time > MAX_CATCH_UP_TIME) {
            Err(Obstacle::wait_for(format!("the replacement's replay is {} bytes behind", status.lag_bytes)))
        } else {
            Ok(status)
        })
    }

    /// The outer error ends the swap.
    async fn attempt_switch(
        &self,
        record: &Versioned<ComputeRecord>,
        new: &ComputeSpec,
        pause_count: usize,
    ) -> Result<Result<SwapSummary, Obstacle>> {
        let (controller, branch, old) = (self.controller, self.branch, &record.primary);
        let server = match self.check_standby(new).await? {
            Ok(status) => ServerAddress { compute: new.id, address: status.address, pid: status.pid },
            Err(obstacle) => return Ok(Err(obstacle)),
        };
        let preparation = PrepareSwap { branch, replacement: server.clone(), expires_after: REPLACEMENT_LIFETIME };
        if let Err(error) = collect_reports(controller, &preparation, LONG_DRAIN_TIMEOUT + CALL_TIMEOUT).await {
            return Ok(Err(Obstacle::wait_for(error)));
        }
        let (pause_start, report) = match self.drain_transactions(old, new, pause_count).await? {
            Ok(drained) => drained,
            Err(description) => {
                notify_gateways(controller, &ResumeConnections { branch, server: None }, CALL_TIMEOUT).await;
                return Ok(Err(Obstacle { description, retry_delay: PAUSE_INTERVAL, has_paused: true }));
            }
        };
        let drain_time = pause_start.elapsed();
        let blocker_pids = report.blockers.iter().map(|blocker| blocker.backend_pid).collect();
        let release = ReleaseWriter { compute: old.id, replacement: new.id, blocker_pids };
        let handover = controller.call_node(&old.node, &release, CALL_TIMEOUT).await?;
        let release_time = pause_start.elapsed();
        let promotion = PromoteStandby { compute: new.id, handover, record_revision: record.revision };
        controller.call_node(&new.node, &promotion, CALL_TIMEOUT).await?;
        let promotion_time = pause_start.elapsed();
        if report.listener_count > 0 {
            notify_gateways(controller, &AttachListeners { branch, server: server.clone() }, CALL_TIMEOUT).await;
        }
        notify_gateways(controller, &ResumeConnections { branch, server: Some(server) }, CALL_TIMEOUT).await;
        let pause = pause_start.elapsed();
        tracing::info!(%branch, ?drain_time, ?release_time, ?promotion_time, ?pause, pause_count, "swapped a server");
        Ok(Ok(SwapSummary {
            pause_micros: pause.as_micros() as u64,
            abandoned_pause_count: pause_count,
            connection_count: report.connection_count,
            ended_connections: report.blockers.iter().chain(&report.unmovable).map(ToString::to_string).collect(),
        }))
    }

    /// Holds all connections, and returns when that began. The inner error names what prevents the switch.
    async fn drain_transactions(
        &self,
        old: &ComputeSpec,
        new: &ComputeSpec,
        pause_count: usize,
    ) -> Result<Result<(Instant, SwapReport), String>> {
        let remaining_time = self.deadline.saturating_duration_since(Instant::now());
        let long_timeout = if self.is_forced { Duration::ZERO } else { remaining_time };
        let long_timeout = long_timeout.clamp(FORCED_LONG_DRAIN_TIMEOUT, LONG_DRAIN_TIMEOUT);
        if let Err(description) = self.hold_connections(HoldScope::LongTransactions, long_timeout).await {
            return Ok(Err(description));
        }
        // The transactions that have just ended may have created unlogged relations, or much WAL to replay.
        if !self.is_forced {
            self.controller.call_node(&old.node, &CheckLocalData { compute: old.id }, CALL_TIMEOUT).await?;
        }
        let catch_up_deadline = Instant::now() + PAUSE_INTERVAL;
        while let Err(obstacle) = self.check_standby(new).await? {
            if Instant::now() > catch_up_deadline {
                return Ok(Err(obstacle.description));
            }
            sleep(obstacle.retry_delay).await;
        }
        let last_index = DRAIN_BUDGETS.len() - 1;
        let budget = DRAIN_BUDGETS[if self.is_forced { last_index } else { pause_count.min(last_index) }];
        let pause_start = Instant::now();
        Ok(self.hold_connections(HoldScope::All, budget).await.map(|report| (pause_start, report)))
    }

    /// The error names the blockers.
    async fn hold_connections(&self, scope: HoldScope, timeout: Duration) -> Result<SwapReport, String> {
        let (pause_budget, expires_after) = (LONG_TRANSACTION_THRESHOLD, timeout + CALL_TIMEOUT);
        let request = HoldConnections { branch: self.branch, scope, pause_budget, timeout, expires_after };
        let report = collect_reports(self.controller, &request, timeout + HOLD_REPLY_MARGIN).await;
        let report = report.map_err(|error| error.message)?;
        if report.blockers.is_empty() || self.is_forced {
            return Ok(report);
        }
        let names: Vec<_> = report.blockers.iter().take(MAX_NAMED_BLOCKERS).map(ToString::to_string).collect();
        let blocker_count = report.blockers.len();
        Err(format!("{blocker_count} connections stayed busy, which --force would end: {}", names.join("; ")))
    }
}
