//! The attempts to move a branch's writes from its primary to a replacement.

use std::time::Duration;

use branchline_metadata::records::{ComputeRecord, ComputeSpec, NodeRecord, NodeRole, Replacement};
use branchline_metadata::{TableCache, Transaction, Versioned};
use branchline_rpc::calls::agent::{AttemptSwitch, SwitchOutcome};
use branchline_rpc::calls::gateway::CancelSwap;
use branchline_types::{BranchId, ComputeId, Error, NodeName, Result};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::{build_abandonment, is_responsive, set_replacement, summarize_restart};
use crate::api::SwapSummary;
use crate::controller::Controller;

/// Separates pauses, so that no second contains two.
const PAUSE_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(10);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(400);
/// Less than `REPLACEMENT_LIFETIME`.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(25);
const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Switchover<'a> {
    pub controller: &'a Controller,
    pub branch: BranchId,
    /// The new server.
    pub id: ComputeId,
    /// Open transactions do not prevent the switch.
    pub is_forced: bool,
    pub deadline: Instant,
}

impl Switchover<'_> {
    /// Returns once the new server is the primary. After an error, the old one is.
    pub async fn run_attempts(&self) -> Result<SwapSummary> {
        let result = self.repeat_attempts().await;
        let Err(error) = result else { return result };
        let (cancellation, gateways) = (CancelSwap { branch: self.branch }, self.list_gateway_addresses());
        // A gateway that misses the call closes its spare backends when they expire.
        let rpc = &self.controller.context.rpc;
        let cancellations = gateways.iter().map(|address| rpc.send_call(address, &cancellation, CANCELLATION_TIMEOUT));
        let (abandonment, _) = tokio::join!(self.abandon_swap(), join_all(cancellations));
        // The promotion can have committed although its reply was an error.
        if abandonment? { Err(error) } else { Ok(summarize_restart(error)) }
    }

    async fn repeat_attempts(&self) -> Result<SwapSummary> {
        let (mut pause_count, mut last_renewal, mut progress) = (0, Instant::now(), String::new());
        loop {
            let record = self.controller.metadata.get_record::<ComputeRecord>(&self.branch).await?;
            if record.as_ref().is_some_and(|record| record.primary.id == self.id) {
                return Ok(summarize_restart("the old server failed, or did not confirm the switch"));
            }
            let replacement = record.as_ref().and_then(|record| self.get_replacement(record));
            let (Some(record), Some(replacement)) = (&record, replacement) else {
                return Err(Error::refused(
                    "the swap was abandoned, because the server was stopped or replaced meanwhile",
                ));
            };
            let spec = replacement.spec.clone();
            if !is_responsive(self.controller, &record.primary).await {
                let promotion = spec.build_promotion(&self.controller.metadata, self.branch).await?;
                self.controller.metadata.commit_transaction(promotion.require_unchanged(record)).await?;
                continue;
            }
            if last_renewal.elapsed() > RENEWAL_INTERVAL {
                self.replace_record(record, set_replacement(self.controller, record, spec, &progress)).await?;
                last_renewal = Instant::now();
                continue;
            }
            let retry_delay;
            (progress, retry_delay) = match self.attempt_switch(&record.primary, &spec, pause_count).await? {
                SwitchOutcome::Switched { pause, report } => {
                    let ended_connections = report.blockers.iter().chain(&report.unmovable).map(ToString::to_string);
                    return Ok(SwapSummary {
                        restart_reason: None,
                        pause_micros: pause.as_micros() as u64,
                        abandoned_pause_count: pause_count,
                        connection_count: report.connection_count,
                        ended_connections: ended_connections.collect(),
                        ended_replication_count: report.unmovable.iter().filter(|ended| ended.is_replication).count(),
                    });
                }
                SwitchOutcome::NotReady(description) => (description, RETRY_DELAY),
                SwitchOutcome::Blocked(description) => {
                    tracing::info!(branch = %self.branch, obstacle = description, "a swap resumed the connections");
                    pause_count += 1;
                    (description, PAUSE_INTERVAL)
                }
            };
            if Instant::now() + retry_delay > self.deadline {
                return Err(Error::refused(format!("the swap timed out with nothing changed: {progress}")));
            }
            sleep(retry_delay).await;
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

    /// Gateways that the probes found unreachable are left out. If one is alive after all, the log still fences its
    /// clients.
    fn list_gateway_addresses(&self) -> Vec<String> {
        let nodes = self.controller.nodes.list_records(&());
        let gateways = nodes.iter().filter(|node| node.role == NodeRole::Gateway && node.is_reachable);
        gateways.map(|gateway| gateway.control_address.clone()).collect()
    }

    async fn attempt_switch(&self, old: &ComputeSpec, new: &ComputeSpec, pause_count: usize) -> Result<SwitchOutcome> {
        let nodes = &self.controller.nodes;
        let request = AttemptSwitch {
            compute: old.id,
            replacement: new.id,
            replacement_address: find_control_address(nodes, &new.node)?,
            gateway_addresses: self.list_gateway_addresses(),
            is_forced: self.is_forced,
            pause_count,
            remaining_time: self.deadline.saturating_duration_since(Instant::now()),
        };
        let result = tokio::select! {
            result = self.controller.call_node(&old.node, &request, ATTEMPT_TIMEOUT) => result,
            error = nodes.wait_until(|nodes| find_control_address(nodes, &old.node).err()) => Err(error),
        };
        match result {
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
