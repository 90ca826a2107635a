//! An in-memory copy of a table. It keeps its last contents while etcd is unreachable.
//!
//! It skips a version that it cannot decode, so that record stays stale or absent, as if etcd had not delivered it yet.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use branchline_types::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::record::format_key;
use crate::store::{Entry, Event, PrefixFollower, Update};
use crate::unknown_records::UnknownRecords;
use crate::{Metadata, Record, RecordKey, Versioned, wait_before_retry};

#[derive(Clone, Debug)]
pub enum Change<R> {
    Put(Arc<Versioned<R>>),
    /// Carries the record's last value.
    Delete(Arc<Versioned<R>>),
}

struct Table<R> {
    records: BTreeMap<String, Arc<Versioned<R>>>,
    /// For the keys whose latest version is not in `records`.
    decoding_errors: BTreeMap<String, Error>,
    subscribers: Vec<mpsc::UnboundedSender<Change<R>>>,
    /// By key prefix. The next change under a prefix cancels and removes its token.
    prefix_changes: HashMap<String, CancellationToken>,
    unknown_records: Arc<UnknownRecords>,
}

impl<R: Record> Table<R> {
    fn publish_change(&mut self, key: &str, change: Change<R>) {
        let tokens = key.match_indices('/').filter_map(|(index, _)| self.prefix_changes.remove(&key[..=index]));
        tokens.for_each(|token| token.cancel());
        self.subscribers.retain(|subscriber| subscriber.send(change.clone()).is_ok());
    }

    fn put_entry(&mut self, entry: Entry) {
        if !entry.is_record() || self.records.get(&entry.key).is_some_and(|old| old.revision >= entry.revision) {
            return;
        }
        match self.unknown_records.decode_entry::<R>(&entry).map(Arc::new) {
            Ok(record) => {
                self.decoding_errors.remove(&entry.key);
                self.records.insert(entry.key.clone(), record.clone());
                self.publish_change(&entry.key, Change::Put(record));
            }
            Err(error) => drop(self.decoding_errors.insert(entry.key, error)),
        }
    }

    fn delete_key(&mut self, key: &str) {
        self.decoding_errors.remove(key);
        if let Some(record) = self.records.remove(key) {
            self.publish_change(key, Change::Delete(record));
        }
    }

    fn apply_update(&mut self, update: Update) {
        match update {
            Update::Snapshot(entries, _) => {
                let is_deleted = |key: &&String| entries.binary_search_by(|entry| entry.key.cmp(key)).is_err();
                let deleted_keys: Vec<_> = self.records.keys().filter(is_deleted).cloned().collect();
                deleted_keys.iter().for_each(|key| self.delete_key(key));
                self.decoding_errors.clear();
                entries.into_iter().for_each(|entry| self.put_entry(entry));
            }
            Update::Events(events) => events.into_iter().for_each(|event| match event {
                Event::Put(entry) => self.put_entry(entry),
                Event::Delete { key, .. } => self.delete_key(&key),
            }),
        }
    }
}

struct Shared<R> {
    table: Mutex<Table<R>>,
    changed: watch::Sender<()>,
}

/// Caches of different tables are not synchronized with each other.
#[derive(Clone)]
pub struct TableCache<R> {
    shared: Arc<Shared<R>>,
    _follower: Arc<AbortOnDropHandle<()>>,
}

impl<R: Record> TableCache<R> {
    pub(crate) async fn start(metadata: Metadata, prefix: String) -> Result<Self> {
        let (entries, revision) = metadata.get_store().list_entries(&prefix).await?;
        let (records, decoding_errors, subscribers, prefix_changes) = Default::default();
        let mut table = Table {
            records,
            decoding_errors,
            subscribers,
            prefix_changes,
            unknown_records: metadata.unknown_records.clone(),
        };
        table.apply_update(Update::Snapshot(entries, revision));
        let shared = Arc::new(Shared { table: Mutex::new(table), changed: watch::Sender::new(()) });
        let followed = shared.clone();
        let apply_update = move |update| {
            followed.table.lock().apply_update(update);
            followed.changed.send_replace(());
            Ok(())
        };
        let follower = tokio::spawn(async move {
            let mut follower = PrefixFollower::new(prefix, Some(revision));
            loop {
                let error = follower.follow_updates(metadata.get_store(), &apply_update).await;
                tracing::debug!(table = R::TABLE, %error, "restarting the metadata watch");
                wait_before_retry().await;
            }
        });
        Ok(Self { shared, _follower: Arc::new(AbortOnDropHandle::new(follower)) })
    }

    /// Fails if a record under `prefix` cannot be decoded. Call it before concluding anything from a record's absence.
    pub fn require_complete(&self, prefix: &impl RecordKey) -> Result<()> {
        let prefix = format_key::<R>(prefix);
        match self.shared.table.lock().decoding_errors.range(prefix.clone()..).next() {
            Some((key, error)) if key.starts_with(&prefix) => Err(error.clone()),
            _ => Ok(()),
        }
    }

    pub fn get_record(&self, key: &R::Key) -> Option<Arc<Versioned<R>>> {
        self.shared.table.lock().records.get(&format_key::<R>(key)).cloned()
    }

    /// The prefix `&()` selects the whole table.
    pub fn list_records(&self, prefix: &impl RecordKey) -> Vec<Arc<Versioned<R>>> {
        let prefix = format_key::<R>(prefix);
        let table = self.shared.table.lock();
        let records = table.records.range(prefix.clone()..).take_while(|(key, _)| key.starts_with(&prefix));
        records.map(|(_, record)| record.clone()).collect()
    }

    /// Delivers a `Put` for every current record, then each change after the cache has applied it. Changes made while
    /// etcd is unreachable are coalesced.
    pub fn subscribe_changes(&self) -> mpsc::UnboundedReceiver<Change<R>> {
        let (sender, receiver) = mpsc::unbounded_channel();
        let mut table = self.shared.table.lock();
        for record in table.records.values() {
            sender.send(Change::Put(record.clone())).expect("the receiver is in scope");
        }
        table.subscribers.push(sender);
        receiver
    }

    /// Like `wait_until`, for a `check` that depends only on the records under `prefix`. Other changes do not wake it, so a
    /// change costs nothing for each unrelated server or shard.
    pub async fn wait_for_prefix<T>(&self, prefix: &impl RecordKey, mut check: impl FnMut(&Self) -> Option<T>) -> T {
        loop {
            let change = self.shared.table.lock().prefix_changes.entry(format_key::<R>(prefix)).or_default().clone();
            if let Some(value) = check(self) {
                return value;
            }
            change.cancelled().await;
        }
    }

    /// Evaluates `check` now and after every change of the table, until it returns a value. It has no timeout.
    pub async fn wait_until<T>(&self, mut check: impl FnMut(&Self) -> Option<T>) -> T {
        let mut changed = self.shared.changed.subscribe();
        loop {
            if let Some(value) = check(self) {
                return value;
            }
            changed.changed().await.expect("self owns the sender");
        }
    }
}
