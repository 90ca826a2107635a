//! The WAL that cleanup keeps beyond retention, for replication slots and `archive_command`.

use std::collections::BTreeMap;

use branchline_types::{BranchId, DatabaseId, Lsn, Result};

use crate::Metadata;
use crate::records::{ArchivingCursorRecord, ArchivingRecord, BranchRecord, EndpointRecord, SlotPinRecord, WalFile};

/// Returns the lowest needed LSN of each branch that has one.
pub async fn load_wal_pins(metadata: &Metadata, database: DatabaseId) -> Result<BTreeMap<BranchId, Lsn>> {
    let mut pins = BTreeMap::<BranchId, Lsn>::new();
    let mut add_pin = |branch, lsn: Lsn| _ = pins.entry(branch).and_modify(|pin| *pin = lsn.min(*pin)).or_insert(lsn);
    for pin in metadata.list_records::<SlotPinRecord>(&database).await?.iter().filter(|pin| pin.lsn != Lsn::MAX) {
        add_pin(pin.branch, pin.lsn);
    }
    // A segment passes from a cursor to the pending files, so the cursors are read first.
    let cursors = metadata.list_records::<ArchivingCursorRecord>(&database).await?;
    if cursors.is_empty() {
        return Ok(pins);
    }
    let mut unarchived_lsns: BTreeMap<_, _> = cursors.iter().map(|cursor| (cursor.branch, cursor.next_lsn)).collect();
    for pending in &metadata.get_required::<ArchivingRecord>(&database).await?.pending_files {
        if let WalFile::Segment { branch, lsn, .. } = pending.file {
            unarchived_lsns.entry(branch).and_modify(|first_lsn| *first_lsn = lsn.min(*first_lsn));
        }
    }
    // Only the target of `writes` archives. The cursors of branches outside its ancestry do not advance.
    let endpoints = metadata.list_records::<EndpointRecord>(&database).await?;
    let is_archiving =
        |endpoint: &EndpointRecord| !endpoint.is_read_only && unarchived_lsns.contains_key(&endpoint.branch);
    for endpoint in endpoints.iter().filter(|endpoint| is_archiving(endpoint)) {
        let target = metadata.get_required::<BranchRecord>(&endpoint.branch).await?;
        // A branch's first segment begins in its ancestors' logs.
        let mut needed_lsn = Lsn::MAX;
        for branch in std::iter::once(target.id).chain(target.ancestry.iter().map(|fork| fork.branch)) {
            needed_lsn = unarchived_lsns.get(&branch).map_or(needed_lsn, |lsn| needed_lsn.min(*lsn));
            add_pin(branch, needed_lsn);
        }
    }
    Ok(pins)
}
