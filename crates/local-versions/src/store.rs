//! The state that the follower writes and the page service reads.

use std::sync::Arc;

use branchline_metadata::records::Incarnation;
use branchline_page_server::PartialStore;
use branchline_postgres_format::Page;
use branchline_types::{Error, Key, Lsn};
use tokio::sync::SetOnce;

use crate::deletion::VersionDirectory;

pub struct VersionStore {
    pub(super) pages: PartialStore,
    /// Of the log that it ingests.
    pub(super) incarnation: Incarnation,
    /// The follower replaces a store that a read found damaged.
    pub(super) damage: SetOnce<Error>,
    pub(super) _directory: VersionDirectory,
}

/// The local pages at one record boundary.
pub struct Snapshot {
    pub(super) store: Arc<VersionStore>,
    pub lsn: Lsn,
}

impl Snapshot {
    /// Returns `None` for each page that only the page servers have.
    pub async fn read_pages(&self, keys: &[Key]) -> Vec<Option<Box<Page>>> {
        self.store.pages.read_pages(keys, self.lsn).await.unwrap_or_else(|error| {
            self.store.damage.set(error).ok();
            vec![None; keys.len()]
        })
    }
}

#[derive(Clone, Default)]
pub struct Progress {
    pub(super) store: Option<Arc<VersionStore>>,
    /// Its changes notify nobody.
    pub ingested_lsn: Lsn,
    /// The latest hot set that is completely local. It is `None` until the first seeding has ended or failed.
    pub hot_keys: Option<Arc<Vec<Key>>>,
}
