//! Applies the switch of a branch's scheduled jobs to its server, and ends the processes whose admission a pause has revoked.

use std::time::{Duration, Instant};

use branchline_compute_shared::JobAdmission;
use branchline_metadata::TableCache;
use branchline_metadata::records::BranchRecord;
use branchline_types::{BranchId, Error, Result, ScheduledJobs};
use rustix::process::{Pid, test_kill_process};

use crate::server::Server;

const TERMINATION_INTERVAL: Duration = Duration::from_millis(50);
/// It is shorter than the timeout of the controller's call.
const RELAYED_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Covers a move of `writes`, and a controller that fails before it has sent `SetScheduledJobs`.
pub async fn follow_scheduled_jobs(branches: &TableCache<BranchRecord>, branch: BranchId, server: &Server) -> Error {
    let mut applied = None;
    loop {
        let find_change = move |cache: &TableCache<BranchRecord>| {
            Some(cache.get_record(&branch)?.scheduled_jobs).filter(|&jobs| Some(jobs) != applied)
        };
        let termination = async {
            while terminate_revoked_jobs(server).await {}
            std::future::pending().await
        };
        let jobs = tokio::select! {
            jobs = branches.wait_for_prefix(&branch, find_change) => jobs,
            jobs = termination => jobs,
        };
        if let Err(error) = server.shared.set_scheduled_jobs(jobs) {
            return error;
        }
        applied = Some(jobs);
    }
}

/// Serves `SetScheduledJobs`. A committing process cannot exit without the lease, whose loss ends the wait.
pub async fn confirm_scheduled_jobs(server: &Server, jobs: ScheduledJobs) -> Result<()> {
    server.shared.set_scheduled_jobs(jobs)?;
    loop {
        server.shared.confirm_route_change()?;
        if jobs.is_enabled {
            return Ok(());
        }
        if !terminate_revoked_jobs(server).await {
            wait_for_relayed_requests(server).await;
            return Ok(());
        }
    }
}

/// A request that waits for another connection ends if its client has left with the pause. Any other is no job's, and continues.
async fn wait_for_relayed_requests(server: &Server) {
    let is_relayed = |admission: &JobAdmission| admission.session_pid == admission.pid;
    let deadline = Instant::now() + RELAYED_REQUEST_TIMEOUT;
    while server.shared.list_revoked_job_admissions().iter().any(is_relayed) && Instant::now() < deadline {
        tokio::time::sleep(TERMINATION_INTERVAL).await;
    }
    // The disconnection must also pass the gateway to the other backend.
    tokio::time::sleep(TERMINATION_INTERVAL).await;
}

/// Returns false if there is no such process. Otherwise it signals them, and gives them time to exit.
async fn terminate_revoked_jobs(server: &Server) -> bool {
    let is_running = |pid: i32| Pid::from_raw(pid.max(0)).is_some_and(|pid| test_kill_process(pid).is_ok());
    let mut admissions = server.shared.list_revoked_job_admissions();
    admissions.retain(|admission| !is_running(admission.session_pid));
    if admissions.is_empty() {
        return false;
    }
    // The server wrote these IDs, and PostgreSQL signals only its own processes.
    let pids = Vec::from_iter(admissions.iter().map(|admission| admission.pid));
    if let Err(error) = server.admin.terminate_backends(&pids).await {
        tracing::warn!(%error, ?pids, "the processes of paused jobs were not signaled");
    }
    tokio::time::sleep(TERMINATION_INTERVAL).await;
    true
}
