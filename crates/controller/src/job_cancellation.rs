//! Cancels a job. It counts as canceled only once its agent has stopped it, so that it commits nothing afterwards.

use std::time::Duration;

use branchline_jobs::CancelJob;
use branchline_metadata::Transaction;
use branchline_metadata::records::{ComputeRecord, ComputeState, DatabaseRecord, LogRecord};
use branchline_types::{Error, ErrorKind, Result};

use crate::controller::Controller;
use crate::jobs::{delete_snapshots, find_job_branch};
use crate::operation_records::OperationRecord;
use crate::operation_records::get_job_id;
use crate::request::RequestId;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// What the job has committed stays.
pub async fn cancel_job(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    job: &str,
) -> Result<()> {
    let build_absence_error = || Error::not_found(format!("{} has no running job {job}", database.name));
    let select_operation = || async {
        let records = controller.metadata.list_known_records::<OperationRecord>(&database.id).await?;
        let mut jobs =
            records.iter().filter(|record| record.outcome.is_none() && record.operation.get_job_target().is_some());
        let record = jobs.find(|record| get_job_id(&record.request_id) == job).ok_or_else(build_absence_error)?;
        Ok((Transaction::new(), record.request_id.clone()))
    };
    let key = (database.id, request.commit_once(controller, "select", select_operation).await?);
    while let Some(record) = controller.metadata.get_record::<OperationRecord>(&key).await? {
        if let Some(Ok(_)) = record.outcome {
            return Err(build_absence_error().add_context("the job has completed"));
        }
        let transaction = stop_job(controller, database, &record).await?;
        // After its agent's reply, the supervisor can record the cancellation first.
        if record.has_final_outcome() {
            break;
        }
        let outcome = Some(Err(Error::internal(format!("job {job} was canceled"))));
        let canceled = OperationRecord { outcome, changed_at: controller.clock.get_time(), ..record.value.clone() };
        let transaction = transaction.require_unchanged(&record).put_record(&canceled);
        if request.commit_transaction(controller, transaction).await?.is_some() {
            break;
        }
    }
    delete_snapshots(controller, request, database, job).await
}

/// Returns the condition under which no other agent can have started the job since.
async fn stop_job(controller: &Controller, database: &DatabaseRecord, record: &OperationRecord) -> Result<Transaction> {
    // A masking changes only its copy, and its publication requires the operation's record.
    if record.operation.get_template().is_some() {
        return Ok(Transaction::new());
    }
    let branch = match find_job_branch(controller, database, record).await {
        Err(error) if error.kind == ErrorKind::NotFound => return Ok(Transaction::new()),
        result => result?.id,
    };
    let compute = controller.metadata.get_record::<ComputeRecord>(&branch).await?;
    let log = controller.metadata.get_required::<LogRecord>(&branch).await?;
    let primary = compute.as_ref().map(|compute| compute.get_primary());
    // A running primary has taken over the log. The epoch's `writer` does not tell, because a handover keeps it.
    let status = primary.and_then(|primary| controller.compute_statuses.get_record(&(branch, primary.id)));
    let is_running = status.is_some_and(|status| matches!(status.state, ComputeState::Running { .. }));
    if log.get_open_epoch().is_some() && !is_running {
        return Err(Error::unavailable(
            "the job is not canceled, because its branch's server is still starting or stopping",
        ));
    }
    if let Some(primary) = primary {
        let call = CancelJob { job: get_job_id(&record.request_id) };
        let result = controller.call_node(&primary.node, &call, CALL_TIMEOUT).await;
        result.map_err(|error| error.add_context("the job's agent did not confirm the cancellation"))?;
    }
    Ok(Transaction::new().require_current(&branch, compute.as_ref()))
}
