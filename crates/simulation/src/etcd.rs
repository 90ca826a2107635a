//! One node's connection to the simulated etcd. The seeded defects live here, so production code has no test switches.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use branchline_metadata::records::{
    BackupConfirmationRecord, BranchRecord, HorizonRecord, ManifestRecord, ReaderPinRecord, ShardMapRecord,
};
use branchline_metadata::store::{Condition, Entry, EventStream, Operation, Store};
use branchline_metadata::{Record, Revision, format_key};
use branchline_types::{Error, Lsn, Result};
use futures::StreamExt;
use parking_lot::Mutex;

use crate::network::{ETCD_HOST, Host, Network};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Defect {
    /// A branch's creation does not require an unchanged horizon.
    CreateWithoutHorizonCondition,
    /// A page server's cleanup uses fork points that it read before the horizons.
    ReadPinsBeforeHorizons,
    /// A page server's cleanup sees no reader pins.
    IgnoreReaderPins,
    /// A manifest's publication, which permits deletions, does not require the owner's generation.
    PublishWithoutGeneration,
    /// The controller deletes archived WAL as if every shard had flushed it.
    DeleteUnflushedWal,
    /// The controller purges a deleted branch that has descendants.
    PurgeAncestors,
    /// Nodes delete data without waiting for the metadata backup.
    DeleteBeforeBackup,
    /// A restored log counts as complete.
    IgnoreMissedEpochs,
}

pub struct EtcdConnection {
    pub host: Host,
    pub network: Arc<Network>,
    pub store: Arc<dyn Store>,
    pub defect: Option<Defect>,
    /// The last result for each prefix.
    pub previous_lists: Mutex<BTreeMap<String, Vec<Entry>>>,
}

fn is_in_table<R: Record>(key: &str) -> bool {
    key.starts_with(&format_key::<R>(&()))
}

fn rewrite_records<R: Record>(entries: &mut [Entry], rewrite: impl Fn(&mut R)) {
    for entry in entries.iter_mut().filter(|entry| is_in_table::<R>(&entry.key)) {
        let mut record = serde_json::from_slice(&entry.value).expect("records are well-formed");
        rewrite(&mut record);
        entry.value = serde_json::to_vec(&record).expect("records serialize as JSON");
    }
}

impl EtcdConnection {
    fn apply_defect_to_list(&self, prefix: &str, entries: &mut Vec<Entry>) {
        let is_page_server = self.host.starts_with("page");
        let is_controller = self.host.starts_with("controller");
        match self.defect {
            Some(Defect::ReadPinsBeforeHorizons) if is_page_server && is_in_table::<BranchRecord>(prefix) => {
                let previous = self.previous_lists.lock().insert(prefix.to_owned(), entries.clone());
                *entries = previous.unwrap_or(std::mem::take(entries));
            }
            Some(Defect::IgnoreReaderPins) if is_page_server && is_in_table::<ReaderPinRecord>(prefix) => {
                entries.clear()
            }
            Some(Defect::DeleteUnflushedWal) if is_controller => {
                rewrite_records(entries, |manifest: &mut ManifestRecord| manifest.durable_lsn = Lsn::MAX)
            }
            Some(Defect::PurgeAncestors) if is_controller => {
                rewrite_records(entries, |branch: &mut BranchRecord| branch.ancestry.clear())
            }
            _ => {}
        }
    }

    /// Keeps `Defect::PurgeAncestors` out of stored records. The controller writes a listed record back when it deletes
    /// an expired branch, and the oracle computes the expected pages from the stored ancestry.
    async fn restore_stored_ancestry(&self, operations: &mut [Operation]) -> Result<()> {
        let parse_branch =
            |value: &[u8]| serde_json::from_slice::<BranchRecord>(value).expect("records are well-formed");
        for operation in operations {
            if let Operation::Put { key, value } = operation
                && is_in_table::<BranchRecord>(key)
                && let Some(stored) = self.store.get_entry(key).await?
            {
                let branch = BranchRecord { ancestry: parse_branch(&stored.value).ancestry, ..parse_branch(value) };
                *value = serde_json::to_vec(&branch).expect("records serialize as JSON");
            }
        }
        Ok(())
    }

    fn is_condition_dropped(&self, condition: &Condition, written_keys: &[&str]) -> bool {
        let (Condition::HasRevision { key, .. } | Condition::Exists { key }) = condition;
        match self.defect {
            Some(Defect::CreateWithoutHorizonCondition) => {
                is_in_table::<HorizonRecord>(key) && written_keys.iter().any(|key| is_in_table::<BranchRecord>(key))
            }
            Some(Defect::PublishWithoutGeneration) => {
                is_in_table::<ShardMapRecord>(key) && written_keys.iter().any(|key| is_in_table::<ManifestRecord>(key))
            }
            _ => false,
        }
    }
}

fn list_keys(operations: &[Operation]) -> Vec<&str> {
    operations.iter().map(|(Operation::Put { key, .. } | Operation::DeletePrefix { prefix: key })| &**key).collect()
}

#[async_trait]
impl Store for EtcdConnection {
    async fn get_entry(&self, key: &str) -> Result<Option<Entry>> {
        if self.defect == Some(Defect::DeleteBeforeBackup) && is_in_table::<BackupConfirmationRecord>(key) {
            let confirmation = BackupConfirmationRecord { included_revision: Revision::MAX };
            let value = serde_json::to_vec(&confirmation).expect("records serialize as JSON");
            return Ok(Some(Entry { key: key.into(), value, revision: 1 }));
        }
        self.network.send_read(self.host, ETCD_HOST, self.store.get_entry(key)).await?
    }

    async fn list_entries(&self, prefix: &str) -> Result<(Vec<Entry>, Revision)> {
        let (mut entries, revision) =
            self.network.send_read(self.host, ETCD_HOST, self.store.list_entries(prefix)).await??;
        self.apply_defect_to_list(prefix, &mut entries);
        Ok((entries, revision))
    }

    async fn commit_transaction(
        &self,
        mut conditions: Vec<Condition>,
        mut operations: Vec<Operation>,
    ) -> Result<Option<Revision>> {
        if self.defect == Some(Defect::PurgeAncestors) {
            self.restore_stored_ancestry(&mut operations).await?;
        }
        conditions.retain(|condition| !self.is_condition_dropped(condition, &list_keys(&operations)));
        let store = self.store.clone();
        let host = self.host;
        let keys = list_keys(&operations).join(" ");
        let target = keys.clone();
        let commit = async move {
            let revision = store.commit_transaction(conditions, operations).await?;
            tracing::info!(host, ?revision, keys, "etcd transaction");
            Ok(revision)
        };
        self.network.send_write(host, ETCD_HOST, target, commit).await?
    }

    async fn watch_entries(&self, prefix: &str, first_revision: Revision) -> Result<EventStream> {
        let watch = self.store.watch_entries(prefix, first_revision);
        let events = self.network.send_read(self.host, ETCD_HOST, watch).await??;
        let network = self.network.clone();
        let host = self.host;
        let deliver_events = move |events| {
            let network = network.clone();
            async move {
                network.cross_link(ETCD_HOST, host).await;
                let is_broken = rand::random_bool(network.faults.borrow().loss_probability);
                if is_broken { Err(Error::unavailable("the watch was broken")) } else { events }
            }
        };
        Ok(events.then(deliver_events).boxed())
    }
}
