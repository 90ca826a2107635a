//! Conditional multi-record writes.

use crate::record::format_key;
use crate::store::etcd_guard::LAST_CHANGE_KEY;
use crate::store::{Condition, Operation};
use crate::{Record, RecordKey, Revision, Versioned};

/// Applies all operations if all conditions hold, and otherwise none. etcd allows 128 of each, and one write per key.
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct Transaction {
    pub(crate) conditions: Vec<Condition>,
    pub(crate) operations: Vec<Operation>,
}

impl Transaction {
    /// It leaves room for the conditions and the operation that `EtcdStore` adds.
    pub const MAX_OPERATION_COUNT: usize = 125;

    pub fn new() -> Self {
        Self::default()
    }

    fn add_condition(mut self, condition: Condition) -> Self {
        self.conditions.push(condition);
        self
    }

    fn add_operation(mut self, operation: Operation) -> Self {
        self.operations.push(operation);
        self
    }

    /// Requires that the record is unchanged since `current` was read, or still absent.
    pub fn require_current<R: Record>(self, key: &R::Key, current: Option<&Versioned<R>>) -> Self {
        let revision = current.map_or(0, |current| current.revision);
        self.add_condition(Condition::HasRevision { key: format_key::<R>(key), revision })
    }

    pub fn require_unchanged<R: Record>(self, current: &Versioned<R>) -> Self {
        self.require_current(&current.get_key(), Some(current))
    }

    pub fn require_absent<R: Record>(self, key: &R::Key) -> Self {
        self.require_current::<R>(key, None)
    }

    pub fn require_present<R: Record>(self, key: &R::Key) -> Self {
        self.add_condition(Condition::Exists { key: format_key::<R>(key) })
    }

    /// Requires that no transaction has followed the one with `revision`.
    pub fn require_last_change(self, revision: Revision) -> Self {
        self.add_condition(Condition::HasRevision { key: LAST_CHANGE_KEY.into(), revision })
    }

    pub fn put_record<R: Record>(self, record: &R) -> Self {
        let value = serde_json::to_vec(record).expect("records serialize as JSON");
        self.add_operation(Operation::Put { key: format_key::<R>(&record.get_key()), value })
    }

    pub fn delete_record<R: Record>(self, key: &R::Key) -> Self {
        self.delete_records::<R>(key)
    }

    pub fn delete_records<R: Record>(self, prefix: &impl RecordKey) -> Self {
        self.add_operation(Operation::DeletePrefix { prefix: format_key::<R>(prefix) })
    }
}
