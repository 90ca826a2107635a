//! A copy of etcd's contents in memory, kept current by a watch.

use std::collections::{BTreeMap, BTreeSet};

use branchline_metadata::records::{
    BackupConfirmationRecord, BackupRequestRecord, BranchNameRecord, BucketTokenRecord, ClusterRecord,
    DatabaseNameRecord, LeaderRecord, PeriodRecord,
};
use branchline_metadata::store::etcd_guard::LAST_CHANGE_KEY;
use branchline_metadata::store::{Entry, Event, Update};
use branchline_metadata::{Revision, Transaction, Versioned, format_key};
use branchline_types::{ClusterId, Error, Result, Timestamp};
use object_store::path::Path;

use crate::format::{Backup, FORMAT_VERSION, Sequence, StoredValue};

/// etcd's contents between two transactions, without the heartbeat, the keys from `LAST_CHANGE_KEY` down and the
/// records of backup requests.
#[derive(Default)]
pub struct Mirror {
    /// The first cluster that this process saw. It follows no other.
    cluster: Option<ClusterRecord>,
    cluster_revision: Revision,
    /// False in a store in memory, whose transactions do not write `LAST_CHANGE_KEY`.
    has_last_change: bool,
    requested_revision: Revision,
    confirmation: Option<Versioned<BackupConfirmationRecord>>,
    entries: BTreeMap<String, StoredValue>,
    pub sequence: Sequence,
    /// Keys that changed since the last full backup began.
    pub changed_keys: BTreeSet<String>,
    /// Whether the contents changed, or a backup was requested, since the last backup was built.
    pub has_changed: bool,
}

impl Mirror {
    /// The sequence takes only revisions that `LAST_CHANGE_KEY` has had, because nodes compare the two. An operator's
    /// `etcdctl put` does not write that key.
    fn advance_sequence(&mut self, event: &Event) {
        match event {
            Event::Put(entry) if entry.key == LAST_CHANGE_KEY || !self.has_last_change => {
                self.has_changed |= self.sequence.revision < self.requested_revision;
                (self.sequence.revision, self.sequence.delete_count) = (entry.revision, 0);
            }
            _ => self.sequence.delete_count += 1,
        }
    }

    fn apply_event(&mut self, event: Event) {
        self.advance_sequence(&event);
        let revision = event.get_revision();
        let (key, value) = match event {
            Event::Put(entry) => (entry.key, Some(StoredValue::new(entry.value))),
            Event::Delete { key, .. } => (key, None),
        };
        if key == format_key::<PeriodRecord>(&()) {
            self.sequence.period = value.as_ref().and_then(|value| serde_json::from_slice(value.as_bytes()).ok());
        }
        let is_request = key == format_key::<BackupRequestRecord>(&());
        // Clients wait for the backup of a new name. See `BackupProgress`.
        let name_prefixes = [format_key::<BranchNameRecord>(&()), format_key::<DatabaseNameRecord>(&())];
        if is_request || (value.is_some() && name_prefixes.iter().any(|prefix| key.starts_with(prefix))) {
            // Unchanged contents are uploaded too, so that the name sorts after every backup that lacks a deletion.
            self.has_changed |= revision > self.requested_revision;
            self.requested_revision = self.requested_revision.max(revision);
        }
        if is_request {
            return;
        }
        if key == format_key::<BackupConfirmationRecord>(&()) {
            let record = value.and_then(|value| serde_json::from_slice(value.as_bytes()).ok());
            self.confirmation = record.map(|value| Versioned { value, revision });
            return;
        }
        if key.starts_with(LAST_CHANGE_KEY)
            || key == format_key::<LeaderRecord>(&())
            || key == format_key::<BucketTokenRecord>(&())
            || self.entries.get(&key) == value.as_ref()
        {
            return;
        }
        match value {
            Some(value) => self.entries.insert(key.clone(), value),
            None => self.entries.remove(&key),
        };
        self.changed_keys.insert(key);
        self.has_changed = true;
    }

    pub fn apply_update(&mut self, update: Update) -> Result<()> {
        match update {
            Update::Snapshot(entries, revision) => self.replace_entries(entries, revision)?,
            Update::Events(events) => events.into_iter().for_each(|event| self.apply_event(event)),
        }
        Ok(())
    }

    fn replace_entries(&mut self, entries: Vec<Entry>, revision: Revision) -> Result<()> {
        // etcd's own revision also counts other applications' changes, and can be raised in an old state.
        let last_change = entries.iter().find(|entry| entry.key == LAST_CHANGE_KEY).map(|entry| entry.revision);
        let revision = last_change.unwrap_or(revision);
        let cluster_entry = entries.iter().find(|entry| entry.key == format_key::<ClusterRecord>(&()));
        let listed_cluster = cluster_entry.and_then(|entry| serde_json::from_slice(&entry.value).ok());
        self.cluster = self.cluster.or(listed_cluster);
        let cluster = self.cluster.ok_or_else(|| Error::unavailable("etcd holds no cluster yet"))?;
        if listed_cluster != Some(cluster) || revision < self.sequence.revision {
            return Err(Error::fenced("etcd was erased or replaced, so it is not backed up; restart this node"));
        }
        self.has_last_change = last_change.is_some();
        self.cluster_revision = cluster_entry.map_or(0, |entry| entry.revision);
        let is_deleted = |key: &&String| entries.binary_search_by(|entry| entry.key.cmp(key)).is_err();
        let deletions: Vec<_> =
            self.entries.keys().filter(is_deleted).map(|key| Event::Delete { key: key.clone(), revision }).collect();
        for event in deletions.into_iter().chain(entries.into_iter().map(Event::Put)) {
            self.apply_event(event);
        }
        self.sequence = Sequence { restore_count: cluster.restore_count, revision, delete_count: 0, ..self.sequence };
        Ok(())
    }

    pub fn get_cluster_id(&self) -> Option<ClusterId> {
        self.cluster?.id
    }

    /// Returns the revision of the last request, unless a node has confirmed it.
    pub fn get_pending_request(&self) -> Option<Revision> {
        Some(self.requested_revision).filter(|&revision| !self.is_confirmed(revision))
    }

    pub fn is_confirmed(&self, revision: Revision) -> bool {
        self.confirmation.as_ref().map_or(0, |confirmation| confirmation.included_revision) >= revision
    }

    /// Returns the answer to a pending request, after an upload of `included_revision`. The transaction fails in a
    /// restored etcd, whose revisions are unrelated.
    pub fn build_confirmation(&self, included_revision: Revision) -> Option<Transaction> {
        self.get_pending_request().filter(|_| !self.is_confirmed(included_revision))?;
        let cluster = Versioned { value: self.cluster?, revision: self.cluster_revision };
        let transaction =
            Transaction::new().require_unchanged(&cluster).require_current(&(), self.confirmation.as_ref());
        Some(transaction.put_record(&BackupConfirmationRecord { included_revision }))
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
        let restore_count = self.sequence.restore_count;
        let base = base.map(Path::to_string);
        Backup { format_version: FORMAT_VERSION, restore_count, created_at: Timestamp::now(), base, entries }
    }
}

#[test]
fn sequence_has_only_revisions_of_the_last_change_key() {
    let build_entry = |key: &str, value: &[u8], revision| Entry { key: key.into(), value: value.into(), revision };
    let cluster = build_entry(&format_key::<ClusterRecord>(&()), br#"{"restore_count":0}"#, 1);
    let mut mirror = Mirror::default();
    mirror.apply_update(Update::Snapshot(vec![cluster, build_entry(LAST_CHANGE_KEY, b"", 1)], 1)).unwrap();
    let mut apply_puts = |keys: &[&str], revision| {
        let events = keys.iter().map(|key| Event::Put(build_entry(key, b"{}", revision)));
        mirror.apply_update(Update::Events(events.collect())).unwrap();
        (mirror.sequence.revision, mirror.sequence.delete_count, mirror.get_pending_request())
    };
    assert_eq!(apply_puts(&["branchline/v1/logs/1/"], 2), (1, 1, None));
    assert_eq!(apply_puts(&[&format_key::<BackupRequestRecord>(&()), LAST_CHANGE_KEY], 3), (3, 0, Some(3)));
}
