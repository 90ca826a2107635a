//! Gives each timeline number one history, among all that an endpoint's physical consumers can have received.
//!
//! A stock replica tells two histories apart only by their timelines. Without an archiver, two branches can take the same
//! number, because a shared counter would cost each swap one history file for each test branch.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use branchline_metadata::records::{
    BranchRecord, DatabaseRecord, EndpointRecord, EndpointTimelines, StreamedTimelinesRecord,
};
use branchline_metadata::{Metadata, TableCache, Transaction, retry_while_unavailable};
use branchline_types::{BranchId, DatabaseId, Error, Lsn, Result};
use parking_lot::Mutex;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::records::Records;

/// A backup or a synchronous standby must not wait for etcd, so the claim continues in the background after this time. The
/// cache has the claims from before the endpoint's move, and no endpoint moves without etcd.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(2);
/// The `version` of a new endpoint.
const INITIAL_VERSION: u64 = 1;

/// Returns the first number from `min_timeline` that no consumer can have received.
pub async fn find_unstreamed_timeline(metadata: &Metadata, database: DatabaseId, min_timeline: u32) -> Result<u32> {
    let Some(record) = metadata.get_record::<StreamedTimelinesRecord>(&database).await? else {
        return Ok(min_timeline);
    };
    let tables = Vec::from_iter(record.endpoints.values().map(|entry| &entry.writers).chain([&record.writers]));
    let mut timeline = min_timeline;
    while tables.iter().any(|writers| writers.contains_key(&timeline)) {
        timeline += 1;
    }
    Ok(timeline)
}

/// Identifies the history of the timeline that ends at `end_lsn`. A branch of an earlier release continues its parent's.
fn find_last_writer(branch: &BranchRecord, end_lsn: Lsn) -> BranchId {
    branch.ancestry.iter().rfind(|fork| fork.position.lsn >= end_lsn).map_or(branch.id, |fork| fork.branch)
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Claim {
    endpoint: String,
    endpoint_version: u64,
    timeline: u32,
    writer: BranchId,
}

impl Claim {
    /// Returns `None` while `record` has neither this claim nor one that excludes it.
    fn is_granted(&self, record: &StreamedTimelinesRecord) -> Option<bool> {
        let entry = record.endpoints.get(&self.endpoint);
        if let Some(writer) = entry.and_then(|entry| entry.writers.get(&self.timeline)) {
            return Some(*writer == self.writer);
        }
        // The consumer of an endpoint that has moved can have begun through another endpoint of an earlier target.
        let has_moved = self.endpoint_version != entry.map_or(INITIAL_VERSION, |entry| entry.first_version);
        (has_moved && record.writers.get(&self.timeline).is_some_and(|writer| *writer != self.writer)).then_some(false)
    }

    fn add_to_record(&self, record: &mut StreamedTimelinesRecord) {
        if self.is_granted(record) != Some(false) {
            record.writers.entry(self.timeline).or_insert(self.writer);
            get_endpoint_writers(record, &self.endpoint, INITIAL_VERSION).insert(self.timeline, self.writer);
        }
    }
}

fn get_endpoint_writers<'a>(
    record: &'a mut StreamedTimelinesRecord,
    endpoint: &str,
    first_version: u64,
) -> &'a mut BTreeMap<u32, BranchId> {
    let new_entry = EndpointTimelines { first_version, writers: BTreeMap::new() };
    &mut record.endpoints.entry(endpoint.to_owned()).or_insert(new_entry).writers
}

async fn update_record(
    metadata: &Metadata,
    database: DatabaseId,
    change: &impl Fn(&mut StreamedTimelinesRecord),
) -> Result<()> {
    loop {
        let stored = metadata.get_record::<StreamedTimelinesRecord>(&database).await?;
        let empty_record = StreamedTimelinesRecord { database, writers: BTreeMap::new(), endpoints: BTreeMap::new() };
        let mut record = stored.as_ref().map_or(empty_record, |stored| stored.value.clone());
        change(&mut record);
        if stored.as_ref().is_some_and(|stored| stored.value == record) {
            return Ok(());
        }
        let transaction = Transaction::new()
            .require_current(&database, stored.as_ref())
            .require_present::<DatabaseRecord>(&database)
            .put_record(&record);
        if metadata.commit_transaction(transaction).await?.is_some() {
            return Ok(());
        }
        metadata.get_required::<DatabaseRecord>(&database).await?;
    }
}

fn start_update(
    metadata: &Metadata,
    database: DatabaseId,
    change: impl Fn(&mut StreamedTimelinesRecord) + Send + Sync + 'static,
) -> AbortOnDropHandle<()> {
    let metadata = metadata.clone();
    AbortOnDropHandle::new(tokio::spawn(async move {
        if let Err(error) = retry_while_unavailable(|| update_record(&metadata, database, &change)).await {
            tracing::warn!(%error, %database, "a streamed timeline was not recorded");
        }
    }))
}

/// Earlier releases recorded no timeline, so an endpoint without an entry can have sent any of its branch's.
fn start_initial_claims(records: &Records, branch: BranchId, ends: &[(u32, Lsn)]) -> Option<AbortOnDropHandle<()>> {
    let database = branch.get_database();
    let stored = records.streamed_timelines.get_record(&database);
    let mut endpoints = records.endpoints.list_records(&database);
    endpoints.retain(|endpoint| {
        endpoint.branch == branch && stored.as_ref().is_none_or(|stored| !stored.endpoints.contains_key(&endpoint.name))
    });
    // Only a branch that exists already can continue these timelines without beginning its own.
    if endpoints.is_empty() || records.branches.list_records(&database).len() == 1 {
        return None;
    }
    let branch = records.branches.get_record(&branch)?;
    let writers =
        Vec::from_iter(ends.iter().map(|&(timeline, end_lsn)| (timeline, find_last_writer(&branch, end_lsn))));
    // A branch without WAL of its own has sent nothing.
    if writers.last()?.1 != branch.id {
        return None;
    }
    Some(start_update(&records.metadata, database, move |record| {
        for endpoint in &endpoints {
            let endpoint_writers = get_endpoint_writers(record, &endpoint.name, endpoint.version);
            for &(timeline, writer) in &writers {
                endpoint_writers.entry(timeline).or_insert(writer);
            }
        }
    }))
}

pub struct TimelineClaims {
    records: Records,
    branch: BranchId,
    _initial_task: Option<AbortOnDropHandle<()>>,
    /// The task that records each claim.
    tasks: Mutex<HashMap<Claim, AbortOnDropHandle<()>>>,
}

impl TimelineClaims {
    /// `ends` has each timeline of the branch's WAL before the server's start, ascending, with the end of that WAL on it.
    pub fn start(records: Records, branch: BranchId, ends: &[(u32, Lsn)]) -> Self {
        Self { _initial_task: start_initial_claims(&records, branch, ends), records, branch, tasks: Mutex::default() }
    }

    /// Fails if the consumers of `endpoint` can have `timeline` with another history. In the branch's, it ends at `end_lsn`.
    /// A consumer can continue through any endpoint of the branch, so the timeline is claimed for all of them.
    pub async fn claim_timeline(&self, timeline: u32, end_lsn: Lsn, endpoint: &str) -> Result<()> {
        let Records { metadata, branches, endpoints, streamed_timelines, .. } = &self.records;
        let database = self.branch.get_database();
        let branch = branches.get_record(&self.branch).ok_or_else(|| Error::not_found("the branch was deleted"))?;
        let writer = find_last_writer(&branch, end_lsn);
        let build_claim = |record: &EndpointRecord| Claim {
            endpoint: record.name.clone(),
            // A gateway can learn of a move before this cache does.
            endpoint_version: record.version + u64::from(record.branch != self.branch),
            timeline,
            writer,
        };
        let mut records = endpoints.list_records(&database);
        records.retain(|record| record.branch == self.branch || record.name == endpoint);
        let claims = Vec::from_iter(records.iter().map(|record| build_claim(record)));
        for claim in claims.clone() {
            let mut tasks = self.tasks.lock();
            let entry = tasks.entry(claim.clone());
            entry.or_insert_with(|| start_update(metadata, database, move |record| claim.add_to_record(record)));
        }
        let is_granted = |claim: &Claim, cache: &TableCache<StreamedTimelinesRecord>| {
            claim.is_granted(&cache.get_record(&database)?.value)
        };
        let are_decided = |cache: &_| claims.iter().all(|claim| is_granted(claim, cache).is_some()).then_some(());
        timeout(CLAIM_TIMEOUT, streamed_timelines.wait_for_prefix(&database, are_decided)).await.ok();
        if claims.iter().any(|claim| claim.endpoint == endpoint && is_granted(claim, streamed_timelines) == Some(false))
        {
            return Err(Error::refused(format!(
                "consumers of endpoint {endpoint} can have timeline {timeline} with the different history of another branch; \
                 run `branchline swap` for branch {}, and then take a new base backup",
                branch.name
            )));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claim_of_another_endpoint_excludes_only_an_endpoint_that_has_moved() {
        let database = DatabaseId(1);
        let [first, second] = [1, 2].map(|number| BranchId::new(database, number));
        let mut record = StreamedTimelinesRecord { database, writers: BTreeMap::new(), endpoints: BTreeMap::new() };
        let mut try_claim = |endpoint: &str, endpoint_version, writer| {
            let claim = Claim { endpoint: endpoint.into(), endpoint_version, timeline: 1, writer };
            claim.add_to_record(&mut record);
            claim.is_granted(&record).unwrap()
        };
        assert!(try_claim("reports", 1, first));
        assert!(!try_claim("exports", 2, second));
        assert!(try_claim("writes", 1, second));
        assert!(!try_claim("writes", 2, first));
        assert!(try_claim("writes", 3, second));
    }
}
