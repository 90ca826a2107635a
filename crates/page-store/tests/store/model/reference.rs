//! The reference model: every branch's log, kept forever and replayed for each read.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use branchline_page_store::{Materializer, Value, ValueKind, Version};
use branchline_types::{BranchId, ForkPoint, Key, Lsn, ShardFilter};

use crate::support::HashingMaterializer;

/// `None` deletes the key.
type Change = Option<(ValueKind, Vec<u8>)>;

#[derive(Clone, Default)]
pub struct LogRecord {
    pub deleted_range: Option<RangeInclusive<Key>>,
    pub changes: Vec<(Key, Change)>,
    /// Set only if all changes are images of distinct keys.
    pub is_bulk_load: bool,
}

#[derive(Default)]
pub struct BranchLog {
    pub ancestry: Vec<ForkPoint>,
    pub records: BTreeMap<Lsn, LogRecord>,
}

impl BranchLog {
    pub fn get_start_lsn(&self) -> Lsn {
        self.ancestry.first().map_or(Lsn::ZERO, |fork| fork.position.lsn)
    }

    pub fn get_head_lsn(&self) -> Lsn {
        self.records.last_key_value().map_or(self.get_start_lsn(), |(lsn, _)| *lsn)
    }
}

pub fn replay_value(logs: &BTreeMap<BranchId, BranchLog>, branch: BranchId, key: &Key, lsn: Lsn) -> Option<Value> {
    let log = &logs[&branch];
    let mut value =
        log.ancestry.first().and_then(|fork| replay_value(logs, fork.branch, key, lsn.min(fork.position.lsn)));
    for (&lsn, record) in log.records.range(..=lsn) {
        if record.deleted_range.as_ref().is_some_and(|range| range.contains(key)) {
            value = None;
        }
        for (_, change) in record.changes.iter().filter(|(changed_key, _)| changed_key == key) {
            value = change.as_ref().map(|(kind, payload)| {
                let mut bytes = match kind {
                    ValueKind::Image => payload.clone(),
                    ValueKind::InitializingDelta => Vec::new(),
                    ValueKind::Delta => value.take().map(|value| value.bytes).unwrap_or_default(),
                };
                if *kind != ValueKind::Image {
                    HashingMaterializer(ShardFilter::ALL).apply_delta(key, lsn, payload, &mut bytes).unwrap();
                }
                Value { version: Version { branch, lsn }, bytes }
            });
        }
    }
    value
}
