//! The untyped key-value interface, so that simulation can replace etcd.

pub mod etcd;
mod etcd_connection;
pub mod etcd_guard;
mod etcd_messages;
mod etcd_selection;
mod etcd_version;
mod follower;
pub mod memory;

use async_trait::async_trait;
use branchline_types::Result;
pub use follower::{PrefixFollower, Update};
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};

use crate::Revision;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub key: String,
    pub value: Vec<u8>,
    pub revision: Revision,
}

impl Entry {
    /// A record's key ends with a slash. Tables skip other keys.
    pub(crate) fn is_record(&self) -> bool {
        self.key.ends_with('/')
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Condition {
    /// An absent key has revision 0.
    HasRevision {
        key: String,
        revision: Revision,
    },
    Exists {
        key: String,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    Put { key: String, value: Vec<u8> },
    DeletePrefix { prefix: String },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    Put(Entry),
    Delete { key: String, revision: Revision },
}

impl Event {
    pub fn get_revision(&self) -> Revision {
        let (Self::Put(Entry { revision, .. }) | Self::Delete { revision, .. }) = self;
        *revision
    }
}

/// Each item holds whole transactions.
pub type EventStream = BoxStream<'static, Result<Vec<Event>>>;

#[async_trait]
pub trait Store: Send + Sync {
    async fn get_entry(&self, key: &str) -> Result<Option<Entry>>;

    /// Returns the entries in key order, and the revision of the snapshot.
    async fn list_entries(&self, prefix: &str) -> Result<(Vec<Entry>, Revision)>;

    async fn commit_transaction(
        &self,
        conditions: Vec<Condition>,
        operations: Vec<Operation>,
    ) -> Result<Option<Revision>>;

    /// The call or its stream fails with `NotFound` if the history from `first_revision` is not available.
    async fn watch_entries(&self, prefix: &str, first_revision: Revision) -> Result<EventStream>;

    /// Tells whether requests fail although etcd answers, because it holds another cluster or an outdated state.
    fn has_wrong_contents(&self) -> bool {
        false
    }
}
