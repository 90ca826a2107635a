//! Gives each timeline number one history, among all that a database's endpoints have sent to physical consumers.
//!
//! A stock replica tells two histories apart only by their timelines. Without an archiver, two branches can take the same
//! number, because a shared counter would cost each swap one history file for each test branch.

use std::collections::{BTreeMap, HashSet};

use branchline_metadata::records::{BranchRecord, StreamedTimelinesRecord};
use branchline_metadata::{Metadata, Transaction};
use branchline_types::{BranchId, DatabaseId, Error, Lsn, Result};
use parking_lot::Mutex;

/// Returns the first number from `min_timeline` that no consumer has received.
pub async fn find_unstreamed_timeline(metadata: &Metadata, database: DatabaseId, min_timeline: u32) -> Result<u32> {
    let record = metadata.get_record::<StreamedTimelinesRecord>(&database).await?;
    let mut timeline = min_timeline;
    while record.as_ref().is_some_and(|record| record.writers.contains_key(&timeline)) {
        timeline += 1;
    }
    Ok(timeline)
}

pub struct TimelineClaims {
    metadata: Metadata,
    branch: BranchId,
    /// A claim is permanent, so a consumer's reconnection needs no etcd.
    claimed_timelines: Mutex<HashSet<u32>>,
}

impl TimelineClaims {
    pub fn new(metadata: Metadata, branch: BranchId) -> Self {
        Self { metadata, branch, claimed_timelines: Mutex::default() }
    }

    /// Fails if `timeline` was sent with another history. In the branch's, it ends at `end_lsn`.
    pub async fn claim_timeline(&self, timeline: u32, end_lsn: Lsn) -> Result<()> {
        let database = self.branch.get_database();
        while !self.claimed_timelines.lock().contains(&timeline) {
            let (branch, stored) = tokio::try_join!(
                self.metadata.get_required::<BranchRecord>(&self.branch),
                self.metadata.get_record::<StreamedTimelinesRecord>(&database)
            )?;
            // A branch of an earlier release continues its parent's timeline, so the last writer identifies the history.
            let fork = branch.ancestry.iter().rfind(|fork| fork.position.lsn >= end_lsn);
            let writer = fork.map_or(self.branch, |fork| fork.branch);
            let mut writers = stored.as_ref().map_or_else(BTreeMap::new, |record| record.writers.clone());
            let is_claimed = match writers.insert(timeline, writer) {
                Some(other) if other != writer => {
                    return Err(Error::refused(format!(
                        "timeline {timeline} has been streamed with the different history of branch {other}; run \
                         `branchline swap` for branch {}, and then take a new base backup",
                        branch.name
                    )));
                }
                Some(_) => true,
                None => {
                    let transaction = Transaction::new()
                        .require_current(&database, stored.as_ref())
                        .require_present::<BranchRecord>(&self.branch)
                        .put_record(&StreamedTimelinesRecord { database, writers });
                    self.metadata.commit_transaction(transaction).await?.is_some()
                }
            };
            if is_claimed {
                self.claimed_timelines.lock().insert(timeline);
            }
        }
        Ok(())
    }
}
