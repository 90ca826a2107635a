//! An in-memory metadata store whose transactions can fail.

use async_trait::async_trait;
use branchline_metadata::Revision;
use branchline_metadata::store::memory::MemoryStore;
use branchline_metadata::store::{Condition, Entry, EventStream, Operation, Store};
use branchline_types::{Error, Result};
use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Outage {
    #[default]
    None,
    /// Every call fails without effect.
    Total,
    /// Transactions fail without effect.
    LostRequests,
    /// The next transaction takes effect but fails, and then the outage is total.
    LostReply,
}

#[derive(Default)]
pub struct FaultyStore {
    store: MemoryStore,
    pub outage: Mutex<Outage>,
    pub failed_transaction_count: Mutex<usize>,
}

impl FaultyStore {
    fn check_reachable(&self) -> Result<()> {
        if *self.outage.lock() == Outage::Total { Err(Error::unavailable("etcd is down")) } else { Ok(()) }
    }
}

#[async_trait]
impl Store for FaultyStore {
    async fn get_entry(&self, key: &str) -> Result<Option<Entry>> {
        self.check_reachable()?;
        self.store.get_entry(key).await
    }

    async fn list_entries(&self, prefix: &str) -> Result<(Vec<Entry>, Revision)> {
        self.check_reachable()?;
        self.store.list_entries(prefix).await
    }

    async fn commit_transaction(
        &self,
        conditions: Vec<Condition>,
        operations: Vec<Operation>,
    ) -> Result<Option<Revision>> {
        let outage = *self.outage.lock();
        match outage {
            Outage::None => return self.store.commit_transaction(conditions, operations).await,
            Outage::Total | Outage::LostRequests => {}
            Outage::LostReply => {
                *self.outage.lock() = Outage::Total;
                self.store.commit_transaction(conditions, operations).await?;
            }
        }
        *self.failed_transaction_count.lock() += 1;
        Err(Error::unavailable("the transaction timed out"))
    }

    async fn watch_entries(&self, prefix: &str, first_revision: Revision) -> Result<EventStream> {
        self.store.watch_entries(prefix, first_revision).await
    }
}
