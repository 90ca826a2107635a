//! Linearizable reads and writes.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use branchline_types::{Error, Result};
use branchline_wire::NodeTls;

use crate::backup_barrier::BackupBarrier;
use crate::record::format_key;
use crate::store::Store;
use crate::store::etcd::EtcdStore;
use crate::store::memory::MemoryStore;
use crate::unknown_records::UnknownRecords;
use crate::{EtcdConfig, Record, RecordKey, Revision, TableCache, Transaction, Versioned, retry_while_unavailable};

/// Clones share one connection. After an `Unavailable` error, a transaction may or may not have been applied.
#[derive(Clone)]
pub struct Metadata {
    store: Arc<dyn Store>,
    pub(crate) backup_barrier: Arc<BackupBarrier>,
    pub(crate) unknown_records: Arc<UnknownRecords>,
    pub(crate) has_latest_format: Arc<AtomicBool>,
}

impl Metadata {
    pub fn new(store: Arc<dyn Store>) -> Self {
        Self {
            store,
            backup_barrier: Arc::default(),
            unknown_records: Arc::default(),
            has_latest_format: Arc::default(),
        }
    }

    /// Connects on first use. It requires a Tokio runtime.
    pub fn connect_to_etcd(config: EtcdConfig, tls: Option<&NodeTls>) -> Result<Self> {
        Ok(Self::new(Arc::new(EtcdStore::new(config, tls)?)))
    }

    /// For tests and simulation.
    pub fn create_in_memory() -> Self {
        Self::new(Arc::new(MemoryStore::default()))
    }

    /// For backups, which copy keys of every table.
    pub fn get_store(&self) -> &dyn Store {
        &*self.store
    }

    pub async fn get_record<R: Record>(&self, key: &R::Key) -> Result<Option<Versioned<R>>> {
        let entry = self.store.get_entry(&format_key::<R>(key)).await?;
        entry.map(|entry| self.unknown_records.decode_entry(&entry)).transpose()
    }

    /// Returns `NotFound` for an absent record.
    pub async fn get_required<R: Record>(&self, key: &R::Key) -> Result<Versioned<R>> {
        let build_error = || Error::not_found(format!("metadata key {} does not exist", format_key::<R>(key)));
        self.get_record(key).await?.ok_or_else(build_error)
    }

    async fn decode_records<R: Record>(&self, prefix: &impl RecordKey) -> Result<Vec<Result<Versioned<R>>>> {
        let (entries, _) = self.store.list_entries(&format_key::<R>(prefix)).await?;
        let records = entries.iter().filter(|entry| entry.is_record());
        Ok(records.map(|entry| self.unknown_records.decode_entry(entry)).collect())
    }

    /// Returns one snapshot of the records under `prefix`, in key order. The prefix `&()` selects the whole table. It
    /// fails if one of them cannot be decoded.
    pub async fn list_records<R: Record>(&self, prefix: &impl RecordKey) -> Result<Vec<Versioned<R>>> {
        self.decode_records(prefix).await?.into_iter().collect()
    }

    /// Like `list_records`, but it skips the records that cannot be decoded. The caller must conclude nothing from a
    /// record's absence.
    pub async fn list_known_records<R: Record>(&self, prefix: &impl RecordKey) -> Result<Vec<Versioned<R>>> {
        Ok(self.decode_records(prefix).await?.into_iter().flatten().collect())
    }

    /// Returns the new revision, or `None` if a condition failed.
    pub async fn commit_transaction(&self, transaction: Transaction) -> Result<Option<Revision>> {
        self.unknown_records.check_transaction(&transaction)?;
        self.store.commit_transaction(transaction.conditions, transaction.operations).await
    }

    /// Writes unconditionally.
    pub async fn put_record<R: Record>(&self, record: &R) -> Result<()> {
        self.commit_transaction(Transaction::new().put_record(record)).await.map(drop)
    }

    /// Applies `modify` to an existing record by compare-and-swap, repeating on conflict, and returns the result.
    pub async fn update_record<R: Record>(
        &self,
        key: &R::Key,
        mut modify: impl FnMut(&mut R) -> Result<()>,
    ) -> Result<Versioned<R>> {
        loop {
            let mut record = self.get_required::<R>(key).await?;
            modify(&mut record.value)?;
            let transaction = Transaction::new().require_unchanged(&record).put_record(&record.value);
            if let Some(revision) = self.commit_transaction(transaction).await? {
                return Ok(Versioned { value: record.value, revision });
            }
        }
    }

    /// Loads a table, and follows it until every clone of the cache is dropped. Create one per table and process.
    /// It waits for etcd.
    pub async fn watch_table<R: Record>(&self) -> Result<TableCache<R>> {
        self.watch_prefix(&()).await
    }

    /// Like `watch_table`, but etcd sends only the records under `prefix`.
    pub async fn watch_prefix<R: Record>(&self, prefix: &impl RecordKey) -> Result<TableCache<R>> {
        let prefix = format_key::<R>(prefix);
        retry_while_unavailable(|| TableCache::start(self.clone(), prefix.clone())).await
    }
}
