//! The protocol between new pins and cleanup.
//!
//! A pin below a horizon must exist before that horizon is published. [`require_retained`] enforces this, and
//! [`load_cleanup_limits`] reads the horizons before the pins, so cleanup sees every pin below the horizon it uses.
//!
//! A manifest pins the archived WAL after its durable LSN, and a repair all of it. [`pin_wal_for_repair`] and
//! [`advance_wal_deletion_limit`] both replace the `ArchiveRecord` that they read first, so one of them sees the other.

use std::collections::{BTreeMap, BTreeSet};

use branchline_types::{BranchId, DatabaseId, Error, Lsn, Result};

use crate::records::{
    ArchiveRecord, BranchRecord, HorizonRecord, ManifestRecord, ReaderPinRecord, RepairRecord, Shard, ShardMapRecord,
};
use crate::{Metadata, Transaction};

/// Adds the conditions under which `transaction` may pin `lsn` in the log of `branch`.
///
/// A copy of an entry of an existing branch's ancestry needs no such check if the transaction requires that branch.
pub async fn require_retained(
    metadata: &Metadata,
    transaction: Transaction,
    branch: BranchId,
    lsn: Lsn,
) -> Result<Transaction> {
    match metadata.get_record::<HorizonRecord>(&branch).await? {
        Some(horizon) if lsn < horizon.lsn => Err(Error::refused(format!(
            "LSN {lsn} is outside retention; history begins at LSN {} ({})",
            horizon.lsn, horizon.time
        ))),
        horizon => Ok(transaction.require_current(&branch, horizon.as_ref()).require_present::<BranchRecord>(&branch)),
    }
}

/// Returns the transaction that publishes `horizon`, or `None` if that would not advance the current one.
pub async fn build_horizon_advance(metadata: &Metadata, horizon: &HorizonRecord) -> Result<Option<Transaction>> {
    let current = metadata.get_record::<HorizonRecord>(&horizon.branch).await?;
    Ok(current.as_ref().is_none_or(|current| current.lsn < horizon.lsn).then(|| {
        Transaction::new()
            .require_current(&horizon.branch, current.as_ref())
            .require_present::<BranchRecord>(&horizon.branch)
            .put_record(horizon)
    }))
}

/// What cleanup must keep of one branch: the versions visible at each pin, and at every LSN from `horizon` onwards.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CleanupLimit {
    pub horizon: Lsn,
    /// All are below `horizon`.
    pub pins: BTreeSet<Lsn>,
}

/// Returns the limit of each branch that has a horizon. A limit stays safe to use, however old it is.
pub async fn load_cleanup_limits(
    metadata: &Metadata,
    database: DatabaseId,
) -> Result<BTreeMap<BranchId, CleanupLimit>> {
    let horizons = metadata.list_records::<HorizonRecord>(&database).await?;
    let mut limits: BTreeMap<_, _> = horizons
        .iter()
        .map(|record| (record.branch, CleanupLimit { horizon: record.lsn, ..Default::default() }))
        .collect();
    for pin in metadata.list_records::<ReaderPinRecord>(&database).await? {
        limits.entry(pin.branch).and_modify(|limit| limit.horizon = limit.horizon.min(pin.lsn));
    }
    for branch in metadata.list_records::<BranchRecord>(&database).await? {
        for fork in &branch.ancestry {
            if let Some(limit) = limits.get_mut(&fork.branch).filter(|limit| fork.position.lsn < limit.horizon) {
                limit.pins.insert(fork.position.lsn);
            }
        }
    }
    Ok(limits)
}

/// Extends `transaction` so that it records `repair`. From its commit, `ArchiveRecord::deleted_below` stays as it is.
pub async fn pin_wal_for_repair(
    metadata: &Metadata,
    transaction: Transaction,
    repair: &RepairRecord,
) -> Result<Transaction> {
    let transaction = transaction.put_record(repair);
    Ok(match metadata.get_record::<ArchiveRecord>(&repair.branch).await? {
        None => transaction.require_absent::<ArchiveRecord>(&repair.branch),
        Some(archive) => transaction.require_unchanged(&archive).put_record(&archive.value),
    })
}

/// Raises `ArchiveRecord::deleted_below` towards `lsn`, as far as every shard's manifest and repair allow, and returns it.
pub async fn advance_wal_deletion_limit(metadata: &Metadata, branch: BranchId, lsn: Lsn) -> Result<Lsn> {
    loop {
        let Some(archive) = metadata.get_record::<ArchiveRecord>(&branch).await? else { return Ok(Lsn::ZERO) };
        let requested_lsn = lsn.min(archive.end.get_lsn());
        if requested_lsn <= archive.deleted_below {
            return Ok(archive.deleted_below);
        }
        let shard_map = metadata.get_record::<ShardMapRecord>(&branch.get_database()).await?;
        let manifests = metadata.list_records::<ManifestRecord>(&branch).await?;
        let repairs = metadata.list_records::<RepairRecord>(&branch).await?;
        let get_needed_lsn = |shard: &Shard| match shard.find_manifest(&manifests) {
            Some(manifest) if repairs.iter().all(|repair| !repair.is_pending_in(shard)) => manifest.durable_lsn,
            _ => Lsn::ZERO,
        };
        let shards = shard_map.iter().flat_map(|map| &map.shards);
        let deleted_below = shards.map(get_needed_lsn).fold(requested_lsn, Lsn::min).max(archive.deleted_below);
        let advanced = ArchiveRecord { deleted_below, ..archive.value.clone() };
        let transaction = Transaction::new().require_unchanged(&archive).put_record(&advanced);
        if advanced == archive.value || metadata.commit_transaction(transaction).await?.is_some() {
            return Ok(deleted_below);
        }
    }
}
