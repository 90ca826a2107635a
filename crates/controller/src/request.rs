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

/// The identity of one API request, which its retries share.
#[derive(Clone, Debug)]
pub struct RequestId {
    pub id: String,
    /// A step commits only while this record is unchanged, which means that the operation has no outcome.
    operation: Option<Arc<Versioned<OperationRecord>>>,
}

impl RequestId {
    pub fn new(id: String) -> Self {
        Self { id, operation: None }
    }

    pub fn for_operation(record: Arc<Versioned<OperationRecord>>) -> Self {
        Self { id: record.request_id.clone(), operation: Some(record) }
    }

    /// For a request that has no idempotency key, and for reconcilers.
    pub fn generate() -> Self {
        Self::new(format!("{:032x}", rand::random::<u128>()))
    }

    fn build_key(&self, step: &str) -> String {
        format!("{}/{step}", self.id)
    }

    /// Returns the conditions of an effect outside [`Self::commit_once`].
    pub fn get_preconditions(&self) -> Preconditions {
        self.operation.iter().fold(Preconditions::default(), |conditions, record| conditions.require_unchanged(record))
    }

    /// Adds the condition that `step` has not been committed.
    pub fn require_uncommitted(&self, preconditions: &Preconditions, step: &str) -> Preconditions {
        preconditions.require_current::<RequestRecord>(&RequestRecord::build_key(&self.build_key(step)), None)
    }

    pub async fn load_outcome<T: DeserializeOwned>(&self, controller: &Controller, step: &str) -> Result<Option<T>> {
        let key = RequestRecord::build_key(&self.build_key(step));
        let record = controller.metadata.get_record::<RequestRecord>(&key).await?;
        let decode = |outcome| serde_json::from_value(outcome).map_err(Error::corruption);
        record.map(|record| decode(record.value.outcome)).transpose()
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
            let record = RequestRecord {
                key: self.build_key(step),
                created_at: controller.clock.get_time(),
                outcome: serde_json::to_value(&outcome).expect("outcomes serialize as JSON"),
            };
            let mut transaction = transaction.require_absent::<RequestRecord>(&record.get_key()).put_record(&record);
            if let Some(operation) = &self.operation {
                transaction = transaction.require_unchanged(operation);
            }
            if controller.metadata.commit_transaction(transaction).await?.is_some() {
                return Ok(outcome);
            }
            if let Some(operation) = &self.operation {
                let current = controller.metadata.get_record::<OperationRecord>(&operation.get_key()).await?;
                if current.is_none_or(|current| current.revision != operation.revision) {
                    return Err(Error::fenced("another controller has ended the operation"));
                }
            }
        }
    }
}
