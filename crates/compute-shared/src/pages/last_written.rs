//! An upper bound of the WAL position at which each page was last written, in constant memory.
//!
//! The latest writes of each cache set are listed exactly. Older ones merge into a table by hash, where a collision
//! only makes a read more cautious. By then the page servers have normally passed them, so a collision costs nothing.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};

use branchline_types::{Key, Lsn, RelationId};
use zerocopy::FromBytes;

use super::cache::LockedSlot;
use crate::SharedServer;
use crate::sync::AtomicLsn;

const RECENT_WRITE_COUNT: usize = 16;

/// Summarizes the writes of the pages with one hash.
#[derive(FromBytes)]
pub(crate) struct WriteRecord {
    /// Covers the writes that have left their set's `RecentWrites`.
    lsn: AtomicLsn,
    /// Nonzero if one of the pages ever had an entry in the spill store.
    pub(super) has_spilled: AtomicU32,
}

/// A ring under the lock of its cache set.
#[derive(FromBytes)]
pub(super) struct RecentWrites {
    hashes: [AtomicU64; RECENT_WRITE_COUNT],
    /// They never decrease, which at worst makes an entry more cautious.
    lsns: [AtomicLsn; RECENT_WRITE_COUNT],
    next_index: AtomicU8,
}

impl RecentWrites {
    fn find_lsn(&self, hash: u64) -> Option<&AtomicLsn> {
        self.hashes.iter().position(|entry| entry.load(Relaxed) == hash).map(|index| &self.lsns[index])
    }
}

impl SharedServer {
    pub(super) fn get_write_record(&self, hash: u64) -> &WriteRecord {
        let records = self.get_write_records();
        &records[(hash.rotate_left(32) % records.len() as u64) as usize]
    }

    pub(super) fn record_write(&self, slot: &LockedSlot, lsn: Lsn) {
        let writes = slot.get_recent_writes();
        let entry_lsn = writes.find_lsn(slot.get_hash()).unwrap_or_else(|| {
            let index = usize::from(writes.next_index.fetch_add(1, Relaxed)) % RECENT_WRITE_COUNT;
            self.get_write_record(writes.hashes[index].load(Relaxed)).lsn.advance_to(writes.lsns[index].get_lsn());
            writes.hashes[index].store(slot.get_hash(), Relaxed);
            &writes.lsns[index]
        });
        entry_lsn.advance_to(lsn);
    }

    pub(super) fn get_last_written_lsn(&self, slot: &LockedSlot) -> Lsn {
        let Key { tablespace, database, relation: number, .. } = *slot.get_key();
        let bounds = [
            &self.get_write_record(slot.get_hash()).lsn,
            self.get_relation_lsn(RelationId { tablespace, database, number }),
            &self.get_header().pages.min_lsn,
        ];
        let bounds = bounds.into_iter().chain(slot.get_recent_writes().find_lsn(slot.get_hash()));
        bounds.map(AtomicLsn::get_lsn).fold(Lsn::ZERO, Lsn::max)
    }
}
