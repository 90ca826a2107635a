//! Handlers of the control calls.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::Router;
use branchline_compute_shared::{FILL_WAL_PAGE_SQL, WriteFence};
use branchline_log::{GetSavedCommit, GetWriterCommit};
use branchline_metadata::records::DatabaseRecord;
use branchline_rpc::RpcRouter;
use branchline_rpc::calls::access::{GetBranchVerifier, ListRoleMemberships};
use branchline_rpc::calls::agent::*;
use branchline_rpc::calls::archiving::{ArchiverState, CheckArchiveTimeline, GetArchiverState};
use branchline_rpc::calls::conditional::{Conditional, WaitForConditionalCalls};
use branchline_rpc::calls::dependencies::{ListRequirements, PresumeRequirements, ProbeDependencies};
use branchline_rpc::calls::schema_diff::CompareSchemas;
use branchline_rpc::calls::scrub::ListTablesInRanges;
use branchline_rpc::calls::subscriptions::{DisableSubscriptions, ListDisabledSubscriptions};
use branchline_types::{BranchId, Error, Result};
use tokio::time::timeout;

use crate::agent::Agent;
use crate::branch_password::check_branch_password;
use crate::catalog_lease::GrantCatalogLease;
use crate::compute::StandbyRequest;
use crate::endpoint_state::run_conditional_change;
use crate::owner_role::{create_owner_role, revoke_stale_login, set_role_login};
use crate::role::{Assignment, Role};
use crate::server::Server;
use crate::settings::{AUTO_CONFIGURATION_PATH, read_configuration_file};
use crate::subscriptions::{disable_subscriptions, list_disabled_subscriptions, stop_workers};
use crate::superuser_password::apply_password_rotation;
use crate::supervisor::STOP_POLL_INTERVAL;
use crate::switchover::{attempt_switch, preview_switch};
use crate::wal_setup::enables_archiver;
use crate::{idleness, initialize, trial_server};

const PENDING_COMMIT_TIMEOUT: Duration = Duration::from_secs(2);
const STANDBY_WAIT_TIMEOUT: Duration = Duration::from_millis(500);

async fn get_archiver_state(agent: &Agent, branch: BranchId) -> Result<ArchiverState> {
    let server = &agent.get_primary(branch).await?.server;
    if server.wal_service.has_archiver() {
        return Ok(ArchiverState::Running);
    }
    let database = agent.cluster.context.metadata.get_required::<DatabaseRecord>(&branch.get_database()).await?;
    let auto_configuration = read_configuration_file(&server.directory, AUTO_CONFIGURATION_PATH)?;
    let is_enabled = enables_archiver(&database.settings, &auto_configuration);
    Ok(if is_enabled { ArchiverState::NeedsSwap } else { ArchiverState::Disabled })
}

async fn fence_writes(server: &Server, route_version: u64, open_transaction_timeout: Duration) -> Result<()> {
    server.shared.set_write_fence(route_version, WriteFence::NewTransactions)?;
    // A subscription's worker that survives a failure here exits at its next commit, which the fence refuses.
    let admin = server.admin.clone();
    tokio::spawn(async move { stop_workers(&admin).await.ok() });
    // The fence is what guarantees safety, so a failure to wait only makes it earlier.
    timeout(open_transaction_timeout, server.admin.wait_for_open_transactions()).await.ok();
    server.shared.set_write_fence(route_version, WriteFence::AllTransactions)?;
    tokio::select! {
        () = server.wait_for_pending_commits() => Ok(()),
        _ = timeout(PENDING_COMMIT_TIMEOUT, end_standby_waits(server)) => {
            Err(Error::unavailable(format!("the log did not finish a commit in {PENDING_COMMIT_TIMEOUT:?}")))
        }
    }
}

/// A user's synchronous standby may never answer, and the move must see each commit. A cancellation would acknowledge
/// the commit without that standby, so the connection ends instead.
async fn end_standby_waits(server: &Server) -> Infallible {
    // A pipelined commit has the same wait event, and then the setting has the shim's value.
    const STATEMENT: &str = "SELECT pg_terminate_backend(pid) FROM pg_stat_get_activity(NULL) \
        WHERE wait_event = 'SyncRep' AND current_setting('synchronous_standby_names') <> 'branchline_log_servers'";
    loop {
        tokio::time::sleep(STANDBY_WAIT_TIMEOUT).await;
        if let Err(error) = server.admin.run_task(STATEMENT).await {
            tracing::warn!(%error, "the commits that wait for a synchronous standby were not ended");
        }
    }
}

pub fn build_routes(agent: &Arc<Agent>) -> Router {
    RpcRouter::new(agent.clone())
        .isolate_panics()
        .add_handler(
            |agent, request: GetSavedCommit| async move { agent.cluster.log.load_saved_commit(&request).await },
        )
        .add_handler(|agent, request: GetWriterCommit| async move { Ok(agent.cluster.log.get_writer_commit(&request)) })
        .add_handler(|agent, InitializeBranch { branch }| async move {
            initialize::initialize_branch(
                &agent.cluster,
                &agent.servers.directories,
                &agent.servers.installations.default,
                branch,
            )
            .await
        })
        .add_handler(|agent, ValidateSettings { settings, wal_segment_bytes }| async move {
            let servers = &agent.servers;
            trial_server::validate_settings(
                &servers.directories,
                &servers.installations.default,
                &settings,
                wal_segment_bytes,
            )
            .await
        })
        .add_handler(|agent, ReadStatementStatistics { branch, offset }| async move {
            let server = &agent.get_primary(branch).await?.server;
            crate::statement_statistics::read_chunk(&server.admin, &server.directory, offset).await
        })
        .add_handler(|agent, WriteTimeBarrier { branch, time }| async move {
            agent.get_primary(branch).await?.write_time_barrier(time).await
        })
        .add_handler(|agent, call| async move { Ok(agent.storage_probes.find_storage_fault(call).await) })
        .add_handler(|_, call| async move { Ok(crate::archiving::has_archive_attempt(call)) })
        .add_handler(|agent, call| async move { Ok(agent.servers.server_logs.read_lines(call)) })
        .add_handler(|agent, ListRoleMemberships { branch, role }| async move {
            agent.get_unreleased_primary(branch).await?.server.admin.list_role_memberships(&role).await
        })
        .add_handler(|agent, GetRoleVerifier { branch, role }| async move {
            let server = &agent.get_unreleased_primary(branch).await?.server;
            if role == BRANCH_OWNER_ROLE {
                revoke_stale_login(&agent.cluster.records, branch, server, false).await?;
            }
            let database = agent.cluster.records.databases.get_record(&branch.get_database());
            if database.is_some_and(|database| database.superuser == role) {
                apply_password_rotation(&agent.cluster.records, branch, &server.admin).await?;
            }
            server.admin.get_role_verifier(&role).await
        })
        .add_handler(|agent, GetBranchVerifier { branch, role }| async move {
            let (records, server) = (&agent.cluster.records, &agent.get_unreleased_primary(branch).await?.server);
            match records.databases.get_record(&branch.get_database()) {
                _ if server.shared.get_routing()?.has_had_writes() => Ok(None),
                Some(database) if database.superuser == role => check_branch_password(records, branch, server).await,
                _ => Ok(None),
            }
        })
        .add_handler(|agent, RevokeStaleLogin { branch }| async move {
            revoke_stale_login(&agent.cluster.records, branch, &agent.get_primary(branch).await?.server, true).await
        })
        .add_handler(|agent, call: CreateOwnerRole| async move {
            create_owner_role(&agent.cluster.records, &agent.get_primary(call.branch).await?.server, call).await
        })
        .add_handler(|agent, call: SetRoleLogin| async move {
            set_role_login(&agent.cluster.records, &agent.get_primary(call.branch).await?.server, call).await
        })
        .add_handler(|agent, CompareSchemas { base, branch, database }| async move {
            let (base, branch) = tokio::try_join!(agent.get_primary(base), agent.get_primary(branch))?;
            crate::schema_diff::compare_schemas([&base.server.admin, &branch.server.admin], database.as_deref()).await
        })
        .add_handler(|agent, FenceRoute { branch, endpoint, min_version }| async move {
            agent.get_primary(branch).await?.server.shared.set_min_route_version(&endpoint, min_version)
        })
        .add_handler(|agent, FenceWrites { branch, route_version, timeout }| async move {
            fence_writes(&agent.get_primary(branch).await?.server, route_version, timeout).await
        })
        .add_handler(|agent, SetScheduledJobs { branch, jobs }| async move {
            crate::scheduled_jobs::confirm_scheduled_jobs(&agent.get_primary(branch).await?.server, jobs).await
        })
        .add_handler(|agent, AllowWrites { branch, route_version }| async move {
            let shared = &agent.get_primary(branch).await?.server.shared;
            shared.mark_writes_received().and_then(|()| shared.set_write_fence(route_version, WriteFence::None))
        })
        .add_handler(|agent, CheckArchiveTimeline { branch }| async move {
            agent.get_primary(branch).await?.server.wal_service.get_archive_queue().check_timeline().await
        })
        .add_handler(|agent, GetArchiverState { branch }| async move { get_archiver_state(&agent, branch).await })
        .add_handler(|agent, ListTablesInRanges { branch, key_ranges }| async move {
            crate::table_names::list_tables_in_ranges(&agent.get_primary(branch).await?.server.admin, &key_ranges).await
        })
        .add_handler(|agent, ListDisabledSubscriptions { branch }| async move {
            list_disabled_subscriptions(&agent.get_primary(branch).await?.server.admin).await
        })
        .add_handler(|agent, Conditional { revisions, call: DisableSubscriptions { branch } }| async move {
            run_conditional_change(&agent, branch, &revisions, async |server| disable_subscriptions(server).await).await
        })
        .add_handler(|agent, WaitForConditionalCalls { branch }| async move {
            run_conditional_change(&agent, branch, &[], async |_| Ok(())).await
        })
        .add_handler(|agent, StopCompute { compute }| async move {
            let Ok(compute) = agent.find_compute(compute) else { return Ok(StopProgress::Stopped) };
            compute.set_assignment(Assignment::Superseded);
            Ok(match timeout(STOP_POLL_INTERVAL, compute.wait_until_stopped()).await {
                Ok(()) => StopProgress::Stopped,
                Err(_) if compute.get_role() == Role::Stopped => StopProgress::ShuttingDown,
                Err(_) => StopProgress::Releasing,
            })
        })
        .add_handler(|agent, StopComputeCleanly { compute }| async move {
            let Ok(compute) = agent.find_compute(compute) else { return Ok(CleanStopProgress::Stopped) };
            compute.set_assignment(Assignment::Stopped);
            Ok(match timeout(STOP_POLL_INTERVAL, compute.wait_until_stopped()).await {
                Ok(()) => CleanStopProgress::Stopped,
                Err(_) if compute.has_ended_sessions.load(Ordering::Relaxed) => CleanStopProgress::SavingState,
                Err(_) => CleanStopProgress::EndingSessions,
            })
        })
        .add_handler(|agent, call: StopIdleCompute| async move {
            let primary = agent.find_compute(call.compute)?.get_primary()?;
            idleness::stop_idle_server(&agent.cluster.context.metadata, &primary.server, &call).await
        })
        .add_handler(|agent, CheckInstallation { directory }| async move {
            agent.servers.installations.open_installation(&directory).await.map(drop)
        })
        .add_handler(|agent, ListRequirements { branch }| async move {
            let server = &agent.get_primary(branch).await?.server;
            server.requirements.list_requirements(server).await
        })
        .add_handler(|agent, ProbeDependencies { directory, dependencies }| async move {
            // An unsupported build could not start the probe's server, and gets its own refusal.
            if let Some(directory) = &directory {
                agent.servers.installations.open_installation(directory).await?;
            }
            agent.servers.dependency_prober.probe_host(&agent.servers, directory.as_deref(), &dependencies).await
        })
        .add_handler(|agent, PresumeRequirements { directory, reason }| async move {
            agent.servers.dependency_prober.presume_requirements(&agent.servers, directory.as_deref(), &reason).await
        })
        .add_handler(|agent, ProbePrimary { compute }| async move {
            // The agent may not have seen a new assignment yet.
            let Ok(compute) = agent.find_compute(compute) else { return Ok(PrimaryState::Starting) };
            Ok(compute.probe_state().await)
        })
        .add_handler(|agent, call| async move { agent.servers.unlogged_stagings.stage_pages(call).await })
        .add_handler(|agent, PublishServerState { compute }| async move {
            let compute = agent.find_compute(compute)?;
            compute.get_primary()?.publish_state(&agent.cluster.context, &agent.servers.metrics, compute.branch).await
        })
        .add_handler(|agent, call: AttemptSwitch| async move {
            let compute = agent.find_compute(call.compute)?;
            attempt_switch(&agent.cluster, &compute, call).await
        })
        .add_handler(|agent, call: PreviewSwitch| async move {
            let compute = agent.find_compute(call.compute)?;
            preview_switch(&agent.cluster.context.rpc, &compute, &call).await
        })
        .add_handler(|agent, GetStandbyStatus { compute, head_lsn }| async move {
            agent.find_compute(compute)?.call_standby(|reply| StandbyRequest::GetStatus(head_lsn, reply)).await
        })
        .add_handler(|agent, GetReplicaStatus { compute }| async move {
            agent.find_compute(compute)?.replica_probe.measure_status().await
        })
        .add_handler(|_, MeasureCpuUtilization| crate::cpu_utilization::measure_cpu_utilization())
        .add_handler(|agent, GetCommittedLsn { branch }| async move {
            let primary = agent.get_primary(branch).await?;
            primary.server.shared.wait_for_lease(Duration::ZERO, || false).map_err(Error::unavailable)?;
            Ok(primary.writer.get_committed_position().lsn)
        })
        .add_handler(|agent, FillWalPage { branch }| async move {
            agent.get_primary(branch).await?.server.admin.run_task(FILL_WAL_PAGE_SQL).await
        })
        .add_handler(|agent, GrantCatalogLease { compute, catalog_version }| async move {
            agent.find_compute(compute)?.get_primary()?.server.shared.grant_catalog_lease(catalog_version)
        })
        .add_handler(|agent, GetSwitchReport { branch }| async move {
            Ok(agent.get_primary(branch).await?.switch_report.clone())
        })
        .add_handler(|agent, call: PromoteStandby| async move {
            agent.find_compute(call.compute)?.call_standby(|reply| StandbyRequest::Promote(call.into(), reply)).await
        })
        .into_routes(&agent.cluster.context.cluster_secret)
        .merge(crate::endpoint_state::build_routes(agent))
        .merge(crate::jobs::build_routes(agent))
}
