//! Follows the keys under a prefix across broken watches.

use std::convert::Infallible;

use branchline_types::{Error, ErrorKind, Result};
use futures::TryStreamExt;

use super::{Entry, Event, Store};
use crate::Revision;

pub enum Update {
    /// Replaces all earlier updates. The entries are in key order.
    Snapshot(Vec<Entry>, Revision),
    /// Whole transactions that directly follow the previous update.
    Events(Vec<Event>),
}

pub struct PrefixFollower {
    prefix: String,
    /// The updates so far include every transaction up to this revision. `None` if the next update is a snapshot.
    applied_revision: Option<Revision>,
}

impl PrefixFollower {
    pub fn new(prefix: String, applied_revision: Option<Revision>) -> Self {
        Self { prefix, applied_revision }
    }

    /// Delivers updates until the watch fails. The next call resumes, and needs a snapshot only if etcd lacks the history.
    pub async fn follow_updates(&mut self, store: &dyn Store, apply_update: impl FnMut(Update) -> Result<()>) -> Error {
        let Err(error) = self.run_watch(store, apply_update).await;
        if error.kind == ErrorKind::NotFound {
            self.applied_revision = None;
        }
        error
    }

    async fn run_watch(
        &mut self,
        store: &dyn Store,
        mut apply_update: impl FnMut(Update) -> Result<()>,
    ) -> Result<Infallible> {
        let applied_revision = match &mut self.applied_revision {
            Some(revision) => revision,
            absent => {
                let (entries, revision) = store.list_entries(&self.prefix).await?;
                apply_update(Update::Snapshot(entries, revision))?;
                absent.insert(revision)
            }
        };
        // The watch overlaps by one revision, because etcd can omit a deletion at exactly its compacted revision.
        let mut batches = store.watch_entries(&self.prefix, (*applied_revision).max(1)).await?;
        while let Some(mut events) = batches.try_next().await? {
            events.retain(|event| event.get_revision() > *applied_revision);
            if let Some(last) = events.last() {
                *applied_revision = last.get_revision();
                apply_update(Update::Events(events))?;
            }
        }
        Err(Error::unavailable("the watch stream ended"))
    }
}
