//! Supervision of one assignment: a sequence of PostgreSQL servers, until the assignment ends.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_local_versions::LocalVersions;
use branchline_metadata::records::{ComputeRecord, ComputeState, ComputeStatusRecord, ReaderPinRecord, Replica};
use branchline_rpc::calls::agent::{FindStorageFault, PromoteStandby, StopCompute, StopProgress};
use branchline_types::{Error, Result};
use futures::FutureExt;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::cluster_client::ClusterClient;
use crate::compute::{Compute, StandbyRequest};
use crate::events::{describe_earlier_run, record_restart};
use crate::monitor::monitor_primary;
use crate::owner_role::wait_for_stale_login;
use crate::primary::Primary;
use crate::retirement;
use crate::role::{Assignment, Role, RoleEvent};
use crate::server_factory::{ServerFactory, ServerSpec, StandbyKind};
use crate::standby::{ReadReplica, Standby, StandingStandby, assign_ready_standby, record_promotion};
use crate::start_queue::StartPermit;
use crate::status::StatusPublisher;
use crate::storage_probes::StorageProbes;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A server that crashes sooner than this after its start is restarted with a growing delay.
const MIN_STABLE_UPTIME: Duration = Duration::from_secs(5);
/// After this time, a crashed server restarts on its own host.
const STANDBY_ASSIGNMENT_TIMEOUT: Duration = Duration::from_secs(1);
const CANCELLED_START_TIMEOUT: Duration = Duration::from_secs(20);
const STATUS_DELETION_TIMEOUT: Duration = Duration::from_secs(5);
/// A predecessor whose agent is silent for this long has lost its lease.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(2);
/// One comparison could span the end of a shared outage.
const STORAGE_COMPARISON_COUNT: u32 = 3;
/// How long `StopCompute` waits.
pub const STOP_POLL_INTERVAL: Duration = Duration::from_millis(150);

pub struct Supervisor<'a> {
    pub compute: &'a Compute,
    pub spec: ServerSpec,
    pub factory: &'a ServerFactory,
    pub cluster: &'a ClusterClient,
    pub storage_probes: &'a StorageProbes,
}

impl Supervisor<'_> {
    /// A standing standby has `versions`.
    pub async fn supervise_servers(
        &self,
        standby_requests: mpsc::Receiver<StandbyRequest>,
        mut versions: Option<Arc<LocalVersions>>,
        replica: Option<Replica>,
    ) {
        let initial_status = ComputeStatusRecord {
            branch: self.spec.branch,
            id: self.compute.id,
            node: self.spec.compute.node.clone(),
            state: ComputeState::Starting,
            is_queued: false,
            is_stalled: false,
            idle_since: None,
            needs_new_timeline: false,
            backpressure: None,
            storage_fault: None,
            cache: Default::default(),
        };
        let status = StatusPublisher::start(self.cluster.context.metadata.clone(), self.storage_probes, initial_status);
        let mut standby = None;
        let mut restart_cause = describe_earlier_run(self.cluster, self.spec.branch, self.compute.id);
        if let Some(replica) = &replica {
            drop(standby_requests);
            let probe = &self.compute.replica_probe;
            let replica = ReadReplica { factory: self.factory, spec: &self.spec, replica, probe, status: &status };
            tokio::select! {
                biased;
                _ = self.compute.wait_for_role(|role| role != Role::Standby) => {}
                never = replica.maintain_server(&mut standby) => match never {},
            }
            probe.clear_status();
            status.set_state(ComputeState::Starting);
        } else if let Some(versions) = &versions {
            drop(standby_requests);
            let standing = StandingStandby { factory: self.factory, spec: &self.spec, versions, status: &status };
            tokio::select! {
                biased;
                _ = self.compute.wait_for_role(|role| role != Role::Standby) => {}
                never = standing.maintain_server(&mut standby) => match never {},
            }
            status.set_state(ComputeState::Starting);
        } else if let Some(primary) = self.run_standby(standby_requests, &status).await {
            restart_cause = Some(self.run_primary(primary, &status).await);
        } else {
            status.set_state(ComputeState::Starting);
        }
        self.compute.apply_event(RoleEvent::ServerEnded);
        let mut retry_delay = Duration::ZERO;
        loop {
            let start_time = Instant::now();
            let start = async {
                if !retry_delay.is_zero() {
                    sleep(retry_delay).await;
                }
                self.compute.wait_for_role(|role| role == Role::Primary).await;
                // A standby already runs, so its promotion needs no turn.
                let permit = if standby.is_none() { Some(self.wait_in_start_queue(&status).await) } else { None };
                let start = async {
                    self.stop_predecessors().await?;
                    // If the promotion fails, the new server warms from them.
                    let _versions = versions.take();
                    if let Some(standby) = standby.take() {
                        match standby
                            .take_over_log(&self.cluster.log, &self.cluster.records, self.spec.branch, self.compute.id)
                            .await
                        {
                            Ok(primary) => return Ok(primary),
                            Err(error) => {
                                tracing::warn!(%error, "the standby was not promoted, so a new server starts")
                            }
                        }
                    }
                    self.spec.ignored_settings.retry_start(|| Primary::start(self.factory, &self.spec)).await
                };
                let progress = permit.as_ref().map(|permit| permit.progress.clone()).unwrap_or_default();
                progress.track_start(Box::pin(start), |is_stalled| status.set_stalled(is_stalled)).await
            };
            let Some(started) = self.run_start(start).await else { break };
            match started {
                Ok(primary) => {
                    self.factory
                        .metrics
                        .start_seconds
                        .observe(start_time.elapsed().saturating_sub(retry_delay).as_secs_f64());
                    if let Some(cause) = restart_cause {
                        record_restart(self.cluster, self.spec.branch, cause);
                    }
                    restart_cause = Some(self.run_primary(primary, &status).await);
                }
                Err(error) => {
                    self.factory.metrics.server_failures.inc();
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
        self.compute.mark_stopped();
        timeout(STATUS_DELETION_TIMEOUT, status.delete_status()).await.ok();
    }

    async fn wait_in_start_queue(&self, status: &StatusPublisher) -> StartPermit {
        // An endpoint can have moved to the branch since its server was assigned.
        let endpoints = self.cluster.records.endpoints.list_records(&self.spec.branch.get_database());
        let has_endpoint = endpoints.iter().any(|endpoint| endpoint.branch == self.spec.branch);
        let mut permit =
            pin!(self.factory.start_queue.acquire_permit(self.spec.compute.is_test_branch && !has_endpoint));
        if let Some(permit) = (&mut permit).now_or_never() {
            return permit;
        }
        status.set_queued(true);
        permit.inspect(|_| status.set_queued(false)).await
    }

    /// Returns `None` if the end of the assignment has cancelled `start`.
    async fn run_start(&self, start: impl Future<Output = Result<Primary>>) -> Option<Result<Primary>> {
        let mut start = pin!(start);
        tokio::select! {
            biased;
            _ = self.compute.wait_for_role(Role::is_final) => {}
            started = &mut start => return Some(started),
        }
        // Such a server finishes its start and then stops cleanly, which saves the unlogged relations again.
        let may_void_snapshot = self.spec.snapshot_lock.try_lock().is_err();
        if may_void_snapshot { timeout(CANCELLED_START_TIMEOUT, start).await.ok() } else { None }
    }

    /// Lets the branch's previous servers release the log. Taking over at once is safe too, but it waits out their lease
    /// and interrupts a clean shutdown, which loses unlogged tables.
    async fn stop_predecessors(&self) -> Result<()> {
        let metadata = &self.cluster.context.metadata;
        for status in metadata.list_records::<ComputeStatusRecord>(&self.spec.branch).await? {
            let node = self.cluster.records.nodes.get_record(&status.node);
            let Some(node) = node.filter(|node| node.is_reachable && status.id != self.compute.id) else { continue };
            // A compute was assigned before it had a status, and is never assigned again once a record omits it.
            let record = metadata.get_record::<ComputeRecord>(&self.spec.branch).await?;
            if Assignment::from_record(record.as_deref(), status.id) == Assignment::Superseded {
                let rpc = &self.cluster.context.rpc;
                let request = StopCompute { compute: status.id };
                let mut last_reply_time = Instant::now();
                loop {
                    let reply = rpc.send_call(&node.control_address, &request, STOP_POLL_INTERVAL * 2).await;
                    match reply {
                        Ok(StopProgress::Stopped) => break,
                        Ok(_) => last_reply_time = Instant::now(),
                        Err(_) => sleep(MIN_RETRY_DELAY).await,
                    }
                    let is_reachable =
                        self.cluster.records.nodes.get_record(&node.name).is_some_and(|node| node.is_reachable);
                    if !is_reachable || last_reply_time.elapsed() > PREDECESSOR_TIMEOUT {
                        break;
                    }
                    // A server that is cut off from storage may be unable to close its epoch.
                    let is_cut_off = match reply {
                        Ok(StopProgress::ShuttingDown) => self.has_own_storage_fault(&node.control_address).await,
                        Ok(_) => status.storage_fault.is_some(),
                        Err(_) => false,
                    };
                    if is_cut_off {
                        break;
                    }
                }
            }
        }
        Ok(())
    }

    /// Tells whether the agent at `address` keeps lacking the log servers or its disk, while this host has both. A shared
    /// outage would delay this start too, and the upload of unlogged relations needs no page server.
    async fn has_own_storage_fault(&self, address: &str) -> bool {
        let build_call = || FindStorageFault { page_servers: Default::default() };
        for _ in 0..STORAGE_COMPARISON_COUNT {
            let reply = self.cluster.context.rpc.send_call(address, &build_call(), PREDECESSOR_TIMEOUT / 2).await;
            if !matches!(reply, Ok(Some(_))) || self.storage_probes.find_storage_fault(build_call()).await.is_some() {
                return false;
            }
            sleep(STOP_POLL_INTERVAL).await;
        }
        true
    }

    /// Returns the promoted server, or `None` once this compute is not a standby. A failed standby is not restarted,
    /// because the cause would likely recur: its error ends the swap.
    async fn run_standby(
        &self,
        mut requests: mpsc::Receiver<StandbyRequest>,
        status: &StatusPublisher,
    ) -> Option<Primary> {
        let wait_for_end = || self.compute.wait_for_role(|role| role != Role::Standby);
        let start_standby = || async {
            let start = async {
                let _permit = self.factory.start_queue.acquire_replacement_permit().await;
                self.spec
                    .ignored_settings
                    .retry_start(|| Standby::start(self.factory, &self.spec, StandbyKind::Replacement))
                    .await
            };
            tokio::select! {
                biased;
                _ = wait_for_end() => None,
                started = start => Some(started),
            }
        };
        // The requests that the pause holds would run before a reload that follows the promotion.
        let has_old_settings = |standby: &Standby| {
            let database = self.cluster.records.databases.get_record(&self.spec.branch.get_database());
            database.is_some_and(|database| database.settings != *standby.get_user_settings())
        };
        let mut standby = start_standby().await?;
        loop {
            status.set_state(match &standby {
                Ok(standby) => standby.build_state(false),
                // The swap reports the failure.
                Err(_) => ComputeState::Starting,
            });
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
                (Ok(StandbyRequest::GetStatus(_, reply)), Ok(running))
                    if running.has_fallen_behind() || has_old_settings(running) =>
                {
                    let message = match has_old_settings(running) {
                        true => "the database's settings have changed, so the replacement restarts",
                        false => "the replacement fell behind, and restarts at the log's head",
                    };
                    tracing::warn!(message);
                    reply.send(Err(Error::unavailable(message))).ok();
                    running.stop_server().await;
                    drop(standby);
                    standby = start_standby().await?;
                }
                (Ok(StandbyRequest::GetStatus(head_lsn, reply)), Ok(running)) => {
                    drop(reply.send(running.measure_status(&self.cluster.log, self.spec.branch, head_lsn).await))
                }
                (Ok(StandbyRequest::GetStatus(_, reply)), Err(error)) => drop(reply.send(Err(convert_failure(error)))),
                (Ok(StandbyRequest::Promote(call, reply)), _) => {
                    let result = self.promote_standby(standby, *call).await;
                    reply.send(result.as_ref().map(drop).map_err(convert_failure)).ok();
                    return result.ok();
                }
            }
        }
    }

    async fn promote_standby(&self, standby: Result<Standby>, call: PromoteStandby) -> Result<Primary> {
        match self.compute.apply_event(RoleEvent::HandoverReceived) {
            Role::Unrecorded => standby?.promote_server(call).await,
            role => Err(Error::fenced(format!("compute {} has the role {role:?}", self.compute.id))),
        }
    }

    /// Returns false if the switch failed, and otherwise once the released server's connections have left.
    async fn retire_primary(&self, primary: &Primary) -> bool {
        let is_over = |role| matches!(role, Role::Primary | Role::Stopped);
        if is_over(self.compute.wait_for_role(|role| !matches!(role, Role::Releasing { .. })).await) {
            return false;
        }
        let wait_for_connections = async {
            // The attempt may still be taking the last WAL.
            drop(self.compute.switch_lock.lock().await);
            let can_read = primary.server.shared.detach_from_log();
            self.compute.wait_for_role(Role::is_final).await;
            self.compute.mark_stopped();
            let lsn = primary.writer.get_committed_position().lsn;
            let pin = ReaderPinRecord { branch: self.spec.branch, holder: self.compute.id, lsn };
            let reader_pids = primary.reader_pids.get().filter(|_| can_read).map_or(&[][..], Vec::as_slice);
            retirement::wait_for_connections(&self.cluster.context.metadata, &pin, reader_pids).await;
            tokio::select! {
                () = primary.server.wal_service.get_archive_queue().wait_for_attempt() => {}
                // Its archiver will never report an outcome.
                _ = primary.server.postmaster.wait_for_exit() => {}
            }
        };
        let wait_for_revocation = async {
            // The switch can still fail, or be taking the last WAL.
            drop(self.compute.switch_lock.lock().await);
            self.compute.wait_for_role(Role::is_final).await;
            wait_for_stale_login(&self.cluster.records, self.spec.branch, &primary.server).await
        };
        tokio::select! {
            () = wait_for_connections => {}
            () = wait_for_revocation => tracing::info!("ending a replaced server that has a stale login"),
            _ = self.compute.wait_for_role(is_over) => {}
        }
        true
    }

    /// Returns once the server has stopped, with the cause of the restart that may follow.
    async fn run_primary(&self, primary: Primary, status: &StatusPublisher) -> String {
        let primary = Arc::new(primary);
        tracing::info!(
            address = primary.server.address,
            pid = primary.server.postmaster.get_pid(),
            "the server is running"
        );
        self.compute.set_primary(Some(primary.clone()));
        let finish_start = async {
            if self.compute.get_role() == Role::Unrecorded {
                record_promotion(&self.cluster.records, self.spec.branch, &self.spec.compute, &primary.writer).await;
            }
            if !self.spec.compute.is_test_branch {
                primary.wait_for_huge_pages().await;
            }
            std::future::pending().await
        };
        let mut is_clean_stop = false;
        let mut cause = "a swap failed during its switch".to_owned();
        tokio::select! {
            biased;
            role = self.compute.wait_for_role(|role| role.is_final() || primary.server.shared.is_released()) => {
                is_clean_stop = role == Role::Stopped && !primary.server.shared.is_released() && !status.has_disk_fault();
            }
            () = finish_start => {}
            error = monitor_primary(self.cluster, &self.factory.metrics, self.spec.branch, &primary, status) => {
                tracing::warn!(%error, "the server failed");
                cause = error.message;
                self.factory.metrics.server_failures.inc();
            }
        }
        self.compute.set_primary(None);
        if primary.server.shared.is_released() && self.retire_primary(&primary).await {
            primary.server.postmaster.terminate_processes().await;
            return cause;
        }
        status.set_state(ComputeState::Starting);
        status.set_idle_since(None);
        if is_clean_stop
            && let Err(error) = primary
                .shut_down_cleanly(
                    &self.cluster.context,
                    &self.cluster.records,
                    self.spec.branch,
                    &self.compute.has_ended_sessions,
                )
                .await
        {
            tracing::error!(%error, "the shutdown failed, which empties unlogged relations like a crash");
            self.factory.metrics.server_failures.inc();
        }
        primary.stop_server().await;
        if self.compute.get_role() == Role::Primary && !primary.server.shared.is_released() {
            let assignment = assign_ready_standby(&self.cluster.records, self.spec.branch, self.compute.id, &cause);
            if timeout(STANDBY_ASSIGNMENT_TIMEOUT, assignment).await == Ok(Ok(true)) {
                self.compute.set_assignment(Assignment::Superseded);
            }
        }
        cause
    }
}
