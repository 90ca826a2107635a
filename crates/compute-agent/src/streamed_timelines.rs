//! Gives each timeline number one history, among all that a database's endpoints have sent to physical consumers.
//!
//! A stock replica tells two histories apart only by their timelines. Without an archiver, two branches can take the same
//! number, because a shared counter would cost each swap one history file for each test branch.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use branchline_metadata::records::{DatabaseRecord, StreamedTimelinesRecord};
use branchline_metadata::{Metadata, TableCache, Transaction, retry_while_unavailable};
use branchline_types::{BranchId, DatabaseId, Error, Lsn, Result};
use parking_lot::Mutex;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::records::Records;

/// A backup or a synchronous standby must not wait for etcd, so the claim continues in the background after this time. The
/// cache has the claims from before the endpoint's move, and no endpoint moves without etcd.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the first number from `min_timeline` that no consumer has received.
pub async fn find_unstreamed_timeline(metadata: &Metadata, database: DatabaseId, min_timeline: u32) -> Result<u32> {
    let record = metadata.get_record::<StreamedTimelinesRecord>(&database).await?;
    let mut timeline = min_timeline;
    while record.as_ref().is_some_and(|record| record.writers.contains_key(&timeline)) {
        timeline += 1;
    }
    Ok(timeline)
}

/// Does nothing if `timeline` has a writer already.
async fn record_writer(metadata: &Metadata, timeline: u32, writer: BranchId) -> Result<()> {
    let database = writer.get_database();
    loop {
        let stored = metadata.get_record::<StreamedTimelinesRecord>(&database).await?;
        let mut writers = stored.as_ref().map_or_else(BTreeMap::new, |record| record.writers.clone());
        if writers.insert(timeline, writer).is_some() {
            return Ok(());
        }
        let transaction = Transaction::new()
            .require_current(&database, stored.as_ref())
            .require_present::<DatabaseRecord>(&database)
            .put_record(&StreamedTimelinesRecord { database, writers });
        if metadata.commit_transaction(transaction).await?.is_some() {
            return Ok(());
        }
        metadata.get_required::<DatabaseRecord>(&database).await?;
    }
}

pub struct TimelineClaims {
    records: Records,
    branch: BranchId,
    /// The task that records each timeline's writer.
    tasks: Mutex<HashMap<u32, AbortOnDropHandle<()>>>,
}

impl TimelineClaims {
    pub fn new(records: Records, branch: BranchId) -> Self {
        Self { records, branch, tasks: Mutex::default() }
    }

    /// Fails if `timeline` was sent with another history. In the branch's, it ends at `end_lsn`.
    pub async fn claim_timeline(&self, timeline: u32, end_lsn: Lsn) -> Result<()> {
        let Records { metadata, branches, streamed_timelines, .. } = &self.records;
        let database = self.branch.get_database();
        let branch = branches.get_record(&self.branch).ok_or_else(|| Error::not_found("the branch was deleted"))?;
        // A branch of an earlier release continues its parent's timeline, so the last writer identifies the history.
        let fork = branch.ancestry.iter().rfind(|fork| fork.position.lsn >= end_lsn);
        let writer = fork.map_or(self.branch, |fork| fork.branch);
        self.tasks.lock().entry(timeline).or_insert_with(|| {
            let metadata = metadata.clone();
            AbortOnDropHandle::new(tokio::spawn(async move {
                if let Err(error) = retry_while_unavailable(|| record_writer(&metadata, timeline, writer)).await {
                    tracing::warn!(%error, timeline, "a streamed timeline was not recorded");
                }
            }))
        });
        let find_writer =
            |cache: &TableCache<StreamedTimelinesRecord>| cache.get_record(&database)?.writers.get(&timeline).copied();
        match timeout(CLAIM_TIMEOUT, streamed_timelines.wait_for_prefix(&database, find_writer)).await {
            Ok(other) if other != writer => Err(Error::refused(format!(
                "timeline {timeline} has been streamed with the different history of another branch; run `branchline swap` \
                 for branch {}, and then take a new base backup",
                branch.name
            ))),
            _ => Ok(()),
        }
    }
}
