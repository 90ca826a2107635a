//! Finds the drops of tables that follow the target of a repair.

use std::collections::BTreeMap;

use branchline_metadata::records::{BranchRecord, DatabaseRecord};
use branchline_revert::LaterDrops;
use branchline_rpc::calls::history::ListSequenceRewinds;
use branchline_types::{ForkPoint, Lsn, Result, SequenceRewind};

use crate::api::{HistoryEntry, HistoryQuery};
use crate::controller::Controller;
use crate::{first_shard, history};

const DROP_ACTION: &str = "DROP TABLE";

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
    if result.xids.is_empty() {
        return Ok(result);
    }
    let logs = target.iter().map(|fork| (fork.branch, fork.position.lsn));
    let request = ListSequenceRewinds { branch: branch.id, shared_end: history::find_shared_log(logs, branch)? };
    let rewinds = first_shard::call_first_shard(controller, branch.id.get_database(), &request).await?;
    // A name needs only its extreme positions, however often it was created again.
    let mut ranges = BTreeMap::new();
    for (SequenceRewind { database_oid, sequence_oid, name_hash, last_value, .. }, _) in rewinds.positions {
        let shared_oid = if sequence_oid < rewinds.first_unshared_oid { sequence_oid } else { 0 };
        let [min, max] = ranges.entry((database_oid, shared_oid, name_hash)).or_insert([last_value; 2]);
        (*min, *max) = (last_value.min(*min), last_value.max(*max));
    }
    let list_positions =
        |((database, oid, hash), range): (_, [i64; 2])| range.map(|value| (database, oid, hash, value));
    result.lost_positions = ranges.into_iter().flat_map(list_positions).collect();
    result.lost_positions.dedup();
    Ok(result)
}
