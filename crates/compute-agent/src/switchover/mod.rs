//! One attempt to move a branch's writes from this host's primary to its replacement.
//!
//! The primary's agent leads it. A controller would add a round trip to the pause, and its failure there would leave the
//! branch without a writer. The steps before the pause also open every connection that the pause uses.

mod drain;
mod gateways;

use std::sync::Arc;
use std::time::Duration;

use branchline_compute_shared::FLUSH_WAL_SQL;
use branchline_metadata::Revision;
use branchline_metadata::records::ComputeRecord;
use branchline_rpc::calls::agent::{
    AttemptSwitch, EncodedHandover, GetStandbyStatus, PromoteStandby, StandbyStatus, SwitchOutcome,
};
use branchline_rpc::calls::gateway::*;
use branchline_types::{Error, Result};
use tokio::time::{Instant, sleep, timeout};

use self::drain::{DrainOptions, DrainOutcome, drain_transactions};
use self::gateways::Gateways;
use crate::agent::Agent;
use crate::compute::{Assignment, Compute};
use crate::primary::Primary;
use crate::slots;
use crate::unlogged::{CommitHold, Destination, UnloggedCopy};

/// Less than the controller's timeout for an attempt.
const MAX_DRAIN_TIME: Duration = Duration::from_secs(20);
/// The pause includes the rest of replay, so the replacement must reach the log's head this quickly.
const MAX_CATCH_UP_TIME: Duration = Duration::from_millis(15);
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// An attempt reports the replacement's progress after this time.
const READINESS_TIMEOUT: Duration = Duration::from_millis(500);
/// For the WAL of the long transactions that have just ended.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const PREPARATION_TIMEOUT: Duration = PREPARE_TIMEOUT.saturating_add(CALL_TIMEOUT);
/// Gateways close their backends on the replacement if no attempt follows within this time.
const SPARE_BACKEND_LIFETIME: Duration = Duration::from_secs(30);
const TERMINATION_TIMEOUT: Duration = Duration::from_millis(100);
const SAVE_TIMEOUT: Duration = Duration::from_secs(1);

/// The inner error describes what the attempt could not wait for. The outer one ends the swap.
type Step<T> = Result<Result<T, String>>;

fn convert_to_step<T>(result: Result<T>) -> Step<T> {
    match result {
        Err(error) if error.is_retryable() => Ok(Err(error.message)),
        result => result.map(Ok),
    }
}

struct Attempt<'a> {
    agent: &'a Agent,
    compute: &'a Compute,
    primary: Arc<Primary>,
    call: &'a AttemptSwitch,
    gateways: Gateways<'a>,
}

/// The state in which no transaction is open.
struct Pause {
    start_time: Instant,
    report: SwapReport,
    has_slots: bool,
    record_revision: Revision,
    commit_hold: CommitHold,
}

pub async fn attempt_switch(agent: &Agent, call: AttemptSwitch) -> Result<SwitchOutcome> {
    let compute = agent.find_compute(call.compute)?;
    // Another controller can continue the swap while the attempt of a failed one still runs.
    let _guard = compute.switch_lock.lock().await;
    let gateways = Gateways { rpc: &agent.context.rpc, addresses: &call.gateway_addresses };
    Attempt { agent, compute: &compute, primary: compute.get_primary()?, call: &call, gateways }.run_steps().await
}

/// Returns why the replacement cannot take over yet.
fn describe_obstacle(status: &StandbyStatus) -> Option<String> {
    let (warming, lag) = (status.warming, format!("replay is {} kB behind", status.lag_bytes >> 10));
    if !warming.is_complete {
        let (loaded, total) = (warming.loaded_page_count, warming.total_page_count);
        Some(format!("the replacement has loaded {loaded} of {total} hot pages, and its {lag}"))
    } else if status.is_allocating_memory {
        Some(format!("the replacement is allocating its shared buffers, and its {lag}"))
    } else {
        status.catch_up_time.is_none_or(|time| time > MAX_CATCH_UP_TIME).then(|| format!("the replacement's {lag}"))
    }
}

impl Attempt<'_> {
    async fn run_steps(&self) -> Result<SwitchOutcome> {
        let branch = self.compute.branch;
        let server = match self.wait_for_standby(READINESS_TIMEOUT).await? {
            Ok(StandbyStatus { address, pid, .. }) => ServerAddress { compute: self.call.replacement, address, pid },
            Err(description) => return Ok(SwitchOutcome::NotReady(description)),
        };
        if let Err(description) = self.copy_unlogged_relations(&server).await? {
            return Ok(SwitchOutcome::NotReady(description));
        }
        let preparation = PrepareSwap { branch, replacement: server.clone(), expires_after: SPARE_BACKEND_LIFETIME };
        if let Err(error) = self.gateways.collect_reports(&preparation, PREPARATION_TIMEOUT).await {
            return Ok(SwitchOutcome::NotReady(error.message));
        }
        let outcome = match self.drain_transactions(&server).await {
            Ok(Ok(pause)) => match self.switch_servers(pause, server).await {
                Ok(outcome) => return Ok(outcome),
                // The old server has stopped, so another attempt would find nothing to switch from.
                Err(error) => Err(Error::internal(format!("the switch failed: {error}"))),
            },
            Ok(Err(description)) => Ok(SwitchOutcome::Blocked(description)),
            Err(error) => Err(error),
        };
        self.gateways.send_notification(&ResumeConnections { branch, server: None }, CALL_TIMEOUT).await;
        outcome
    }

    /// Returns once the replacement is warm and current.
    async fn wait_for_standby(&self, timeout: Duration) -> Step<StandbyStatus> {
        let (compute, deadline) = (self.call.replacement, Instant::now() + timeout);
        loop {
            let request = GetStandbyStatus { compute, head_lsn: self.primary.writer.get_committed_position().lsn };
            let status = self.agent.context.rpc.send_call(&self.call.replacement_address, &request, CALL_TIMEOUT).await;
            let description = match status {
                Ok(status) => match describe_obstacle(&status) {
                    Some(description) => description,
                    None => return Ok(Ok(status)),
                },
                Err(error) if error.is_retryable() => error.message,
                Err(error) => return Err(error),
            };
            if Instant::now() >= deadline {
                return Ok(Err(description));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn copy_unlogged_relations(&self, server: &ServerAddress) -> Step<UnloggedCopy<'_>> {
        let destination =
            Destination { address: self.call.replacement_address.clone(), compute: server.compute, pid: server.pid };
        convert_to_step(self.primary.server.unlogged.copy_ahead(&self.agent.context.rpc, destination).await)
    }

    async fn drain_transactions(&self, server: &ServerAddress) -> Step<Pause> {
        let options = DrainOptions {
            branch: self.compute.branch,
            timeout: self.call.remaining_time.min(MAX_DRAIN_TIME),
            is_forced: self.call.is_forced,
            may_leave_readers: false,
            hold_lifetime: CALL_TIMEOUT,
        };
        match drain_transactions(&self.gateways, options, || self.check_readiness(server)).await {
            Ok(DrainOutcome::Drained {
                report,
                readiness: (has_slots, record_revision, unlogged_copy),
                pause_start_time,
            }) => {
                let commit_hold = convert_to_step(unlogged_copy.copy_difference(self.call.is_forced).await)?;
                Ok(commit_hold.map(|commit_hold| Pause {
                    start_time: pause_start_time,
                    report,
                    has_slots,
                    record_revision,
                    commit_hold,
                }))
            }
            Ok(DrainOutcome::TimedOut(description)) => Ok(Err(description)),
            Err(error) if error.is_retryable() => Ok(Err(error.message)),
            Err(error) => Err(error),
        }
    }

    /// Returns whether the primary has slots, the revision of its record, and the copy of its unlogged relations.
    async fn check_readiness(&self, server: &ServerAddress) -> Result<(bool, Revision, UnloggedCopy<'_>)> {
        let has_slots = slots::prepare_switch(&self.primary.server.directory, &self.primary.server.admin).await?;
        // The transactions that have just ended may have left much WAL to replay.
        match self.wait_for_standby(CATCH_UP_TIMEOUT).await? {
            Ok(status) if status.pid == server.pid => {}
            Ok(_) => return Err(Error::unavailable("the replacement has restarted")),
            Err(description) => return Err(Error::unavailable(description)),
        }
        let record = self.agent.context.metadata.get_required::<ComputeRecord>(&self.compute.branch).await?;
        if Assignment::from_record(Some(&record), server.compute) != Assignment::Standby {
            return Err(Error::refused("the swap was abandoned"));
        }
        Ok((has_slots, record.revision, self.copy_unlogged_relations(server).await?.map_err(Error::unavailable)?))
    }

    /// Ends the primary's writing for good. After an error, the primary that etcd names restarts.
    async fn switch_servers(&self, pause: Pause, server: ServerAddress) -> Result<SwitchOutcome> {
        let Pause { start_time, report, has_slots, record_revision, commit_hold } = pause;
        let (branch, drain_time) = (self.compute.branch, start_time.elapsed());
        let blocker_pids: Vec<_> = report.blockers.iter().map(|blocker| blocker.backend_pid).collect();
        if !blocker_pids.is_empty() {
            // Otherwise their gateways end these connections with an unknown outcome.
            timeout(TERMINATION_TIMEOUT, self.primary.server.admin.terminate_backends(&blocker_pids)).await.ok();
        }
        if has_slots {
            // Otherwise consumers get some transactions again, as after a crash.
            timeout(SAVE_TIMEOUT, self.primary.server.admin.save_slots()).await.ok();
        }
        if !Arc::ptr_eq(&self.compute.get_primary()?, &self.primary) {
            return Err(Error::unavailable("the old server has restarted"));
        }
        let release = self.compute.begin_release();
        self.primary.server.shared.begin_release();
        timeout(CALL_TIMEOUT, self.primary.server.admin.run_task(FLUSH_WAL_SQL))
            .await
            .map_err(Error::unavailable)??;
        let handover = self.primary.writer.release_log().await?;
        commit_hold.confirm_release();
        let release_time = start_time.elapsed();
        let handover = EncodedHandover(serde_json::to_value(handover).expect("a handover serializes as JSON"));
        let promotion = PromoteStandby { compute: server.compute, handover, record_revision };
        self.agent.context.rpc.send_call(&self.call.replacement_address, &promotion, CALL_TIMEOUT).await?;
        release.confirm_promotion();
        let promotion_time = start_time.elapsed();
        if report.listener_count > 0 {
            self.gateways.send_notification(&AttachListeners { branch, server: server.clone() }, CALL_TIMEOUT).await;
        }
        self.gateways.send_notification(&ResumeConnections { branch, server: Some(server) }, CALL_TIMEOUT).await;
        let (pause, pause_count) = (start_time.elapsed(), self.call.pause_count);
        tracing::info!(%branch, ?drain_time, ?release_time, ?promotion_time, ?pause, pause_count, "swapped a server");
        Ok(SwitchOutcome::Switched { pause, report })
    }
}
