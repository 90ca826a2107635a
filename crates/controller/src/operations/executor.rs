//! The leader's side of operations.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::DatabaseRecord;
use branchline_metadata::{Record, TableCache, Transaction, Versioned};
use branchline_rpc::isolate_panic;
use branchline_types::{Error, Result};
use serde::Serialize;
use tokio_util::task::AbortOnDropHandle;

use crate::controller::{Controller, RETRY_DELAY};
use crate::endpoint_definitions::{create_endpoint, delete_endpoint, update_endpoint};
use crate::operation_records::{Operation, OperationRecord, Outcome, list_runnable};
use crate::request::RequestId;
use crate::{endpoints, restore, reversals, swap, table_restores, templates};

/// An older operation neither starts nor resumes, so that production does not move long after its command has failed.
/// A command that still waits submits it again. A job can run for hours, so it always resumes.
const START_TIMEOUT: Duration = Duration::from_secs(300);
/// A later retry runs the operation again, and finds its steps committed.
const OUTCOME_LIFETIME: Duration = Duration::from_secs(60);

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
    let outcome = Some(isolate_panic(Box::pin(execute_operation(&controller, &record))).await);
    let finished = OperationRecord { outcome, changed_at: controller.clock.get_time(), ..record.value.clone() };
    let mut transaction = Transaction::new().require_unchanged(&record).put_record(&finished);
    while let Err(error) = controller.metadata.commit_transaction(transaction.clone()).await {
        tracing::debug!(%error, request = record.request_id, "cannot record an operation's outcome");
        if !error.is_retryable() {
            // The record must not block its successors.
            transaction = build_deletion(&record);
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

async fn execute_operation(controller: &Controller, record: &Arc<Versioned<OperationRecord>>) -> Outcome {
    if record.operation.get_job_target().is_none() && record.changed_at + START_TIMEOUT < controller.clock.get_time() {
        return Err(Error::unavailable(format!("the operation could not start or resume within {START_TIMEOUT:?}")));
    }
    let request = RequestId::for_operation(record.clone());
    let load_database = async {
        let database = controller.metadata.get_record::<DatabaseRecord>(&record.database).await?;
        let database = database.filter(|database| database.deleted_at.is_none());
        database.ok_or_else(|| Error::not_found("the database was deleted meanwhile"))
    };
    match &record.operation {
        Operation::Restore { source, options, is_admin } => {
            let database = load_database.await?;
            encode_result(restore::restore_branch(controller, &request, &database, source, options, *is_admin).await)
        }
        Operation::SetEndpoint { endpoint, options } => {
            let database = load_database.await?;
            encode_result(endpoints::set_endpoint(controller, &request, &database, endpoint, options).await)
        }
        Operation::CreateEndpoint { options } => {
            let database = load_database.await?;
            encode_result(Box::pin(create_endpoint(controller, &request, &database, options)).await)
        }
        Operation::UpdateEndpoint { endpoint, changes } => {
            let database = load_database.await?;
            encode_result(update_endpoint(controller, &request, &database, endpoint, changes).await)
        }
        Operation::DeleteEndpoint { endpoint } => {
            let database = load_database.await?;
            encode_result(Box::pin(delete_endpoint(controller, &request, &database, endpoint)).await)
        }
        Operation::Diff { branch, options } => {
            let database = load_database.await?;
            encode_result(
                Box::pin(reversals::diff_transactions(controller, &request, &database, branch, options)).await,
            )
        }
        Operation::RestoreTable { branch, options } => {
            let database = load_database.await?;
            encode_result(
                Box::pin(table_restores::restore_table(controller, &request, &database, branch, options)).await,
            )
        }
        Operation::Revert { branch, options } => {
            let database = load_database.await?;
            encode_result(
                Box::pin(reversals::revert_transactions(controller, &request, &database, branch, options)).await,
            )
        }
        Operation::MaskTemplate { name, settings, is_new } => {
            let database = load_database.await?;
            encode_result(
                Box::pin(templates::build_version(controller, &request, &database, name, settings, *is_new)).await,
            )
        }
        Operation::Swap { branch, options } => {
            encode_result(swap::swap_compute(controller, &request, *branch, options, "the command `swap`").await)
        }
    }
}

fn encode_result(result: Result<impl Serialize>) -> Outcome {
    Ok(serde_json::to_value(result?).expect("outcomes serialize as JSON"))
}

fn build_deletion(record: &Versioned<OperationRecord>) -> Transaction {
    Transaction::new().require_unchanged(record).delete_record::<OperationRecord>(&record.get_key())
}

pub async fn delete_finished_operations(controller: &Controller) -> Result<()> {
    let now = controller.clock.get_time();
    for record in controller.operations.list_records(&()) {
        if record.outcome.is_some() && record.changed_at + OUTCOME_LIFETIME < now {
            controller.metadata.commit_transaction(build_deletion(&record)).await?;
        }
    }
    Ok(())
}
