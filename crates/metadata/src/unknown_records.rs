//! Decodes records, and tracks those that are damaged or come from a later release.
//!
//! A record that cannot be decoded fails each read that includes it. One with an unknown field can be read, but not
//! rewritten, because that would drop the field. `commit_changed_fields` is the exception.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use branchline_types::{Error, Result};
use parking_lot::Mutex;
use serde_json::{Map, Value};

use crate::record::format_key;
use crate::store::{Condition, Entry, Operation};
use crate::{Metadata, Record, Revision, Transaction, Versioned};

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The reason for each key and revision.
#[derive(Default)]
pub(crate) struct UnknownRecords(Mutex<BTreeMap<(String, Revision), Error>>);

/// Returns a field of `stored` that `known` lacks. An absent field equals null, false or an empty list.
fn find_unknown_field<'a>(stored: &'a Value, known: &Value) -> Option<&'a str> {
    match stored {
        Value::Object(fields) => fields.iter().find_map(|(name, value)| match (known.get(name), value) {
            (Some(known), _) => find_unknown_field(value, known),
            (None, Value::Null | Value::Bool(false)) => None,
            (None, Value::Array(items)) if items.is_empty() => None,
            (None, _) => Some(name),
        }),
        Value::Array(items) => {
            items.iter().enumerate().find_map(|(index, item)| find_unknown_field(item, &known[index]))
        }
        _ => None,
    }
}

fn parse_record<R: Record>(key: &str, bytes: &[u8]) -> Result<R> {
    serde_json::from_slice(bytes)
        .map_err(|error| Error::corruption(format!("metadata key {key} cannot be decoded: {error}")))
}

/// Fails if the record cannot be rewritten.
pub fn decode_whole_record<R: Record>(key: &str, bytes: &[u8]) -> Result<R> {
    let record = parse_record(key, bytes)?;
    check_fields(key, bytes, &record).map(|()| record)
}

fn check_fields(key: &str, bytes: &[u8], record: &impl Record) -> Result<()> {
    let known = serde_json::to_vec(record).expect("records serialize as JSON");
    if known == bytes {
        return Ok(());
    }
    let [stored, known] = [bytes, &known].map(|bytes| serde_json::from_slice(bytes).map_err(Error::corruption));
    match find_unknown_field(&stored?, &known?) {
        Some(name) => Err(Error::refused(format!(
            "metadata key {key} has the unknown field `{name}`, so this release cannot change it"
        ))),
        None => Ok(()),
    }
}

impl UnknownRecords {
    pub fn decode_entry<R: Record>(&self, entry: &Entry) -> Result<Versioned<R>> {
        let record = parse_record::<R>(&entry.key, &entry.value);
        if let Err(error) =
            record.as_ref().map_err(Error::clone).and_then(|record| check_fields(&entry.key, &entry.value, record))
            && self.0.lock().insert((entry.key.clone(), entry.revision), error.clone()).is_none()
        {
            tracing::error!(%error, "a metadata record is damaged, or comes from a later release");
        }
        Ok(Versioned { value: record?, revision: entry.revision })
    }

    /// Refuses a transaction that replaces an unknown record on the basis of its contents.
    pub fn check_transaction(&self, transaction: &Transaction) -> Result<()> {
        let errors = self.0.lock();
        for condition in transaction.conditions.iter().filter(|_| !errors.is_empty()) {
            if let Condition::HasRevision { key, revision } = condition
                && let Some(error) = errors.get(&(key.clone(), *revision))
                && transaction
                    .operations
                    .iter()
                    .any(|put| matches!(put, Operation::Put { key: target, .. } if target == key))
            {
                return Err(error.clone());
            }
        }
        Ok(())
    }
}

impl Metadata {
    /// Writes the top-level fields in which `changed` differs from `current`, and keeps all others, also unknown ones.
    /// No unknown field may depend on the changed ones. Returns `None` if the record is no longer `current`.
    pub async fn commit_changed_fields<R: Record>(
        &self,
        current: &Versioned<R>,
        changed: &R,
    ) -> Result<Option<Revision>> {
        let key = format_key::<R>(&current.get_key());
        let Some(entry) = self.get_store().get_entry(&key).await? else { return Ok(None) };
        let parse_fields =
            |bytes: &[u8]| serde_json::from_slice::<Map<String, Value>>(bytes).map_err(Error::corruption);
        let list_fields = |record: &R| parse_fields(&serde_json::to_vec(record).expect("records serialize as JSON"));
        let (old_fields, new_fields) = (list_fields(current)?, list_fields(changed)?);
        let mut fields = parse_fields(&entry.value)?;
        fields.retain(|name, _| new_fields.contains_key(name) || !old_fields.contains_key(name));
        fields.extend(new_fields.into_iter().filter(|(name, value)| old_fields.get(name) != Some(value)));
        let operation = Operation::Put { key, value: Value::Object(fields).to_string().into_bytes() };
        let conditions = Transaction::new().require_unchanged(current).conditions;
        self.get_store().commit_transaction(conditions, vec![operation]).await
    }

    /// Regularly reports how many of the records that this process has read are still unknown to it.
    pub async fn monitor_unknown_records(&self, report_count: impl Fn(usize)) -> Infallible {
        let errors = &self.unknown_records.0;
        loop {
            let versions: Vec<_> = errors.lock().keys().cloned().collect();
            for version in versions {
                let Ok(entry) = self.get_store().get_entry(&version.0).await else { break };
                if entry.is_none_or(|entry| entry.revision != version.1) {
                    errors.lock().remove(&version);
                }
            }
            report_count(errors.lock().keys().map(|(key, _)| key).collect::<BTreeSet<_>>().len());
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }
}
