//! Lets only one of a database's archivers run its command at a time.

use std::time::Duration;

use branchline_metadata::records::{ArchiverClaim, ArchivingRecord};
use branchline_metadata::{Metadata, Transaction};
use branchline_types::{DatabaseId, Result};
use parking_lot::Mutex;
use tokio::time::Instant;

pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(5);

pub struct ClaimHolder {
    id: u64,
    /// Another server's claim, and when it was first seen.
    observation: Mutex<Option<(ArchiverClaim, Instant)>>,
}

impl ClaimHolder {
    pub fn new() -> Self {
        Self { id: rand::random(), observation: Mutex::default() }
    }

    pub fn may_claim(&self, current: Option<ArchiverClaim>) -> bool {
        let Some(claim) = current.filter(|claim| claim.owner != self.id) else { return true };
        let mut observation = self.observation.lock();
        observation.take_if(|(observed, _)| *observed != claim);
        observation.get_or_insert((claim, Instant::now())).1.elapsed() > EXPIRY_TIMEOUT
    }

    /// Takes or renews the claim if `is_needed`, and otherwise releases it if this server has it.
    pub fn update_claim(&self, claim: &mut Option<ArchiverClaim>, is_needed: bool) {
        claim.take_if(|claim| claim.owner == self.id);
        if is_needed {
            *claim = Some(ArchiverClaim { owner: self.id, version: rand::random() });
        }
    }

    pub async fn renew_claim(&self, metadata: &Metadata, database: DatabaseId) -> Result<()> {
        let current = metadata.get_required::<ArchivingRecord>(&database).await?;
        let mut record = current.value.clone();
        if record.claim.is_some_and(|claim| claim.owner == self.id) {
            self.update_claim(&mut record.claim, true);
            metadata.commit_transaction(Transaction::new().require_unchanged(&current).put_record(&record)).await?;
        }
        Ok(())
    }
}
