//! Calls with which a controller verifies a database's stored objects.

use std::ops::RangeInclusive;

use branchline_types::{BranchId, Key, LogPosition, Lsn, Result, ShardId};
use serde::{Deserialize, Serialize};

use crate::define_call;

/// One step of a pass over the layers of a branch in a shard. The shard's owner serves it.
#[derive(Debug, Serialize, Deserialize)]
pub struct ScrubLayers {
    pub branch: BranchId,
    pub shard: ShardId,
    /// Zero, or the previous step's.
    pub cursor: u128,
    pub should_repair: bool,
}
define_call!(ScrubLayers => ScrubReport<u128>);

/// The same for a branch's archived WAL. Any page server serves it.
#[derive(Debug, Serialize, Deserialize)]
pub struct ScrubArchive {
    pub branch: BranchId,
    pub cursor: Lsn,
    pub should_repair: bool,
}
define_call!(ScrubArchive => ScrubReport<Lsn>);

/// Returns the tables, as `DATABASE.SCHEMA.NAME`, whose current files or indexes are in `key_ranges`. A compute agent
/// serves it.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListTablesInRanges {
    pub branch: BranchId,
    pub key_ranges: Vec<RangeInclusive<Key>>,
}
define_call!(ListTablesInRanges => Vec<String>);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ScrubReport<Cursor> {
    /// `None` at the end of the pass.
    pub cursor: Option<Cursor>,
    pub byte_count: u64,
    pub damages: Vec<DamageReport>,
}

/// The changes between two positions that a damaged object held. An unknown commit time is the default one.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct DamageReport {
    pub start: LogPosition,
    pub end: LogPosition,
    /// Empty for archived WAL.
    pub key_ranges: Vec<RangeInclusive<Key>>,
    pub message: String,
    pub is_repaired: bool,
    /// Other objects have its contents, so it has no positions and no keys.
    pub is_redundant_copy: bool,
}

impl DamageReport {
    pub fn record_repair(&mut self, result: Result<()>) {
        self.is_repaired = result.is_ok();
        if let Err(error) = result {
            self.message = format!("{}; the repair failed: {error}", self.message);
        }
    }
}
