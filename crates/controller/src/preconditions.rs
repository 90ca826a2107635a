//! Makes a step's effects, in etcd and on servers, conditional on the records that it has read.

use branchline_metadata::{Record, Transaction, Versioned, format_key};
use branchline_rpc::calls::conditional::{Conditional, RecordRevision};
use branchline_types::{Error, ErrorKind, Result};

use crate::controller::Controller;

const MAX_ATTEMPT_COUNT: usize = 10;

/// An effect fails with `Fenced` if one of the records has changed.
#[derive(Clone, Default)]
pub struct Preconditions {
    revisions: Vec<RecordRevision>,
    transaction: Transaction,
}

impl Preconditions {
    pub fn require_current<R: Record>(&self, key: &R::Key, current: Option<&Versioned<R>>) -> Self {
        let revision = current.map_or(0, |current| current.revision);
        let mut revisions = self.revisions.clone();
        revisions.push(RecordRevision { key: format_key::<R>(key), revision });
        Self { revisions, transaction: self.transaction.clone().require_current(key, current) }
    }

    pub fn require_unchanged<R: Record>(&self, current: &Versioned<R>) -> Self {
        self.require_current(&current.get_key(), Some(current))
    }

    pub fn wrap_call<C>(&self, call: C) -> Conditional<C> {
        Conditional { revisions: self.revisions.clone(), call }
    }

    pub async fn put_record<R: Record>(&self, controller: &Controller, record: R) -> Result<Versioned<R>> {
        match controller.metadata.commit_transaction(self.transaction.clone().put_record(&record)).await? {
            Some(revision) => Ok(Versioned { value: record, revision }),
            None => Err(Error::fenced(format!("{} changed concurrently", format_key::<R>(&record.get_key())))),
        }
    }
}

/// Repeats `step` while its preconditions fail. Each attempt must read its records again.
pub async fn retry_while_fenced<T, F: Future<Output = Result<T>>>(step: impl Fn() -> F) -> Result<T> {
    for _ in 1..MAX_ATTEMPT_COUNT {
        match step().await {
            Err(error) if error.kind == ErrorKind::Fenced => tracing::info!(%error, "repeating a step"),
            result => return result,
        }
    }
    step().await
}
