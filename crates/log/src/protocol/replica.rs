//! One log server's copies of one branch's epochs.
//!
//! Seals and leases live only in memory. That is safe because a restarted server has a new process identity, so it
//! refuses the writer of every epoch that began before the restart.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use branchline_metadata::records::{LogCursor, LogRecord, LogServerIdentity};
use branchline_types::{EpochNumber, Error, Lsn, Result, Timestamp};

use super::GRANTED_LEASE_DURATION;
use super::messages::{
    Acknowledgement, Append, AppendReply, EpochKey, Inventory, LeaseRequest, ReplicaAddress, ReplicaStatus,
};
use crate::clock::BootTime;

/// A chunk that is durable at `location`.
#[derive(Debug)]
pub struct StoredChunk<L> {
    pub range: Range<Lsn>,
    pub cursor: LogCursor,
    pub location: L,
}

/// A copy of one epoch.
#[derive(Debug)]
pub struct Replica<L> {
    /// Bytes below this LSN are archived or belong to earlier epochs.
    base_lsn: Lsn,
    /// Ascending and disjoint. They cover `base_lsn..durable_lsn`, and later ones follow a gap. Their cursors are the
    /// sparse index of searches by time and by LSN.
    chunks: VecDeque<StoredChunk<L>>,
    durable_lsn: Lsn,
    cursor: LogCursor,
    commit_lsn: Lsn,
    lease_expiry: BootTime,
    write_error: Option<Error>,
    has_lost_chunks: bool,
}

impl<L> Replica<L> {
    fn new(archived: LogCursor) -> Self {
        Self {
            base_lsn: archived.get_lsn(),
            chunks: VecDeque::new(),
            durable_lsn: archived.get_lsn(),
            cursor: archived,
            commit_lsn: Lsn::ZERO,
            lease_expiry: BootTime::ZERO,
            write_error: None,
            has_lost_chunks: false,
        }
    }

    fn find_chunk_index(&self, lsn: Lsn) -> usize {
        self.chunks.partition_point(|chunk| chunk.range.end <= lsn)
    }

    fn advance_durable_lsn(&mut self) {
        for chunk in self.chunks.range(self.find_chunk_index(self.durable_lsn)..) {
            if chunk.range.start > self.durable_lsn {
                break;
            }
            self.durable_lsn = chunk.range.end;
            self.cursor = self.cursor.select_later(chunk.cursor);
        }
    }

    fn raise_base(&mut self, base_lsn: Lsn) {
        if base_lsn > self.base_lsn {
            self.base_lsn = base_lsn;
            self.chunks.drain(..self.find_chunk_index(base_lsn));
            self.durable_lsn = self.durable_lsn.max(base_lsn);
            self.advance_durable_lsn();
        }
    }

    /// Adds a chunk after its fsync. Duplicates are ignored.
    pub fn insert_chunk(&mut self, chunk: StoredChunk<L>) {
        let index = self.find_chunk_index(chunk.range.start);
        let is_duplicate = self.chunks.get(index).is_some_and(|next| next.range.start < chunk.range.end);
        if chunk.range.end > self.base_lsn && !is_duplicate {
            self.chunks.insert(index, chunk);
            self.advance_durable_lsn();
        }
    }

    /// Stops acknowledging to the writer. What the replica acknowledged before is still there.
    pub fn record_failed_write(&mut self, error: Error) {
        self.write_error = Some(error);
    }

    pub fn raise_commit_lsn(&mut self, commit_lsn: Lsn) {
        self.commit_lsn = self.commit_lsn.max(commit_lsn);
    }

    /// Returns the record boundary up to which this copy serves readers. `recorded_end` is the epoch's end in etcd.
    pub fn get_readable_lsn(&self, recorded_end: Option<Lsn>) -> Lsn {
        recorded_end.unwrap_or(self.commit_lsn).min(self.cursor.get_lsn())
    }

    /// Tells whether this copy has all of a closed epoch up to `recorded_end`, or still stores an open epoch's WAL.
    pub fn is_complete(&self, recorded_end: Option<Lsn>) -> bool {
        recorded_end.map_or(self.write_error.is_none() && !self.has_lost_chunks, |end| self.durable_lsn >= end)
    }

    pub fn get_lease_expiry(&self) -> BootTime {
        self.lease_expiry
    }

    /// Returns the contiguous durable chunks from the one that holds `from`.
    pub fn iterate_chunks(&self, from: Lsn) -> Result<impl Iterator<Item = &StoredChunk<L>>> {
        if from < self.base_lsn {
            return Err(Error::not_found(format!("WAL at {from} is trimmed: base_lsn={}", self.base_lsn)));
        }
        let chunks = self.chunks.range(self.find_chunk_index(from)..);
        Ok(chunks.take_while(|chunk| chunk.range.end <= self.durable_lsn))
    }

    /// Returns the last chunk cursor that fails the monotonic predicate `is_past`, and the first that passes it.
    pub fn bracket_cursors(&self, is_past: impl Fn(&LogCursor) -> bool) -> (Option<LogCursor>, Option<LogCursor>) {
        let index = self.chunks.partition_point(|chunk| !is_past(&chunk.cursor));
        let get_cursor = |index| self.chunks.get(index).map(|chunk: &StoredChunk<L>| chunk.cursor);
        (index.checked_sub(1).and_then(get_cursor), get_cursor(index))
    }
}

/// What a server process knows about itself.
#[derive(Clone, Copy, Debug)]
pub struct ServerProcess {
    pub identity: LogServerIdentity,
    pub started_at: BootTime,
}

/// `L` locates a chunk on the server's disk.
#[derive(Debug)]
pub struct BranchReplicas<L> {
    process: ServerProcess,
    /// Writers of this epoch and of all earlier ones are refused. It outlives their replicas.
    sealed_through: EpochNumber,
    /// The last epoch that the server saw open in etcd.
    recorded_epoch: Option<EpochKey>,
    /// At least every archive end that the server ever trimmed to, including before a restart.
    archived: LogCursor,
    replicas: BTreeMap<EpochKey, Replica<L>>,
}

impl<L> BranchReplicas<L> {
    pub fn new(process: ServerProcess, archived: LogCursor) -> Self {
        Self { process, sealed_through: EpochNumber(0), recorded_epoch: None, archived, replicas: BTreeMap::new() }
    }

    /// Creates the replica if it is absent.
    pub fn open_replica(&mut self, epoch: EpochKey, base_lsn: Lsn) -> &mut Replica<L> {
        let replica = self.replicas.entry(epoch).or_insert_with(|| Replica::new(self.archived));
        replica.raise_base(base_lsn);
        replica
    }

    pub fn has_replicas(&self) -> bool {
        !self.replicas.is_empty()
    }

    pub fn build_inventory(&self) -> Inventory {
        let get_range =
            |replica: &Replica<L>| Some(replica.chunks.front()?.range.start..replica.chunks.back()?.range.end);
        let epochs = self.replicas.iter().filter_map(|(key, replica)| Some((*key, get_range(replica)?)));
        Inventory { identity: self.process.identity, epochs: epochs.collect() }
    }

    /// Seals the epochs that `log` shows as closed. `log` may be stale.
    pub fn seal_closed_epochs(&mut self, log: &LogRecord) {
        let first_unclosed = log.get_open_epoch().map_or(log.get_next_number(), |epoch| epoch.number);
        self.seal_epochs(EpochNumber(first_unclosed.0 - 1));
        self.recorded_epoch = log.get_open_epoch().map(|epoch| EpochKey::new(log.branch, epoch));
    }

    /// Like `seal_closed_epochs`, and drops the epochs that nobody can need.
    pub fn follow_log(&mut self, log: &LogRecord) {
        self.seal_closed_epochs(log);
        let trimmed_lsn = self.archived.get_lsn().max(log.start.lsn);
        self.replicas.retain(|key, _| match log.epochs.iter().find(|epoch| epoch.number >= key.number) {
            None => true,
            Some(later) if later.number > key.number => later.start.get_lsn() > trimmed_lsn,
            Some(epoch) => epoch.nonce == key.nonce && epoch.end.is_none_or(|end| end.get_lsn() > trimmed_lsn),
        });
    }

    /// Forgets a branch that no longer exists, and refuses its writers.
    pub fn discard_branch(&mut self) {
        self.seal_epochs(EpochNumber(u64::MAX));
        self.replicas.clear();
    }

    /// Removes the unreadable chunk that holds `lsn`. The replica then ends before it, until a recoverer fills the gap.
    pub fn discard_chunk(&mut self, epoch: EpochKey, lsn: Lsn) {
        let Some(replica) = self.replicas.get_mut(&epoch) else { return };
        replica.chunks.retain(|chunk| !chunk.range.contains(&lsn));
        (replica.durable_lsn, replica.cursor, replica.has_lost_chunks) = (replica.base_lsn, self.archived, true);
        replica.advance_durable_lsn();
    }

    /// Releases the chunks that the archive covers.
    pub fn trim_replicas(&mut self, archived: LogCursor) {
        self.archived = self.archived.select_later(archived);
        for replica in self.replicas.values_mut() {
            replica.cursor = replica.cursor.select_later(archived);
            replica.raise_base(archived.get_lsn());
        }
    }

    pub fn seal_epochs(&mut self, last_number: EpochNumber) {
        self.sealed_through = self.sealed_through.max(last_number);
    }

    fn check_writer(&mut self, address: &ReplicaAddress) -> Result<&mut Replica<L>> {
        let EpochKey { branch, number, .. } = address.epoch;
        if number <= self.sealed_through {
            return Err(Error::fenced(format!("epoch {number} of branch {branch} is sealed")));
        }
        if address.process != self.process.identity.process {
            return Err(Error::refused(format!("the log server restarted after epoch {number} began")));
        }
        let replica = self.open_replica(address.epoch, address.base_lsn);
        if let Some(error) = &replica.write_error {
            return Err(Error::refused(format!("the log server could not store WAL of epoch {number}: {error}")));
        }
        if replica.has_lost_chunks {
            return Err(Error::refused(format!("the log server could not read its WAL of epoch {number}")));
        }
        Ok(replica)
    }

    /// First half of an append. Returns true if the caller must store the chunk and call [`Replica::insert_chunk`].
    pub fn admit_append(&mut self, append: &Append, now: BootTime) -> bool {
        let Ok(replica) = self.check_writer(&append.address) else { return false };
        replica.raise_commit_lsn(append.commit_lsn);
        let is_new = append.chunk.as_ref().is_some_and(|chunk| chunk.get_end_lsn() > replica.durable_lsn);
        match append.lease {
            LeaseRequest::Keep => {}
            LeaseRequest::Renew(_) => replica.lease_expiry = replica.lease_expiry.max(now + GRANTED_LEASE_DURATION),
            LeaseRequest::Release => {
                replica.lease_expiry = replica.lease_expiry.min(now);
                self.seal_epochs(append.address.epoch.number);
            }
        }
        is_new
    }

    /// Second half of an append. It checks the seal again, because a recoverer may have come during the fsync.
    pub fn acknowledge_append(&mut self, append: &Append, server_time: Timestamp) -> Option<AppendReply> {
        let LeaseRequest::Renew(lease_start) = append.lease else { return None };
        let is_recorded = self.recorded_epoch == Some(append.address.epoch);
        let result = self.check_writer(&append.address).map(|replica| Acknowledgement {
            durable_lsn: replica.durable_lsn,
            lease_start,
            server_time,
            is_recorded,
        });
        Some(AppendReply { epoch: append.address.epoch, result })
    }

    pub fn get_status(&mut self, address: &ReplicaAddress, now: BootTime) -> ReplicaStatus {
        let ServerProcess { identity, started_at } = self.process;
        let replica = self.open_replica(address.epoch, address.base_lsn);
        // An earlier process may have granted a lease just before this one started.
        let has_restarted = address.process != identity.process;
        let lease_expiry = if has_restarted { started_at + GRANTED_LEASE_DURATION } else { replica.lease_expiry };
        ReplicaStatus {
            identity,
            has_lost_chunks: replica.has_lost_chunks,
            durable_lsn: replica.durable_lsn,
            cursor: replica.cursor,
            commit_lsn: replica.commit_lsn,
            remaining_lease: lease_expiry.get_duration_since(now),
            uptime: now.get_duration_since(started_at),
        }
    }
}
