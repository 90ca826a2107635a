//! Counters, unfinished transactions and their locks: the state that changes with every transaction.

use std::collections::{BTreeMap, BTreeSet};

use branchline_postgres_format::{CheckPoint, FIRST_NORMAL_XID, StandbyLock, Xid, compute_crc32c, widen_xid};
use branchline_types::{Error, Key, Lsn, Result};
use serde::{Deserialize, Serialize};

use super::document::Document;
use super::xid_set::XidSet;
use crate::keys::TRANSACTIONS_KEY;

pub const ORIGINS_PATH: &str = "pg_logical/replorigin_checkpoint";
const ORIGINS_MAGIC: u32 = 0x1257_DADE;
const ORIGIN_ENTRY_BYTES: usize = 16;

#[derive(Default, Serialize, Deserialize)]
pub struct Transactions {
    /// What a checkpoint at this LSN would hold, apart from `redo` and `oldest_active_xid`.
    pub counters: CheckPoint,
    pub has_commit_timestamps: bool,
    /// The XIDs below `counters.next_xid` that have not ended. An XID that is absent from the WAL may be in use, so it is
    /// a member too.
    pub running: XidSet,
    /// AccessExclusive locks, as (XID, database, relation). Each XID is running.
    locks: BTreeSet<(Xid, u32, u32)>,
    /// The subtransactions of each prepared transaction.
    pub prepared: BTreeMap<Xid, Vec<Xid>>,
    /// The remote LSN of each replication origin.
    pub origins: BTreeMap<u16, Lsn>,
}

#[derive(Serialize, Deserialize)]
pub enum TransactionChange {
    /// Starts this many XIDs.
    AdvanceNextXid(u64),
    Commit(Xid),
    Abort(Xid),
    SetNextMultixact {
        multixact: u32,
        offset: u32,
    },
    /// Keeps `next_xid`.
    SetCounters(CheckPoint),
    TrackCommitTimestamps(bool),
    AcquireLock(StandbyLock),
    Prepare {
        xid: Xid,
        subtransactions: Vec<Xid>,
    },
    /// Ends the transactions below this XID.
    AbortOlder(u64),
    AbortUnprepared,
    SetOrigin(u16, Lsn),
    DropOrigin(u16),
}

impl Document for Transactions {
    const KEY: Key = TRANSACTIONS_KEY;
    type Change = TransactionChange;

    fn apply_change(&mut self, change: TransactionChange) {
        match change {
            TransactionChange::AdvanceNextXid(count) => self.advance_next_xid(count),
            TransactionChange::Commit(xid) => {
                let newest_xid = self.counters.newest_commit_timestamp_xid;
                if self.has_commit_timestamps && self.widen_xid(newest_xid) < self.widen_xid(xid) {
                    self.counters.newest_commit_timestamp_xid = xid;
                }
                self.end_transaction(xid);
            }
            TransactionChange::Abort(xid) => self.end_transaction(xid),
            TransactionChange::SetNextMultixact { multixact, offset } => {
                (self.counters.next_multixact, self.counters.next_multixact_offset) = (multixact, offset);
            }
            TransactionChange::SetCounters(counters) => {
                self.counters = CheckPoint { next_xid: self.counters.next_xid, ..counters };
            }
            TransactionChange::TrackCommitTimestamps(is_tracked) => {
                self.has_commit_timestamps = is_tracked;
                let bound = if is_tracked { self.counters.next_xid as Xid } else { 0 };
                (self.counters.oldest_commit_timestamp_xid, self.counters.newest_commit_timestamp_xid) = (bound, bound);
            }
            TransactionChange::AcquireLock(lock) => _ = self.locks.insert((lock.xid, lock.database, lock.relation)),
            TransactionChange::Prepare { xid, subtransactions } => _ = self.prepared.insert(xid, subtransactions),
            TransactionChange::AbortOlder(xid) => {
                self.running.remove_range(0..xid);
                self.release_orphaned_locks();
            }
            TransactionChange::AbortUnprepared => self.abort_unprepared(),
            TransactionChange::SetOrigin(origin, remote_lsn) => _ = self.origins.insert(origin, remote_lsn),
            TransactionChange::DropOrigin(origin) => _ = self.origins.remove(&origin),
        }
    }
}

impl Transactions {
    pub fn widen_xid(&self, xid: Xid) -> u64 {
        widen_xid(xid, self.counters.next_xid)
    }

    pub fn is_running(&self, xid: Xid) -> bool {
        self.running.contains_xid(self.widen_xid(xid))
    }

    pub fn iterate_locks(&self) -> impl Iterator<Item = StandbyLock> {
        self.locks.iter().map(|&(xid, database, relation)| StandbyLock { xid, database, relation })
    }

    fn advance_next_xid(&mut self, count: u64) {
        let previous_xid = self.counters.next_xid;
        let epoch_start = (previous_xid + count) & !u64::from(Xid::MAX);
        let reserved_xids = epoch_start..epoch_start + u64::from(FIRST_NORMAL_XID);
        self.counters.next_xid = (previous_xid + count).max(reserved_xids.end);
        self.running.append_range(previous_xid..self.counters.next_xid);
        if previous_xid < reserved_xids.end {
            self.running.remove_range(reserved_xids);
        }
    }

    fn end_transaction(&mut self, xid: Xid) {
        let full_xid = self.widen_xid(xid);
        self.running.remove_range(full_xid..full_xid + 1);
        self.prepared.remove(&xid);
        self.locks.extract_if((xid, 0, 0)..=(xid, u32::MAX, u32::MAX), |_| true).for_each(drop);
    }

    fn abort_unprepared(&mut self) {
        let prepared_xids = self.prepared.iter().flat_map(|(xid, children)| children.iter().chain([xid]));
        let prepared_xids: BTreeSet<_> = prepared_xids.map(|&xid| self.widen_xid(xid)).collect();
        self.running = XidSet::default();
        prepared_xids.into_iter().for_each(|xid| self.running.append_range(xid..xid + 1));
        self.release_orphaned_locks();
    }

    fn release_orphaned_locks(&mut self) {
        let mut locks = std::mem::take(&mut self.locks);
        locks.retain(|&(xid, ..)| self.is_running(xid));
        self.locks = locks;
    }
}

/// Returns the contents of `ORIGINS_PATH`: a magic number, 16-byte entries of origin and remote LSN, and a CRC-32C.
pub fn encode_origins(origins: &BTreeMap<u16, Lsn>) -> Vec<u8> {
    let mut contents = ORIGINS_MAGIC.to_le_bytes().to_vec();
    for (&origin, remote_lsn) in origins {
        contents.extend([u64::from(origin), remote_lsn.0].map(u64::to_le_bytes).as_flattened());
    }
    contents.extend(compute_crc32c(&contents).to_le_bytes());
    contents
}

pub fn decode_origins(contents: &[u8]) -> Result<BTreeMap<u16, Lsn>> {
    let entries = contents
        .split_last_chunk()
        .filter(|(body, crc)| compute_crc32c(body).to_le_bytes() == **crc)
        .and_then(|(body, _)| body.strip_prefix(&ORIGINS_MAGIC.to_le_bytes()))
        .ok_or_else(|| Error::corruption(format!("{ORIGINS_PATH} has a wrong checksum or magic number")))?;
    let entries = entries.as_chunks::<ORIGIN_ENTRY_BYTES>().0.iter().map(|entry| u128::from_le_bytes(*entry));
    Ok(entries.map(|entry| (entry as u16, Lsn((entry >> 64) as u64))).collect())
}
