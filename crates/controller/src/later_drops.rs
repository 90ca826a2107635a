//! Finds the drops of tables that follow the target of a repair.

use std::collections::BTreeMap;

use branchline_metadata::records::{BranchRecord, DatabaseRecord};
use branchline_revert::LaterDrops;
use branchline_rpc::calls::history::{ListSequenceRewinds, SequenceRewinds};
use branchline_types::{ForkPoint, Lsn, Result, SequenceRewind};

use crate::api::{HistoryEntry, HistoryQuery};
use crate::controller::Controller;
use crate::endpoint_transfer::MAX_UNSHARED_OID_COUNT;
use crate::{first_shard, history};

const DROP_ACTION: &str = "DROP TABLE";
/// Bounds a job's task if an application creates one table again and again.
const MAX_SEQUENCES_PER_NAME: usize = 100;

pub fn iterate_dropped_tables(entry: &HistoryEntry) -> impl Iterator<Item = String> {
    entry.changes.iter().filter(|change| change.action == DROP_ACTION).filter_map(|change| change.table.clone())
}

/// Returns the transactions of `branch` that have dropped tables after `target`, oldest first. `branch` can lack `target`.
pub async fn list_drops(
    controller: &Controller,
    database: &DatabaseRecord,
    branch: &BranchRecord,
    target: &ForkPoint,
) -> Result<Vec<HistoryEntry>> {
    let (since, mut drops) = (target.position.commit_time, Vec::new());
    let mut query = HistoryQuery { since: Some(since), limit: Some(history::MAX_LIMIT), ..HistoryQuery::default() };
    loop {
        let page = Box::pin(history::search_history(controller, database, branch, query.clone())).await?;
        drops.extend(page.transactions.into_iter().filter(|entry| {
            (entry.lsn > target.position.lsn || entry.commit_time > since)
                && entry.changes.iter().any(|change| change.action == DROP_ACTION)
        }));
        match page.continue_until.filter(|time| *time >= since && query.until.is_none_or(|until| *time < until)) {
            Some(time) => query.until = Some(time),
            None => break,
        }
    }
    drops.sort_by_key(|entry| entry.lsn);
    Ok(drops)
}

/// `drops` are those of `branch`, and `target` is the ancestry of the target. The job examines `target_xid` itself.
pub async fn describe_drops(
    controller: &Controller,
    branch: &BranchRecord,
    drops: &[HistoryEntry],
    target: &[ForkPoint],
    target_xid: Option<u64>,
    is_snapshot_source: bool,
) -> Result<LaterDrops> {
    let mut result = LaterDrops::default();
    for entry in drops.iter().filter(|entry| Some(entry.xid) != target_xid) {
        // A summary lists at most 100 drops, and only the snapshots follow a table through a rename.
        result.may_lack_names |= entry.incomplete || !is_snapshot_source;
        let xids = result.xids.entry(entry.database.clone().unwrap_or_default()).or_default();
        xids.extend(
            iterate_dropped_tables(entry)
                .map(|table| (table, (entry.xid, is_snapshot_source.then_some(Lsn(entry.lsn.0 - 1))))),
        );
    }
    let logs = target.iter().map(|fork| (fork.branch, fork.position.lsn));
    let request = ListSequenceRewinds { branch: branch.id, shared_end: history::find_shared_log(logs, branch)? };
    let rewinds = first_shard::call_first_shard(controller, branch.id.get_database(), &request).await?;
    let former_names = &rewinds.former_names.sequences;
    result.lost_positions = list_extreme_positions(&rewinds, |rewind| vec![rewind.name_hash]);
    result.former_name_positions = list_extreme_positions(&rewinds, |rewind| {
        let build_key = |name_hash| (rewind.database_oid, rewind.sequence_oid, name_hash);
        former_names.range(build_key(i64::MIN)..=build_key(i64::MAX)).map(|name| name.2).collect()
    });
    let mut sequence_counts = BTreeMap::new();
    for &(database, sequence, name_hash) in former_names.iter().rev() {
        let sequence_count = sequence_counts.entry((database, name_hash)).or_insert(0);
        *sequence_count += 1;
        if *sequence_count <= MAX_SEQUENCES_PER_NAME {
            result.former_names.push((database, sequence, name_hash));
        }
    }
    Ok(result)
}

/// Returns the lost positions under each name of `list_name_hashes`, in the form of `LaterDrops::lost_positions`.
fn list_extreme_positions(
    rewinds: &SequenceRewinds,
    list_name_hashes: impl Fn(&SequenceRewind) -> Vec<i64>,
) -> Vec<(u32, u32, i64, i64)> {
    // A name needs only its extreme positions, however often it was created again.
    let mut ranges = BTreeMap::new();
    for (rewind, _) in &rewinds.positions {
        let SequenceRewind { database_oid, sequence_oid, last_value, .. } = *rewind;
        // An OID from before the counter wrapped around is higher than the counter. A wrong match only skips values.
        let is_shared = sequence_oid < rewinds.first_unshared_oid
            || sequence_oid - rewinds.first_unshared_oid >= MAX_UNSHARED_OID_COUNT;
        let shared_oid = if is_shared { sequence_oid } else { 0 };
        for name_hash in list_name_hashes(rewind) {
            let [min, max] = ranges.entry((database_oid, shared_oid, name_hash)).or_insert([last_value; 2]);
            (*min, *max) = (last_value.min(*min), last_value.max(*max));
        }
    }
    let list_positions =
        |((database, oid, hash), range): (_, [i64; 2])| range.map(|value| (database, oid, hash, value));
    let mut positions = Vec::from_iter(ranges.into_iter().flat_map(list_positions));
    positions.dedup();
    positions
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_position_keeps_oid_that_precedes_a_wraparound() {
        for (first_unshared_oid, sequence_oid, expected_oid) in [
            (20_000, 19_999, 19_999),
            (20_000, 20_000, 0),
            (20_000, 4_000_000_000, 4_000_000_000),
            (4_000_000_000, 20_000, 20_000),
        ] {
            let rewind = SequenceRewind { database_oid: 5, sequence_oid, last_value: 600, ..Default::default() };
            let rewinds = SequenceRewinds {
                positions: vec![(rewind, false)],
                former_names: Default::default(),
                dropped_databases: Vec::new(),
                first_unshared_oid,
            };
            let positions = list_extreme_positions(&rewinds, |_| vec![7]);
            assert_eq!(positions, [(5, expected_oid, 7, 600)], "{first_unshared_oid} {sequence_oid}");
        }
    }
}
