//! Pauses and resumes the scheduled jobs of a branch.

use std::time::Duration;

use branchline_gateway::WRITES_ENDPOINT;
use branchline_metadata::Transaction;
use branchline_metadata::records::{BranchRecord, DatabaseRecord};
use branchline_rpc::calls::agent::SetScheduledJobs;
use branchline_types::{BranchId, Error, Result, ResultExt};

use crate::controller::{Controller, retry_until_timeout};
use crate::names::wait_for_settled_writes;
use crate::request::RequestId;
use crate::route_fence::AGENT_TIMEOUT;
use crate::tokens::Caller;
use crate::{computes, names};

/// Long enough for a start or a failover.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns once the branch's server, if it has one, has applied the change.
pub async fn set_scheduled_jobs(
    controller: &Controller,
    request: &RequestId,
    caller: &Caller,
    database: &DatabaseRecord,
    name: &str,
    is_enabled: bool,
) -> Result<BranchId> {
    let build_transaction = || async {
        let writes = wait_for_settled_writes(controller, database).await?;
        let mut branch = names::find_branch(controller, database, name).await?;
        caller.check_owner(&branch)?;
        if is_enabled && writes.read_only_branches.contains(&branch.id) {
            return Err(Error::refused(format!(
                "branch {}/{} cannot run scheduled jobs: it is read-only, because {WRITES_ENDPOINT} has left it",
                database.name, branch.name
            )));
        }
        branch.value.scheduled_jobs.set_enabled(is_enabled);
        let transaction = Transaction::new().require_unchanged(&writes).require_unchanged(&branch);
        Ok((transaction.put_record(&branch.value), branch.id))
    };
    let branch = request.commit_once(controller, "scheduled-jobs", build_transaction).await?;
    let result = update_server(controller, branch).await.add_context(|| "the server has not confirmed the change");
    result.map(|()| branch).map_err(|error| error.report_change("recorded the state of the scheduled jobs"))
}

/// Sends the recorded state to the branch's server. A server that starts later reads the record.
pub async fn update_server(controller: &Controller, branch: BranchId) -> Result<()> {
    let jobs = controller.metadata.get_required::<BranchRecord>(&branch).await?.scheduled_jobs;
    let call = SetScheduledJobs { branch, jobs };
    let send_request = || computes::call_agent(controller, branch, &call, AGENT_TIMEOUT);
    retry_until_timeout(CONFIRMATION_TIMEOUT, send_request).await.map(drop)
}

/// Adds the pause of `branch`'s jobs to `transaction`, which moves `writes` away from it.
pub async fn add_pause(controller: &Controller, transaction: Transaction, branch: BranchId) -> Result<Transaction> {
    let mut record = controller.metadata.get_required::<BranchRecord>(&branch).await?;
    record.value.scheduled_jobs.set_enabled(false);
    Ok(transaction.require_unchanged(&record).put_record(&record.value))
}
