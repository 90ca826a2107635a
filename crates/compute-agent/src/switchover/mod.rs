//! One attempt to move a branch's writes from this host's primary to its replacement.
//!
//! The primary's agent leads it. A controller would add a round trip to the pause, and its failure there would leave the
//! branch without a writer. Everything before `switch_servers` can be abandoned, and opens the connections that the
//! pause uses. `crate::role` has the protocol of the rest.

mod backends;
mod drain;
mod gateways;
mod locks;
mod preview;
mod processes;
mod readiness;

use std::sync::Arc;
use std::time::Duration;

use branchline_compute_shared::FLUSH_WAL_SQL;
use branchline_rpc::RpcClient;
use branchline_rpc::calls::agent::{AttemptSwitch, PrimaryState, ProbePrimary, PromoteStandby, SwitchOutcome};
use branchline_rpc::calls::dependencies::DEPENDENCY_CALL_TIMEOUT;
use branchline_rpc::calls::gateway::*;
use branchline_rpc::calls::swap_timeouts::*;
use branchline_types::{Error, Result};
use tokio::time::{Instant, sleep, timeout};

use self::backends::SpareBackends;
use self::drain::{DrainOptions, DrainOutcome, JobHold, drain_transactions};
use self::gateways::Gateways;
pub use self::preview::preview_switch;
use self::processes::{Processes, list_catalog_lockers};
use self::readiness::{Readiness, Replacement};
use crate::admin::convert_sql_error;
use crate::catalog_lease::LeaseHolder;
use crate::cluster_client::ClusterClient;
use crate::compute::Compute;
use crate::handover::ServerHandover;
use crate::primary::Primary;
use crate::retirement::terminate_other_clients;
use crate::role::{Assignment, Role};
use crate::unlogged::CommitHold;

struct Attempt<'a> {
    rpc: &'a RpcClient,
    cluster: &'a Arc<ClusterClient>,
    compute: &'a Compute,
    primary: &'a Arc<Primary>,
    call: &'a AttemptSwitch,
    gateways: &'a Gateways<'a>,
    backends: SpareBackends<'a>,
    replacement: Replacement<'a>,
    receipt_time: Instant,
}

/// The state in which no write transaction is open.
struct Pause<'a> {
    start_time: Instant,
    report: SwapReport,
    writer_id: u64,
    session: tokio_postgres::Client,
    commit_hold: CommitHold,
    job_hold: JobHold<'a>,
}

pub async fn attempt_switch(
    cluster: &Arc<ClusterClient>,
    compute: &Compute,
    call: AttemptSwitch,
) -> Result<SwitchOutcome> {
    let receipt_time = Instant::now();
    if call.is_forced {
        *compute.forced_replacement.lock() = Some(call.replacement);
    }
    // Another controller can continue the swap while the attempt of a failed one still runs.
    let _guard = compute.switch_lock.lock().await;
    let primary = &compute.get_primary()?;
    let rpc = &cluster.context.rpc;
    let gateways = &Gateways { rpc, addresses: &call.gateway_addresses };
    let backends = SpareBackends { gateways, branch: compute.branch, call: &call };
    let replacement = Replacement { rpc, primary, call: &call };
    let attempt =
        Attempt { rpc, cluster, compute, primary, call: &call, gateways, backends, replacement, receipt_time };
    let outcome = attempt.run_steps().await?;
    // A step that a lock has blocked ends only at its timeout.
    if receipt_time.elapsed() < CALL_TIMEOUT { Ok(outcome) } else { attempt.handle_catalog_locks(outcome).await }
}

impl Attempt<'_> {
    async fn run_steps(&self) -> Result<SwitchOutcome> {
        let server = match self.prepare_replacement().await {
            Err(error) if error.is_retryable() => return Ok(SwitchOutcome::NotReady(error.message)),
            result => result?,
        };
        let outcome = match self.begin_pause(&server).await {
            Ok(pause) => match self.switch_servers(pause, server).await {
                Ok(outcome) => return Ok(outcome),
                // The old server has stopped, so another attempt would find nothing to switch from.
                Err(error) => Err(Error::internal(format!("the switch failed, and the old server restarts: {error}"))),
            },
            Err(error) if error.is_retryable() => Ok(SwitchOutcome::Blocked(error.message)),
            Err(error) => Err(error),
        };
        let resumption = ResumeConnections { branch: self.compute.branch, server: None, terminated: None };
        self.gateways.send_notification(&resumption, CALL_TIMEOUT).await;
        outcome
    }

    /// Returns once the replacement is warm, and has a backend for each connection.
    async fn prepare_replacement(&self) -> Result<ServerAddress> {
        self.check_takeover()?;
        let find_server = async {
            let server = self.replacement.find_ready_server().await?;
            self.check_dependencies(DEPENDENCY_CALL_TIMEOUT / 2).await.map(|()| server)
        };
        let found = find_server.await;
        // A refusal would abandon the forced swap too.
        let server = self.check_takeover().and(found)?;
        self.backends.prepare_on(&server).await?;
        Ok(server)
    }

    fn check_takeover(&self) -> Result<()> {
        if !self.call.is_forced && *self.compute.forced_replacement.lock() == Some(self.call.replacement) {
            return Err(Error::unavailable("a forced swap has taken over"));
        }
        Ok(())
    }

    fn is_force_due(&self) -> bool {
        self.call.is_forced && self.receipt_time.elapsed() >= self.call.unreported_writer_timeout
    }

    /// A lock on a catalog can block the steps before a drain, which then never names or rolls back its holder.
    async fn handle_catalog_locks(&self, mut outcome: SwitchOutcome) -> Result<SwitchOutcome> {
        let (SwitchOutcome::NotReady(cause) | SwitchOutcome::Blocked(cause)) = &mut outcome else { return Ok(outcome) };
        let should_terminate = self.is_force_due();
        let lockers = list_catalog_lockers(&self.primary.server, should_terminate).await;
        if lockers.is_empty() {
            return Ok(outcome);
        }
        if !should_terminate {
            *cause = format!("{cause}. The likely cause, which --force would end, is {}", format_connections(&lockers));
            return Ok(outcome);
        }
        Ok(SwitchOutcome::EndedLockers(lockers))
    }

    async fn check_readiness(&self, server: &ServerAddress) -> Result<Readiness<'_>> {
        self.check_takeover()?;
        Ok(tokio::try_join!(self.replacement.check_readiness(server), self.backends.check_readiness())?.0)
    }

    async fn check_dependencies(&self, step_timeout: Duration) -> Result<()> {
        let record = self.cluster.records.assignments.get_record(&self.compute.branch);
        let spec =
            record.and_then(|record| record.iterate_specs().find(|spec| spec.id == self.call.replacement).cloned());
        let spec = spec.ok_or_else(|| Error::unavailable("the old server's agent does not know the replacement"))?;
        let server = &self.primary.server;
        server.requirements.check_replacement(server, self.rpc, self.call, &spec, step_timeout).await
    }

    async fn begin_pause(&self, server: &ServerAddress) -> Result<Pause<'_>> {
        let branch = self.compute.branch;
        let admin = &self.primary.server.admin;
        let options = DrainOptions {
            branch,
            timeout: self.call.remaining_time,
            is_forced: self.call.is_forced,
            hold_lifetime: HOLD_LIFETIME,
        };
        let shared = &self.primary.server.shared;
        let DrainOutcome { has_timed_out, mut report, readiness, job_hold, pause_start_time: start_time } =
            drain_transactions(self.gateways, shared.get_job_gate(), options, || self.check_readiness(server)).await?;
        let Readiness { lowered_limits, direct_connections, session, unlogged_copy, .. } = readiness;
        report.direct_connections = direct_connections;
        let processes = Processes { session: &session, shared };
        if job_hold.running_count > 0 {
            report.blockers.extend(processes.list_jobs("it is running an extension's job").await?);
        }
        if has_timed_out {
            let (count, names) = (report.blocker_count, format_connections(&report.blockers));
            return Err(Error::unavailable(format!(
                "{count} transactions stayed open, which --force would roll back: {names}"
            )));
        }
        if self.call.keeps_connections {
            // A direct connection can have opened since the last readiness check.
            let (direct_connections, jobs) = tokio::try_join!(
                processes.list_direct_connections(CALL_TIMEOUT / 4),
                processes.list_jobs("it is a job")
            )?;
            let lists = [&report.unmovable, &direct_connections, &jobs];
            let ended_count = lists.iter().map(|list| list.len()).sum::<usize>();
            if ended_count + report.reader_pids.len() + report.listener_count + self.call.unreachable_gateways.len() > 0
            {
                return Err(Error::refused("the server stays, because a swap could end a connection or a job"));
            }
        }
        let can_end_writers = self.is_force_due();
        match processes.list_unreported_writers(&report, &self.call.unreachable_gateways).await {
            Ok(writers) if writers.is_empty() || can_end_writers => report.blockers.extend(writers),
            Ok(writers) => {
                let (count, first) = (writers.len(), &writers[0]);
                return Err(Error::unavailable(format!(
                    "{count} transactions stayed open, which --force would end, such as {first}"
                )));
            }
            Err(error) if can_end_writers => tracing::warn!(%error, "a forced swap cannot list all that it ends"),
            Err(error) => return Err(error),
        }
        let blocker_pids: Vec<_> = report.blockers.iter().map(|blocker| blocker.backend_pid).collect();
        if !blocker_pids.is_empty() {
            // Otherwise their gateways end these connections with an unknown outcome.
            timeout(CALL_TIMEOUT / 4, admin.terminate_backends(&blocker_pids)).await.ok();
        }
        let save_slots = async {
            if crate::slots::has_slots(&self.primary.server.directory).unwrap_or(true) {
                // Otherwise consumers get some transactions again, as after a crash.
                timeout(CALL_TIMEOUT / 2, admin.save_slots()).await.ok();
            }
        };
        let get_settings = || Some(self.cluster.records.databases.get_record(&branch.get_database())?.settings.clone());
        let confirmation = self.replacement.confirm_readiness(server, &lowered_limits, &session, get_settings);
        // The first of these begins the commit hold before the last runs.
        let (commit_hold, (), writer_id) =
            tokio::join!(unlogged_copy.copy_difference(self.call.is_forced), save_slots, confirmation);
        let writer_id = writer_id?;
        let record = self.cluster.records.assignments.get_record(&branch);
        if Assignment::from_record(record.as_ref().map(|record| &record.value), server.compute) != Assignment::Standby {
            return Err(Error::refused("the swap was abandoned"));
        }
        // A transaction for which the drain has waited can have added a requirement.
        self.check_dependencies(if self.call.is_forced { CALL_TIMEOUT } else { CALL_TIMEOUT / 4 }).await?;
        if !Arc::ptr_eq(&self.compute.get_primary()?, self.primary) {
            return Err(Error::unavailable("the old server has restarted"));
        }
        Ok(Pause { start_time, report, writer_id, session, commit_hold: commit_hold?, job_hold })
    }

    /// Also returns when etcd shows the outcome, because the branch's next server waits for this attempt to end.
    async fn send_promotion(&self, promotion: &PromoteStandby) -> Result<()> {
        let wait_for_record = async {
            if self.compute.wait_for_role(|role| !matches!(role, Role::Releasing { .. })).await != Role::Superseded {
                return Err(Error::unavailable("the swap was abandoned"));
            }
            match self.cluster.records.assignments.get_record(&self.compute.branch) {
                Some(record) if record.get_primary().id == promotion.compute => Ok(()),
                _ => Err(Error::unavailable("a third server has become the primary")),
            }
        };
        let address = &self.call.replacement_address;
        let wait_for_timeout = async {
            let probe = ProbePrimary { compute: promotion.compute };
            sleep(PROMOTION_CALL_TIMEOUT - CALL_TIMEOUT).await;
            while tokio::join!(self.rpc.send_call(address, &probe, CALL_TIMEOUT), sleep(CALL_TIMEOUT)).0
                == Ok(PrimaryState::Switching)
            {}
            Err(Error::unavailable("the replacement did not confirm its promotion in time"))
        };
        tokio::select! {
            biased;
            result = self.rpc.send_call(address, promotion, BUSY_PROMOTION_TIMEOUT + CALL_TIMEOUT) => result,
            result = wait_for_record => result,
            result = wait_for_timeout => result,
        }
    }

    /// Ends the primary's writing for good. After an error, the primary that etcd names restarts.
    async fn switch_servers(&self, pause: Pause<'_>, server: ServerAddress) -> Result<SwitchOutcome> {
        let Pause { start_time, report, writer_id, session, commit_hold, job_hold } = pause;
        let branch = self.compute.branch;
        let shared = &self.primary.server.shared;
        let drain_time = start_time.elapsed();
        commit_hold.confirm_release();
        job_hold.confirm_release();
        let reader_pids = self.primary.reader_pids.get_or_init(|| report.reader_pids.clone());
        let routes = shared.begin_release()?;
        let release = self.compute.begin_release(server.compute)?;
        let release_log = async {
            // Only connections that bypass the gateways can still be committing.
            timeout(CALL_TIMEOUT / 16, self.primary.server.wait_for_pending_commits()).await.ok();
            session.batch_execute(FLUSH_WAL_SQL).await.map_err(convert_sql_error)?;
            self.primary.writer.hand_over_log(shared, writer_id).await
        };
        let has_listeners = report.listener_count > 0;
        let promote_replacement = async {
            let (log, wal_tail) = timeout(RELEASE_TIMEOUT, release_log).await.map_err(Error::unavailable)??;
            let release_time = start_time.elapsed();
            // Only now does the version cover every commit in the log.
            let catalog = shared.get_granted_catalog_lease().get_state();
            let lease_holder = LeaseHolder {
                cluster: self.cluster.clone(),
                branch,
                compute: self.compute.id,
                catalog_version: catalog.version,
                successor: (server.compute, self.call.replacement_address.clone()),
            };
            tokio::spawn(lease_holder.renew_lease(Arc::downgrade(self.primary)));
            let handover = ServerHandover { log, wal_tail, routes, catalog }.encode_message();
            let promotion = PromoteStandby { compute: server.compute, handover, report };
            self.send_promotion(&promotion).await?;
            release.confirm_promotion();
            Ok::<_, Error>((release_time, start_time.elapsed()))
        };
        let terminated = Some(TerminatedBackends { compute: self.compute.id, pids: shared.list_terminated_pids() });
        let resumption = ResumeConnections { branch, server: Some(server.clone()), terminated: terminated.clone() };
        // The held requests travel during the handover, and wait in the new server for its promotion. Listeners must
        // register there before any of them runs, which a standby refuses.
        let resume_early = async {
            if !has_listeners {
                self.gateways.send_notification(&resumption, CALL_TIMEOUT).await;
            }
            Ok(())
        };
        let ((release_time, promotion_time), ()) = tokio::try_join!(promote_replacement, resume_early)?;
        let mut ended_listeners = Vec::new();
        if has_listeners {
            // A gateway waits for its listeners for as long as `CALL_TIMEOUT`.
            let attachment = AttachListeners { branch, server, terminated };
            ended_listeners = self.gateways.send_notification(&attachment, CALL_TIMEOUT * 5 / 4).await.concat();
            self.gateways.send_notification(&resumption, CALL_TIMEOUT).await;
        }
        let pause = start_time.elapsed();
        tracing::info!(%branch, ?drain_time, ?release_time, ?promotion_time, ?pause, "swapped a server");
        if !reader_pids.is_empty() {
            let locks = locks::list_reader_locks(&session, reader_pids).await.unwrap_or_else(|error| {
                tracing::warn!(%error, "running readers will lock their tables again only after their statements");
                Vec::new()
            });
            let transfer = TransferReaderLocks { branch, previous_compute: self.call.compute, locks };
            self.gateways.send_notification(&transfer, CALL_TIMEOUT).await;
        }
        let processes = Processes { session: &session, shared };
        let unstarted_jobs = processes.list_jobs("it was about to start a job").await.unwrap_or_else(|error| {
            tracing::warn!(%error, "the swap cannot list the jobs that it has kept from starting");
            Vec::new()
        });
        if !reader_pids.is_empty() || self.primary.server.wal_service.get_archive_queue().has_attempt() {
            tokio::spawn(terminate_other_clients(session, reader_pids.clone()));
        }
        Ok(SwitchOutcome::Switched { pause, ended_listeners, unstarted_jobs })
    }
}
