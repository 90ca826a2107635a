//! Exactly-once effects for API requests.

use std::sync::Arc;

use branchline_metadata::{Record, Transaction, Versioned};
use branchline_types::{Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::controller::Controller;
use crate::operation_records::OperationRecord;
use crate::preconditions::Preconditions;
use crate::records::RequestRecord;
use crate::request_attempt::Attempt;

const CLAIM_STEP: &str = "claim";

/// The identity of one API request, which its retries share.
#[derive(Clone, Debug)]
pub struct RequestId {
    pub id: String,
    /// A step commits only while the request has no final error.
    attempt: Option<Arc<Attempt>>,
    execution: Option<Arc<Execution>>,
}

/// One leader's execution of an operation. A step commits only while both records are unchanged, which means that the
/// operation has no outcome, and that no other leader has resumed it.
#[derive(Debug)]
struct Execution {
    operation: Arc<Versioned<OperationRecord>>,
    claim: Versioned<RequestRecord>,
}

impl RequestId {
    pub fn new(id: String) -> Self {
        Self { id, attempt: None, execution: None }
    }

    pub fn for_attempt(attempt: Arc<Attempt>) -> Self {
        Self { id: attempt.request_id.clone(), attempt: Some(attempt), execution: None }
    }

    /// Fences the earlier executions of `operation`. Returns `None` if its record has changed.
    pub async fn claim_operation(
        controller: &Controller,
        operation: Arc<Versioned<OperationRecord>>,
    ) -> Result<Option<Self>> {
        let request = Self::new(operation.request_id.clone());
        let claim = request.build_record(controller, CLAIM_STEP, &());
        let transaction = Transaction::new().require_unchanged(&operation).put_record(&claim);
        let Some(revision) = controller.metadata.commit_transaction(transaction).await? else { return Ok(None) };
        let execution = Execution { operation, claim: Versioned { value: claim, revision } };
        Ok(Some(Self { execution: Some(Arc::new(execution)), ..request }))
    }

    /// For a request that has no idempotency key, and for reconcilers.
    pub fn generate() -> Self {
        Self::new(format!("{:032x}", rand::random::<u128>()))
    }

    pub fn get_operation(&self) -> Option<&OperationRecord> {
        Some(&self.execution.as_ref()?.operation.value)
    }

    pub fn build_step_key(&self, step: &str) -> (u64, String) {
        RequestRecord::build_key(&format!("{}/{step}", self.id))
    }

    pub fn build_record(&self, controller: &Controller, step: &str, outcome: &impl Serialize) -> RequestRecord {
        RequestRecord {
            key: format!("{}/{step}", self.id),
            created_at: controller.clock.get_time(),
            outcome: serde_json::to_value(outcome).expect("outcomes serialize as JSON"),
        }
    }

    /// Returns the conditions of an effect outside [`Self::commit_once`].
    pub fn get_preconditions(&self) -> Preconditions {
        self.execution.iter().fold(Preconditions::default(), |conditions, execution| {
            conditions.require_unchanged(&execution.operation).require_unchanged(&execution.claim)
        })
    }

    /// Adds the condition that `step` has not been committed.
    pub fn require_uncommitted(&self, preconditions: &Preconditions, step: &str) -> Preconditions {
        preconditions.require_current::<RequestRecord>(&self.build_step_key(step), None)
    }

    pub async fn load_outcome<T: DeserializeOwned>(&self, controller: &Controller, step: &str) -> Result<Option<T>> {
        self.attempt.iter().for_each(|attempt| attempt.join_earlier_steps());
        let record = controller.metadata.get_record::<RequestRecord>(&self.build_step_key(step)).await?;
        let decode = |outcome| serde_json::from_value(outcome).map_err(Error::corruption);
        record.map(|record| decode(record.value.outcome)).transpose()
    }

    /// Commits `transaction` as a part of this request. Returns `None` after a conflict, and fails if the request has ended.
    pub async fn commit_transaction(&self, controller: &Controller, transaction: Transaction) -> Result<Option<i64>> {
        let metadata = &controller.metadata;
        if let Some(attempt) = &self.attempt {
            return attempt.commit_step(metadata, transaction, controller.clock.get_time()).await;
        }
        let Some(Execution { operation, claim }) = self.execution.as_deref() else {
            return metadata.commit_transaction(transaction).await;
        };
        let transaction = transaction.require_unchanged(operation).require_unchanged(claim);
        let revision = metadata.commit_transaction(transaction).await?;
        if revision.is_none()
            && !(is_unchanged(controller, operation).await? && is_unchanged(controller, claim).await?)
        {
            return Err(Error::fenced("another controller has ended or resumed the operation"));
        }
        Ok(revision)
    }

    /// Commits the transaction from `build_transaction` and returns its outcome, building it again after a conflict.
    /// If this request already committed `step`, it returns that outcome instead.
    pub async fn commit_once<T, F>(
        &self,
        controller: &Controller,
        step: &str,
        build_transaction: impl Fn() -> F,
    ) -> Result<T>
    where
        T: Serialize + DeserializeOwned,
        F: Future<Output = Result<(Transaction, T)>>,
    {
        loop {
            if let Some(outcome) = self.load_outcome(controller, step).await? {
                return Ok(outcome);
            }
            let (transaction, outcome) = match build_transaction().await {
                Ok(built) => built,
                // The error can be the effect of a concurrent attempt of this request, such as a name in use.
                Err(error) => return self.load_outcome(controller, step).await?.ok_or(error),
            };
            let record = self.build_record(controller, step, &outcome);
            let transaction = transaction.require_absent::<RequestRecord>(&record.get_key()).put_record(&record);
            if self.commit_transaction(controller, transaction).await?.is_some() {
                return Ok(outcome);
            }
        }
    }
}

async fn is_unchanged<R: Record>(controller: &Controller, record: &Versioned<R>) -> Result<bool> {
    let current = controller.metadata.get_record::<R>(&record.get_key()).await?;
    Ok(current.is_some_and(|current| current.revision == record.revision))
}
