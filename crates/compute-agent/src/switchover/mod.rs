//! One attempt to move a branch's writes from this host's primary to its replacement.
//!
//! The primary's agent leads it. A controller would add a round trip to the pause, and its failure there would leave the
//! branch without a writer. Everything before `switch_servers` can be abandoned, and opens the connections that the
//! pause uses. `crate::role` has the protocol of the rest.

mod drain;
mod gateways;
mod locks;
mod readiness;
mod unreported;

use std::sync::Arc;

use branchline_compute_shared::FLUSH_WAL_SQL;
use branchline_rpc::RpcClient;
use branchline_rpc::calls::agent::{AttemptSwitch, PromoteStandby, SwitchOutcome};
use branchline_rpc::calls::gateway::*;
use branchline_rpc::calls::swap_timeouts::*;
use branchline_types::{Error, Result};
use tokio::time::{Instant, timeout};

use self::drain::{DrainOptions, DrainOutcome, drain_transactions};
use self::gateways::Gateways;
use self::readiness::{Readiness, Replacement};
use self::unreported::list_unreported_writers;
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
    gateways: Gateways<'a>,
    replacement: Replacement<'a>,
    receipt_time: Instant,
}

/// The state in which no write transaction is open.
struct Pause {
    start_time: Instant,
    report: SwapReport,
    writer_id: u64,
    session: tokio_postgres::Client,
    commit_hold: CommitHold,
}

pub async fn attempt_switch(
    cluster: &Arc<ClusterClient>,
    compute: &Compute,
    call: AttemptSwitch,
) -> Result<SwitchOutcome> {
    let receipt_time = Instant::now();
    // Another controller can continue the swap while the attempt of a failed one still runs.
    let _guard = compute.switch_lock.lock().await;
    let primary = &compute.get_primary()?;
    let rpc = &cluster.context.rpc;
    let gateways = Gateways { rpc, addresses: &call.gateway_addresses };
    let replacement = Replacement { rpc, primary, call: &call };
    Attempt { rpc, cluster, compute, primary, call: &call, gateways, replacement, receipt_time }.run_steps().await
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
        let resumption = ResumeConnections { branch: self.compute.branch, server: None };
        self.gateways.send_notification(&resumption, CALL_TIMEOUT).await;
        outcome
    }

    /// Returns once the replacement is warm, and has a backend for each connection.
    async fn prepare_replacement(&self) -> Result<ServerAddress> {
        let server = self.replacement.find_ready_server().await?;
        let expires_after = self.call.remaining_time.saturating_add(MAX_ATTEMPT_OVERHEAD);
        let preparation = PrepareSwap { branch: self.compute.branch, replacement: server.clone(), expires_after };
        self.gateways.collect_reports(&preparation, PREPARE_CALL_TIMEOUT).await?;
        Ok(server)
    }

    async fn begin_pause(&self, server: &ServerAddress) -> Result<Pause> {
        let branch = self.compute.branch;
        let admin = &self.primary.server.admin;
        let options = DrainOptions {
            branch,
            timeout: self.call.remaining_time,
            is_forced: self.call.is_forced,
            hold_lifetime: HOLD_LIFETIME,
        };
        let (mut report, readiness, start_time) =
            match drain_transactions(&self.gateways, options, || self.replacement.check_readiness(server)).await? {
                DrainOutcome::Drained { report, readiness, pause_start_time } => (report, readiness, pause_start_time),
                DrainOutcome::TimedOut(description) => return Err(Error::unavailable(description)),
            };
        let Readiness { has_slots, lowered_limits, session, unlogged_copy, .. } = *readiness;
        let shared = &self.primary.server.shared;
        let can_end_writers = self.call.is_forced && self.receipt_time.elapsed() >= self.call.unreported_writer_timeout;
        match list_unreported_writers(&session, shared, &report, &self.call.unreachable_gateways).await {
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
            if has_slots {
                // Otherwise consumers get some transactions again, as after a crash.
                timeout(CALL_TIMEOUT / 2, admin.save_slots()).await.ok();
            }
        };
        let confirmation = self.replacement.confirm_readiness(server, &lowered_limits, &session);
        let (commit_hold, (), writer_id) =
            tokio::join!(unlogged_copy.copy_difference(self.call.is_forced), save_slots, confirmation);
        let writer_id = writer_id?;
        let record = self.cluster.records.assignments.get_record(&branch);
        if Assignment::from_record(record.as_ref().map(|record| &record.value), server.compute) != Assignment::Standby {
            return Err(Error::refused("the swap was abandoned"));
        }
        if !Arc::ptr_eq(&self.compute.get_primary()?, self.primary) {
            return Err(Error::unavailable("the old server has restarted"));
        }
        Ok(Pause { start_time, report, writer_id, session, commit_hold: commit_hold? })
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
        tokio::select! {
            biased;
            result = self.rpc.send_call(&self.call.replacement_address, promotion, PROMOTION_CALL_TIMEOUT) => result,
            result = wait_for_record => result,
        }
    }

    /// Ends the primary's writing for good. After an error, the primary that etcd names restarts.
    async fn switch_servers(&self, pause: Pause, server: ServerAddress) -> Result<SwitchOutcome> {
        let Pause { start_time, report, writer_id, session, commit_hold } = pause;
        let branch = self.compute.branch;
        let shared = &self.primary.server.shared;
        let drain_time = start_time.elapsed();
        commit_hold.confirm_release();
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
        let resumption = ResumeConnections { branch, server: Some(server.clone()) };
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
            let attachment = AttachListeners { branch, server };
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
        if !reader_pids.is_empty() || self.primary.server.wal_service.get_archive_queue().has_attempt() {
            tokio::spawn(terminate_other_clients(session, reader_pids.clone()));
        }
        Ok(SwitchOutcome::Switched { pause, ended_listeners })
    }
}
