//! Restores, endpoint moves and swaps. Any controller records one and waits, and the leader executes it.
//!
//! A database's operations that change routes run one at a time, in the order of their records. That does not depend on
//! leadership: an operation starts only after its predecessor's record has an outcome, and each of its steps is
//! conditional on its own record having none. See journal/operations.md.

mod executor;

use std::time::Duration;

use branchline_metadata::{Record, Revision, Transaction};
use branchline_types::{DatabaseId, Error, Result};
use serde::de::DeserializeOwned;

pub use self::executor::{delete_finished_operations, execute_operations};
use crate::controller::{Controller, retry_until_timeout};
use crate::operation_records::{Operation, OperationRecord, Outcome};
use crate::records::RequestRecord;
use crate::request::RequestId;

/// Keeps a final outcome after the deletion of the operation's record.
const OUTCOME_STEP: &str = "operation";
/// The interval at which a waiting request reads its record, because the cache is silent while etcd is unreachable.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A swap's switch needs no etcd, so its request outlasts a short outage.
const SWAP_OUTAGE_TIMEOUT: Duration = Duration::from_secs(300);

/// Returns the operation's result. A retry of `request` joins it, or continues it after `Unavailable`.
pub async fn run_operation<T: DeserializeOwned>(
    controller: &Controller,
    request: &RequestId,
    database: DatabaseId,
    operation: Operation,
) -> Result<T> {
    let changed_at = controller.clock.get_time();
    let record = OperationRecord { database, request_id: request.id.clone(), changed_at, operation, outcome: None };
    serde_json::from_value(submit_and_wait(controller, request, &record).await?).map_err(Error::corruption)
}

pub fn has_pending_route_change(controller: &Controller, database: DatabaseId) -> bool {
    let records = controller.operations.list_records(&database);
    records.iter().any(|record| record.outcome.is_none() && record.operation.changes_routes())
}

async fn submit_and_wait(controller: &Controller, request: &RequestId, record: &OperationRecord) -> Outcome {
    let key = record.get_key();
    let mut current = None;
    let revision = loop {
        let submission = Transaction::new()
            .require_current(&key, current.as_ref())
            .require_absent::<RequestRecord>(&request.build_step_key(OUTCOME_STEP))
            .put_record(record);
        if let Some(revision) = request.commit_transaction(controller, submission).await? {
            break revision;
        }
        if let Some(outcome) = request.load_outcome(controller, OUTCOME_STEP).await? {
            return outcome;
        }
        current = controller.metadata.get_record::<OperationRecord>(&key).await?;
        if let Some(current) =
            current.as_ref().filter(|current| current.outcome.is_none() || current.has_final_outcome())
        {
            break current.revision;
        }
    };
    wait_for_outcome(controller, record, revision).await
}

async fn wait_for_outcome(controller: &Controller, record: &OperationRecord, min_revision: Revision) -> Outcome {
    let key = record.get_key();
    let is_swap = matches!(record.operation, Operation::Swap { .. });
    let outage_timeout = if is_swap { SWAP_OUTAGE_TIMEOUT } else { Duration::ZERO };
    loop {
        let cached_outcome = controller.operations.wait_until(|operations| {
            operations.get_record(&key).filter(|cached| cached.revision >= min_revision)?.outcome.clone()
        });
        if let Ok(outcome) = tokio::time::timeout(POLL_INTERVAL, cached_outcome).await {
            return outcome;
        }
        let current = retry_until_timeout(outage_timeout, || controller.metadata.get_record::<OperationRecord>(&key));
        let current = current.await.map_err(|error| error.add_context("the operation may still complete"))?;
        let current = current.ok_or_else(|| Error::unavailable("the operation's outcome has expired"))?;
        if let Some(outcome) = current.value.outcome {
            return outcome;
        }
    }
}
