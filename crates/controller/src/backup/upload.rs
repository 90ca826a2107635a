//! Follows etcd, and uploads its state after each change.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use branchline_metadata::records::ClusterRecord;
use branchline_metadata::store::Event;
use branchline_metadata::{KEY_ROOT, Metadata, format_key};
use branchline_types::{Error, Result, Timestamp};
use futures::StreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::format::{Backup, FORMAT_VERSION, Sequence, list_backups};
use crate::records::LeaderRecord;

const MIN_UPLOAD_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Each upload repeats all changes since the last full backup, so these bound its size and the age of its base.
const MAX_CHANGED_KEYS: usize = 1000;
const MAX_BASE_AGE: Duration = Duration::from_secs(600);
/// The objects of other controller processes are deleted once they are this much older than a full backup.
const FOREIGN_BACKUP_RETENTION: Duration = Duration::from_secs(3600);

/// etcd's contents between two transactions, without the leader's heartbeat.
#[derive(Default)]
struct Mirror {
    entries: BTreeMap<String, String>,
    sequence: Sequence,
    /// Keys that changed since the last full backup began.
    changed_keys: BTreeSet<String>,
}

impl Mirror {
    /// Returns true if the contents changed.
    fn apply_event(&mut self, event: Event) -> Result<bool> {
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
            return Ok(false);
        }
        match value {
            Some(value) => self.entries.insert(key.clone(), value),
            None => self.entries.remove(&key),
        };
        self.changed_keys.insert(key);
        Ok(true)
    }

    fn build_backup(&mut self, base: Option<&Path>) -> Backup {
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

async fn follow_etcd(
    metadata: &Metadata,
    cluster: ClusterRecord,
    mirror: &Mutex<Mirror>,
    changed: &Notify,
) -> Result<()> {
    let (entries, revision) = metadata.get_store().list_entries(KEY_ROOT).await?;
    let cluster_entry = entries.iter().find(|entry| entry.key == format_key::<ClusterRecord>(&()));
    let is_same_cluster = cluster_entry.is_some_and(|entry| serde_json::from_slice(&entry.value).ok() == Some(cluster));
    if !is_same_cluster || revision < mirror.lock().sequence.revision {
        return Err(Error::fenced(
            "etcd was erased or replaced, so its contents are not backed up; restart this controller",
        ));
    }
    {
        let mut mirror = mirror.lock();
        let is_deleted = |key: &&String| entries.binary_search_by(|entry| entry.key.cmp(key)).is_err();
        let deletions: Vec<_> =
            mirror.entries.keys().filter(is_deleted).map(|key| Event::Delete { key: key.clone() }).collect();
        for event in deletions.into_iter().chain(entries.into_iter().map(Event::Put)) {
            mirror.apply_event(event)?;
        }
        mirror.sequence = Sequence { restore_count: cluster.restore_count, revision, delete_count: 0 };
        changed.notify_one();
    }
    let mut batches = metadata.get_store().watch_entries(KEY_ROOT, revision + 1).await?;
    while let Some(events) = batches.next().await {
        let mut mirror = mirror.lock();
        for event in events? {
            if mirror.apply_event(event)? {
                changed.notify_one();
            }
        }
    }
    Ok(())
}

/// This process's objects.
#[derive(Default)]
struct Uploader {
    /// The full backup that `Mirror::changed_keys` refer to, and when it began.
    base: Option<(Path, Instant)>,
    /// Deleted after the next upload that does not need them.
    uploaded: Vec<Path>,
}

impl Uploader {
    async fn upload_state(&mut self, objects: &dyn ObjectStore, mirror: &Mutex<Mirror>) -> Result<()> {
        let (backup, sequence) = {
            let mut mirror = mirror.lock();
            self.base
                .take_if(|(_, time)| time.elapsed() > MAX_BASE_AGE || mirror.changed_keys.len() > MAX_CHANGED_KEYS);
            (mirror.build_backup(self.base.as_ref().map(|(path, _)| path)), mirror.sequence)
        };
        let path = backup.write_object(objects, sequence).await?;
        let (base, _) = self.base.get_or_insert((path.clone(), Instant::now()));
        self.uploaded.push(path.clone());
        let mut obsolete: Vec<_> = self.uploaded.extract_if(.., |old| old != base && *old != path).collect();
        if *base == path {
            let backups = list_backups(objects).await?;
            let written_at = backups.iter().find(|backup| backup.location == path).map(|backup| backup.last_modified);
            let limit = written_at.map(|time| time - FOREIGN_BACKUP_RETENTION);
            let expired =
                backups.into_iter().filter(|backup| backup.location < path && Some(backup.last_modified) < limit);
            obsolete.extend(
                expired.map(|backup| backup.location).filter(|old| !obsolete.contains(old)).collect::<Vec<_>>(),
            );
        }
        for path in obsolete {
            objects.delete(&path).await.map_err(Error::unavailable)?;
        }
        Ok(())
    }
}

pub async fn back_up_metadata(metadata: &Metadata, objects: &dyn ObjectStore, cluster: ClusterRecord) -> Infallible {
    let (mirror, changed) = (Mutex::default(), Notify::new());
    let follow_changes = async {
        loop {
            match follow_etcd(metadata, cluster, &mirror, &changed).await {
                Err(error) if !error.is_retryable() => tracing::error!(%error, "cannot follow etcd for its backup"),
                result => tracing::debug!(?result, "restarting the watch of the metadata backup"),
            }
            sleep(RETRY_DELAY).await;
        }
    };
    let upload_changes = async {
        let mut uploader = Uploader::default();
        loop {
            changed.notified().await;
            while let Err(error) = uploader.upload_state(objects, &mirror).await {
                tracing::warn!(%error, "cannot back up the metadata");
                sleep(RETRY_DELAY).await;
            }
            sleep(MIN_UPLOAD_INTERVAL).await;
        }
    };
    tokio::select! {
        never = follow_changes => never,
        never = upload_changes => never,
    }
}
