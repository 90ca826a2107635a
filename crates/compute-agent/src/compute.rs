//! Supervision of one assignment: a sequence of PostgreSQL servers, until the assignment ends.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_metadata::records::{ComputeRecord, ComputeSpec, ComputeState, ComputeStatusRecord, ReaderPinRecord};
use branchline_rpc::calls::agent::{PromoteStandby, StandbyStatus, StopCompute};
use branchline_types::{BranchId, ComputeId, Error, Lsn, Result};
use futures::FutureExt;
use tokio::sync::{Mutex, mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

use crate::agent::Agent;
use crate::huge_pages::wait_for_huge_pages;
use crate::ignored_settings::IgnoredSettings;
use crate::local_versions::LocalVersions;
use crate::monitor::monitor_primary;
use crate::primary::Primary;
use crate::retirement;
use crate::role::{Assignment, Role, RoleEvent};
use crate::standby::{Standby, StandingStandby, assign_ready_standby, record_promotion};
use crate::status::StatusPublisher;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A server that crashes sooner than this after its start is restarted with a growing delay.
const MIN_STABLE_UPTIME: Duration = Duration::from_secs(5);
/// After this time, a crashed server restarts on its own host.
const STANDBY_ASSIGNMENT_TIMEOUT: Duration = Duration::from_secs(1);
const STATUS_DELETION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long `StopCompute` waits. A predecessor's agent that takes twice as long to reply counts as failed.
pub const STOP_POLL_INTERVAL: Duration = Duration::from_millis(150);

/// The supervisor owns the standby, and serves these in turn.
pub enum StandbyRequest {
    GetStatus(Lsn, oneshot::Sender<Result<StandbyStatus>>),
    Promote(PromoteStandby, oneshot::Sender<Result<()>>),
}

/// Dropping it without `confirm_promotion` restarts the server.
pub struct Release<'a>(&'a Compute);

impl Release<'_> {
    pub fn confirm_promotion(self) {
        self.0.apply_event(RoleEvent::PromotionConfirmed);
    }
}

impl Drop for Release<'_> {
    fn drop(&mut self) {
        self.0.apply_event(RoleEvent::SwitchFailed);
    }
}

pub struct Compute {
    pub branch: BranchId,
    pub spec: ComputeSpec,
    pub ignored_settings: IgnoredSettings,
    role: watch::Sender<Role>,
    /// Set while the server accepts clients.
    primary: watch::Sender<Option<Arc<Primary>>>,
    standby_requests: mpsc::Sender<StandbyRequest>,
    /// Held during an attempt to switch to a replacement.
    pub switch_lock: Mutex<()>,
    has_stopped: watch::Sender<bool>,
}

impl Compute {
    /// The receiver is for `supervise_servers`.
    pub fn new(branch: BranchId, spec: ComputeSpec, assignment: Assignment) -> (Self, mpsc::Receiver<StandbyRequest>) {
        let (standby_requests, receiver) = mpsc::channel(1);
        let (ignored_settings, primary, switch_lock, has_stopped) = Default::default();
        let role = watch::Sender::new(Role::Standby.apply_event(RoleEvent::Assigned(assignment)));
        (Self { branch, spec, ignored_settings, role, primary, standby_requests, switch_lock, has_stopped }, receiver)
    }

    /// Returns the new role.
    fn apply_event(&self, event: RoleEvent) -> Role {
        let mut new_role = Role::Stopped;
        self.role.send_if_modified(|role| {
            new_role = role.apply_event(event);
            std::mem::replace(role, new_role) != new_role
        });
        new_role
    }

    pub fn set_assignment(&self, assignment: Assignment) {
        self.apply_event(RoleEvent::Assigned(assignment));
    }

    pub fn is_standby(&self) -> bool {
        *self.role.borrow() == Role::Standby
    }

    async fn wait_for_role(&self, is_expected: impl Fn(Role) -> bool) -> Role {
        *self.role.subscribe().wait_for(|role| is_expected(*role)).await.expect("self is the sender")
    }

    pub fn get_primary(&self) -> Result<Arc<Primary>> {
        self.primary.borrow().clone().ok_or_else(|| Error::unavailable("the server is not running"))
    }

    pub async fn wait_for_primary(&self) -> Arc<Primary> {
        let mut primary = self.primary.subscribe();
        let primary = primary.wait_for(Option::is_some).await.expect("self is the sender");
        primary.clone().expect("the predicate held")
    }

    /// Returns once the compute has given up the log, or has failed to.
    pub async fn wait_until_stopped(&self) {
        self.has_stopped.subscribe().wait_for(|has_stopped| *has_stopped).await.expect("self is the sender");
    }

    pub async fn call_standby<T>(
        &self,
        build_request: impl FnOnce(oneshot::Sender<Result<T>>) -> StandbyRequest,
    ) -> Result<T> {
        let (reply, result) = oneshot::channel();
        self.standby_requests.send(build_request(reply)).await.ok();
        result.await.map_err(|_| Error::fenced(format!("compute {} is not a standby", self.spec.id)))?
    }

    /// Stops offering the primary to calls, and keeps its backends open for the outcome of the switch. Its shared memory
    /// must already be released.
    pub fn begin_release(&self, successor: ComputeId) -> Result<Release<'_>> {
        match self.apply_event(RoleEvent::ReleaseStarted { successor }) {
            Role::Releasing { .. } => Ok(Release(self)),
            role => Err(Error::fenced(format!("compute {} has the role {role:?}", self.spec.id))),
        }
    }

    /// A standing standby has `versions`.
    pub async fn supervise_servers(
        &self,
        agent: &Agent,
        standby_requests: mpsc::Receiver<StandbyRequest>,
        mut versions: Option<Arc<LocalVersions>>,
    ) {
        let (branch, id, node) = (self.branch, self.spec.id, self.spec.node.clone());
        let initial_status = ComputeStatusRecord {
            branch,
            id,
            node,
            state: ComputeState::Starting,
            is_queued: false,
            idle_since: None,
            backpressure: None,
            storage_fault: None,
            cache: Default::default(),
        };
        let status = StatusPublisher::start(agent.context.metadata.clone(), &agent.storage_probes, initial_status);
        let mut standby = None;
        if let Some(versions) = &versions {
            drop(standby_requests);
            let standing = StandingStandby { agent, compute: self, versions, status: &status };
            tokio::select! {
                biased;
                _ = self.wait_for_role(|role| role != Role::Standby) => {}
                never = standing.maintain_server(&mut standby) => match never {},
            }
            status.set_state(ComputeState::Starting);
            status.update_cache(|cache| cache.standby_pid = None);
        } else if let Some(primary) = self.run_standby(agent, standby_requests).await {
            self.run_primary(agent, primary, &status).await;
        }
        self.apply_event(RoleEvent::ServerEnded);
        let mut retry_delay = Duration::ZERO;
        loop {
            let start_time = Instant::now();
            let start = async {
                if !retry_delay.is_zero() {
                    sleep(retry_delay).await;
                }
                self.wait_for_role(|role| role == Role::Primary).await;
                let mut permit = pin!(agent.start_queue.acquire_permit(self.spec.is_test_branch));
                let _permit = match (&mut permit).now_or_never() {
                    Some(permit) => permit,
                    None => {
                        status.set_queued(true);
                        permit.inspect(|_| status.set_queued(false)).await
                    }
                };
                self.stop_predecessors(agent).await?;
                // If the promotion fails, the new server warms from them.
                let _versions = versions.take();
                if let Some(standby) = standby.take() {
                    match standby.take_over_log(agent, self).await {
                        Ok(primary) => return Ok(primary),
                        Err(error) => tracing::warn!(%error, "the standby was not promoted, so a new server starts"),
                    }
                }
                self.ignored_settings.retry_start(|| Primary::start(agent, self)).await
            };
            let started = tokio::select! {
                biased;
                _ = self.wait_for_role(Role::is_final) => break,
                started = start => started,
            };
            match started {
                Ok(primary) => {
                    agent.metrics.start_seconds.observe(start_time.elapsed().saturating_sub(retry_delay).as_secs_f64());
                    self.run_primary(agent, primary, &status).await;
                }
                Err(error) => {
                    agent.metrics.server_failures.inc();
                    tracing::warn!(%error, "the server failed to start");
                    status.set_state(ComputeState::Failed { message: error.message });
                }
            }
            let was_stable = start_time.elapsed() > retry_delay + MIN_STABLE_UPTIME;
            retry_delay =
                if was_stable { Duration::ZERO } else { (retry_delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY) };
        }
        if let Some(standby) = standby {
            standby.stop_server().await;
        }
        self.has_stopped.send_replace(true);
        timeout(STATUS_DELETION_TIMEOUT, status.delete_status()).await.ok();
    }

    /// Lets the branch's previous servers give up the log. Taking over at once is safe too, but it waits out their lease
    /// and interrupts a clean shutdown, which loses unlogged tables.
    async fn stop_predecessors(&self, agent: &Agent) -> Result<()> {
        let metadata = &agent.context.metadata;
        for status in metadata.list_records::<ComputeStatusRecord>(&self.branch).await? {
            let node = agent.routes.nodes.get_record(&status.node);
            let Some(node) = node.filter(|node| node.is_reachable && status.id != self.spec.id) else { continue };
            // A compute was assigned before it had a status, and is never assigned again once a record omits it.
            let record = metadata.get_record::<ComputeRecord>(&self.branch).await?;
            if Assignment::from_record(record.as_deref(), status.id) == Assignment::Superseded {
                let (rpc, request) = (&agent.context.rpc, StopCompute { compute: status.id });
                // A server that is cut off from storage may be unable to close its epoch.
                while rpc.send_call(&node.control_address, &request, STOP_POLL_INTERVAL * 2).await == Ok(false)
                    && status.storage_fault.is_none()
                {}
            }
        }
        Ok(())
    }

    /// Returns the promoted server, or `None` once this compute is not a standby. A failed standby is not restarted,
    /// because the cause would likely recur: its error ends the swap.
    async fn run_standby(&self, agent: &Agent, mut requests: mpsc::Receiver<StandbyRequest>) -> Option<Primary> {
        let wait_for_end = || self.wait_for_role(|role| role != Role::Standby);
        let start_standby = || async {
            tokio::select! {
                biased;
                _ = wait_for_end() => None,
                started = self.ignored_settings.retry_start(|| Standby::start(agent, self, false)) => Some(started),
            }
        };
        let mut standby = start_standby().await?;
        loop {
            let wait_for_failure = async {
                match &standby {
                    Ok(standby) => standby.wait_for_failure().await,
                    Err(_) => std::future::pending().await,
                }
            };
            let request = tokio::select! {
                _ = wait_for_end() => return None,
                error = wait_for_failure => Err(error),
                Some(request) = requests.recv() => Ok(request),
            };
            let convert_failure = |error: &Error| Error::internal(format!("the replacement server failed: {error}"));
            match (request, &mut standby) {
                (Err(error), _) => standby = Err(error),
                (Ok(StandbyRequest::GetStatus(_, reply)), Ok(running)) if running.has_fallen_behind() => {
                    let message = "the replacement fell behind, and restarts at the log's head";
                    tracing::warn!(message);
                    reply.send(Err(Error::unavailable(message))).ok();
                    running.stop_server().await;
                    drop(standby);
                    standby = start_standby().await?;
                }
                (Ok(StandbyRequest::GetStatus(head_lsn, reply)), Ok(running)) => {
                    drop(reply.send(running.measure_status(agent, self, head_lsn).await))
                }
                (Ok(StandbyRequest::GetStatus(_, reply)), Err(error)) => drop(reply.send(Err(convert_failure(error)))),
                (Ok(StandbyRequest::Promote(call, reply)), _) => {
                    let result = self.promote_standby(standby, call).await;
                    reply.send(result.as_ref().map(drop).map_err(convert_failure)).ok();
                    return result.ok();
                }
            }
        }
    }

    async fn promote_standby(&self, standby: Result<Standby>, call: PromoteStandby) -> Result<Primary> {
        match self.apply_event(RoleEvent::HandoverReceived) {
            Role::Unrecorded => standby?.promote_server(call).await,
            role => Err(Error::fenced(format!("compute {} has the role {role:?}", self.spec.id))),
        }
    }

    /// Returns false if the switch failed, and otherwise once the released server's connections have left.
    async fn retire_primary(&self, agent: &Agent, primary: &Primary) -> bool {
        let is_over = |role| matches!(role, Role::Primary | Role::Stopped);
        if is_over(self.wait_for_role(|role| !matches!(role, Role::Releasing { .. })).await) {
            return false;
        }
        let wait_for_connections = async {
            // The attempt may still be taking the last WAL.
            drop(self.switch_lock.lock().await);
            let can_read = primary.server.shared.detach_from_log();
            self.wait_for_role(Role::is_final).await;
            self.has_stopped.send_replace(true);
            let lsn = primary.writer.get_committed_position().lsn;
            let pin = ReaderPinRecord { branch: self.branch, holder: self.spec.id, lsn };
            let reader_pids = primary.reader_pids.get().filter(|_| can_read).map_or(&[][..], Vec::as_slice);
            retirement::wait_for_connections(&agent.context.metadata, &pin, reader_pids).await;
        };
        tokio::select! {
            () = wait_for_connections => {}
            _ = self.wait_for_role(is_over) => {}
        }
        true
    }

    /// Returns once the server has stopped, for any reason.
    async fn run_primary(&self, agent: &Agent, primary: Primary, status: &StatusPublisher) {
        let primary = Arc::new(primary);
        tracing::info!(
            address = primary.server.address,
            pid = primary.server.postmaster.get_pid(),
            "the server is running"
        );
        self.primary.send_replace(Some(primary.clone()));
        let finish_start = async {
            if *self.role.borrow() == Role::Unrecorded {
                record_promotion(&agent.context.metadata, self.branch, &self.spec, &primary.writer).await;
            }
            if !self.spec.is_test_branch {
                wait_for_huge_pages(&primary).await;
            }
            std::future::pending().await
        };
        let mut is_clean_stop = false;
        tokio::select! {
            biased;
            role = self.wait_for_role(|role| role.is_final() || primary.server.shared.is_released()) => {
                is_clean_stop = role == Role::Stopped && !primary.server.shared.is_released();
            }
            () = finish_start => {}
            error = monitor_primary(agent, self.branch, &primary, status) => {
                tracing::warn!(%error, "the server failed");
                agent.metrics.server_failures.inc();
            }
        }
        self.primary.send_replace(None);
        if primary.server.shared.is_released() && self.retire_primary(agent, &primary).await {
            return primary.server.postmaster.terminate_processes().await;
        }
        status.set_state(ComputeState::Starting);
        status.set_idle_since(None);
        if is_clean_stop && let Err(error) = primary.shut_down_cleanly(agent, self.branch).await {
            tracing::error!(%error, "the shutdown failed, which empties unlogged relations like a crash");
            agent.metrics.server_failures.inc();
        }
        primary.stop_server().await;
        if *self.role.borrow() == Role::Primary && !primary.server.shared.is_released() {
            let assignment = assign_ready_standby(agent, self.branch, self.spec.id);
            if timeout(STANDBY_ASSIGNMENT_TIMEOUT, assignment).await == Ok(Ok(true)) {
                self.set_assignment(Assignment::Superseded);
            }
        }
    }
}
