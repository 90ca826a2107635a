//! The attempts to move a branch's writes from its primary to a replacement.

use std::convert::Infallible;
use std::time::Duration;

use branchline_metadata::records::{ComputeRecord, ComputeSpec, NodeRecord, Replacement};
use branchline_metadata::{TableCache, Transaction};
use branchline_rpc::calls::agent::{AttemptSwitch, PrimaryState, SwitchOutcome};
use branchline_rpc::calls::gateway::CancelSwap;
use branchline_rpc::calls::swap_timeouts::{CALL_TIMEOUT, MAX_ATTEMPT_OVERHEAD, PROMOTION_CALL_TIMEOUT};
use branchline_types::{BranchId, ComputeId, Error, ErrorKind, NodeName, Result};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::summary::complete_summary;
use super::{
    INITIAL_PROGRESS, build_abandonment, build_restart, confirm_primary_state, holds_handover, list_gateways,
    set_replacement,
};
use crate::api::SwapSummary;
use crate::computes;
use crate::controller::{Controller, retry_until_timeout};

/// Separates pauses, so that no second contains two.
const PAUSE_INTERVAL: Duration = Duration::from_secs(1);
/// A forced swap's timeout is for transactions, and can be too short for the replacement's start and warming.
const MIN_FORCED_READINESS_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(10);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(400);

pub struct Switchover<'a> {
    pub controller: &'a Controller,
    pub branch: BranchId,
    /// The new server.
    pub id: ComputeId,
    /// Open transactions do not prevent the switch.
    pub is_forced: bool,
    pub accepts_collation_change: bool,
    pub keeps_connections: bool,
    /// How long one attempt waits for open transactions.
    pub drain_timeout: Duration,
    pub deadline: Instant,
}

impl Switchover<'_> {
    /// Returns once the new server is the primary. After a refusal, the old one is.
    pub async fn run_attempts(&self) -> Result<SwapSummary> {
        let mut summary = SwapSummary::default();
        let progress = Mutex::new(INITIAL_PROGRESS.to_owned());
        let result = tokio::select! {
            result = self.repeat_attempts(&mut summary, &progress) => result,
            never = self.renew_replacement(&progress) => match never {},
        };
        // The promotion can have been recorded although its reply was an error.
        if result.is_err() && tokio::join!(self.abandon_swap(), self.cancel_at_gateways()).0? {
            // A lost reply, or an attempt of another controller, can hide whether a forced drain reached its rollback.
            result.clone().map_err(|error| match self.is_forced {
                true => error.report_change("--force may have rolled back transactions"),
                false => error,
            })?;
        }
        if !self.wait_for_recording().await? && result.is_err() {
            return Err(Error::internal("the new server failed during the switch, and another one has restarted"));
        }
        computes::wait_for_compute(self.controller, self.branch).await?;
        complete_summary(self.controller, self.branch, self.id, summary).await
    }

    async fn repeat_attempts(&self, summary: &mut SwapSummary, progress: &Mutex<String>) -> Result<()> {
        let metadata = &self.controller.metadata;
        let mut has_switched = false;
        let mut deadline = self.deadline;
        let mut forced_readiness_deadline = Instant::now() + MIN_FORCED_READINESS_TIMEOUT;
        let drain_deadline = self.deadline.min(Instant::now() + self.drain_timeout);
        loop {
            // The switch needs no etcd, so it may have happened during an outage.
            let remaining_time = deadline.saturating_duration_since(Instant::now());
            let record =
                retry_until_timeout(remaining_time, || metadata.get_record::<ComputeRecord>(&self.branch)).await?;
            if record.as_ref().is_some_and(|record| record.get_primary().id == self.id) {
                return Ok(());
            }
            let replacement = record.as_ref().and_then(|record| self.get_replacement(record));
            let (Some(record), Some(Replacement { spec, cause, .. })) = (&record, replacement) else {
                // Only a stop leaves the branch as the swap found it.
                let build_error = if record.is_none() && !has_switched { Error::refused } else { Error::internal };
                return Err(build_error(
                    "the swap was abandoned, because the server was stopped or replaced meanwhile",
                ));
            };
            let state = confirm_primary_state(self.controller, record, self.is_forced).await?;
            // An earlier try of this request is in its pause.
            if state == PrimaryState::Switching {
                sleep(RETRY_DELAY).await;
                continue;
            }
            if state != PrimaryState::Serving {
                if self.keeps_connections && !has_switched {
                    return Err(super::build_unresponsive_error());
                }
                if !self.controller.is_reachable(&spec.node) {
                    return Err(Error::internal(format!("the swap failed, because node {} is unreachable", spec.node)));
                }
                let record_promotion = || async {
                    let promotion = if has_switched {
                        let event = record.describe_swap(&self.controller.branches, spec, cause);
                        spec.build_promotion(metadata, self.branch).await?.put_record(&event)
                    } else {
                        build_restart(self.controller, record, spec, cause).await?
                    };
                    metadata.commit_transaction(promotion.require_unchanged(record)).await
                };
                retry_until_timeout(remaining_time, record_promotion).await?;
                continue;
            }
            let unreported_writer_timeout = drain_deadline.saturating_duration_since(Instant::now());
            // A forced drain rolls back what is open at its timeout, which neither warming nor an abandoned pause may shorten.
            let drain_time = if self.is_forced { self.drain_timeout } else { remaining_time };
            let outcome =
                self.attempt_switch(record.get_primary(), spec, drain_time, unreported_writer_timeout, deadline).await;
            // A failed replacement has no faulty status, and the next swap would choose its host again.
            if outcome.as_ref().is_err_and(|error| !self.keeps_connections || error.kind != ErrorKind::Refused) {
                self.controller.recent_faults.record_failure(&spec.node);
            }
            let outcome = outcome?;
            // Only an attempt that reaches `drain_deadline` ends the transactions of unreachable gateways, and catalog locks.
            let needs_forced_attempt = self.is_forced && !unreported_writer_timeout.is_zero();
            let is_unready = matches!(outcome, SwitchOutcome::NotReady(_) | SwitchOutcome::EndedLockers(_));
            let (description, retry_delay) = match outcome {
                SwitchOutcome::Switched { pause, ended_listeners, unstarted_jobs } => {
                    summary.ended_connections.extend(ended_listeners.iter().map(ToString::to_string));
                    summary.ended_processes.extend(unstarted_jobs.iter().map(ToString::to_string));
                    has_switched = true;
                    summary.pause_micros = pause.as_micros() as u64;
                    let recording = self.controller.computes.wait_until(|computes| {
                        computes.get_record(&self.branch).filter(|record| record.get_primary().id == self.id)
                    });
                    timeout(CALL_TIMEOUT, recording).await.ok();
                    continue;
                }
                SwitchOutcome::NotReady(description) => (description, RETRY_DELAY),
                SwitchOutcome::EndedLockers(lockers) => {
                    // The replacement could not warm until now. The first extension is the only one.
                    if summary.ended_connections.is_empty() {
                        deadline = deadline.max(Instant::now() + self.drain_timeout);
                        forced_readiness_deadline = Instant::now() + MIN_FORCED_READINESS_TIMEOUT;
                    }
                    summary.ended_connections.extend(lockers.iter().map(ToString::to_string));
                    (INITIAL_PROGRESS.to_owned(), RETRY_DELAY)
                }
                SwitchOutcome::Blocked(description) => {
                    tracing::info!(branch = %self.branch, reason = description, "a swap resumed the connections");
                    summary.abandoned_pause_count += 1;
                    (description, PAUSE_INTERVAL)
                }
            };
            let may_become_ready = self.is_forced && is_unready && Instant::now() < forced_readiness_deadline;
            if Instant::now() + retry_delay > deadline && !needs_forced_attempt && !may_become_ready {
                // The cause can be the link between the two hosts, so the next swap tries another.
                if is_unready {
                    self.controller.recent_faults.record_failure(&spec.node);
                }
                return Err(Error::refused(format!("the swap timed out, and the old server stays: {description}")));
            }
            *progress.lock() = description;
            sleep(retry_delay).await;
        }
    }

    /// Returns whether the new server is the primary.
    async fn wait_for_recording(&self) -> Result<bool> {
        let check_record = || async {
            let record = self.controller.metadata.get_record::<ComputeRecord>(&self.branch).await?;
            match record.as_deref().and_then(|record| self.get_replacement(record)) {
                Some(_) => Err(Error::unavailable("the new server is serving, but has not yet recorded that in etcd")),
                None => Ok(record.is_some_and(|record| record.get_primary().id == self.id)),
            }
        };
        retry_until_timeout(PROMOTION_CALL_TIMEOUT, check_record).await
    }

    /// Keeps the replacement from expiring, and publishes `progress`. A failed renewal is repeated like any other.
    async fn renew_replacement(&self, progress: &Mutex<String>) -> Infallible {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            if let Some(record) = self.controller.computes.get_record(&self.branch)
                && let Some(replacement) = self.get_replacement(&record)
            {
                let renewed = set_replacement(
                    self.controller,
                    &record,
                    replacement.spec.clone(),
                    &replacement.cause,
                    &progress.lock(),
                );
                let transaction = Transaction::new().require_unchanged(&record).put_record(&renewed);
                self.controller.metadata.commit_transaction(transaction).await.ok();
            }
        }
    }

    /// A gateway that misses the call closes its spare backends when they expire.
    async fn cancel_at_gateways(&self) {
        let request = CancelSwap { branch: self.branch };
        let rpc = &self.controller.context.rpc;
        let (addresses, _) = list_gateways(self.controller);
        join_all(addresses.iter().map(|address| rpc.send_call(address, &request, CALL_TIMEOUT))).await;
    }

    fn get_replacement<'r>(&self, record: &'r ComputeRecord) -> Option<&'r Replacement> {
        record.get_replacement().filter(|replacement| replacement.spec.id == self.id)
    }

    /// Returns false if it is too late, because the new server has the handover.
    async fn abandon_swap(&self) -> Result<bool> {
        loop {
            let Some(record) = self.controller.metadata.get_record::<ComputeRecord>(&self.branch).await? else {
                return Ok(true);
            };
            let Some(replacement) = self.get_replacement(&record) else {
                return Ok(record.get_primary().id != self.id);
            };
            if holds_handover(self.controller, &replacement.spec).await? {
                return Ok(false);
            }
            self.controller.metadata.commit_transaction(build_abandonment(&record)).await?;
        }
    }

    async fn attempt_switch(
        &self,
        old: &ComputeSpec,
        new: &ComputeSpec,
        remaining_time: Duration,
        unreported_writer_timeout: Duration,
        deadline: Instant,
    ) -> Result<SwitchOutcome> {
        let nodes = &self.controller.nodes;
        let (gateway_addresses, unreachable_gateways) = list_gateways(self.controller);
        let request = AttemptSwitch {
            compute: old.id,
            replacement: new.id,
            replacement_address: find_control_address(nodes, &new.node)?,
            gateway_addresses,
            unreachable_gateways,
            is_forced: self.is_forced,
            accepts_collation_change: self.accepts_collation_change,
            keeps_connections: self.keeps_connections,
            remaining_time,
            unreported_writer_timeout,
        };
        let result = tokio::select! {
            result = self.controller.call_node(&old.node, &request, request.remaining_time + MAX_ATTEMPT_OVERHEAD) => result,
            error = nodes.wait_until(|nodes| find_control_address(nodes, &old.node).err()) => Err(error),
        };
        match result {
            Err(error) if error.is_retryable() && Instant::now() + PAUSE_INTERVAL > deadline => {
                Err(Error::internal(format!("the swap timed out, and the old server may restart: {error}")))
            }
            Err(error) if error.is_retryable() => Ok(SwitchOutcome::NotReady(error.message)),
            result => result,
        }
    }
}

fn find_control_address(nodes: &TableCache<NodeRecord>, name: &NodeName) -> Result<String> {
    let node = nodes.get_record(name).filter(|node| node.is_reachable);
    node.map(|node| node.control_address.clone())
        .ok_or_else(|| Error::unavailable(format!("node {name} is unreachable")))
}
