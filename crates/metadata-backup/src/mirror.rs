//! A copy of etcd's contents in memory, kept current by a watch.

use std::collections::{BTreeMap, BTreeSet};

use branchline_metadata::records::{ClusterRecord, LeaderRecord};
use branchline_metadata::store::{Entry, Event};
use branchline_metadata::{KEY_ROOT, Metadata, Revision, format_key};
use branchline_types::{Error, Result, Timestamp};
use futures::StreamExt;
use object_store::path::Path;
use parking_lot::Mutex;

use crate::format::{Backup, FORMAT_VERSION, Sequence};

/// etcd's contents between two transactions, without the leader's heartbeat.
#[derive(Default)]
pub struct Mirror {
    /// The first cluster that this process saw. It follows no other.
    cluster: Option<ClusterRecord>,
    entries: BTreeMap<String, String>,
    pub sequence: Sequence,
    /// Keys that changed since the last full backup began.
    pub changed_keys: BTreeSet<String>,
    /// Whether the contents changed since the last backup was built.
    pub has_changed: bool,
}

impl Mirror {
    fn apply_event(&mut self, event: Event) -> Result<()> {
        let (key, value) = match event {
            Event::Put(entry) => {
                (self.sequence.revision, self.sequence.delete_count) = (entry.revision, 0);
                (entry.key, Some(String::from_utf8(entry.value).map_err(Error::corruption)?))
            }
            Event::Delete { key } => {
                self.sequence.delete_count += 1;
                (key, None)
            }
        };
        if key == format_key::<LeaderRecord>(&()) || self.entries.get(&key) == value.as_ref() {
            return Ok(());
        }
        match value {
            Some(value) => self.entries.insert(key.clone(), value),
            None => self.entries.remove(&key),
        };
        self.changed_keys.insert(key);
        self.has_changed = true;
        Ok(())
    }

    fn replace_entries(&mut self, entries: Vec<Entry>, revision: Revision) -> Result<()> {
        let cluster_entry = entries.iter().find(|entry| entry.key == format_key::<ClusterRecord>(&()));
        let listed_cluster = cluster_entry.and_then(|entry| serde_json::from_slice(&entry.value).ok());
        self.cluster = self.cluster.or(listed_cluster);
        let cluster = self.cluster.ok_or_else(|| Error::unavailable("etcd holds no cluster yet"))?;
        if listed_cluster != Some(cluster) || revision < self.sequence.revision {
            return Err(Error::fenced("etcd was erased or replaced, so it is not backed up; restart this node"));
        }
        let is_deleted = |key: &&String| entries.binary_search_by(|entry| entry.key.cmp(key)).is_err();
        let deletions: Vec<_> =
            self.entries.keys().filter(is_deleted).map(|key| Event::Delete { key: key.clone() }).collect();
        for event in deletions.into_iter().chain(entries.into_iter().map(Event::Put)) {
            self.apply_event(event)?;
        }
        self.sequence = Sequence { restore_count: cluster.restore_count, revision, delete_count: 0 };
        Ok(())
    }

    pub fn build_backup(&mut self, base: Option<&Path>) -> Backup {
        self.has_changed = false;
        let entries = match base {
            Some(_) => self.changed_keys.iter().map(|key| (key.clone(), self.entries.get(key).cloned())).collect(),
            None => {
                self.changed_keys.clear();
                self.entries.iter().map(|(key, value)| (key.clone(), Some(value.clone()))).collect()
            }
        };
        let (restore_count, base) = (self.sequence.restore_count, base.map(Path::to_string));
        Backup { format_version: FORMAT_VERSION, restore_count, created_at: Timestamp::now(), base, entries }
    }
}

/// Updates `mirror` until the watch ends, and calls `on_update` after each batch of etcd's transactions.
pub async fn follow_etcd(metadata: &Metadata, mirror: &Mutex<Mirror>, on_update: impl Fn()) -> Result<()> {
    let (entries, revision) = metadata.get_store().list_entries(KEY_ROOT).await?;
    mirror.lock().replace_entries(entries, revision)?;
    on_update();
    let mut batches = metadata.get_store().watch_entries(KEY_ROOT, revision + 1).await?;
    while let Some(events) = batches.next().await {
        let mut mirror = mirror.lock();
        events?.into_iter().try_for_each(|event| mirror.apply_event(event))?;
        on_update();
    }
    Ok(())
}
