//! Rebuilds, from the log servers' chunks, the epochs that etcd recorded after its last backup.
//!
//! A journal does not show whether an epoch was recorded, but its [`WriterTag`] makes that irrelevant:
//!
//! - A writer sends chunks only once its first epoch is recorded. So chunks with a new tag prove a takeover,
//!   and the first of them starts where the previous writer's WAL ends. Any later WAL of that writer is void.
//! - A writer's further epochs, recorded or not, continue one byte string. So the longest holds all of its commits.
//!
//! A journal can have recycled WAL that only unrecorded archive objects hold. Those are recorded first, and the recovery
//! is repeated from their end. An empty disk lists no epochs, so objects after the end of all journals may mean that
//! some are lost.

use std::collections::BTreeMap;
use std::ops::Range;

use branchline_metadata::records::*;
use branchline_metadata::{Transaction, Versioned};
use branchline_postgres_format::SegmentSize;
use branchline_types::{BranchId, ComputeId, EpochNumber, Error, Lsn, Result};
use futures::future::join_all;

use super::LogClient;
use crate::protocol::QUORUM_SIZE;
use crate::protocol::messages::{EpochKey, Inventory, ReplicaAddress};
use crate::protocol::recoverer::{Network, Recoverer};
use crate::request::{ReplicaRequest, Request, Scan};
use crate::scan::Target;

/// No writer or server process has this identity. A takeover of a rebuilt epoch therefore waits for all its replicas.
const UNKNOWN_IDENTITY: u64 = 0;

pub(super) enum RecoveryMode<'a> {
    Safe,
    /// An operator has chosen to continue from whatever the object store and the log servers that answer hold. The
    /// recovery replaces `archive` if it finds a longer one, which the caller must record together with the log.
    AcceptDataLoss {
        archive: &'a mut Option<ArchiveRecord>,
    },
}

struct StoredEpoch {
    key: EpochKey,
    range: Range<Lsn>,
    holders: Vec<EpochReplica>,
}

/// What all log servers hold of one branch.
#[derive(Default)]
struct ClusterInventory {
    servers: Vec<EpochReplica>,
    epochs: BTreeMap<EpochKey, StoredEpoch>,
}

impl ClusterInventory {
    fn has_wal_after(&self, lsn: Lsn) -> bool {
        self.epochs.values().any(|stored| stored.range.end > lsn)
    }

    /// Tells whether `restored` shows that no log server has lost its disk since the backup.
    fn has_recorded_disks(&self, restored: &LogRecord) -> bool {
        let replicas = restored.epochs.iter().flat_map(|epoch| &epoch.replicas);
        self.servers.iter().all(|server| replicas.clone().any(|replica| replica.identity.disk == server.identity.disk))
    }

    fn build_empty_epoch(&self, number: EpochNumber, start: LogCursor) -> Epoch {
        let replicas = self.servers.iter().take(QUORUM_SIZE).cloned().collect();
        Epoch { number, nonce: rand::random(), writer: ComputeId(UNKNOWN_IDENTITY), replicas, start, end: Some(start) }
    }

    /// Returns `stored` as the next epoch of `log`, on at least a quorum of servers.
    fn build_epoch(&self, stored: &StoredEpoch, log: &LogRecord) -> Epoch {
        let other_servers = self.servers.iter().filter(|server| !stored.holders.contains(server));
        let replicas = stored.holders.iter().chain(other_servers).take(stored.holders.len().max(QUORUM_SIZE));
        Epoch {
            number: stored.key.number,
            nonce: stored.key.nonce,
            writer: ComputeId(UNKNOWN_IDENTITY),
            replicas: replicas.cloned().collect(),
            start: log.get_next_start(),
            end: None,
        }
    }
}

/// Replaces the epochs of `log`, which the archive covers up to `end`, by an empty one at `end`.
fn skip_archived_wal(log: &mut LogRecord, end: LogCursor, inventory: &ClusterInventory) {
    let number = log.epochs.last().map(|epoch| epoch.number).unwrap_or_default();
    log.epochs = vec![inventory.build_empty_epoch(number, end)];
}

impl StoredEpoch {
    fn get_tag(&self) -> WriterTag {
        WriterTag::from_nonce(self.key.nonce)
    }
}

fn build_recovery_error(branch: BranchId, cause: String) -> Error {
    Error::unavailable(format!(
        "the restored metadata may lack commits of branch {branch}, and {cause}; start all log servers with their disks \
         or, if those are gone, run `branchline branch recover BRANCH --accept-data-loss`"
    ))
}

impl LogClient {
    /// An epoch that the backup lacks can be on any log server.
    async fn load_inventory(&self, branch: BranchId, mode: &RecoveryMode<'_>) -> Result<ClusterInventory> {
        self.get_nodes().require_complete(&())?;
        let mut nodes = self.get_nodes().list_records(&());
        nodes.retain(|node| node.role == NodeRole::LogServer);
        let mut calls = Vec::new();
        for node in &nodes {
            calls.push(self.0.pool.start_call::<Inventory>(&node.name, Request::ListEpochs(branch)));
        }
        let mut inventory = ClusterInventory::default();
        for (reply, node) in join_all(calls).await.into_iter().zip(nodes) {
            let Inventory { identity, epochs } = match reply {
                Ok(reply) => reply,
                Err(_) if matches!(mode, RecoveryMode::AcceptDataLoss { .. }) => continue,
                Err(error) => return Err(build_recovery_error(branch, format!("a search for them failed ({error})"))),
            };
            let identity = LogServerIdentity { process: UNKNOWN_IDENTITY, ..identity };
            let server = EpochReplica { node: node.name.clone(), identity };
            for (key, range) in epochs {
                let new_epoch = StoredEpoch { key, range: range.clone(), holders: Vec::new() };
                let stored = inventory.epochs.entry(key).or_insert(new_epoch);
                stored.range = stored.range.start.min(range.start)..stored.range.end.max(range.end);
                stored.holders.push(server.clone());
            }
            inventory.servers.push(server);
        }
        Ok(inventory)
    }

    /// Removes the WAL after the record boundary `end_lsn` from `log`, whose epochs are closed.
    async fn truncate_log(&self, log: &mut LogRecord, end_lsn: Lsn, archived: LogCursor) -> Result<()> {
        log.epochs.retain(|epoch| epoch.start.get_lsn() <= end_lsn);
        let old_end_lsn = log.get_closed_end().lsn;
        let Some(epoch) = log.epochs.last_mut().filter(|_| old_end_lsn > end_lsn) else { return Ok(()) };
        let start = epoch.start.select_later(archived);
        let scan = Scan { start, end: Some(old_end_lsn), segment_size: SegmentSize::new(log.wal_segment_bytes)? };
        let request = ReplicaRequest::FindCursor(scan, Target::Lsn(end_lsn));
        let end = self.ask_replicas::<Option<LogCursor>>(log.branch, epoch, request).await?;
        let build_error = || Error::corruption(format!("epoch {} has no record boundary at {end_lsn}", epoch.number));
        epoch.end = Some(end.filter(|end| end.get_lsn() == end_lsn).ok_or_else(build_error)?);
        Ok(())
    }

    /// Tells whether `stored` continues after the archive's end, although the archive ends with a later writer's WAL.
    /// The journals have then recycled that writer's first chunks.
    async fn is_replaced_tail(&self, stored: &StoredEpoch, record: Option<&ArchiveRecord>) -> Result<bool> {
        let Some(record) = record.filter(|record| stored.range.contains(&record.end.get_lsn())) else {
            return Ok(false);
        };
        if let Some(source) = self.open_archive(record.branch).load_source_epoch(&record.root).await? {
            return Ok(stored.key.number <= source.number && stored.get_tag() != source.writer);
        }
        // An object of an earlier release names no writer, so only its bytes can differ.
        let address = ReplicaAddress { epoch: stored.key, base_lsn: record.end.get_lsn(), process: UNKNOWN_IDENTITY };
        for holder in &stored.holders {
            if let Some(chunk) = self.0.pool.read_chunks(&holder.node, address, address.base_lsn).await?.first() {
                let result = self.open_archive(record.branch).contradicts_chunk(record, chunk).await;
                return match result.map_err(Error::make_unreadable_retryable) {
                    // A lost object must not stop the branch.
                    Err(error) if !error.is_retryable() => Ok(false),
                    result => result,
                };
            }
        }
        Ok(false)
    }

    /// Tells whether the journals have all WAL of `log` after `archived`, and that of the unrecorded archive objects.
    async fn has_all_wal(&self, log: &LogRecord, archived: LogCursor) -> Result<bool> {
        let archive = self.open_archive(log.branch);
        let objects = archive.list_objects_after(archived.get_lsn()).await?;
        let Some(object) = objects.last() else { return Ok(true) };
        let end_lsn = log.get_closed_end().lsn;
        Ok(object.object_end <= end_lsn
            && self.confirm_epochs(log, archived.get_lsn(), end_lsn).await.is_none()
            // Without a record boundary there, the journals end with a replaced tail.
            && self.truncate_log(&mut log.clone(), object.object_end, archived).await.is_ok()
 && !archive.contradicts_writers(log, &objects).await?)
    }

    /// Records the archive objects that the backup lacks, unless the log may have continued after them on lost disks.
    /// Returns `Unavailable` if it did, because the recovery of `log` must then be repeated.
    ///
    /// No log server archives a log that may lack epochs, so none can delete these objects.
    async fn record_continuation(
        &self,
        restored: &Versioned<LogRecord>,
        log: &LogRecord,
        current: Option<&Versioned<ArchiveRecord>>,
        is_continued: impl Fn(Lsn) -> bool,
    ) -> Result<()> {
        let (archive, record) = (self.open_archive(log.branch), current.map(|current| &current.value));
        let archived_lsn = record.map_or(log.start.lsn, |record| record.end.get_lsn());
        let last_object = archive.list_objects_after(archived_lsn).await?.pop();
        if !last_object.is_some_and(|object| is_continued(object.object_end)) {
            return Ok(());
        }
        // The recovered end can be in a replaced tail, so only the backup's closed epochs are compared.
        let Some(longer) = archive.find_continuation(restored, record, archived_lsn).await? else { return Ok(()) };
        // The rewrite of the log invalidates concurrent recoveries.
        let transaction = Transaction::new().require_unchanged(restored).require_current(&log.branch, current);
        self.get_metadata().commit_transaction(transaction.put_record(&restored.value).put_record(&longer)).await?;
        Err(Error::unavailable(format!("the archive of branch {} was being recovered after a restore", log.branch)))
    }

    /// Appends the missed epochs to `log`, which is the backup's record `restored` with its open epoch closed.
    pub(super) async fn append_missed_epochs(
        &self,
        restored: &Versioned<LogRecord>,
        log: &mut LogRecord,
        mode: RecoveryMode<'_>,
    ) -> Result<()> {
        let branch = log.branch;
        let is_safe = matches!(mode, RecoveryMode::Safe);
        let inventory = self.load_inventory(branch, &mode).await?;
        let record = self.get_metadata().get_record::<ArchiveRecord>(&branch).await?;
        let archived = record.as_ref().map(|record| record.end).unwrap_or_default();
        let mut known_tags: Vec<_> = log.epochs.iter().map(|epoch| WriterTag::from_nonce(epoch.nonce)).collect();
        let mut current_tag = restored.get_open_epoch().map(|epoch| WriterTag::from_nonce(epoch.nonce));
        let open_epoch =
            restored.get_open_epoch().and_then(|epoch| inventory.epochs.get(&EpochKey::new(branch, epoch)));
        if let Some(stored) = open_epoch
            && self.is_replaced_tail(stored, record.as_deref()).await?
        {
            skip_archived_wal(log, archived, &inventory);
            current_tag = None;
        } else if archived.get_lsn() > log.get_closed_end().lsn {
            skip_archived_wal(log, archived, &inventory);
        }
        let later_epochs: Vec<_> =
            inventory.epochs.values().filter(|stored| stored.key.number >= restored.get_next_number()).collect();
        let mut unarchived_epochs = Vec::new();
        for &stored in later_epochs.iter().filter(|stored| stored.range.end > archived.get_lsn()) {
            if !self.is_replaced_tail(stored, record.as_deref()).await? {
                unarchived_epochs.push(stored);
            }
        }
        let final_lsn = restored.get_closed_end().lsn;
        let groups: Vec<_> = unarchived_epochs.chunk_by(|left, right| left.key.number == right.key.number).collect();
        let mut gap = None;
        for proposals in groups {
            let is_new_writer =
                |stored: &StoredEpoch| !known_tags.contains(&stored.get_tag()) && stored.range.start >= final_lsn;
            let candidates =
                proposals.iter().filter(|stored| is_new_writer(stored) || Some(stored.get_tag()) == current_tag);
            let Some(stored) = candidates.max_by_key(|stored| (is_new_writer(stored), stored.range.end)) else {
                continue;
            };
            let has_rival = proposals.iter().any(|other| is_new_writer(other) && other.get_tag() != stored.get_tag());
            let number = stored.key.number;
            let start_lsn = stored.range.start;
            let end_lsn = log.get_closed_end().lsn;
            if is_safe && has_rival {
                return Err(build_recovery_error(branch, format!("two writers have an epoch {number}")));
            }
            if start_lsn > end_lsn {
                gap = Some(format!("no server has the WAL {end_lsn}..{start_lsn}"));
                break;
            }
            if is_new_writer(stored) {
                if start_lsn < archived.get_lsn() {
                    skip_archived_wal(log, archived, &inventory);
                } else {
                    // If the epoch's first chunks were recycled, `start_lsn` can be inside a record.
                    if let Err(error) = self.truncate_log(log, start_lsn, archived).await {
                        self.record_continuation(restored, log, record.as_ref(), |lsn| inventory.has_wal_after(lsn))
                            .await?;
                        return Err(error);
                    }
                }
                known_tags.push(*current_tag.insert(stored.get_tag()));
            }
            let epoch = inventory.build_epoch(stored, log);
            let end = Recoverer { archived, ..self.create_recoverer(branch, &epoch) }.recover_epoch().await?;
            tracing::info!(%branch, %number, end = %end.get_lsn(), "recovered an epoch that the metadata backup missed");
            log.epochs.push(Epoch { end: Some(end), ..epoch });
        }
        let end_lsn = log.get_closed_end().lsn;
        let is_continued =
            |lsn| lsn <= end_lsn || inventory.has_wal_after(lsn) || (is_safe && inventory.has_recorded_disks(restored));
        if gap.is_some() || !self.has_all_wal(log, archived).await? {
            self.record_continuation(restored, log, record.as_ref(), is_continued).await?;
        }
        let archive = self.open_archive(branch);
        let mut last_root = record.map(|record| record.value.root);
        match mode {
            RecoveryMode::Safe => {
                let last_object = archive.list_objects_after(end_lsn).await?.pop();
                let cause = last_object
                    .map(|object| format!("only the object store has the WAL {end_lsn}..{}", object.object_end));
                if let Some(cause) = gap.or(cause) {
                    return Err(build_recovery_error(branch, cause));
                }
            }
            RecoveryMode::AcceptDataLoss { archive: record } => {
                if let Some(longer) = archive.find_continuation(log, record.as_ref(), end_lsn).await? {
                    last_root = Some(record.insert(longer).root.clone());
                }
                if let Some(record) = record.as_ref().filter(|record| record.end.get_lsn() > end_lsn) {
                    skip_archived_wal(log, record.end, &inventory);
                }
            }
        }
        // An empty epoch uses up the remaining numbers. A second restore then does not consider their chunks again, and finds
        // the next writer's epochs after the archive's last.
        let mut last_number = later_epochs.last().map(|stored| stored.key.number);
        if let Some(root) = &last_root {
            last_number = last_number.max(archive.load_source_epoch(root).await?.map(|source| source.number));
        }
        if let Some(number) = last_number.filter(|number| *number >= log.get_next_number()) {
            log.epochs.push(inventory.build_empty_epoch(number, log.get_next_start()));
        }
        (log.may_lack_epochs, log.missing_commit) = (false, None);
        Ok(())
    }
}
