//! An in-memory copy of a table. It keeps its last contents while etcd is unreachable.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use branchline_types::{Error, Result};
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::task::AbortHandle;

use crate::record::format_key;
use crate::store::{Entry, Event, Store};
use crate::{Record, RecordKey, Revision, Versioned};

const RECONNECT_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug)]
pub enum Change<R> {
    Put(Arc<Versioned<R>>),
    /// Carries the record's last value.
    Delete(Arc<Versioned<R>>),
}

struct Table<R> {
    records: BTreeMap<String, Arc<Versioned<R>>>,
    subscribers: Vec<mpsc::UnboundedSender<Change<R>>>,
}

impl<R: Record> Table<R> {
    fn apply_event(&mut self, event: Event) -> Result<()> {
        let change = match event {
            Event::Put(entry) if !entry.is_record() => None,
            Event::Put(entry) if self.records.get(&entry.key).is_some_and(|old| old.revision >= entry.revision) => None,
            Event::Put(entry) => {
                let record = Arc::new(Versioned::<R>::decode_entry(&entry)?);
                self.records.insert(entry.key, record.clone());
                Some(Change::Put(record))
            }
            Event::Delete { key } => self.records.remove(&key).map(Change::Delete),
        };
        if let Some(change) = change {
            self.subscribers.retain(|subscriber| subscriber.send(change.clone()).is_ok());
        }
        Ok(())
    }

    /// `entries` is sorted by key.
    fn apply_snapshot(&mut self, entries: Vec<Entry>) -> Result<()> {
        let is_deleted = |key: &&String| entries.binary_search_by(|entry| entry.key.cmp(key)).is_err();
        let deletions: Vec<_> =
            self.records.keys().filter(is_deleted).map(|key| Event::Delete { key: key.clone() }).collect();
        deletions.into_iter().chain(entries.into_iter().map(Event::Put)).try_for_each(|event| self.apply_event(event))
    }
}

struct Shared<R> {
    table: Mutex<Table<R>>,
    changed: watch::Sender<()>,
}

impl<R: Record> Shared<R> {
    async fn load_snapshot(&self, store: &dyn Store) -> Result<Revision> {
        let (entries, revision) = store.list_entries(&format_key::<R>(&())).await?;
        self.table.lock().apply_snapshot(entries)?;
        self.changed.send_replace(());
        Ok(revision)
    }

    async fn follow_events(&self, store: &dyn Store, loaded_revision: Option<Revision>) -> Result<()> {
        let revision = match loaded_revision {
            Some(revision) => revision,
            None => self.load_snapshot(store).await?,
        };
        let mut batches = store.watch_entries(&format_key::<R>(&()), revision + 1).await?;
        while let Some(events) = batches.next().await {
            let mut table = self.table.lock();
            events?.into_iter().try_for_each(|event| table.apply_event(event))?;
            self.changed.send_replace(());
        }
        Err(Error::unavailable("the watch stream ended"))
    }
}

struct AbortOnDrop(AbortHandle);

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Caches of different tables are not synchronized with each other.
#[derive(Clone)]
pub struct TableCache<R> {
    shared: Arc<Shared<R>>,
    _follower: Arc<AbortOnDrop>,
}

impl<R: Record> TableCache<R> {
    pub(crate) async fn start(store: Arc<dyn Store>) -> Result<Self> {
        let table = Mutex::new(Table { records: BTreeMap::new(), subscribers: Vec::new() });
        let shared = Arc::new(Shared { table, changed: watch::Sender::new(()) });
        let mut loaded_revision = Some(shared.load_snapshot(&*store).await?);
        let followed = shared.clone();
        let follower = tokio::spawn(async move {
            while let Err(error) = followed.follow_events(&*store, loaded_revision.take()).await {
                tracing::debug!(table = R::TABLE, %error, "restarting the metadata watch");
                tokio::time::sleep(RECONNECT_DELAY).await;
            }
        });
        Ok(Self { shared, _follower: Arc::new(AbortOnDrop(follower.abort_handle())) })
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
