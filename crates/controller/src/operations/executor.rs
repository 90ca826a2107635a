//! The leader's side of operations.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::DatabaseRecord;
use branchline_metadata::{Record, TableCache, Transaction, Versioned};
use branchline_rpc::isolate_panic;
use branchline_types::{Error, ErrorKind, Result};
use serde::Serialize;
use tokio_util::task::AbortOnDropHandle;

use super::OUTCOME_STEP;
use crate::controller::{Controller, RETRY_DELAY};
use crate::endpoint_definitions::{create_endpoint, delete_endpoint, update_endpoint};
use crate::operation_records::{Operation, OperationRecord, Outcome, list_runnable};
use crate::request::RequestId;
use crate::{endpoints, jobs, restore, reversals, swap, table_restores, templates};

/// An older operation neither starts nor resumes, so that production does not move long after its command has failed.
/// A command that still waits submits it again. A job can run for hours, so it always resumes.
const START_TIMEOUT: Duration = Duration::from_secs(300);
/// Every controller caches the operations, so a final outcome then moves to a `RequestRecord`.
const OUTCOME_LIFETIME: Duration = Duration::from_secs(60);
/// Lets a deposed leader notice its successor before it claims an operation again.
const CLAIM_DELAY: Duration = Duration::from_secs(1);

/// Dropping the future interrupts the operations, and the next leader resumes them.
pub async fn execute_operations(controller: &Arc<Controller>) -> Infallible {
    let mut tasks = BTreeMap::new();
    let start_operations = |operations: &TableCache<OperationRecord>| {
        let mut previous_tasks = std::mem::take(&mut tasks);
        for record in list_runnable(operations.list_records(&())) {
            let key = (record.revision, record.request_id.clone());
            let start_task = || AbortOnDropHandle::new(tokio::spawn(complete_operation(controller.clone(), record)));
            let task = previous_tasks.remove(&key).unwrap_or_else(start_task);
            tasks.insert(key, task);
        }
        None
    };
    controller.operations.wait_until(start_operations).await
}

async fn complete_operation(controller: Arc<Controller>, record: Arc<Versioned<OperationRecord>>) {
    loop {
        match RequestId::claim_operation(&controller, record.clone()).await {
            Ok(Some(request)) => {
                let outcome = isolate_panic(Box::pin(execute_with_changes(&controller, &request, &record))).await;
                record_outcome(&controller, &request, &record, outcome).await;
                tokio::time::sleep(CLAIM_DELAY).await;
            }
            Ok(None) => return,
            Err(error) => {
                tracing::debug!(%error, request = record.request_id, "cannot claim an operation");
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }
}

/// Does nothing if another leader has claimed the operation.
async fn record_outcome(controller: &Controller, request: &RequestId, record: &OperationRecord, outcome: Outcome) {
    let finished =
        OperationRecord { outcome: Some(outcome), changed_at: controller.clock.get_time(), ..record.clone() };
    let mut transaction = Transaction::new().put_record(&finished);
    while let Err(error) = request.commit_transaction(controller, transaction.clone()).await
        && error.kind != ErrorKind::Fenced
    {
        tracing::debug!(%error, request = record.request_id, "cannot record an operation's outcome");
        if !error.is_retryable() {
            // The record must not block its successors.
            transaction = Transaction::new().delete_record::<OperationRecord>(&record.get_key());
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// No error claims that nothing has changed if an earlier execution can have committed rows.
async fn execute_with_changes(controller: &Controller, request: &RequestId, record: &OperationRecord) -> Outcome {
    let is_restarted = record.operation.commits_rows() && jobs::has_started(controller, request).await?;
    let outcome = Box::pin(execute_operation(controller, request, record)).await;
    outcome.map_err(|error| if is_restarted { jobs::report_restart(error) } else { error })
}

async fn execute_operation(controller: &Controller, request: &RequestId, record: &OperationRecord) -> Outcome {
    if record.operation.get_job_target().is_none() && record.changed_at + START_TIMEOUT < controller.clock.get_time() {
        return Err(Error::unavailable(format!("the operation could not start or resume within {START_TIMEOUT:?}")));
    }
    let load_database = async {
        let database = controller.metadata.get_record::<DatabaseRecord>(&record.database).await?;
        let database = database.filter(|database| database.deleted_at.is_none());
        database.ok_or_else(|| Error::not_found("the database was deleted meanwhile"))
    };
    match &record.operation {
        Operation::Restore { source, options, is_admin } => {
            let database = load_database.await?;
            encode_result(restore::restore_branch(controller, request, &database, source, options, *is_admin).await)
        }
        Operation::SetEndpoint { endpoint, options } => {
            let database = load_database.await?;
            encode_result(endpoints::set_endpoint(controller, request, &database, endpoint, options).await)
        }
        Operation::CreateEndpoint { options } => {
            let database = load_database.await?;
            encode_result(Box::pin(create_endpoint(controller, request, &database, options)).await)
        }
        Operation::UpdateEndpoint { endpoint, changes } => {
            let database = load_database.await?;
            encode_result(update_endpoint(controller, request, &database, endpoint, changes).await)
        }
        Operation::DeleteEndpoint { endpoint } => {
            let database = load_database.await?;
            encode_result(Box::pin(delete_endpoint(controller, request, &database, endpoint)).await)
        }
        Operation::Diff { branch, options } => {
            let database = load_database.await?;
            encode_result(Box::pin(reversals::diff_transactions(controller, request, &database, branch, options)).await)
        }
        Operation::RestoreTable { branch, options } => {
            let database = load_database.await?;
            encode_result(
                Box::pin(table_restores::restore_table(controller, request, &database, branch, options)).await,
            )
        }
        Operation::Revert { branch, options } => {
            let database = load_database.await?;
            encode_result(
                Box::pin(reversals::revert_transactions(controller, request, &database, branch, options)).await,
            )
        }
        Operation::MaskTemplate { name, settings, is_new } => {
            let database = load_database.await?;
            encode_result(
                Box::pin(templates::build_version(controller, request, &database, name, settings, *is_new)).await,
            )
        }
        Operation::Swap { branch, options } => {
            encode_result(swap::swap_compute(controller, request, *branch, options, "the command `swap`").await)
        }
    }
}

fn encode_result(result: Result<impl Serialize>) -> Outcome {
    Ok(serde_json::to_value(result?).expect("outcomes serialize as JSON"))
}

pub async fn delete_finished_operations(controller: &Controller) -> Result<()> {
    let now = controller.clock.get_time();
    for record in controller.operations.list_records(&()) {
        if record.outcome.is_some() && record.changed_at + OUTCOME_LIFETIME < now {
            let mut transaction =
                Transaction::new().require_unchanged(&record).delete_record::<OperationRecord>(&record.get_key());
            if record.has_final_outcome() {
                let request = RequestId::new(record.request_id.clone());
                transaction = transaction.put_record(&request.build_record(controller, OUTCOME_STEP, &record.outcome));
            }
            controller.metadata.commit_transaction(transaction).await?;
        }
    }
    Ok(())
}
