//! Background observation of a running primary.

use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use branchline_compute_shared::DiskReserve;
use branchline_metadata::TableCache;
use branchline_metadata::records::{ComputeState, DatabaseRecord};
use branchline_types::{BranchId, Error, Timestamp};

use crate::cluster_client::ClusterClient;
use crate::hung_processes::{run_unless_hung, wait_for_hung_process};
use crate::idleness::{IDLE_POLLS_PER_PROBE, report_idleness};
use crate::metrics::Metrics;
use crate::poll_timer::wait_for_next_poll;
use crate::primary::Primary;
use crate::server::Server;
use crate::status::StatusPublisher;
use crate::{backpressure, duties, owner_role};

const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const SETTINGS_RETRY_DELAY: Duration = Duration::from_secs(1);
const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(500);
const LEASE_LOSS_TIMEOUT: Duration = Duration::from_secs(2);
/// A postmaster only forks, so slow storage does not delay it.
const HANG_TIMEOUT: Duration = Duration::from_secs(10);

/// Publishes the server's state and hot sets, and applies setting changes. It returns when the server fails.
pub async fn monitor_primary(
    cluster: &ClusterClient,
    metrics: &Metrics,
    branch: BranchId,
    primary: &Primary,
    status: &StatusPublisher,
) -> Error {
    let ClusterClient { context, records, .. } = cluster;
    let hot_set_publisher = primary.build_hot_set_publisher(context, metrics, branch);
    let server = &primary.server;
    let run_tasks = async {
        tokio::join!(
            report_state(server, status),
            report_idleness(server, status),
            server.wal_service.get_archive_queue().report_outdated_timeline(status),
            truncate_notification_queue(server),
            follow_settings(&records.databases, branch, server),
            crate::dependencies::publish_requirements(records, branch, server),
            crate::branch_password::run_first_check(records, branch, server),
            crate::branch_password::end_sessions_after_move(server),
            owner_role::follow_token(records, branch, server),
            crate::storage_limit::follow_storage_limit(records, branch, server),
            backpressure::regulate_writer(cluster, metrics, branch, &primary.writer, status),
            hot_set_publisher.publish_hot_sets(status),
        );
        std::future::pending().await
    };
    tokio::select! {
        error = primary.wait_for_failure() => error,
        error = wait_for_hang(server, status) => error,
        error = crate::failed_disk::wait_for_failed_disk(cluster, server) => error,
        error = server.postmaster.wait_for_stop_signal() => error,
        error = duties::follow_access_rules(&records.databases, branch, &server.shared) => error,
        error = crate::scheduled_jobs::follow_scheduled_jobs(&records.branches, branch, server) => error,
        error = duties::follow_endpoints(&records.endpoints, branch, &server.shared) => error,
        error = wait_for_hung_process(primary, &context.health, status) => error,
        error = run_tasks => error,
    }
}

/// PostgreSQL truncates the queue only after it has grown, which the disk's reserve can prevent.
async fn truncate_notification_queue(server: &Server) {
    loop {
        wait_for_next_poll(PROBE_INTERVAL, server.postmaster.get_pid()).await;
        let has_space = |directory: std::fs::File| DiskReserve::Whole.has_space(directory.as_fd(), 0) != Ok(false);
        if !server.directory.open_socket_directory().is_ok_and(has_space)
            && let Err(error) = server.admin.execute_statements("SELECT pg_notification_queue_usage()").await
        {
            tracing::debug!(%error, "the notification queue was not truncated");
        }
    }
}

async fn report_state(server: &Server, status: &StatusPublisher) {
    let started_at = Timestamp::now();
    let missing_settings =
        crate::ignored_settings::list_missing_settings(server).unwrap_or_else(|_| server.ignored_settings.clone());
    let build_state = || ComputeState::Running {
        address: server.address.clone(),
        pid: server.postmaster.get_pid(),
        is_warm: server.warmer.get_progress().is_complete,
        started_at,
        postgres_version: server.admin.get_server_version(),
        ignored_settings: server.ignored_settings.clone(),
        missing_settings: missing_settings.clone(),
        emptied_unlogged_relation_count: server.emptied_relation_count.get().copied().unwrap_or(0),
    };
    let mut last_lease_time = Instant::now();
    loop {
        if server.shared.wait_for_lease(Duration::ZERO, || false).is_ok() {
            last_lease_time = Instant::now();
        }
        // The server keeps running, in case the log servers return before a controller moves it to another host.
        let state =
            if last_lease_time.elapsed() > LEASE_LOSS_TIMEOUT { ComputeState::WithoutLease } else { build_state() };
        let is_warming = matches!(state, ComputeState::Running { is_warm: false, .. });
        status.set_state(state);
        tokio::select! {
            () = server.warmer.wait_until_complete(), if is_warming => {}
            () = wait_for_next_poll(LEASE_POLL_INTERVAL, server.postmaster.get_pid()) => {}
        }
    }
}

pub async fn wait_for_hang(server: &Server, status: &StatusPublisher) -> Error {
    loop {
        for _ in 0..IDLE_POLLS_PER_PROBE {
            wait_for_next_poll(PROBE_INTERVAL, server.postmaster.get_pid()).await;
            if !status.is_idle() {
                break;
            }
        }
        if run_unless_hung(server.postmaster.get_pid(), HANG_TIMEOUT, server.admin.probe_postmaster()).await.is_none() {
            return Error::unavailable(format!("the postmaster did not answer a connection in {HANG_TIMEOUT:?}"));
        }
    }
}

/// A setting that needs a restart takes effect at the next start or swap.
pub async fn follow_settings(databases: &TableCache<DatabaseRecord>, branch: BranchId, server: &Server) {
    loop {
        let get_changed = |record: &DatabaseRecord| {
            (record.settings != *server.reloaded_settings.lock()).then(|| record.settings.clone())
        };
        let settings = databases
            .wait_for_prefix(&branch.get_database(), |cache| get_changed(&*cache.get_record(&branch.get_database())?))
            .await;
        if let Err(error) = server.reload_settings(&settings) {
            tracing::warn!(%error, "the database's new settings are not applied yet");
            tokio::time::sleep(SETTINGS_RETRY_DELAY).await;
        }
    }
}
