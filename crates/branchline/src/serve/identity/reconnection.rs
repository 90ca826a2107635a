//! Ends the current period before a process writes to an etcd from which it has had no reply for a while.
//!
//! A process that was paused or partitioned has no evidence of the revisions that it missed, like one with an empty disk.
//! If etcd has lost them, its writes would repeat them within the period, and the other nodes would accept that etcd.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use branchline_metadata::store::{Condition, Entry, EventStream, Operation, Store};
use branchline_metadata::{Metadata, Revision};
use branchline_types::Result;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::period::end_period;

/// A node probes etcd twice a second, and a request times out after 5 s. So a slow etcd does not exceed this.
const MAX_CONTACT_INTERVAL: Duration = Duration::from_secs(10);

pub struct ReconnectionStore {
    etcd: Metadata,
    /// When the last answered probe was sent. After a gap of `MAX_CONTACT_INTERVAL`, only a new period advances it.
    contact_time: Mutex<Option<Instant>>,
}

impl ReconnectionStore {
    pub fn new(etcd: Arc<dyn Store>) -> Self {
        Self { etcd: Metadata::new(etcd), contact_time: Mutex::default() }
    }

    /// Call it once the node has begun its first period. Until then, requests pass unchanged.
    pub fn start_tracking(&self) {
        *self.contact_time.lock() = Some(Instant::now());
    }
}

#[async_trait]
impl Store for ReconnectionStore {
    async fn get_entry(&self, key: &str) -> Result<Option<Entry>> {
        let request_time = Instant::now();
        let entry = self.etcd.get_store().get_entry(key).await?;
        if let Some(contact_time) = self.contact_time.lock().as_mut()
            && request_time <= *contact_time + MAX_CONTACT_INTERVAL
        {
            *contact_time = request_time.max(*contact_time);
        }
        Ok(entry)
    }

    async fn list_entries(&self, prefix: &str) -> Result<(Vec<Entry>, Revision)> {
        self.etcd.get_store().list_entries(prefix).await
    }

    async fn commit_transaction(
        &self,
        conditions: Vec<Condition>,
        operations: Vec<Operation>,
    ) -> Result<Option<Revision>> {
        let request_time = Instant::now();
        if self.contact_time.lock().is_some_and(|contact_time| request_time > contact_time + MAX_CONTACT_INTERVAL) {
            end_period(&self.etcd).await?;
            *self.contact_time.lock() = Some(request_time);
        }
        self.etcd.get_store().commit_transaction(conditions, operations).await
    }

    async fn watch_entries(&self, prefix: &str, first_revision: Revision) -> Result<EventStream> {
        self.etcd.get_store().watch_entries(prefix, first_revision).await
    }

    fn has_wrong_contents(&self) -> bool {
        self.etcd.get_store().has_wrong_contents()
    }
}
