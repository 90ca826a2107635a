//! Finds the old server's processes that matter to a switch, and that no gateway reports.

use std::time::Duration;

use branchline_compute_shared::{ProcessClass, SharedServer};
use branchline_rpc::calls::gateway::{ConnectionReport, SwapReport};
use branchline_rpc::calls::swap_timeouts::CALL_TIMEOUT;
use branchline_types::{CatalogText, Error, NodeName, Result};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::timeout;
use tokio_postgres::Client;

use crate::admin::{FIRST_NORMAL_OID, query_json};
use crate::processes::{list_child_pids, read_process_file};
use crate::server::Server;

const LOCKER_REASON: &str = "it has locked a system catalog";

/// `condition` selects rows of `pg_stat_get_activity`. Planning a query of a table would need a lock on `pg_statistic`.
async fn list_processes(session: &Client, condition: &str, reason: &str) -> Result<Vec<ConnectionReport>> {
    let query = format!(
        "SELECT to_json(ARRAY(SELECT json_build_array(pid, backend_type IS NOT DISTINCT FROM 'walsender', ARRAY[
            coalesce(host(client_addr), nullif(backend_type, 'client backend'), 'local connection'),
            coalesce(pg_get_userbyid(usesysid)::text, ''), coalesce(application_name, '')])
        FROM pg_stat_get_activity(NULL) WHERE {condition}))"
    );
    let rows: Vec<(i32, bool, [CatalogText; 3])> = query_json(session, &query).await?;
    let reports = rows.into_iter().map(|(backend_pid, is_replication, texts)| {
        let [client_address, role, application_name] = texts.map(|text| text.to_string());
        ConnectionReport { client_address, role, application_name, backend_pid, is_replication, reason: reason.into() }
    });
    Ok(reports.collect())
}

pub struct Processes<'a> {
    pub session: &'a Client,
    pub shared: &'a SharedServer,
}

impl Processes<'_> {
    async fn list_class(
        &self,
        class: ProcessClass,
        condition: &str,
        reason: &str,
        duration: Duration,
    ) -> Result<Vec<ConnectionReport>> {
        let listing = timeout(duration, list_processes(self.session, condition, reason)).await;
        let mut reports =
            listing.map_err(|_| Error::unavailable("the old server did not list its processes in time"))??;
        reports.retain(|report| self.shared.has_process_class(report.backend_pid as u32, class));
        Ok(reports)
    }

    pub async fn list_direct_connections(&self, duration: Duration) -> Result<Vec<ConnectionReport>> {
        let condition = "client_addr IS NOT NULL AND leader_pid IS NULL";
        self.list_class(ProcessClass::DirectClient, condition, "it bypasses the gateways", duration).await
    }

    /// Returns the running jobs, or else those that wait at the closed gate.
    pub async fn list_jobs(&self, reason: &str) -> Result<Vec<ConnectionReport>> {
        self.list_class(ProcessClass::Job, "true", reason, CALL_TIMEOUT / 4).await
    }

    /// Call it in the pause, in which the other gateways have no open write transaction apart from those in `report`.
    pub async fn list_unreported_writers(
        &self,
        report: &SwapReport,
        unreachable_gateways: &[NodeName],
    ) -> Result<Vec<ConnectionReport>> {
        if unreachable_gateways.is_empty() {
            return Ok(Vec::new());
        }
        let names = Vec::from_iter(unreachable_gateways.iter().map(NodeName::to_string)).join(" or ");
        let reason = format!("it has an open write transaction through {names}, which is unreachable");
        let condition = "backend_xid IS NOT NULL AND client_addr IS NOT NULL";
        let mut writers = self.list_class(ProcessClass::Gateway, condition, &reason, CALL_TIMEOUT / 4).await?;
        let is_reported = |pid| report.blockers.iter().chain(&report.unmovable).any(|known| known.backend_pid == pid);
        writers.retain(|writer| !is_reported(writer.backend_pid));
        Ok(writers)
    }
}

/// Returns the holders of the locks that can block every login to their database, here and on a replacement.
pub async fn list_catalog_lockers(server: &Server, should_terminate: bool) -> Vec<ConnectionReport> {
    let admin = &server.admin;
    let listing = async {
        let session = match admin.open_unfenced_session_in("template1").await? {
            Some(session) => session,
            None => admin.open_session().await?,
        };
        let condition = format!(
            "pid = ANY (ARRAY(SELECT pid FROM pg_lock_status() WHERE locktype = 'relation' \
            AND relation < {FIRST_NORMAL_OID} AND mode = 'AccessExclusiveLock' AND granted))"
        );
        let action = if should_terminate { "pg_terminate_backend(pid)" } else { "true" };
        list_processes(&session, &format!("CASE WHEN {condition} THEN {action} END"), LOCKER_REASON).await
    };
    match timeout(CALL_TIMEOUT, listing).await {
        Ok(Ok(lockers)) => lockers,
        _ => list_lockers_without_login(server, should_terminate).await,
    }
}

/// A lock on a shared catalog blocks every login, so the process titles must stand in for `pg_stat_activity`.
async fn list_lockers_without_login(server: &Server, should_terminate: bool) -> Vec<ConnectionReport> {
    let Ok(Ok(locker_pids)) = timeout(CALL_TIMEOUT, server.admin.list_catalog_locker_pids()).await else {
        return Vec::new();
    };
    let mut reports = Vec::new();
    // The server must not make the agent signal any other process.
    for pid in list_child_pids(server.postmaster.get_pid()).into_iter().filter(|pid| locker_pids.contains(pid)) {
        let client_address = read_process_file(pid, "cmdline").trim_end_matches(['\0', ' ']).to_owned();
        let backend_pid = pid.cast_signed();
        if let Some(pid) = Pid::from_raw(backend_pid).filter(|_| should_terminate) {
            kill_process(pid, Signal::TERM).ok();
        }
        reports.push(ConnectionReport {
            client_address,
            backend_pid,
            reason: LOCKER_REASON.into(),
            ..Default::default()
        });
    }
    reports
}
