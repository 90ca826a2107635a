//! Exactly-once effects for API requests.

use branchline_metadata::{Record, Transaction};
use branchline_types::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::controller::Controller;
use crate::preconditions::Preconditions;
use crate::records::RequestRecord;

/// The identity of one API request, which its retries share.
#[derive(Clone, Debug)]
pub struct RequestId(pub String);

impl RequestId {
    /// For a request that has no idempotency key, and for reconcilers.
    pub fn generate() -> Self {
        Self(format!("{:032x}", rand::random::<u128>()))
    }

    fn build_key(&self, step: &str) -> String {
        format!("{}/{step}", self.0)
    }

    /// Adds the condition that `step` has not been committed.
    pub fn require_uncommitted(&self, preconditions: &Preconditions, step: &str) -> Preconditions {
        preconditions.require_current::<RequestRecord>(&RequestRecord::build_key(&self.build_key(step)), None)
    }

    pub async fn load_outcome<T: DeserializeOwned>(&self, controller: &Controller, step: &str) -> Result<Option<T>> {
        let key = RequestRecord::build_key(&self.build_key(step));
        let record = controller.metadata.get_record::<RequestRecord>(&key).await?;
        let decode = |outcome| serde_json::from_value(outcome).map_err(branchline_types::Error::corruption);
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
            let transaction = transaction.require_absent::<RequestRecord>(&record.get_key()).put_record(&record);
            if controller.metadata.commit_transaction(transaction).await?.is_some() {
                return Ok(outcome);
            }
        }
    }
}
