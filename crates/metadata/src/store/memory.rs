//! A store with etcd's semantics that keeps all data and history in memory.

use std::collections::BTreeMap;

use async_trait::async_trait;
use branchline_types::Result;
use futures::StreamExt;
use futures::channel::mpsc;
use parking_lot::Mutex;

use super::{Condition, Entry, Event, EventStream, Operation, Store};
use crate::Revision;

#[derive(Default)]
pub struct MemoryStore(Mutex<State>);

#[derive(Default)]
struct State {
    entries: BTreeMap<String, Entry>,
    /// Index `i` holds the events of revision `i + 1`.
    history: Vec<Vec<Event>>,
    watchers: Vec<Watcher>,
}

struct Watcher {
    prefix: String,
    sender: mpsc::UnboundedSender<Result<Vec<Event>>>,
}

impl Watcher {
    /// Returns false once the stream is dropped.
    fn send_events(&self, events: &[Event]) -> bool {
        let is_watched = |event: &&Event| {
            let (Event::Put(Entry { key, .. }) | Event::Delete { key, .. }) = event;
            key.starts_with(&self.prefix)
        };
        let events: Vec<_> = events.iter().filter(is_watched).cloned().collect();
        events.is_empty() || self.sender.unbounded_send(Ok(events)).is_ok()
    }
}

impl State {
    fn list_entries(&self, prefix: &str) -> Vec<Entry> {
        let entries = self.entries.range(prefix.to_owned()..).take_while(|(key, _)| key.starts_with(prefix));
        entries.map(|(_, entry)| entry.clone()).collect()
    }

    fn check_condition(&self, condition: &Condition) -> bool {
        match condition {
            Condition::HasRevision { key, revision } => self.entries.get(key).map_or(0, |e| e.revision) == *revision,
            Condition::Exists { key } => self.entries.contains_key(key),
        }
    }
}

#[async_trait]
impl Store for MemoryStore {
    async fn get_entry(&self, key: &str) -> Result<Option<Entry>> {
        Ok(self.0.lock().entries.get(key).cloned())
    }

    async fn list_entries(&self, prefix: &str) -> Result<(Vec<Entry>, Revision)> {
        let state = self.0.lock();
        Ok((state.list_entries(prefix), state.history.len() as Revision))
    }

    async fn commit_transaction(
        &self,
        conditions: Vec<Condition>,
        operations: Vec<Operation>,
    ) -> Result<Option<Revision>> {
        let mut state = self.0.lock();
        if !conditions.iter().all(|condition| state.check_condition(condition)) {
            return Ok(None);
        }
        let revision = state.history.len() as Revision + 1;
        let mut events = Vec::new();
        for operation in operations {
            match operation {
                Operation::Put { key, value } => {
                    let entry = Entry { key: key.clone(), value, revision };
                    state.entries.insert(key, entry.clone());
                    events.push(Event::Put(entry));
                }
                Operation::DeletePrefix { prefix } => {
                    for Entry { key, .. } in state.list_entries(&prefix) {
                        state.entries.remove(&key);
                        events.push(Event::Delete { key, revision });
                    }
                }
            }
        }
        state.watchers.retain(|watcher| watcher.send_events(&events));
        state.history.push(events);
        Ok(Some(revision))
    }

    async fn watch_entries(&self, prefix: &str, first_revision: Revision) -> Result<EventStream> {
        let (sender, receiver) = mpsc::unbounded();
        let watcher = Watcher { prefix: prefix.to_owned(), sender };
        let mut state = self.0.lock();
        for events in state.history.iter().skip(first_revision as usize - 1) {
            watcher.send_events(events);
        }
        state.watchers.push(watcher);
        Ok(receiver.boxed())
    }
}
