//! A token's limits on the TTL, the count and the storage of its branches. See journal/storage-usage.md.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::time::Duration;

use branchline_metadata::records::{ArchiveRecord, BranchRecord, DatabaseRecord, TokenGrantRecord};
use branchline_metadata::{Revision, Transaction, Versioned};
use branchline_rpc::calls::page_server::GetAddedBytes;
use branchline_types::{BranchId, Error, Lsn, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::api::Token;
use crate::branches::get_undelete_deadline;
use crate::controller::Controller;
use crate::storage_size::measure_branch_size;
use crate::tokens::{Caller, TokenRecord, derive_grant_id};

const PASS_INTERVAL: Duration = Duration::from_secs(2);
const MAX_MEASUREMENT_AGE: Duration = Duration::from_secs(600);
const MAX_CONCURRENT_LISTINGS: usize = 16;
const FORK_SIZE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_FORK_SIZE_COUNT: usize = 100_000;
/// WAL is stored in the archive and in layers. What precedes a fork counts as incompressible, because the token can lower the
/// branch's mean with the WAL that it discards.
const MIN_STORAGE_PER_WAL_BYTE: f64 = 2.0;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LimitedChange {
    pub added: BranchId,
    pub removed: Option<BranchId>,
}

/// Returns `ttl_seconds`, or the default of the caller's token.
pub fn limit_ttl(caller: &Caller, ttl_seconds: Option<u64>) -> Result<Option<u64>> {
    let Some(Token { name, max_branch_ttl_seconds: Some(max_ttl), .. }) = caller.get_limited_token() else {
        return Ok(ttl_seconds);
    };
    match ttl_seconds.unwrap_or(*max_ttl) {
        ttl if ttl > *max_ttl => {
            Err(Error::refused(format!("token {name} allows a TTL of at most {max_ttl} s, not {ttl} s")))
        }
        ttl => Ok(Some(ttl)),
    }
}

fn is_live(branch: &BranchRecord) -> bool {
    branch.deleted_at.is_none() && !branch.is_schema_copy()
}

/// Returns `branches` and their ancestors.
pub fn list_needed_branches<'a>(branches: impl Iterator<Item = &'a BranchRecord>) -> HashSet<BranchId> {
    branches.flat_map(|branch| branch.ancestry.iter().map(|fork| fork.branch).chain([branch.id])).collect()
}

/// Returns the logical size that `branch` has added from its `start` up to a fork from it at `lsn`. An outage of its page
/// servers must not fail a command.
async fn find_fork_size(controller: &Controller, start: (BranchId, Lsn), branch: BranchId, lsn: Lsn) -> Option<u64> {
    if let Some(size) = controller.fork_sizes.lock().get(&(branch, lsn)) {
        return Some(*size);
    }
    let map = controller.shard_maps.get_record(&branch.get_database())?;
    map.shards.iter().all(|shard| controller.is_reachable(&shard.node)).then_some(())?;
    let call = GetAddedBytes { start, end: (branch, lsn) };
    let result = controller.call_node(&map.shards[0].node, &call, FORK_SIZE_TIMEOUT).await;
    let size = result.inspect_err(|error| tracing::debug!(%branch, %lsn, %error, "a fork's size is unknown")).ok()?;
    let mut sizes = controller.fork_sizes.lock();
    if sizes.len() >= MAX_FORK_SIZE_COUNT {
        sizes.clear();
    }
    sizes.insert((branch, lsn), size);
    Some(size)
}

/// Returns the measured bytes that count towards the limit of each token, after `change`.
///
/// While a deleted ancestor can be undeleted, only its share up to the last fork counts, as nothing counts of another deleted
/// branch. Afterwards all of it does, because it is not freed, and repeated rewinds would otherwise evade the limit.
async fn sum_token_storage(controller: &Controller, change: Option<LimitedChange>) -> Result<HashMap<String, u64>> {
    let branches = controller.branches.list_records(&());
    let will_be_live = |branch: &BranchRecord| match change {
        Some(change) => change.added == branch.id || is_live(branch) && change.removed != Some(branch.id),
        None => is_live(branch),
    };
    let mut needed_lsns = HashMap::<_, Lsn>::new();
    for branch in branches.iter().map(|branch| &branch.value).filter(|branch| will_be_live(branch)) {
        let forks = branch.ancestry.iter().map(|fork| (fork.branch, fork.position.lsn));
        for (id, lsn) in forks.chain([(branch.id, Lsn::MAX)]) {
            needed_lsns.entry(id).and_modify(|needed_lsn| *needed_lsn = lsn.max(*needed_lsn)).or_insert(lsn);
        }
    }
    let now = controller.clock.get_time();
    let mut totals = HashMap::new();
    for branch in &branches {
        if let Some(&needed_lsn) = needed_lsns.get(&branch.id)
            && let Some((owner, size)) = branch.owner.as_ref().zip(controller.branch_sizes.get_record(&branch.id))
            && let Some(database) = controller.databases.get_record(&branch.id.get_database())
            && database.deleted_at.is_none()
        {
            let mut byte_count = size.byte_count;
            if needed_lsn != Lsn::MAX
                && get_undelete_deadline(&database, branch).is_none_or(|deadline| now <= deadline)
                && let Some((parent, start)) = branch.ancestry.first().map(|fork| (fork.branch, fork.position.lsn))
                && let Some(archive) = controller.metadata.get_record::<ArchiveRecord>(&branch.id).await?
                && needed_lsn < archive.end.position.lsn
            {
                let get_length = |end: Lsn| end.0.saturating_sub(start.0).max(1) as f64;
                let mean_ratio = byte_count as f64 / get_length(archive.end.position.lsn);
                let wal_share = (get_length(needed_lsn) * mean_ratio.max(MIN_STORAGE_PER_WAL_BYTE)) as u64;
                if wal_share < byte_count {
                    // A file copy of a database has almost no WAL.
                    let growth = find_fork_size(controller, (parent, start), branch.id, needed_lsn).await.unwrap_or(0);
                    byte_count = byte_count.min(wal_share.max(growth));
                }
            }
            *totals.entry(owner.clone()).or_default() += byte_count;
        }
    }
    Ok(totals)
}

/// Returns the changed grant if `is_exceeded` does not match `totals`.
fn update_grant(grant: &TokenGrantRecord, totals: &HashMap<String, u64>) -> Option<TokenGrantRecord> {
    let mut grant = grant.clone();
    let limit = grant.storage_limit.as_mut()?;
    let is_exceeded = totals.get(&limit.token_name).is_some_and(|total| *total > limit.max_bytes);
    (std::mem::replace(&mut limit.is_exceeded, is_exceeded) != is_exceeded).then_some(grant)
}

/// Refuses a `change` that exceeds a limit of the caller's token. A replacement adds neither a branch nor storage.
pub async fn add_limits(
    controller: &Controller,
    caller: &Caller,
    mut transaction: Transaction,
    change: LimitedChange,
) -> Result<Transaction> {
    let Some(token @ Token { name, .. }) = caller.get_limited_token() else { return Ok(transaction) };
    if let Some(max_bytes) = token.max_storage_bytes {
        let grant = controller.metadata.get_required::<TokenGrantRecord>(&derive_grant_id(token).to_string()).await?;
        let totals = sum_token_storage(controller, Some(change)).await?;
        if let Some(total) = totals.get(name).filter(|total| **total > max_bytes && change.removed.is_none()) {
            return Err(Error::refused(format!(
                "the branches of token {name} need {total} bytes of storage, and its limit is {max_bytes}; see \
                 `branchline usage --by branch`, and delete or reset one"
            )));
        }
        // Otherwise the new branch would refuse writes until the next pass.
        if let Some(updated) = update_grant(&grant, &totals) {
            transaction = transaction.require_unchanged(&grant).put_record(&updated);
        }
    }
    let Some(max_count) = token.max_branch_count else { return Ok(transaction) };
    // Each change rewrites the token's record, so concurrent ones conflict and count again.
    let mut record = controller.metadata.get_required::<TokenRecord>(name).await?;
    if change.removed.is_none() && !has_fewer_branches(controller, &record, max_count as usize).await? {
        return Err(Error::refused(format!(
            "token {name} has reached its limit of {max_count} branches; delete one first"
        )));
    }
    record.value.last_branch = Some(change.added);
    Ok(transaction.require_unchanged(&record).put_record(&record.value))
}

/// A cache that has the token's last change can only count too many, so only a refusal needs etcd's list of all branches.
async fn has_fewer_branches(
    controller: &Controller,
    record: &Versioned<TokenRecord>,
    max_count: usize,
) -> Result<bool> {
    let is_owned = |branch: &BranchRecord| is_live(branch) && branch.owner.as_ref() == Some(&record.token.name);
    let last_branch = record.last_branch.and_then(|id| controller.branches.get_record(&id));
    if last_branch.is_some_and(|branch| branch.revision >= record.revision)
        && controller.branches.list_records(&()).iter().filter(|branch| is_owned(branch)).count() < max_count
    {
        return Ok(true);
    }
    let mut branches = controller.metadata.list_records::<BranchRecord>(&()).await?;
    let mut deleted_databases = controller.metadata.list_records::<DatabaseRecord>(&()).await?;
    deleted_databases.retain(|database| database.deleted_at.is_some());
    branches.retain(|branch| {
        is_owned(branch) && deleted_databases.iter().all(|database| database.id != branch.id.get_database())
    });
    Ok(branches.len() < max_count)
}

struct Measurement {
    archive_revision: Revision,
    changed_at: Instant,
    measured_at: Instant,
}

pub async fn enforce_storage_limits(controller: &Controller, is_leader: impl Fn() -> bool) -> Infallible {
    let mut measurements = HashMap::new();
    loop {
        sleep(PASS_INTERVAL).await;
        if is_leader()
            && let Err(error) = update_storage_limits(controller, &mut measurements).await
        {
            tracing::warn!(%error, "the tokens' storage was not measured");
        }
    }
}

/// Measures every limited token's branches now.
pub async fn refresh_storage_limits(controller: &Controller) -> Result<()> {
    update_storage_limits(controller, &mut HashMap::new()).await
}

async fn update_storage_limits(
    controller: &Controller,
    measurements: &mut HashMap<BranchId, Measurement>,
) -> Result<()> {
    let grants = controller.token_grants.list_records(&());
    let owners: HashSet<_> =
        grants.iter().flat_map(|grant| &grant.storage_limit).map(|limit| &limit.token_name).collect();
    if owners.is_empty() {
        return Ok(());
    }
    let mut branches = controller.branches.list_records(&());
    let needed_ids = list_needed_branches(branches.iter().map(|branch| &branch.value).filter(|branch| is_live(branch)));
    branches.retain(|branch| {
        needed_ids.contains(&branch.id) && branch.owner.as_ref().is_some_and(|owner| owners.contains(owner))
    });
    let ids: HashSet<_> = branches.iter().map(|branch| branch.id).collect();
    measurements.retain(|id, _| ids.contains(id));
    let now = Instant::now();
    let mut listings = Vec::new();
    for database in ids.iter().map(|id| id.get_database()).collect::<HashSet<_>>() {
        // A branch without archived WAL has no objects.
        for archive in controller.metadata.list_known_records::<ArchiveRecord>(&database).await? {
            let (branch, archive_revision) = (archive.branch, archive.revision);
            let last = measurements.get(&branch).filter(|last| last.archive_revision == archive_revision);
            // Layers and their compaction follow the WAL, so an idle branch is measured again at doubling intervals.
            let is_due = |last: &Measurement| {
                now - last.measured_at >= MAX_MEASUREMENT_AGE.min(last.measured_at - last.changed_at)
            };
            if ids.contains(&branch) && last.is_none_or(is_due) {
                let changed_at = last.map_or(now, |last| last.changed_at);
                listings.push(async move {
                    measure_branch_size(controller, branch).await?;
                    Ok::<_, Error>((branch, Measurement { archive_revision, changed_at, measured_at: now }))
                });
            }
        }
    }
    measurements
        .extend(stream::iter(listings).buffer_unordered(MAX_CONCURRENT_LISTINGS).try_collect::<Vec<_>>().await?);
    let totals = sum_token_storage(controller, None).await?;
    for grant in &grants {
        if let Some(updated) = update_grant(grant, &totals) {
            controller
                .metadata
                .commit_transaction(Transaction::new().require_unchanged(grant).put_record(&updated))
                .await?;
        }
    }
    Ok(())
}
